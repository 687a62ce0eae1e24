# Leads on disputes

Suspicions that earlier tests and reviews had left, and what came of each.

| Lead | Outcome |
|---|---|
| A watcher that is unfit still volunteers; one with the wrong model leaves its seat; other models' late answers log errors | [Fixed before](bug-watchers-unfit-or-on-another-model.md) |
| A challenge that was refused as not admitted is given up | [B22](bug-B22-a-watcher-that-is-admitted-again.md), fixed. The scenario `late-watcher` now removes a watcher during its games |
| A resumed `verify --challenge` leaves credits staked | [B29](bug-B29-stake-left-by-verify.md), fixed |
| Simulated seed 1430066568 froze for 9.7 s | [S1](bug-S1-freezes-after-stalls.md), fixed |
| In seed 1430055328 a watcher was kept out after power cuts | Not replayed, since that needs a build of `cb8e3b5e`. It matches [X43](crowd-after-outage.md), a fault of the simulator that was mended after that commit |
| A run with 564 challenged answers ended with 541 pending | It was stopped after 202 s, and had lost nothing. The scenario `siege-after-a-kill` takes 600 to the end, on `tiny`, and [held](../runs/nineteenth-check.md) |
| In seed 420501 more was burned than `money` could explain | Not reproduced, and the record is gone. That watcher had timed out, and a game that was resumed [then forgot its loss](bug-W25-away-past-the-allowance.md#the-fix), so the check could not count it. Each game now keeps its verdict, and `money` held in a run with a lost seat and timeouts. A like failure was [traced to the check](../runs/nineteenth-check.md#what-broke) |
| A watcher that started in a flood of queries let a window close unchecked | `query-flood` held on that seed. Finality now [waits for every seat](bug-N14-half-of-the-seats-pass-a-lie.md). With no seat it is [W55](bug-W55-doubt-on-a-slow-link.md) |
| The check at a start misses a claim in flight | [W19](bug-W19-late-claims.md), fixed |
| The operator may set the fee to zero | Not a bug. The operator is trusted with every term. Delay then costs a lost bond, and still changes no verdict |

## What stays, and why

[The attacks](../../testing/attacks.md#not-covered) admit these. Each reason is an argument, and not a run.

| Admitted | Why it stays |
|---|---|
| Most lone lies stand, and most in a flood | The judge cannot run a model, so a lie falls only if somebody replays it. To replay all is an audit share of 1, which the operator can set, and which buyers then pay for |
| With an audit share of 0, lying can pay | A cheater claims without computing, so it outruns any watchers. Only a draw that finality waits for reaches into a flood, and that setting turns draws off |
| With open seats, 63 accounts pass 63 of 64 lies | The judge cannot tell 63 keys of one owner from 63 owners. A draw by stake would go to the richest cheater. So seats need permits by default |
| An accomplice's pass delivers a wrong audited answer | [B130](bug-B130-an-accomplices-early-pass.md). Two ways round its fix are closed |
| A cheater can tie up the richest watcher's stake | A challenge that locked nothing would be free if false. The cheater burns at least what it ties up, and drawn lies need no stake. [B220](bug-B220-a-seats-report-held-its-own-stake.md) had made it worse |
| A user who moves its balance gets free tokens | [B126](bug-B126-free-tokens.md) |
| A cheater can be its own finder | Its accomplice does just what an honest first challenger does. A shared reward would go to whoever has most keys. The half that burns is what deters |
| A crowd can make honest followers lose fees | Fees are repaid out of a collateral that is fixed at the claim, and challengers can be any number. To repay all would mint credits, and make delay free |
| A seat can hold an answer for 7 days at no cost | It gets that long only while it has that much work, at the speed that it has declared. An honest slow seat in a flood looks the same, and a shorter limit [let lies lapse](bug-X10-swamped-for-ever.md#a-flat-limit-was-built-and-is-worse) |
