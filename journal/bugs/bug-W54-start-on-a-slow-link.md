# W54: on a slow link a watcher with a bookmark never finished its start

**Fixed.**

**Found by** a tester of the parties, on real processes.

**How it showed.** The round trip was 1.7 s, and the response window 3 s. A watcher was restarted, and said `starting` for as long as it was watched. It lost its seat, and 14 of 17 lies stood. With its disk wiped it started in 26 s.

**Cause.** It asks whether the judge still has its bookmark's place. That takes two calls in a row, which had one response window between them. It then began again at another replica, for ever.

**Fix.** Each call has its own patience, which doubles whenever it runs out, up to 20 s.

**Test.** client `a_party_on_a_slow_link_learns_that_the_judge_still_has_its_place` fails without the fix.

**Cost.** A second stuck replica is waited for longer than the first. A start on such a link is still slow: see [W55](bug-W55-doubt-on-a-slow-link.md).

**A tester's attack.** The fix held: in the first case the watcher was ready in 30 s. It then spent its allowance, which is W55.
