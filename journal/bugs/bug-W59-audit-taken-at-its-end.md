# W59: a lie was dropped if its audit was taken away just as it ended

**Found by** a tester, by reading. It was reproduced in the docket, and has not been seen on real processes.

**Cause.** A watcher's checks leave an answer to its audit, and count it as done once a worker has finished that. The worker's challenge then goes to the docket.
If the docket had heard just before that the seat was lost or barred, it had no such audit, and dropped the challenge. The lie then stood, unless another watcher found it or this one was restarted.

**Fix.** The docket sends that challenge as an ordinary one. So it needs stake and an open window, it waits while the watcher is too slow, and a machine that has been shown to be wrong does not send it.
A process with several keys is as before, since its checks leave nothing to audits.

**Tests.** adversary `a_lie_that_an_audit_finds_just_as_it_is_taken_away_is_still_challenged` and `a_lie_whose_audit_was_taken_away_is_held_back_by_a_watcher_that_is_too_slow_or_wrong`. Both fail without the fix.

**Cost.** Such a lie is challenged even if it is not in the watcher's `--share`.
