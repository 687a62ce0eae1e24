# The simulator

Current.

The promises are about what happens when three or four things go wrong together. A test with five
processes tries one such order in a few seconds, and cannot try it again. `tollgate sim` runs the real
replica, client, advocate, server, watcher, buyer and adversary on one thread, and a seed replays it.

## One runtime for each process

The question was how to pause, crash or skew the clock of code that calls `tokio::spawn` and
`tokio::time` freely. Only the chosen option was built; the others were reasoned about.

| Option | Why not |
|---|---|
| One paused runtime for all | Nothing says which process a task belongs to. A "crashed" replica's tasks would go on to the end of their polite shutdown, and there is only one clock. |
| A runtime trait in every crate | A parameter on most types of seven crates, for the sake of a test. |
| `madsim` | It replaces tokio when the simulator is built, so the binary that is shipped could not have the command. |
| `turmoil` | The right idea, but it simulates sockets. Every run would pay for TLS and HTTP/2, and those bring clocks and randomness of their own. |
| **A paused runtime for each process, taking turns** | Chosen. A crash drops it, a pause skips its turn, a jump advances it alone. See `world/process.rs`. |

The price is that messages cross only between turns, so one takes at least a step (4, 10 or 20 ms, by
seed). Inside a process, timers keep their millisecond.

Two sources of randomness had to be removed. Tokio draws the order in which it wakes those who wait on
a `watch`, and takes a seed only under `--cfg tokio_unstable`, hence `.cargo/config.toml`. `openraft`
draws election timeouts; its own seeded runtime panics if a task that it did not spawn makes it spawn,
which serving a peer's entries does, so the replica has a small one (`raft/runtime.rs`) seeded by its
boot number. Every `select!` in these crates must stay `biased`. With that, the first build gave the
same digest on 2 threads and on 10.

## Checking without a search

Everything that the judge reports only moves forward: log time, the count of claims, a status, a
game's rounds. So there is no search for a linearization. One record holds all that any party has been
told and when; a read must show what was known when it began, and nothing may contradict it. Log time
is in every reply and changes several times a second, which makes it a far sharper probe for a stale
read than an answer's status. A move that is accepted twice shows a rollback with no read at all.

Two promises are conditional on the faults, and for those the simulator looks at what it has done:

- A party is *cut off* while it can reach no serving replica that can reach the leader. That is added
  up in log time over the whole run, and only a total above the allowance excuses a forfeit, or a wrong
  answer that becomes final. Reconnecting, failing over, lost messages and slow processors excuse nothing.
- Log time may pass only while three replicas can talk, and no faster than the fastest clock, give or
  take four ticks.

Faults come in episodes, and each run uses a random few of the kinds. One episode is scripted: three
replicas go on alone, one loses its disk, and it is left with the two that missed everything. At most
two replicas are without their data at a time, and one counts as whole again the moment it says so.

## What it found

Seeds 0 to 9,999 at commit `49fa9aa` broke no promise (digest `264234cb442b…`). They took 46 minutes of
processor time in a release build, 0.28 s for a run of 26 simulated seconds, on a busy machine. In them
were 122,000 answers, 182,000 games, 3.6 million reads, 55,000 crashes (17,000 with a wiped or rolled-back
disk), 44,000 partitions, 24,000 pauses, 10,000 snapshots and 980,000 refusals as busy. An honest party
was excused for being away too long 406 times, and the honest server lost 10 answers that way.

It found one bug, in its 84th run: a corrupt block made the rules panic ([bugs.md](../bugs/bugs.md)). So few is
as likely to mean weak checks as sound code, hence the planted bugs. Each is a patch in
`crates/sim/planted/`, which `catch.sh` applies to a scratch copy. From seed 0, at the same commit:

| Bug | Caught in run | As a breach of |
|---|---|---|
| Acknowledging before fsync | 7 | linearizability |
| No rejoin gate | 11 | linearizability |
| Wall-clock deadlines | 8 | log time |
| Finality over an open game | 1 | finality |
| A follower reads one entry too early | 24 | linearizability |
| A deposed leader answers reads | 9 | linearizability |
| A refusal as busy is dropped | 2 | response |
| Deadlines leave out the allowance | 117 | fairness |
| A restarted server does not ask what it owes | 13 | fairness |
| A restarted watcher skips what it missed | 15 | soundness |
| The buyer does not check the receipt's tokens | 7 | delivery |
| The refund goes to the server | 1 | conservation |
| A restart forgets the credits burned | 1 | conservation |

None was caught by the checks of the feed, the round bound, agreement or progress.

The first try at that table showed two blind spots, neither of which a clean run would have:

- **The dropped refusal survived 400 runs.** The flood had been sized to overflow a lane of 4 MiB, the
  lanes had since grown to 16, and in a sample of 96 runs nothing was refused at all. A lane's room is now
  a replica's setting, which most runs make tiny. The test also fails if any kind of fault, refusal or
  verdict never happens.
- **The forgetful watcher took 172 runs**, because a second watcher covered for it. Most runs now have one.

Fairness is the bluntest check, since few cut-offs come near the allowance. Two harsher variants were
tried once each and found nothing: 600 runs with extra cut-offs, all of 5 to 6 s against an allowance of
6, and 400 in which a party's one-way partition never stalls the other way.

## What it does not cover

- gRPC, TLS, the real log and state files, the server's batching threads and the OpenAI API. The tests
  with real processes have those. The simulated disk is the contract in `host/disk.rs`, not `fjall`.
- Flow control: a simulated stream has no window.
- Size. A run has at most 20 answers and 6 challengers. Computing takes no time but a drawn delay.
  [Two later kinds of run](simulated-time.md) charge for it, and have parties that are short of credits.
- Between a party and a replica, a one-way partition stalls the other way too after a second, as TCP
  does. Between replicas it stays one-way.
- Production's clocks. A run has a 4 s response window, a 6 s allowance and ticks of 80 or 200 ms.
- Races between threads: each process is one thread.
- A change of terms, a party short of credits, and the operator's `vouch`. [Later kinds of run](../bugs/bug-T5-checks-that-cannot-fail.md#new-kinds-of-run) add hung disks, slow reads, steering and a restore.

## Once more, after the last fixes

At `ef61f69`, `tollgate sim --seed 1000000 --runs 10000`, on seeds not used before, found no violation (digest `26f0c402`). It took
44 CPU-minutes, for 71 simulated hours, 182,640 games, 37,625 crashes, and 16,757 disks wiped or rolled back.

## The planted bugs, again

Six had not been run since much of the code changed. All 13 were run from seed 0 at `d1f00ac`, and all were caught, with no change to the simulator.
Without a bug, the first 100 runs break nothing.

| Bug | Caught in run | As a breach of |
|---|---|---|
| Acknowledging before fsync | 7 | linearizability |
| No rejoin gate | 11 | linearizability |
| Wall-clock deadlines | 9 | log time |
| Finality over an open game | 1 | finality |
| A follower reads one entry too early | 8 | linearizability |
| A deposed leader answers reads | 9 | linearizability |
| A refusal as busy is dropped | 4 | response |
| Deadlines leave out the allowance | 56 | fairness |
| A restarted server does not ask what it owes | 18 | fairness |
| A restarted watcher skips what it missed | 72 | soundness |
| The buyer does not check the receipt's tokens | 7 | delivery |
| The refund goes to the server | 1 | conservation |
| A restart forgets the credits burned | 1 | agreement |

All were caught at `371416f` too. Two patches had stopped applying in between, when their code moved. So CI runs `catch.sh --check`, which builds
nothing and fails if one no longer applies exactly. It does not show that a patch still compiles, or is still caught: that takes the whole script, about five minutes.

It was run again at `0478133`, after the tree had been split and renamed. All 13 were caught, the last in run 72, and without a bug the first 100 runs break nothing.
