# B201: a removal between two restores was lost

**Found by** an independent test of the operator's tools.

**How it showed.** A backup from before a reader's admission was restored, and `admit --remove` reported success. A newer backup was then restored, and the reader read private prompts.

**Cause.** The key was not admitted at that moment, so the command sent nothing and noted nothing. And a restore takes versions back, so a higher version in another history need not be the later decision.

**Fix.** A removal or a bar takes at least the first term of its epoch as its version, even if it changes nothing else. Epochs rise with each history, so that is above the versions of earlier ones. In the first epoch nothing changes.

**Rejected.** Versions from the operator's clock, which would add one more thing that rests on it.

**Cost.** After a restore, a salvage or a vouch, a removal is two transactions. Removing a key that was never admitted then uses one of the market's 65,536 places.

**Test.** tollgate `a_removal_between_two_restores_outranks_the_admission_in_the_newer_backup`.
