# B150: one replica's port or queue could stop log time for good

**Found by** an independent review of the design, which saw that the governor has no budget for `port_unreachable` or `queued_moves`, and by [the restored check of pace](../runs/loosened-checks-clock.md).

**How it showed.** With the leader's port jammed, or its signature checks stalled, log time stood still until the fault ended, beside four sound replicas.

**Fix.** A leader that either pause has kept from ticking for a second has its followers dial their own ports. After another second it hands over to one whose dial took under 300 ms, and which keeps up with the log and with its parties.
It then rests for 5 s, and twice as long each time, since a flood may follow the lead.

A leader that no follower could call waited 2 s, and then 2 s more for its survey of the links. With the election and the grace that came to 5.7 s in one run. It now begins the survey after 1 s.

| Rejected | Why |
|---|---|
| A budget after which the clock runs, for these two pauses or for all together | Deadlines would run on parties that the judge has shut out |
| Hand over to any follower | If all five ports are jammed the lead goes round, and each change drops the moves that are queued |

**A failed fix.** The first version counted only the time for which the reason was reported. After a second the ticker gives itself a grace, which began the count again, so 9 of 32 runs still failed.

**Cost.** A party that reaches only the faulty replica now spends its allowance, as it does [behind a stuck follower](bug-W28-only-followers.md). Probes have two more fields.

**Tests.** sim `a_leader_whose_port_is_jammed_gives_way_unless_every_port_is` and `log_time_waits_while_parties_cannot_be_heard_and_the_leader_says_why`; judge `only_its_own_port_and_queue_block_a_leader`.

## Found on the way

These changes shifted the timing of sim `a_leader_whose_disk_alone_is_slow_gives_way`, and it failed. One quick flush in eight, just after a slow one, hid [a slow disk](bug-B54-slow-disk-keeps-the-lead.md), since the leader went by its shortest.
It now goes by its third shortest. The test's faults and limits are unchanged.
