# A follower hears a game only if it is slow

Current.

**Decision.** The feed sends a young dispute's demands and dissections only to its *insiders*: its first four challengers, and any other with a game of its own. Everybody else is sent them, from the
first round on, once the challengers have made no move for a tenth of a response window, the dispute is a window old, or its followers are called. A brisk game is settled before that, so most watchers hear only its verdict.

A subscriber asks for this by naming its keys in the topic `challengers`. The explorer, servers, standbys and anyone who names no key get what they got before.

## The problem

Every watcher was sent every dissection: about 4.5 KB for each of a storm's 8,000 answers. [On separate machines](fleet.md), with 200 watchers, that made the storm take 85 to 112 s.
But a [follower](followers.md) has no clock, so it needs no roots to be safe. It needs them only to step in soon for a leader who is wrong or dead.

## Options

All but the last were only reasoned about.

| Option | Verdict |
|---|---|
| A subscriber lists the answers that it wants | The list races with the acknowledgement of each challenge, and must be sent again to each replica |
| Followers hear nothing until they are called | An accomplice who leads can dawdle for a window in every round, and then lose |
| A follower asks after a short wait | It cannot tell a slow server from a slow leader. Its duties have only the first dissection, so it must become a game to see more. In a stalling storm all 400,000 would |
| The rules keep the audience and repeat the events | Survives a snapshot, but adds to each dispute's row, and needs a timer and a chore that reads dissections from disk |
| **The feed holds the rounds back, and tells them if the game is slow** | Chosen. The judge knows whose turn it is, and nobody has to ask |

Four insiders, because those are the challengers who [step in one after another](staggered-moves.md). One slow watcher therefore seldom makes a dispute public.

## How it works

The rules say who has become an insider, beside each entry's events. `protocol::audience` turns both into addressed events, on the thread that applies entries.
Whoever becomes an insider is sent what it missed, so the order of its acknowledgement and its feed does not matter. Most subscribers pass over an event by one test of a 64-bit mask.

Everything follows from the log and its time, so a cursor means the same on every replica. There is one exception. A replica that starts from a snapshot takes the disputes in it for public, and cannot send what was held back before.
A follower therefore asks for its duties if it has heard nothing for a window and a quarter. One that owes a move asks after a quarter of a window, as it always did.

A dispute is also made public by a seventeenth insider, or if private disputes hold 48 MiB between them. One entry repeats about 512 KiB at most.

## What an attacker gains

It needs the first four places on the answer. If those accomplices stop, or reach a true step, the verdict comes a tenth of a window later than it did. If they keep moving on a wrong path, or the server stalls for them,
they gain one window at most, once for each answer. After that every follower hears every round, as before. No deadline runs meanwhile for anyone who is not told.

## Measured

On a shared 32-core machine at a load average of 180 to 360, with a development build, so the times are rough. "Before" is the same build with no keys named.
The workload is `storm.json` cut to 4,000 short answers, 4 other servers and no backlog, run with `--shipped --checked-share 0`: 50 watcher processes.
Bytes are all that a watcher's sockets received in the run, claims and acknowledgements included. They were sampled once a second, so the last moments can be missing.

| | Before | After |
|---|---|---|
| MB a watcher, mean | 12.3, 14.6, 14.6 | 2.0, 2.7, 1.0 |
| Verdict p99, s | 11.3, 24.1, 26.3 | 3.5, 5.5, 7.3 |
| The busiest replica, CPU s in the whole run | 7.0, 7.9, 5.7 | 6.1, 6.2, 4.3 |
| Parties, CPU s | 112, 116, 129 | 55, 62, 56 |

The parties gain most here, since a follower that hears no dissection works out no pick. The fleet on separate machines has not been run again.

| Verdict p99, s, one run each | Before | After |
|---|---|---|
| A silent server: 500 answers, 12 watcher processes | 42.2 | 42.2 |
| A stalling server, the same | 84.0 | 83.4 |
| `accomplices.json` | 2.2 | 2.2 |
| `every-play.json` | 12.0 | 12.1 |

## Wrong guesses, and what is left

- The first limit on standing still was an eighth of a window. With a follower's own stagger on top, silent accomplices held a verdict up for 3.08 s, where the test allows 3.
- A storm so overloaded that its games stand still for a second, or last a window, becomes public and costs the bytes that it did before.
- Every watcher is still sent every claim's tokens, and each overturning twice: once for its checks and once for its games.
- The change shifted the timing of `sim --kind deadlines --seed 5073`, which then hung, for an older reason. A leader that was handing over with chores left proposed entries and had them refused in a loop. It now waits 4 ms after a refusal.
