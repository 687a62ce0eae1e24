# Y1: log time froze for up to 17 s on separate machines (open)

**Found by** going through what the journal admits: [the fleet's runs](../runs/real-fleet.md) and [the last fault runs](../runs/final-fault-runs.md).

**How it showed.** With 4,000 servers, all three runs broke the limit of 5 s on a freeze of log time.

**One cause is fixed.** Two of those freezes had the reason `port_crowded`. When thousands of clients look for a replica at once, they dial several and fill the slots. The leader then [waited for parties that a follower was already serving](bug-N16-all-dial-all.md).
The workload `full-ports` begins with 4,000 clients that connect at once. In one run each on ten quiet cores, log time froze for 17.3 s at `630d404a`, and for 2.0 s with the fix.

**Distance alone is not a cause.** The simulator now has regions 150 ms apart. With one cut off for 20 s, the longest freeze of 12 runs was 3.5 s. That test, `a_region_that_is_cut_off_150_ms_away_freezes_log_time_for_five_seconds_at_most`, has few parties, and was not run without the fixes.

**A rush can still freeze it.** When `full-ports` shared its cores with another copy of itself, the same rush still froze log time: about 15 s for `parties_absent`, and then 15 s for `port_crowded`.

**A second cause is fixed.** A party that was refused in a rush, and then cut off, held the clock for 12 s though the port soon had room. To go on at once could keep out one that is still trying the other replicas. So while the port has room, the round's 2.5 s are spread over those 12 s. And callers that only wait for a handshake [no longer fill the slots](../decisions/pace-of-log-time.md#a-rush).

**Tests.** judge `log_time_soon_goes_on_though_a_party_that_was_refused_in_a_rush_never_asks_again` and `a_party_that_waits_for_its_handshake_at_a_port_with_room_takes_no_slot`; sim `log_time_does_not_stand_for_a_crowd_that_has_left_the_ports_with_room`.

**Why it is open.** [The fleet](../runs/proof-at-scale.md#the-fleet) still freezes when two replicas are killed in the storm: for 7.6 and 11.2 s with two cores for a replica, and for 6.5 s with four. The reasons were mostly `follower_lag` and `queued_moves`.
Before the storm the pace was 0.97 to 1.00, and after it 0.94 or more.

**The cause that was found.** A dispute whose challengers stand still for a tenth of a window is [sent to every watcher](../runs/proof-at-scale.md#what-binds), and not only to those who have challenged it. That made up to 9.7 million events. `a_dispute_that_stalls_is_told_to_no_watcher_that_has_not_challenged_it` is expected to fail.
