# C3: 512 idle stakes stopped log time for ever

## How it showed

512 keys kept four connections each to the leader, which is one more than it has seats. Log time gained nothing in 40 s. Raising the least stake did not unseat them.

**Found by** the first survey's review of what a stranger can reach, and its reading of the project's own records.

## Cause

The leader held the clock for 12 s after it turned any bonded party away, however often that was. The door's list of bonded keys changed only at a key's own next act.

## The fix

- A party that is told to wait is given a **turn**, 100 ms after the last one. It gets in when it next asks after that, even if every seat is in a dispute. For 12 s no dispute takes the seat back.
  A key has one turn at a time, so asking more often gains nothing over the others.
- While parties do not fit, log time goes in rounds of a quarter of a response window. In each the clock is held for 12 s, and then until all who were waiting have been able to take their turns.
  So a party that keeps asking is outside for under half a response window of log time. Evictions from a full room hold the clock for the same 12 s a round.
- The door's list is made again whenever the operator amends the terms.

The same crowd now leaves a pace of 0.18 (one run).

## Tests

Those in `door::crowding`, and `a_key_loses_its_place_at_the_door_as_soon_as_the_least_stake_is_raised_above_its_own`.

Three tests had pinned a hold without end. The one in `door::seats` now sees that the watcher is waited for until its turn, and then gets in. Two in `door::tests` allow one round between their readings of the clock.
One of those failed on a starved machine before any of this, in 1 run of 6, when a handshake was hung up on. It now dials again, as a client does, and still fails if a party in a dispute is told to wait.

## What it costs

In a crowd, a party that is outside can lose up to half a response window at a time, where it lost none. The pace falls further with each waiting key, by 100 ms a round.
Parties that are evicted from a full room have no turns: they have 12 s in each round to come back. An amendment looks at every account once.

## An independent review

Two logged failures of the door's crowded tests on a starved machine were traced, and in both the test had assumed more than the system promises.
The door hangs up on a handshake that cannot begin within a second, and one thread runs those tests' five doors and 425 callers. Dialling again is right, and a refusal by `told to wait` still fails.
And a challenge that is slow is sent twice, and may come back as `Repeated`. Both tests now take that for the open game that it is.
After that they passed eight runs of eight, beside each other, with five times as many runnable threads as cores.

The three changed tests were checked. Each still fails if the clock runs while a party waits for its turn, and they give up only the hold without end, which was the bug.

## A second review

**Two keys could put off every turn without limit.** Each new turn came 100 ms after the last that had been given, even if that one was never needed. Two keys that passed one seat to and fro were given a new turn at each pass.
So 20,000 passes put the next party's turn half an hour away, and the round held the clock until then. They could pass faster than time did, so the holds grew without end.
A turn is now at most 100 ms away for each key that has one. The test is `keys_that_keep_giving_up_their_turns_do_not_lengthen_the_hold`.

A round is now also at most 2.5 s long, [for the sake of claims](bug-W19-late-claims.md).

## A third review

**Turns that nobody had come for still counted.** They are kept for ever, so the two keys could put off every turn by 100 ms for each key that had ever been turned away and had not come back, staked or not.
Only turns that are yet to come count now. `nor_do_they_by_the_turns_of_a_crowd_that_left_long_ago` failed without that. The test whose body became a helper asserts what it did before.

## A fourth review

It held. In `no_play_of_a_crowd_lengthens_a_hold_past_its_keys`, up to 199 keys ask, come, leave, fall silent and enter disputes at random, over one to four seats. In 300 seeds, of which CI runs 8,
no hold outlasted 24 s and a turn for each key, and a party that kept asking was never outside for half a response window.
