# X36: once some looks were late, a busy buyer never caught up

Fixed. It came of the fixes for [W32](bug-W32-evidence-waits-in-line.md) and [W33](bug-W33-dripped-past-the-window.md), and cost time and no verdict.

**Found by** a run of `amnesia.json` with `--history`, at a load of 130 to 160.

**How it showed.** The run missed its limit. Its faults were over after 31 s, but 90 s later a purchase took 67 s, and that was still rising. The buyer ended 80 to 110 a second, of 150 that came.

**Cause.** While a look is late, other reads and other looks each go 16 at a time. A read took 150 ms, so that was too few. Purchases then lasted long enough to need looks, and those were late only for waiting among the 16.
So the limit kept itself in force for as long as users came.

**Fix** (`client::owed`). What a proof needs is a short time in the replica's line. So a full lane widens by half after four rounds of replies that each took at most a thirty-second of the window.
Each slower reply narrows it by one, and it starts again from 16 whenever work is late anew.

**Tests.** client `a_late_look_does_not_keep_later_ones_late_for_ever` and `a_lane_that_has_widened_narrows_when_replies_are_slow_and_when_work_is_late_anew` fail without it. The tests of W32 and W33 are unchanged.
With the fix the same workload ended every purchase within 84 s, at a load of 205 to 227. That run failed on a freeze of 10.8 s, where 10 are allowed ([T6](bug-T6-untraced-failures.md#three-more-runs-of-the-overload)).

**Cost.** Beside a lane that has widened, each read of a proof can take about a twentieth of the window. A lane stays at 16 if even those take over a thirty-second, which is 1.9 s for a window of a minute.
