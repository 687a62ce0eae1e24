# The simulator's lost disks and stopped mirrors, and the history check's seats

| What had been loosened | Now |
|---|---|
| A mirror that a vouch had stopped was replaced, and only counted | Any such stop breaks a promise |
| Every salvage replaced the mirror | It is kept, and must go on, unless it has heard of an entry that no survivor had applied |
| If a salvage's survivor was refilling, all tokens were excused (c83d35a0, partly restored in 9298b7de) | Only those are excused that its disk really lacks. The check reads the disk |
| A third disk is lost only once the last has refilled, where it used to be once that replica served (40957355) | See below |

**The last was not restored.** When it was written the log held the tokens, so a replica that served had them all. Now three losses in a row, each before the last refill has ended, can take all three copies of a token. No judge survives that.
The old moment could be kept only by having a replica answer nobody until it has refilled, which can take hours, though its reads are right meanwhile.

What the loosening did lose is independence: the simulator took the replica's own word that it was whole. That word is what `/readyz` and `operator wait` go by. So at the moment that an emptied replica gives it, the simulator now cuts the power to a copy of its disk, and requires every token there that was acknowledged before the loss and is still retained.

The tests of the kinds `tokens`, `vouches` and `salvages` pass with the same seeds, and require that the new checks are reached.
Each fails within its first four seeds with the planted bugs `whole-while-sweeping` and `mirror-stops-at-any-epoch`.

## Seats in the history check

An independent review found two more. No line of a history tells when the judge ends a seat, so `tenure.rs` now bounds that moment from both sides.

| What had been loosened | Now |
|---|---|
| `finality` let an answer wait for a seat that had gone, for up to an allowance (93acbbcd) | A seat stops counting once its leaving is acknowledged, once it must have missed a report, or once an audit of its own goes back to waiting. One that is taken again counts only for later claims. `challenge-window` goes by the same rule |
| An accomplice's seat never counted as held (7280bc2f), so a judge could ignore it, and `forced-audit` was off where only accomplices sat | It counts until the first deadline for a report that it may have missed. If it has lost a bond, it counts only until its first game, or the first deadline of an audit that it has not passed. Timeouts must force audits for an audit's wait after that |

The six tests in `doctored/seats.rs` fail with the old check. The new one raised no alarm on 23 real histories, 11 of them with false seats. One older test had let a seat challenge long after its allowance had run out. It now requires that this is caught, and passes only with an ample allowance.

**Still loose.** A gap in the feed of audits may hide one, so an accomplice that has lost a bond then counts only for a response window after the first such claim. A seat that is lost in a defence, with no audit in hand, is awaited until it must have missed a report.
