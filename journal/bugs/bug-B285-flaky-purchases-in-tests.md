# B285: tests that failed once each on a starved host

**Found by** [earlier runs](../runs/fourteenth-check.md#other-runs), which kept no detail.

**How they were traced.** A script made those tests' purchases on real processes, and stopped some of them again and again.

| Stopped | For up to | Purchases | Refused |
|---|--:|--:|---|
| None | | 808 | None |
| The gateway, or both servers | 0.6 s | 108 | None |
| The cheater | 3 s | 96 | 3, with a 503: "the server is defending disputed answers" |
| The cheater, or the gateway | 5 s | 42 | 3 with a 503, and 2 with a 410 for a lie that had fallen |

**Cause,** which is likely and not shown for the old runs. Each of those replies is documented, and the tests took any of them for a failure.

| Test | What was done | Later runs, at loads of 120 to 210 on 32 cores |
|---|---|---|
| `all_five_replicas_move` | It repeats a purchase from the cheater that is refused for the cheater's own defence. Any other refusal still fails it, and so does any from the honest server | 5 of 5 passed |
| `a_mirror_that_lies_is_left` | It repeats a purchase that gets one of those replies. No purchase goes through its mirror | 5 of 5 |
| `two_laggards_and_two_empty_disks` | Nothing. It ran out of time while it filled the log, and has since had a minute for each MiB | 5 of 5 |
| `of_too_many_parties` | Nothing. Its [likely cause](bug-T6-untraced-failures.md#the-clock-and-a-crowd-in-disputes) had been fixed | 3 of 3 |
| `a_challenger_does_not_take_the_answer` | Nothing. No cause was found | 10 of 10 |

The six tests of the gateway left no names. A failed purchase in a test of the market now prints the gateway's reply.
