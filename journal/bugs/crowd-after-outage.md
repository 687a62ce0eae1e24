# Two violations by a crowd, after a long outage of the judge

The simulator's kind `crowd` found both while tokens were being moved out of the log, and neither gave a wrong verdict.
Both were changed in the simulator, and nothing in the judge.

## X43: a watcher that seemed to be kept out

In seed 14 at `9f5ea4e4` a watcher had no connection for 2,809 ms of log time, where the limit is 2,800.

**The first guess was wrong.** It was that the clock waits only for parties that have knocked, and that this one's calls hung at paused replicas.
That commit was built again with a trace. The crowd had left, no port had over two connections, and the watcher heard a heartbeat every 100 ms until the violation.

A simulated connection was one call that holds a slot, and any number of other calls. A power cut left the first hanging, and later calls reached the restarted replica without passing its gate.
So the watcher was served and not counted. TCP would have reset that connection. Now each new call sends a packet on the first, which ends the connection if its process is gone.
The check and its limit are unchanged. The test is `a_connection_does_not_outlive_its_replicas_power`.

Seed 1430055328 at `cb8e3b5e` broke the same limit after power cuts, and was not traced.

## X44: a minute's pause for a crowd that had left

Log time stood for 56 to 60 s, where the check excused 51 to 55. That was 3 of the 600 runs from seed 0 at `832ed8cf`, and seed 1430007842.

| Seeds | What the leader counted |
|---|---|
| 489 | Seven keys stranded at replicas that had crashed, and five present. This was the first guess |
| 207, 574, 1430007842 | 9 to 14 keys silent at a replica that had just been paused, and five or six present. By reading, they hung up while they still counted as deaf there |

Either way more bonded keys had fallen silent than were heard, and the leader spent its budget of a minute, as documented. The check counted machines, and the crowd has one.

| Option | Verdict |
|---|---|
| Do not wait for stranded keys | That is [W37](bug-W37-lost-with-their-replica.md) again. Keys that are cut off with their replica send the same nothing |
| Let a goodbye at one replica cancel a silence at another | It covers only the second row. It needs the order of two events at two replicas while log time stands, and a wrong guess runs the clock on parties that are cut off. A crowd can get the same pause by falling silent on purpose. Not built |
| Excuse whatever pause a leader reports | The check could not fail |
| **Count keys in the check too** | Chosen |

The new check is looser in one state: more keys have lost a connection with a replica that was down or paused than are connected. It excuses 60 s of that in a run.
It is stricter in another. A crowd's 51 s or more used to be excused to the end of the run, and now end 13 s after it has left.
A staged test has the same crowd leave with its replica up and down, and requires a freeze of under 3 s and of 59 to 63 s.

## Found on the way

A test of altered tool calls failed about one time in twelve (calculated). The judge refused one of the cheater's lies, so the purchase stayed open. Every later equal request was then its retry, with the same id and the same lie.
A slow cheater and an empty stake were the first guesses, and 369 tries showed neither. Making the answer one character long, so that the lie often hits the stop token, showed it.
