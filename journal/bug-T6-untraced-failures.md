# T6: failures that were never traced

Open. These are the old failures that could have been lost data, a wrong answer or a hang. None left a history, so none can be traced now; each can only be repeated. None showed an acknowledged act that was lost.

| Failure | Does a fixed bug explain it? | To repeat it |
|---|---|---|
| In six of 13 starved runs [a server forfeited right answers](fault-runs-with-mirrors.md#the-twelve-forfeits) | Probably [T2](bug-T2-unfinished-purchases.md). A starved run on the old driver reported such forfeits, and by its history they were lies. [T3](bug-T3-one-connection.md) also cost starved servers right answers. See the repeat below | `taskset -c 0,1 tollgate load workloads/peak-faults.json --history h.jsonl`, on a busy host |
| Twelve forfeits of a starved watcher with 50 keys | No. It is outside the promise, which needs the floor speed for each key. [W13](bug-W13-two-keys.md) has the keys take turns only up to 16. With one key in each process, 8 starved runs had none, against 11 of 30. Not repeated since | The same workload, with the watchers' process held to 0.3 of a core by `SIGSTOP` and `SIGCONT` |
| Lies that became final in those runs | In part. The watchers could not check everything inside the window, which no fix changes. Restarts also repeated their checks, which was [W15](bug-W15-skipped-lies.md) | As above |
| Simulated forfeits at seeds 910001283, 910004211 and 910012251 | Yes, [W13](bug-W13-two-keys.md), for the last: it fails with that fix taken out. The other two had the same watcher with two keys, and other changes have since altered their runs | `tollgate sim --seed 910012251 --runs 1` |
| [The clock moved once](bonded-parties-first.md) in the test of too many parties | Unknown. Two causes were closed at the time. If it was real, deadlines ran against a party that was kept out | judge `of_too_many_parties`, many times on a starved machine |
| [17 purchases were rejected](replays-on-all-cores.md) in `7b-storm.json` | It needs no bug. Every contested answer there is a lie, and a purchase counts as rejected if its answer falls before delivery. `load` fails a run in which a right one is rejected, and that run failed only on the clock's readings | That workload on `smollm2`, with `--cache-mib 360` |
| Starved runs that [missed their limits](mirrors.md) with purchases unfinished | No bug is known. They ran at load averages near 100, and were cut off while the judge still took claims. A purchase that hangs was not ruled out | `market.json` on a busy host, with a longer `limit_s` |
| After a power cut at full rate, some of the fleet [kept losing their replica](../docs/benchmarks.md) | Perhaps [W4](bug-W4-slow-reads.md), in which a client gave up slow work and asked again. That is a guess, since the run was never checked | `fleet.json` on separate machines, with `--history` |
| [Elections with no fault](open-disputes.md), three times | No. They came under overload, and an election costs only time | `cargo bench -p tollgate-judge -- games 120000` |

## One repeat

`peak-faults.json` ran once on two cores, at a load average of 140 to 230. It was stopped at 348 s, before its own limit and its final reads, so `check` could not judge it. Its history was read by hand.
All 8,000 contested answers had settled. None of the 40,971 right answers that had settled was overturned, and 6,399 of the 6,400 lies were.

The other was an `output` lie, and became final. Its buyer had got the very tokens that were claimed. That is what happens when the false stream never arrives and [nothing is wrong](bug-T2-unfinished-purchases.md),
but the run ended before the driver could show the claim to be right. Starved servers also failed to serve 551 purchases.

There is no test, since none of these can be made to happen at will.
