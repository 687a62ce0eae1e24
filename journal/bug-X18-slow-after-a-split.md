# X18: log time stood still for longer than the simulator allows

Open. No fix has been tried.

**How it showed.** In one simulated run of 600, at seed 640100428, log time gained under a second in 5,020 ms, where 5,000 are allowed. No other promise broke. The same seed also fails at `7467c958`.

**Found by** the simulator.

**The cause** is not traced. The leader and a follower had been cut off. The other three elected a leader, whose clock then jumped by minutes, and 1.8 s after the first election they elected another. Log time had not moved between the two.

**Test.** sim `log_time_keeps_its_pace_through_two_elections_among_three_replicas` is expected to fail. It pins a seed, so any change that alters that run will make it pass with no cure.
