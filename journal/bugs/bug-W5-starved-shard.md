# W5: a challenger who chose answers by number made a server forfeit

**How it showed.** On an overloaded judge, a shipped server's 120 even answers were challenged, and then 30 odd ones. With no fault, 44 of the 150 right answers timed out.

**Found by** the first survey's review of the guaranteed rate.

**Cause.** An advocate shared answers out among shards by their numbers. Each shard sent in its own order of deadlines, and kept 1,024 acts in the client's first-come
queue. So busy shards shared the key's guaranteed rate equally, but a deadline allows only for the moves that were demanded before it.

**Fix.** Servers, standbys and a challenger with one key have one shard. Only a crowd of challengers in one process, as in `tollgate load`, keeps several.

**Tests.** adversary `a_server_sends_its_moves_in_one_order_when_every_other_answer_is_challenged_first`, its twin for a standby, and
`a_watcher_sends_in_one_order_whatever_the_numbers_of_the_answers`. They count the order of acts, and use no timing. All three failed with the shards put back.
The siege above lost none after the fix, in one run on 4 cores and one on 8.

**Cost.** One thread keeps track of all a key's moves. That was not measured.

## An independent review

The fix held against the siege that first showed the bug in one process: 24,000 answers, every fourth challenged first, on a judge paced at 1.1 times the guarantee. None fell, where 2,243 had.
Its control lost none either.
