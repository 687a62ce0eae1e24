# B298: a closed stream whose server is cut off is paid for as one token (open)

**Found by** the promise check's scenario `brink`, on seed 501091.

**How it showed.** Servers were cut off or paused. A stream was closed after some tokens, and sent again. Its claim had one token, and so lacked text that had been delivered. That breaks promise 74, in 1 of that run's 401 cases.

**Cause.** [B237's fix](bug-B237-closed-stream-paid-whole-twice.md) uses the old nonce up with an order for one token. The server that made the delivered tokens is not paid, as after any failover.

**Why that fix stays.** Without it the buyer can pay for the whole answer twice. The check is unchanged, so any scenario that cuts a server off can now break it.

**Not tried.** Ordering as many tokens as were delivered. The note of the close would have to keep that count for peers.

**Test.** gateway `a_closed_stream_whose_server_is_cut_off_is_paid_for_as_far_as_it_was_made` is expected to fail.
