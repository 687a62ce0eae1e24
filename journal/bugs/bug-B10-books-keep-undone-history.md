# B10: the books kept a history that a restore had undone

**Found** by an independent test of the gateway. Undone answers stayed spent, and one that was bought again was listed under its first server and verdict.

**Cause.** A row's claim could only gain a refund or a verdict.

**Fix.** The judge's word replaces the whole claim, and a start reads again every row that may have changed: see [the design](../decisions/the-books.md). An undone answer becomes an open order, since its server could claim it again. An order that had expired in the undone history has no row, and is not found if it is claimed in the new one.

**Cost.** An undone order holds its part of a limit until the restored clock reaches its expiry.

**Test.** `an_answer_that_a_restore_has_undone_is_neither_listed_nor_counted`.
