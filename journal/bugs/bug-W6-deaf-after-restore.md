# W6: a party that ran through a restore was deaf, and said that it was ready

**How it showed.** After a restore, a server that had stayed up lost four right answers of four by timeout. A watcher that had stayed up let a lie become final.

**Found by** the first survey's reviews of the operator's tools and of the honest parties, and its reading of the project's own records.

**Cause.** The feed's cursor and the client's clock were ahead of the restored log, and nothing looked at the epoch. A watcher's bookmark also outlived the numbers that it counted.

**Fix.** A client belongs to one epoch (`client::epoch`). A replica in another is of no use to it, and its time is ignored. Once two replicas name a leader in a later epoch, or three in an
earlier one, the client has left the old one. So one lying replica cannot cause that.

A server, a standby, a watcher or a gateway then sends nothing more, since a queued challenge would name another answer. It replaces its process with a new one of the same id and
arguments, so it needs no supervisor. Clearing each cache in place was the alternative, but a start already rebuilds the games, the stake, the seat and the offer. Any other client goes on:
its clock goes back, and its feeds tell of a gap. The bookmark is [sealed with its epoch](bug-W15-skipped-lies.md).

**Tests.** tollgate `parties_that_run_through_a_restore`, with a server, a watcher and a gateway; the client's `epochs.rs`. A standby makes the same call, and has no test of its own.
Both scripts that showed the bug now pass.

**Cost.** A restart of each role for each new epoch, in which a gateway drops its open requests.
A party whose very first replica lies about the epoch starts once more, when three others contradict it.

## An independent review

- **Held.** A standby, a server, a watcher and a gateway ran through three restores in a row, with the program's file replaced before the second. Each started again once for each restore, was ready within
  4 s, and an answer was bought each time. Open files did not pile up. With its file replaced, a role logs an error, goes on as the old program, and is called `exe` in the list of processes.
- **Broke: `verify --challenge` kept an answer's number through a restore.** It reported the status of another answer as that of its lie. It now keeps to its epoch, and looks the answer up again by its id, which also takes up
  a game that the backup holds. Test: tollgate `a_challenger_does_not_take_the_answer`.
- **Broke: a party that reached only one replica never learnt of the restore,** against promise 29. One replica's word is now enough once no other has named a leader in the old epoch for a response window.
  So a lying replica can make a party that is cut off from all the others start again. Test: client `a_client_that_reaches_only_one_replica`.
- The test's backup is tried again because the command gives up when there is no leader. That comes before the fault, and checks no less.

## A second review

Short elections do not add up to let one lying replica begin an epoch: `short_elections_do_not_add_up`. One that leaves the other four without a leader for a whole response window does,
though the party reaches them all. That costs the party a restart while the judge has no leader, and another when three replicas contradict the liar. It was left so.
The change to `verify` was only read.
