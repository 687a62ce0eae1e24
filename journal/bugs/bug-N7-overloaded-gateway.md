# N7: an overloaded gateway loses goodput, and closes connections unread (open)

**Found by** [measurements under overload](../decisions/overload-at-a-gateway.md).

**How it shows.** At twice its capacity a gateway keeps [45 to 49%](../decisions/first-token-flushes.md#the-overload) of its goodput, for a goal of 90. Earlier builds kept 61 to 77%, in other runs. Out of processor time it closes new connections with no `Retry-After`. Some runs were ended before they could rule out a hang.

**Cause** of the closes. A full port evicts its oldest waiting stranger, and a connection is a stranger's until its first request has been read.

**Fix** of those. A connection that is evicted unread is sent a 503 with `Retry-After: 5` as it closes. I rejected leaving new connections in the kernel's backlog, since a flood of idle ones would then keep everyone out.

**What stays open.** Under TLS nothing can be sent before the handshake. A connection that is evicted between requests is just closed.

**There was no hang.** A release build of `ff74af77` ran the benchmark once on nine quiet cores. It took 142 s, and the doubtful runs had been ended at 110 and 130 s.
No try took over 2.6 s. The last call ended 67 s after the load did, since clients sleep through two `Retry-After`s. All 50,965 refusals were 503s with that header, no try broke, and the judge had exactly the 58,997 answers that were delivered.

**The goodput was 68% of the best.** An answer took 2.2 ms of the gateway's core in the overload, against 1.6. Only cheaper refusals can mend that.

**The benchmark passed falsely** if it measured too low a best, and so offered too little. It now measures again afterwards, and by the gateway's processor time, and fails if either shows a tenth more.

**Test.** listener `a_connection_that_is_evicted_before_its_first_turn_is_told_when_to_come_back`. The goodput is a rate, which means nothing on cores that other tests share. `testing/bench/overload.py` measures it, and fails.

Expected to fail: listener `a_connection_that_is_evicted_between_requests_is_told_when_to_come_back`, and `tls::a_connection_that_is_evicted_before_its_first_turn_is_told_when_to_come_back`, whose handshake is over when it is evicted.
