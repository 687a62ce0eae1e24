# Players and dockets

Current in outline. The order of work is replaced by [order-of-work](order-of-work.md), and the game by [game-tree](game-tree.md).

## The problem

The strategy of the game fits in twenty lines (`player::respond`): state your roots, or pick the first
segment whose end is not yours. All the difficulty is in knowing which moves are owed, for 400,000
games at once, without ever missing one. The feed has no events for single games, because a storm has
millions of picks, so a challenger has to work out where it stands.

## Three layers

- `player` is pure. A `Docket` takes in events, acknowledgements and re-read duties, and gives out
  requests and acts. Its tests drive it against the real rules with messages late, lost, replayed and
  silently dropped, and with no allowance to fall back on.
- `advocate` is a few shards, each a task around a docket, and workers that take jobs straight from a shared scheduler.
- `adversary` changes a `Strategy` and a `Courier`, and nothing else. A move at the last moment is a
  courier that tells the docket "busy, try again just before the deadline", so the honest code has no
  notion of dawdling, silence or garbage.

## How a challenger knows where it is

| Option | Verdict |
|---|---|
| Poll `Duties` | Reasoned only. Simplest, but every poll of a storm reads 400,000 duties on the judge's one rules thread. |
| A task for each game | Reasoned only. 400,000 tasks, each woken for every dissection. |
| A state for each game, holding its own roots and pick | Reasoned only. Fifty copies of each. |
| **A chain of places for each answer; a game is a mark on the chain** | Chosen. A dissection is decided once. A game is a few words, and no pick allocates. |

Polling stayed as the fallback, which makes the rest an optimisation. A game that stands still for a
quarter of the response window is looked up, one game for each interval. The test in which a challenger
hears *no event at all* wins on that alone. In fair weather the test counts one query a party, at start.

A dissection can come before our challenge is acknowledged, before our pick is worked out, or before we
have even checked the answer. Those are kept in a bounded table; one that has been dropped costs a query.

Two holes were found by thinking about restarts, and each has a test. A challenge sent just before a
crash can land after the restarted party has read its duties, so it looks a second time. And a duty that
was read before an acknowledgement can arrive after it, so a reply moves a game only forwards, or when
the game has said that it is astray.

## The order of work

A challenger's deadlines were guessed when this was written. [order-of-work](order-of-work.md) says what replaced that.

Deadlines grow with the work owed, so in a storm earliest-deadline-first is first-in-first-out: every
answer gets round 1 before any gets round 2. All traces are then live at once, and a cache that is too
small for them misses every time.

- *Finish begun games first, until some job has waited a quarter of a window.* Reasoned only. Safe, but
  it falls back to breadth-first in just the storms that are long enough to need it.
- *The same, while the most urgent deadline is far off.* Wrong: ten thousand jobs can share one far
  deadline.
- *A quarter of the workers keep strictly to deadlines, and the rest take begun games first.* Safe, and the first that
  was built. It did nothing: with traces cached a first round takes some 10 µs, so the strict workers had begun every answer
  before any pick was back. Every game then lasts as long as the storm, and every trace is wanted at once. Past 4 s, by the
  rule of [staggered-moves.md](staggered-moves.md), all 49 followers must pick too.
- **Moves go by deadline only as fast as one processor at floor speed would take them. Beyond that, begun games go
  first, and at most 8,192 answers are in play.** Deadlines are set for just that processor, so it meets them all. One
  worker is always left for it. An answer stops counting after a quarter of a window, so opponents who stall hold up nothing
  for long.

Every challenge is still sent at once; it is only the work that waits. A follower's patience starts when its pick has been
worked out, so the games that wait cost no picks. Both sides go by deadline and then by answer number, so they agree on
the order without a word.

Measured on a 32-core EPYC whose host was busy (its processors waited 180 to 350 s in each two minutes), with no backlog.
The parties used about a third of their cores, and every run failed the 1 ms check.

| In play, at most | 8,000 answers: verdict p99 | 80,000: p50, p99 | A replica's peak there |
|---|---|---|---|
| 2,048 | 1.85 s | | |
| 4,096 | 1.77, 1.92, 2.37 s | 16.9, 26.8 s | 777 MiB |
| No limit | 1.62, 1.67 s | 21.9, 28.8 s | 1,180 MiB |

So a limit costs the small storm time, since its last wave waits on round trips. In the large one it saves a third of the judge's
memory, and little time; I had expected much more, from the followers' picks. Those were not counted, but the log was no longer
without the limit. 8,192 is a compromise that was not itself measured. That `storm.json` just fits in it is no coincidence, as that
is the storm that showed the cost; a limit that follows the judge's latency would be better.

Starting long answers first was not built. An answer of 1,000 tokens has one round more than one of 100, and with thousands
in play that is small beside the time in the queue.

## What a dispute costs

Measured with `cargo bench -p tollgate-adversary --bench dispute`, in processor time on one core with
AVX-512, on a machine that was heavily loaded. Each side starts with nothing. One run of each.

| Model, prompt + output | Games | Rounds | Server: replay, then all moves | Challenger | Replays' worth |
|---|---|---|---|---|---|
| tiny, 105 + 23 | 300 | 6.0 | 0.89 + 0.40 ms | 1.04 + 0.32 ms | 1.45, 1.31 |
| the same at arity 2 | 300 | 24.3 | 0.97 + 0.92 ms | 1.13 + 0.82 ms | 1.95, 1.73 |
| smollm2, 870 + 130 | 3 | 7.0 | 1.17 + 0.09 s | 1.59 + 0.06 s | 1.08, 1.04 |
| 7b-shape, 60 + 8 | 2 | 8.0 | 4.46 + 1.72 s | 3.67 + 1.64 s | 1.38, 1.45 |

A challenger works out all the roots of a dissection, and does not search among them: they are hashed
side by side, and the *first* false one is the same for every honest challenger, which keeps them all on
one path and the server's work single.

`tollgate duel` took 7 rounds on smollm2 (8 games; at most 1,333 bytes and 235 µs a check) and 8 on
7b-shape (5 games; 2,805 bytes and 197 µs), against a bound of 9.

## Shards

The parties' own computation in the storm was 6 s of processor time, and they spent 18. Profiles of both sides, on a busy
32-core Xeon VM, found three things.

**Fresh memory.** A quarter of the watchers' time and over half of the server's was the kernel zeroing huge pages. Each side
grew by 230 to 300 MB in the storm, at about 12 ms a megabyte on that VM, and a task that took such a fault stood still for
15 to 30 ms. I blamed passing copies of the cache, in every size, and removed them ([traces.md](traces.md#no-copies)). That did not
stop the growth. The change of allocator did: in a storm of 3,000 answers the two sides' system time went from 1.9 s to 0.5 s.

**The one task.** The challengers' docket took 0.78 and 0.95 s in two runs, and the server's 0.40 and 0.46 s. That was after
hash maps had replaced B-trees, and a game was found without a search. What is left is cache misses, three or so for each of
400,000 acknowledgements. So the answers are now shared out by number among shards, the square root of the workers in all. With
four, a shard took 0.21 and 0.26 s, and 0.09 and 0.15 s, on the same busy machine. One task reads the feed for them all, and the
first shard asks the judge for everyone's duties. Its reply must not overtake the gap that caused it, or an old `Cleared` could
close a new game; so news and replies share each shard's one inbox, and the first shard hears last.

The solver is still one. Sharing it out too would have split the cache, and a 7B trace would fit no part of it.

**Waking threads.** Each burst of events woke every idle worker, from the shard, for jobs of 10 µs. Now one is called at a time, and
it calls the next. The share of wake-ups in the profile hardly moved (10% to 9%); they have only left the shard.

**Tried and dropped: the first challenge a round trip ahead** of those of the same process's other watchers, so that the server started on
every answer at once and one identity led all games. Separate watchers could not do that, and a workload's challenges are to fall due whatever
became of the others. Its gain was never measured by itself.

A proof waits, for at most a tenth of the window, until the same process's
other challenges are in. Otherwise a quick game would shut them out of the reward, and a storm would have fewer games than it says.

## Lies that count

A lie must change the claim, or there is no game. Flipping a bit of a node's result often does not: the
routine overwrites it, rounding removes it, or the node is in the prompt's last layer and nothing reads
it. So a forger tries the node's own result at the drawn step, then a value that the position has already
cached, and compares the claims. A test caught accomplices *winning*: the round in which they were to
throw the game was drawn from the round bound, and most games are shorter than that.
