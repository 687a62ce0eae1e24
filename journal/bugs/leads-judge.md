# Leads about the judge, backups and mirrors

Independent tests and the journal's own admissions left these suspicions.

## Fixed

| Lead | Outcome |
|---|---|
| A signed read never expires | [B200](bug-B200-signed-reads-never-expired.md) |
| Replicas that restart about once a minute hold three or four times their peers' payloads | [B250](bug-B250-expired-tokens-outlast-restarts.md) |
| A removal between two restores is lost | [B201](bug-B201-removal-between-two-restores.md) |
| `/readyz` was 200 just after a slow snapshot, 33 s behind | By reading, a replica forgot its lag whenever it lost its leader for a moment. Its status now keeps that lag until it has caught up. The lag that it tells parties is as before. judge `a_replica_that_is_far_behind_still_lags_after_it_has_lost_its_leader_for_a_moment`. The first run was not repeated |
| A snapshot makes the scrub log "cannot read N payloads" | The scrub now discards a pass that a snapshot has overtaken. By reading, with no test |
| A receipt that is saved over an older file keeps mode 644 | tollgate `a_file_that_is_saved_over_is_readable_only_by_its_owner` |
| One passing `EIO` loses tokens; the ports take the store's files; a leader's hung reads keep a laggard out; a restore lists no earlier receipts, or admits a removed reader | [B141](bug-B141-a-failed-read-loses-tokens.md), [B144](bug-B144-ports-take-the-stores-files.md), [B146](bug-B146-hung-reads-keep-a-laggard-out.md), [B143](bug-B143-restore-lists-no-earlier-receipts.md), [B142](bug-B142-restore-admits-a-removed-reader.md) |

## Not bugs

| Lead | Why |
|---|---|
| A replica's `log/` and `state/` have mode 644 | Any stranger can fetch both as a mirror. The tokens are in `payloads/`, whose files have mode 600 |
| Two mirrors' `totals` differ | Those rows are samples for a chart, noted whenever an archive is written. Each is true of its moment |
| Claims that are refused for want of disk count against their server's quota | The quota paces what a replica has to receive, and it has received those. No credits move |

## Not reproduced, or not tried

| Lead | What is known |
|---|---|
| SIGTERM was held for 30 s on a full disk | In two runs a whole market had its file system filled, and every role that still ran ended within 3.1 s. No sale was under way. A role with work in hand may drain for 30 s, and a thread ends the process half a second later |
| After a restore, a gateway no longer has the signed tokens that had overturned an answer | Not tried. The answer is pending again, and a watcher can still overturn a wrong claim |
| A mirror that returns 8,192 heads after a restore | That takes over two hours, and [has been run](bug-L8-mirror-disk-and-restore.md) only with 16 kept heads |
| Power cuts in mid-upgrade; a restart with 140 million answers; an independent attack on the pipeline, the lease and the batched signatures | Not tried |
| `two_laggards_and_two_empty_disks`, `a_mirror_that_lies_is_left` and `all_five_replicas_move` each [failed once](../runs/fourteenth-check.md) | The first ran out of time while it filled the log, before its fault. The other two failed on a purchase. [Their likely cause](bug-B285-flaky-purchases-in-tests.md) is fixed |

## A test that raced

`replicas_too_far_behind_for_the_log_catch_up_by_snapshot_and_then_hold_the_only_copies` failed once at a load of 300. It killed two replicas a second after an empty one had begun to serve, and then emptied their disks. That one had yet to refill, so three disks were not whole, and the judge rightly waited. The test now runs `operator wait` first, as the manual says.

By the promise, a replica that answers has caught up, so the old sequence shows what is left of [P15](bug-P15-vote-before-catching-up.md). It is kept on the paused clock, where the race can be decided each way. judge `replicas_that_refill_promptly_hold_the_only_copies_soon_after_they_answer` passes, and `replicas_that_refill_slowly_hold_the_only_copies_as_soon_as_they_answer` is expected to fail.
