# T14: two tests of the judge's recovery fail by chance (open)

Both run on the paused clock, but their runs differ. Neither is traced, and neither has a test that always fails.

| Test | How it fails | How often |
|---|---|---|
| `distant_replicas_recover_from_a_power_cut_and_then_from_the_loss_of_two` | With [shared acknowledgements](shared-acks.md), one claim got no receipt within 20 s. The other failures' messages were not kept | 1 of 32 without that patch, and 4 of 33 with it |
| `replicas_that_refill_promptly_hold_the_only_copies_soon_after_they_answer` | A replica that says that it is not refilling fetches two payloads while its tokens are read back. Every read is right | 1 of 60 before [the reasons to hand over were folded](one-decision-on-leadership.md#three-more-reasons-folded-in), and 3 of 60 and 3 of 40 after |

**A guess at the second.** A replica is whole once it has the payloads of the entries that it has applied. After a restart its sweep can end before it has applied the last entries again, and those may be ones that it took without their payloads. That would be a form of [P15](bug-P15-vote-before-catching-up.md).

**Next.** Print the round trip and the replica that fails, and give the two tests a seed.
