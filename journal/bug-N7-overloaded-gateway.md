# N7: an overloaded gateway loses goodput, and closes connections unread (open)

**Found by** [measurements under overload](overload-at-a-gateway.md).

**How it shows.** At twice its capacity a gateway keeps 61 to 77% of its goodput, for a goal of 90. Out of processor time it closes new connections with no `Retry-After`. Some runs were ended before they could rule out a hang.

**State.** Those runs have not been traced or repeated, and no fix was tried.

**Test.** None. It is a rate, which means nothing on cores that other tests share. `testing/bench/overload.py` measures it.
