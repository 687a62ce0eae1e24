# Reads in deadlines

**Problem.** The judge guaranteed a party's moves, and nothing of what the party must read to make them. Independent tests overturned right answers by [a long list](../bugs/bug-F1-listing-what-is-owed.md) and by [slow disks](../bugs/bug-F2-slow-reads-of-tokens.md). Only the chosen options were built. The others were weighed on paper.

## Listing

| Option | Gain | Why not |
|---|---|---|
| Act on each page of the list by answer, with several under way | No change to the rules | In a siege each answer has one early move and 99 late ones. The first 1,000 moves are spread over all 250 pages |
| List the answers by their earliest move | A small reply | The same |
| Count the list in each deadline | Simple | A deadline is fixed before the later moves are known |
| Hold the clock while a party lists | No index | A stake could list for ever |
| **An index by account and sequence number** | The wait for a move grows only with those before it | Chosen |

The index is a B-tree. A queue with holes would be quicker, but one check would now and then move all of it. It is not saved, so no format changes. A page names the bounds of the next 32, since sequence numbers are shared by all parties and a client cannot guess them.

## The rate of reads

| Option | Gain | Why not |
|---|---|---|
| Servers keep their own tokens | No reads | A party's disk is only a cache, and volunteers and auditors have none |
| Count 10 ms a move, which any disk can do | The clock never slows | A staller's round of 8,000 short moves takes 80 s for 8 |
| Count 1 ms, as for delivery | No deadline grows | A disk of 100 reads a second would need a twentieth of the pace, and one replica may cost only nine tenths |
| **Guarantee 1 ms, and count 2** | At a tenth of the pace, 50 reads a second meet the deadlines | Chosen |
| Add the fetch to the delivery | Simple | The two have separate guarantees and overlap, so the longer one is enough |
| Hold the clock only for answers on which a move is owed | Watchers' checks never slow it | A seat's report needs those checks |
| A pause of its own for the leader's disk | A clearer reason in the metrics | It has no budget, so one hung disk would stop the clock |

## Every wait between a party and its move

| Wait | Who | What covers it |
|---|---|---|
| Opening the model, and the tests of fitness and speed | All, at a start | It does not grow with what is owed. It counts as time away |
| Dialling, and the first reads | All | A fixed number of round trips. The clock waits for a jammed or full port |
| The feed | All | Its backlog is bounded by a gap. A party whose feed is a quarter of a window late asks for its lists |
| The list of owed moves and audits | All | In order, and the clock waits for it: a page pays for four ticks |
| The list of all games | All | No move waits for it |
| An assertion that the feed held back | Challengers | Asked for by answer, and used a page at a time. The clock does not wait for it |
| The list of late servers | Standbys, volunteers | The clock waits for it. **It is in the order of answers** |
| Tokens for a move, an audit or a volunteer's replay | All | In the deadline, and the clock waits. A more urgent fetch waits for eight pages at most |
| Tokens that a replica must get from its peers | All | The clock does not wait. The client asks another replica |
| The replay, and work that crashes lose | All | In the deadline |
| Notes and tokens for a seat's checks | Seats | The clock waits for the tokens. **Neither is in the report's deadline** |
| A line's turn at the port | All | The clock waits, and a turn moves what it pays for |
| The move's way to the log | All | In the deadline, and the clock waits |

## The two old limits

[W28](../bugs/bug-W28-only-followers.md), one slow follower, and [W55](../bugs/bug-W55-slow-link.md), a slow link, were looked at again, and no code was tried.

- W28's argument holds for reads as it does for moves: the other four cannot tell a slow replica from a sick one. What changed is that a starved follower's turns now carry what they are credited with.
- W55 needs a second feed that is open before the first is held back. Two replicas cut their feeds into different batches, and an event has no number of its own, so the two could not be merged without a change to the wire. Both would also cross the same slow link.

## The check

A verdict shows only a party that has spent its whole allowance. So the simulator's `comebacks` and the history check `allowance` hold each honest party to what it spends: no more than it was away, plus two response windows.
