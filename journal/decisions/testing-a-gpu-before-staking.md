# Testing a GPU before staking

Current. G1 is fixed.

**The problem.** One wrong bit on a GPU is a wrong answer, and costs an honest seller its collateral. The test before staking ran prompts of 70 and 19 tokens.
The host chooses a projection's groups and parts by the size of the batch, and attention's threads by the number of runs, so most of those choices were never tried. A review of the code found that; no wrong bit has been seen.

The guard on the kernels hashed one file in four, `hopper.ptx.zlib`. Imported models use `hopper-blocks.ptx.zlib` by default, so the guard passed whatever happened to the kernels that most sellers would run.

**Options.** The costs are calculated, in positions that the processor must run.

| Option | Cost | What it misses |
|---|--:|---|
| As it was | 95 | Long attention, full batches, many runs decoding together |
| The processor redoes only the last page of a long prompt, from the device's cache | 160 | A fault at any earlier page. The tile kernel has stages in a ring, so a fault may depend on the number of pages |
| The device against itself: in batches, and one position at a time | 95 | Whatever the two paths share, which includes the projections' instructions |
| **A whole prompt of 2,100, and a crowd that shares seven prompts** | 2,300 to 2,650 | Positions past 2,100, and faults that come and go |
| The same, with a prompt of its own for each of the crowd | 4,900 | The same. It adds only a mix-up of runs whose numbers differ by a multiple of 7 |

We took the fourth. At 7B it should add about 15 s to each start on 16 cores, by the processor's measured 250 G products a second on four. A restart with open games spends that from an allowance of four hours. A party with no device pays nothing.

The crowd has up to 256 runs. A GPU gives each at least a page of 64 rows, which is 32 MiB at 7B, and keeps pages that it has used. So the crowd is cut to 1 GiB or one full context, whichever is more, since a server and a watcher may share a device.

**A wrong guess.** The crowd's prompts first had seven different lengths. The test with a device that fails only when 200 runs sample together then passed that device: short runs had ended before long ones began to decode. The prompts now have one length.

**The guard** lists every file with the digest that it had when it passed on a GPU, and fails for any file that changes or is added.

**G1** was that the two files for blocks had run only on the emulator, which runs neither their PTX nor races between kernels. On 10 January 2027 they ran on an H200, at `0efbbdc5`, and needed no change. The 18 `cuda` tests that need no checkout passed with `TOLLGATE_TEST_GPU=1`. So did 7,496 runs of 60 random models, against the processor's tokens and roots: half were mixtures, all were `+a8`, `+q8` or `+q4`, each ran on the builds for Hopper and for Ampere, and prompts had up to 40,000 tokens. That binary's host code also had switches for timing, which were off.

**Test.** `a_device_that_is_wrong_only_on_a_long_prompt_or_a_full_batch_is_refused`.
