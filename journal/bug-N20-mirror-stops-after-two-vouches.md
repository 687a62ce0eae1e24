# N20: a mirror stops after two true vouches (open)

**Found by** going through what the journal admits: [histories](histories.md).

**How it shows.** A mirror is down through two vouches that lose nothing, while the log is purged. It stops as `restored`.

**Cause.** Replicas tell only where their last epoch began, so the mirror cannot see that its tip was kept. It is what is left of [K4](bug-K4-mirror-stops-after-salvage.md), and needs the same change of the state. No fix was tried.

**Test,** expected to fail: mirror `a_mirror_that_is_two_vouches_behind_a_purged_log_goes_on`.
