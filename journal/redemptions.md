# Redemptions, and a restore that pays nothing twice

Built and tested, but not in the product. It is [a patch](redemptions.patch), since [B80](bug-B80-undone-answer-claimed-again.md) and [B126](bug-B126-free-tokens.md) are open, and redemptions would give both a cash value. Applied to `23507e4b`, it adds `tollgate redeem`, `tollgate operator redemptions`, a payout job, their manual and their tests.

## The problem

Sellers cannot be paid. Burning credits with a memo is easy. But a restore undoes the burn and not the payout, so the same credits could be redeemed again.

## Options

These were reasoned, and only the last was built.

| Option | What is wrong with it |
|---|---|
| Pay only what a backup holds | An older backup, or a salvage of a shorter log, undoes it all the same. It stays as advice |
| Burn the paid ones again, and make what an account lacks its debt | The first guess. Ann transfers to Bob, who redeems and is paid. After the restore Ann has the credits, and Bob's debt is on a key that he has thrown away |
| Replay the transfers too | A sale at one's own server moves credits just as well, and nothing can replay that |
| Halt every market at every new epoch | It is what [B142](bug-B142-restore-admits-a-removed-reader.md) and its kin need too, but changes every recovery and its tests. This halt can grow into it |
| **Halt, burn again, and pay nobody while anything is short** | Chosen |

## The design

- **The register.** The operator's command writes each redemption to a file before it shows it. So the file has all that may have been paid, and its numbers go on through a restore. A redemption that was undone before it was listed is never paid, and its credits come back.
- **The id** is a hash of the party, the reference, the amount and the memo. An epoch and a number would be reused by replicas that go back to images, and would give a repeated command a second id.
- **The halt.** The rules learn each entry's epoch. A market that has ever opened redemptions stops log time in a new one, and takes only the operator's transactions. Time must stop too, or wrong answers would become final while challenges are refused. The decision that ends the halt names its epoch, so a copy from before the restore does nothing.
- **Burning again** takes balance and then free stake, and can be repeated for the rest. Locked credits stay.
- **A shortfall** cannot be traced, so it keeps redemptions closed for everybody until it is made good or the operator accepts it by its amount. All other trade goes on.

## What was run

With the patch applied: three tests of the rules, two of real processes with the payout job, and 16 runs of the simulator, half of them through a restore. In each of those the sum paid equalled the sum redeemed, and issued equalled held, burned and redeemed. One of the process tests is Ann and Bob's case. Clippy passes. The whole suite was not run, and nor was any test with its guard taken out.

## What is left

1. B80 and B126. The patch also predates [the expiry of payments](payments.md#two-faults-that-a-review-found): merge that into its `withdraw.rs`, and give `Redeem` one too, outside its id.
2. A `vouch` or a `salvage` leaves the market halted until `operator wait`. They should end the halt themselves, and `operator status` should show it. Neither has been tried with redemptions open.
3. A backup from before redemptions were first opened does not halt. Nobody can redeem there, but credits can move before `wait` burns them, which makes a shortfall.
4. An old copy of the register passes for the whole one, unless `--after` is beyond its end. A mirror's archive could be a second witness.
5. Each listing reads every redemption and rewrites the file. It needs a cursor before there are 100,000.
6. A planted bug for the simulator, payments in `tollgate load`, and a try by someone else at being paid twice. The history check has the new sum, but no workload redeems.
