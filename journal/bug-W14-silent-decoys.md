# W14: silent decoys disarm a watcher

Open. No fix has been tried.

**How it showed.** A lie of one token that is sold for nothing costs its server 96 credits, and locks about 1,050 of the watcher's. So 95 of them tied up a stake of 100,000, and the next lie became final.

**Cause.** The fixed `bond` is part of what a challenger locks, and not of the collateral.

**To try.** Make a claim's collateral at least what one challenge of it locks. A server with the least stake could then hold far fewer cheap answers pending.

**Test.** rules `decoys_that_tie_up_a_watchers_stake_cost_their_server_as_much` is expected to fail.
