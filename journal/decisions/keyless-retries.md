# Retries with no key: an answer goes out once

Current. It replaces [sdk-retries](sdk-retries.md). Since [F35](../bugs/bug-F35-keyless-call-pays-twice.md), the retry of a sample waits for an earlier try, and no longer joins it.

## The problem

The gateway tried to work out *whose* retry a request was. That took a table of calls, a log of calls, a log of unfinished purchases, locked files and a copy in SQLite: 3,100 lines, and 1,300 more of unit tests. It still gave one sample to two calls in four known ways ([W42](../bugs/bug-W42-file-gone-at-a-restart.md), [N4](../bugs/bug-N4-retry-of-a-try-that-never-arrived.md), [B276](../bugs/bug-B276-retry-of-an-unlogged-call.md), [B277](../bugs/bug-B277-cleaned-cache-revived-a-purchase.md)). Each fix had added a mechanism.

N4 shows that no rule can do both jobs. A lost response and another call's lost first try send the gateway the same bytes. The first needs the old answer, and the second must not get it. A second payment is bounded and shows on the bill. A shared sample, such as one password for two users, is neither.

## The rule

A sample that nobody has seen is as good as a new one, so the question of whose retry it is goes away. A purchase is a row in the books. Before the first byte of an answer, a flushed write marks the row as sent, and only one request can make that write. `books/keyless.rs` has the rest.

That write alone gives safety. Who *holds* a row only saves time and money, so the gateway may be wrong about it: two holders race, and the loser buys anew. The old locks had to be right, and most of their code was for that.

| Option | Its gain | Why not |
|---|---|---|
| Never reuse, as at OpenAI and Anthropic | No table at all | A failed request's order can still be claimed here, so every 503 could cost twice |
| Delete the row when it is sent, and ignore the retry count | The simplest safe rule | A fixed text would pay again for nothing, and a close that crosses the first byte could not be taken back |
| Refund a marked retry | Pays once | Anyone can forge the header, and servers or the operator would pay |
| Pay on delivery | Exact | The API has no acknowledgement, and a buyer could withhold one |
| **Mark the row, and repeat only a fixed text** | | |

Only the last was built. The others fail on paper.

## Smaller decisions

- **An SDK's first try takes an unseen answer too.** At first I kept the old rule, that a count of 0 always buys anew. But a stream that is cut after its keep-alives has had a 200, so no SDK retries it. The user's own loop does, with a count of 0, and would pay twice.
- **A marked retry joins the only earlier try that is still under way.** A proxy may keep a dead client's connection open. To let the retry *take* the purchase would always pay once, but a live call with the same body would then fail. In a race nobody fails. With several candidates it joins none, since a server would make most such answers twice.
- **A peer that is silent for 3 s frees its rows.** The books' lease lasts 10 s, and a retry at a peer would have bought anew meanwhile. So a gateway that holds rows renews its lease every second.
- **A lost response is taken back only if none of it arrived.** `listener/src/unreceived.rs` used to report a missing *end*. It now reports that all is missing from a given byte on. So TLS's goodbye and the chunked framing no longer matter, and the wrapper that counted them has gone.
- **A fetch by id counts as sending,** but the request that made the purchase may still deliver it. Otherwise a tool that exports answers would make an audited request pay twice. A fetch *after* another call has had the answer is allowed: it names that very answer, under the same API key.
- **A marked retry of a fixed text waits for a closed stream that is still being bought.** Its server may have made the whole answer, and a new purchase would then be a second payment. Afterwards it takes that purchase, and passes over it if the claim is short.
- **If one choice of a stream fails, the others' runs end.** They used to run on for a retry, which can no longer get them.
- **The last release's purchases.** Its books could lack a claim whose answer had gone out. So the import asks the judge. A purchase with no claim can have gone out only in a stream, and is offered to a request that is not one. The rest, and the log of calls, serve only marked retries of a fixed text. Releases before it named no API key in a fingerprint, and their purchases with no key are not imported.

## What it costs

OpenAI's Python SDK made 24 calls at a time against a local market of `tiny`, on a crowded machine. The payments are the rows of `/v1/usage.csv`. Each figure is one run.

| Fault | Calls | Before (`89623a48`) | Now |
|---|---|---|---|
| A proxy reads each response whole, and drops 30% | Sampled | 300 calls paid for 300 | 300 paid for **438**: once more for each of 138 dropped responses |
| | With a seed; with a temperature of 0; with a key | 300 for 300 each | 300 for 300 each |
| Twelve kills of the gateway | Sampled, each with its own body | 3,518 for 3,518 | 2,723 for **2,732** |
| | Sampled, all with one body | 2,716 calls got **2,715 answers** | 3,263 got 3,263, and paid for 3,271 |
| | With a seed | Not run | 3,244 for 3,244 |
| Twelve SIGTERMs | Sampled | Not run | 4,378 for 4,378 |

A kill costs the calls that were between their mark and their write, which is about a flush. The recipe with a key also ran under Anthropic's Python SDK and OpenAI's Node SDK, behind that proxy: 60 calls each paid for 60.

Before its order, a request with no key now waits for one flush, where an SDK's waited for three or four. It waits for another before its first byte. Neither was timed.

## What went with it

- **One path for one choice or several.** A request goes round: it buys the choices that have no response, replaces those with no answer to give, and marks all as sent together. That loop is also the fix of [B278](../bugs/bug-B278-410-beside-a-choice-on-order.md).
- **A hash of each request** is in the books. A keyed retry whose prompt a later release builds otherwise is known by it, with no old compiler. It also says what a rival is, in place of a rule about midnight.
- **Log-probabilities** are kept for a day, up to 256 MiB. A retry used to get `null` with a 200, on which `lm_eval` dies. A server could compute them again, but only for a second payment. If they are missing, the request now gets a 410 that names the paid answer.
- **Keep-alives** begin after 15 s. Sooner would turn more 429s and 503s into error events, which no SDK retries. Later would pass the 30 s of some proxies. A stream that is cut while it waits runs on, and its answer waits for the next like request. To end the run would pay for the prompt in vain, and a long prompt is the usual reason for the wait.
- **A retry that waits for credits** asks the judge every second. One had waited 119 s after its twin had bought the answer.

## Checks

The simulator's `retries` runs two gateways on the real books, with kills, pauses, power cuts, restores and failing writes. It found four faults in my first design, none of which shared a sample:

| Seed | What paid again | Fix |
|---|---|---|
| 7 | A marked retry's sending was never taken back, so the next unmarked request bought anew | The row names its first sender |
| 8 | A marked retry of a fixed text took the latest like purchase, which another call was waiting for | It repeats only one that has been sent |
| 34 | A power cut lost the write that took a sending back | That write is flushed |
| A later one | The new purchase of a try that had lost a race made a second candidate, so its call's next retry joined neither | A loser counts as unmarked |

It now holds in 500 runs of 200 calls, and each of its two planted bugs falls in the first run.

Its check of bills first allowed nothing for a retry that overtakes its own close. That holds for a body of one call. Among like calls, or if the first gateway is paused and the retry is unmarked, no gateway can know of the close in time, and the check now excuses it. The old run had no such tries.

A test that failed once showed that two requests which closed one fixed stream together each saw the other, so that neither ended the run. A close now stops counting as a holder in its own transaction. Reading that code again, I found that a release which the books refused was never repeated, so a paid answer stayed held. An independent test on a full disk found the same. It is now repeated, and a taking whose acknowledgement was lost is undone.

The outside check found that my first version made a marked retry of a seeded stream pay again, in 3 of 1,659 purchases. Each stream had been closed after its whole answer was made, and its claim or audit was late. So such a retry now waits. In that run, under faults and with separate books, 64 of 248 requests for log-probabilities got the 410, and 15 of those were first tries.

A test on real processes had half its retries at a peer pay twice. I blamed a race between two gateways that reach one cache by two paths, and choose their books at the same moment. That race was real, and the first to write the cache's pointer now decides. But it was not the cause: the rig shared a cache and gave each gateway its own `--data`, which used to be enough.

The simulator runs the real statements, but its own driver stands in for `purchasing.rs` and `dispatch.rs`. Those have the tests in `tests/market/keyless.rs` and `restarts.rs`.

## Two second payments that other seeds showed

The simulator's 500 seeds had passed by luck. Other changes shifted its draws, and each of these then showed once.

- **A marked retry of a fixed text took another call's unseen answer,** though it could have had its own again. That other client did not mark its retries, and so bought a third. Such a retry now leaves the purchases of unmarked clients. To prefer the repeat always would pay no more, but a call would then miss its own answer.
- **A peer renewed its lease just after a retry came, and was killed before it saw the close.** Any renewal had counted as a sign that the peer had had its second. Now only one from after that second does. So like requests at two gateways wait up to 3 s for one another, and not 1 to 2, unless their client says that they are first tries.

The check is unchanged, and its 500 seeds pass. No further seeds were run.

## What is left

- A client that half-closes, reads the response, and resets before its kernel has acknowledged any of it would look like one that got nothing. No HTTP library that I know does so.
- Gateways help one another only if they share their books.
- A file system that is rolled back in place, as by a snapshot of a whole machine, may not look restored. An answer that was unsent at the snapshot can then go out again, within 90 minutes of its last try.
