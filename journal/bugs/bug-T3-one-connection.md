# T3: `tollgate load` made its own honest servers forfeit

**How it showed.** Four honest servers of one storm lost 145 of 160 right answers, on a judge with one core and a mob on 30 connections. With the mob on 10 they lost none.
In another workload seven right answers of cheaters fell.

**Found by** the first survey's review of the guaranteed rate.

**Cause.** The judge guarantees its rate to the owner of a connection. A share's servers had one connection between them, and a cheater's `garbage` went through it too.

**Fix.** Each server of a storm, and each standby, has its own client. A server's garbage goes through a client with no ticket. No check was changed.

**Tests.** load `each_server_of_a_storm_and_each_standby_has_a_connection_of_its_own`; adversary `a_cheater_with_a_drain_sends_no_garbage_on_the_connection_of_its_defence`,
which failed without the fix. The four servers then lost none, in one run with 30 connections and one with 10. The other workload kept every promise, in one run on 8 cores.
With a planted fault, a defence that never sends its moves on every sixteenth answer, `load` failed the four servers' run for honest forfeits.

**Cost.** More connections and guarantees, so an overloaded judge's clock runs slower in such workloads. A server's garbage waits as a stranger's does.

**What is left.** The ordinary servers of a share still have one connection, and so have its watchers.

## An independent review

No check or limit changed, so a forfeit fails a run as it did. But the workloads ask less in one way: a server's garbage no longer arrives on a bonded party's connection, though a mob's still does.
This is from reading. The planted fault was not planted again.
