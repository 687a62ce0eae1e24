# Y2: a server can underrate the work of its defence

Fixed. The last gap is closed by [a least time for each further move](#a-least-time-for-each-further-move).

**Found by** reading, during [X45](bug-X45-idle-and-full.md#what-is-left). No gap has been shown on real processes. Each would spend the server's margin, and then its allowance.

| Gap | Cause | Fix | Test, in the server |
|---|---|---|---|
| After a restart, steered answers counted as plain ones of one token | Only their number was read | The account also gives their load. All of it counts as the work that the machine is slowest at | `a_steered_answer_falls_as_short_after_a_restart` |
| An answer that a dispute kept open dropped out early | Answers were taken to settle oldest first | One read checks that: the oldest claim that should be pending must be. If it is not, the load that is unaccounted for counts as above | `a_short_answer_that_a_dispute_keeps_open_counts_after_a_later_one_has_settled` |
| A sale's shortfall could peak between its first and last token | Only those two were looked at | Lengths a quarter apart are | `a_sale_counts_for_its_worst_length_even_between_its_first_and_last_token` |

**Options rejected.** To read the pending answers' lengths at a start takes the notes of the whole market. The server's pending moves do not name a disputed answer between its turns.
To keep the worst of the claims that may be overdue would keep the worst ever sold, for as long as sales go on.

**Cost.** A server that restarts at a raised speed sells no short or steered answer, and raises its speed no further, until most of what it inherited has settled. A review of its speed takes one more read.

**The fourth gap.** Each answer counts for one move a round, and challengers can scatter. Each further move gets its own time, and finds the trace in hand, so only an answer that is mostly fixed work falls short again.
No sum can bound that, since challengers can be any number. The test, which was expected to fail, is `the_slack_covers_challengers_who_scatter_over_the_shortest_answer`.

That test's rates are made up: a 7B server has 20 floors on the shortest move, and declares 50. A further move on a prompt of one token then needs 106 ms, and is given 93. So 785 such moves at once use up 10 s of slack, and over a million the allowance. Each challenger loses its bond.

| Cure | Why not |
|---|---|
| Sell no answer whose further moves fall short | Calculated at those rates, with the usual margin: no prompt of under 8 tokens could be sold. The limit grows with the speed, so a GPU would refuse ordinary chats until all its answers had settled |
| Declare no more than the rate of the shortest answers | It would undo [the speed of long batches](../decisions/speed-of-long-batches.md) |
| Give a further move its fixed work at floor speed | It is sound, and is left to try. That time must be paid for, so every fee, bond and collateral of a fast server would rise. Not built |

## A second look at the cures

The third cure was worked out for the rules of version 40, and not built. On that 7B server the fixed work is about 4.6 s at floor speed, and a further move needs 0.1 s.
So accomplices who scatter would give a stalling cheater 50 times the delay for each move, and every fee would have to pay for those 4.6 s. The factor is the server's speed, so it is worst on a GPU.

| Cure | Why not |
|---|---|
| Count a further move as at least one batch, at the declared speed | Only very short answers get dearer. But the VM's steps run on the processor, so a GPU's shortest move can outlast its batch. It narrows the gap, and does not close it |
| Have a server declare a second speed, for its shortest move | It is sound, and gives just the time that is needed. Built, as a time: see below |

## A least time for each further move

A server declares the time of its shortest move, with the usual margin. The rules count each of its further moves as at least that long, in the part of an effort that no speed divides. So the deadline rule and its model are unchanged.
On that 7B server such a move is now given about 0.3 s, where it had 0.093 s and needs 0.106 s. The third cure would have given it 4.6 s. These figures are calculated.

| Question | Choice | What lost |
|---|---|---|
| A speed, or a time? | A time | A second speed for all of a further move's work holds even if the trace is gone. But it must be the machine's slowest rate, so every fee would rise, most on a GPU that steers slowly |
| Which moves? | Those on assertions beyond one game's worth. The server's own count of shortfalls covers the first game | On every move, a cheater with no accomplice would gain time, and `quote`'s bounds would be wrong. On every move off the first line, one accomplice's move would lengthen all of an honest challenger's game |
| May it rise while answers are pending? | Yes, for later answers only | To refuse it, as for a lower speed, leaves a busy server without it for ever. To apply it at once lets fees outgrow the collateral that must repay them |
| A new field in Declare, or a new act? | A new, optional act | Every watcher of one's own sends Declare, and has no use for the field |

**Cost.** Each account has 24 more bytes, and a server's start takes one more act. Fees, bonds and collateral rise only for an answer whose whole move, at the declared speed, is shorter than that time. At its opening speed a server has no such answer.
An accomplice in a seat, who [pays no fees](bug-X8-cheap-delay.md), can buy that time for a fast cheater as it could for a slow one.

**What it assumes.** A further move finds its trace in hand, as before. An answer that was pending at the upgrade has no least time.

**Tests.** rules `least_moves`, and `random_play` sends the act. The simulator has no scenario for it: its machines have one speed for all work, so none has the gap.
