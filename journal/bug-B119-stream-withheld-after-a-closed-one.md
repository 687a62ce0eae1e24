# B119: a stream is withheld after a like one that stalled and was closed (open)

**Found by** an independent test of the fix for [B113](bug-B111-to-B117-hang-ups-and-reused-keys.md), which caused it.

**How it shows.** A stream with no key is closed, and its server dies before it claims. The same request then sends nothing until another server has made the whole answer. So it cannot be ended early, and pays for all of it, once.

**Cause.** The first server may still claim the answer short, and the request can pass over it only before its first chunk.

**Not tried.** Such a request could buy anew at once, but would pay twice if the first answer were then claimed whole. It has no test yet.
