# W6: a party that ran through a restore was deaf, and said that it was ready

**How it showed.** After a restore, a server that had stayed up lost four right answers of four by timeout. A watcher that had stayed up let a lie become final.

**Cause.** The feed's cursor and the client's clock were ahead of the restored log, and nothing looked at the epoch. A watcher's bookmark also outlived the numbers that it counted.

**Fix.** A client belongs to one epoch (`client::epoch`). A replica in another is of no use to it, and its time is ignored. Once two replicas name a leader in a later epoch, or three in an
earlier one, the client has left the old one. So one lying replica cannot cause that.

A server, a standby, a watcher or a gateway then sends nothing more, since a queued challenge would name another answer. It replaces its process with a new one of the same id and
arguments, so it needs no supervisor. Clearing each cache in place was the alternative, but a start already rebuilds the games, the stake, the seat and the offer. Any other client goes on:
its clock goes back, and its feeds tell of a gap. The bookmark is [sealed with its epoch](bug-W15-skipped-lies.md).

**Tests.** tollgate `parties_that_run_through_a_restore`, with a server, a watcher and a gateway; the client's `epochs.rs`. A standby makes the same call, and has no test of its own.
Both scripts that showed the bug now pass.

**Cost.** A restart of each role for each new epoch, in which a gateway drops its open requests. A party that reaches only one replica stays unready after a restore until it reaches two.
A party whose very first replica lies about the epoch starts once more, when three others contradict it.
