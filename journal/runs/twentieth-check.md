# The twentieth check

These ran on a release build of `2b908d84`, on one machine of 32 cores at loads of 120 to 150. Each had cores of its own, but builds overlapped some. Every run is listed.

| Check | Result |
|---|---|
| [The outside check](../../testing/blackbox/README.md), seed 501091, eight scenarios at a time on 16 cores | 73 of 75 held. `brink` and `blackouts` broke |
| The scripts that first showed this release's bugs, four of them as copies that their fixes called for | 71 of 72 passed |
| Requests from public bug reports, real clients, and markets | 102 of 102 passed |
| Three independent records of clients' requests under faults, with about 85 checks each | Each broke one check: [B276](../bugs/bug-B276-retry-of-an-unlogged-call.md) once, and [B278](../bugs/bug-B278-410-beside-a-choice-on-order.md) twice |
| The simulator, from seed 1800000000 | 6,000 runs, of which one broke `Pace` |
| `tollgate demo`, with an empty cache | The lie was overturned |

On `fff57c6f`, 61 scenarios had held on that seed, 13 were not run, and `long-game` broke. [Its wait was too short](loosened-checks-last-review.md) for a deadline that allows for three crashes.

Thirteen fault workloads ran with `--history` on eight cores, beside CI, after [B266's change](../bugs/bug-B266-a-replica-stops-purging-its-log.md).

| Result | Workloads |
|---|---|
| Held | `every-fault`, `accomplices`, `last-moment`, `two-faced`, `lost-server`, `orphaned`, `hostile-defence`, `every-fault-in-play`, `failover`, `long-siege`, `siege` |
| Failed on six clock readings, which is [T1](../bugs/bug-T1-clock-readings.md) | `amnesia` |
| Failed by [B299](../bugs/bug-B299-a-restarted-seat-held-its-report-and-was-lost.md) | `audited-faults` |

That build also made 30,000 fresh simulated runs, from seeds 1810000000, 1820000000, 1830000000 and 1840000000. Three broke a promise: [B301](../bugs/bug-B301-a-lie-became-final-in-a-simulated-run.md), and `Pace` on 1830000448 (5.02 s) and 1830012573 (5.3 s). The last does so at `fff57c6f` too. Neither freeze was traced.

On the fresh seeds 820592 and 204800, `chaos`, `gateways`, `early-ends`, `books-briefly`, `amnesia` and `surface` held. On the second, so did `brink`, `blackouts`, `replicas`, `late-watcher`, `late-standby`, `refunding-auditor`, `lose-two`, `minority`, `flipped-bits` and `one-way`.

## What broke

**`brink`** is [B298](../bugs/bug-B298-a-closed-stream-paid-as-one-token.md), a side effect of a fix.

**`blackouts`.** One purchase of 666 ended as given up. Its prompt had 100,030 tokens, and its only try took 47 s to begin its stream. That client closes its stream by habit, and by then the scenario's time for retries was over. The answer was claimed. Why it waited so long was not traced. Alone on eight cores, the scenario held.

**The batch of 256 calls** served none, while builds shared its cores. That is [B190](../bugs/bug-B190-lane-that-slows-down.md). On eight quieter cores the script passed, with 214 served and the rest refused as the server was full. `fff57c6f` served 225 beside it.

**Seed 1800005721** froze log time for 5.02 s, where 5 are allowed. Three replicas had been killed, two of them wiped, and the freeze ended at 20.3 s, two seconds after an election. It does so at `d9b27fb3` too. At `fff57c6f`, and after [B266's change](../bugs/bug-B266-a-replica-stops-purging-its-log.md), the seed gives other runs, which hold. It was not traced, so [B241's fix](../bugs/bug-B241-an-election-that-never-ended.md) is not ruled out.

## The tests

One run of all test programs, four at a time beside builds, used up the machine's 32,768 threads. Twelve tests failed then, and the smoke workload passed its time limit. All thirteen passed on twelve cores with nothing changed. The check of layers failed too, for two circles of imports, which are gone.

Two more failed in a whole run of CI, each because it waited for the wrong sign.

- `a_vouch_for_old_images_lets_no_removed_reader_back_in` vouched as soon as each replica's advice named `vouch`. The advice that no vouch can help, which a replica gives until it has reached its peers, names it too. My first guess was that the images were of different moments. With images of one moment, 3 runs of 24 still failed, so that change was undone. Waiting for the advice to vouch was not enough either: 36 of 36 passed, and then 3 of 72 failed. In the two that were examined, all three replicas still advised the vouch, and a second try succeeded. So a peer had missed one roll call, which has 500 ms. That it was only late was not shown. The test now repeats a vouch that is refused for that reason.
- `two_lost_replicas_are_replaced_at_new_addresses_and_one_that_wakes_is_shut_out` waited for "has been replaced" in the old process's log. The line with which it asks whether it has been replaced has those words too, and comes before any peer has turned it away. It now waits for the peer's refusal. So a replaced process that has just woken can say that it is ready, until that refusal comes.

## Leads

- A mirror's replay after a restart takes about five times the processor since [B296's second fix](../bugs/bug-B296-an-upgraded-mirror-mixed-two-histories.md): 0.7 s for 1,200 answers. It was not tried at scale.
- Since [B238's fix](../bugs/bug-B238-stated-limit-sold-for-nothing.md), six calls whose stated limits fill the context take 12 to 51 s on a short balance, where they took about 5. Some end in a 503.
- A replica that is started with the new release on an empty directory made `upgrade` say that there was nothing to upgrade, once.
- With the old disks left in place, `restore` and `wait` succeed, and roll nothing back.
- An interrupted backup left its draft behind, once.
- A keyed retry at a gateway with full books was delivered, and never listed there, once.
- Wiped replicas whose flushes took 0.4 s answered no HTTP after 70 s, once.
- By reading: a seat that gives up its backlog also reports past calls for volunteers ([fixed](../decisions/reports-with-two-times.md)), and a hung `--data` blocks a restarting server's defence ([fixed](../decisions/hung-data-directory.md)).
