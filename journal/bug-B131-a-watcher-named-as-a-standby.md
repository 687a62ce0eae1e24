# B131: a watcher that was named as a standby volunteered in vain (open)

**Found by** an independent test of the judge, on real processes.

**How it showed.** A server names a key as its standby, and that key runs a watcher. The server is lost, and its right answer is challenged. The judge accepted the watcher as a volunteer, but it never moved, and the answer fell.

**Cause.** The rules took a named key's Volunteer as the standby's enrolment. A watcher ignores a standby's games, since any stranger may name it.

**Fix.** A key with a seat always gets a game of its own.
To do so for all keys was rejected. A standby of `630d404a` still sends Volunteer, so until it was upgraded it would lock bonds, play none of those games, and let its server's answers fall.
The first fix took every admitted key for a watcher too. An independent test showed just that loss for an old standby that had been admitted. The test is rules `an_admitted_standby_of_an_earlier_release_locks_no_bond`.

**What is left.** A named watcher with no seat still enrols in vain. The expected failure is player `a_watcher_with_no_seat_that_is_named_as_a_standby_saves_an_answer`.

**Test.** player `a_seat_that_a_lost_server_names_as_its_standby_still_saves_its_answer`.
