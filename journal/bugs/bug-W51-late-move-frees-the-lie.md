# W51: a move that was refused as late took a lie off the watcher's bookmark

Fixed.

**How it showed.** By reading, and then in a test with a real judge. It was not seen with separate processes.
A watcher's bookmark lists the lies that still stand, so that its next life takes them up. Any refusal as `Late` took the lie off that list, and marked it as checked.
If the watcher was then killed before it had resumed the game, no later life looked at that answer, and the lie stood.

**Found by** a tester of the judge and its parties.

**The cause.** `Late` was taken to mean that the answer's window had closed. But the judge also says it to a pick or to an auditor's challenge that comes after its own deadline,
and before the tick that ends the game or the audit. That takes many deadlines that fall at once, as after a pause. rules `clocks.rs` has such a case.

**The fix.** After `Late` the watcher reads the answer, and lets it go only if the window has closed.

**Tests.** tollgate `a_late_move_leaves_the_lie_for_the_next_life_while_its_window_is_open` fails without it. `a_challenge_that_missed_the_window_does_not_hold_the_bookmark_back` guards the other case.

**What it cost.** One read for each such refusal.
