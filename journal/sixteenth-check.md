# The sixteenth check

The game had become one tree with open defence, and finality had begun to wait for the seats. Forced audits, late refunds, credits that are held as output grows, and an upgrade with open games were new too.
This check was made by a tester who wrote none of that. It added seven scenarios and three checks to the outside check.

## A stop in good order let lies through

The only watcher got SIGTERM, and was back after 11 s. The window was 10 s and its allowance 60 s. **All 40 lies that were sold meanwhile became final.** After SIGKILL they would all have fallen.
A stopping watcher left its seat, so that no audit could cost it the bond, and finality waits for no seat that was left. Even a restart of a second released every earlier answer, since a new seat counts only for later claims.

A seat stood for two things: being drawn, and being waited for. Only the last option below was built.

| Option | Verdict |
|---|---|
| Keep the seat at a stop | Whoever stops for good is drawn for audits, and loses the bond |
| The judge goes on waiting for a model's last seat after it is left | It cannot tell a restart from a retirement. Of two honest seats and a hostile one, the hostile one would still decide after a reboot |
| Every seat that is left goes on counting | Many keys could pass through one place in the ration, and each would count with no bond |
| **A transaction that suspends a seat** | Chosen. The seat is drawn no more, and keeps its bond, its place and its reports |

No row changed: a suspended seat is one that is leaving and still owes reports. It replaces the watcher's rule of staying while closed windows wait for it. A watcher that is too slow suspends its seat too, and goes on reporting.
The cost is that one which stops for good without `--no-seat` delays payments once, as a killed one does, and has its bond back only then. Where seats need no permit, a key can also hold a place and never be drawn.

| Lies that became final | Before | After |
|---|--:|--:|
| One stop of the only watcher | 40 of 40 | 0 of 40 |
