# What the durable books and their neighbours cost

`630d404a` against `af794594`, by turns, three times each, on an idle 32-core virtual AMD EPYC. The second has [the flush before each order](../decisions/the-books.md), [permits](../bugs/bug-B8-stall-at-a-stop-string.md),
[the commit mark](../bugs/bug-B52-commit-forgotten-at-restart.md) and [buffers that are freed](../bugs/bug-RF1-charge-never-falls.md). None was timed by itself.

| | Before | After |
|---|---|---|
| `routes.py`, a short chat: the whole purchase, ms | 10.8, 12.9, 12.9 | 11.6, 13.4, 13.3 |
| Its first token, ms | 4.6, 4.9, 5.4 | 5.0, 5.7, 5.9 |
| What the gateway adds to that, ms | 2.5, 3.1, 3.3 | 3.2, 3.6, 3.8 |
| The same, with 4 KB and 8 tools on `/v1/responses` | 3.9, 3.2, 3.2 | 4.4, 4.6, 4.5 |
| `storm-brief`: verdict p99, s | 1.52, 1.46, 1.59 | 1.30, 1.72, 1.50 |
| Its receipts' p99, ms | 67, 75, 69 | 64, 112, 62 |
| A replica's peak memory, MiB | 391, 383, 383 | 386, 395, 387 |

A purchase and its first token take about half a millisecond more. That machine's flush is fast, and a slower disk adds its own flush time to every purchase. The storm shows no change beyond its spread.
Its buyers keep no books, and a gateway's throughput under load was not timed.

## With the later fixes

`630d404a` against `464417fe`, in the same way. That also has the note of the write-ahead log's progress, stop rules and today's date.

| | Before | After |
|---|---|---|
| A short chat: the whole purchase, ms | 11.0, 10.5, 12.2 | 12.7, 13.2, 14.0 |
| Its first token, ms | 4.1, 4.5, 5.4 | 5.6, 5.9, 6.5 |
| What the gateway adds to that, ms | 2.6, 2.7, 3.1 | 4.0, 4.1, 4.6 |
| `storm-brief`: verdict p99, s | 1.55, 1.34, 1.46 | 1.59, 1.46, 1.45 |
| Its first tokens' p99, ms | 23, 24, 26 | 32, 32, 28 |
| A replica's peak memory, MiB | 385, 380, 383 | 388, 392, 390 |

A purchase now takes about 2 ms more than before any fix, and the gateway is near its goal of 5 ms added. No request here has a stop string, and no fix was timed by itself.

## With a reading of the balance before each order

`630d404a` against `7752ea5c`, in the same way.

| | Before | After |
|---|---|---|
| A short chat: the whole purchase, ms | 11.9, 13.0, 15.4 | 21.5, 19.2, 19.6 |
| Its first token, ms | 5.3, 5.5, 5.5 | 10.4, 8.7, 9.2 |
| What the gateway adds to that, ms | 3.2, 3.5, 3.4 | 8.4, 6.6, 7.1 |
| `storm-brief`: verdict p99, s | 1.91, 2.00, 1.84 | 1.85, 1.65, 1.71 |
| Its first tokens' p99, ms | 23, 25, 27 | 33, 40, 36 |
| A replica's peak memory, MiB | 384, 382, 379 | 395, 396, 389 |

The gateway now misses its goal of 5 ms added. [N10](../bugs/bug-N10-balance-spent-elsewhere.md)'s reading is the likely cause, but no fix was timed by itself.

The same comparison with `be76ed41` is in [the manual](../../docs/performance.md). The gateway added 5.5 to 6.2 ms there, where the last release added 2.3 to 3.3. The storm's first tokens had a p99 of 28 to 29 ms, for 22 to 26.
