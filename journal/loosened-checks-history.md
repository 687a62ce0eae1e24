# The simulator's lost disks and stopped mirrors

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
