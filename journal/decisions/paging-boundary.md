# A miss is a refusal

Current.

**The rules hold no store.** A rule that asks for a row which is not in memory gets a refusal. A refusal changes nothing, so the pager loads
the row and runs the rule again from its start. All that knows of rows, pages and caches is in `rules/src/paging/`.

## The problem

No check may wait for a disk, so each act's rows were [loaded beforehand](work-meter.md#no-disk-inside-a-check), from a list that was kept by hand.
That list was a second copy of every rule's control flow. It shaped the rules too: a lodged dissection was left to a tick only because no act had
loaded it. And every rule was generic over the store, named its tables, and could read it at any time.

## Options

Only the last was built.

| Option | |
|---|---|
| Keep the list | Each new rule must be written twice, and only a test can tell whether the two agree |
| An error type with two cases, refused and missed | The compiler shows where a miss can happen. But `.ok()` swallows one in silence, and then replicas differ |
| Rules as `async` functions, which wait at a miss | Nothing is run twice. But a rule could then wait with half of its changes made |
| **A miss is a refusal, and is also noted beside the data** | Rules keep their signatures, and their one habit: check in full, then change |

That journal had turned this design down for two reasons.

- *One change before a miss would make replicas disagree.* It would. So the pager counts changes to accounts, pages, rows, events and sequence numbers,
  and stops the replica if a rule that missed has made one, or has not passed the refusal on. A dispute's plain fields are not counted. For those there are the tests
  that play the same acts on a judge that forgets everything and on one that forgets nothing.
- *Every chore would have to be resumable.* It need only be repeatable. One was not: releasing a game moved its cursor before it fetched its spot.

## The meter

An attempt that misses is refunded, and the attempt that gets through pays for every page that it uses. A page is paid for once in a check. That works only
if a check is one attempt, so each chore is now a check of its own, also within an act. It costs a reading of the clock, and the test of equal costs passed unchanged.
The clock still counts the attempts that missed, and leaves out only the calls to the store.

A check can start up to eight times. Misses come before any proof is hashed, and under Callgrind no check ran more instructions than it paid for.

## What went, and what is left

`loading.rs` went, with the flag for loaded budgets, the buffer's cache of loaded rows, and the store as a parameter of `Court` and of every list.
To take storage out of the crate, what is left is to make `Court`, `Dispute` and the four entry points of `paging/mod.rs` an interface. Queries still read lists through
the store, since they are no checks. And the rules still know how many pages a dispute has, which is the same everywhere and sizes an act's chores.
