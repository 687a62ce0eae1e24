# B28: a watcher that was restarted on empty and old disks lost its seat (open)

**Found by** the black-box check, once, on a busy host: `testing/blackbox/run.py --scenario crowd --seed 501091`.

**Cause.** Not traced. The scenario gives an allowance of 5 s, and restarts the only watcher four times. Slow starts could use that up, but nothing has shown that they did.

**Tried.** One more run of that seed, after the fix of [B20](bug-B20-a-watcher-that-is-admitted-late.md), at a load of 284 on 32 cores. The watcher kept its seat and lost no game. That run broke another check, `answered`: five batches got no reply. That was not traced either, and no run on a quiet host was made.

A third run of that seed, at a load of 187, kept every promise. Each start took under half a second, and the watcher ended with its whole allowance. Reading its start and its seat found no cause.

**Test.** None, since it could not be staged.
