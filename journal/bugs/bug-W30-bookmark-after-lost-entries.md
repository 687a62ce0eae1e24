# W30: a watcher kept its bookmark when the judge lost entries in the same epoch

**Fixed.** A watcher that was away during the loss is part of [L3](bug-L3-advice-that-loses-data.md#parties-that-were-away).

**Found by** the reviewer of L3's second design.

**How it showed.** Five real replicas went back to images from before eight answers, and gave those numbers to later ones. Three lies of three became final beside a running watcher.
That run also showed that [no party noticed](bug-L3-advice-that-loses-data.md#an-independent-review-of-the-second-design). One that did would have started again with the same bookmark.

**Cause.** A bookmark is void only in another epoch. A party now also starts again in the same one.

**The fix.** Before it starts again, the watcher leaves an empty file beside its bookmark. The next start removes both, and checks every open answer.

**Test.** `a_bookmark_from_before_entries_were_lost_skips_nothing_though_the_epoch_is_the_same` failed without it. In the same run on real processes, all three lies were then overturned.
`so_does_one_that_was_paused_and_it_throws_its_bookmark_away_before_it_starts_again` has real processes, and fails if the restart leaves no such file.

**What it cost.** Nothing, unless entries are lost.
