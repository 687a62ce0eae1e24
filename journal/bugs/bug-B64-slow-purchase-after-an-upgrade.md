# B64: after an upgrade, a slow purchase failed and was charged

**Found by** an independent test of the operator's tools.

**How it showed.** In the grace after an upgrade, a request whose prompt took over 30 s got 503 `unserved`. The server finished it, and its user paid.

**Cause.** A buyer took 30 s with no tick of log time to mean that the judge was away. In the grace the clock stands still while the judge serves.

**Fix.** The buyer first reads the judge. If that answers, the server has as long in real time as it would have had in log time (`gateway/src/buyer/silence.rs`).
I rejected waiting for as long as the judge answers, since a silent server could then hold a purchase for the whole grace.

**Cost.** A slow purchase hears up to 5 s later that the judge is away.

**Test.** gateway `a_slow_server_has_its_time_while_log_time_stands_still_under_a_judge_that_serves`.
