# B151: clients waited for a clock that was waiting for them

**Found by** an independent review of the design.

**How it showed.** A client sent late work another way only as log time passed. But three stuck followers hold log time without limit, and so does a stuck leader. In a test with such a clock, a move never left its replica.

**Fix.** While a replica heartbeats, a wait there counts as its log time or a quarter of its real time, whichever is more. With the default window, a move gets its first spare within about 5 s. The time that the last answer took is measured alike, so a judge that is slow everywhere still gets few copies.

**A failed fix.** Half of real time, whether or not the replica heartbeats. That sent copies when the whole judge was paused, and during elections, and three older tests failed.

**Rejected.** Real time alone, which would double an overloaded judge's work just when its clock slows.

**Cost.** Under a crawling clock, each client may have one spare request of each kind under way, and the connections for it.

**Tests.** client `a_move_that_log_time_is_waiting_for_finds_the_one_way_that_works` and `a_judge_that_is_slow_everywhere_gets_no_more_copies_while_its_clock_stands_still`.
