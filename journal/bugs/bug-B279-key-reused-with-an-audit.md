# B279: a key that was reused with an audit paid for choices that it never got

**Found by** an independent test of the fix for [B295](bug-B295-one-overturned-choice-stranded-the-rest.md). That fix did not cause it.

**How it showed.** Some choices of a keyed request were overturned. The same request and key with `audit: true` bought those again, and then failed with a 410, since the others had no audit.

**Cause.** All the claimed choices were taken up side by side, and an audited one that has fallen is bought again.

**Fix.** Those that stand with no ordered audit go first. If one fails, the rest are not touched.

**Cost.** The keyed retry of an audited request reads each claimed choice once more.

**Test.** `a_key_that_is_reused_with_an_audit_buys_no_fallen_choice_again`.
