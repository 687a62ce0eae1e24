# The clock waited for parties that were waiting for the clock

## How it showed

The first time that the simulator ran [presence](bug-W1-deaf-leader.md), 3 of 32 runs of the kind `hangs` froze log time (seeds 1, 21 and 31).
Large packets from the parties to some replicas were lost. At least one replica could be reached, so the judge should have gone on.

## Cause

Each half was right by itself, and they had never run together.

- A party's echo of [padding](bug-W24-narrow-ways-to-all-five.md) is lost, so its replica takes it for silent. Once most parties are, the leader pauses log time.
- The party still gets heartbeats, so it stays with that replica. It sends late work another way only as log time passes, because "nothing is lost by waiting while log time stands still".

No verdict was at risk. But the pause could last as long as the outage budget, which is four hours by default.

## Options

| Option | Verdict |
|---|---|
| Excuse the freeze in the simulator | No: a way in was open |
| A silent connection's heartbeats name no leader | A party on a slow link would never have a good connection (reasoned) |
| The replica closes a silent connection | The party dials the same favourite again, and a paused party loses its connections (reasoned) |
| Every party dials all replicas whenever log time stands still | 4,000 parties would overfill the slots at every election, which pauses the clock again (reasoned) |
| Shun one deaf replica after another | About 0.9 s for each of up to four, and a grace as long again (calculated) |
| **The replica says that it cannot hear. If log time also stands still, that party dials all replicas for 20 s** | Chosen |

The replica uses the frame by which a party already says that it is deaf, and older clients pass over it.
A party acts only if the complaint and the log time have both stood from one heartbeat to the next. So the parties that come back from an outage, and read a stale complaint, do not all dial at once.

With the fix, 100 runs of `hangs` had 22 such pauses and no violation. The planted bug `unheard-party-stays-put` takes the fix out again.

## What it costs

If large packets are lost on the way to all five replicas, every party connects to all five. Beyond 2,047 parties that fills the slots, so the clock may run slowly for 20 s after the fault.

The simulator does not block a connection's other calls behind a lost echo, as TCP does. A test on real sockets shows that the complaint arrives.
