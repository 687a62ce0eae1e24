# B28: a watcher that was restarted on empty and old disks lost its seat

Fixed, in the scenario. The product is unchanged.

**Found by** the black-box check, once, on a busy host: `testing/blackbox/run.py --scenario crowd --seed 501091`.

**Cause.** Not traced. The scenario gives an allowance of 5 s, and restarts the only watcher four times. Slow starts could use that up, but nothing has shown that they did.

**Tried.** One more run of that seed, after the fix of [B20](bug-B20-a-watcher-that-is-admitted-late.md), at a load of 284 on 32 cores. The watcher kept its seat and lost no game. That run broke another check, `answered`: five batches got no reply. That was not traced either, and no run on a quiet host was made.

A third run of that seed, at a load of 187, kept every promise. Each start took under half a second, and the watcher ended with its whole allowance. Reading its start and its seat found no cause.

Two more runs of that seed held, one of them on two cores that builds were using too. Its record shows where the watcher's time goes:

| Fault | Log time, in the four rounds |
|---|---|
| The restart, on a kept, empty or old disk | Under 0.1 s each |
| The pause before it, which lasts until 60 lies are bought | 2.5, 2.8, 3.0 and 3.2 s |

The response window is 3 s, and the watcher's allowance fell by 124 ms. So the disks were a wrong guess. On a host that buys half as fast, those pauses can use up the 5 s, as they [did on another seed](bug-W25-away-past-the-allowance.md#how-it-showed).
That is the likely cause. It is not shown, since the first record is gone.

**Tests.** The simulator stages those four rounds, with that scenario's clocks. With pauses of 3 s and empty disks the watcher keeps its seat: `a_watcher_keeps_its_seat_through_pauses_of_a_window_and_restarts_on_empty_disks`.
With pauses of 6 s it loses it, so that cause is enough. That is [the allowance at work](bug-W25-away-past-the-allowance.md): `a_watcher_whose_pauses_add_up_to_more_than_its_allowance_loses_its_seat`.

**Fix.** The scenarios promise that no honest party is away for longer than its allowance, but the length of this pause depended on the host. It now ends after a response window and an eighth of the allowance, and the rest of the 60 lies are bought with the watcher awake.
In `crowd` that is 3.6 s, which is longer than any pause above. So a host of that speed runs what it ran before. No seed, limit or check changed. The simulator shows that four pauses of 3.6 s keep the seat.
