# The explorer

Its first four sections are replaced by [archive](archive.md). The rest is current.

The explorer now reads a mirror's [archive](archive.md). The first four sections are of the design that this replaced.

## The problem

People must be able to watch a storm of 400,000 games, and the storm must not notice. Queries run on the rules' thread,
which is the judge's bottleneck just then, and nobody controls how many browsers are open.

## What to follow

The options were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Mirror the games from the feed | Picks are not events, so the feed cannot tell a game. It would also have a follower send every dissection once more, and need memory for every open answer |
| Pass each browser's request on to the judge | The cost grows with the audience, and a storm draws one |
| Sample the totals, and look up the rest on demand within a budget | Chosen |

The totals are one `Overview` every 250 ms, since a storm lasts a few seconds and should still have a shape. The only
feed topic is settlements, for examples of overturned answers. The replicas' states come from the pulses that any client
gets anyway. Everything else goes through `memo`: browsers that want the same thing share one lookup, and all lookups
share 50 a second. The budget also bounds memory, as entries can only come at that rate and go when stale, so there is
no eviction policy to get wrong. Pages poll. A push channel would need the same sharing behind it, and state for each
browser besides.

The price: the explorer knows no list of open games or of watchers, and one crawler can use up the budget and leave
others with stale answer pages. It cannot touch the totals, or the judge.

## A wrong guess: sharing by key is enough

Measured with a storm of 8,000 answers by 50 watchers over a backlog of 1,000, and 200 scripted browsers on the market
page for 16 s around the challenge. One run each, in a development build, on 32 cores that other work was overloading.

| | Load average | Lookups a second | List requests refused | Explorer's CPU | Its peak memory |
|---|---|---|---|---|---|
| Each request lists the latest answers at that moment | 47 to 65 | 53 (the limit) | 167 of 2,380 | 2.0 s | 118 MiB |
| The lists are pinned for a second | 162 to 166 | 13 | 0 of 2,331 | 1.1 s | 89 MiB |

In the first run the budget held, and the totals were served in 1 ms at the median and 161 ms at p99 with 400,000 games
open. But the lists took 3.2 s at p99, and a screenshot had none. While thousands of answers fall each second, "the latest
eight" are different for every request, so nobody shared anything. Now the choice of answers is shared too, which limits
the lists to 16 answers and their servers' names a second by construction.

The two rows are not like for like. In the second the machine was far busier (every request took 1.6 s at p99, timed by a
script that was as starved as the rest), and the storm had barely begun to drain when the 16 s ended. A unit test holds
the pinning in place. Verdict times were 4.3 s and 17.6 s at p99, which measures the other work.

## Does the storm notice?

The short storm (400,000 games, no backlog) at `0a63b45` on a quiet 32-core AMD EPYC, without and with
`tollgate load --explorer`, whose one viewer keeps every page open. Each pair shared a seed, and the order alternated.

| Seed | Verdict p99, without / with | Receipt p99 in the storm, without / with |
|---|---|---|
| 40276 | 1.546 / 1.498 s | 59.5 / 54.6 ms |
| 68762 | 1.453 / 1.471 s | 39.1 / 49.3 ms |
| 693257 | 1.576 / 1.636 s | 51.3 / 54.6 ms |

No run failed. The explorer moved verdict p99 by -48, +18 and +60 ms, where the runs without it span 123 ms, so three pairs
show no effect beyond the spread. They could not show one of a few percent. The viewer's count of served and failed requests
was not kept, and a crowd of viewers has not been tried on a quiet machine.

## Names without weights

`tollgate answer` used to load the whole model to name a node. A name depends only on the number of layers, which the
manifest's graph gives, so `story::Legend` needs no weights, and `answer`, `duel` and the explorer share it.

## Drawing a game

To scale, a game is invisible after its second round: 25,025 nodes and 51,902 steps narrow by a factor of a billion. So
each round is a full bar, joined by a beam to the segment that it magnifies. Three tries at labels, each judged from
screenshots:

1. On one line where they fit: five of eight bars had none, the one with the named node among them.
2. Wrapped and shrunk to fit: a wall of digits that hid the picks.
3. Only on the pick and on single things, with the pick drawn a little wider than the rest. Kept.

## Hostile text

There is no escaping to forget. Scripts make elements and text nodes, and never HTML; the page's policy requires Trusted
Types and allows no policy, so the browser would refuse a slip. Control and bidirectional characters are replaced, and a
server's name always comes with the start of its key. The browser test buys from a server whose name is an `<img>`, with a
prompt that is a `<script>`.

## The playground and the key

An explorer that held the API key would let any visitor spend. Calling the gateway from the page would need CORS there
and a second origin here. So the explorer relays one path with the visitor's own key, and `up` prints a link with the key
after the `#`, which no request carries. The page [now calls the gateway itself](private-prompts.md#at-the-explorer).
