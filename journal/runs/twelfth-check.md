# The twelfth check

Four testers who wrote none of the system attacked a release build of `7467c958`, as separate processes. Others then attacked each fix. They had cores of their own on a shared 32-core machine, whose load was 20 to 520.
**They found new bugs in every part, and in many of the fixes.** So more are likely. Each bug's entry has its runs.

| Part | Found | What held |
|---|---|---|
| The core | C22, W37. Their leads gave L17 to L20 | Ten fault runs with their own parties and checker, of 5,700 to 58,000 claims. They had kills at file operations, full disks, restores and a storm, but no partitions |
| The clients | W34, W35, W38, W39, W42, X14, X17 | Three fault runs with 2,648 purchases that had keys. 540 random requests to three models |
| The operator's tools | L13 to L16, W41, X11 to X13, X15. A lead gave L21 | Seven of eight runs of random procedures. The other seems to have been the script's fault, and was not repeated. One mirror's stop after a salvage was not traced |
| Every promise | L13, W36, W40, X16, X17 | Below |
| The fixes | W43, W44, and faults in the fixes of L13, L14, L17, L21, W35, W37, W38, W40, X13 and X16, which are mended | The last mends of L13, L14, L17, L21, W35, W40 and X16 were not attacked. L18, L19, W39 and C23 were only read |

## The outside check

| Run | Seed | Load | Result |
|---|--:|---|---|
| As saved at `b373414` | 420501 | 91 to 163 | **26 of 28 held.** `watchers` let 41 of 803 lies stand ([W40](../bugs/bug-W40-finds-lost-in-restarts.md)). `calm` broke `money` by 9 credits, which are [repaid passes](../bugs/bug-W27-two-audits.md) that the saved check does not know |
| `unreachable` | 840419 | 145 | Held |
| 13 newer scenarios | 740186 | 146 to 181 | Held |
| `combined-attack` | 254331 | 163 to 399 | **The recorder failed,** on an attacker that got no reply. `levels-off` broke |
| The same, with a record that goes on | 386743 | Up to 520 | Verdicts and money were right. **It failed** in the same ways, and on `clock-waits` |
| The same, with caches counted apart | 244638 | 239 to 515 | Held. Nothing had cured the other two failures |

Before these, the saved check ran at `30b89d82` with seed 694024, at a load of 28 to 244. It held 27 of 28: `calm` broke `money` by such passes.

**`levels-off` took a filling cache for a leak** ([T6](../bugs/bug-T6-untraced-failures.md)). A reviewer found the first replacement weaker, and wrote the present one. It excuses only the growth of a cache that was read in the last third.
It is as strict as before only together with `combined-attack-full-cache`, in which nothing is excused.

## Not traced

- A gateway vanished once in 280 pauses and restarts under load, with no word in its log and no exit status on record. A stray kill was not ruled out.
- Once a new cluster did not serve within 60 s, at a load of 160.
- On cores with some 35 threads waiting for each, gateway `a_servers_word_for_what_the_judge_said_is_never_taken` and `a_contradiction_does_not_wait_behind` each failed once.
  `an_order_that_does_not_fit_is_declined_until` hung once, after 50 elections. Its last order seems to have been declined, and it then waits for a run for ever. All three have since been [traced](../bugs/bug-T9-gateway-tests-on-a-starved-machine.md).
