# B131: a watcher that was named as a standby volunteered in vain

**Found by** an independent test of the judge, on real processes.

**How it showed.** A server names a key as its standby, and that key runs a watcher. The server is lost, and its right answer is challenged. The judge accepted the watcher as a volunteer, but it never moved, and the answer fell.

**Cause.** The rules took a named key's Volunteer as the standby's enrolment. A watcher ignores a standby's games, since any stranger may name it.

**Fix.** A key with a seat always gets a game of its own.
To do so for all keys was rejected. A standby of `630d404a` still sends Volunteer, so until it was upgraded it would lock bonds, play none of those games, and let its server's answers fall.
The first fix took every admitted key for a watcher too. An independent test showed just that loss for an old standby that had been admitted. That test went [with the act Volunteer](../decisions/reports-with-two-times.md).

**The rest.** A named watcher with no seat still enrolled in vain, since no rule can tell its Volunteer from an old standby's. So a watcher now sends a new act, Defend, which always starts a game of its own. Volunteer means what it did.

A mirror's archive had its own copy of the old rule, which the first fix missed. It listed a named seat's game as the standby's. It now follows the act, and gives a move to the signer's own game if that is open.

**Cost.** One more act. A watcher of `630d404a` with no seat has the fault until it is upgraded.

**Tests.** player `a_seat_that_a_lost_server_names_as_its_standby_still_saves_its_answer` and `a_watcher_with_no_seat_that_is_named_as_a_standby_saves_an_answer`; archive `it_follows_volunteers_and_a_standby_that_win_lose_or_are_excused`.
`no_party_makes_a_move_for_a_stranger_that_names_it_as_its_standby` had required a right answer to fall beside such a watcher. That case is now `a_watcher_that_is_handed_a_standbys_game_moves_only_in_a_game_of_its_own`.
