# An audit of the machine

Someone who wrote none of it read `merkle`, `vm`, the hand-over between the phases, and the model's routines, engine and replay, as an
attacker who is paid for a wrong verdict. **No false step could be proved, no true one was left without a proof, and no order made
engine and VM differ.** Two ways for an honest party to lose were found beside the game, and fixed. Neither touched a built-in model's manifest.

It was one sitting, with tests and no formal method. Unless a row says otherwise the code was built optimised with overflow checks on,
so that a sum which wraps by accident would have stopped it. The longer runs were throwaway code; the named tests stay.

## What worked

### Ordering the draw that the floor forgot

The user chooses the sampling, and a draw with top-p makes some twenty passes over the logits. The floor speed counted weights and not those.
The check of fitness was worse: it is allowed time for the steps of the longest node, which with a large vocabulary is the sampler,
and then it drew greedily, and halted after a tenth of them. So a slow machine passed it, and a user could order what that machine could not replay in time.

Times the floor speed, on one AVX-512 core of a busy machine, by the wall clock, best of three, without overflow checks. The order has a prompt of one token,
top-p, and an output that fills the context. The weights are seeded.

| Width, vocabulary, context | The check said | A server's first move had | Now the check says | Now the move has |
|---|--:|--:|--:|--:|
| 16, 32,000, 512 | 62.5 | **0.97** | 6.8 | 5.1 |
| 64, 128,256, 256 | 53.2 | **1.17** | 6.5 | 4.1 |
| 288, 32,000, 256 | 18.7 | 5.1 | 7.8 | 4.9 |
| 576, 49,152, 48 (the layers of `smollm2`) | 5.2 | 6.6 | 4.3 | 8.7 |
| `tiny` | 7.4 | 5.2 | 8.8 | 5.9 |

In the last three rows the move and its floor are unchanged, so that column shows the noise. On the first row a machine fifty times slower would have
been let in. The response window hides that in one game, but not in a siege, where the shortfall adds up. No forfeit was staged.

The trial now draws with top-p. A position is allowed the greater of its weights' time and its draw's. The sum would be plainer, but it would
charge every token of a prompt for a draw that it never makes, and change the fees of every model for what is lost in the noise of all but the narrowest.

### A model file with other tables

The VM reads the tables of exponentials, sigmoids and sines from the weights. The engine uses its own. Nothing compared them, and a file vouches for
itself: change a table, hash it again, and it opens and verifies. Had the operator and the servers shared such a file, every manifest would have
matched, and honest answers would have lost at a step. With the tables halved, `tiny`'s first rotation did end at another root than the engine's.
It needs a hand in the model cache, or a cache copied from a stranger, since an import always writes the right tables. Opening a file now compares them.

## What failed

### The step

| Attack | How | What came of it |
|---|---|---|
| Two proofs with different results | The fuzz of forged proofs, 30,000 cases of 300 forgeries each | None passed. A proof holds no address or length, so the first byte that differs breaks a hash |
| A state with no proof, or one over the limit | 30,000 random machines, six steps each, traps included | All proved, within the image's bound. The largest act is 3,989 bytes (reasoned) |
| Operands that overlap | Each of three block instructions, with every choice among four registers and three addresses: 5,184 machines. `a_block_has_one_outcome_however_its_operands_overlap` | Prover, runner and judge agree. Reads are copied before the one write, which comes last |
| A word that decodes two ways, or overflows the decoder | Every word under every opcode in use | 206,963,745 are legal, and each encodes back to itself |
| A valid image on which the judge panics | Every pair of depths for program and data. `every_valid_image_has_a_frame_and_refuses_a_blank_proof` | None. Depths of 30 and 31 pass, and lie partly beyond any address, which harms nobody |
| State outside the root | Read. The checker's only inputs are the image, the root and the proof | Registers, counter and all seven segments are bound. `x0` has no bytes to lie with |
| One kind of root for another | Read | Leaf, parent, model, memory and machine each have a key. A subtree can equal a shallower tree, but no depth comes from a player |
| Hashes that differ by processor | `merkle`'s tests, the block instructions' and `tiny`'s golden roots under QEMU as Nehalem and as Haswell, without overflow checks | The same as with AVX-512 |

### The hand-over

| Attack | How | What came of it |
|---|---|---|
| A disputed root that makes the end unreachable, or true for nothing | Read | An unreachable end is the liar's loss. The challenger picks only a segment whose start is true and whose end is not, and the halted root binds that end |
| A claim that opens to other tokens | Read: `Chunk::opens`, the final root, and the key of drafts | Length and root are both bound, zeros are proved past the end, and pieces of two claims cannot mix |
| A claim that ends too soon or too late, in the last row of the cache | Odd shapes with contexts of 2 to 64, filled. Both ends of every node of two positions, and a proof in each, before and after shedding. 3,000 cases. `every_node_of_a_claim_that_fills_the_context_can_be_handed_over` | Every node ends where the judge derives |
| Weights that no import would write: noise in padding and scales | 3,000 more cases, about half with such weights | The same |
| An interval that does not shrink, or a count that overflows | Read: `Course`, `Graph`, `Manifest::check` | Every phase has at least two units, and saturated counts are refused |

No test of replays had filled a context or used any shape but `tiny`'s. To see whether the new one adds anything, the cache's tree was made
two rows too small. It failed, and the model's other 45 tests passed.

### Engine against routine, and the step counts

Each of the first three rows took five models: seeded, hostile, all zeros, all ones, and all the most negative number. Every node of the last position
had to halt within its bound at the engine's root, and one step of each was proved.

| Attack | How | What came of it |
|---|---|---|
| The limits of `Shape` | One at a time: context 32,768; vocabulary 262,144; width, hidden and head size 65,536; 2,048 heads, shared and not; 256 layers; and everything least | All agree. All but the longest context also on each set of kernels, with three threads |
| The sampler's corners | Temperature 1, 2^16 and 2^32 - 1; top-p 0, 1, 2^16 - 1 and 2^16; nine vocabularies from 1 to 1,001 | All agree |
| A draw past the last token | In the same runs, SplitMix64 was inverted to get the seeds that draw 0 and 2^64 - 1 | The target stays below the mass |
| Attention weights that all round to zero, and so divide by it | One best position and up to 32,767 others at each of the 32,768 exponents | The sum stayed between 24,095 and 73,723; the reciprocal needs 16,384 |
| The pass for a lone position | 24 odd shapes large enough to take it, two thirds of them hostile, on two to four threads | The same runs as on one thread, and as the VM's in the last position |
| Batches, kernels and wrong guesses | The two tests of agreement with the reference, 3,000 cases each | No difference |

## Wrong guesses

I expected the find to be in the arithmetic: an `i32` that wraps in the engine where a 64-bit register does not. Each such place either narrows in
the routine too, or is held in range by a limit of `Shape`. I expected a step count to depend on data, but the assembler cannot write such a loop.
Both finds were in what the game takes for granted: that a party is fast enough, and that it has one copy of each number.

## Mended since

A challenger could steer to attention at the end of a long answer, where each question copied the cache: 4 GiB at 7B, outside any budget, on each
thread at once. A server without that room could be crashed, for the price of a lost game. Now [nothing is copied](../decisions/traces.md#attention-in-a-long-answer),
and [the traces that workers hold](../decisions/traces.md#traces-in-hand) have a budget too.

## Left open

- The floor has no price for a node's fixed cost. It was measured on six shapes, and the check of fitness decodes only two positions.
- Hashing side by side uses a part of `blake3` that is public and undocumented. Tests hold it to the documented one. The judge checks a claim's tokens with it, but no step.
- Nothing was run on ARM, or on a real model's weights.
