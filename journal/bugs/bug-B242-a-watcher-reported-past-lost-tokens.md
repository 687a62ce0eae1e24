# B242: a watcher reported past lies whose tokens were lost

Fixed, in two steps. [The second](#one-lost-answer-held-up-the-others) is below.

**Found by** an independent test of the fix of [N21](bug-N21-salvage-keeps-claims-without-tokens.md), on real processes.

**How it showed.** Lies waited for a stopped seat, and all five copies of their tokens were damaged. The watcher returned, got no tokens, and reported past them. They became final in 3 runs of 7. In the others the void came first.

**Cause.** A read left out an answer that every replica lacked, as if it had been pruned. And the leader heard of a loss only from its own scrub, which may take days to come to it.

**Fix.** A read leaves out only answers that are settled. If one that it lacks is pending, it fails, and the client asks again. So a watcher holds its report, as for any answer that it has yet to check.
A replica that lacks tokens asks every peer, and each notes what it could not find. The leader looks at those notes ten times a second, asks every replica once more, and voids what is lost. The read then succeeds without that answer.

**Rejected.**

- Having a peer's vain request start a sweep. A sweep asks the peers, so two replicas that lack the same tokens would keep each other sweeping, and neither would be whole.
- Having the watcher ask for the status of each answer that is left out. That protects no other reader, and no watcher of somebody else's.

**Cost.** The rest of such a page waits for the void, about a tenth of a second and a commit.

**Limits.** Nothing is voided while a replica that may have the tokens is silent.
Only read: a backup and a refill wait for the silent replica even over a void answer ([B262](bug-B262-a-void-answer-held-up-reads.md)).
An answer that nobody reads is voided only if a scrub comes to it in time.
Only read: a replica whose tokens become readable again while a void is uncommitted refuses that entry, and so may hold up a bare quorum.

**Tests.** judge `no_read_leaves_out_an_answer_that_is_pending_and_the_first_to_miss_it_has_it_voided` and `a_client_gets_the_rest_of_a_page_as_soon_as_its_lost_answer_is_void`.

## One lost answer held up the others

The first fix failed a whole page for one answer. While a replica was silent that lasted, a watcher's checks stood behind it, and later lies became final. A player's fetch for its other games failed the same way.

**Fix.** A replica replies with the numbers of the answers whose tokens it is missing. The client asks again without them. A watcher sets those aside, asks about them apart from all others, and holds its report there.
The answers whose audits were taken away now wait in the same list. They had their own, in which one lost answer held up the rest too.

| Option | Why not |
|---|---|
| Send the rest of the page, with the missing numbers in a new field | It saves a round trip in a rare case. But a reader that ignores the field takes those answers for pruned, and reports past them |
| Fail only a query that names nothing else | A query that never ends keeps one of a party's 32 places for reads, and the turn for hedging. Each lost answer in a game would take one |
| Have the client halve a page that fails | It cannot tell missing tokens from a replica that is behind, and each try waits 3 s for the silent peer |

A failure used to move the client on to another replica, and a reply does not. So if all that it names is missing, the client gives the other replicas 10 s.

**What is left** costs only time. A page that names such an answer waits up to 3 s for the silent replica. The answer itself cannot be checked, and becomes final if that replica stays silent past the seats' patience: four replicas have then lost it, which is beyond the fault model.

**Tests.** judge `a_lost_answer_keeps_no_later_one_from_its_reader_while_a_replica_is_down`, and watcher `an_answer_whose_tokens_are_missing_holds_up_no_other_and_is_checked_once_they_are_found`.
