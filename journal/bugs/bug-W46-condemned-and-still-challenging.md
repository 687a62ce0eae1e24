# W46: a watcher that knew itself wrong still sent the challenges that had waited

Fixed.

**How it showed.** A watcher found an answer wrong while it had too little stake. It then lost a game on a step, and said that it challenged nothing more. When stake came free it challenged that answer.
A machine that computes wrongly could so lose a bond for every answer that had waited.

**Found by** a review of [W40](bug-W40-finds-lost-in-restarts.md), by reading. It was then shown with real processes.

**Cause.** Only new finds were held back. Those that waited for stake or for speed were already past that check.

**Fix.** Such a watcher now keeps those back for good, and resumes no game that it has lost by timeout, since that takes a new bond. Open games go on.

**Tests.** tollgate `nor_does_it_challenge_a_lie_that_was_waiting_for_stake`; adversary `a_watcher_that_has_stopped_challenging_does_not_begin_again`. Both failed without it.

**Cost.** A true lie among them waits for another watcher, or for this one's next start. Challenges that are already queued for the judge still go.
