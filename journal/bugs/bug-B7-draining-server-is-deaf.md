# B7: after SIGTERM, a server billed the whole limit

**Found by** an independent check of clients' records under faults.

**How it showed.** Once a server had had SIGTERM, an answer whose stop string ended at token 1,500 was billed for 5,000. So was a stream that was closed at its start.

**Cause.** The server closed its port and sent GOAWAY, and then finished its sales. `Shorten` is a call of its own, so it never got in.

**Fix.** A stop string [needs no second call](bug-B8-stall-at-a-stop-string.md). For hang-ups and last credits, the port stays open until the last sale is over, and only new
sales are declined. A retry can also still join its sale.

I rejected sending the permit on the sale's own stream. That stream is gone when a link breaks, while the run goes on, so the call would be needed as well.

**Cost.** A successor cannot take the same port until the old process has drained, which takes at most 30 s.

**Test.** tollgate `a_closed_stream_ends_its_run_at_a_server_that_is_draining`.
