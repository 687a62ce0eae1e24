# The Raft library and the two stores

Current.

Figures marked *measured* come from `cargo bench -p tollgate-judge`: five processes on two cores each,
with TLS, signatures and fsync. The machine had 32 cores and was shared with compilers throughout, so
each figure comes with the load average. Processor time is steadier than wall time, and both are high.

## The problem

The judge must put 3.6 million small acts through a five-way replicated log in seconds, hold millions of
answers in 1 GiB, and later run unchanged inside a deterministic simulator. Consensus and storage are
not what this project is about, so both come from libraries.

## Raft: openraft 0.10

Trials before the design had shown openraft and raft-rs within a factor of two of each other, and both
far ahead of any store behind them. raft-rs has had no release since 2023. Neither was measured again.

What reading openraft's source changed:

| Its way | Why that hurts here | What we do |
|---|---|---|
| Entries are typed values | a storm's entry would be parsed and rebuilt for each of four peers | an entry is bytes, parsed once, when applied |
| Messages are capped by count | 300 entries can be 100 MB | the log's reader stops at 256 KiB |
| Snapshots and purges go by count | a tick and 400 KB of dissections count the same | both are off, and we trigger them by bytes |
| `initialize` campaigns, even with elections off | a wiped replica would found a second cluster | members are fixed, in a founding entry that is stored nowhere |
| Up to 1,024 entries are read ahead of the state | a follower that is catching up holds them all | it takes no more entries while 256 are unapplied |
| A leader with no quorum stays leader | parties wait on it for ever | after 0.8 s it names no leader, and sends them elsewhere |
| A heartbeat must return within the heartbeat interval | the default 50 ms fails between sites | 100 ms |

Its default leader ids let a higher-numbered candidate win a tied term, which would make split votes
rarer. We use the textbook's, because the rejoin rule is model-checked against those.

A follower campaigns after the lease (400 ms) plus 200 to 400 ms. **Measured**, under 2,300 claims a
second at load 20: the slowest receipt took 0.81, 0.89 and 0.83 s when the leader was killed, and 0.76,
0.79 and 0.91 s when it was paused. A shorter lease was not tried: there is room for one split vote
inside 1.5 s as it is, and a false election costs more than 0.2 s gains. Raft has a runtime of its own, so
that parties cannot starve its heartbeats. At load 100, and 1.5 million claims as fast as they would go,
the term stayed at 1. One storm run, under a profiler, ended in term 2; whether that was a split first
vote or a false election was not recorded.

## The log: `raft-log`

The plan was fjall for both stores. Only reasoned about: an LSM tree writes each entry to its journal
and again to a table, then a third time when a purge's tombstones meet it, and its write stalls (450 ms
in the trials) would sit on the path of every acknowledgement. Segment files of our own would be 250
lines of exactly the code that loses data. `raft-log` is those lines, by openraft's author.

Three traps. It waits 1 ms before each fsync by default, and with no wait it never groups them; we wait
20 us. It tells a torn tail from damage by the error's kind, and Borsh reports both as invalid data, so
fixed-size fields are read before they are parsed. And entries of the open file can be read only from its
cache, which must therefore be larger than a file.

Entries that have left the cache are read on [a thread of their own](stuck-replicas.md).

## The state: fjall

Chosen from the trials: it builds without libclang and noticed a flipped bit. It is never written on the
rules' thread (see [checkpoints](checkpoints-and-snapshots.md)), so its write stalls delay nobody. A read can wait while it
records a new file, which takes a few flushes. [backlog](backlog.md) has what it did wrong at scale, and how it is set up now.

## The slowest check was the allocator

A check may take 1 ms. The first benchmark said 6 to 23 ms of processor time, on every replica.

| Guess | Test | Result (*measured*) |
|---|---|---|
| mimalloc asks for huge pages, and the first touch clears 2 MiB | page clearing was a tenth of all samples; huge pages off | storm: 6-14 ms became 3-5 ms, and 0.5-2.7 ms once no checkpoint fell inside it. Claims: still 17-27 ms |
| The rules' thread drops the last reference to a memtable | looked for long runs of one symbol in a profile | wrong: none |
| | the same profile | the 16 longest runs were all `madvise`: mimalloc returning a checkpoint's memory from inside an allocation |
| | purging off as well | claims: 6-20 ms became 0.2-1.5 ms, for about 35 MiB more |

So a replica turns off both. What remains is over 1 ms on some replicas at load 100 and more. It may be
interrupts and the hypervisor, which this clock bills to the thread; [slow-checks](slow-checks.md) follows that up,
and ends by changing the allocator.

## Where it stands

| *Measured* | Load | Result |
|---|---|---|
| Receipts at 2,300 claims a second | 20 | p50 2.4 ms, p99 9.4 ms |
| | 115 | p50 8.0 ms, p99 21.8 ms |
| Claims of 124 tokens, one to a batch | 20 | 22,500 a second (the target is 25,000) |
| | 110 | 13,000 a second |

A claim costs the leader 57 us of processor time and each follower 82 us, a quarter of the signatures included:
two are checked and one is made for each claim. The followers are the limit, and batched verification is the
next thing to try. It was [not built](../runs/receipt-time.md#capacity): each check was made cheaper instead, and the target is now met.
