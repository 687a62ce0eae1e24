# W14: silent decoys disarm a watcher

Fixed.

**Found by** the first survey's review of the honest parties, and its reading of the project's own records.

## How it showed

A lie of one token that was sold for nothing cost its server 96 credits, and locked about 1,050 of the watcher's. So 95 of them tied up a stake of 100,000, and the next lie became final.

## Cause

The fixed `bond` was part of what a challenger locks, and not of the collateral.

## Fix

A claim's collateral is at least so much that its burn is what one challenge of it locks (`Quote::collateral`). The burn is the measure, since an accomplice that challenges first wins back the rest.
So to tie up a watcher's stake costs all of that stake, under any terms.

To lock less for a cheap answer's challenge would have made false challenges cheap.

## Tests

In rules, `decoys_that_tie_up_a_watchers_stake_cost_their_server_as_much` and `a_decoy_burns_what_a_challenge_of_it_locks_whatever_the_terms` fail without the fix.
`a_cheap_claim_needs_enough_to_burn_what_a_challenge_locks` has the amount to the credit.

The other tests in `amounts.rs` pin the usual formula. Their multiple of the price went from 17 to 17,000, so that it still decides.

## Cost

Under the default terms, an answer that costs under 20 credits locks up to 2,000 more. Dearer ones lock what they did. A server with the least stake holds at most 49 answers pending, however cheap.
A burn of under 50% raises the collateral of dearer answers too.

A cheater who will burn a watcher's whole stake can still disarm it, for as long as the games last. No design with bonds avoids that, which is why an auditor's games lock nothing.

## An independent review

The promise check's `decoys` held on the seed that had broken it, 29051: the cheater's stake ran out after 91 lies, and all 91 fell. It is now in the default set.
The four collaterals in `docs/security.md` are what `tollgate quote` prints, and those of free answers were worked out by hand for two of them. A server reserves by `Quote::collateral` itself, and a gateway estimates none.
`amounts.rs` still pins both formulas to the credit.
