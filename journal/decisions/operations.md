# Operations: hand-over, backups, settings and alerts

Current in outline. Restores are replaced by [histories](histories.md), and changes of format by [upgrades](upgrades.md).

## Handing over the lead

Stopping a leader used to be the same as killing it: the followers waited out its lease and held an election. openraft
can transfer leadership, but its heir campaigns **even with elections switched off**, which is the switch that the rejoin
gate uses. Checking the heir at the leader is not enough, since the heir can restart on an old disk between the check and
the request, and that disk holds the very vote that makes the request look right. So there are two checks: the leader
chooses a peer that is open and has caught up, so as not to stop writes for nothing, and the heir consults its own gate.
Votes go through the gate as ever. To the rule a hand-over is then only an early election, which its model already
allows any open replica at any time, so the model was not changed.

The longest gap between receipts, with 16 writers and five processes on one busy machine (load about 50), eight of each,
alternating (`cargo test -p tollgate --test faults -- --ignored --nocapture how_long_receipts_pause`):

| The leader gets | Gap |
|---|---|
| SIGKILL | 643 to 742 ms |
| SIGTERM, and hands over | 11 to 26 ms |

A new leader still waits half a second before it ticks, so each hand-over costs that much log time, which harms nobody.

A rolling restart needed only one more command, `operator wait`. `/readyz` on the replica just restarted would not do: it
says nothing of the other four, and with one of them down a second restart can leave both unable to rejoin.

## Backups

These options were reasoned about, not measured.

| Option | Why not |
|---|---|
| Copy a running replica's directory | The log and the tree change under the copy |
| Stop a follower and copy it | Works, and the fault tests do it. But it spends one of the two spare replicas for as long as the copy takes, and nothing checks the copy |
| **Stream a snapshot to a file** | Chosen. It is the path that a lagging replica already uses. Each part is followed by a running hash |

The last checkpoint may be old, so a backup first commits the entry that makes every replica hash its state, which forces
one. That wastes four hashes; an entry that only checkpoints would save them, at the price of a new command in the log.

Restoring needs no new path in the replica: one disk with the state and four empty ones is a power cut, and the roll call
handles it. What did need thought is the **term**. A snapshot has no vote, so the restored judge would start at term 0,
below its own last entry. Starting at the snapshot's term would reuse terms that the lost judge had used for other entries,
and clients believe the highest term they have seen. Nobody knows the lost judge's last term, so `restore` uses the Unix time
in seconds, which also differs between two restores of one file.

What cannot be mended is that answer numbers are given out again. A watcher's bookmark is such a number, and would make it
skip new answers. The guide says to delete it; nothing enforces that.

## Formats

The state named its format, but the log did not, and neither did a peer. The second is the worse hole: a replica of another
release, on an *empty* disk, has no old rows to refuse, and would replay the log by its own rules. Now the data directory
carries a mark, and every call between replicas a header. So a release that changes the rules cannot be rolled out without
downtime, and no converter exists yet.

## Settings

A configuration library would have meant a second description of each setting, beside the flags. Instead the file is turned
into flags, for whichever of them the command line and the environment left unset, and parsed by the one parser. That is
under 80 lines, and a new flag is a new setting without further work. The price is that a bad value in the file is reported
under its flag's name.

## Alerts

The judge charges the allowance only when a late move is *made*, so that figure alone moves after the danger has passed. The
alert also compares the next deadline with the allowance. Both are read from the judge, not from the party's docket: a party
that has lost track of a game is the one that most needs the alarm. A party that is cut off or down can read neither, so those
are alerts of their own.

`promtool check metrics` reads the older text format and wants base units, so `/metrics` serves that format, and times in
seconds.

## What running the guides found

The seller's guide first said that an answer locks a little over 100 times its price. A short `smollm2` answer locked 316
times its price: for small answers the cover for a challenger's fees is the larger part.

## A node that outlived its supervisor

The test that pauses a node and then kills its supervisor hung once on a loaded machine, with the node still there, paused.
The kernel hangs up on an orphaned group only if it has stopped *already*; this one, it seems, stopped just after. Such a
node now also asks for a parent-death signal. That fires when the spawning *thread* ends, so only children of the main thread
ask. Aiming at the race, by killing the supervisor and pausing every node at once, left a node behind in 20 of 25 tries
before and in none of 25 after. The test is unchanged.

## From a fresh clone, on two cores

*Measured* once each at `f1732ce`, with empty caches, on two cores of a busy machine. The demo took 8 min 58 s to build, of which the last crate and
its link took 4 min 18 s, and 20 s to run, fetching the model included. All 502 tests passed both ways:

| Dependencies in tests | Build | Run |
|---|--:|--:|
| At level 3, by an override that also reaches macros and build scripts | 19 min 37 s | 7 min 59 s |
| **At level 2, like our own code** | 13 min 43 s | 7 min 50 s |
