# The address space, and the size of a leaf

Current.

## The problem

A step proof must fit 4 KiB with the move that carries it, which leaves 3,968 bytes. At 7B the weights
are 6.7 GB and a full cache 4 GiB. Meanwhile a storm is made of disputes over `tiny`, where the cost of
a root is the length of its paths, and those should not be sized for 7B.

## The sum

A step opens its instruction's leaf and at most three leaves of data. An opening is the leaf and 32
bytes a level. The machine is 256 bytes. These are worst cases for any program, by arithmetic:

| Layout at 7B | Leaf | Proof |
|---|---|---|
| One tree of 2^34 bytes | 128 | 288 + 4 x 992 = 4,256 |
| A tree for each segment | 64 | 480 + 288 + 3 x 928 = 3,552 |
| **A tree for each segment** | **128** | **480 + 320 + 3 x 960 = 3,680** |
| A tree for each segment | 256 | 480 + 416 + 3 x 1,056 = 4,064 |

A single tree fails on the instruction's own path, which is easy to forget. With segments that path is
6 levels. Leaves of 64 bytes would fit too, but they double the steps of a product, and cost 2 hash
compressions for 64 bytes where 128 cost 3. So 128 is the largest leaf that fits.

`Image::is_valid` does this sum, so a judge cannot register a model with a step that it could not check.
With a program of up to 32 KiB it admits segments of up to 32 GiB: a 30B model, but not a 70B one.

Real routines stay well under the bound, as none reads weights three times in a step. Every instruction
of the program was proved at the last position of a full context (measured; best of five checks each):

| | Depth of weights, cache, scratch | Largest proof | Slowest check |
|---|---|---|---|
| `tiny` | 14, 14, 9 | 2,208 bytes | 6.9 us |
| `smollm2` | 21, 21, 12 | 2,624 bytes | 8.3 us |
| `7b-shape` | 26, 25, 12 | 2,784 bytes | 9.6 us |

The earlier positions' cache in that test is noise, not a real prefill. A proof's size cannot depend on it.

## Seven segments

Program, weights, prompt, header, output, cache and scratch. The memory's root is one hash over the
model root and the other five. That beat a small tree over them (reasoned) on simplicity: a proof lists
the segments' roots, and the judge derives a run's first and last root in two hashes each. Prompt and
output have the same depth in every model, so an order commits to its prompt without knowing a layout.

A proof holds no address, length or depth. The step says which leaf comes next and the image how long
its path is, so each step has exactly one proof, and there is no field to lie in.

## Hashing

Every hash is standard keyed BLAKE3, with a key for each kind of thing: leaf, parent, model, memory,
machine. BLAKE3's own tree has leaves of 1 KiB, too large for a proof, and its documented interface uses
SIMD only within one long input. Its `hash_many` takes 16 short inputs at once:

| The root of 1 MiB (measured) | |
|---|---|
| One hash at a time | 1,764 us |
| Through `hash_many` | 273 us |

That function is public but hidden from the documentation, so an upgrade may break the build. It cannot
change a root unnoticed: a test compares it with the documented function. Proofs are checked with the
documented one only.

A tree keeps its levels from a chosen floor up, and rehashes below that when a path is wanted. For
weights the floor is 8 KiB, which makes the tree 1/128 of their size instead of a half.
