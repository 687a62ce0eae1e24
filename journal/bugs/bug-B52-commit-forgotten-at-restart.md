# B52: five running replicas that never commit again

**Found by** an independent test of the judge's durability, on real processes.

**How it showed.** One replica was down during five sales. Two others then got empty disks in turn, refilled, and were whole. Before their next checkpoint all five restarted, the last two on empty directories. The refilled two led by turns, and each logged that no replica had a payload, which was on its own disk. `salvage` said that the judge recovers by itself, and `vouch` that it needed no vouching.

**Cause.** A follower may append a committed entry without its payloads. It fetches them later, and stores them under their answers' numbers, where an append does not look. That is harmless while it can say that the entry is committed. But it reported only its applied index, which a restart puts back to the checkpoint. So the three laggards could neither get the payloads nor do without them.

The same mistake had a second way in, which the report did not name. A payload that the scrub repairs is also stored under its answer's number. One flipped bit, a restart and two lost disks stopped the judge in the same way.

**Fix.** The replica's record, which is in the log's own files, has a *commit mark*. It is raised just before an entry without its payloads is written, and before a repair stores a payload. Truncating the log lowers it, since a later epoch may have undone those entries. A replica reports it with its applied index, and a leader does not take an entry below it for a dead end.

`salvage` and `vouch` now watch for up to 2 s for a leader to commit a new entry. If none does, they say that the judge is committing nothing, and what to look at.

**Rejected.**

- `raft-log`'s own `commit`. It takes no index beyond the log's end, so the mark could not precede its entry. It also forbids truncating below it. The commit check speaks of an index and not of an entry, so a deposed leader's entry can be marked, and must still be replaceable.
- A checkpoint before a disk is marked whole. It does nothing for a whole replica that only lagged, or for a repair.
- Finding refilled payloads by id. Those of refused and expired claims are nowhere, so the entry must still be known as committed.

**Wrong guesses.** The first check for `salvage` and `vouch` asked only whether a leader had applied its whole log. Its test showed a stuck judge passing that, so it waits for a new entry. The first test of the mark forced the holders' checkpoints with a hash of the state. A refilled replica replays that entry and makes the same checkpoint, which closes the window.

**Cost.** Eight bytes in the record, so the directory's format changes. One write of the record, with no flush of its own, for each append that skips a payload. At most one more flush of the log for each step of a refill. A refusal of `salvage` or `vouch` can take 2 s. An idle judge whose log time is paused commits nothing either, and gets the same words.

**Not done.** The model check of recovery still knows nothing of payloads.

**Tests.** judge `replicas_that_took_entries_without_their_payloads_hand_them_on_after_a_restart`, `a_replica_that_has_repaired_a_damaged_payload_hands_its_entry_on_after_a_restart` and `neither_a_salvage_nor_a_vouch_calls_a_judge_healthy_that_commits_nothing`; sim `refilled_replicas_that_restart_as_the_last_holders_bring_the_judge_back`.
