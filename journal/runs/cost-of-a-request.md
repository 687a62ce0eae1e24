# What a request costs the gateway

All figures are from optimised debug builds on a machine whose load was 30 to 135 on 32 cores. They show proportions, and are no benchmark.

## The first token

The goal is to add under 5 ms. To subtract a direct purchase from a gateway's would drown that in the noise of two prefills. So a stream says in `Server-Timing` how long the server took, and `testing/bench/routes.py` subtracts that.
Each cell is the range of the routes' medians, in milliseconds.

| Request | Before, on `micro` | With a cache of automata, on `smollm2` |
|---|--:|--:|
| 4 KB | 4.8 to 6.2 | 7.2 to 10.8 |
| With 8 tools | 5.7 to 6.4 | 6.8 to 10.4 |
| With 8 strict tools | 14.4 to 16.3 | 6.1 to 7.6 |
| A schema of 100 fields | 22 to 34 | 8.3 to 17 |
| 100,000 tokens | 7.4 to 12.2 | |

The worst gap was compiling the same tools at every turn. With the cache, strict tools cost what plain ones do. A schema's first request still pays.
I had guessed at the chat template too, but all of `/tokenize` takes under 3 ms with it.

The rest is mostly four flushes in a row: a file and its name for the purchase, and the same for the signed tokens. The second file is now made while the server reads the prompt, which leaves three.
That gain was lost in the noise: at a load of over 100, typical requests on `micro` then took 5.5 to 8.5 ms. The goal is not shown.

## A saturated core

The best goodput had [fallen by a quarter](../decisions/overload-at-a-gateway.md), and the log of purchases was suspected. It is the lesser part. Shares of the core, by `perf`, with 256 callers:

| | Before | After |
|---|--:|--:|
| Threads that make, flush and remove files, and log calls | 35% | 22% |
| SQLite's thread | 9% | 7% |

Each purchase woke other threads six times. It also made an inode, which took 13% by itself on this ext4. The core in these profiles served the disk's interrupts too, which inflates both columns.

| Change | Why this one |
|---|---|
| A busy gateway renames the files of finished purchases, and flushes their folder once a batch | To leave out a new file's own flush is safe only on some file systems. One log in place of the files would lose the locks by which gateways share purchases |
| Removals and the log of calls run in batches | |
| SQLite gathers writes for 10 ms in a crowd, unless someone waits | A kill can now lose that much more of the list and of a key's spending |

They were measured only together. One run each of `testing/bench/overload.py` with 4,000 users, in processor time for each answer delivered:

| Build | Steady | In the overload | Share of the core that it got | Goodput kept |
|---|--:|--:|--:|--:|
| `4071d756`, a release build | 1.37 ms | 1.82 ms | 78%, 84% | 70% |
| Before | 2.14 ms | 2.30 ms | 48%, 93% | 124% |
| After | 1.34 ms | 1.61 ms | 68%, 65% | 51% |

**The last column means nothing**, since other programs took up to half of the core; an earlier pair gave 43% before and 92% after. The goal of 90% is not shown.
Cheaper purchases also make it harder, because a refusal is no cheaper than it was.

A gateway that no longer waits for its disk leaves new connections fewer turns, so more are evicted before they are read. The two runs after the change had 28,746 and 89,151 broken tries, against 245 and 1,586 before it and 58,283 at `4071d756`.
Those order nothing: every claim was delivered, where `4071d756` lost 711. But their clients get no `Retry-After`. To accept no faster than connections are read would mend that, and was not built, since one address could then fill the kernel's backlog.
