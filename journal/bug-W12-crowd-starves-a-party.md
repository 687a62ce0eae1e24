# W12: sixty bonded keys held an honest party under its guaranteed rate

## How it showed

Sixty to eighty keys sent the leader empty submissions. An honest party was served 662 to 995 dissections in a second of log time, where 800 are guaranteed, and the clock kept its full pace.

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
