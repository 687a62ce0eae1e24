# Kernels and threads

Current.

## The problem

The engine must beat llama.cpp on smollm2, and replay about a million `tiny` tokens in a storm, with
the same bits whatever the kernels, threads and batch.

Figures are measured on a shared 32-core machine with AVX-512 VNNI, while other jobs ran. Those that
depend on memory moved by half from one minute to the next, so only figures taken side by side are
compared. `cargo bench -p tollgate-model --bench engine` and `bench/run.py llama-1 llama-8` repeat them.
The kernels for AMX and NEON came later, and are in [tiles.md](tiles.md).

## One product

Weights lie in **panels**: 32 rows, two columns at a time. Each vector lane then owns one row's sum,
and nothing is ever added across lanes. The options were only reasoned about:

| Layout | Why not |
|---|---|
| Rows, one dot product each | At `tiny`'s 256 columns, adding across lanes is about half as much work again |
| Rows under the root, repacked on loading | A second copy: 7 GB at 7B |
| Rows, repacked during each product | Pays only in large batches, so decoding needs a second kernel |
| Panels, with inputs split into byte planes for `vpdpbusd` | Up to 8% fewer instructions, but a bias to correct, and AVX2's twin saturates |

So the layout under the root is the kernels' own, and the VM's block instruction was shaped to it.
The engine keeps keys and values in panels too, which makes both halves of attention the same
product. There is one loop, generic over the register, and 5 operations for each instruction set.

Everything else is the specification's own scalar formulas, inlined into a function that has the
instruction set enabled. That leaves no second copy to drift. It is fragile in speed, though: the
profile showed the cache's writes going one number at a time until they were put as whole arrays,
and narrowing using 64-bit lanes until its rounding was restated in 32 bits. Neither repair moved
the total by more than 1%. In a `tiny` replay the products are 57% of the time, at about the
multiplier's peak; norms, scaling, SwiGLU and softmax are 28%.

A prompt's positions skip all of the last layer but its keys and values, since scratch is zeroed
after them. On two-layer `tiny` that is half the work.

## Memory

Decoding reads every weight once a token, and one core read 10 to 16 GB/s in a bare loop, whatever
the number of streams. Prefetching, in tokens a second on one thread (three runs, side by side):

| Distance, and into which cache | smollm2's shape | `tiny` |
|---|---|---|
| 1 KiB, first level | 67-77 | 57,000-59,000 |
| 2 KiB, first level | 72-87 | 58,000 |
| **4 KiB, first level** | 75-90 | 58,000 |
| 4 KiB, second level | 85-95 | 49,000 |
| 16 KiB, second level | 81-99 | 49,000 |

Without any, smollm2's shape did 48-53 against 67 in another pair of runs. The second level suits a
model that comes from memory and hurts one that is already there.

## Threads

A smollm2 token is 120 products of a few microseconds each.

1. **Rayon's parallel iterators**: 96 tokens a second on 8 threads, against 65 on one. We had guessed
   that its workers would stay awake between steps that close together; evidently they do not.
2. **Helpers that poll during a pass**, and a caller that works too and never sleeps: 274 to 499 over
   several runs. It is still rayon underneath, so there is no `unsafe`. Pollers offer their core to
   others every 64 polls. With 8 threads confined to 2 busy cores, it decoded 69 tokens a second
   against 66 with 2 threads.
3. That made `tiny` decode at 38 us a token on 8 threads, against 17 on one. Now a pass of less than
   about a million cycles wakes nobody.

One, two or four blocks for each thread could not be told apart through the noise.

## Results

Tokens a second on smollm2, taking turns with llama.cpp Q8_0: the median of five runs, at a load
average of about 40. No quiet machine was to be had, and both would do better on one.

| Threads | Prefill, 512 tokens | Decode, 128 after them |
|---|---|---|
| 1 | 841 against 249 | 60 against 38 |
| 8 | 4,208 against 1,168 | 332 against 178 |

Decoding on one thread is the thinnest lead, about 1.5 times: both engines read a byte a weight, and
memory is the limit. Only narrower weights would widen it.

On seeded weights in the same shape, 16 buyers at once got 6.5 to 7.5 times one buyer's tokens on one
thread. On eight it was 3.5 to 5.7 times, and 2.9 with the machine six times oversubscribed. The
AVX2 kernels prefill 375 tokens a second on one thread, and decode as fast as AVX-512.

`tiny` on one thread takes 5.8 us a position to replay an answer of 105 + 23 tokens, 6.3 us to make
16 of them together, and 15 to 17 us a token to decode alone, when the second-level cache is the limit.

`7b-shape` peaked at 7,245 MiB on a 1,040-token run, of which weights and cache are 6,951.

## Committing

A run hashes each cache row once, sixteen leaves at a time. On `tiny` the faster engine made this
hard, and the shape was chosen for it: one key head of 32 makes a row two leaves, where four layers
with two such heads would have made eight. Committing is 0.7% of decoding, 1.7 to 1.9% of an answer
of 105 + 23 tokens, and 2.2% of a replay of one, of which 60% is BLAKE3 itself. **It misses 2%** for
that replay; for very short answers, where fixed costs show (from a cold process, 19 + 16 tokens:
2.3%, and 19 + 64: 1.3%); and for `tiny` prompts on several threads, which are too short to be hashed
on more than one (up to 3.9%).

## On a quiet machine, and two more wrong guesses

On a quiet AMD EPYC with AVX2 only, against llama.cpp Q8_0 (medians of three runs):

| Threads | Prefill | Decode |
|---|---|---|
| 1, one sitting | 1.69 times | 1.68 times |
| 8, four sittings | 1.55 to 2.23 times | 1.00, 1.17, 1.19 and 1.33 times |

So decoding on eight threads is the thinnest lead there, and misses 1.5 times. Eight threads are only 2.3 times as fast as one.

**Giving each thread the same rows in every pass**, so that its share of the weights might stay in its own third-level
cache, did nothing that could be told from noise: 219, 266 and 201 tokens a second against 231, 232 and 183, in turns. It was not
kept.

**Writing many runs' caches on all threads** did nothing either (1,121 and 942 tokens a second for 16 buyers, against 1,104 and
1,217, on a shared machine). A profile then showed where the caller's thread really goes when 64 runs share a batch: over 40% of it
in the kernel, zeroing fresh pages for caches that grow, while the helpers poll.

**Growing the caches on all threads** was kept. Output tokens a second from a server on eight threads, with 64-token prompts and
outputs, three turns each on a shared machine (load average 20):

| | 1 buyer | 16 buyers | 64 buyers |
|---|---|---|---|
| Before | 294, 297, 309 | 782, 580, 800 | 946, 965, 869 |
| After | 340, 328, 266 | 1,126, 1,060, 914 | 1,572, 1,218, 1,382 |

The trials last two seconds, so first touches of memory weigh more than they would in a server that has run for a day. Eight lanes of
one thread each did better still on the EPYC (715 to 906 for 16 buyers, against 481 to 606 for the old shared batch), but give a
lone buyer 40% of the speed. A server that changes between the two by its load has not been tried.

## Decoding on eight threads

### The machine

The quiet machine is a virtual EPYC whose host spreads its processors over several groups of cores, and moves them. Pinning inside
it changed nothing. Small C programs measured:

- A cache line's round trip is about 100 ns within a group and **450 ns** between two. Over half of the pairs are far.
- Eight threads read 148 MB at 50 to 120 GB/s, mostly 60 to 80, by where they happened to lie. A token is 149 MB of weights and
  cache, so **the wall is about 400 to 540 tokens a second**. The engine made 170 to 190 in that sitting, so memory was not yet the limit.
- Huge pages, small pages and a mapped file could not be told apart. We had suspected the TLB.

A clock around each node showed the rest. A layer took 160 us where memory needs 60. `attention-output` took 16 us for 5 us of
reading. A step that is handed out and collected follows, by our count, some twenty pointers, one after another, into other cores' caches; there
are five such steps in a layer, and memory stands idle during all of that.

Placement drowns small differences, so later variants were switched token by token, in random order, on the same threads.

### Three designs

Tokens a second on eight threads at position 550, on smollm2's shape. Each line is one sitting; the sittings differ.

| Design | Against | |
|---|---|---|
| Each thread has its own share of a step and steals from the others', and helpers read ahead while they wait | the old engine | 188-210 against 174-191 |
| The same, with rayon's queues replaced by a cache line for each helper | the same on rayon | 197-222 against 188-210; later, tuned, 292-333 against 259-276 |
| **Every thread walks the whole graph** | handing out steps on rayon | 311-344 against 226-233 |

The second is in the commit `model: lend steps to helpers that poll a line of their own, and read ahead`. It saves about 2.4 us a
step, and needs `unsafe` to lend a closure. llama.cpp made 203 to 247 beside it, so it was not enough.

The third is `processor/lone`. Nothing is handed out. Each thread keeps its own scratch, repeats the norms and narrowings, takes
pieces of the products, and leaves their results in an exchange. A step then costs a counter and one overlapped read. It is safe
Rust, with one dispatch a token. Every step has its own place in the exchange, so a thread that loses its core between pieces holds up
nobody, and catches up later. The price is a second forward pass, held to the first by tests, for one position only: repeating the
cheap nodes for sixteen would cost more than the meetings (reasoned). Larger batches use the first design, without reading ahead.

With 32 threads on 2 busy cores it decoded 33 to 71 tokens a second, and the old engine 10 to 17. With 8 it was 65 to 98 against 57
to 69. When other processes keep the cores busy, the caller [goes on alone](../bugs/bug-X32-threads-on-a-busy-machine.md) for a while.

### Smaller things

| Tried on the EPYC | Result | Kept |
|---|---|---|
| Reading the next matrices while waiting | 7 to 9% more; 100, 256 and 400 KiB alike | Yes |
| Two distant panels at once, for one vector (in a C copy of the kernel) | 11 to 17% more on 8 threads, 6 to 24% on one; three panels little better | Yes |
| Four streams within one panel | 3% more on 8 threads, up to 19% less on one | No |
| Prefetching 1 KiB ahead for one vector, not 4 | 8 to 17% more on one thread | Yes |
| Non-temporal reads for two thirds of the weights, so that the rest stay in the third-level cache | Nothing | No |
| Fetching a head's keys and values during the step before | At most a few per cent | No |
| AVX2's multiply and add as one `asm!`, since LLVM regrouped them and spilled sums | Prefill 478-523 to 542-549 on one thread | Yes |
| Twelve blocks a thread, not four | Prefill up to 17% more; sixteen decoding runs 2% less | Eight |
| A batch's tiles prefetching the next panel evenly | 1 to 3% for sixteen runs; 3% worse for `tiny` on the Xeon's AVX2 | No |
| Rotating, attending and narrowing run by run, in one step | 5% for sixteen runs | Yes |
| Helpers polling one counter, not rayon's queues (on the busy Xeon) | 6 to 18% for sixteen runs | Yes |

Attention also prefetched only every other line of keys and values. That is mended, and a lone run's cache now grows on all
threads too. Neither was timed alone.

### Results

`bench/run.py llama-1 llama-8 plain-read` on the quiet EPYC, three runs. On eight threads a run is the median of five turns each.
Neither engine is pinned. Tokens a second:

| Threads | Phase | Tollgate | llama.cpp Q8_0 | Times |
|---|---|---|---|---|
| 1 | Prefill | 549, 534, 545 | 261, 255, 255 | 2.10, 2.10, 2.14 |
| 1 | Decode | 153, 138, 154 | 60, 60, 59 | 2.57, 2.28, 2.59 |
| 8 | Prefill | 2,899, 2,775, 2,717 | 1,443, 1,384, 1,311 | 2.01, 2.01, 2.07 |
| 8 | Decode | 425, 409, 425 | 219, 197, 205 | 1.94, 2.08, 2.08 |

Committing is 0.6% of each run. Decoding now reads 21 to 23 GB/s on one thread, where a bare loop reads 25 to 26. On eight it reads
61 to 63 GB/s, and that sitting's bare loop only 46 to 51. So the loop is no strict bound: its threads may have lain differently, and
they do not keep to their own shares, some of which may stay in a third-level cache. We did not find out which. Either way, memory
is now the limit.

**The gain cost another goal**: sixteen buyers no longer get three times one buyer's tokens. See [selling.md](selling.md).

## Read again

The tuning had left the batch's forward pass as a loop over a table of nodes, with one match on a node's kind inside another. Both
passes are now written out from top to bottom, in the names that the reference and the routines use: `Batch::forward` and `lone`'s
`Walk::forward`. The price is that the order of a layer's nodes is stated once more. The two were not merged behind a trait: one hands
steps out and the other collects them, so a trait would have shared a dozen lines and hidden the difference (reasoned).

Wall times on a busy machine could not tell the old from the new, so instructions were counted with callgrind, on the AVX2 kernels.
On `tiny`, on one thread, a pass takes 0.1 to 1.2% fewer in five of the bench's cases. Seeding smollm2's shape and decoding 128 tokens on eight
threads takes 13,632 million, before and after. AVX-512 cannot be counted that way; its best times on `tiny` are within 1% or better.

The second pass had been tested on one seeded model only, since the random shapes are too small to wake a helper. It is now held to
the batch on hostile weights too, in three shapes. That found nothing.

## Why prefill seemed to have slowed

In the trial against llama.cpp, reading 512 tokens on one thread took 599 to 678 ms, and 499 to 550 in the baseline. Timed alone, the two
builds were alike. **The difference is the first touch of huge pages, which now falls inside the clock.**

The cache of 512 positions is 12 MB, and grows by copying. The baseline's allocator, mimalloc, has mostly touched that memory already while
the model was opened. jemalloc touches less in all, but takes fresh pages for the cache. `perf` counted them, in seven turns with a pause of 6 s before each run:

| | Huge pages before the prefill | In it | Clearing them, in it |
|---|---|---|---|
| Baseline | 49 to 59 | 0 to 5 | 0 to 24 ms, median 1 |
| This build | 18 to 26 | 7 to 12 | 81 to 283 ms, median 134 |

A huge page should take half a millisecond. But this virtual machine hands free ones back to its host after 2 s, and the next touch must fetch them again.
A C loop touched sixteen in 7 ms when run back to back, and in up to 250 ms after a pause. Small pages took 21 to 45 ms either way.
In the trial every run follows seconds of llama.cpp. Timed alone, a run gets the pages that the last one has just freed.

Our half of the trial, in turns. These are medians in tokens a second; the host was so busy that single runs differ by a factor of two or more:

| Threads | Runs | Turns | Baseline | This build | The same, with `thp:default` |
|---|---|---|---|---|---|
| 1 | After 4 s | 7 | 748 | 819 | 881 |
| 1 | After 6 s | 7 | 618 | 543 | 656 |
| 1 | After 5 s | 7 | 639 | 554 | 739 |
| 8 | After 6 s | 5 | 1,776 | 1,360 | 1,856 |
| 1 | Back to back | 7 | 791 | 619 | 840 |
| 1 | Back to back | 7 | 645 | 559 | 667 |
| 8 | Back to back | 7 | 1,266 | 2,130 | 2,264 |
| 1 | Back to back, with no decoding | 15 | 577 | 662 | |

Decoding on one thread takes seconds, so only the last two rows are free of pauses. These speeds are too noisy to prove anything by themselves, and the first
row goes the other way. The count of pages is the evidence. Without huge pages this build was ahead of the baseline in every sitting, so we saw no sign of a price paid for decoding.

Nothing was changed. The cost comes when a process grows, and a server that has run for a while has the pages. Huge pages are on for the storm's sake, and turning them off
for `run` alone would flatter the trial. Reserving the prompt's whole cache at once would still take six fresh pages (reasoned). llama-bench warms up before it times, and we do not.
