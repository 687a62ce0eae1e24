# F35, and the buyer's half of F30 and F31: a call with no key paid twice, though no byte had gone out

**Found by** independent tests of `36a35853`. The API's reference had stated F35's cases as exceptions to promise 46.

## A missing row (F30, F31)

**How it showed.** After PostgreSQL had gone back, one request bought 30 answers in a minute, and got none. After a crash of PostgreSQL, a plain request paid for two.

**Cause.** `keyless::send` took a missing row for a lost race, and the request then bought anew without bound.

**Fix.** A fixed text is sent, since every like request gets it anyway. A sample gets a 503, since the lost books may have given it to another call, and nothing is left to prove otherwise. A purchase with no answer to give keeps its row under a fingerprint that no request has, so only a restore makes a row go missing. A choice begins again at most 16 times, for any reason. Each hold is now a row of its own, in place of a count, so letting go twice frees nobody else's.

**Test.** `a_request_whose_row_has_gone_from_the_books_buys_no_second_answer`.

## A retry that overtakes its first try (F35)

**How it showed.** Two like calls timed out behind a proxy that kept their connections open. Their retries bought anew: four answers for two calls.

**Cause.** A marked retry joined an earlier try only if there was just one.

**Fix.** The retry of a sample joins none. It waits until a like purchase comes free, or all that were under way when it came have been sent. I took the simulator's excuses out first, and it then refused five of my designs:

| Design | Seed | What paid again |
|---|---|---|
| Join the only earlier try, and wait if there are several | 3 | A purchase passed from a dead gateway to a holder at one that the search had gone by, so it was not counted |
| The same, with that mended | 5 | Nine like calls paid for ten. By reading: calls swap purchases, so a retry's own may be held under a higher count, and it can take the one that an unmarked client will come back for |
| Wait for every like purchase, whatever its count, but still join an only one | 34 | The retry won the race against its own stranded try, which then bought anew for nobody |
| Never join a sample | 8 | A later retry took the freed purchase, and left its own behind. The one that waited took that for a newer call's |
| Wait on after such a swap | 175 | An SDK's try took the answer of a client with no retry count, though its own was free, and was stranded with it. Each kind of client now prefers its own kind's |

So joining was a wrong guess from the start: it makes a race, and the loser cannot know whether it has a client. For the same reason an SDK's try that loses a race, which now takes a pause, gets a 503 and buys nothing. Only a fixed text is still joined, since both may send it.

**Cost.** An SDK's retry whose first try never arrived waits for the like calls that are under way, so it can take about twice as long. Calls with different bodies, and first tries, wait for nothing.

**Tests.** `like_calls_pay_once_each_though_their_retries_overtake_them`, `an_sdks_try_that_has_lost_its_sample`, and the simulator's `retries`. That now draws overtaking for every call, and a stranded try for every SDK's. It excuses only an answer that has gone out, and a restore. The last design held on seeds 0 to 501.

**What is left.** A request with no retry count is a second call if the first one's connection is open, since two such calls send the same bytes. A try that a proxy keeps open, and that orders only after its retry has, also looks like a call of its own.

## A gateway that is paused before its first byte (F35)

**How it showed.** A gateway was paused for 10 s at the commit that marks an answer as sent. An unmarked retry at a peer bought anew.

**Cause.** Only marked retries waited for such an answer, and only if its gateway was silent.

**Fix.** A hold now says whether its answer is marked and not yet written. Any request that may be a retry waits for that, and gets a 503 after 30 s. One waiter for each sample is enough, since samples are interchangeable, so a paused gateway does not stop all the calls with one body.

**Cost.** One more write for each stream with no key, which nothing waits for. If a gateway dies at that moment and is not replaced at its address, one like request waits 30 s.

**Test.** `a_retry_with_no_key_pays_once_though_the_last_gateway_is_stuck_with_its_purchase`, which is back with the assertions that it had at `89623a48`.

Both scripts of F35 pass, and so do `gateway/stopped_peer` and `gateway/database_crash`. A pause of over 30 s, and a kill, are [still open](bug-Q3-Q4-paused-or-dead.md).

The new tests pass with these fixes. They were not run without them.
