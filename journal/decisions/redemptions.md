# Redemptions, and a restore that pays nothing twice

Current.

## The problem

Sellers cannot be paid. Burning credits with a memo is easy. But a restore undoes the burn and not the payout, so the same credits could be redeemed again.

## Options

The first three were only reasoned.

| Option | What is wrong with it |
|---|---|
| Pay only what a backup holds | An older backup, or a salvage of a shorter log, undoes it all the same. It stays as advice |
| Burn the paid ones again, and make what an account lacks its debt | The first guess. Ann transfers to Bob, who redeems and is paid. After the restore Ann has the credits, and Bob's debt is on a key that he has thrown away |
| Replay the transfers too | A sale at one's own server moves credits just as well, and nothing can replay that |
| Halt only a market that has opened redemptions, at every epoch | Built first. It missed a backup from before they were opened, and stopped a market for a true vouch |
| **[Close every new history](closed-histories.md), burn again, and pay nobody while anything is short** | Chosen |

## The design

- **The register.** The operator's command writes each redemption to a file before it shows it. So the file has all that may have been paid, and its numbers go on through a restore. A redemption that was undone before it was listed is never paid, and its credits come back.
- **The id** is a hash of the party, the reference, the amount and the memo. An epoch and a number would be reused by replicas that go back to images, and would give a repeated command a second id.
- **The order of events.** A new history is closed, and so are its redemptions. The command that reopens it first burns again all that the register has.
- **An old copy of the register** would pass for the whole one. So the example job keeps the id of the last one that it paid, and stops if that number has another.
- **Burning again** takes balance and then free stake, and can be repeated for the rest. Locked credits stay.
- **A shortfall** cannot be traced, so it keeps redemptions closed for everybody until it is made good or the operator accepts it by its amount. All other trade goes on.

## What an independent test found

One credit could stop every payout for good. A memo with a NUL killed the example job at each run, and so did any account number that the bank refused. A memo now has no control characters, and the job sets aside what can never be paid.

## Tests

Three tests of the rules and their random play, two of real processes with the payout job, and the simulator's `each_transfer_and_payout_is_made_once_through_restarts_lost_replicas_and_restores`. There users, the honest server and the cheater redeem throughout, and half of the runs have a restore. The sum paid must equal the sum redeemed, and issued must equal held, burned and redeemed. One of the process tests is Ann and Bob's case. Each signed head covers the three sums, so a mirror checks them. With `payments_per_s`, the users of `tollgate load` transfer and redeem through its faults, and the history check holds each balance and the sum redeemed to what they were told.

## What is left

- Each listing reads every redemption and rewrites the file. It needs a cursor before there are 100,000.
