# A speed for each claim

Current. It replaces the shortfalls of [long batches](speed-of-long-batches.md), and fixes F52 and most of [N9](../bugs/bug-N9-orders-kept-out.md).

## The problem

Independent tests of `36a35853` saw a server stop selling for a whole window: after a restart, in one cached conversation, after its speed had risen, and under a batch of short prompts. One speed set all its deadlines. So it summed by how much each slow answer fell short of that speed, and sold only while a response window covered the sum. After a restart it knew no lengths, and had to assume the worst.

## What a claim states

Only the last option was built. The others were reasoned.

| Option | What is wrong with it |
|---|---|
| A factor by which the answer is slower than the declared speed, as N9 proposed | A later rise speeds that answer up too, so the shortfalls must still be summed, and a restart still knows none. The factor also multiplies the one-thread part of a deadline, which is counted four times |
| A factor by which it is faster | Standbys and a restarted server take the declared speed for the highest that they must have |
| **The speed itself** | The account needs a second sum, of times, beside its work |

A move on such an answer is owed as time, which no declared speed divides. It keeps the allowance for being one thread's and for crashes. The cap counts the same time, so the horizon bounds a cheater's deadlines as before, and fees and collateral follow the stated speed. The rules' test `a_claim_with_a_speed_of_its_own_has_the_cap_the_fees_and_the_deadlines_of_that_speed` holds each against a server that has declared that speed, while the declared one is 1, or 1,000, or rises in mid-siege.

The server states the lower of its declared speed and what it has measured for that kind of answer. `shortfalls.rs` is gone, with the reads that it made of the judge. A rise frees no room now, so it comes early: once a quarter of the cap is taken faster than it comes free.

## Work that sells faster than it can be defended

No speed helps a batch of short prompts or a cached conversation. Their defence really takes longer than their sale.

**Counting a conversation's turns once** was reasoned, and not built. One replay could serve all the turns. But a challenger picks the last turn of each of many conversations, so each must have a whole replay. The judge would have to know which answers share a prefix, and give that time to whichever is challenged first, in every round, unless the server can hold all those traces. The claims' roots are salted so that nothing shows what they share.

**Rationing** was built. A quarter of the cap sells at once, and the rest at an even rate, counted over every span of the last window. So some always comes free, and an order waits about as long as the last would take to defend. In its test a buyer who could fill a cap of two hours at once never waits over 10 s for answers of 10 s each, and gets over nine tenths of the cap.
A plain token bucket was rejected, since it would lose a quarter of the cap for good.

## Cost

- A cached turn can take as long as an uncached one, once the conversation has used a quarter of the cap. By default that is 30 minutes of deadlines.
- A server at full speed from a cold start sells less in its first window, since its first quarter is at the opening speed. That was not measured.
- A claim is 4 bytes longer.
- The least tariff follows the declared speed, and a claim can state a lower one. At the default terms the least tariff is the same at every speed.
