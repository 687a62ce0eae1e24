# L18: after a kill, an older snapshot could take a newer one's place

**How it showed.** In a test of the store. Two snapshots arrived at once, and the one that began first was installed last. The process ended while the other's files were still being read.
The next start opened entry 10, and deleted the state at entry 20. Raft would by then have acknowledged that entry, and purged its log up to it.

**Found by** a tester of the judge's core, by reading. It was not shown with real processes.

**Cause.** A generation got its number when it began to arrive, and the highest with a `chosen` file won. A replaced generation kept that file until its folder was deleted.

**Fix.** An install removes its predecessor's `chosen`, durably, before it returns. A crash just before that leaves two, and either will do, since nothing has been acknowledged or purged yet.

**Test.** `the_snapshot_that_was_installed_last_is_the_state_whichever_began_to_arrive_first`.

**Cost.** One more flush of a directory for each snapshot. The format is the same.
