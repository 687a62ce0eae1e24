# B242: a watcher reported past lies whose tokens were lost (partly open)

**Found by** an independent test of the fix of [N21](bug-N21-salvage-keeps-claims-without-tokens.md), on real processes.

**How it showed.** Lies waited for a stopped seat, and all five copies of their tokens were damaged. The watcher returned, got no tokens, and reported past them. They became final in 3 runs of 7. In the others the void came first.

**Cause.** A read left out an answer that every replica lacked, as if it had been pruned. And the leader heard of a loss only from its own scrub, which may take days to come to it.

**Fix.** A read leaves out only answers that are settled. If one that it lacks is pending, it fails, and the client asks again. So a watcher holds its report, as for any answer that it has yet to check.
A replica that lacks tokens asks every peer, and each notes what it could not find. The leader looks at those notes ten times a second, asks every replica once more, and voids what is lost. The read then succeeds without that answer.

**Rejected.**

- Having a peer's vain request start a sweep. A sweep asks the peers, so two replicas that lack the same tokens would keep each other sweeping, and neither would be whole.
- Having the watcher ask for the status of each answer that is left out. That protects no other reader, and no watcher of somebody else's.

**Cost.** The rest of such a page waits for the void, about a tenth of a second and a commit.

**Limits.** Nothing is voided while a replica that may have the tokens is silent. As before, reads of that page then fail until the replica returns or is replaced, or the answer is pruned. A watcher's other checks wait behind that read, and it holds its report for as long as it would for any backlog. After that, later lies can become final.
Only read: a backup and a refill wait for the silent replica even over a void answer ([B262](bug-B262-a-void-answer-held-up-reads.md)).
An answer that nobody reads is voided only if a scrub comes to it in time.
Only read: a replica whose tokens become readable again while a void is uncommitted refuses that entry, and so may hold up a bare quorum.

**Tests.** judge `no_read_leaves_out_an_answer_that_is_pending_and_the_first_to_miss_it_has_it_voided` and `a_client_gets_the_rest_of_a_page_as_soon_as_its_lost_answer_is_void`. `a_lost_answer_keeps_no_later_one_from_its_reader_while_a_replica_is_down` is expected to fail.
