# The model on a GPU

Current.

**Decision.** The GPU gets the present format, as planes of bytes on the tensor cores. Its kernels are one C++ source over a dozen primitives, of which there are three
versions: for Hopper, for any GPU since Ampere, and for an emulator. The emulator is a `libcuda.so`, so the shipped binary runs on it unchanged. PTX is committed and embedded.

On an H200 it met [every goal](../runs/benchmarks.md#on-a-gpu). That GPU was to be had only once, when the work was done. So the choices below were made on paper, nothing has been tuned, and only
[a few variants](#on-an-h200) were timed.

The kernels for [other architectures](architectures.md#not-done) came later. They have [passed their tests on an H200](../bugs/bug-X6-kernels-on-no-gpu.md), and were not timed.

## The problem

A typical 7B answer takes tens of core-seconds to replay, so a storm waits for replays. Sellers rent GPUs. But a GPU's answer must have the very bits of a processor's,
the binary must still build with no toolkit, and CI has no GPU.

## The same bits

A 16-bit number is a signed high byte and an unsigned low one. Sums wrap, so products of bytes can be added in any order.

- **Projections.** Each slot's two planes are two rows of one operand. One instruction wants one sign for both, so low bytes are stored less 128, and each row of weights
  has its correction. Two instructions would need none, but would read the weights from shared memory twice.
- **Attention** is four products. A weight is rounded by a shift that depends on the sum of all weights, and each of those on the best score, so one pass with a running
  maximum gives other bits. Prefill goes over the keys three times. Storing the scores would move 8 GB for a typical answer, about what two more passes cost, and needs
  memory in the square of the context. Decoding has a kernel of its own, which reads the cache once and keeps the scores in shared memory.
- **No floats**, not even to guess a square root.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Shipping the kernels | PTX in the repository, 0.3 MB packed; CI fails if it is stale | Compiling at run time would make the shapes constants, but every user would need NVIDIA's 110 MB compiler |
| Older GPUs | The same kernels. `mma.sync` and `wgmma` lay out their registers alike, so only the primitive differs | Kernels tuned for each: twice the code that decides a root |
| Layout | Everything lies in memory as the tensor cores read it, so one plain bulk copy fetches a tile | Tensor maps: Hopper only, and one more thing to emulate |
| Few slots | A matrix's columns are shared among blocks, and the next node adds the parts while it scales them | Atomic sums must be cleared. Scaling in the projection leaves the tensor cores idle meanwhile |
| The cache | Pages of 64 positions, shared between runs until one writes | One piece for each run: a prefix would be copied, and a run would reserve its longest output |
| A game's nodes | The batch's own kernels, on urgent streams of their own | One queue, which was built first. A move makes some 400 calls, and each would wait for a batch of sales |
| Gaps between kernels | A kernel starts before the last ends, and a projection fetches weights meanwhile | CUDA graphs: each batch has another shape |

## What the emulator shows

It runs a block's threads as fibres. The tests hold single nodes from hostile memory, and whole runs in any batches, against the reference. They take about 20 s of one core.
Of 16 bugs planted by hand they first caught 13. Two that passed were missing barriers, since the fibres ran in step. Now each warp runs as far ahead as it can, and copies and
products finish as late as they may, and both are caught. The last was off by one in a square root of 32 bits, which changes about one result in 100,000, and only at perfect squares.

By hand, with an H200's count of multiprocessors, `tollgate run` gave the processor's tokens and root for smollm2 and for the whole of `7b-shape`, on short prompts. The two
workloads for a GPU, cut down to a few short answers of `tiny`, kept every promise with the shipped roles as processes.

It does not run `kernels/hardware`: some 200 lines of inline PTX. Those assemble for both architectures, and Hopper's layouts were read against CUTLASS's. It cannot show a race between
two kernels either, nor any speed. So a party tests the real device against the reference before it stakes, and holds each size of projection against the others.

## On an H200

The tests passed there at the first attempt, with both builds of the kernels and eight times the cases. NVIDIA's memory checker found nothing in five of them. A whole
`7b-shape` answer had the processor's root, as had 30 boundaries within one of its positions. A driver's failure and a position beyond 16,000 have only been emulated.

Microseconds for each layer, from one run on 8 layers of 7B's widths. Each kernel was timed alone, so a column does not quite add up to a whole pass.

| | 1,148 positions | The same, with Ampere's instructions | 1 run | 16 runs | 64 runs |
|---|--:|--:|--:|--:|--:|
| Four projections | 618 | 1,490 | 64 | 67 | 75 |
| Attention | 135 | 171 | 18 | 75 | 273 |
| Norms, RoPE and SwiGLU | 155 | 148 | 28 | 30 | 46 |

The projections of a prefill do 1,500 T operations a second, and attention for 64 runs reads 4.2 TB a second. Both are about what the chip can do. Hashing a typical answer takes 1.5 ms.
A walk through one position, with its roots, takes 60 ms, which is two replays.

| Variant | Result |
|---|---|
| Other sizes of group, and numbers of parts | For prefill the priced choice was within 4% of the best. For one run it takes too few parts of the square matrices: 8.6 us against 7.1 |
| Attention on 32 keys at a time, not 64 | 147 us against 135 |
| Attention without its second pass, which gives wrong bits | 105 us. So guessing the shift, and checking it in the last pass, could save 3% of a replay at most. Not built |
| Projections that store nothing | 574 us against 618: the most that hiding the stores could save |
| Descriptors for another layout, to time it | Refused when the device was opened, since the sizes of group disagreed |

**A wrong guess:** that starting each kernel early would matter. It saves up to 5 us on a small projection timed alone. But a whole pass was 3% faster for one run, and 1%, 7% and 5% slower
for 16 runs, 64 runs and a prefill. The pass without it always ran first, on a cooler chip, so this is not settled. It stays because the published figures are of this build. Try removing it first.
