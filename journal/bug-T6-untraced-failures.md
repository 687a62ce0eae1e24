# T6: failures that were never traced

Open, and not repeated yet. They include [elections with no fault](open-disputes.md), [starved runs that missed their limits](mirrors.md), and
[twelve forfeits of a starved watcher](fault-runs-with-mirrors.md#the-twelve-forfeits). None can be made to happen at will, so there is no test.

The forfeits of servers that `load` reported in starved runs may have been its own mistake: see [T2](bug-T2-unfinished-purchases.md).
