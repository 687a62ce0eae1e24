# W60: a watcher's moves on fallen answers held up its other moves

Fixed. It came of [C7](bug-C7-refused-acts.md)'s quota.

**Found by** a run of `peak-faults.json` with `--history`, on 12 cores at a load of 37 to 85.

**How it showed.** The run's 50 watchers lost 11,714 games by timeout, and 18 lies became final. For 100 s the judge and the watchers' process were nearly idle. Two more runs crawled in the same way, and just held.

**Cause,** from the history of one of those. The first proof overturns an answer, and the other 49 keys' proofs were sent all the same, up to 9 s later. Each was refused and charged to the connection.
Once that owed its limit, all its moves went at one party's guaranteed rate, and nearly all of that rate went on more such proofs.
A connection is promised no more than that rate, so a shipped watcher with its one key could not forfeit this way. But it too sent moves that it knew to be of no use.

**Fix.** A pick or a proof that is still waiting when the feed shows its answer overturned is not sent. Its docket gets the refusal that the judge would have given.

**Test.** advocate `a_move_on_an_answer_that_has_fallen_is_refused_without_being_sent` fails without it. On eight cores the workload then had 6,400 answers settled after 58 s, where it had had under 3,700, and kept every promise. So did a run on the first 12 cores, at a load of 86 to 131.

**Cost.** Each shard remembers 16,384 fallen answers, and each pick or proof takes a lock. No format or protocol changed.

A tester's storm, crowd and restore held with it, but did not show that any move was dropped.
