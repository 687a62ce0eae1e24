# X19: a saved silence outlasts the party's goodbye at another replica

Open. It costs time, and no verdict.

**Found by** a test that [failed now and then](bug-T8-parties-that-fell-silent.md).

**How it shows.** Most bonded parties fall silent at a replica, which saves that and is killed. They get in at another replica, and leave for good. The first restarts before log time has gained 3 s, and reports them as silent.
The clock then waits for the whole reserve, or until enough of them connect.

**Cause.** Absences are dated in log time, which stands still meanwhile. So nothing says whether the silence or the goodbye came last.

**Why it stays.** A party may also keep its first line, visit the second replica, close that line, and then be cut off at the first. If the two replicas hear no leader meanwhile, they report just the same.
To let the goodbye win would run the clock against that party, and where the two conflict the judge holds the clock. Parties could number their lines, which would be a change of protocol. That was not built.

**Test.** judge `a_market_settles_though_its_parties_fell_silent_at_one_replica_and_left_by_another` is expected to fail.
