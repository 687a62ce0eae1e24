# F51: audits of cached answers wear an honest server's stake away

Fixed.

**Found by** two independent tests of `36a35853`.

**How it showed.** A cached answer sold for 1,808, and its drawn audit cost 5,494. The server fell below the least stake, and was delisted with an ample balance. From an audit share of 0.19, cached sales lost money on average.

**Cause.** An audit is advanced from the stake, and only that answer's price put it back. The discount took no account of audits, which replay the whole prompt.

**Fix.** The rest is put back from the balance, and then from the next prices. Until then it counts toward the least stake, up to a tenth of what is staked. That holds only for an answer whose price covers its audits on average, since a server could otherwise pass its stake to an accomplice's seat and stay bonded.
The server lowers its discount until the price covers that average, and the cached tokens their part of it. At the default share no discount changes.

Two other ways were rejected by reasoning. To pay an auditor less for a cached answer makes it work at a loss. To draw cached answers less often lets a cheater call every lie cached.

**Tests.** rules `audits_that_cost_more_than_their_answers_wear_no_stake_away`; server `a_cached_sale_at_the_default_price_loses_nothing_on_average_at_any_audit_share`.

**Cost.** Above a share of about a fifth, buyers get less than the offered discount. The default share still takes up to a quarter of a cached answer's price, which the manual now says.

**What I had wrong.** I first let every unrepaid audit count as stake. `the_audit_of_an_answer_that_was_sold_for_nothing_stops_counting_as_stake` failed, and it guards the very case of the accomplice.

**A check that changed.** The simulator expected every cached sale at the full discount, and seed 14 of the audits failed once the discount was capped. It now works out the capped price for itself, and still asks for that exact price.
