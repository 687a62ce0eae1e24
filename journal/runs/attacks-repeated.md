# The attacks, repeated

Outside trials broke `81b9cd0` in several ways. Someone who wrote none of the fixes ran each attack again, against the shipped roles under
`tollgate up`, and then read the new code for more. All is measured unless it says *reasoned*.

The machine had 32 cores and was busy with other work. Its load average is beside each timing. The old binary was a release build and the new
one a development build, which is optimised and has debug assertions.

## Each attack

| Attack | What happens now | Load |
|---|---|--:|
| 75 long decoys and 3 short lies, dissected in one tick, against a watcher with one thread | In two runs all three lies fell, and the watcher lost no game and none of its allowance. Only 37 and 51 decoys were still pending by then, so this was milder than on a quiet machine | 85 to 145 |
| 110 decoys that an accomplice challenges, against a watcher with the least stake | It made its pick after 24 s of the 56 that it had, and the lie fell. 75 decoys were still pending | 85 to 145 |
| A cheater contradicts its own lie, to unbond that watcher | The watcher's stake is whole, and it overturns the next lie | 85 to 110 |
| A spent nonce again and again, at a huge tariff or at the offer's | No free tokens. 127 of 127 and 128 of 128 honest purchases were served | 85 to 110 |
| One token bought at a tariff that locks the server's whole stake | Declined as `WrongTariff` | 85 |
| 16 free, silent offers whose stake is taken out | 120 of 120 purchases served, the slowest in 90 ms. A `unix:` endpoint is not dialled | 85 |
| Calls without a body, at a server | [Fails](#calls-without-a-body) | |
| A flood of batches, at the leader | [Fails](#floods-of-batches), unless some dozens of bonded keys join in | |

## Under attack

Each run lasts 60 s unless it says otherwise. The leader has two cores, and its followers share four. Throughout, a bonded party with a ticket
challenges five real answers a second, on a fixed schedule, and so does a second party without a ticket. *Pace* is log time over wall time.
*Memory* is the victim's most, in MiB, in the first, third and last sixth of the run. An idle leader has 90.

With no attack, at a load of 85 to 330, the pace was 0.95 and the slowest challenge took 138 ms.

### Calls without a body

Four connections at a time each open 140,000 calls at a server, and dial again when they are hung up on.

| | Pace | Slowest challenge | Memory | Slowest purchase | Load |
|---|--:|--:|---|--:|--:|
| Before | 1.00 | 43 ms | 5,177 in 10 s. The attack was stopped at 6,000 | 4.0 s | 109 to 132 |
| After | 1.00 | 54 ms | 160, 88, 99 | 0.22 s, of 248 | 94 to 127 |

### Floods of batches

A *stuffed* batch is 218 forged contradictions, and a *plain* one 512 challenges of an answer that does not exist. Each stream sends eight, and then
waits for the answers or *hangs up* after 30 ms. There are 200 streams on one connection, or four on each of 200.

| Sender | Connections | Batches | Pace before | after | Slowest challenge before | after | Memory before | after | Load before | after |
|---|--:|---|--:|--:|--:|--:|---|---|--:|--:|
| No account | 1 | Stuffed, hangs up | 0.002 | 0.89 | over 60 s | 719 ms | 975, 2,689, 5,218 | 639, 682, 689 | 87 | 125 |
| No account | 1 | Stuffed, waits | 0.004 | 1.00 | 29 s | 113 ms | 202, 155, 230 | 177, 188, 238 | 98 | 109 |
| No account | 1 | Plain, hangs up | 0.06 | 0.94 | 4.4 s | 141 ms | 307, 552, 672 | 192, 271, 322 | 127 | 89 |
| No account | 1 | Plain, waits (after: 180 s) | 0.48 | 0.94 | 800 ms | 243 ms | 421, 723, 702 | 433, 714, 516 | 137 | 117 |
| No account | 200 | Stuffed, hangs up (after: 180 s) | 0.006 | 0.99 | 13 s | 221 ms | 1,247, 1,839, 3,383 | 483, 496, 488 | 90 | 138 |
| No account | 200 | Plain, hangs up (180 s) | | 0.99 | | 129 ms | | 588, 607, 627 | | 154 |
| Bonded, no ticket | 1 | Stuffed, hangs up | 0.002 | 0.92 | over 60 s | 438 ms | 762, 2,173, 3,541 | 621, 685, 689 | 213 | 106 |
| Bonded | 1 | Stuffed, hangs up | | 0.90 | | 829 ms | | 677, 672, 688 | | 152 |
| Bonded | 200 | Stuffed, hangs up | | 0.98 | | 127 ms | | 390, 436, 408 | | 89 |
| Bonded | 200 | Plain, waits | | 0.90 | | 208 ms | | 287, 459, 639 | | 125 |
| 20 bonded keys | 20 | Stuffed, hangs up | | 0.54 | | 915 ms | | 172, 167, 157 | | 175 |
| **50 bonded keys** | 50 | Stuffed, hangs up | | **0.18** | | **3.6 s** | | 415, 439, 394 | | 159 |
| **200 bonded keys** | 200 | Stuffed, hangs up | | **0.005** | | **12 s** | | 580, 725, 693 | | 125 |

The challenges are those of the party with a ticket, though the old binary knew none. The new one answered them all. The loads are the middles of their ranges. "After" is `c431e41`.
Some were run again at `005a3bc`, under a load of 54 to 107. Four floods by one key kept a pace of 0.93 or more, with no challenge over 0.6 s and no more than 712 MiB.
Fifty keys gave 0.30 and 2.0 s.

Memory is level only once the connections' room of 512 MiB is full, and the replica hangs up on the sender. The attacker leaves its finished streams
open, so the slower floods take over a minute to get there. The one with plain batches that waits stayed under 750 for five minutes.

The party without a ticket did as well while the flood had one connection or a ticket. Beside 200 strangers' connections from its own address it waited up to
2.5 s, and had to send some challenges twice.

## Found by reading, and fixed

HTTP/2 keeps each frame and each call in a table that never shrinks. The other ports [charge for that](../decisions/ports.md), but the parties' port did not, and it allowed
headers that took more than a call is charged. So a stranger could still take a replica's memory, at over a megabyte for each of the 5,000 idle connections that fit.

| Each connection sends | Connections | Memory before | Of which charged | Memory after |
|---|--:|--:|--:|--:|
| 8,000 frames of one byte | 1,000 | 1,467, and rising | 140 | 454 |
| 2,000 calls, each reset at once | 1,000 | 1,060, and rising | 94 | 330 |
| 100 calls with 470 headers each | 400 | 1,409 | 510 | 161 |
| 2,000 calls without a body | 200 | 944 | 510 | 678 |

The port now uses the same meter as the others, and their limit on headers. A session that has stopped reading leaves even slow frames in the table
(*reasoned*), so those count as one burst.

## What is left

- **Some dozens of bonded keys can slow the clock, and two hundred all but stop it.** The cause is *reasoned*: owners take turns in a ring, so with 200 that use their whole
  millisecond, the task that ticks and each quiet party get one turn in 200 ms or more. Nobody forfeits, since the clock waits. Serving the quiet first would cure it,
  but the clock now relies on being as slow as the reading of a busy party's moves, and would need another way to wait for those.
- A key with no account gets its signed batches into the log, to be refused there: 5.6 MB a second on every replica in these runs. Each also sends the rules' thread a question that hanging up does not withdraw (*reasoned*).
- A connection without a ticket belongs to the first bonded party whose batch it carries (*reasoned*). Batches travel only under TLS, and the log and the feed have no signatures, so an outsider has none to copy.
  But a batch never expires. One that leaked would let anyone queue seconds of work ahead of that party's moves, on its guarantee, with the clock running.
