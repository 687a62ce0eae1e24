# W29: a flood of caught lies buries a drawn one

Fixed.

**Found by** the reviewer of [W26](bug-W26-buried-audits.md#an-independent-review)'s fix.

**How it showed.** In the rules, on a model as dear as `7b-shape`. The only auditor catches 1,200 lies with bonds of their own, which is eleven days of work at its speed. It leaves its seat, as `tollgate watcher` does past half a week,
and is refused one until it is under that load. A lie that is drawn meanwhile becomes final after 7 days, unaudited. The cheater loses the collateral of all 1,200.

**Cause.** Since [W26](bug-W26-buried-audits.md) an audit waits while a seat that has been left has audits in hand. This seat has none.

**Fix.** A seat that is left while its party is swamped is *awaited* (`Court::awaits_a_seat`). No audit of its model lapses until that party has been seen to catch up, and has had a response window and an allowance to sit again.
Without that time, a cheater could let all its lies fall just as the audit's wait ends. A seat that is lost or barred is not awaited.

To let a swamped party sit for one audit was not built. A dishonest seat could then add the time of its own games to audit after audit.

**Tests.** In rules, `no_flood_of_lies_buries_a_drawn_one` and `a_swamped_auditor_is_awaited_for_an_allowance` fail without the fix.

**Cost.** A seat's row has one more field. A former seat that pays for over half a week of games holds its model's audits meanwhile, if there is no other seat. The operator can bar it.
It could also hold them for ever and for nothing, which was [X10](bug-X10-swamped-for-ever.md).

**An independent review,** by reading, broke the first fix in three ways. Each is mended, and has a test that failed before.

| What broke | Test |
|---|---|
| A seat with one audit in hand ended after its party had caught up, and was not awaited | `so_is_one_whose_seat_ends_with_its_last_audit` |
| A party that was swamped again before it had sat was forgotten | `an_auditor_that_is_swamped_again` |
| A former auditor sold answers, whose audits waited for it and so kept it swamped, for ever | `no_audit_waits_for_a_former_auditor_that_sells` |
