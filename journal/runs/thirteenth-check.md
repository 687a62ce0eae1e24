# The thirteenth check

Testers who wrote none of the system attacked release builds in four waves, as separate processes. Each later wave also attacked the fixes for the one before. They had cores of their own on a shared 32-core machine, whose load was 15 to 440.
**Every wave found bugs, and most of the later ones were in fixes.** So more are likely. Each bug's entry has its runs.

| Wave | Build | Found | What held |
|---|---|---|---|
| First | `e0cf1299` | Most of L22 to L28, W45 to W52 and X20 to X29. Each entry names its finder | |
| Second | `fb4f6504` | W53 to W55, X30 and X31. Faults in the fixes of L26, L28, W22, W39, W49, W50, C5, X13 and X20 | The fixes of L17, L21, L23, L25, L27, W35, W42, W47, X18 and X21 to X28. 75 episodes of faults with 29,000 confirmed writes. Every request that had a key |
| Third | `0697697b` to `651a74da` | Six faults in the new design for W22. Further cases of L26, W50, W53, W55, X13, X20 and X30. A restore on three hosts that stops a sound replica | The fixes of L28, W45, C5 and X31. 212 hand-overs, kills and pauses of gateways, with 35,538 answers and none paid twice. 22 random restores |
| Fourth | `c82f4a5c`, `76e2fb31` | Two small faults in the mends for W22, and X35 | X32, and the last mends of L26, X13, X20 and X30. 26,739 answers, with none paid twice |

W46 and T10 were only read. No attack was shown to reach the changes for W51 and W52.

## The outside check

| Build | Check | Seed | Load | Result |
|---|---|--:|---|---|
| `fa618fee`, a draft | As saved at `b373414` | 713241 | | **26 of 28 held.** Both broke `money`, as below |
| `e0cf1299` | As saved | 650169 | 38 to 294 | **27 of 28.** `calm` broke `money` |
| | Its `unreachable` | 544970 | | Held |
| | The project's | 328399 | 98 to 246 | **40 of 41.** `nemesis` broke on a mirror, which was [X28](../bugs/bug-X28-signatures-that-never-come.md) |
| `fb4f6504` | As saved | 252484 | 42 to 161 | **27 of 28.** `chaos` broke `money`, and kept a watcher away for longer than its allowance ([T11](../bugs/bug-T11-drain-lengthens-a-pause.md)) |
| | Its `unreachable` | 252484 | 76 | Held |
| | The project's | 912638 | 88 to 265 | 41 of 41 |
| | Its `mirror-waits`, and eight scenarios of the tester's own | 583168 | 52 to 235 | Held |
| `76e2fb31` | As saved | 867688 | 28 to 63 | **1 of 28.** The other 27 broke `money`, and nothing else |
| | Its `unreachable` | 527443 | 38 | Held |
| | The project's | 315686 | 34 to 248 | 42 of 42 |
| `029d95d2` | As saved | 861134 | 41 to 248 | **27 of 28.** `calm` broke `money` |

**The saved `money` does not know [W27's rule](../bugs/bug-W27-two-audits.md),** by which a pass is repaid when its answer falls. In `chaos` it was off by 8 credits, which were exactly five such passes. The project's `money` holds on that record.
Seed 867688 draws a cheater whose root is right and whose tokens are not, so honest auditors pass its answers before they fall. In all 27, each user had gained exactly the price of such passes, 3 to 105 credits in all.
With only that payer changed, the saved `money` holds on every record.

In the two whole sets at `fb4f6504`, 69 of 31,981 and 102 of 44,579 purchases were paid twice after a retry with no key. Both checks excuse that as [W22](../bugs/bug-W22-refused-and-charged.md), and they were not traced one by one.
At `76e2fb31` it was 87 of 33,128. In 72 the client had hung up, and in 15 the gateway had lost its cache. None with a key was paid twice.

## The simulator

At `3b418d1e`, 3,500 fresh runs from seed 880,000,000 had no wrong verdict and lost nothing. Two broke the bound on a freeze ([X34](../bugs/bug-X34-two-more-freezes.md)). Before that, 1,350 from 770,000,000 had no failure.
