# A contradiction after finality refunds the buyer

Current.

## The problem

A gateway needs about seven round trips to prove that a server streamed other tokens than it claimed. On a full link those can outlast the window. The user then paid for a lie ([W33](../bugs/bug-W33-dripped-past-the-window.md)).
Three designs had made the proof faster. None can help once the link is slow enough.

## The choice

At payment the price stays locked in the server's stake until the answer's tokens are pruned. A contradiction in that time moves it to the buyer. The status stays final, since it only moves forward.

| Question | Choice | What lost, and why |
|---|---|---|
| What is held? | The price, out of the collateral that would be unlocked | The payment itself: every seller would wait an hour more for its money. The whole collateral: it is over 100 prices, so stakes would double. The price adds under 1% at the default window and retention (calculated) |
| Where does it show? | In `locked`, with `held_for_refunds` as that part | A fifth pocket: a program that adds up the four would see credits vanish |
| Which event? | `Refunded`, with the server as the payer | A new one: gateways' usage logs, the archive and the explorer already book this one |
| Old answers? | A flag is set at the claim, so they hold nothing and get no late refund | Locking stake in the upgrade: a server may have unstaked it |

The pruning cursor already reads each answer's row, so the release costs no read, but for answers that were settled late. An ordinary answer's row is still written once.
Stake that is only held keeps nobody bonded, so a server that retires can withdraw the rest at once.

An answer can be final a few ticks before it is paid. A contradiction is told `Busy` then, and the client sends it again.

## What went wrong

The change passed the rules' tests twice, and landed. On a later run the hostile crowd drew a seed that contradicted a final answer, which the reference model still refused. The model now has the rule, and the seed is kept.

The gateway's test then failed once on a very busy machine. It read the answer as soon as the purchase had ended, but a purchase gives up on the judge after 30 s and goes on in the background.
That cause is by reading. The test now waits for the refund, and a second one forces that path.

## Limits

A late contradiction costs the server one price, and not its collateral. So a server that knows its buyer's link to be hopeless risks only its takings. After the retention nothing is refunded.

Tests: gateway `a_streamed_lie_is_refunded_however_slow_the_link_to_the_judge_is`, and the rules' `contradictions`. The simulator allows for late refunds, but has no scenario that aims at one.
