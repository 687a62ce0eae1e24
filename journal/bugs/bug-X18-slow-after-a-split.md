# X18: log time stood still for longer than the simulator allows

Fixed.

**How it showed.** In one simulated run of 600, at seed 640100428, log time gained under a second in 5,020 ms, where 5,000 are allowed. No other promise broke.

**Found by** the simulator.

**The cause.** The leader and a follower were cut off. One of the other three needed a snapshot, so nothing could be committed until it had one.
A leader first asks the other replicas where they stand, to choose rows that they can bear out, and it waited a second for the two that were silent. The receiver then waits a second for the same two.
So every new leader cost two seconds, and this run had two leaders.

| At, s | |
|--:|---|
| 10.88 | The cut |
| 11.64 | The first leader is elected, and waits for the silent two |
| 12.62 | Its clock jumps. To Raft its lease has run out, so it falls silent and gives the snapshot up, as it must after a pause |
| 13.48 | The second leader is elected, and waits for the silent two |
| 14.54 | It sends the snapshot, and the receiver waits for them |
| 15.56 | The snapshot is installed. The ticker's grace is still to come |

**The fix.** While the log stands still, a leader waits for the first witness, and then only 100 ms for the rest. What it hears decides only which rows it offers.
The receiver's wait decides whether they are taken, and is unchanged. After a refusal the leader waits in full, and so it does while the log moves.

**Tests.** judge `only_the_laggard_waits_out_two_silent_replicas_while_the_log_waits_for_it` fails without the fix, and so does sim `log_time_keeps_its_pace_through_two_elections_among_three_replicas`, which is that seed.
The same run was also made with the jump moved to other times, from 11.7 to 14.2 s. Without the fix all 26 that were tried broke the bound. With it none of 38 did.
Two more tests have a witness that is slow, and not silent.

**Cost.** A witness that answers over 100 ms after the first can cost one refused snapshot, and a rest of 250 ms.

**What failed.** A draft gave all witnesses 100 ms, and so missed the only one if that was far away. With 200 ms, two of the moved jumps still broke the bound.

**What remains.** Each new leader still costs an election and the receiver's second. So two leaders just fit the bound, and a third would not.
And with two replicas down, a snapshot may never arrive if the one other holder is 150 ms or more away, there and back. The leader's lease keeps lapsing, and each lapse ends the transfer: that is [X29](bug-X29-far-replicas.md).
That was so before the fix too: at 240 ms none came in a minute. The furthest that the judge is measured at is 80 ms.
