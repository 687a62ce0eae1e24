# W29: a flood of caught lies buries a drawn one

Open. A fix has been designed, and not built.

**How it showed.** In the rules, on a model as dear as `7b-shape`. The only auditor catches 1,200 lies with bonds of their own, which is eleven days of work at its speed. It leaves its seat, as `tollgate watcher` does past half a week,
and is refused one until it is under that load. A lie that is drawn meanwhile becomes final after 7 days, unaudited. The cheater loses the collateral of all 1,200.

**Cause.** Since [W26](bug-W26-buried-audits.md) an audit waits while a seat that has been left has audits in hand. This seat has none.

**To try.** A swamped party that holds no audit could be let sit. It would be given one, be left again, and so be waited for. The watcher would have to stop leaving by itself.
A dishonest seat could then add the time of its own games to audit after audit, where now it can to one.

**Test.** rules `no_flood_of_lies_buries_a_drawn_one` is expected to fail.
