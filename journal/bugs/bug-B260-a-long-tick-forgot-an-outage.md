# B260: a long tick made the judge forget an outage

**Found by** an independent test of the judge, on real processes.

**How it showed.** Five disks took 1.5 s a flush, so the market had `--max-tick 8s`, as the manual advises. Every party was cut off from every replica. If a tick was in flight when the silence was noticed, the clock never paused: 32 s of log time passed in 33 s of the cut. Ticks of 2 s showed it too. The last release has it.

**Cause.** A silent party counted as absent for a fixed 3 s of log time. A pause cannot stop the ticks that are in flight, and those aged every absence out. Only a new silence begins an outage, so the clock then ran to the end of the cut.

**Fix.** The span is 2 s and five ticks, and at least 3 s. Each replica's tracker, the leader's copies of their reports and the record of stranded parties all take it from `missed_ms`.

**Left as it is.** `COPIES_DIFFER_MS` is a fixed span too. If a long tick parts two copies of the record, a departure is overlooked and the clock may pause for that party. A longer span could strike off a party that has come back, and let the clock run on it.

**Cost.** None with ticks of up to 200 ms. With longer ones, parties that fall silent further apart add up to an outage.

**Test.** judge `the_ticks_that_are_in_flight_when_an_outage_begins_do_not_end_it_however_long_they_are`.
