# The model on a GPU

**Decision.** The GPU gets the present format, as planes of bytes on the tensor cores. Its kernels are one C++ source over a dozen primitives, of which there are three
versions: for Hopper, for any GPU since Ampere, and for an emulator. The emulator is a `libcuda.so`, so the shipped binary runs on it unchanged. PTX is committed and embedded.

**It has never run on a GPU.** None was to be had. So every speed here is reasoned, the choices between designs were made on paper, and the goals are neither met nor missed.
`bench/gpu.sh` measures them all.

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

## What to expect of an H200

These are floors, from 1,500 T operations on bytes and 4.3 TB a second.

| Work at 7B | Bound by | Floor | bf16's floor |
|---|---|---|---|
| Projections of 1,148 positions | 30 T operations | 20 ms | 19 ms |
| Their attention | 3 T operations, and 30 integer steps a score | 3 ms | 1 ms |
| Their other nodes, and hashing | 13 GB | 4 ms | 2 ms |
| A step of 1, 16 and 64 runs | 6.6 GB of weights, and 0.57 GB a run | 1.7, 3.7 and 10.0 ms | 3.2, 5.2 and 11.6 ms |

If prefill falls short, two things are worth trying first. The first pass of attention could guess the shift, and the last check it, which saves a pass. And two blocks could share each
copy of the input.
