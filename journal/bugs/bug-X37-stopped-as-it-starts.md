# X37: a watcher that was stopped as it started kept its seat

Fixed.

**Found by** a tester of the operator's tools.

**How it showed.** A watcher had crashed, and got SIGTERM during its restart. It ended well and said nothing. Its key's seat stayed, missed the next audit, and lost its bond.

**Cause.** Only a watcher that had started left its seat and warned of its games. A large model takes minutes to start.

**Fix.** One that is stopped sooner leaves every seat that the judge shows for its key, and gives the same warning.

**Test.** tollgate `a_watcher_that_is_stopped_as_it_starts_leaves_the_seat_of_its_last_life` fails without it.

**Cost.** Such a stop takes up to 2 s if the judge is out of reach.

## The attack on the fix

In 3 of 278 aimed stops the seat stayed, since the act that took it was on its way when the stop read the account. A stop now sees that act through, and then leaves.
`a_watcher_that_stops_as_it_takes_its_seat_leaves_it` fails without that. A server or a standby that is stopped as it starts still gives no warning of pending answers.
