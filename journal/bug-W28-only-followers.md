# W28: a party that reaches only followers had no guaranteed rate

Fixed, within [a limit](#what-is-left) that lets any two followers be sick.

## How it showed

On an older design, followers that were kept busy held a party to [a quarter of its rate](storm-second-pass.md#moves-by-way-of-followers-built-and-taken-out). Moves have gone to the leader since.
A party that cannot reach the leader still has only the followers. Its deadlines count on the whole rate, so in a siege it could spend its allowance, and then lose. That broke promises 29 and 32.
The tests show the clock running. No forfeit has been staged.

## Cause

Log time waited for the batches that the leader had read, and knew nothing of a follower's queues.

## The fix

A follower counts, for each flow that has a guarantee, the log time for which its batches wait there, less what their service has paid for (`judge::backlog`). The wait ends when a batch is sent to the leader.
A follower that owes some flow over 600 ms, or a fifth of a response window if that is less, is **behind**. It says so in its soundings.

| Followers that are behind | The leader |
|---|---|
| Three or four | Holds the clock until they have caught up. Debts do not grow meanwhile, so no flood can keep that up |
| One or two, which have served some flow in the last second | Holds it out of a reserve of 800 ms, which grows back nine times as fast as log time |
| One or two, which are stuck | Does not wait |

| Option | Why not |
|---|---|
| Wait for a batch that has been at a follower for some ticks | A follower that answers just in time serves a fraction of the rate. So debts add up, and outlast pauses |
| Wait for any follower, with a reserve of an allowance | Clients go another way only after a patience of log time. One stuck follower would keep its parties, and the market, for hours |
| Wait only if several are behind | A client sends all its moves to one follower |

## Tests

`log_time_waits_for_the_moves_of_a_party_that_reaches_only_followers`, `log_time_keeps_to_the_guaranteed_rate_at_one_follower_that_is_overloaded`, `waits_at_a_follower_add_up`, `it_waits_for_three_only_until`
and `one_follower_slows_log_time_to_a_tenth_at_most` each failed without the fix. `log_time_does_not_wait_for_two_followers_that_are_stuck` and `a_party_that_floods_the_followers` guard against holds that are not needed.

With real processes, on a busy machine and once each: `overload.json` kept every promise, and the new hold never fired. Servers and watchers were also cut off from the leader in a siege,
while the followers were stopped for seven tenths of the time. Every promise held. The hold did not fire there either, so only the tests show it at work.

## What it costs

- One follower that is very slow, or that lies, can slow log time to a tenth. So can many stakes that flood it, as they could by flooding the leader. The meter `backlog_holds` counts the holds.
- Three followers that are stuck with moves stop log time, though the leader could serve.
- Soundings have two more fields.

## What is left

A follower that gives a party under a tenth of its rate in real time still gives it too little in log time, unless two more are behind. The leader hears just the same from one that is sick, and which its parties should leave.
It cannot wait for that without bound, so a design can only choose the fraction. `log_time_keeps_to_the_guaranteed_rate_however_slow_the_one_follower_is` is expected to fail, and marks this limit.

The leader probes only its own port. So log time still does not wait for a party that a flood keeps outside the followers, or for a batch that they have yet to read (read, not run).

## An independent review

**Held.** Fifty strangers, a buyer and a bonded party flooded all four followers, each of which checked 200 batches a second. The clock kept its pace, and no hold fired.
That is `strangers_a_buyer_and_a_party_that_flood`, which fails if a buyer's service pays for nothing. Batches that mix a move with upkeep, past its quota, fired none either.

**Broke, and open.** A batch that is withdrawn counts as served. So a buyer that hangs up twice a second makes a stuck follower seem busy, and if a move waits there too, 2.9 s of log time passed in 20 s.
That stays within the tenth, but it takes no stake. `a_buyer_that_keeps_hanging_up` is expected to fail. Counting only forwarded batches might cure it, and was not tried.
