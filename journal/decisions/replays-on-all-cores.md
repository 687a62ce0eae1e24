# Replays: on all the cores, and no more of them than a game needs

Current.

**Decision.** Every worker keeps its own core, and a replay borrows the cores of idle ones, a batch at a time. On a device, short batches of many replays are merged. A replay runs only as
far as it is asked about. A trace that sheds its cache keeps what the later rounds of its game need.

## The problem

At 7B the judge is idle, and a verdict waits for replays. Each ran on one thread, for 70 s. A challenger decoded from the first wrong token to the end, which took as long again. And a trace is 600 MB, so a storm's
traces were shed between rounds, and any later round could cost half a replay more.

## Using the machine

| Option | Verdict, reasoned |
|---|---|
| One worker, with all threads | The VM's steps use one thread. Challengers who steer there would hold a party to one core, while its deadlines are divided by all |
| All workers' replays in one batch, on all threads | The best use of memory's bandwidth. But a move that decodes gets one position for each batch, and so waits for everybody else's prompts. On two cores that is 48 positions' time for each token, where its deadline allows under four |
| Merge only the decoding | A merged batch has to wait for the one before it. At the floor speed that can be 1.5 times a lone step |
| **Lend idle cores** | Chosen, for processors |
| **Merge short batches** | Chosen for a device, where they would queue anyway |

[The argument for deadlines](declared-speed.md#why-an-honest-party-is-never-late) needs each worker to have a core's speed, and the scheduler to choose what it works on. Lending changes neither: nobody waits for a crew,
a core that is in the VM is not lent, and a batch has at most 96 positions for each thread. A worker that wakes up shares its core until the batches under way end, which is within the `stretch` that deadlines count.
A party still measures its speed with one thread to a move, so it declares nothing for the lending. With a device it measures through the device.

A model gets a thread for each 16 MiB of weights, so `tiny` borrows nothing.

A watcher that began a check on each of 32 cores would find 32 lies at the same moment, and its cache holds 13. So where a few checks can use all the cores, it begins no more than half the cache would hold.

## Doing less

- **A check stops at the first wrong token**, and a pick at the first false root. A lie in the prompt is then never decoded past. A liar that posts true roots beyond its lie can still force the decoding, so deadlines count it as before.
- **A move runs only the positions up to its interval's end.**
- **The first look inside a position notes what the cache gave it**: 1.5 MB at 7B. Later rounds go through the position with no cache.
- **Steps in attention keep that one layer** of the earlier rows, a thirty-second of the cache. [Traces](traces.md#attention-in-a-long-answer) had rejected that copy, when it bought nothing.
- **A trace whose game has narrowed sheds first**, so it does not push out one that still needs its cache.

So a game costs a side one refill, up to the disputed position: half a replay on average. A challenger has its check on top, which makes 1.5 less what its cache kept whole. A game in attention can cost two more refills if memory is very short,
one for the layer and one for the proof's row. Keeping each row's sibling hashes would save the second, and was not built.

## Results

Measured with `workloads/7b-storm.json` on smollm2 in place of 7B, and `--cache-mib 360`, which holds as many traces as the default does at 7B on 128 GiB. Each row is one run. The machine's 32 cores had
90 to 210 busy threads, so the times say little. The first row is a release build, and the others are development builds with AMX. A side's replays are its `replayed_positions` over the storm's positions.

| | Verdict p99 | The server's replays | The watchers', checks included | The watchers' processor time |
|---|--:|--:|--:|--:|
| `81b9cd0` | 45 s | not counted | not counted | 269 s |
| All of the above but the last point | 19 s | 0.47 | 1.45 | 166 s |
| All of it, and caches that are sized once | 29 s, with twice the other work | 0.44 | 1.39 | 130 s |
| The same, with each lie challenged as soon as it is found | not comparable | 0.07 | 0.99 | 110 s |

The last run failed on the time of the judge's checks, with a p99.99 of 2.4 ms on the overloaded machine. In it 17 answers had ended as rejected purchases, which was not traced.

The watchers' figure is close to the goal of 1.5 because that workload has them sit on 64 lies with room for 13. Where the lies fall moves it by about 0.04 from run to run (reasoned).

I had expected most of the gain from keeping more between rounds. But `81b9cd0` began only 61 of the watchers' moves without a whole trace, and 83 of the server's, since its scheduler already plays begun games first. So
most of the gain here is from the kernels and from not decoding. What is kept matters when rounds are slow, or many games are open.

On `7b-shape` itself, three answers of 1,020 + 9 tokens with room for one trace were overturned in at most 17 s, on the same busy machine.

A `tiny` game takes both sides 417 to 437 us in the best four of 24 runs, against 395 to 398 before: the price of the notes and of the wrapper. Its replays take 1.7 ms against 2.1, with AMX.

## The full storm

[At 7B](../runs/benchmarks.md#a-storm-at-7b), with 8 cores a side and no AMX, verdict p99 was 143, 178 and 254 s, where `81b9cd0` took 240, 252 and 362. That is 0.60 to 0.71 of it, and the goal was a half.

On those processors the two builds read a 150-token prompt at 49 and 48 tokens a second, on two threads. So all of the gain is from doing less. The watchers used 4,000 to 4,740 processor seconds in all, against 5,410 to 6,420.
Both sides' cores were busy when looked at in mid-storm, so lending has nothing to lend. What is left is the refill of about 0.4 replays an answer on each side. More cache or faster kernels would shorten that (reasoned).

The median verdict is hardly sooner than the last: 120, 166 and 230 s. The baseline's were 148, 152 and 300. It seems that all games go through their early rounds before any ends; that was not traced.

A first attempt challenged at 1,260 s, and was stopped after eight minutes. Forging an answer takes over 200 processor seconds, so the verdicts would have waited for the sales.
