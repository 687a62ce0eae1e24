# X6: the present kernels had never run on a GPU

Fixed. They had last run on an H200 at `8170d3f`, and changed twice since. No GPU could be had on 5 January 2027.

**Found by** the first survey's reading of the project's own records.

**On 6 January 2027 they ran on an NVIDIA H200,** once, at `7467c958`, and needed no change.

- The `cuda` tests passed with `TOLLGATE_TEST_GPU=1`, in 8.3 s, in a test build. Eleven of the 14 use a real GPU. They cover every kind of node, each size of head, windows and steered runs.
- `gpu-siege.json` kept every promise, in a release build with `--shipped`. Four right `7b-shape` answers were challenged, and cleared in 10.8 s at most.

No GPU could be had for the later code, whose kernels are the same. The rest of `bench/gpu.sh` was not run, so the speeds in docs/benchmarks.md are still those of the older kernels.

**Test.** cuda `the_kernels_are_those_that_last_passed_on_a_real_gpu` holds the kernels' digest, and fails when they change.

## Fuzzing

None had been recorded since mirrors, steering and the new tokenizers. Five targets are new: `peers`, `upstream`, `relayed_claims`, `steering` and `tokenizers`.
Every target has now run for ten minutes in 1 GiB, with overflow checks and debug assertions on. All runs are listed, and each went on from its target's last corpus.

**The campaign was thin.** It ran at a low priority, at a load average of 75 to 530, so ten minutes gave a target one to four of a processor. `peers` starts five replicas for each input, and got through very few.

| Target | Code | Minutes | Processor, s | Executions | Peak, MiB | Result |
|---|---|--:|--:|--:|--:|---|
| `batches` | `52f06f4` | 10.0 | 269 | 501,944 | 40 | Nothing |
| `batches` | `e43d64a` | 9.0 | 178 | 512,803 | 36 | A fault of the target |
| `deliveries` | `abcb9fa` | 10.0 | 76 | 1,992,762 | 35 | Nothing |
| `files` | `8076041` | 10.0 | 49 | 281,379 | 33 | Nothing |
| `gguf` | `8076041` | 10.0 | 87 | 7,140 | 67 | Nothing |
| `gguf` | `e43d64a` | 10.0 | 238 | 8,364 | 64 | Nothing |
| `histories` | `abcb9fa` | 10.0 | 179 | 287,732 | 94 | Nothing |
| `openai` | `8076041` | 10.0 | 58 | 2,189,530 | 40 | Nothing |
| `peers` | `8076041` | 10.2 | 49 | 520 | 74 | Nothing |
| `peers` | `8fb52e8` | 10.1 | 204 | 3,253 | 79 | Nothing |
| `peers` | `e43d64a` | 10.0 | 112 | 1,619 | 69 | **A panic in the leader** |
| `peers` | `e43d64a` | 10.2 | 173 | 3,352 | 72 | Nothing |
| `peers` | `e43d64a` | 10.9 | 146 | 2,075 | 71 | Nothing |
| `protobuf` | `abcb9fa` | 10.0 | 78 | 4,764,483 | 41 | Nothing |
| `protobuf` | `e43d64a` | 10.0 | 175 | 15,447,535 | 44 | Nothing |
| `relayed_claims` | `8076041` | 10.0 | 45 | 31,018 | 36 | Nothing |
| `relayed_claims` | `8fb52e8` | 10.0 | 182 | 140,619 | 38 | Nothing |
| `steering` | `8076041` | 10.1 | 52 | 6,695 | 42 | Nothing |
| `steering` | `8fb52e8` | 10.0 | 201 | 45,926 | 56 | Nothing |
| `steering` | `e43d64a` | 0.8 | 2 | 534 | 37 | A timeout, for lack of a processor |
| `step_proofs` | `8076041` | 10.0 | 57 | 1,631,021 | 27 | Nothing |
| `tokenizers` | `8076041` | 10.0 | 45 | 100,744 | 43 | Nothing |
| `upstream` | `abcb9fa` | 10.0 | 198 | 34,985 | 100 | Nothing |
| `upstream` | `e43d64a` | 10.1 | 168 | 37,388 | 98 | Nothing |
| `workloads` | `abcb9fa` | 10.0 | 75 | 1,690,664 | 29 | Nothing |

One more run of `upstream` ended at its start, since a draft of its seeds was wrong.

- **A follower brought its leader down,** by saying that it had flushed an entry that it was never sent. A debug assertion of `openraft` failed. A release build has no such assertion, and was not tried.
  The leader now refuses an answer that names an entry beyond the last that it has sent on that stream. No format or protocol changes.
  judge `a_leader_outlives_a_follower_that_boasts_of_an_entry_that_it_was_never_sent` fails without that. `peers` has not been run for long since.
- **A member can use up the terms.** An input for `peers` that was written by hand has the greatest term, and the next election panics. That is part of [C2](bug-C2-stolen-key.md), and is open. A fixed limit on terms would only move the place where elections end.
  judge `a_member_cannot_use_up_the_terms` is expected to fail. The fuzzer did not find it: most inputs are over before an election is due.
- **`batches` never drew audits,** and log time waits for a draw. So the first order with an audit stopped its clock. The target now draws as a leader does, and that input passes.
- **The timeout** was of 20 s by the wall clock, in a run that got 2 s of a processor in 45. Its expression, which begins `[0-9]{62}{62}`, then took 2.2 s of one when run alone.

**At `28ebfc64`** each target ran again for ten minutes, with four to ten of a processor, and 13 found nothing. `upstream` stopped at its own check of its seeds.
That gave a mirror with no replica 4 s to believe an honest upstream, and since [X13](bug-X13-stale-upstream.md) it first waits 5 s for them, more than once. The target now gives it 24 s on its paused clock. At `19bb3427` it then ran for ten minutes, and found nothing in 27,988 inputs.
A tester read that change: the assertions on fuzzed input are as they were.
