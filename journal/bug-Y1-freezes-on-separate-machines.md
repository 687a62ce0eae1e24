# Y1: log time froze for up to 17 s on separate machines (open)

**Found by** going through what the journal admits: [the fleet's runs](real-fleet.md) and [the last fault runs](final-fault-runs.md).

**How it showed.** With 4,000 servers, all three runs broke the limit of 5 s on a freeze of log time.

**One cause is fixed.** Two of those freezes had the reason `port_crowded`. When thousands of clients look for a replica at once, they dial several and fill the slots. The leader then [waited for parties that a follower was already serving](bug-N16-all-dial-all.md).
The workload `full-ports` begins with 4,000 clients that connect at once. In one run each on ten quiet cores, log time froze for 17.3 s at `630d404a`, and for 2.0 s with the fix.

**Distance alone is not a cause.** The simulator now has regions 150 ms apart. With one cut off for 20 s, the longest freeze of 12 runs was 3.5 s. That test, `a_region_that_is_cut_off_150_ms_away_freezes_log_time_for_five_seconds_at_most`, has few parties, and was not run without the fixes.

**Why it is open.** The runs on separate machines were not repeated, and their `slow_commits` is not explained. And when `full-ports` shared its cores with another copy of itself, the same rush still froze log time: about 15 s for `parties_absent`, and then 15 s for `port_crowded`.

**One more way to `port_crowded`.** A party that is refused in a rush, and then cut off, holds the clock for 12 s though the port soon has room. The leader cannot tell it from one that is still trying the other replicas.
To go on at once could keep that one out for over half a response window. Running the round's 2.5 s slowly over those 12 s might suit both, and has not been tried.

**Test,** expected to fail: judge `log_time_soon_goes_on_though_a_party_that_was_refused_in_a_rush_never_asks_again`. That the fleet met this case is not shown.
