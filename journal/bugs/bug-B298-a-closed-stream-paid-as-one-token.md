# B298: a closed stream whose server is cut off is paid for as one token

**Found by** the promise check's scenario `brink`, on seed 501091.

**How it showed.** Servers were cut off or paused. A stream was closed after some tokens, and sent again. Its claim had one token, and so lacked text that had been delivered. That breaks promise 74, in 1 of that run's 401 cases.

**Cause.** [B237's fix](bug-B237-closed-stream-paid-whole-twice.md) uses the old nonce up with an order for one token. The server that made the delivered tokens is not paid, as after any failover.

**Fixed.** The request that repeated the stream did the closing, perhaps at a peer that did not know the delivered length. Now the try that sees the hang-up does it. If its server's link breaks, or the server has not confirmed the permit in 2 s, it orders the delivered length under the same nonce, from any server. The judge takes one claim for a nonce, so the first server can no longer claim the whole answer.

Keeping the length in a note for peers would also have worked. But a later request no longer takes up a sampled stream that was closed, so nobody would have closed it.

**Cost.** A closed stream whose server has died is paid for as far as it was delivered, where it was free unless it was sent again. If no server can be reached within the purchase's second of retries, the first server can still claim the whole answer, once.

**Tests.** gateway `a_closed_stream_whose_server_is_cut_off_is_paid_for_as_far_as_it_was_delivered`, and the simulator's `a_closed_stream_whose_server_dies_is_bought_from_the_next_at_its_delivered_length`.
