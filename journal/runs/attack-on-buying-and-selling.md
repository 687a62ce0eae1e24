# An independent attack on buying, selling and importing

Real processes on loopback, in the test profile, on a machine at a load of 80 to 230. Each run held the ledger against what its clients received. The times show only proportions.

## What fell

| Finding | Evidence | State |
|---|---|---|
| A retry loses an answer that ended at the last credit, once the balance has risen | 16 of 16 keyed retries got a 422 | The check of promises found it too, and its fix is a change of its own |
| A crowd of long runs is let in, and most are given up halfway | Below | Fixed for stated limits. **Open** for long chats with none |
| At a user's last credits a call can fail, unpaid, where it should end in `length` | `micro`: 1 of 30 streams at one gateway, and 9 of 24 calls at two gateways on one balance | **Open** |
| `"num_hidden_layers": 2.0` or `"2"` is called out of range, and its file damaged | The message names the key, but not the cause | Open |

### Long runs block each other

A server [held 512 tokens ahead](../decisions/queue-and-growth.md), even of a stated limit. If a crowd's limits together pass its room, the runs stand still together and are given up. Their gateway orders them again, from the start. Nobody is charged for those that fail.

| Streams | Held whole, or one at a time | Held as they grow |
|---|---|---|
| 8 of 1,500 tokens on `micro`, with stake for 4 | The build before growth sold 4 and declined 4, within 1 s | 1 was sold and 7 failed after 1,000 tokens or more, in 54 s. The last declines named the cap |
| 24 of 3,500 tokens on `tiny`, with `--sales-mib 1` | One at a time, all were sold in 4 s | 15 were sold and 9 failed halfway, in 125 s |

A server now holds a limit whole if it ends before the context, as a gateway does with credits. That gives up the gain for clients that always state a large limit, and leaves long chats with no limit as they were.
With it the first crowd got 3 answers and 5 refusals in 2 s, and the second all 24 answers in 7 s. None failed halfway. An earlier try of the second, at a load of 600, was cut off after 30 s.

## What held

| Attack | Result |
|---|---|
| 8 kills of a gateway, 3 of them at over 110 purchases a second | 716 keyed calls and 846 with an SDK's count paid once. Receipts, ledger and usage log agree. 716 repeats got the same text |
| Chats with no limit on a short balance or key limit, and 10 hang-ups among them | Each of 7 runs spent its credits to the last, and no more |
| Two models on one short balance | 42 sold and 18 refused, to the credit. A key reused on the other model gets a 422 |
| A `smollm2` server killed under 36 orders, twice | Every retry was served, and paid once |
| That server at its cap and a speed of 2, killed, and then challenged on all 111 answers | All became final, and it spent no allowance |
| The same with 564 answers at a speed of 17, short of its cap | In 202 s none fell and it spent no allowance. The run ended with 541 still pending |
| 7 kills in a download or import, cut and unranged transfers, a flipped bit and cut files in the cache | One root every time |
| 9 damaged safetensors files, and 3 faulty hubs | Each was refused with a message |
| 30 variants of `config.json` | 17 gave the same root, and 13 were refused |
| 28 schemas with lengths on `micro`, each under 5 biases | All 100 that ended in `stop` were valid. 20 ended in `length`, and 20 got a 400. The 120 became final, and 20 of 20 lies fell |

A purchase once got a 503 while 3,200 idle connections were being opened. They were not the cause. Its only server was paused meanwhile, and a gateway drops a server that ignores pings for 6 s. An 8 s pause with no idle connections gives the same 503.

## Tests that had changed

| Test | As strict? |
|---|---|
| `a_streamed_lie_is_refunded_however_slow_the_link_to_the_judge_is` | Yes. It asserts the same end state, and now also that the purchase fails. The refund may come after the purchase has returned |
| The gateway's `budget.rs` | Yes. Its three assertions stand, and there are more |
| The gateway's `usage.rs` | Stricter. A crowd may no longer get a 429, and an exported row must name its model |
| `smollm2`'s golden values | Yes. The old root, text and perplexity are kept under `smollm2@gguf`, and the new band is as narrow |
| The end checks that let `held_for_refunds` stay locked | Nearly. They bound it by the prices of final answers, but would pass a hold that is never released. `the_price_is_released_with_the_tokens_and_no_refund_comes_out_of_another_answers` covers that in the rules |
