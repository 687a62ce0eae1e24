# C19: a snapshot whose rows were out of order crashed its receiver

**Fixed.**

**Found by** the reviewer of [the anchor](bug-L4-journal-rot.md#the-only-holder). It is older than the anchor.

**How it showed.** A replica's store was given two rows of 17 MiB in the wrong order, as part of a snapshot, and panicked. A replica aborts on a panic. No real process was attacked.

**Cause.** Rows go into the store's files 32 MiB at a time, as they arrive, and `fjall` asserts that they ascend. Nothing checked that, and no witness has been heard by then.
So [a thief in one replica's place](bug-C2-stolen-key.md) could stop any other, again and again.

**The fix.** The receiver refuses a snapshot at its first row that is out of order, or whose key is empty or longer than any table's.

**Test.** `a_snapshot_is_refused_at_its_first_row_that_is_out_of_order` failed without it.

**What it cost.** One comparison for each row.
