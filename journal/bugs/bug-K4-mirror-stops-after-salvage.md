# K4: a mirror stopped after a salvage that lost nothing

**Found by** [an outside check](../runs/eighteenth-check.md), and traced by an independent test that recorded clients' requests.

**How it showed.** A mirror was two seconds, a checkpoint and a change of leader behind when four disks were lost. The salvage kept every entry. The mirror stopped for good, as `restored`.

**Cause.** A mirror enters a new epoch by entries that lead from its tip to a signed head there. Failing that it takes a snapshot, if the last entry before the epoch is of its tip's own term. The four refilled replicas had begun from a snapshot, and lacked the entries. The survivor had them, but it led, and a leader sent no entries.

**A first fix.** A leader serves a reader that begins before the present epoch, up to where the log stood when it asked. The mirror checks those entries as any others, so it skips nothing.

That was not enough. The script still failed when the survivor had purged the entries too.

**The fix.** The signed snapshot now says where each term ended ([the lineage](../decisions/lineage.md)), and the mirror goes on if its own last entry is among those kept. The script and its control both held, each by a snapshot.

**Rejected.** Dropping the demand for equal terms. The mirror's tip may then be an entry that the salvage has undone, and its archive would keep that.

**Cost.** Until the epoch's start is purged, anyone can make the leader read its log. It reads for one reader at a time, and for at most half of the time, as a follower does.

**Tests.** judge `a_survivor_that_leads_sends_a_reader_the_entries_into_the_new_epoch_and_no_others`. Since the lineage, mirror `a_mirror_that_is_a_change_of_leader_behind_a_purged_log_goes_on_into_a_new_epoch`.
That one was expected to fail before. `a_snapshot_leads_a_mirror_on_only_if_three_replicas_have_kept_its_log` is the other side, and the simulator now keeps its mirror through a salvage that has all of its entries.
