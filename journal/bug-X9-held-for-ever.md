# X9: a seat holds an answer that it can never audit

Open. It came with the fix for [W26](bug-W26-buried-audits.md), which was worse.

**How it showed.** In the rules. A model's only seat has lost a game on an answer, so that answer's audit is deferred. The seat is taken only for the draws of other answers, and always has one of those in hand.
The right answer was still pending after four weeks. It costs one challenger's bond. An honest seat ends it, and so does the operator, by putting the seat out.

**Cause.** No audit lapses while a seat that has been left has audits in hand, even if that seat could never take it.

**To try.** Not to count a seat that has lost its game on the answer stops one key, and not two: the second takes its new audits while this one is deferred. A deferred audit would also have to go ahead of that key's newer ones.

**Test.** rules `an_audit_does_not_wait_for_a_seat_that_can_never_take_it` is expected to fail.
