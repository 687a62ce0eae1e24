# W43: a second outage soon after a first held nothing

**How it showed.** All parties but one guest were cut off for 5 s. The link was up for 3 s, and failed again. In five runs of six, log time then ran at full pace and every right answer fell.

**Found by** a tester who attacked [W37's fix](bug-W37-lost-with-their-replica.md). The bug is older than that fix.

**Cause.** A party came back at another replica, and the close of its old line reached the first. That replica listed it as gone for 3 s of log time. The leader let any such mark cancel the party's new silence elsewhere.

**Fix.** A party has gone only if no replica lists it as silent. That includes a lost replica's last roll.

**Tests.** attendance `the_clock_waits_in_a_second_outage_that_follows_soon_after_the_first`, and sightings `the_end_of_an_old_line_strikes_off_nobody_who_fell_silent_at_a_lost_replica`. Both fail without the fix.

The tester's case ran once with the fix, with three flaps, at a load of 196. Log time gained 0 ms in the last 22 s, and none of 11 right answers fell.

**What it costs.** The marks have no order. So a party that is killed at one replica is waited for if another has missed it for under 3 s of log time, and never sees that line closed. If most bonded parties end so, the clock waits for them as for an outage.

**A tester's attack.** Most bonded parties left during or just after each of many faults, and log time ran on, but for one case. Three replicas were cut off, and the parties failed over and then left.
In 7 of 14 trials the clock was then held for 8 s or more after the cut, against none of 11 before this fix. The four that were timed ended after 13 to 15 s, when the old lines were seen closed.
By reading, that hold lasts for the whole reserve if the parties' hosts have gone. It costs time, and no verdict.
