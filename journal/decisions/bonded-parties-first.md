# Bonded parties first

Current. For the shipped parties, gRPC and timed turns are replaced by [lines](lines.md).

## The problem

In a trial with thousands of servers the parties' port jammed, and log time ran for 45 s while almost nobody got in. Deadlines
ran against parties that could not move. The port [bounded memory](connections.md), but not time: one thread made the handshakes, served
every stream in the order in which it woke, and proposed the ticks. So a stranger could keep parties out, or stop the clock, as it chose.

## Figures

*Measured* on `tollgate up`, one run of 10 s each. Each replica was pinned to two cores, and a program with three threads flooded the leader from
loopback addresses. The machine had 32 cores and was busy with other work, so all times are rough. "Before" is a release build of `81b9cd0`, and "after"
a development build. Meanwhile a bonded party kept connecting afresh and sending a challenge, which goes through the log and is refused there; it gave up after 10 s.

| Flood (addresses) | Clock's pace, before | After | Slowest acknowledgement, before | After | Leader's peak MiB, before | After |
|---|--:|--:|--:|--:|--:|--:|
| None | 1.00 | 1.00 | 26 ms | 40 ms | 83 | 91 |
| Bare connections (1) | 0.83 | 1.00 | 1.6 s | 130 ms | 126 | 105 |
| Bare connections (5,000) | 0.70 | 1.00 | 0.9 s | 282 ms | 128 | 107 |
| TLS hellos (1) | 0.02 | 1.00 | gave up | 95 ms | 126 | 133 |
| TLS hellos (5,000) | 0.05 | 1.00 | gave up | 69 ms | 121 | 117 |
| Streams of pulses (1) | 0.02 | 1.00 | 5.2 s | 15 ms | 324 | 423 |
| Streams of pulses (200) | 0.02 | 1.00 | 5.0 s | 44 ms | 345 | 421 |
| Queries (1) | 0.07 | 0.99 | 2.8 s | 65 ms | 147 | 196 |
| Queries (200) | 0.06 | 1.00 | 3.7 s | 33 ms | 142 | 237 |
| Feeds, from the log's start (1) | 0.00 | 1.00 | gave up | 34 ms | 662 | 336 |
| Feeds (200) | 0.01 | 1.00 | gave up | 46 ms | 658 | 344 |
| Queries that are reset at once (200) | 0.02 | 1.00 | 6.5 s | 32 ms | 304 | 270 |
| HTTP/2 pings (200) | 0.02 | 1.00 | 5.0 s | 22 ms | 97 | 105 |
| Hellos, with one party's tickets | | 1.00 | | 300 ms | | 113 |
| Streams, with one party's tickets | | 1.00 | | 62 ms | | 411 |
| Four programs: hellos twice, connections and streams (5,000) | | 0.84 | | 512 ms | | 316 |

The floods of connections and hellos came at 21,000 to 37,000 a second after, and got through at 4,000 to 8,000 before. The load average was 90 to 170 before, and 45 to 75 after.
Under loads of 90 to 170, two slightly earlier builds kept a pace of 0.83 or more under each stranger's or party's single flood, but for the [hellos](#wrong-guesses) of the first.
The four programs at once then gave 0.80 and 1.2 s.

With the leader's accepting thread stopped for 15 s by `ptrace`, log time gained 506 ms, and then went on at full pace. Under floods of hellos and feeds from one address,
a lie was bought and overturned within 10 s.

## Knowing whose a connection is

| Option | Verdict |
|---|---|
| The first batch that is signed on it, as before | Comes after the handshake, which is the cost. A batch can also be replayed (reasoned) |
| A TLS client certificate | The same, and dearer (reasoned) |
| A signature in the first bytes | A forgery costs the replica more than a whole connection costs the caller (reasoned) |
| A MAC that the judge issues | A party with an empty disk must first get in as a stranger, which is what a flood prevents (reasoned) |
| **A MAC under X25519 of the party's key and the judge's** | Chosen. Nothing is issued or stored, and a check is one hash |

The ticket goes ahead of the TLS hello, and covers it. In the server name it could not, and a copy would get a session. A serial number keeps an eavesdropper from
using up the party's places with copies. Each replica keeps the set of bonded keys in memory, so an unknown key never reaches the rules' thread.

## Dividing the processor

| Option | Verdict |
|---|---|
| A limit on the rate of handshakes | Streams, queries, feeds and pings each stopped the clock as well (measured) |
| A thread for strangers | One stake then does the same harm, and a party that stakes must reconnect (reasoned) |
| **Each connection is one task, which runs in its owner's turns of 1 ms** | Chosen. All strangers share one turn, by address |

Queries wait for the rules' thread in two lines, with at most four of each owner's in them. Before, 4,096 of a stranger's had everyone else's refused, and
resetting a call freed its place but not its job.

## When the clock waits

| Option | Verdict |
|---|---|
| While any ticketed connection waits for its handshake | Misses what the kernel drops, and needs a budget for each party, or one could stop the clock (reasoned) |
| While the kernel's queue is not empty | Any steady flood then stops the clock, though parties get in (reasoned) |
| **While the leader cannot dial its own port as a bonded party** | Chosen. It meets whatever a party would, and only a real jam sets it off |

The probe costs five connections a second. It misses one thing: when the room is full of parties, it gets in by evicting one. So the clock also waits after the eviction
of a party that held under a mebibyte. The leader need know nothing of followers' ports, since it serves all that they do.

## Wrong guesses

- The certificates were not the only P-384. The TLS library's clients also began with it for the key exchange. That came to light when a replica that offered only X25519 asked for a second hello, which a ticket does not cover.
- At first a client repeated only its request to connect. Under a flood of hellos a bonded party then took up to 4.1 s, and the clock ran at 0.55 to 0.64. An overflowing queue
  also drops the hello of a connection that seems open, which is the likely cause. Now the whole handshake is repeated every 200 ms, and the accepting thread does less. The two were not measured apart.
- All parties' handshakes first shared one bounded line, which some 60 stakes could have filled. Now each party always has one place.
- The test in which too many parties connect once saw the clock move, on a starved machine, and did not in 20 more runs. Two ways for that to happen were closed: that shared line, and
  a wait for evicted parties that went by the wall clock and so ran out during a stall. Which it was, if either, is not known.

## What is left

- Strangers with hundreds of addresses starve other strangers: in those floods a client without a ticket waited from 0.3 s to over 10. A gateway avoids that with a staked `--key`.
- One thread accepts about 40,000 connections a second (reasoned from 37,000 at 93% of a core). Beyond that the clock slows, because parties really are delayed.
- Past the room's 3,300 parties the clock stands still for good. That is safe, and no use. It was [changed later](too-many-parties.md).
- Whoever sees a ticket, and gets its copy to the replica first, sends that one connection to the strangers' line.
- A connection without a ticket still gets a party's share of the log by carrying its batch. Only replicas see batches today. That must go before the log shows their signatures.
- The probe sees nothing that lies in front of the leader's machine.
