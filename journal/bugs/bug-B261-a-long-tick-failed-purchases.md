# B261: a long tick failed sound purchases

**Found by** an independent test of the judge, on real processes.

**How it showed.** With `--max-tick 30s` and no fault, the purchases that a tick fell into ended in a 503 after a second: about 3 in 100, in 3 runs of 3.

**Cause.** A gateway waits 10 s of log time for a server's next message, and one tick passed that. It is the mistake of [B260](bug-B260-a-long-tick-forgot-an-outage.md).

**Fix.** `Client::leap_ms` is what two ticks in flight can add, beyond the slack that a wait has for short ones. It is added to that wait, to an order's lifetime, to the time within which a server must decline, and to the time for which a server lets a run stand still.

**Rejected.** A limit on `max_tick`. A market that was founded with a longer one would no longer start.

**Left as it is.** The time that a server wants an order to leave for its claim. A longer one would turn away the orders of buyers that follow the last release.

**Cost.** None with ticks of up to 200 ms. With longer ones, a silent server holds a purchase for up to two ticks more.

**Test.** gateway `a_server_is_not_taken_for_silent_because_a_long_tick_falls_into_its_sale`. The other three spans were changed by reading.
