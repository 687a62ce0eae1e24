# Thirty thousand fresh runs, and ten minutes for each fuzzer

## The runs

Seeds from 1,430,000,000 ran in batches. Four fifths had the kind that their seed decides, and the rest the 14 kinds that must be asked for.
A run takes 1.25 s of processor time in a release build. There were 23,728 at `832ed8cf`, with 10 violations, and the next 13,120 at `cb8e3b5e` had 6.

| Promise | Seeds | Cause | Outcome |
|---|---|---|---|
| `Progress` | 1430001412 and five more | A silent seat that was taken a tick before the others held the frontier | Fixed in the rules |
| `Pace` | 1430038080 | Late answers kept a leader quiet | Fixed in the judge |
| `Pace` | 1430041280, 1430045443, 1430052816 | Elections after stalls | Open, as S1 |
| `Durability` | 1430029518, and two of `restores` | The check took the unsalted id of a purchase for the claimed one, which has the same first eight bytes | The check compares whole ids |
| `Soundness` | 1430037635 | A poor watcher waited for stake, while a cheater stalled an earlier game. The check assumed that a schemer's last lie comes when all else is over | While another lie is open, the watcher must find the last lie, and challenge it if it can afford to |
| `Pace`, `Admission` | One each of `crowd` | [X44, and probably X43](../bugs/crowd-after-outage.md) | |

**The frontier** moves through log time, and waits at each moment for half of the seats of that moment. The first seat is alone for a while, so it held up every later answer until its allowance ran out.
Now the frontier skips to the oldest answer that waits. An answer that really was claimed under a silent majority still holds up its model's later ones, since payments go in order.
Counting later seats for earlier times was rejected: they could push a lie through.

**A leader whose lease has run out** is quiet and calls by turns, 1.2 s each. Raft dates an append from before it waited out the quiet spell. Its answer renewed the lease with that date, which began the next quiet spell at once.
So the only replica with the whole log spoke for a moment in each second. A renewal that has already run out is now ignored. That seed's longest freeze fell from over 5,000 ms to 1,820.

### S1: log time stands for just over 5 s after stalls

It has [since been fixed](../bugs/bug-S1-freezes-after-stalls.md).

The limit is 5 s for a second of log time. The first guess was that these three had the lease's cause too, but they break with that fix as well.

- In two, four replicas wake from a pause of over 2 s while the fifth is down. They wait 3 s for it to say that they have not been replaced. An election and a grace follow.
- In one, the clocks of three leaders in a row jump. Each jump ends a lease, and costs an election and a grace.

No verdict is wrong. The check was left as it is, and the second cause has a staged test that is expected to fail.
The first is read from one seed's log and the other's faults. Staging it with twelve lengths of stall broke nothing, so the stall alone is not enough.

Later runs broke the same limit twice more. Both are open under S1, with no test of their own.

- Seed 1430074624 at `38ecdc72`: under one-way cuts, a quorum needs snapshots on two followers. Each refuses its first, so they take 2.6 s.
- Seed 1430066568 at `cb8e3b5e`: the leader waits for absent parties, and the check excuses 4.7 s of 9.7. It was not traced.

All of these runs came before the fixes above.

## Ticks between regions

With pings of 155 ms and commits of 217, real replicas ran log time at 0.50 of its pace. A tick older than a ping held back the next, so once commits lagged, all ticks in flight drained before another went.
Now the steps behind the oldest tick may add up to a ping, which is the bound that the model already checked. In a test on a made-up clock that gives at least 0.70. It was not measured again on real processes.
A bound of a whole commit would give the full pace, but [a slow disk would pass for distance](../decisions/ticks-between-sites.md).

## The fuzzers

`testing/fuzz/run` did not find its targets with cargo-fuzz 0.13.2, since their folder had moved. Only `--check` is in CI.

Three targets are new. `routes` takes a request to any route through to its steering, and requires a stream to say the same however the answer is split. `folders` and `safetensors` import a Hugging Face model.
They edit JSON as JSON, with words from their parsers' source, since nearly every edit to its bytes is a syntax error.

Each target got 600 s of processor time, on the code of `832ed8cf`. None crashed. Those that import a model or start a replica got few executions, and so show little.

| Target | Executions | Edges |
|---|--:|--:|
| `batches` | 942,265 | 8,578 |
| `deliveries` | 13,922,747 | 8,354 |
| `files` | 3,849,988 | 4,367 |
| `folders` | 46,877 | 17,748 |
| `gguf` | 18,918 | 14,156 |
| `histories` | 43,450 | 6,978 |
| `openai` | 5,850,363 | 9,023 |
| `payloads` | 62,095,849 | 749 |
| `peers` | 9,186 | 33,903 |
| `protobuf` | 36,478,703 | 17,290 |
| `relayed_claims` | 448,496 | 7,855 |
| `routes` | 220,126 | 15,960 |
| `safetensors` | 21,960 | 15,188 |
| `segments` | 24,809 | 2,378 |
| `steering` | 74,122 | 12,064 |
| `step_proofs` | 16,628,683 | 811 |
| `tokenizers` | 653,334 | 1,529 |
| `upstream` | 57,569 | 12,183 |
| `workloads` | 22,324,600 | 2,735 |
