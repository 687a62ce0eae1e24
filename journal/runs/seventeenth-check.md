# The seventeenth check

Tokens had moved out of the log into segments, receipts had got three signatures, and prompts had become private. The outside check had not run on any of that.
A model that wrote none of it made this check, and the findings are model-labelled. It added [promises 90 to 96](../../testing/blackbox/promises.md#promised-since), four checks and five scenarios.

## What the check now does

- Its markets are private, as by default. Only the floods of queries stay public, since a refusal would cost the judge less.
- Every scenario ends by reading every transcript at every replica, and every output at a gateway. Each prompt is compared with what was sent, and each output with what was delivered.
- A replica can fetch what it is asked for, so a read does not show what its disk has. Two scenarios therefore end in a salvage from one disk, which was refilled or scrubbed.
- Receipts' signatures are verified in Python. The recorder used to drop them.
- Each of 13 new ways to spoil a record was caught.

## Findings

No run lost or changed a token, or gave one to a stranger. These three were open when the runs were made.

| Finding | Cause |
|---|---|
| 5 responses had a receipt with no signatures, while replicas were paused or cut off | A gateway that reads an answer back waits 5 s for signatures, and then delivers without them |
| After a salvage, 6 steered orders of 400 tokens waited for two minutes, at last at idle servers. None was charged | By reading only: a server lowers its declared speed if that is too high for a short plain answer, and not if it is too high for steered output |
| A challenge with the manual's `rules_version`, 37, is refused | The judge wants 38 |

## Every run

All had six cores that other work also used, at a load of 100 to 560 on 32 cores, and their disks in memory. So they made about 5 to 15 purchases a second, and show nothing about power cuts.

| Seed | Scenarios | Result |
|---|---|---|
| 1701, 1702 | `calm`, `replicas`; `blackouts` | Did not start: the binary was older than `--time-checks` |
| 1702 | `blackouts`, `last-copy` | Stopped at the refused challenges |
| 1702 | `blackouts`; `last-copy`, which was stopped | `answered` and `private` broke, by mistakes 1 to 4 below |
| 1702 | `last-copy`, `refills`, `flipped-bits` | Ran out of their 600 s, by mistakes 1 and 2, and were stopped among the reference runs. The four new checks held. `answered`, `audits`, `feed` and `recovers` broke in each, and `games-end` in two. `pays-once` broke once: a stream with no key was closed after its first token, was claimed whole at 8 tokens, and its retry bought anew. The manual allows that if the run had ended by then, which the record cannot tell |
| 1703 | `blackouts`, with no steering | `answered`, `games-end` and `feed` broke, by mistakes 1 and 2 |
| 1703 | `calm`, `gateways`, `restore`, `mirror`; `busy-backup`, with no steering | Held |
| 1703 | `replicas`, `amnesia` | **Unsigned receipts:** 4 of 1,185, and 1 of 841 |
| 1702 | `last-copy`, `blackouts`, `busy-backup` | Held |
| 1702 | `refills`, `flipped-bits` | **Steered orders left waiting:** 1 of 944 purchases, and 5 of 1,065 |
| 1704 | Long orders and a restart of the servers, to show that alone | Held, so it does not show it |

## Mistakes in the new scenarios

1. With a horizon of 40 s, a few long answers filled the servers, and requests waited at the gateways until the recorder gave up. The horizon is now 600 s.
2. A false challenger rightly had four minutes for a move on 100,000 tokens, so its games outlasted the run. It now keeps to answers of 7,000. Two guesses were wrong: a higher declared speed does not shorten the largest move, and steering was not the cause.
3. A prompt of ids kept a chat's `logprobs`, and rightly got a 400.
4. The archive had the prompt's root of an undisputed answer. That was bought in place of an overturned one, whose step proof shows the same root, as the protocol says. Only that case is now passed over.
5. One refill had ended before its replica was frozen. The scenario now wipes that disk until it sees a refill under way.
