# Too many parties

Current in outline. The number of slots and the turns of busy parties are replaced by [lines](lines.md).

**Decision.** A replica has 2,047 seats for bonded parties' connections. When all are taken, a newcomer is told to wait before any cryptography
is done for it, unless it is in a dispute. The seated go undisturbed, and log time stands still until nobody waits. Separately, parties that use much of the port's thread
wait in one line, so that the others and the clock do not wait for each of them.

The hold has [since been bounded](../bugs/bug-C3-crowd-stops-the-clock.md), and the wait in that line [shortened](../bugs/bug-W12-crowd-starves-a-party.md).

## The problem

A full room let each newcomer in by evicting the oldest party, which then dialled again. *Measured* with 4,200 processes on separate machines, a leader
made 76,000 handshakes and 63,000 evictions in 200 s, while log time gained 10 s. Nobody was served, and it did not end.

## Who waits

All but the last were only reasoned about.

| Option | Why not |
|---|---|
| Evict the oldest and stop the clock, as before | Safe, but nobody is served |
| First come, first seated | A server that is outside when it is challenged forfeits |
| The same, but whoever is in a dispute gets in | Stakes that came first keep every watcher out for good, and lies become final |
| **That, and ten seats a second change hands** | With twice too many parties, each then waits about 200 s for a seat (reasoned) |

A party that is outside hears of no demand. It need not: it asks a replica about once a second, and the replica looks up its account. A refusal costs an
`accept`, one hash, that lookup and seven bytes, which are a TLS alert, so any client can read it.

If the seated are all in disputes too, a disputing newcomer still gets in. The room then overflows and log time stands still, as it did before.

That was not enough: [parties in disputes could keep every watcher out](../runs/attacks-on-the-new-rules.md#seats). Letting one in after five minutes (`git log -S LONGEST_WAIT`)
left short windows and standbys exposed. So **the leader holds the clock for 12 s after it turns any bonded party away**, as it did before there were seats. The seated can still buy and move, but nothing times out
or becomes final. About 512 stakes can cause that for as long as they like, which costs time and no verdict. A party that has a seat on a follower and is refused a second line at the leader holds the clock too.
The large runs are from before this change.

A dial used to start a new attempt every 200 ms, ten in all, to get past a flooded kernel. Against a replica that was only busy, that multiplied
its work by ten. There are now four, at doubling intervals. The floods of [bonded-parties-first](bonded-parties-first.md) were not run again with that.

## Busy parties

Each owner had a turn of 1 ms in every round, and the task that ticks had one too. So 20 flooding keys halved the clock's pace, and 200 nearly stopped it.
Now an owner that has used more than a 500th of the time is *heavy*, and heavy owners share one place in the round for each thread.

That must not let the clock outrun an honest heavy party. So none waits in that line for more than 250 ms. With more than about 250 keys that use their whole
slices, rounds grow long again and the clock slows, which is then right.

## Measured

One run each, on a shared machine at a load average of about 150, so the times say little. Neither has been run on a quiet one.

| `cargo bench -p tollgate-judge --` | Result |
|---|---|
| `excess`: 20,000 parties at once | 9,943 were served, in 322 MiB. Log time ran at 0.33 while they arrived. The benchmark then ran out of files, so recovery is shown only by the door's test |
| `hogs`: 200 keys open streams at the leader without pause | Log time ran at 0.46, and receipts took 90 ms at the median. The leader got only 0.29 of a core |

## What is left

Nothing that is known. Whoever loses a seat in the middle of a sale is [back in time to claim](../bugs/bug-W19-late-claims.md).
