# B81: a paused gateway stopped those that share its books

Fixed, by [numbered generations](../decisions/one-store.md#a-paused-peer), which need no lock on the folder. What follows is the earlier, partial fix.

**Found by** an independent test. With one gateway stopped under load, the other gave 503s.

**Cause.** Nobody can take SQLite's write lock from a living process.

**Fix.** A gateway that has waited two seconds, with no commit by anyone, copies the database and gives the copy its name. It makes the draft before it reads, and every gateway looks for a draft after it commits.
So a commit is either in the copy, or is made again when its gateway wakes. The copy is dropped if the other has committed meanwhile, or two gateways on a slow disk would undo each other for ever.

**Rejected,** by reasoning. With a database for each process, every list and limit would have to merge them. With orders kept in a side file meanwhile, lists and `/content` would be wrong for the whole pause.

**Cost.** Sales wait for two seconds and a copy, which needs room. Every write must be safe to repeat.

**A pause in the copy.** The copy was made under the folder's lock, so a gateway that was paused there stopped the others. An independent test showed that, by aiming a pause at the copy after a cleaning.
Each draft now has a name of its own, and is made under no lock. A gateway that sees none grow for two seconds removes them, after which none can be renamed. One whose own draft was removed waits twice as long from then on, so a slow disk ends in a copy too.
The tests are `a_gateway_sells_though_a_peer_is_paused_while_it_copies_their_log`, `a_copy_that_was_paused_after_a_cleaning_stops_no_peer_and_replaces_nothing` and `gateways_that_put_a_cleaned_log_back_at_once_lose_no_sale`.

**What stayed open.** The lock is still held to open the file, and from a rename to the removal of the old `-wal`. A pause there stops the gateways that must open the file, with a 503.
To break that lock was rejected by reasoning: SQLite finds its three files by name, so the gateway that woke would remove a `-wal` with others' purchases in it.
`a_gateway_starts_though_a_peer_is_paused_while_it_opens_their_log` was expected to fail, and now passes.

**Tests.** `a_gateway_sells_though_a_peer_is_paused_in_a_write_to_their_log` and `a_write_that_was_paused_while_a_peer_went_on_is_made_again`.
