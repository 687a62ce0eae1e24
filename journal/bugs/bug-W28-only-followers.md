# W28: a party that reaches only followers had no guaranteed rate

Fixed, within [a limit that no design can remove](#what-no-design-can-remove).

**Found by** the author of [X5](bug-X5-documents-disagree.md#new-bugs)'s fix, by reading the journal's lists of what is left.

## How it showed

On an older design, followers that were kept busy held a party to [a quarter of its rate](../runs/storm-second-pass.md#moves-by-way-of-followers-built-and-taken-out). Moves have gone to the leader since.
A party that cannot reach the leader still has only the followers. Its deadlines count on the whole rate, so in a siege it could spend its allowance, and then lose. That broke promises 29 and 32.
The tests show the clock running. No forfeit has been staged.

## Cause

Log time waited for the batches that the leader had read, and knew nothing of a follower's queues.

## The fix

A follower counts, for each flow that has a guarantee, the log time for which its batches wait there, less what their service has paid for (`judge::backlog`). The wait ends when a batch is sent to the leader.
A follower that owes some flow over 600 ms, or a fifth of a response window if that is less, is **behind**. It says so in its soundings.

| Followers that are behind | The leader |
|---|---|
| Three or four | Holds the clock until they have caught up. Debts do not grow meanwhile, so no flood can keep that up |
| One or two, at which some flow's batch has got on in the last second | Holds it out of a reserve of 800 ms, which grows back nine times as fast as log time |
| One or two, which are stuck | Does not wait |

| Option | Why not |
|---|---|
| Wait for a batch that has been at a follower for some ticks | A follower that answers just in time serves a fraction of the rate. So debts add up, and outlast pauses |
| Wait for any follower, with a reserve of an allowance | Clients go another way only after a patience of log time. One stuck follower would keep its parties, and the market, for hours |
| Wait only if several are behind | A client sends all its moves to one follower |

## Tests

`log_time_waits_for_the_moves_of_a_party_that_reaches_only_followers`, `log_time_keeps_to_the_guaranteed_rate_at_one_follower_that_is_overloaded`, `waits_at_a_follower_add_up`, `it_waits_for_three_only_until`
and `one_follower_slows_log_time_to_a_tenth_at_most` each failed without the fix. `log_time_does_not_wait_for_two_followers_that_are_stuck` and `a_party_that_floods_the_followers` guard against holds that are not needed.

With real processes, on a busy machine and once each: `overload.json` kept every promise, and the new hold never fired. Servers and watchers were also cut off from the leader in a siege,
while the followers were stopped for seven tenths of the time. Every promise held. The hold did not fire there either, so only the tests show it at work.

## What it costs

- One follower that is very slow, or that lies, can slow log time to a tenth. So can many stakes that flood it, as they could by flooding the leader. The meter `backlog_holds` counts the holds.
- Three followers that are stuck with moves stop log time, though the leader could serve.
- Soundings have two more fields.

## What a follower has yet to read

The debts above begin when a batch has been read. Before that it may wait for its connection's turn, behind every stake that floods the follower, and [that took seconds](bug-X7-slow-start-in-a-flood.md#the-trace).

Nobody can tell what is in unread bytes. So each port has a **stand-in**, which takes turns in the slowest line that a bonded party can be in (`judge::door::stand_in`). Each turn is charged a millisecond and pays for 100 ms of log time,
since the guaranteed rate takes a hundredth of a thread. While the stand-in is owed over 600 ms the follower is behind, and the table above applies. A port whose threads have stopped says nothing, and is not waited for.

`log_time_waits_for_what_the_followers_have_yet_to_read` fails without it. The cost is that a flood of queries by many stakes now slows the clock, whether or not a move is waiting, and so does a follower that is starved of its processor.
One or two followers can still slow it only to a tenth. Each replica wakes some twenty more times a second.

A follower whose port a party cannot enter at all is not waited for. To that party it is down.

## What no design can remove

Take a follower F that passes on one batch every T seconds, and two histories.

1. A party can reach only F, and owes more moves than F passes on.
2. F is sick, or its key is stolen, and it sends the leader just the same messages. Every honest party reaches the other four.

The other four replicas hear the same in both, since in neither does that party reach them. So they run the clock alike. In the first, the guarantee allows only what one batch pays for, which is at most a quarter of a response window, in every T.
T has no bound, so to keep the guarantee for every T is to have no least pace. In the second, one replica could then bring the clock as near to a stop as it liked, and for as long. That is what C4 and C7 forbid.
A finite reserve for such holds only puts the choice off. So a design can choose the fraction and no more, and this one chose a tenth.

`log_time_keeps_to_the_guaranteed_rate_however_slow_the_one_follower_is` is expected to fail, and marks the limit. `one_follower_slows_log_time_to_a_tenth_at_most` runs the very same history, and demands the opposite.

Past that limit the party is cut off, in part, and has its allowance for it. The shipped client does no worse there than in a cut:

- `a_shipped_party_behind_so_slow_a_follower_merges_its_moves_and_keeps_up`. With the follower of those two tests, it puts what is waiting into one batch. None of 200 moves took half a response window.
- `behind_one_that_is_stuck_it_moves_as_soon_as_any_other_way_opens_as_after_a_cut`. After a minute behind a stuck follower, its move is in within 2 s of the leader or another follower coming into reach.

Both describe what the client already did.

## An independent review

**Held.** Fifty strangers, a buyer and a bonded party flooded all four followers, each of which checked 200 batches a second. The clock kept its pace, and no hold fired.
That is `strangers_a_buyer_and_a_party_that_flood`, which fails if a buyer's service pays for nothing. Batches that mix a move with upkeep, past its quota, fired none either.

**Broke, and fixed.** A batch that was withdrawn counted as served. So a buyer that hung up twice a second made a stuck follower seem busy, and if a move waited there too, 2.9 s of log time passed in 20 s.
Now a follower is busy only if it has forwarded a batch, or has checked one's signatures while none waited to be forwarded. `a_buyer_that_keeps_hanging_up` failed before, and passes.

## A review of the stand-in, and of the limit

The argument holds, but it speaks only of the clock. A design might instead lengthen the deadlines of just that party. That fails by a third history: the party is a cheater, which could reach the others and chooses to send only by way of F.
The four hear the same again, and it could stall its games without end, against promise 21.

By reading, one sick follower cannot stop the clock by its stand-in, since it draws on the same reserve as for batches. And every wait of a stand-in ends, since each key that goes ahead of it is charged.
But the stand-in uses little, and so keeps its savings in the rota. A party that has had 64 ms more than it can wait behind newcomers for up to 64 of the stand-in's turns, which is 6.4 s of log time.
That needs a line that never empties, and touches only a party that cannot reach the leader. It was not staged.
