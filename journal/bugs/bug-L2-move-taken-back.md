# L2: taking a move back let the old process vote with its old log

**How it showed.** A replica was moved, and its old process stayed up, shut out. The stand-in helped to acknowledge a balance of 5,000. The operator stopped it, and moved the replica back.
The old process elected a leader with two laggards, and a linearizable read gave 100.

**Found by** the first survey's review of durability, with real processes.

**Cause.** The gate closes only at a boot, and peers knew a caller by its address. Once that address was listed again, the old process voted, though it lacked all that the stand-in had acknowledged.

**The fix** is [that of L1](bug-L1-same-name.md). Peers remember the stand-in's incarnation, which outranks the old process for good. A restart with the new file outranks the stand-in, and rejoins like any other.

**Tests.** `a_move_that_is_taken_back_lets_the_old_process_in_only_by_a_restart` failed without the fence. The model loses an entry in 13 steps if peers go by addresses, and none if that move is never taken back.
The script that showed the bug now finds no leader while the two holders are paused, and then reads 5,000.

**What it cost.** After a move back, the operator must restart the old process. It says so.

**An independent review** attacked the fence, [as for L1](bug-L1-same-name.md#an-independent-review). It ran this bug's test again, and not its script.
