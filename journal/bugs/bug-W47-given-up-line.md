# W47: a line that its party had given up still answered the roll

**Fixed.**

**Found by** a tester of the core.

**How it showed.** No new connection could be made, since names did not resolve or a firewall dropped calls. Open ones worked. The replicas were then paused for 4 s, or the network dropped out for 3 s.
Afterwards no party could send anything, log time ran, and every challenged right answer fell: 24 to 44 in each of six runs.

**Cause.** A client gave a line up after 2 s of silence, and never used it again. Its feed kept the connection open until there was a better one. That connection went on echoing, so the judge counted the party as present.

**Fix.** A client keeps a silent connection until it has a sound line, and asks it for a pulse. If one comes, it tries a new call for half a second, and otherwise takes the old connection back into use (`client::dialling`).

Closing the connection would have been simpler. But a replica that was paused learns nothing from lines that ended meanwhile, so the clock would still have run.

**Test.** client `a_line_that_speaks_again_is_used_again_if_no_other_can_be_made` fails without the fix. In the tester's three scenarios every party was served again, and no right answer fell. Those were one run each, at a load of 230.

**Cost.** A party with no sound line keeps up to five more sockets. If calls hang, up to 2.5 s pass before the old connection is used, and they come out of the party's allowance.

**A tester's attack** failed. It tried eight pauses in a row behind a firewall, and a cut that follows a pause.
