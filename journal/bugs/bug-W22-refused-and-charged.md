# W22: refused and charged, and retries that missed their answer

What is left of this is a stated limit: with no key, a sample that may have gone out is bought anew. See [keyless-retries](../decisions/keyless-retries.md).

**How it showed.** A request got 402, and its server then claimed the order that it had declined: the balance fell by 988. A keyed retry got 503 or 400 once its
server was unlisted, though the judge held its answer. A retry with no key paid twice after its gateway had restarted.

**Found by** the first survey's review of the buyer's path, its reading of the project's own records, and its outside check.

**Cause.** The gateway read the balance only after a server had complained, with the order already signed. It wanted a route before it asked the judge.
And it kept unfinished purchases only in memory.

**Fix.**

- The balance is read before anything is signed, unless a reading of the last five seconds covers the request. Only that check gives 402. If the balance goes after it,
  the reply is a 503. Every error that follows an order gives the answer's id and says how to pay once.
- A retry with no server, or no credits, still asks the judge, and fails only if the judge has no such answer.
- A purchase with no key is an empty file in the cache from before its first order until just after its response. A gateway that starts takes up the files of its address.

**Tests.** gateway `a_request_that_is_refused_for_lack_of_credits_is_not_charged`, `a_request_whose_order_stands_is_told_to_retry`,
`a_retry_gets_the_answer_that_was_paid_for_though_its_server_has_gone` and `a_retry_with_no_key_pays_once_though_its_gateway_has_restarted`.

**Cost.** One query for each user in five seconds, or for each request of a user who is nearly out of credits, and one more for an audit. A slow judge can add two seconds
to each. A request with no key makes and removes a file. None of this was timed.

## An independent review

24 clients with no key retried while their gateway was restarted twelve times. With SIGTERM, 1,594 answers were delivered and paid for. With SIGKILL, 1,396 were delivered and **1,399 paid for**.
A purchase's file was removed before its response was written. It now goes after, and 36 kills made nobody pay twice for any of 3,575 answers.
That has a cost. Those kills left 11 files of delivered answers, and a request with the same body would have got such an answer again, for nothing.
The order of the two is the scheduler's and not certain, and a response that is too long for the socket's buffer is still in memory when its file goes.

Two more faults were found by reading:

- One entry of the folder that could not be read or removed lost all the others, and the gateway then saved nothing.
- A judge that took two seconds over a balance let out the order of a user who could not pay. Unless the last reading covers the request, the gateway now waits ten.

The tests are `a_retry_with_no_key_pays_once_though_its_gateway_died_with_the_response_unsent`, `an_entry_that_cannot_be_dealt_with` and `a_slow_judge_is_waited_for`. Each failed without its fix.
The test of a restart now waits for the file to go before it asks for a second answer. The test of nonces that had become async is as it was.

## A second review

**Two requests could get one answer, with no kill.** A gateway that is told to stop frees its port at once, and finishes what it has begun. The next one read those purchases' files,
and gave an answer that had since been delivered to the next request with the same body. It now takes up such a purchase only if its file is still there, which costs one look at the disk.
`a_purchase_that_the_last_gateway_finishes_after_the_next_has_started_is_not_taken_up` failed before that. It was not tried on real processes. A request that comes while the last gateway
is still at work on the same body shared its answer, [until later](#one-lock-for-each-purchase). By reading, no user can get another's: a fingerprint is keyed by its user's secret, and the order is signed by that user.

## A third review

| How it showed | Fix | Test, which fails without it |
|---|---|---|
| A gateway that was stopping began purchases after the next had read its files. If it was then killed, their retries paid again | It saves the purchase, and orders only if it has still not been told to stop. It is told before its port is freed | `a_gateway_that_is_stopping_makes_no_purchase` |
| A response longer than the socket's buffer was still in memory when its purchase ended, so a death or a broken connection there made the retry pay | Every piece of a response holds the purchase open until it is written, and the purchase ends only if the connection still stands (`openai::dispatch`) | `a_retry_with_no_key_pays_once_though_only_part_of_the_response_was_written` |
| A power cut lost the files | The file and its folder are flushed before the first order | `an_unfinished_purchase_outlasts_a_power_cut`, on a model of the disk. No real machine lost power |

The first was found on real processes. 32 clients with no key, half of them slow to send, retried through 20 restarts. Each gateway got SIGTERM, and SIGKILL at most 0.4 s after the next was started.
Before the fix, 5,091 answers were delivered and **5,126 paid for**. After it, 4,067 were delivered and paid for. With SIGKILL alone, nobody paid twice before or after. Those are one run each.

**Cost.** A request with no key waits for two flushes. That did not show above the noise of a busy machine, and will on a slow disk. A gateway that is stopping replies 503 to a request with no key that it has read and not yet ordered.
The removal of a file is not flushed, so after a power cut the next request with a delivered purchase's body may get that answer again, for nothing.

## What has no cure

Take two clients with no key, which send the same body twice. One wants two samples, and the other is retrying. They need opposite things: two answers, or one payment.
In each of these cases the gateway receives the same bytes at the same times from both, and so must treat them alike.

| Case | The client that wants two samples | The client that retries |
|---|---|---|
| The whole response is in the socket | Reads it, and closes | Its library or proxy reads it, but the caller has given up. It closes |
| The same, and then the connection is reset | Reads it, through a proxy that ends its connections by a reset | Closes with the response unread, so its kernel resets |
| The first request's connection is still open | Asks for both at once | Has given up, and its close is late or lost |
| The second request goes to another gateway | Has the first response | Never got it. The second gateway has seen neither's first request |

A gateway that always took the second request for a retry would give no client a second sample, which OpenAI's API promises. One that dies between its last write and the removal of the file cannot know
whether it wrote. There it takes the side of one payment. A close that crosses the last write is a narrower case, which the kernel's count of unacknowledged bytes can tell. [It is fixed](#a-close-that-crosses-the-last-write).
An `Idempotency-Key` is the one bit that is missing. `a_retry_with_no_key_pays_once_though_the_response_was_lost_on_its_way` is marked as expected to fail.

The promise check paid twice for three such purchases in `same-name` and `move-back`. Each was a stream whose client hung up, at a gateway that had no fault, and whose retry got a new id.
A gateway that stays up gives a new id only if it had finished the response or still had the first connection. Those are the first three cases. The records do not say which.
After the fixes above, eight did so in `false-auditor` and `standby-restarts`, of 1,283 purchases with and without keys. Each client hung up within 60 ms, which is about what an answer of `tiny` took. Earlier runs of the two, under a quarter of the load, had one.

An order cannot be withdrawn either: one that ended in 429 or 503 may be claimed until it expires, and only a retry gets its text.

## A fourth review

The flushes did not make double payments more common. A client with no key hung up on a stream of `tiny` after its first chunk, and retried, 100 times for each delay. That was one run of each build.

| It hung up after | Paid twice, with no flushes | With them |
|---|---|---|
| 0 ms | 0 | 0 |
| 2 ms | 3 | 0 |
| 10 ms | 99 | 97 |

The rest of the response followed its first chunk by 3 to 5 ms, so what counts is how soon a client hangs up, and a busy machine delays that.
The argument above holds for its first, third and fourth cases. The second rests on a proxy that ends sound connections by a reset. A gateway that took every reset for a lost response would cure it for other clients, and give those behind such a proxy one sample twice.

## In the tenth check

`nemesis` broke `pays-once` in both of [its runs at `cbd7973`](../runs/tenth-check.md#after-the-fixes), by one purchase each. Neither had a key, and neither's gateway had a fault.
In both, a stall of the judge had just ended, and its claims came all at once.

| Seed | The client | Its first answer | The same gateway had delivered |
|---|---|---|---|
| 718119 | Read one chunk of a stream of four tokens, and hung up | #355, at log time 11,118 | #357 and #358, of the same server, 0.14 s before that |
| 205024 | Gave up after 1 s, with no response | #289, at log time 9,574 | #306 and #291, of the same server, within 4 ms of that |

So each claim was in the log when its client left. The response was then in the socket, or crossed the close. The records do not say which, and cannot prove either.
The check [means to pass over such purchases](bug-T7-false-alarms-of-the-outside-check.md#what-is-left), and counts some 55 in each whole set.

## A close that crosses the last write

**Fixed, on Linux.** A write succeeds though the client's close is on its way, so the gateway finished the purchase, and the retry paid again.
A close acknowledges all that the client had received, and its kernel answers any later bytes with a reset. So when a connection ends, the listener asks how many bytes are unacknowledged.
If some of the response still is, after a close and then a reset, the purchase is opened again and its file comes back (`listener::unreceived`).

**Tests.** gateway `a_retry_with_no_key_pays_once_though_its_clients_close_crossed_the_last_write` and listener `only_a_response_that_came_after_its_peers_close_counts_as_lost` failed without it.
The second also has a client that closes only its own half, and one that reads everything and resets. Neither counts as a loss. Both tests use loopback, so no close has been tried that takes time to arrive.

**Cost.** One `unsafe` call of `ioctl`. A connection whose last response is unacknowledged keeps its socket for up to two seconds.

**What it leaves.** A client that has left earlier chunks unread ends with a reset and no close. If that crosses the last write, the gateway sees what it sees of a client that reads all and resets before it has acknowledged it:
the kernel does not pass on what a reset acknowledges. That is the second case of the table.

## The last two cases again

**The first connection is still open.** Waiting for it does not help. One client sends both requests, and reads the second response first. Another has given up on the first, and leaves that socket alone until its retry is answered.
They send the same bytes until the second has a response, however long the gateway waits. A wait would only catch closes that are merely late, and would make every client's parallel samples take turns.

**Another gateway.** The table shows only that the second gateway cannot tell by itself. It could often ask the first, or a record that they shared. But take a first gateway that dies with its disk, just before its last write or just after it.
All that survives is the same, and one client needs the old answer and the other a new one. So shared records would narrow this case and not close it. They were [built later](#gateways-that-share-a-cache), for gateways with one cache.
At the judge, each delivery would be one more entry in its log. Promise 46 is of the same gateway.

## An independent review of the crossing close

**Broke, and fixed.** A socket that lingered kept one of its listener's files, and a full listener has only eight to spare. By reading, a buyer who acknowledged nothing could so keep a crowded gateway from accepting, for two seconds with each nine purchases.
Such sockets now have at most 1,024 files of their own. Beyond those, only a loss that shows at once opens a purchase again. `a_peer_that_acknowledges_nothing_keeps_none_of_the_listeners_files` failed before that.

**Held,** by reading. A purchase that is opened again goes only to the same user's request with the same body. A client that has read it all acknowledges that with its close.
The test of a hand-over, which now takes its path from `finish`, is as strict as before.

**The double payments that are left.** The promise check's `gateways` counted three with seed 90417. It was run again with that seed and a capture of its packets, and counted four among 1,257 purchases.
In each, the client's kernel had acknowledged the whole response before the client hung up. None was a crossing, and none is a new case.

| Purchase | It hung up after the last byte | By | Case of [the table](#what-has-no-cure) |
|---|--:|---|---|
| 168, a stream | 18 ms | A close. Its library had read it all | The first |
| 44 | 7 ms | A reset, with the response unread | The second |
| 912 | 85 ms | The same | The second |
| 293 | 143 ms | The same | The second |

Before that, 293 had given up four times on a paused gateway, and 912 had lost one to a kill. Neither paid for those.
One more, in `nemesis` with seed 90418, was of the second case too.

## Every double payment of three more runs

The outside check's `gateways` ran with a capture of its packets, on four cores.

| Build | Seed | Load | Purchases | Paid twice | The first case | The second | The gateway was wiped |
|---|--:|--:|--:|--:|--:|--:|--:|
| `7467c958`, release | 681006 | 22 | 1,493 | 70 | 1 | 5 | 64 |
| With W34's fix, optimised debug | 681006 | 160 | 1,448 | 49 | 0 | 0 | 49 |
| The same, with a kill in place of each wipe | 393142 | 171 | 1,092 | 2 | 1 | 1 | |

In the first two cases the client's kernel had acknowledged the whole response before it hung up.

**A gateway that has lost its cache is another gateway.** The scenario pauses the servers, wipes both gateways and resumes the servers, which then claim the old orders. The retries have made new ones by then. The third run shows that the kills cost nobody.
A wiped gateway has only its flags and keys, which a second gateway may share. So it gets the same bytes from a retry as from a client that wants two samples, and has asked a living twin for the first.
Nonces that followed from the body would give that client one sample twice. Records that outlive the disk would have saved most of these purchases, since their first responses were never written. [Two designs](#a-gateway-that-has-lost-its-cache) have since been tried.

None of these runs had a case that the gateway could have told. Pausing it with more purchases under way showed one, which is fixed as [W34](bug-W34-retry-overtakes.md).

## Gateways that share a cache

**Fixed.** This first design had six faults, and [another has replaced it](#one-lock-for-each-purchase). Each gateway has a folder of its own in the cache. A request with no key, for which its gateway remembers nothing, now looks in the folders beside that (`openai::sharing`).
It takes a purchase of the same user and body if no request can still get that answer from its owner:

- The owner has *offered* it, by renaming its file, because the request failed or was given up. A gateway that starts alone offers all that it finds.
- Or no gateway runs in that folder. Each holds a lock on a file beside its folder, which the kernel frees when it dies.

Taking a file is one rename, and so is withdrawing an offer, so one request wins. A purchase that is under way at a living gateway is never taken, so two samples at once are still two answers.

**Tests.** gateway `a_retry_with_no_key_pays_once_at_another_gateway_that_shares_the_cache` and `another_gateway_takes_a_purchase_that_is_under_way_only_once_its_own_has_died` fail without it.
`gateways_that_share_a_cache_never_give_two_requests_one_purchase` fails if the lock is ignored, or a lost withdrawal is. It also failed 7 runs of 20 on the first draft, in which a purchase that went away and came back
could be given out twice. `a_purchase_that_is_remembered_twice_goes_to_one_request` pins that, and both then passed 100 runs of 100.

**On real processes.** A copy of the outside check's `gateways` gave both gateways one cache, which no fault wiped, and sent each retry to either. Six more clients asked for samples of one body, and gave up at random.
That was one run each, with seed 681006. Each broke `pays-once` on those samples' claims, which the check does not know.

| | Load | Purchases | Paid twice | Samples delivered | Delivered twice |
|---|--:|--:|--:|--:|--:|
| Without it | 85 | 1,598 | 72 | 153 | 0 |
| With the first draft | 103 | 1,521 | 2 | 204 | 0 |
| With it | 194 | 1,488 | 6 | 296 | 0 |

Those eight were of clients that hung up, and were not traced.

**Cost.** A new request with no key lists the cache's `gateways/`, and every other gateway's folder in it. A failure and its retry make two renames. That was not timed.
A file on offer ends in `.free`, which an older release does not read, so a downgrade forgets those purchases. Delete the `.lock` files then, or a newer gateway beside it would take it for dead.

**Limits.** A gateway that is paused, or has not yet seen its client's close, keeps the purchase: it may be about to deliver. So does one that has just opened a purchase again after a crossing close, or that started while the last was still stopping.
A retry prefers its own gateway's purchases, and of others takes the newest, whether or not that is paid for. A file that a kill left of a delivered answer may now be given out by any of the gateways, for 90 minutes.
Only a local disk was tried. Gateways on several hosts must not share a file system whose locks are local to each.

## One lock for each purchase

**Found by** a tester of the clients, on real processes. No request had a key.

| How it showed | Seen | Test |
|---|---|---|
| A gateway that was stopping withdrew an offer for a retry, and replied 503. The next gateway at that address took the purchase for another's, and the retry paid again. The first design caused this | 5 of 5 | `a_retry_that_a_stopping_gateway_refuses` |
| A gateway that was stopping made no offers, so a retry at its twin paid again | 5 of 5 | `a_purchase_that_is_given_up_at_a_stopping_gateway` |
| A try that had got 402 or 503, and ordered nothing, made a later retry pass over the paid purchase at a twin | 8 of 8 | `a_try_that_ordered_nothing`, `a_retry_takes_up_the_purchase_that_is_paid_for_at_whichever_gateway` |
| Two gateways looked at a dead one's lock, and each took the other's look for a living gateway | 81 to 90 answers paid for, of 60 delivered | `two_gateways_take_up_all_the_purchases` |
| The next gateway gave out an answer that the last had just delivered, whose file was [still kept](bug-W42-file-gone-at-a-restart.md) | 3 of 80 clients | `the_next_gateway_gives_out_the_last_ones_answer` |
| An error was sent before its purchase was offered, so a prompt retry at a twin paid again | 5 of 240 | `a_purchase_that_has_failed_is_free_at_every_gateway` |

**Cause.** Whether a request had a purchase followed from a file's name, a folder's lock and each gateway's memory. These changed at different times, and two gateways in one folder had one lock between them.

**Fix.** A request has a purchase for as long as it holds an exclusive lock on that purchase's file (`openai::sharing`). Offers and the folders' locks are gone.

- To let go is one system call, which the kernel makes for a gateway that dies. A request that fails lets go before its error is sent. One that succeeds keeps the lock until its file has been removed.
- A request looks for free files in the other folders, with a shared lock, which cannot be mistaken for a request's. It ranks those together with its gateway's own, as in [W35](bug-W35-retry-took-an-unpaid-purchase.md).
- A new purchase that was never saved has no order, and is not remembered.
- A request waits up to three seconds for a file that is locked in its own gateway's folder, since the last gateway may be about to see a close or a lost response. It then bought its own answer, and [now gets 503](#a-testers-attack-on-the-locks).
  To share that purchase could give one answer to two requests, which is worse than to pay twice. `the_next_gateway_takes_up_a_purchase_only_once_the_last_has_let_go_of_it` pins that.

Each of these tests failed on the first design. The tester's six scripts then passed, in one run each at a load of about 200. Nobody paid twice, and none of 80 clients in a hand-over got one answer twice.

**Tests that changed.** Several tests let a gateway that they still had stand for a dead one. It would now keep its locks, so they free those as a kill does, and assert what they did before.
They are `another_gateway_takes_a_purchase_that_is_under_way` and the others that call `kill` or `free_locks_as_a_kill_does`. `a_retry_with_no_key_pays_once_at_another_gateway_that_shares_the_cache` no longer waits for an offer.

**What failed.** The first draft could remove a file before a save that had been given up made it. `gateways_that_share_a_cache_never_give_two_requests_one_purchase` showed that. The two now take turns.

**Cost.** A request with no key keeps one more file open, and makes one more rename. Every such request lists the other folders, and tries the lock of each file there that has its body.
One that finds several purchases asks the judge about them, and so gets 503 while that is away. In a hand-over, a request may wait three seconds if the last gateway is at work on the same body. None of this was timed.

A file `ADDRESS.shared` beside a folder says that its gateway locks its purchases. So gateways of the two designs take nothing from each other's folders, and a retry that passes between them pays again.
The next gateway in the same folder reads the old names. After a downgrade, delete that file, or a newer gateway beside it would take purchases that are under way.

**Limits.** A gateway that is paused, or has not yet seen its client's close, keeps the purchase, and a twin does not wait for it. That is the third case of [the table](#what-has-no-cure).
A gateway does not read its own folder again after its start. So it misses a file that the last one puts there later, which takes a thread that stalls for the whole start, or a close that crossed a write just before the stop.

## A tester's attack on the locks

**Found by** a tester, on real processes, at loads of 80 to 420. The locks had caused the first four. No request had a key.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A disk hung for 315 s, and three retries that had come at once paid again | A request now waits for the disk before it is matched | [W39](bug-W39-pause-counted-against-a-retry.md#a-disk-that-hangs) | `a_purchase_waits_for_a_request_that_came_in_time` |
| The last gateway was paused while it stopped, and a retry at the same address paid again, 5 times of 6 | After three seconds, a request passed over a locked purchase | It gets 503, and the purchase is kept | `a_retry_with_no_key_pays_once_though_the_last_gateway_is_stuck`, `the_next_gateway_takes_up_a_purchase_only_once` |
| With 1,024 files, 510 requests left 18 purchases unsaved. After a kill, 528 were paid for | Connections took half of the files, and locks the rest | There are places for at most a quarter as many requests as files. A purchase that cannot be saved for want of files gets 503 before it orders | `requests_and_connections_leave_a_quarter_of_the_files` |
| Out of files, a gateway gave out an answer that its twin had delivered, and missed a twin's purchase | Any error counted as a wiped disk, or as an empty folder | A want of files or memory gives 503, and no purchase is forgotten or removed for it | `a_gateway_that_is_out_of_files_neither_takes_up` |
| With a read-only cache, a retry at a twin paid again, and a delivered answer was given out again later | The lock needed a write and a rename. A removal that failed freed it | A file is locked read-only if need be, and where it is. One that cannot be removed stays locked, and is tried again each second | `a_purchase_whose_file_cannot_be_moved_or_removed` |
| In a rolling upgrade, two samples got one answer, 3 times of 3 | The next gateway shared its folder while the last, which locks no purchase, still served from it | It shares the folder only once the last one's `ADDRESS.lock` is free | `no_twin_takes_a_purchase_from_a_gateway_of_the_last_release` |

Each test failed with its fix turned off. The tester's six scripts were then run once each, at loads of 90 to 230. No answer was given twice. The only double payments were of retries that pass between the two designs, as above.
The script that ran a gateway out of files no longer can, so only the test covers that 503.

**Cost.** While the last gateway has a purchase, the next refuses every request of that user with that body, after three seconds each. That lasts for the 30 s of a drain, or until a paused gateway wakes or is killed.
The same holds while a twin has a purchase that it could not move or remove. A hard limit of under 4,096 files gives fewer places, to requests with a key too.

**Held.**

- 35,538 answers at one to three gateways, through 212 stops, kills and pauses. None was paid for twice or given twice, and no file was left.
- 3,794 tries of clients that gave up at random, through hand-overs, kills and pauses. Each run paid for its 12 answers. With twins and no gap before a retry, one run paid for 13, which fits a late close.
- A kill, with 200 retries at the twin as each connection broke, paid for 200 in four runs of four. The first design paid for 201 and 216.
- A full disk, and one gateway that is stopped and then upgraded.

**The tests that had changed.** The tester read them. Those that free a living gateway's locks had come to cover only a kill, which hid the second fault above. One test now keeps that gateway alive and stuck.
`free_locks_as_a_kill_does` keeps each file's date, and the test of three gateways also gives up requests in their look at other folders.

The tester also left [two leads](#a-long-try-and-a-full-backlog).

## A gateway that has lost its cache

**Tried, and not kept.** Two designs were built.

1. *The nonce follows from the body.* It is a secret hash of the body and a count. A request takes the lowest count that its gateway has not used and the judge does not show as spent. So a retry repeats an order that has not been claimed yet.
2. *The same, and a new gateway adopts recent claims.* It also takes a spent count if that was claimed after its own start, or in the five seconds before.

A copy of `gateways` paused the judge and wiped both gateways, three times. These are one run each, side by side, with seed 681006, at a load of 397.

| | Purchases with no key across a wipe | Of those, paid twice | Two gateways, asked for one sample each |
|---|--:|--:|---|
| Neither | 89 | 12 | Two answers |
| The first | 91 | 2 | **One answer, twice** |
| The second | 94 | 0 | **One answer, twice** |

With the servers paused, as the scenario itself does, eight runs told the designs apart too little, at loads of 100 to 360. The whole scenario paid twice for 6 purchases without either, and for 8 with the first, of which one was across a wipe.
Wipes in quick succession gave 8 and 8. Wipes eight seconds apart gave no such purchase in two runs without, one with the first, and none with the second. The earlier 49 to 64 did not recur, and why is not known.

**Why both fail.** They cure the retry by making two gateways with the same keys choose the same nonce. But two such gateways behind one balancer are plain use, and a client that asks each for a sample then gets one answer twice.
`two_samples_from_gateways_that_share_nothing_are_two_purchases` failed with each design. Both also add two reads of the judge to every request with no key.

No third design can do better. That test and `a_retry_with_no_key_pays_once_though_its_gateway_has_lost_its_disk`, which is expected to fail, give the second gateway the same flags, keys, log and request, and need opposite things of it.
A name in the nonce does not help. An address or a host's name may be a twin's too, as `127.0.0.1:8400` is, and a name that is surely unique must be kept somewhere, which is then a disk that was not lost. The cache can be put there.

## An attack on those mends

Nobody paid twice or got another's answer in 26,739 answers, through hand-overs, kills, pauses and a want of files. The tester found two smaller faults.

- A purchase that had gone to a twin and back was remembered twice. If two requests took one entry each, the second got 503 `stopping` for as long as the first ran, and so did every later one. An entry is now dropped if a request here has its lock.
  `a_purchase_that_is_remembered_twice_keeps_no_second_request_waiting` fails without that. `gateways_that_share_a_cache_never_give_two_requests_one_purchase` had been made to retry that 503, and no longer does.
- With more users than an eighth of its files, a gateway gave out more places than it had files for, and left some orders unsaved. A quarter of the files now bounds all places together. With more users than that, one can find none.
  `so_they_do_with_any_number_of_users_and_each_has_a_place_if_there_are_enough` fails without that.

A last tester found both cases mended, and measured the cost of the second. The shared places shrink as the users near a quarter of the files. From there on, each user has one request at a time, even at an idle gateway: so with 256 users and 1,024 files.

## A long try, and a full backlog

**Found by** the tester of the locks, the second by reading. In each, a retry with no key got a new nonce and so paid again.

| Cause | Fix | Test, which fails without it |
|---|---|---|
| A file was dated only when its try began, and a twin takes up none that is over 90 minutes old. A try can last longer, as when the judge stalls | A gateway dates the files of its purchases under way every minute | `a_twin_takes_up_a_purchase_however_long_its_try_has_taken` |
| A gateway that was out of files accepted no connection, while the five minutes of its purchases ran out | A second does not count if the gateway cannot open a file at its end | `a_purchase_waits_for_a_retry_that_its_gateway_has_no_file_to_accept` |

The first test dates a file back. The second uses up a process's files, with a connection in a real backlog. Neither was run on a whole gateway.

**Cost.** A gateway opens `/dev/null` once a second, and dates each such file once a minute.

**Limit.** A twin's 90 minutes count from the last minute in which the first gateway ran with the purchase. So a longer pause of either gateway still makes a retry at the twin pay again, as in [W39](bug-W39-pause-counted-against-a-retry.md#two-more-waits).

## Two finds of a later tester

**A twin took up a failed purchase for 30 minutes, and not 90.** After a wait of 31, both users paid twice. Such a file is dated back by an hour, which counted towards its age.
A twin now allows for that, and so may take up an abandoned purchase for 150 minutes. `a_twin_takes_up_a_purchase_that_failed_89_minutes_ago` fails without it.

**A kill can give one answer to two requests.** It must fall between a response's last write and the removal of its file. That was so in 14 of 30 aimed kills, and nine answers went out twice in 71 random ones.
The second request has the same user and body and no key, and pays nothing. There is no cure: the write and the removal cannot be one step, and to remove first made users pay twice.
`a_new_request_gets_a_new_answer_though_its_gateway_was_killed_as_the_last_went_out` is expected to fail.

## A lost cache, with the books kept

A gateway's [books](../decisions/the-books.md) are a disk that was not lost, so [they now have a copy](../runs/loosened-checks-books.md) of its unfinished purchases. A gateway that has lost both is still another gateway.
