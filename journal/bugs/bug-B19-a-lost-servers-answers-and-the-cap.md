# B19: a lost server's right answers fell at a watcher's cap

**Found by** an independent test of disputes, on real processes.

**How it showed.** One client bought about 600 answers in half a window. The server was lost, and all were challenged. A watcher with the same threads and ample stake found every one right, but 12 to 23% of them fell. Its enrolments were refused as `OverCap`, and it stayed at a speed of 1 though it had measured 10.

**Causes.**

1. The watcher chose its speed by its load. A refused enrolment adds no load, so it never saw a reason to declare more.
2. Even its highest speed is too low. A server declares half of its batched rate on all its cores. A watcher declares a third of its slowest rate on half of them. On `tiny` with two threads that is about 14 against 3. The watcher's load also counts each answer as decoded, which is up to 3.75 times the work. So a full server's answers can come to about 17 of the watcher's horizons. That figure is calculated, and not measured.

**Fix.** A key that has a seat or the operator's admission may volunteer for 32 horizons of work. That covers every watcher of a private market. Its deadlines still allow for all that it owes at its own speed, so it takes no new risk. Any watcher that is refused at its cap now declares the most that it safely can. `tollgate_watcher_volunteered_total` counts only enrolments that were taken.

| Other option | Why not |
|---|---|
| Only raise the speed, and count a volunteer's load as a server's | This was the first guess. It would pass the case above, and leave room for only a fifth of a full server's answers. It also changes the meaning of a stored sum |
| Declare a server's speed | The same speed sets the deadlines of its challenges and audits. Decoys could force it up, and lies would then cost the watcher its bonds |
| A second speed, for defence alone | Soundest, since it gives a false volunteer no more time. It needs a new stored field, a new model check of the clock, and a server's accounting of slow answers in the watcher. Not built |
| Take every volunteer, and cut deadlines at the horizon | Later moves would wait behind work that their deadlines do not count |
| No cap, or the server's | The delay that any stranger could buy would have no bound |

**What it costs.** A false volunteer that is admitted or seated can take 32 horizons over a move, where it could take one: 64 hours by default. It needs that much work open, and loses a bond, priced at its own speed, for each lie. A seat could already take half a week, through audits.

**The rest, later.** In a public market, a watcher with neither a seat nor an admission still had one horizon. Every volunteer now has 32. The fear had been the delay that a stranger could buy. But that is bounded, and its bonds are priced by the time that it is given, while a right answer that falls is lost for good.
`tollgate quote` now gives the bound as `through_slowest_volunteer_verdict_s`: about two weeks for a typical 7B answer.

**Tests.** rules `a_watcher_with_a_seat_or_an_admission_has_room_for_all_answers_of_a_far_faster_server`, `a_stranger_has_room_for_all_answers_of_a_far_faster_server` and `the_slowest_false_volunteer_with_a_full_cap_stalls_no_longer_than_its_outlook`; watcher `a_watcher_that_is_refused_at_its_cap_declares_all_the_speed_that_it_may`.
