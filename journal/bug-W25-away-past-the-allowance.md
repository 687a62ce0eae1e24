# W25: a party that is away for longer than its allowance loses

This is open. No fix is possible for the lost game itself.

## How it showed

Twice in [the outside check](ninth-check.md#the-last-runs), at `a97be1a` with seed 612748. Both scenarios pause their watchers until a heap of lies has been bought, and on a machine with a load of 100 that took too long.

- **`storm`.** All four watchers were paused for 39 s of log time, with a response window of 3 s and an allowance of 30 s. Each had just challenged answer 439, and lost by timeout. That lie became final.
  A later cut of 10 s found one of them with no allowance, and cost it 61 more games.
- **`crowd`.** Three pauses had left the only watcher about 850 ms of its 5 s. In a fourth, of 5 s, it lost its game on answer 750, and its seat with it.

That breaks "pausing a node may cost time, but never a right answer", which names no limit.

## Why the game must be lost

Take two histories. In one, an honest challenger is paused and will come back. In the other, a false challenger of a right answer has stopped for good. The judge hears the same silence in both, for as long as the pause lasts.
In the second the game must end, or the server is never paid. Whenever the judge ends it, a pause that is a little longer looks the same up to then. The same holds for a silent server.
So an operator can choose the allowance, which is 4 hours by default, but there has to be one.

## What that does not excuse

In both runs the watchers were back before the lie's window closed. In `crowd` the watcher found the lie again, some 10 s before that, and its challenge was refused: a key gets one game on an answer.
It was also the only seat, so the answer's audit had nobody to go to, and the answer was still pending when the run ended 100 s after its window. By the rules it becomes final, unaudited, after 7 days.
The argument above does not require either of these. No fix has been tried.
A second game would need an act that cannot be replayed, and every record of games (the rules, mirrors, the archive) holds one for each key and answer.

## Test

The scenario `long-absence` of the outside check shows it, and runs only if named. In rules, two tests are expected to fail:
`a_watcher_that_is_away_for_longer_than_its_allowance_loses_no_game` and `a_watcher_that_is_back_within_the_window_can_still_overturn_the_lie`.
