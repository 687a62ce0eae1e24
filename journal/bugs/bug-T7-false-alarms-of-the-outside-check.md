# T7: the outside check raised false alarms

Fixed, but for [one that was found later](#what-is-left). All were the faults of [the check](../../testing/blackbox/README.md), and none of the system. [The ninth check](../runs/ninth-check.md#the-last-runs) has the runs.

**Found by** the outside check's own runs, when their alarms were traced.

## `money` left out lost seat bonds

In `storm`, 26,905,226 credits were burned, which was 206,359 more than the check expected. Worked out again from the record, game by game, the ledger is right to the credit:

| | Burned |
|---|--:|
| Half of each fallen answer's collateral | 26,395,782 |
| Fees | 201,386 |
| Half of each of 174 lost bonds | 101,094 |
| Five seat bonds of 41,500, less 536 of damages to a server | 206,964 |

The check had no last row. It also took the 536 for half of a bond, and 69 odd bonds for even ones: 206,964 − 536 − 69 = 206,359.

It now adds each lost seat's bond. The record does not say which game took a seat, so it allows for one game's damages for each seat. With no seat lost, the sum and its tolerance are what they were.
The sum is now checked in `false-auditor` too, which used to pass over it.

## `deadlines` took two moves for one

In `false-auditor`, four deadlines seemed to come 18 to 98 ms sooner. In each, the first reading was of an audit, and the second of the first pick. The auditor had challenged between the two.
The judge lists both as round 0. Promise 16 gives each move the response window, which was 3 s, and each of these picks had over 11 s.

The recorder now notes an audit as a move of its own, whose deadline may not come sooner either. And the check now holds each of these deadlines to the promise's words, as it did only for servers:
it is at least a response window after the act that led to the move.

## The recorder

| Fault | How it showed | Fix |
|---|---|---|
| One thread listed the nodes while another added one | The buying thread died in `replace`, and the run was reported as a market that did not recover | It lists a copy |
| A thread's death was told only at the end, or not recorded at all | The same. Had the thread that watches for exits died, `no-crash` would have held unseen | Any thread's death is recorded and printed at once, and the verdict starts with `RECORDER FAILED`. Breaks are still reported |
| Idle connections answered no pings | `answered` failed twice, on a batch sent after a minute's silence | They answer. If the replica hangs up on one anyway, the next call still fails |

The last cause had only been inferred. Against a real replica, a connection of the old recorder failed after 80 idle seconds, and one of the new did not.

## Tests

On the 34 records of `a97be1a`, the two new checks have at least as many cases as the old. Their results are the same, but for `money` in `storm`.
The old record of `false-auditor` does not mark its audits, so it still fails. `--doctor` has four more ways to spoil a record.

## What is left

`pays-once` passes over a purchase with no key if its claim came at most half a second after its client hung up. It tells that by the last reading of log time that had come back by then.
Just after a stall, the readers wait too. In two runs of `nemesis` that reading was over a second old, and 264 and 280 ms behind the claim. So the check failed [two purchases](bug-W22-refused-and-charged.md#in-the-tenth-check) that it means only to count.
Both were paid twice. The times in receipts could serve as readings. That would fail fewer records, and has not been done.
