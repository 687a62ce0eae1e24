# B54: a leader whose disk alone was slow kept the lead

**Found by** an independent test of the judge's durability.

**How it showed.** With flushes of 0.7 s at the leader alone, the median purchase went from under 0.05 s to 1.3 s. The leader still led after a minute, ready, and with log time at full pace.

**Cause.** Ticks commit on the followers' flushes. But a leader flushes each claim's payload before it proposes the claim, and only a single flush of over 2 s was noticed.

**Fix.** Every replica times its last eight flushes of payloads. Every 2 s, a leader whose shortest took 100 ms or more asks its peers for their longest. It hands over to the fastest, if that one's longest is at most half of its own shortest. Disks that are alike never meet that.

**Wrong guess.** That this made a back-off needless. See [B87 and B88](bug-B87-B88-unfit-heirs.md).

**Rejected.** Counting the steps in which any flush was awaited, as the report proposed. A busy leader on a sound disk always awaits one. Proposing before the leader's own flush has ended, which would break the rule that whoever holds an entry holds its payloads.

**Cost.** One new question between replicas. The first eight claims still wait, and an idle leader with a slow disk stays until there are claims.

**Tests.** judge `a_leader_that_alone_flushes_payloads_slowly_hands_over`; sim `a_leader_whose_disk_alone_is_slow_gives_way`.
