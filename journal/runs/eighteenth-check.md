# The eighteenth check

A model that wrote none of the product made this check, and the findings are model-labelled. It read the manual again, and added [promises 97 to 106](../../testing/blackbox/promises.md#promised-since), of which the last five have no check.
[The fault workloads](final-fault-runs.md) and [the restored tests](review-of-replaced-tests.md#tokens-beside-the-log) have their own entries.

## What the check now does

- `hung-disk` waited for a new file of the log, which tokens no longer fill. Refused proofs now fill it at the old rate. Its faults and times are unchanged.
- `hung-segments` hangs a disk in the flush of a segment, and then only its segments. Purchases must go on during each hang.
- In `rush`, 400 purchases fall due each second. The recorder keeps at most 200 in flight, and got about 150 a second on seed 1801.
- Every scenario ends by holding each gateway's list of answers against the judge's.

## The last check's changes to its scenarios

| [Mistake](seventeenth-check.md#mistakes-in-the-new-scenarios) | Lost strictness? |
|---|---|
| 1, a longer horizon | Yes: long orders never met the default cap. `full-servers` has it again, and waits a little longer than the manual's two minutes |
| 2, challenges only up to 7,000 tokens | Yes: no honest server defended a long answer. `long-game` does, at 100,000 tokens |
| 3, 5 | No |
| 4, a prompt's root in the archive | No. Only a purchase with a step proof is passed over, and the manual says that a dispute can confirm guesses |

## Findings

| Finding | Cause |
|---|---|
| While only the leader's segments hung, it kept the lead and ticked on, and purchases stopped for all 78 s | Its fitness had no fact for a stuck flush of payloads. Such a leader now hands over |
| Servers refused 12 orders until their buyers gave up | X45, before its fix |

A leader whose whole disk hung in the flush of a segment cost 12 s of purchases.

## Every run

All shared ten cores of a busy machine, four to twelve at a time, with their disks in memory. So they show nothing about power cuts.

| Commit | Seed | Scenarios | Result |
|---|---|---|---|
| `832ed8cf` | 1801 | `hung-disk`, `rush`, `former-reader`, `full-servers`, `long-game` | `listed` broke, by its own mistake: a listed price includes an ordered audit. The same records hold with that exact sum. `full-servers` filled no server, so its prompts were then made longer |
| `832ed8cf` | 1801 | `hung-segments` | The same, and **purchases stopped** |
| `cb8e3b5e` | 1801 | `combined-attack`, alone, with each role held to its memory | Held: 5,441 purchases and 10,331 games |
| `cb8e3b5e` | 1802 | `gateways`, `servers`, `chaos`, `restore`, `mirror`, `full-servers` | Held |
| `cb8e3b5e` | 1802 | `busy-backup`, `blackouts` | **`answered` broke,** for 2 and 10 purchases |
| `38ecdc72` | 424139 | `full-servers`, `calm`, `rolling`, `narrow-out`, `replace`, `gateways`, `long-game`, `hung-segments`, `brink`, `false-auditor`, `unfinished-calls`, `same-name`, `crowd`, `mirror`, `decoys`, `watchers`, `flipped-bits`, `narrow-idle`, `refills`, `stand-ins`, `absent-watcher`, `late-contradictions`, `narrow-peers`, `orphans` | Held |
| `38ecdc72` | 424139 | `one-way`, `blackouts`; `rush` | **Broke `listed`; `pays-once` and `clock-waits`** |
| `38ecdc72` | 424139 | `sdks` | No result: the SDKs were not installed |
| `c7adc80e` | 480318 | `nemesis`, `long-pauses`, `partitions`, `replicas`, `blackouts`, `deaf-leader`, `rotten-replicas`, `refills`, `relapse`, `refunding-auditor`, `slow-start`, `standby`, `dripping-server`, `move-back`, `narrow-links`, `rebooted-watchers`, `query-flood`, `narrow-failover`, `stalling-leaders`, `salvage`, `lost-with-its-standby`, `last-copy` | Held |
| `c7adc80e` | 480318 | `gateways`, `hung-segments`, `early-ends`; `rush`; `flipped-bits` | **Broke `listed`; `pays-once` and `clock-waits`; `mirrors`** |
| `c7adc80e` | 637792 | The remaining third of the set, and six again | Had not ended when this was written |

Each of the last three seeds had a third of the set, eleven scenarios at a time. Only two had the final code.

## Still open

These came after the last fix. None has been traced, or has an expected-to-fail test.

| Id | Check | What the record shows |
|---|---|---|
| K1 | `listed` | Six right answers that a false challenger had refunded were not marked `refunded` in their gateways' lists. The judge's ledger was right |
| K2 | `pays-once` | In `rush`, 8 and 5 buyers with no key hung up, retried and paid twice. The manual allows that while the first connection is open or once the response is sent, and the starved recorder cannot tell whether it was |
| K3 | `clock-waits` | In `rush`, the recorder got no reply for 11 s, while log time gained 4 s. Its own starvation could explain that |
| K4 | `mirrors` | After a salvage from one disk, a mirror stopped as `restored`. It accused nobody. The manual has that for a mirror that missed the start of an epoch |
