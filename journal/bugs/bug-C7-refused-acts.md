# C7: a key with no account filled the log

## How it showed

One connection sent a batch of refused proofs again and again, and put 25 to 100 MiB a second into the log. A mirror that was away for 21 s skipped 5,387 entries.
With well-signed contradictions of no answer, a mirror was 31 s behind after 40 s.

**Found by** the first survey's review of what a stranger can reach, and its reading of the project's own records.

## Cause

The strangers' class had a weight and no ceiling, so it got all that was idle. Only the rules can refuse such an act, and by then it is in the log.

## The fix

Each replica charges a batch to a payer before the log, and gives back what the accepted acts took (`intake/quota.rs`). A payer that owes too much waits. Nothing is refused.

| Payer | May owe | Its debt runs off at |
|---|--:|--:|
| All signers with no account | 1 MiB | 128 KiB a second |
| A signer with an account, on a stranger's connection | 8 MiB | 128 KiB a second |
| A bonded party, in each lane | 8 MiB | The same, or its guaranteed rate for moves and challenges |

A signature counts as 1 KiB. The charge comes first, so hanging up saves nothing. One ceiling for all strangers would have put a buyer's stake or challenge behind the flood.

A bonded party first paid after its signature was checked. Its flood then waited behind the signature queue and not in it, and `a_partys_connections_have_one_guarantee` failed. It now pays before.

## Tests

judge `paused::refusals`. The three that bound a flood fail without the wait, and `accepted_acts_are_held_to_no_quota` fails without the refund.

Run once each, the first script now puts under 0.5 MiB a second into the log, and the mirror skips nothing. Under the second the mirror stays 0 s behind, with 4 MiB on its disk, at a pace of 0.98 to 1.00.

## What it cost

- A key with no account waits behind other such keys' floods. It can only prove or contradict, and honest parties do those with keys that have accounts.
- A party whose acts are mostly refused is slowed to its quota, its accepted acts in that lane too.
- A batch on a stranger's connection costs one look at its signer's account.
- No format or protocol changes.

## An independent review

**What broke.** A challenge of many is accepted as a whole even if each of its parts is refused, and so got all of its charge back. Any key with an account could send those with no quota.
It now gets back only the share of its parts that were accepted. `challenges_that_are_refused_one_by_one_count_as_refused` failed without that.

**What held.** Refused batches from a key with no account, sent without waiting for answers, left the pace at 1.00 and the leader at 661 MiB (one run). By reading: a gateway signs its contradictions with its user's key, which has an account,
and a batch is charged less than the cost in which the guaranteed rate is counted. A storm was not run. Accepted repeats had no quota, and are dealt with below.

A second review read the refund by parts, and ran nothing. An honest challenge that another watcher has beaten is charged the same share as if it had been sent alone.

## Accepted acts that cost nothing

A key with an account could still fill the log, with acts that the rules accept. There were four kinds.

| Act | Why it was free | Now |
|---|---|---|
| A claim, again | A retry must get its receipt | Only the first receipt that a replica gives for an answer is refunded there |
| A piece of an unfinished claim, again | It was `Partial` each time | The rules refuse it as `Repeated`. They already bound the new pieces |
| A stake, offer, speed, seat or standby | A higher version, or one more credit, always changes something | The signer pays for it, at 128 KiB a second with 8 MiB in hand. The operator does not |
| A standby's dissection | Each standby that a server names may lodge all of them again | It is not refunded, so lodging keeps to the guaranteed rate |

An honest retry follows a try that got no outcome, so its receipt is the first at that replica, and it pays nothing. A replica remembers receipts in 65,536 slots, and forgets them when it restarts.
So each true claim can be repeated for free once at each replica and each start. The third kind is charged to the signer and not to the connection, since `load` stakes thousands of keys on one.

**Tests.** `acts_that_change_nothing_get_a_bounded_share_of_the_log` is no longer an expected failure. `a_piece_of_a_claim_that_is_never_finished` and `changes_that_cost_nothing` cover the next two kinds, and the fourth has no test. Those three fail with the charges switched off.
`claims_that_are_all_retried_at_a_new_leader_are_held_to_no_quota` holds the other side. Two tests had pinned the bug. `accepted_acts_are_held_to_no_quota` sent repeats, and now sends as many new claims.
rules `a_long_claim_counts_only_once_its_last_piece_is_in` now expects `Repeated` for a piece that comes twice.

**What it cost.** 512 KiB at each replica. The rules' format changes. A long claim's pieces that are sent twice count as refused, as repeated moves always have.

**An independent review of the rules' part,** by reading. `Party::claim` takes `Repeated` as it took `Partial`, and sends all the pieces again until one brings the receipt. A claim that is complete gets its receipt before
the draft is looked at. A piece with no chunks is refused earlier, so `Repeated` changes nothing. The changed test is stricter.

**An independent review** read these changes, and found no honest retry that loses its guaranteed rate. A client takes `Repeated` for a piece as it took `Partial`. A batch with any upkeep in it is in the untimed lane, so that wait never holds the clock.
A draft ends only by lapsing or in a claim that locks stake, so its pieces cannot be sent anew for nothing. The two changed tests are as strict. What the quota did break is [C14](bug-C14-flooders-backlog.md).

**A further review** flooded a leader with first pieces of ever new claims, each of which is accepted and refunded. It held: the rules' limit on drafts refuses them, and the quota then applies.
437 batches of 1,000 were answered in 5 s. The test is `pieces_of_ever_new_claims_that_are_never_finished`.
