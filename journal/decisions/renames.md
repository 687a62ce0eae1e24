# Renaming the code, and where its parts went

Current.

## The problem

A reader who knew Raft, rollups and inference could not guess what `soundings`, `abdication`, `door`, `Court` or `Docket` were. The judge was forty modules side by side. "Bisection" appeared nowhere.
The shipped binary held the simulator and Tokio's `test-util`, and a mirror linked the whole replica in order to apply a log.

## The options

| Option | What it would do | Why not, or why |
|---|---|---|
| Rename the types only | 60 names | Every variable, test name and comment would keep the old word, so each thing would have two names. `act` alone stood 1,448 times in lower case and 1,068 times as a type |
| An editor's rename, symbol by symbol | Exact | It leaves comments and file names, and cannot be applied again to a branch |
| **A script over tokens** | Words in identifiers, comments and file names, by crate; no string literal but a format's arguments | Chosen. It is `scripts/renames.py` in the commit "Add a script that renames and moves the code", and the next commit is its output |

The script adds `#[serde(rename)]` where a serialized field changes, and refuses to change a flag. It carries each planted bug over by planting it, renaming both versions of the file, and taking the difference again.

## How we knew that nothing changed

The simulator's digest hashed `Debug` text, so any rename changed it. It now hashes only the times and numbers of a run's account. With that, 20 seeds of each of the 11 kinds gave the same digests before and after.

## Wrong guesses

- **"The script cannot touch a public name."** It renamed the field `acts` in the macro that names metrics, which would have turned `tollgate_judge_acts_total` into another metric. We had listed that trap, and guarded `moot_acts` beside it. Three tests of the judge failed on it. The digest could not show it.
- **"`contradiction` can become `equivocation` everywhere."** Macros pair variants with protobuf's names, and users read the word in JSON. Only the type of the evidence is `Equivocation`.
- **"`Luck` and `Dice` can both be `Rng`."** One wraps the other. The simulator's is `SharedRng`.
- **"The judge's folders can be layers."** They cannot: calls between peers pass the stall guard, and recovery uses those calls. So the test for circles is on files, and each folder has a list of what it must not know.

## The table

| Was | Is |
|---|---|
| Crates `advocate`, `story`, `node`, `cluster`, `catalog`, `steering`, `check` | `player-runtime`, `evidence`, `service`, `devnet`, `model-import`, `constraints`, `testing/history-check` |
| `promise-check/`, `workloads/`, `bench/`, `fuzz/` | `testing/blackbox/`, and the others under `testing/` |
| Act, `Done`, `Lane`, duty | Transaction, `Effect`, `TrafficClass`, pending move |
| Course, spot, `Story`, `Settings`, `Terms` | Bisection, subgame, `GameHistory`, `GameParams`, `Economics` |
| `Piece`, `Excerpt`, `Contradiction` | `ClaimPart`, `SignedTokens`, `Equivocation` |
| Court, shelf, `Roll`, `Few`, `News` | State, dispute cache, `PagedList`, `InlineVec`, `EventBuffer` |
| Wager, chore, unwinding, `Slack` | Deposit, deferred work, payout, `AnswerAllowance` |
| Docket, `Defence`, `Prosecution` | Game tracker, `Defender`, `Challenger` |
| Pulse, bulletin | Heartbeat, event batch |
| `door`, `lobby`, `seats`; `intake`, `screen`, `sequencer` | `admission/connections`, `acceptor`, `slots`; `admission`, `precheck`, `proposer` |
| `soundings`, `attendance`, `sightings`, `backlog` | `path_probe`, `presence`, `last_seen`, `follower_lag` |
| `abdication`, `takeover`, `handover` | `step_down`, `fast_election`, `leader_transfer` |
| `rejoin`, `waking`, `roster` | `recovery`, `stall_guard`, `fencing` |
| `comparison`, `witness`, learner | `hash_check`, `snapshot_quorum`, log replayer |
| `vetting`, `ceiling`, `pacing`, `meters` | `append_validation`, `term_limit`, `admin_rate_limit`, `metrics` |

## Three new crates

- **`judge-state`** is the state machine and its store. A mirror had to fake a network to open one, and now needs neither that nor Raft.
- **`party`** is what every role's process does. It let each role's logic leave the command line's crate without the roles knowing each other.
- **`tollgate-lab`** has the rigs, and every command of `tollgate` too. We considered having `load` start the shipped binary instead. But a workload's servers and watchers need hooks that are not shipped, and one binary is easier to copy to a fleet.

A workspace build gives both binaries the same features, `test-util` included. `cargo install` and `deploy/package` build `tollgate` alone, and CI checks that its own tree has no rig.

## Installing

`cargo install --git` does not read the repository's `.cargo/config.toml`, which held three things.

| Setting | Now |
|---|---|
| jemalloc's options, by a variable of the build | A symbol in the crate `allocator`, which jemalloc reads at its start. A test asks the binary where they came from |
| `tokio_unstable` | Only the simulator needs it, and `cargo install --path testing/lab` reads the file |
| AVX-512 for signatures | Still a flag. The library takes it only as a `cfg` or a target feature. A target feature would stop the binary on older processors, per-package flags are unstable, and a patched copy is 20,000 lines to keep. No result depends on it, and the package is built with it |
