# B81: a paused gateway stopped those that share its books (partly open)

**Found by** an independent test. With one gateway stopped under load, the other gave 503s.

**Cause.** Nobody can take SQLite's write lock from a living process.

**Fix.** A gateway that has waited two seconds, with no commit by anyone, copies the database and gives the copy its name. It makes the draft before it reads, and every gateway looks for a draft after it commits.
So a commit is either in the copy, or is made again when its gateway wakes. The copy is dropped if the other has committed meanwhile, or two gateways on a slow disk would undo each other for ever.

**Rejected,** by reasoning. With a database for each process, every list and limit would have to merge them. With orders kept in a side file meanwhile, lists and `/content` would be wrong for the whole pause.

**Cost.** Sales wait for two seconds and a copy, which needs room. Every write must be safe to repeat.

**Still open.** A gateway that is paused while it opens or copies the file holds the folder's lock. Others then cannot open or copy it, and if it was copying they cannot write. An independent test showed that, by aiming a pause at the copy after a cleaning.
No fix was tried. `a_gateway_sells_though_a_peer_is_paused_while_it_copies_their_log` is expected to fail.

**Tests.** `a_gateway_sells_though_a_peer_is_paused_in_a_write_to_their_log` and `a_write_that_was_paused_while_a_peer_went_on_is_made_again`.
