# W34: a retry with no key could overtake its client's close, and pay again

**How it showed.** 400 clients with no `Idempotency-Key` gave up on a gateway that was paused for 2 s with their purchases under way, and retried. Eight paid twice.
By a capture of the packets, six of those had closed their first connection before they sent the retry, and had been sent no byte of a response. That is none of [the cases with no cure](bug-W22-refused-and-charged.md#what-has-no-cure), and breaks promise 46.
The outside check passes over such purchases, since their gateway had a fault.

**Found by** the developer who traced [T6](bug-T6-untraced-failures.md#newer-failures), by reading and then on real processes.

**Cause.** A request held its purchase until its connection's task found that the client had gone. After a pause, or on a busy gateway, the retry could be read first. It found no unfinished purchase, and began another.
By reading, two more orders of events did the same. The first request could write its response after the close, and the retry could come before the reset had opened that purchase again.
Or an abandoned retry could be read after the live one, and begin a purchase of its own.

**Fix.** The kernel has the close before the retry, so the gateway asks it (`Tab::has_hung_up`, `openai::turns`).

- A request with no key waits for each earlier one with the same user and body whose client has hung up, until that purchase is finished for good or is free.
- A request with no key whose own client has hung up orders nothing.

Requests whose connections are open wait for nothing, so parallel samples do not take turns.

**Tests.** gateway `a_retry_with_no_key_pays_once_though_it_is_read_before_its_clients_close`, `a_request_waits_only_for_the_same_request_of_a_client_that_has_hung_up` and `a_request_that_is_read_after_its_client_has_hung_up_buys_nothing`. Each failed without the fix.

The case that showed it was run again on four cores. Each run had ten pauses, and the machine's load was 53 before the fix and 155 to 346 after it. Its script was not kept.

| Build | Seed | Overtook a close | Paid twice after a whole response had been acknowledged |
|---|--:|--:|--:|
| Before, release | 933306 | 6 | 2 |
| After, optimised debug | 933306 | 0 | 0 |
| The same | 78041 | 0 | 3 |
| The same | 170382 | 0 | 6 |

**Cost.** One more `unsafe` call, of `poll`. A request with no key hashes its body once more, and makes that call for itself and for each open connection that has, or last had, the same request. None of this was timed.
It may wait up to two seconds, while the end of the last response to the same body is unacknowledged. A client that has closed only its sending half is taken to have left, as it nearly always was before. No format changed.

**What is left.** Only Linux is asked. A client that sends part of a second request, closes only its sending half and never reads a long response holds up its user's requests with the same body, until it closes the rest.

**A tester's attack.** The case that a tester had found, with 20 double payments in 480, had none with the fix.
