# One seam between the graph and whatever runs it

Current.

**Decision.** The graph is a list of operations (`spec::ops`), which the reference, the VM's routines and every backend interpret. A backend is handed a whole batch
at a time, and owns its caches. It may fail at any call: the engine then drops the cache, and makes it again on the processor from the run's tokens.

## The problem

The order of a layer's nodes was written in the graph, in the batched forward pass and in the pass for one position on many threads. Which weights each node takes was written in
those two passes, the reference, the routines and the single-node path. A GPU would have added one more copy, and each new architecture would have changed them all. Runs
held the processor's cache by its type, and the honest replay had a field for a cheater's edit, which it looked at before every batch and every node.

## Where to cut

All reasoned.

| Option | Verdict |
|---|---|
| A trait with a method for each kind of node, and one loop above it | Activations must stay on the device, so it needs handles for them. A backend could not fuse nodes, and every new kind of node changes the trait |
| A trait for a whole run | Every backend would have its own stop rule, guesses, prefixes and batching |
| **A batch at a time, with the graph as data** | Chosen. Fusing is a pattern over the list. A node that fits no pattern is done alone |

An operation names its weights by their place in the weights segment, so a device needs one copy of that segment and no table. A new architecture is a new list, and a new
kind of operation is an arm in each interpreter, which the compiler asks for. Two things assume evenly spaced layers with [the same nodes](architectures.md): `Node::at`, and the routines that all layers share.

A backend also does single nodes, since a game asks for the memory between them. The processor could have done those, but would first have to fetch the whole cache: 600 MB at 7B.

## A cache is only a cache

Rows follow from tokens. That one fact is the whole of the error handling, and it is also how shedding, prefixes and a full device work: a run's cache may be shorter than the run, and
the next batch goes on from the last row that it has. So no error reaches a caller, and the scheduler and the server's lanes know nothing of devices.

I had planned to copy the cache off a failing device. But a device that has failed once cannot be trusted to hand it over.

The test fails each call of a device in turn, during a sale, a check and a game, and wants the same roots and proofs. It found one fault. When one run of a batch failed while making room, the runs that
had been planned before it still went to the failed device, and its results were used.

## Before anything is staked

The reference reads 6.7 billion weights for each position at 7B, one at a time. So it cannot make a run to compare with. `Engine::self_test` has the backend make two short runs, and the reference
checks the nodes of one position, each from the backend's own memory before it. In a model over 256 MiB it skips the middle layers. That position must give the row and the token that the batch gave. A device must also
have the processor's roots for both runs. The processor is tested too, since its kernels are chosen at run time.

This finds a wrong kernel or a wrong copy of the weights. It does not find a fault that comes now and then, or one that shows only in a long context or a large batch.

A party that has answers or games open does not exit over a bad device, since that would forfeit them. It starts on the processor, and sells nothing.

## Lies are a wrapper

`adversary::EditedReplay` goes through the edit's position by hand, with the calls that the self-test uses, and has an honest replay go on from the result. I first wanted a lying backend, which is neater.
But a backend never sees the sampling, the stop rule or the VM's steps, and lies are told in all three. What remains in the engine is that a run keeps any row that it was given, and never offers it for reuse.
