# The books in PostgreSQL

Current, but for [moves](books-have-one-home.md) and [lost writes](books-that-lose-writes.md). Gateways on several hosts could share no limit, and a lost disk lost the books. With `--database`, the same jobs of SQL run on PostgreSQL.

**One lock.** Each job assumes that it runs alone. There were three ways to keep that true.

| Way | For | Against |
|---|---|---|
| `SERIALIZABLE` | No lock to design | One busy key's requests all read and write the same rows, so most would be run again. That is the usual load |
| A lock for each key or user | Keys run side by side | Serial numbers, log-probabilities and pruning span all keys. Each job would need an argument that no test on SQLite checks |
| One advisory lock for the books | Jobs mean the same in both databases, so the simulator's evidence carries over | All writes take turns |

We took the last. A gateway commits all its waiting jobs in one turn, and sends statements without waiting for those that give no rows. The database must be near.

**A gateway that stands still** with the lock has its session ended by a waiter after a second. Its transaction is rolled back, and it runs the jobs again when it wakes.

**A lost reply.** Each transaction numbers itself in `commits`. After reconnecting, a gateway ends its earlier sessions and reads its number under the lock. So a write takes effect once. A number under the last that was flushed means that the database has gone back, and the gateway stops: it would otherwise pass limits and send samples twice. A gateway that starts later cannot know.

**One schema.** The tables and triggers are written for SQLite and respelt, so the two cannot drift. `random_jobs_give_the_same_results_in_both_databases` holds them together. Leases use the database's clock, since hosts' clocks differ.

**Balances are now held in the books.** Each process shared a balance only among its own requests, so two gateways each bought some choices of two requests, and both failed. A request now joins a line in the books, and waits for those before it unless the balance covers all. A lone purchase skips that while the line holds under 1/256 of the balance, which keeps two writes off the usual request.

**A paused gateway's holds lapse,** and it used to record its choices one by one on waking. Now a choice is refused if its hold has lapsed, and the first order keeps its siblings' holds for 90 s, by when it has expired. [A later entry](../bugs/bug-small-faults-of-the-gateway.md#choices-that-were-paid-for-in-vain) closes the gaps that this left.

**Checked** by the promise check's `shared-database`: three gateways behind nginx, with a kill, three pauses, three lost disks, a restart and two crashes of the database, and two cuts. Seed 8 held over 541 purchases, on a debug build and an overloaded machine. At first it excused any second payment for an answer that was claimed before its try ended. It now reads from nginx's log which gateway had each try, and whether a byte came back. Seed 52941 held that way over 1,243 purchases. Bytes that nginx leaves unread as it closes are in no log, so a starved nginx can fail the check falsely. The books' throughput on PostgreSQL has not been measured.
