# opML, Truebit, and where Tollgate differs

Current.

The idea is old: two parties who disagree on a long computation search for the first step on which they differ, and a
weak judge runs that step. Before designing, we read the two systems closest to ours. Nothing said of them was timed; it
comes from their public code at the commits named, and their products may have moved on since.

## Truebit

Read: the opening of Teutsch and Reitwießner's paper (2017), and `TrueBitFoundation/truebit-os` at `d7d30da` (2019).

A task is a WebAssembly program. A solver posts a deposit and a commitment to the result, and verifiers who disagree play
it in a search over the interpreter's steps, until a contract runs one. There is a single phase, so both sides must be
able to put the whole task through the provable interpreter. The dispute contract can cut an interval many ways, but the
incentive layer always asks for halves (`size = 1`).

Challengers queue. `runVerificationGame` starts the next game only when the solver has won the last, and a task cannot be
finalised while any wait. A move is due a fixed number of blocks after the one before.

The paper's main subject is why anyone would keep checking when nobody cheats. Its answer is to make solvers err on
purpose now and then, and pay a jackpot, raised by a tax on tasks, to the verifiers who notice.

## opML

Read: `ora-io/opml`, `docs/OPML.md` at `2fa4331` and `contracts/MPChallenge.sol` on the branch `mp_opml` at `b353d36`.

opML saw that a network need not run in the VM to be disputed there. The parties first bisect over the nodes of its graph,
which they run natively, and then over the MIPS instructions of one node. Tollgate takes that idea whole. Its document
proposes fixed point or software floats to make machines agree; its LLaMA demonstration loads an fp32 model.

The released contract is a demonstration, and what it leaves out shows where the difficulty lies:

- **The hand-over is not checked.** `toNextLayer` takes the second phase's start state, end state and step count from
  whoever calls it, and compares them with nothing from the first phase. A challenger can open a game of one step, move on
  with any true pair of consecutive MIPS states, and collect with `confirmStateTransition`. The defender never gets a turn.
- It reads no clock and takes no bond, so a party that is losing can stop answering.
- Each challenge is a game of its own, in which both sides post a root in every round.

## Tollgate

| | Truebit | opML, as released | Tollgate |
|---|---|---|---|
| Phases | one | graph, then VM | graph, then VM |
| Hand-over | none | the caller's word | derived by the judge: kernel and VM routine leave the same bytes in one memory |
| Machine | WebAssembly | MIPS | RV64IM, with block instructions for matrix work |
| Cuts a round | 2 | 2 | a setting |
| Many challengers | one after another | separate games | separate games at once, sharing each dissection |
| Deadlines | fixed, in blocks | none | in log time, growing with the work owed, plus an allowance for outages |
| Judge | Ethereum | an EVM chain | five Raft replicas |

The last three rows follow from the load. With 50 challengers on each of 8,000 answers, a queue multiplies the time to a
verdict by the number of accomplices at its head, separate games make a server post the same root 50 times, and a fixed
window lets a crowd of challenges bury an honest server. See [shared dissections](shared-dissections.md),
[deadlines](deadlines.md) and [log time](log-time.md). Sampling and the stop rule are nodes of our graph too, so what is
proved is the text that the user got.

Tollgate is weaker in two ways. Its replicas may crash or lose their disks but are trusted not to lie, which a blockchain
does not ask. And it has no forced errors: a watcher earns only when someone cheats, so in an honest market somebody, such
as the operator or a large buyer, must pay for the watching.

## Others

From the same survey before the design, in less depth.

**Arbitrum BoLD** (read) has three levels and commits to whole histories. All claims meet all others, anyone can defend a true one, and a
dispute ends within two challenge periods. Here only the server can defend its answer, and a deadline grows with the work owed.

**Cartesi's machine**, version 0.19, is the only one that was timed: one short trial on a shared 32-core x86 machine, not repeated since.
It made 430M steps a second, and a 4096 x 4096 product of 8-bit integers in 0.17 s. A step's proof was 15 to 19 KB, and took 0.8 to 1.7 ms to check.
It runs any program. That generality is what [our instructions](instruction-set.md) and [our memory](memory-layout.md) give up, to fit 4 KiB.

For Optimism's Cannon, Gensyn's Verde, TAO and EigenAI we had only second-hand figures, so none is compared.
