# How a payload reaches the other replicas

**Partly superseded by [bundles](bundles.md):** short payloads are now pushed too, and a prefix is left out only from 32 KiB up.

Long payloads were pushed by the replica that took them, and short ones rode with their entries. At real lengths the busiest replica then sends a fifth of the bytes, and for agents a thirteenth.
Receipts are faster only for agents. The code is `judge/src/payloads/carrier.rs`, and [payload-durability](payload-durability.md) says why either way is safe.

## The problem

At the target, payloads come to 31 MB a second. If they *ride*, a follower forwards them and the leader sends each four times, which fills a gigabit link.
They also share a connection with moves, and one claim can have 280 KB.

If they are *pushed*, each replica sends its own share, on other connections. All five flush while the claim is on its way to the leader, which saves one of three flushes in a row.
A push can also leave out a prefix that the buyer has sent before, since every replica has stored it.

## Measured

The commit "Switch the carrier of payloads by the environment, to compare them" has the switches and the script, `testing/bench/carrier.py`.
Each run is 8 s of made-up claims on five replicas of two cores, on one AMD EPYC machine over loopback, with checks timed. Signatures were not yet verified in batches. All are single runs.

| Traffic | Carrier | Receipt p50, ms | p99, ms | The busiest replica sent, MB | Its processor time, s |
|---|---|--:|--:|--:|--:|
| 2,300 a second, of real lengths | All ride | 22.6 | 42.7 | 1,103 | 13.7 |
| | **Pushed over 8 KiB** | 24.8 | 48.0 | 220 | 13.8 |
| Agents, 200 a second | All ride \* | 22.8 | 38.5 | 933 | 8.7 |
| | Pushed whole | 14.2 | 30.4 | 432 | 8.1 |
| | **Pushed without repeated prefixes** | 8.2 | 14.3 | 71 | 6.6 |

In six more runs the host kept taking the processors away, so only their bytes mean anything:

| Traffic | All ride | All pushed | Pushed whole over 8 KiB | **As shipped** |
|---|--:|--:|--:|--:|
| Real lengths, MB | 1,101 \* | 221 \* | 263 | 216 |
| 128 tokens, MB | | 51 | | 90 |

\* `load` reported a failure, and the script did not keep its reason. No run of the shipped carrier failed.

A follower was also wiped amid 20 s of real lengths. It was whole 2.2 s after it had rejoined, and receipts over the run had a p50 of 28 ms and a p99 of 99.

## What I had wrong, and what is left

- I expected pushes to make every receipt faster. At real lengths the replicas were nearly saturated, and one flush less did not show.
- I expected pushes of short payloads to cost processor time, for a message more each. Both ways took 13.1 s, so the limit of 8 KiB has no measured gain. Short payloads still ride, because a rider cannot be late or lost apart from its entry.
- A server still sends the judge each prompt whole. Only a replica may know that it has seen a prefix, or a server could test a guess at what the buyer asked another.
- A follower that catches up fetches payloads whole.
