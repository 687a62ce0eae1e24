# Overload at a gateway

Current.

## The problem

A full port closed its oldest connection, busy or not, and idle connections never timed out. So a client's idle pool cut off purchases under way, which were then paid for.
An outside trial at `4071d756` paid for 35,054 answers and was given 22,997. No workload had shown it, since `load` keeps at most 1,000 connections and the port holds 2,730.

## Which connection goes

| Option | Why not |
|---|---|
| Turn newcomers away when full | Whoever came first keeps everyone out |
| Idle connections first, and nothing more | Requests that never end then fill the port, and each newcomer is the only idle one |
| Idle first, within the owner that holds most | A user with 1,500 purchases loses them to another with 1,200 idle connections |
| **Work may not fill the budget** | |

A connection is *working* from the end of its request's body to the last byte of its response, or while it has an HTTP/2 call. Each side of the budget keeps a quarter of the smaller part free of work.
So a newcomer always finds a waiting connection to displace, and has time to send its request. Work gives way only to other work. These options were reasoned; only the last was built.

Three details came from trying to break it on paper:

- A stranger's 401 is work for a moment. With a party's work at its limit, each would have taken a purchase with it, so strangers' work always counts as at least a small amount.
- A party whose work is too much loses the request that has just been uploaded, and not its largest purchase.
- Strangers lose their oldest work, and not their newest, since an address may be many people.

Strangers' work beyond their own part still gives way to parties' idle connections, or addresses could evict a bonded party. The judge's ports for parties and peers have no idle timeout: their connections are meant to stay, and are pinged.
The timeout is two minutes, above what proxies and SDKs keep. It counts looks and reads no clock, so a process that was paused first reads what has come. hyper's own header timeout was not used for that reason.

Two tests had the bug built in. One asserted that a mixed crowd's oldest went first, requests under way included. The judge's test of a late stake waited for idle handshakes to evict a stranger's stream, and now floods with streams.

## Goodput: a miss

The goal is 90% of the best goodput at twice the load. `testing/bench/overload.py` holds the gateway to one core, and buys answers of one token, which makes a refusal as dear as it can be beside a purchase.
These are single runs at a machine load of 50 to 150. `4071d756` is a release build, and the others are optimised debug builds. Within one run the steady goodput varied by up to a factor of two, and the best is the highest of three samples.

| Build | Users | Best, a second | In the overload | Share | Broken tries | Claimed and not delivered |
|---|--:|--:|--:|--:|--:|--:|
| `4071d756` | 4,000 | 1,037 | 329 | 32% | 138,919 | 1,440 |
| `4071d756` | 200 | 880 | 694 | 79% | 235 | 17 |
| With cheap refusals and a growing `Retry-After` | 4,000 | 626; 524 | 374; 320 | 60%; 61% | 262; 208 | 0 |
| The same | 200 | 588 | 501 | 85% | 0 | 0 |
| With eviction without a search, and the queue for busy servers | 4,000 | 662 | 358 | 54% | 1,819 | 0 |
| The same | 200 | 744; 688 | 378; 408 | 51%; 59% | 0 | 0 |

Nobody now pays for what was not delivered. The share misses its goal, and with 200 users it may be lower than before: the noise hides that. The last section has quiet runs.

**What failed.** With the listener's fix alone the share was 44% for 4,000 users and 34% for 500, against 22% before. That harness pinned a running gateway's eight workers to one core, so the figures are not comparable with the table's.
I had made refusals dear: each waited for a thread that looked at the API keys, and a retry for two more, which read and wrote the log of calls. Now a refusal at a lone gateway changes no thread.

**`Retry-After`** was always 1 s, so each call that failed made three requests. It is now about as long as the overload has lasted, up to 30 s. That moves retries out of a short overload, and does nothing for one that never ends.
It landed with the cheap refusals, and neither was measured alone. `x-should-retry: false` would remove the retries for good, but would fail the calls of a batch job that only has too many workers.

**Where the rest goes.** A profile with 200 users gave purchases 74% of the core, scaled by their signatures. No function had over 2.3% of the remainder, and the kernel had over half of it.
With 4,000 users, over half of the requests also need a new connection, since only about 1,700 idle ones fit. I guessed that the search for a victim was the cost. It was 3%.

Not tried: a smaller charge for a plain HTTP/1.1 connection, which would let twice as many fit; and leaving the excess in the kernel's backlog, which costs nothing but lets one address keep others out.

## Release builds on a quiet machine: still a miss

`4071d756` and `8cb295c5` ran in turn, three times each, on 32 otherwise idle cores of an AMD EPYC. To save time the two user counts ran at once, 200 on cores 0-15 and 4,000 on cores 16-31.
The halves were not equally fast, for no known reason, so compare only rows with the same users. The gateway used at least 93% of its core in every run.

| Build | Users | Best, a second | In the overload | Share | 503s | Broken tries | Claimed and not delivered |
|---|--:|--:|--:|--:|--:|--:|--:|
| `4071d756` | 200 | 969 | 620 | 64% | 128,385 | 0 | 0 |
| | | 912 | 510 | 56% | 124,796 | 0 | 0 |
| | | 950 | 629 | 66% | 123,635 | 0 | 0 |
| `8cb295c5` | 200 | 722 | 443 | 61% | 55,781 | 0 | 0 |
| `4071d756` | 4,000 | 532 | 280 | 53% | 64,035 | 7,644 | 562 |
| | | 546 | 143 | 26% | 72,245 | 11,827 | 2,689 |
| | | 564 | 261 | 46% | 68,783 | 9,162 | 1,404 |
| `8cb295c5` | 4,000 | 431 | 315 | 73% | 29,088 | 40 | 0 |
| | | 392 | 293 | 75% | 25,381 | 87 | 0 |

**Three of the six runs of `8cb295c5` have no figures**, two with 200 users and one with 4,000: I ended each run at 130 s. The old build takes 71 s, and I had forgotten that clients now sleep through two `Retry-After`s of up to 45 s. That probably explains it, but these runs do not rule out a hang.

- The counts agree in all three whole runs of the new build: 121,865 answers. The old build paid for 4,655 that nobody got.
- The share is 61 to 75%, against a goal of 90%. With 200 users it is no better than before.
- **The best goodput has fallen by about a quarter** (medians 950 to 722, and 546 to 412). So with 200 users the new gateway delivers less in the overload than the old one did. The cause was not profiled. One suspect is the log of purchases, whose two writes for each purchase run on the same core.

**Why 90% is far.** At that goal there are 1.1 refused calls for each purchase that the core could make. So a refusal may cost 9% of a purchase if nobody retries, and 3% if everyone tries three times.
With 200 users a purchase took 1.4 ms, and the overload lost 39% of the core to between 1,000 and 1,860 refusals a second. That is 0.2 to 0.4 ms each, or 15 to 28% of a purchase, if purchases themselves got no dearer.
A refusal still passes the router, the check of the keys' file and the notes that tell retries from new calls. No small change was clearly enough, so none was made.

## A second benchmark

`4071d756` and `bbceb702` took turns again, with the two user counts one after the other, and no run cut short. Each cell is the best goodput, the goodput in the overload, and the share.

| Users | `4071d756` | `bbceb702` |
|--:|---|---|
| 200 | 850, 566, 67%; 646, 559, 86%; 616, 403, 65% | 366, 372, 102%; 376, 369, 98%; 588, 454, 77% |
| 4,000 | 844, 106, 13%; 770, 122, 16%; 655, 394, 60% | 664, 416, 63%; 642, 434, 68%; 583, 372, 64% |

**The 102% and the 98% are no passes.** Those runs measured a best of about 370 a second, where the others had 583 to 664, so they were probably not offered twice their capacity. The script passes falsely whenever it measures too low a best.
The ledger equalled the clients' count in all nine whole runs of the new build. Over both benchmarks the best goodput has fallen by about 18 to 25%, with noise. That was not profiled; the purchase log's writes share the core.
