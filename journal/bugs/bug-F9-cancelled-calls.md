# F9, F10 and F11: a cancelled call left its work behind

**Found by** an independent test of `36a35853`, with one connection and no key.

| Id | How it showed | Cause |
|---|---|---|
| F9 | Log time stopped, and the leader grew to 2.6 GB | Each call for the log had a task. A cancelled task stays in the runtime's queue until it is run, and a turn could make them faster than that |
| F10 | Three replicas passed 1 GiB in a minute | A line listed each new call, and read that list only while it could write |
| F11 | The leader hung up on its followers | Each call for a snapshot became a call to the leader, which its cancellation reset |

**The rule.** What a call causes stays its caller's until it has ended, and no caller decides when a call between replicas begins or ends.

| What a call could leave behind | Now |
|---|---|
| A task for each snapshot or part of the log, at a replica or a mirror | `judge_state::errands`: the work waits in a list, which it leaves with its call. A few tasks serve the list |
| Its number in a line's list | A part that is dropped leaves the list |
| A call to the leader for a snapshot | One task asks, twice a second, while any reader waits |
| A query's task | It keeps its owner's place until the runtime has dropped it |
| A channel in the queue for the next read index | The readers of a round share one channel |
| Batches in their checks, after `Submit` is cancelled | They keep the call's charge. A connection's next call waits while eight such calls linger |
| The task that reads a gRPC `Submit` | It runs in its connection's task |
| A fetch from a peer, for a read of tokens that are missing here | It runs to its end, and keeps one of the four places for that peer |
| A gateway's compilation of stop strings | It begins only with one of four places, and keeps it |

Only the first three were shown. The others were found by reading every `spawn` behind a port. A server's orders already kept their places, and so did a gateway's purchases and tokenizing, and the explorer's reads.
The peers' port also bears 1,024 pending resets now, where it bore 20.

**Not chosen.** To hold a stranger's turn back until the runtime's queue is short would cover every task at once. But thousands of honest parties lengthen that queue too, so strangers would starve. It was not built.

**Tests.** judge `cancelled_calls_for_the_log_leave_no_task_each`, `cancelled_calls_for_a_snapshot_do_not_each_become_a_call_to_the_leader` and `cancelled_reads_of_missing_tokens_do_not_each_become_a_call_to_a_peer`; listener `parts_that_come_and_go_do_not_lengthen_a_list_that_nobody_reads`. The other rows have no test of their own.

These tests were not run on the old code. The three scripts, which fail there, pass. At 21 MB/s of calls, log time kept 0.98 of its pace (F9). No replica held more than 172 MiB (F10). None of 322 reads at followers failed (F11).
