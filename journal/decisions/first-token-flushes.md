# What a gateway adds to a first token, and what it keeps in an overload

Current. **Both goals are missed.** A gateway adds 4.2 to 6.3 ms to a first token, for a goal of 3. At twice its capacity it keeps 45 to 49% of its goodput, for a goal of 90.

## The changes

A profile was flat, so the waits were cut. The first four took a streamed answer's flushes from 4.06 to 2.08, by `strace` over 50 requests.

1. A receipt is noted with no flush. The next look at the order makes up for a lost note.
2. A stream's first signed tokens share the flush of its mark. Later tokens have flushes of their own.
3. The balance is read while the request is parsed. The reading is still from after the request came.
4. A full gateway refuses before it looks at the keys' file.
5. Writes that nobody waits for linger for up to 2 ms, and share the next commit. The first tokens are one of those.
6. With a vast balance, the order is recorded while that reading is under way, and withdrawn if the balance has gone.
7. The keys' file is looked at in the kernel's cache, with no other thread.
8. SQLite flushes with `fdatasync`.
9. Three layers of middleware are one.

## Where the time goes

Release builds with no LTO, without and with changes 5 to 9, took turns on a quiet 32-core virtual AMD EPYC. A temporary patch marked each step. These are differences of the medians of 100 streamed chats of 4 KB on `micro`, in one run of each, in milliseconds.

| Step | Before | After | Waits for |
|---|--:|--:|---|
| The keys' file | 0.17 | 0.18 | Another thread, while the file is under 2 s old. Later it was 0.16 and 0.05, which is change 7 |
| Reading and parsing the request | 0.79 | 0.71 | Another thread. With 8 strict tools it is 1.7 |
| Finding its purchase | 0.64 | 0.88 | The books' thread, and a commit. That now carries the last request's writes |
| The balance and the route | 0.57 | 0.21 | The judge's reading came 1.9 ms after the request. Change 6 |
| Recording the order | 0.82 | 0.88 | A flush of 0.50 and 0.55 |
| (The server's first token) | 2.09 | 2.05 | Not counted |
| Saving that token | 0.46 | 0.09 | Change 5 |
| Marking it as sent | 0.65 | 0.71 | A flush of 0.39 and 0.45 |
| The two sockets, HTTP and the client | 0.69 | 0.72 | |
| **Added** | **4.8** | **4.4** | |

`testing/bench/routes.py` ran three times on each. Its worst typical route added 6.2, 6.0 and 6.7 ms before, and 5.9, 6.3 and 6.1 after. **That gain is within the noise.** Its best added 4.6, 3.8 and 4.6, and then 4.4, 4.3 and 4.2.

**Wrong guesses.** I expected `fdatasync` to halve a flush. It gained nothing on that disk. And change 5 partly moves work to the next request, when requests come back to back.

**What stands in the way.** The limit of this design is the judge's reading (1.9 ms), the mark's flush (0.45) and the sockets (0.7), which is 3.05 ms. The order's flush hides behind the reading only if parsing and the first commit take under 1.4 ms. So 3 ms needs a promise to go: the [402 for a balance spent elsewhere](../bugs/bug-N10-balance-spent-elsewhere.md), or one of the flushes. Short of that, the next step is to find a new purchase in the transaction that records its order, which would save up to 0.9 ms, and to parse small requests in place.

## The overload

`testing/bench/overload.py` ran three times at once on each build, each on ten cores of that machine, with the gateway on one.

| | Best, a second | In the overload | Share | Processor ms an answer, steady | In the overload |
|---|---|---|---|---|---|
| Before | 792, 812, 787 | 341, 337, 313 | 43, 42, 40% | 1.36, 1.40, 1.39 | 2.92, 2.95, 3.18 |
| After | 899, 870, 881 | 404, 428, 423 | 45, 49, 48% | 1.22, 1.20, 1.21 | 2.39, 2.25, 2.29 |

So changes 5 to 9 together make an answer 13% cheaper, and deliver a quarter more in the overload. No try broke, and every claim was delivered. Two of the runs before were offered under twice their capacity.
These shares are below the [61 to 77%](overload-at-a-gateway.md) of earlier builds. Those ran one or two at a time, and no run compared them with these, so a regression is neither shown nor ruled out.

**What stands in the way.** There were about six refusals for each answer, and 10,000 new connections. If purchases got no dearer, a refusal costs 0.18 ms, or 15% of a purchase. At 90% there would be about two for each answer, so it may cost 0.06 ms. The profile is flat: the kernel has 35% of the core, and no function of ours has over 1%. A refusal would have to be written by the listener, before HTTP is parsed and with no log line.
