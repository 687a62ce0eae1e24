# B99: a gateway's refusals wait for its disk (open)

**Found by** an outside check of a market, which `630d404a` passes.

**How it shows.** The check pauses the only server under a purchase, and meanwhile sends 3,200 bad requests in turn, each on a new connection. The purchase then gets a 503.

**Cause.** Those 400s take 8.4 to 8.8 s, where they took 2.7 to 2.9. Both releases give up on a server that is paused for 7 s, and neither at 4 s.
With the market's files in memory they take 2.7 s, and the check passes. So each refusal now waits about 2 ms for the disk. Which write that is has not been traced, and no fix has been tried.

**Wrong guesses.** I first suspected the server's new memory budget, and then the gateway's new checks on idle servers. A plain pause with no requests ruled both out.

It has no test yet.
