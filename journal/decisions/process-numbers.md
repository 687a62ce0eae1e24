# Processes get their numbers from the log

Current.

## The problem

A key may have two processes at once, and the judge could not tell them apart. Two bugs had that one cause.

- [W53](../bugs/bug-W53-standby-dropped.md): an old server named again the standby that its successor had dropped.
- [X19](../bugs/bug-X19-silence-outlasts-a-goodbye.md): log time waited for parties that had fallen silent at one replica, and left by another.

## The choice

`Process { number, is_running }` takes the next number for a key, or says that a process has stopped. An account keeps two numbers: the newest, and the highest that has stopped.
Servers, standbys and watchers take one, and the client names it on each connection with the call `Introduce`.

**The standby.** The newest process keeps its own named, even if that is none. An older one names its own only once the newest has stopped, or has left the listing uncontested for 30 s.
If the newest was only paused, it undoes that at its next look. This replaces the rule that any process with a standby names it again.

**Presence.** A replica notes which process held a party's silent connections, if they all named the same one. It forgets the absence once its own state says that this process has stopped.
X19's entry expected replicas to save goodbyes and pass them from leader to leader. The log does both, so no message between replicas changed.

| Option | Why it lost |
|---|---|
| Use the process's number as the version of `NameStandby` | It needs no new row. But a stand-in with no standby would drop the first server's for good, which can cost right answers |
| Excuse a key once it has no running process | One crash leaves a process running for ever. And one that starts in an outage has no number yet, so the clock would not wait for it |
| Put the number in the ticket | A process needs a connection before it can have a number |

Those three were reasoned, and not built.

## What went wrong

A watcher first took its number as its start ended. On the test's slow link that put its first challenge a round trip later: six for five. It now waits for one response window first.

## Limits

Each errs toward waiting. A process that is killed, that has no number yet, or that cannot reach the judge within a second says no goodbye. Nor does an older one count once a newer has stopped.
Gateways take no number, since the clock does not count them among the bonded. A server starts to sell two round trips later. The simulator's parties take no numbers.

Tests: adversary `a_standby_that_a_server_has_dropped_stays_dropped`; judge `a_market_settles_though_its_parties_fell_silent_at_one_replica_and_left_by_another` and `log_time_goes_on_once_processes_that_fell_silent_have_stopped`.
