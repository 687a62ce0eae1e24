# B237 to B240: side effects of four fixes (open)

**Found by** an independent test of those fixes. They stay, for the reasons below.

| Id | Fix | How it shows | Why the fix stays | Not yet tried |
|---|---|---|---|---|
| B237 | [B119](bug-B119-stream-withheld-after-a-closed-one.md) | The link to a server is cut in mid-stream. The client closes and asks again, with no key. The first answer is then claimed whole, beside the new one | 630d404a also bought anew after a closed stream. Without the fix, a dead server alone made the next stream impossible to end | Asking that server before buying anew |
| B238 | [N2](bug-N2-last-credits.md) | Calls at four gateways each state a `max_tokens` that fills the context, on a balance for one. Three get whole answers for nothing | Their server did that work unpaid before too, and its trust bounds it | A mark in the order for a limit that was stated |
| B239 | The takeover of a log by a new `--data` | A second gateway with its own `--data` starts with the spending and answers of a running one that has none | Without it, adding `--data` lifted every limit | Copying no log that another gateway has open |
| B240 | [B163](bug-B163-large-bound-taken-as-exclusive.md) | A bound beyond 64 bits that is written with `.0` is read as the nearest float, which may lie outside it | It passes any validator that reads it as a float, and `1e19` got a 400 before | Keeping those digits as well |

B237 showed in one run of three, where the first claim came 10 s after the close. B238 showed in both runs, and B240 in 4 of 40 ranges. Once, on crowded cores, 4 of 192 choices of closed streams were billed their whole limit, which is untraced.

**Tests.** None yet.
