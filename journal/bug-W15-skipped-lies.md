# W15: a watcher skipped lies

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One flipped bit turned the bookmark 12 into 32, and ten lies of ten became final | It was a bare number | It is sealed with a hash, which also covers the epoch, the model, the key and the share. One that does not fit counts as lost | tollgate `a_bookmark_with_any_bit_flipped` |
| With one lie in play, each restart replayed all later answers. Seven quick restarts let 85 lies stand | The bookmark waited at the first lie that stood | It passes such lies and lists them, up to 4,096. It is saved five times a second | tollgate `restarts_check_again_only` |
| An answer whose audit was taken away counted as checked | It counted once the audit was owed | It holds the bookmark until the audit is done, and is replayed if that never is | adversary `a_watcher_checks_an_answer_whose_audit_was_taken_from_it` |
| With an audit share of 0, the end of a flood was never checked | The secret lot [had been deleted](auditors.md#what-became-of-the-triage) | The lot is back, whatever the share | watcher `no_place_in_a_flood_is_safe` |

After the fix none of the ten lies stood, and a restart replayed 1 answer where it had replayed 201.

**Cost.** An older bookmark is ignored once. A restart still reads the transcripts from the oldest lie in play. A watcher that is behind gives a third of its work to the lot, or half if nobody
has been caught, and holds 16 MiB more for it.

**Limits.** The lot makes no place safe, but a watcher that is slower than a flood still misses most of it. Only audits keep their share. Suspects are still forgotten at a restart.

## An independent review

The seal, the exceptions and the audits were read, and no way past them was found. No new attack was run, but for three restores under a running watcher. The worklist's tests only gained a watcher's
key and one more assertion, and the bookmark's older test asserts what it did.

## Still open

The [outside check](ninth-check.md#later-runs) showed the second row again after the fix. A lone watcher was wiped, and then restarted five times in 26 s, with pauses. Most of its lives lasted about a second.
Its backlog never fell, and 80 lies of 735 became final. Of 499 answers that it found wrong after the wipe, it had found 368 before.

Two causes are likely, and neither has had a fix tried.

- The bookmark keeps a frontier, so what a watcher that is behind checks out of order is lost at each restart. The lot adds to that. `a_watcher_that_is_behind_keeps_what_it_has_checked_through_restarts` shows it, and is expected to fail.
- A watcher that reads old claims cannot see which are overturned already, and replays them too. This one is inferred from its log.
