# C11, first half: a replica panicked on an unreadable row

**How it showed.** If the `head` row could not be read while a crowd's clocks were being started, opening the rules ended in "index out of bounds", and not in the disk's error.

**Found by** the first survey's review of the fault tests.

**Cause.** A failed read finds nothing, so the rules went on with no models, and then looked up each dispute's model.

**Fix.** `Shelf::open` passes over the disputes once the store has failed. Its caller then stops with the disk's error.

**Test.** `a_failed_disk_causes_no_panic_on_opening_while_a_crowds_clocks_are_being_started`. There is no cost.

## An independent review

The change was read, and not attacked further.
