# W15: a watcher skipped lies

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One flipped bit turned the bookmark 12 into 32, and ten lies of ten became final | It was a bare number | It is sealed with a hash, which also covers the epoch, the model, the key and the share. One that does not fit counts as lost | tollgate `a_bookmark_with_any_bit_flipped` |
| With one lie in play, each restart replayed all later answers. Seven quick restarts let 85 lies stand | The bookmark waited at the first lie that stood | It passes such lies and lists them, up to 4,096. It is saved five times a second | tollgate `restarts_check_again_only` |
| An answer whose audit was taken away counted as checked | It counted once the audit was owed | It holds the bookmark until the audit is done, and is replayed if that never is | adversary `a_watcher_checks_an_answer_whose_audit_was_taken_from_it` |
| With an audit share of 0, the end of a flood was never checked | The secret lot [had been deleted](../decisions/auditors.md#what-became-of-the-triage) | The lot is back, whatever the share | watcher `no_place_in_a_flood_is_safe` |

**Found by** the first survey's review of the honest parties, its reading of the project's own records, and its outside check.

After the fix none of the ten lies stood, and a restart replayed 1 answer where it had replayed 201.

**Cost.** An older bookmark is ignored once. A restart still reads the transcripts from the oldest lie in play. A watcher that is behind gives a third of its work to the lot, or half if nobody
has been caught, and holds 16 MiB more for it.

**Limits.** The lot makes no place safe, but a watcher that is slower than a flood still misses most of it. Only audits keep their share.

## An independent review

The seal, the exceptions and the audits were read, and no way past them was found. No new attack was run, but for three restores under a running watcher. The worklist's tests only gained a watcher's
key and one more assertion, and the bookmark's older test asserts what it did.

## Restarts while it is behind

The [outside check](../runs/ninth-check.md#later-runs) showed the second row again, in two runs of two. A lone watcher was wiped, and then restarted five times in 26 s, with pauses. Most of its lives lasted about a second.
Its backlog never fell, and 80 lies of 735 became final, and then 42 of 751. Its logs show three kinds of repeated work. All three are fixed.

| What it repeated | Fix | Test |
|---|---|---|
| Whatever it had checked beyond its frontier. A watcher that is behind checks out of order, and one audit holds the frontier too | The bookmark has a bit for each such answer, under the same seal | watcher `a_watcher_that_is_behind_keeps_what_it_has_checked_through_restarts`; tollgate `what_was_checked_beyond_the_frontier` |
| Answers that were overturned already, since a transcript does not say so | With each page of transcripts it asks the judge which are. Their servers become suspects at once | adversary `a_watcher_with_an_empty_disk_replays_no_answer_that_is_overturned_already` |
| Lies on which its key had a game | It skips the games that the judge lists at its start. A key can have only one game on an answer | adversary `a_restarted_watcher_finds_again_only_the_lies_that_the_judge_has_not_heard_of` |

Each test failed with its fix taken out. The scenario was then run once with each old seed, and once with a new one.

| Seed | Lies that stood, before and after | Lies found again in a later life | Of those, overturned already |
|---|---|---|---|
| 406100 | 80, 0 | 1,017, 260 | 407, 0 |
| 612748 | 42, 0 | 853, 172 | 355, 0 |
| 733019 | not run, 0 | not run, 389 | not run, 0 |

With the first seed, 253 of the 260 came after the two restarts under a paused judge, where the challenges had not got through. Those were checked again on purpose, since the last process's weights may have been bad. Since [W40](bug-W40-finds-lost-in-restarts.md) they are challenged at once, unless that process had a reason to doubt itself.

**Cost.** The judge has a new query, `overturned`, so replicas must be upgraded before watchers. It reads up to 512 answers beside each page of transcripts.
The bookmark grows by about 25 bytes for each 64 answers of backlog. Saving it takes at most a twentieth of a core, so a very large one is saved less often.

**Limits.** A watcher that loses its disk must check every right answer that is still open again. In each of the three runs that left it a whole window behind for a moment, and some windows closed unchecked, though none on a lie.

## A second review

A lone watcher with a fifth of the answers to audit was killed over 40 times in 50 s, under 40 sales a second, in each of two runs. In the second its bookmark was also replaced by an older one, cut short,
stripped of its exceptions, or given a bit for every answer. It refused all 15 damaged ones. All 550 and all 554 lies were overturned.

The rest was by reading. A lost or inherited game may count as checked, since the judge refuses a key a second game on an answer. A challenge that is refused for want of stake does not count.
The seal covers the epoch, so a restore drops the set. The set has only words beyond the frontier, so it grows by a bit for each answer while that stands still.
The test of restarts while behind only gained the set, and asserts what it did.
