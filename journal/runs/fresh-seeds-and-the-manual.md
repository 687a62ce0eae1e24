# 21,300 fresh runs, the outside cases, and the manual

A model made these runs, and the findings are model-labelled. Nothing was lost, and no answer was wrong. Log time stood still for too long in two simulated runs. The machine's load was 50 to 250 on 32 cores.

## The simulator

The goal was 30,000 runs, and there was not the processor time for it. Batches began at seeds from 2,710,000,000 to 2,711,060,000, in release builds.

| Build | Kind | Runs | Violations |
|---|---|--:|--:|
| `5c40275c` | As the seed decides | 12,000 | 1 |
| | `retries`, with 200 keyless calls in each | 5,000 | 0 |
| | `tokens`, `restores`, `salvages`, `vouches`, `leaders` and `clock`, 200 of each | 1,200 | 0 |
| | `crowd` | 200 | 1 |
| A draft with the judge, rules, client and simulator of `5ba89c25` | As the seed decides | 2,500 | 0 |
| | `reads` and `finality`, 200 of each | 400 | 0 |

Both violations are of `Pace`, and both repeat at `5ba89c25`. A run ends at its violation, so neither freeze's whole length is known.

### Two snapshots with no witness

`tollgate sim --seed 2710020216 --runs 1` gains under a second of log time in over 5 s. It is the fourth case of [S1](../bugs/bug-S1-freezes-after-stalls.md), whose fix left that case at 4,460 ms.

| Seconds | |
|--:|---|
| 11.70 | Replica 2 leads. Replica 1 is paused, and 3 is restarting. Replicas 0 and 4 have been cut off, and need a snapshot |
| 11.83 | Both begin to receive it |
| 12.02 | Replica 3 has started. It holds the snapshot's entry, but has not rejoined |
| 13.83 | Both refuse the snapshot, since no holder of its entry has given a hash |
| 15.12 | The next one arrives, a second after the leader fetched it |
| 16.12 | Both install it, and replica 3 then rejoins |

It is open. It has no test, since any change to the judge's timing would move a seed that misses by so little.

### A crowd

`tollgate sim --seed 2710280001 --runs 1 --kind crowd` gains under a second in 12,380 ms, of which the check excuses 7,360. Three replicas are away at once, and one of them leads at 66.4 s. From 68.6 s it gives `parties_absent` as the reason for its pause. Every answer is settled.
That has the shape of [X44](../bugs/bug-X44-clock-waits-for-a-crowd-that-left.md). Which keys it waited for was not traced.

## Outside cases

These scripts are not in the repository. They ran on `5c40275c`, with development builds of `630d404a` and `4071d756` as the old programs.

| Scripts | Result |
|---|---|
| Faults of a whole market, with an upgrade from `4071d756` | 9 of 9. The lost response was given a seed |
| Requests from other servers' bug reports | 33 of 33 |
| Jobs of real SDKs and frameworks | 58 passed. The two for `guidellm` were not run |
| Known bugs | 86 of 93 at the first run. Their rig was first given the outside check's new `Bisection` |

| The other seven | Why | Second run |
|---|---|---|
| Three run `operator wait` after a restore or a salvage | The market is now closed until it is reopened | Passed with `--reopen` |
| Two read the payer's balance with a limited key | Such a key now sees its own limit | Passed with a second key |
| One retries at a gateway that shares only a cache: 1,171 of 1,200 paid twice | Gateways now share retries by their books | With one `--data`, 0 of 1,200 |
| A batch of short prompts stopped a server for over 10 s | **A real fault,** part of [N9](../bugs/bug-N9-orders-kept-out.md) | Unchanged, it passed: 4,712 sales, and a pause of 1 s. The server still logged that it was not selling |

Each of the three changes has its upgrade step in [CHANGELOG.md](../../CHANGELOG.md).

## The manual

The package of `5c40275c` was unpacked outside the checkout, and five replicas on loopback sold `smollm2`. Each party had only `cluster.toml` and its own key.

| As | Steps |
|---|---|
| A buyer | A gateway, a chat, an audit, a proof, `verify`, usage, a customer's key, a backup of the books |
| A seller | An offer, stake, a transfer, a redemption, `--retire`, and `unstake --all` once all 501 answers were final |
| An operator | The founding, issuers, a file of issues, a backup, a replaced replica, a salvage, a restore, reopening, and a mirror |

No step was blocked. Three things were mended:

- A restore's `operator wait`, and a plain `operator reopen`, fail while the market is closed. The steps did not say so.
- `operator status` passes for a closed market, where the manual said that it fails unless the judge serves.
- The installed manual linked to `nginx.conf` and to the examples, which the package lacked. Its links into the source, the tests and the journal still need a checkout.

systemd, an install from a git URL, and an upgrade of five hosts by hand were not tried.

**Length.** `docs/` has 26,300 words, against a goal of 22,000. Comparing every pair of sentences by their words found four repeats worth cutting, of about 40 words in all. Most other matches were a guide's summary of the reference. The references of the API and the protocol have 11,800 words, so the goal would take dropping facts.
