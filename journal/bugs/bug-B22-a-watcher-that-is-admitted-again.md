# B22: a watcher that was removed and admitted again let lies become final

**Found by** a review of the design, and then shown on real processes.

**How it showed.** A watcher was replaying 12 lies when the operator removed it. It was admitted again 4 s later, with most of the window left, and the lies became final.

**Cause.** Its challenges were refused as `NotAdmitted`, and a wildcard arm gave them up.

**Fix.** A challenge is parked after any refusal that `Refusal::retry` says is for now, as it already was for want of stake. It is given up once the judge says that it is late or settled. The watcher is also not ready while it is removed, and says why.

**Rejected.** One more arm for `NotAdmitted` would have left the next new refusal to the wildcard.

**What it costs.** A removed watcher sends up to 257 refused challenges 16 times a response window, until their windows close. A monitored watcher makes one more query every 5 s.

**Tests.** player `a_lie_that_is_found_while_its_watcher_is_removed_falls_once_that_is_admitted_again`; market `a_watcher_is_ready_only_while_it_is_admitted`; the simulator's kind `consents`, with the planted bug `removed-watcher-gives-up`. It missed that at first, since its mob challenged the lies too.
