# W12: sixty bonded keys held an honest party under its guaranteed rate

## How it showed

Sixty to eighty keys sent the leader empty submissions. An honest party was served 662 to 995 dissections in a second of log time, where 800 are guaranteed, and the clock kept its full pace.

**Found by** the first survey's review of what a stranger can reach, and its reading of the project's own records.

## Cause

The clock waits only for batches that have been read. A busy party waited up to 250 ms for each turn of 1 ms in which to be read. And one poll of a stream of empty submissions made thousands of refusals, far beyond its turn.

## The fix

A session gives up the thread after about a hundred acknowledgements. A busy party waits at most 80 ms for a turn, so it has a hundredth of a thread. After that it runs beside the task that ticks, and slows the clock if there are many.

| Keys | Pace | Dissections in a second of log time | Times that the honest party was hung up on |
|--:|--:|--:|--:|
| 60 | 1.00 | 19,655 | 31 |
| 80 | 1.00 | 15,938 | 22 |
| 200 | 0.20 | 8,053 | 0 |

That is one run of 15 s each. The leader hung up on the party before the fix too. Why it does so was not traced; presumably the crowd fills the room, and the party, far above its guarantee, then holds most.

## Tests

`a_heavy_party_gets_a_hundredth_of_a_thread_however_long_the_line_is` and `a_stream_of_empty_submissions_lets_other_work_run`.

## What it costs

The clock begins to slow at about 80 keys that use their whole turns, where it was about 250 (reasoned).

## An independent review

On a later build and four cores, the honest party was served 1,317 to 1,524 dissections in a second of log time, in five measurements with 60 or 80 keys. It settled at about 970, presumably because its dissections are refused, and refused acts now have a bounded share.
It was hung up on once in each, in its first burst. In the two that were traced, the room held over 510 MB, and the party had 180 or 190 full batches unanswered, or 6 MB. So it held about as much as any of the crowd.
It dialled again at once, and was never hung up on at the steady rate.
