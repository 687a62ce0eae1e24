# The books after the fixes of F14 to F34

All ran on a machine with five to seven times as many runnable threads as cores, in the dev profile.

**The scripts** of F14 to F34, and two of earlier bugs of the books, ran on `1ba798e7`: 40 of 40 passed. So did those of G2 and G3. That of G1 waits for a line of the log, which has changed. With the new words it passed, in four moves that a crash met at 1,000 rows. Later commits changed how a target is replaced and how proofs are taken, and only the crate's tests ran on those.

**The recorder** ran for 120 s in each mode, on the same build. That had none of this round's fixes of keyless purchases.

| Mode | Seed | Purchases | Faults | Outcome |
|---|---|---|---|---|
| `database` | 720101 | 900 | 37 | Held |
| `crashes` | 720102 | 758 | 32 | Held |
| `move` | 720103 | 994 | 46 | Held |
| `midnight` | 720104 | 733 | 48 | Two checks broke |
| `restore` | 720105 | 845 | 4 | Held |

No limit broke at midnight. What did:

- An unmarked, seeded call with no key hung up three times after a second, at two gateways on one directory, and paid for two answers. Neither gateway had a fault. It looks like F35, a retry that overtakes its try, and was not traced further.
- PostgreSQL was killed for 17 s just after a keyless stream's order. The answer could not be marked as sent, so the request got a 503, and was paid for. Its client never retried. This is open, and has no test.

**Tests without their fixes.** One build undid or broke about 30 parts of the fixes at once, and 34 of the books' 91 unit tests failed. Those include every unit test that the bug entries name as showing a fix, but for `gateways_that_start_together...`, which had failed by itself earlier. Since the changes were made together, a test may have failed for another's. The three new tests in the gateway's `market` were not run without their fixes, nor was the rules' test. The simulator's three new planted bugs apply, and were not run.

**Leads.** A power cut of the books' disk (G3) and a hung one (F33) were run, of Q23; a power cut in mid-upgrade was not. Q34 did not show in the restore's run. Q25 was not tried.
