# The VM's instruction set

Current.

## The problem

The judge runs one instruction, in microseconds and from a proof of under 4 KiB. But each player has
to run a whole node in the same machine, a few times in every game, and at 7B a node is a product of
16 million weights or more. Small instructions suit the judge and large ones the players.

Times here come from a shared 32-core machine under a load average of 40 to 80. Each is the best of
several runs, and the same binary varied by a third from one minute to the next.

## Options

| | A 4096 x 4096 product | |
|---|---|---|
| RV64IM alone | 5 or more steps a weight, so over 80M steps | reasoned |
| One instruction a node | one step, whose proof holds the matrix | reasoned |
| An instruction set of our own | as short as any, but nothing outside can check it | reasoned |
| **RV64IM, and block instructions over one leaf** | **234,600 steps, 3.9 to 5.8 ms** | measured |

Besides RV64IM there are `min`, `max`, `minu`, `maxu` and `clz` from Zbb, which make saturation free of
branches and which QEMU also knows, and five of our own:

| | Does | Leaves |
|---|---|---|
| `mac8` | 32 sums += a 32 x 4 tile of `i8`, times four `i16` | 3 |
| `dot16` | a register += 32 `i16` times 32 `i16` | 2 |
| `axpy16` | 32 sums += a register times 32 `i16` | 2 |
| `clear` | zeroes a leaf | 1 |
| `halt` | zeroes the registers and the program counter | 0 |

The first plan was a dot product along a row. It lasted until the native kernels chose to store weights
in panels of 32 rows: the VM has to read the very bytes that the kernels read, or a model needs two
copies. So the instruction follows the layout. Block instructions advance their source pointers, which
makes a leaf of weights one step and not three.

## Halts and traps

A trap leaves the machine as it is. `halt` sets the program counter to 0, where nothing is mapped, so a
halted machine is simply one that traps for ever. There is no status flag, and padding a short run up
to its bound needs no rule. A trap does not count as a halt: the judge derives the end of phase two with
all registers zero, so nobody can win by steering a routine into one.

## No compiler, and no counting

Routines are Rust functions in which `a * b` emits a `mul`; a register is free again when its value is
dropped. A loop runs a constant number of times or once for each position, on a counter that its body
cannot reach. So the assembler adds up each routine's worst case as it goes, and no data can exceed it.
A cross-compiler would have put a toolchain inside the model root and left the bounds to be argued.
The price is that an algorithm must have a fixed number of passes, hence top-p by bisection.

The whole program is about 1,700 instructions. `tiny`'s nodes take from 358 to 26,691 steps, and
attention 4,545 + 160 a position. The sampler first took 40,299. That is over 32^3, and so cost a fourth
round at arity 32; unrolling the one loop that adds up weights brought it under.

## The interpreter

One `step` function serves prover and judge, generic over where leaves come from. The prover's only
shortcut is to decode the program once.

| `mac8` written as | The product (measured) |
|---|---|
| `array::from_fn`, trusting the optimiser | 15.0 ms |
| a plain loop | 10.0 ms |
| the same, with segment sizes worked out once and not at each access | 9.3 ms |
| `wide`'s `i16x8::dot`, which is `pmaddwd` | 5.8 ms; 3.9 ms in a quieter minute |

We had guessed that the compiler would find `pmaddwd` by itself. It does for `dot16` and not for `mac8`.

## How we know that it is right

- **QEMU** runs the same random programs at the same addresses, and every result is compared; the
  long run was 4,000 programs of up to 500 random instructions. The first
  version of that test took 2.5 s a program, nearly all of it QEMU loading an ELF file with two segments
  384 GiB apart. The program now maps its own scratch.
- **A fuzzer** proves steps of random machines and alters the proofs in seven ways. The long run was
  200,000 machines, 6 steps each and 50 alterations of each step: 60M in all. None that changed a byte
  passed, and nothing panicked. It is guided by the proof's structure, not by coverage.
- **The tests were tested** with five planted bugs: a wrong `sraw`, a saturating `div`, and a checker
  that allows trailing bytes, forgets an earlier bad path, or skips the model root. Each was caught in
  the default run.
- Our own five instructions have no outside check. They are compared with wide-integer formulas, and
  through the routines with the reference implementation.
