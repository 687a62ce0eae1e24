# A log that anyone can check

Current. In a private market, strangers now get the log with [sealed-evidence](sealed-evidence.md).

**Decision.** Each replica has its own key. Entries keep their batches' signatures. Two hashes run along the committed log, and every replica signs both after the same entry,
about once a second. Anyone can read the entries, the signatures and a signed snapshot. [protocol.md](../../docs/reference/protocol.md#the-signed-log) has the formats.

## The problem

Five replicas shared one key, and dropped a batch's signature once one of them had checked it. So a forged act or a wrong verdict left no trace, and no signature named a replica.

## What a head covers

| Lie | What shows it |
|---|---|
| A forged act | The hash of the **log** covers an entry whose signature is bad |
| A wrong verdict | The hash of the log is right, and the hash of the **results** is not what the rules make |
| Created credits | The same. The results cover the supply, and a page of the accounts at each head |
| A fork or a rollback | Two different heads with one number |
| A false snapshot | Its signed hash of the rows, or the next head after it |

One hash for both would do to detect a lie. But a reader could then not tell a replica that broke a rule from a relay that garbled an entry.

Options for binding the state, all reasoned and none built:

| Option | Verdict |
|---|---|
| A Merkle tree or a multiset hash over the rows | Each write pays. And rows are written at different times on each replica: most games never become rows at all |
| Hash every account at each head | 300,000 accounts are about 30 MB a second |
| Hash the accounts that changed | It needs a second set of changed accounts beside the one for saving, and trusts the code that marks them |
| **Outcomes, events, and 1,024 accounts in rotation** | The cost is bounded. With 300,000 accounts, a balance that is wrong and unused shows within five minutes |

Where a head falls depends on the log alone: a new second of log time, or 4 MiB. So no entry and no message is needed to agree on it, and a reader gathers the five signatures itself.

## An honest replica never signs twice

A head is made when an entry is applied, and only committed entries are. A replica on an old or empty disk therefore makes the same heads again. It signs nothing until it has rejoined,
since its last head would look like a rollback.

The last 8,192 heads are rows of the state. In memory alone they would be lost at a restart, and after three restarts no old head would have three signers.

A restore from a backup really is a rollback. It already began at a term above all others. That term is now the Unix time times 2^20, so the high bits are an **epoch**, and nothing more has to be stored or agreed.
A judge that goes on after losing three disks has no new epoch, and may sign a fork in good faith.

## Screened acts

Screening used to cut refused acts out of a batch. One signature covers them all, so now the batch stays whole, with a list of the places to skip. A replica that skips a good act
only censors it, which the log could never show anyway.

## What a public log lets strangers replay

"Every act is safe to repeat" had hidden an assumption: that only its sender repeats it, and soon. These three were found by reading, and tests now hold that each fails.

- **A refused act is in the log too.** A challenge that was refused for want of stake could be sent again once it would be accepted. The watcher would forfeit a game that it knew nothing of.
- **A batch made a connection its signer's.** A copy would have used up a bonded party's guarantee.
- **An order whose nonce is spent counts against its user.** About a thousand copies of old orders would have had a server refuse that user for ten minutes.

| Option | Verdict |
|---|---|
| Remember the batches that were logged | State without bound, and a client's retry is the same bytes |
| An expiry in each batch | A refused challenge can still be replayed until then |
| Accept a batch only under its signer's ticket | Plain gRPC clients cannot send one, and a process with many keys has one connection |
| **Sign the hash of a secret, and log only the hash** | 16 bytes and one hash. No state |

An order has a second signature instead, which stays with the server. That leaves the claim as it was, and costs the server one more check of a signature. The secret cannot be the nonce's,
since one nonce goes to several servers.

A connection is now a party's only by its ticket. The *introduction*, a class in each queue that checked a new connection's first signature ahead of strangers, is deleted. It also let any stranger hold the clock a little.
Credit, the guarantee and seats all follow from the ticket, which is never logged and is now made for one replica's key.

## Readers

A reader is a position. It holds back no purge: one that falls behind is told so, and takes a snapshot. The first version woke each reader at every entry, from the rules' thread, and charged
nothing for a part that had been read and not yet sent. Both were found by reading it as an attacker would. Readers now look every 20 ms, and each is charged for a part.

Replicas keep 512 MiB of log, as before. `market.json` writes 2.8 MB a second at 2,300 purchases, so that is under three minutes. The default was not raised, because a restart reads the whole log and has 5 s. The cost of raising it was not measured.

A snapshot needs an entry at which all replicas hash their rows, which `operator hashes` already had. The leader proposes it, and never while disputes are churning, since the checkpoint would save them all at once.
A reader waits for the next such entry, and gets its own iterator over that checkpoint. So no file is written. A reader that is slower than 1 MiB a second loses its iterator.

## What it costs

*Measured* on the short forms of the workloads, on one machine of 32 cores that other work held at a load of 40 to 106. *Before* is `857e098`. *After* is `c952acd`, which also has the audits' rules.
The figure is the processor time of the busiest replica, in seconds. Wall times were noise at that load: the storm's p99 was 2.5 to 3.8 s before, and 2.8 to 3.5 s after.

| | Before | After | Log, before and after |
|---|---|---|---|
| Storm, four seeds | 5.45, 4.67, 4.48, 4.58 | 4.87, 4.94, 4.52, 4.68 | 47.5 and 48.7 MB |
| Market, two seeds | 19.1, 18.8 | 20.5, 18.9 | 78.3 and 85.0 MB |

The dearest check by the work meter went from 703 to 704 us. In a profile of one storm, all of BLAKE3 on the rules' thread was about 1.6% of the replicas' time, and 5% of that thread's.
So the hashing stays on that thread, where a checkpoint needs its result. Another thread would use the same two cores.

Then 15 streams at each replica read old entries from random places and asked for snapshots, all through a storm. They were sent 5 and 6 GB.

| Two runs each | Busiest replica, s | Its memory, MiB | Storm p99, s | Receipt p99, ms |
|---|---|---|---|---|
| No readers | 5.1, 5.1 | 311, 314 | 2.8, 2.7 | 63, 97 |
| Readers | 6.8, 6.2 | 323, 317 | 2.8, 3.5 | 64, 68 |

Not measured: replicas of two cores, and a snapshot of millions of answers.
