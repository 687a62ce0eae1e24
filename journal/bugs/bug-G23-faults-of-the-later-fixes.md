# G23: faults in the fixes of the judge, the commands and purchases

**Found by** two independent tests of those fixes, on the real programs.

## Fixed

**`permit --deny` ended an admission that no permit gave.** It came with F49's fix. A key was admitted, later permitted, and later denied. Its watcher stopped reading, and a lie became final. Nothing recorded why a key was admitted. The readers' row now has the keys that were admitted apart from a permit. A key that had both before the upgrade still loses both, which errs toward privacy. The test is `a_key_that_was_admitted_before_or_after_its_permit_reads_on_when_that_is_denied`.

**Two SDK retries with several choices waited ten minutes for each other.** It came with F35's fix, by which a marked retry waits for like calls that are under way. Each took some choices, and waited for the other's. A marked retry now takes its choices in order, so no two can wait in a circle. Taking only the first choice ahead was rejected: two retries that have both waited for a third then split the rest. It costs such a retry one write after another, and was not timed. The test is `two_marked_retries_of_several_choices_do_not_wait_for_each_other`.

## Open

**A party that had left keeps its least stake through a restore.** It came with G11's fix, which spares a bonded party's least stake. A party that had unstaked and redeemed all since the backup is bonded again. Redemptions then open only with `--accept-loss`, and it can redeem that stake a second time. The fix stays, since G11 let a lie become final with no sign, and this loss is bounded and announced. To try: take what an account is short from whatever it unstakes. `burning_again_takes_all_the_stake_of_a_party_that_had_left` is expected to fail.

**A cap that was raised after the backup** still gives its issuer room again, since a repeated deposit counts only up to the backup's cap. `a_repeated_deposit_counts_against_a_cap_that_was_raised_after_the_backup` is expected to fail.
