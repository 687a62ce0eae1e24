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
| `absent-watcher`, seeds 981153 and 839252 | 7 of 111 | 0 of 109 |
| `rebooted-watchers`, likewise | 5 of 53 | 0 of 66 |

## Answers that end at the last credit

Five users with small balances each kept six chats open on `tiny`, most with no `max_tokens`, while the operator topped them up. Each purchase was retried until it had an answer or a refusal, and the record was held against the judge's claims.

| Fault | Cause | Now |
|---|---|---|
| A keyed retry got a 422, and never the answer that it had paid for. An SDK's retry paid twice | A short claim passed for the answer only if the balance could not buy it again. A top-up or a refund undid that | A purchase that cannot have been abandoned takes any short claim as ended by its credits. That is every one with a key, and every one that is not streamed |
| With no fault at all, 4 of 214 paid answers ended in `diverged` | A run passed its last credit before the shorter order came, and those tokens were streamed. It then failed, and the next order was shorter than the stream | Tokens past that limit are held back until they are claimed |

The first has a cost: with no `max_tokens`, a key that is reused with other stop strings gets its short answer, marked `length`, and not a 422. Recording why each order was shortened would avoid that, but not at another gateway.
Two cases remained. A stream with no key may have been abandoned, so its retry could still buy anew, which is [fixed since](../decisions/gateway-log.md#a-stream-that-ends-at-the-last-credit). And a run that passes its last credit takes those of its user's other calls: in the calm run 2 streams ended in `unserved`, and were not charged. That needs a server to get 128 tokens ahead of its gateway.

## A test that had changed

`a_watcher_with_too_little_processor_time_in_a_window_finds_every_lie` used to be expected to fail. It now has a seat and two windows, with the same sales, pace and assertion. That is fair, but it pinned no bound.
Its allowance is 720 windows, and its watcher plans reports during seconds in which it has no processor. `a_starved_seat_has_a_quarter_of_its_allowance_or_after_long_pauses_three` has neither fault.
The fault model said that a lie stands only once the watchers are "out of allowance". They give up after a quarter of it, or three quarters after an absence, and the page now points to that.

## The other runs

All ran on test builds, on cores that others shared, at a load of 100 to 280.

| Run | Result |
|---|---|
| An upgrade from `4071d756` with 180 answers in 220 open games. One old server and one old watcher ran on | All 120 right answers became final, 40 of them through a volunteer, and all 60 lies fell |
| The seven new scenarios, and `chaos`, `watchers`, `false-auditor`, `slow-start`, `standby`, `standby-restarts` and `restore` | No right answer fell. No lie stood, but for those above |

The old server's claims were refused with the advice to upgrade. The old watcher could not read the feed, said so about 30 times a second, and lost its seat's bond. Both still answered `ready`. No later release can change what they print.

The outside check had a fault of its own. Moves now carry dissections, so its false challenger's batches passed HTTP/2's largest frame, and the replicas rightly hung up. The first guess was the judge's limit of 32 KiB, which 48 moves can pass too.
Its port to the tree had loosened two checks, and each has gained a clause. `moves-survive` fails if an acknowledged move is owed again. `reports-awaited` fails if an answer stays pending after the reports have come.
`money` still leaves out the sums of bonds and burns once a volunteer has been paid, and checks only that credits are conserved and that nobody honest has too few.
