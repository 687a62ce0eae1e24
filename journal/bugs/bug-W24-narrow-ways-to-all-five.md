# W24: the clock ran while no large packet got between the parties and any replica

## How it showed

For 25 s, packets of over 1,280 bytes were lost from every party to all five replicas, as behind one router with a wrong MTU. The allowance was 10 s. Log time gained 22.6 s, and right answers fell by timeout.
The same happened when the replicas' large packets were lost.

**Found by** a run with real processes, during the review of [W1](bug-W1-deaf-leader.md)'s fix.

## Cause

The judge [holds the clock for parties that fall silent](bug-W1-deaf-leader.md). A large batch blocks its connection, which does fall silent. But its party has other connections, and dials more, and their handshakes and pings are small. So it counted as present.

## The fix

A replica sends **padding** on each line that it listens to, and the party echoes it (`wire::padding`). The first is 9,000 bytes, which fills a jumbo frame. Later ones are 1,500 bytes, at most four a second and one at a time.
TCP delivers in order, so a padding that is lost in either direction silences its line.

- A new line is not present until its first echo has come. If that is late, its party is absent, though it was never present.
- A party that has such a line open has not gone, even if its blocked lines have been reset.
- Padding is not counted as a long message on its way, by which a client judges a slow link.

Paddings are HTTP/2 frames of a type of their own, and both ends agree to them in the TLS handshake. A client that offers only `h2` sees no change, and its small packets still count.

| Option | Why not |
|---|---|
| A gRPC call that streams padding | A call is charged 20 KiB and three copies of its longest message. Across 2,047 seats that is a fifth of the room |
| Pad only the pings | A line that is busy with small messages is never pinged |
| Count a plain `h2` client as a guest | Any two silent keys would then outweigh any number of such clients |

## Tests

`log_time_stands_still_while_no_large_packet_gets_from_a_party_to_any_replica`, `log_time_stands_still_once_no_large_packet_gets_from_any_replica_to_an_idle_party`,
`the_clock_waits_for_parties_that_keep_calling_and_never_echo`, and wire `a_party_echoes_between_its_frames`.

With real processes in network namespaces, `nft` dropped packets of over 1,280 bytes for 25 s, under load and in the middle of games. That is one run each, on a busy machine.

| Lost | Before | After |
|---|---|---|
| From every party to all five | Log time gained 12.2 s | It gained 0.8 s, and every promise held |
| From all five to every party | It gained 25 s. Honest watchers lost games, and 70 wrong answers stood | It gained 0.6 s, and every promise held |

## What it costs

- 9 kB each way for a connection that is listened to, and then up to 6 kB a second. At a full replica that is 1.5 kB a second for each, or 3 MB in all (calculated).
- A new line counts as present one round trip later.
- With jumbo frames, a path that passes 1,500 bytes and not 9,000 shows only on new lines, and on those that carry something large.
- The parties' protocol has an optional extension, and soundings have one more list.

## An independent review

The promise check's `narrow-all`, which had broken `allowance-kept`, held in two runs, with seeds 1 and 2. It is now in the default set.

Nothing was found by reading for memory or for narrow links. Paddings are constants, and a line has one in flight. A link that takes longer than a line's silence to carry the first one makes its party absent until it has, which can only hold the clock.
The changed test of lost large packets keeps its bound of 3 s. It waits for a hold of 4 s in place of watching for 120 s, and now also shows that the clock starts again. The unit tests of attendance watch longer holds.
