# K3: log time gained 4 s while a recorder got no reply

**Found by** [the black-box check](../runs/eighteenth-check.md), in `rush`, seeds 424139 and 480318.

**How it showed.** The recorder got no reply from any replica for 11 s, and log time gained 4 s meanwhile.

**Likely cause.** The check took a gap in one thread's notes for an outage of the parties' port. It leaves out a gap's last 7 s, so 4 s in a gap of 11 is the full pace of a healthy judge.
An independent check got no gap of 3 s on five cores. On one core it got 13, of up to 5.5 s, and buyers had receipts all through each.

**The check now.** The recorder notes how many tries each reading took. A try has 4.5 s of timeouts in all, so a gap counts for no more than 4.6 s a try. For a recorder that runs, that is the whole gap, as before. So it is for a record that has no such count.

**Run again.** With this check `rush` held on both seeds, once each, on nine cores. No change to the judge was needed. The two failed runs did not count their tries, so their cause is inferred.

**Test.** The scenario itself. The gap could not be staged.
