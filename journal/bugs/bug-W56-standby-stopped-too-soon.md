# W56: the guide had a standby stopped before it was needed

Fixed.

**Found by** a tester of the operator's tools.

**How it showed.** A server was lost, and five of its right answers were challenged. The guide said to stop the standby after a window, once `tollgate_disputed_answers` was 0. It stopped with no warning, and all five fell.

**Cause.** That gauge counts only answers that the standby has stepped in on, which it does after half an allowance. By default that is twice the window. Nothing showed what was still to come.

**Fix.** `tollgate_standby_pending_answers` counts its server's answers that are not settled, and the guide goes by that. A standby that is stopped warns of them, as a server does.

**Test.** tollgate `a_standby_shows_and_warns_of_a_challenged_answer_that_it_has_not_stepped_in_on` fails without it.

**Cost.** A stop takes a few reads longer.
