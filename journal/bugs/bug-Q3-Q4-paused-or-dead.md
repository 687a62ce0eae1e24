# Q3 and Q4: a gateway that is paused for long counts as dead (open)

**Found by** an outside test and a review. [Their first entry](bug-small-faults-of-the-gateway.md#what-has-no-fix) says that nothing tells a paused gateway from a dead one.

| Id | How it shows | Expected to fail |
|---|---|---|
| Q3 | A gateway dies, or stands still for over 30 s, between marking an answer as sent and its first byte. The retry of a call with no key pays again | `a_marked_retry_pays_once_though_a_peer_stands_still_for_minutes_before_its_first_byte` |
| Q4 | A gateway stands still for over 90 s between two choices' orders. Another request takes the second's credits, and the first stays paid for | `a_gateway_that_stands_still_for_minutes_after_one_order_can_make_the_others` |

[F35's fix](bug-F35-keyless-call-pays-twice.md) gave every retry those 30 s, where one with no retry count had 4.

**That first entry is wrong about a pause.** A paused process keeps its file locks and its session with PostgreSQL, and a dead one loses them. [The patch beside this file](bug-Q3-Q4-paused-or-dead.patch) asks that through `Sql::is_running`. It keeps a marked answer in doubt, and an owed hold alive, for up to 15 minutes while their gateway runs. It has tests for both databases. **It has not been compiled or run,** for want of time. With it, the API's reference must lose its words on a pause.

To wait that long with no such sign was rejected. PostgreSQL's gateways have no address by which a successor could end the wait, so each kill would refuse one client for 15 minutes.

**A kill has no fix that I can find.** The mark and the first byte go to two systems, so one must come first. If the byte does, a kill between them gives one sample to two calls. If the mark does, the books are the same whether or not the byte followed.
