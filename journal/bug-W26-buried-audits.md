# W26: a flood of audits buries a drawn lie

Open. No fix has been tried.

**How it showed.** By reading, and then in the rules. One honest seat is given eleven days of audits, and works at its declared speed without a break. A lie that was drawn behind them becomes final, unaudited.
That breaks the README's "no flood can bury". The flood costs the price of the replays that are done.

**Cause.** Since [W10](bug-W10-swamped-seat.md), a seat with half a week of work in hand is left. Its model then has no seat, so audits that have waited for 7 days lapse.

**To try.** An audit could wait for as long as a swamped seat keeps passing others. That gives up the bound of promise 134, and a slow seat could use it.
Or the judge could refuse new claims on a model while its waiting audits are more than its seats can start in time. A slow seat could then stop that model's market.

**Test.** rules `no_flood_of_audits_buries_a_drawn_lie` is expected to fail.
