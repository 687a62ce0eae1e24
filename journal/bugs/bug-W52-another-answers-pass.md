# W52: after a restore, another answer's pass could end an audited purchase

Fixed.

**How it showed.** By reading, and then in a test whose replicas imitate a restore. It was not seen with separate processes.
A buyer that waited for an audit looked its answer up by number. A restored judge gives that number to another claim. If that one passed, the buyer delivered its own tokens as audited.
A gateway starts again at a restore, but not while it is stopping.

**Found by** a tester of the clients.

**The fix.** The buyer checks the id and the root in every reply. If they differ, or the answer is gone, the purchase fails with a 503, and a retry finds out what the judge has.
An answer that was gone used to give 410 `unaudited`, which said that it was bought.

**Test.** gateway `another_answers_pass_under_the_same_number_delivers_nothing` fails without it.

**What it cost.** Nothing.
