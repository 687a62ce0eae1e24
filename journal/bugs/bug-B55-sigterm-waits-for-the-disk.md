# B55: SIGTERM waited for a slow disk

**Found by** an independent test of the judge's durability.

**How it showed.** A follower whose flushes took 0.3 s got SIGTERM as a snapshot began, and took 67 s to end. The manual promises 30.

**Cause.** Dropping a replica waits for every job on its threads, with no deadline. The other roles had a deadline for their work, but none for dropping it, and a mirror has the same threads.

**Fix.** The signal starts a thread that ends the process at a deadline, since a kill is safe at any moment. A replica has 10 s, which is twice the longest hand-over. The other roles have their 30 s, and half a second to close.

**Rejected.** A timeout on the runtime, which may itself be what is stuck. Making each job interruptible, which does nothing for a call that hangs in the kernel.

**Cost.** After such an end, the next start is as after a kill. A thread that the kernel will not wake still keeps its process from vanishing.

**Test.** tollgate `sigterm_ends_a_replica_whose_disk_hangs`.
