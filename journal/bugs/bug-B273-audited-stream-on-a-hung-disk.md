# B273: a closed stream with an audit ran to its limit while the disk hung

**Found by** an independent check of clients' records.

**How it showed.** The gateway's flushes stopped returning, and a client closed its audited stream. It was billed all 8,000 tokens. 630d404a had this too.

**Cause.** An audited purchase saves its tokens to a file that peers can see. No wait for such a file heeded a hang-up, so no permit went out.

**Fix.** The wait for a stream's tokens always does. Tokens that come after the hang-up reach nobody, and go to the gateway's own log.

**Cost.** None.

**Test.** `a_hang_up_ends_an_audited_run_while_the_disk_hangs`.
