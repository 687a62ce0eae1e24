# The shipped roles under a workload

Current.

**Decision.** With `--shipped`, each server, standby and watcher of a workload is a share of one party. Its process parses the role's own command line and calls the
role's own start-up code, with a few hooks. Users buy through `tollgate gateway` processes. There is no second harness: the driver, the plan, the faults, the history and
the report are those of every other workload.

Shares hid what real parties cost. One process with 4,000 identities has one connection, one feed and full batches.

## Options

| Option | Why not, or why |
|---|---|
| Start plain `tollgate server`, and read its metrics | No history of batches and feeds, so most of `check` would have no cases. Watchers would challenge at once, so there would be no storm |
| A recording proxy before each role | It would have to end TLS and forge tickets, and would double the connections |
| A flag on each role that names a driver | Test machinery on every operator's command line |
| **Hooks in the start-up code** | `tollgate cheater` already had one. There are six, and each does nothing by default |

The gateway needs none, since a user sees all that matters in the response. That now has the output's tokens, and the gateway honours `ignore_eos`. A storm's purchases carry an
`Idempotency-Key`, so that their ids can be foreseen. Ordinary ones carry none, as an SDK's do.

## What the runs showed

All figures are measured, on virtual machines whose traffic goes through tunnels on their own cores. Each of the first four is one run.
[The final figures](../runs/benchmarks.md#4000-servers-on-separate-machines) are in the benchmarks.

| Run | Result | Cause | Change |
|---|---|---|---|
| 400 servers, 200 watchers, five connections each | 550 purchases a second | Packets. A replica got 0.8 of its two cores, and the tunnels the rest | [One connection for each party](idle-parties.md) |
| 4,000 servers | Half were ready after 200 s. One follower accepted 751,000 connections and finished 1,464 handshakes | Every handshake took turns with all the others, and ended after its caller had given up | Eight begin in each round of the runtime. A caller that has hung up, or waited 1 s, gets no cryptography. Clients call less often the longer they are out |
| The same | Ready in 22 s, but 400 purchases a second. Queries took up to 3 s, and batches a tenth of that | Four queries ran at a time, and a freed place was taken up only in the next round of a busy thread | A sale asks one small query, not two, and that weighs 1/32 of a page. Crowds of readers rest up to 6 ms between rounds. Feeds of claims wait up to 100 ms |
| The same | About 2,000 a second | The feed: 25 to 45 MB/s from each follower | [Events are encoded once](idle-parties.md), which gave no gain that could be seen here |

The changes of the third row were made together, so their shares of the gain are not known.

## What still misses, and why

- **The feed's bytes.** Every watcher is sent every claim's tokens, and every dissection, whether or not it checks that answer or has challenged it. A replica sent at most about 45 MB/s.
  By arithmetic, a storm's dissections come to some 35 MB for each watcher. That is 7 GB for 200, or 40 s, and for 50 it is about the 6 s that were measured. Making followers
  of challengers took moves off the leader, but no bytes off the feed, so the storm with nothing shared is no faster than its earlier 5.9 s.
- **Overload feeds itself.** Before a power cut or a storm the judge served 1,500 to 2,500 purchases a second. With 4,000 requests waiting afterwards it served 300 to 1,500. Servers give up
  on queries after 3 s, buyers retry, and clients that doubt their follower dial others: each follower had up to 1,900 connections for 1,050 parties. Which counts most was not measured.
- **Idle.** In the fourth run the leader exchanged 1,100 messages a second with its followers for ticks alone, and a follower's thread for parties took 0.06 of a core. So the
  parties are no longer most of it. A monitor that scrapes every party every few seconds makes each read its account, which gave 0.42 of a core.
- **A crowd unseats honest servers**, since seats change hands at a steady rate and a server with no dispute has no better claim than an idle stake.

## Wrong guesses

- That linearizable reads would be bound by the leader's heartbeats. They were bound by a semaphore of four.
- That 0.42 of a core was the cost of idle parties. Part was the harness, which read each role's metrics to count its replays.

## Smaller things

- Under a horizon, other keys file the backlog, so it takes none of the servers' room. Watchers in a share declare what a shipped one would.
- `siege-lost.json` missed its limit at the floor speed. A standby takes over only at a deadline, and `load` kept servers at that speed wherever there was no horizon, though a shipped server opens
  at a quarter of what it measures. A server with a standby now does the same in `load`. That did little: in one run on a busy machine the siege was settled at 410 s, against 471 before. The run was stopped at 495 s, with its last windows still open. So the speed is not the main cause. The time that deadlines allow for delivering 60,000 games' dissections may be, but that was not measured. It [has since passed](standbys.md#what-was-measured).
- `check` holds collateral against the terms and against each server's account. It does not work out the fees, so it knows only the least that collateral can be.
- A share's last notes are waived only if it has a standby and had been silent for 5 s when the run ended.

## Run again, with audiences

At `857e098`, three runs of `fleet.json` all ended within their limit and kept every promise. The storm's p99 fell from 85 to 112 s to 23 to 35, and the storm with nothing shared from about 6.6 s to 3.6.
The machines were newer too, so not all of that is ours. In turns on the same machines, the latter storm takes 0.61 of `81b9cd0`'s time. [The benchmarks](../runs/benchmarks.md#4000-servers-on-separate-machines) have the figures.

- **The claims' tokens are now the feed's bytes.** Before the storm began, a follower was already sending about 42 MB/s, in one sample of 5 s. That is what it could send at most in the earlier runs. By arithmetic it is every claim going to each of its 50 watchers.
  So the storm finds no room. Its games then stand still and become public (reasoned), and the earlier costs return.
- **Overload still feeds itself.** In the first run about 900 purchases a second were served for half a minute after the last verdict, though 2,300 had been before.
- **Idle** is 0.16 to 0.22 of a core, with no change to the ticks. A leader with only a handful of parties took about as much. The log has some 45 ticks a second, each flushed by all five.
  Ticking less often would change how fast an outage stops the clock, so it was left.
- **A gateway still reads all offers again**, every 16 s in this market. That is 250 offers a second in any large market, and was left too.
- **A crowd** now stops log time for as long as it stays and 12 s more. Sales go on meanwhile. It still unseats honest servers, at about 35 a second.
