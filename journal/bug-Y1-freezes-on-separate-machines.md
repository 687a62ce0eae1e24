# Y1: log time froze for up to 17 s on separate machines (open)

**Found by** going through what the journal admits: [the fleet's runs](real-fleet.md) and [the last fault runs](final-fault-runs.md).

**How it showed.** With 4,000 servers, all three runs broke the limit of 5 s on a freeze of log time.

**Cause.** Untraced. [RF1's charge](bug-RF1-charge-never-falls.md) may have had a part, and is fixed, but the runs were not repeated.

**No test.** It has shown only at full size, and without a cause there is nothing smaller to stage.
