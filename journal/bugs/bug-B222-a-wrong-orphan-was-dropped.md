# B222: a watcher found a late server's answer wrong, and did not challenge it

**Found by** an independent test of disputes, on real processes.

**How it showed.** A key challenged 20 lies, and fell silent. Their cheater came back just after the call for volunteers. A watcher with a share of a tenth had replayed 19 of them for that call, and all 19 became final.

**Cause.** That replay only decided whether to volunteer. The lie had a challenger already, and that was trusted to win.

**Fix.** The watcher challenges it, as it would a lie that its checks had found.

To challenge only once the others are out was not built, since a cheater and its accomplice can put that off until the window has closed.

**Cost.** If the call comes inside the window, every watcher bonds every challenged lie of a silent cheater, whatever its share. Its own finds may wait for that stake, and in a large crowd it loses part of a fee.
At the default terms a silent server is called after the window, so those challenges are mostly refused as late, and lock nothing.

**Test.** player `a_lie_that_is_replayed_for_its_late_server_falls_though_its_challenger_times_out`. `a_watcher_defends_the_right_answer_of_a_lost_server_and_not_the_wrong_one` had required no game on the lie, and now requires just a challenge.
