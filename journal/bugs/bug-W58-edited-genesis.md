# W58: one wrong digit in a cluster file made a lie final, or lost a right answer

Fixed. Clusters that an earlier release founded have a weaker check, which is described below.

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** One node's copy of `cluster.toml` differed from the judge's by one bit.

- A replica with a shorter `challenge_window_ms` rejoined on an empty disk. For a second or two it was ready, and called a pending lie final. The lie was later overturned. That was 6 of 6 starts.
- A server with another `arity` was ready and sold. The judge refused its dissections, and its right answer fell by timeout, in 2 of 2 runs.
- A mirror stood still, and blamed its release.

**Cause.** A genesis was compared only with what a disk or a snapshot already held. The cluster's id is random, so it does not cover the settings.

**The fix.** `init` puts a digest of the whole genesis into the name in the authority's certificate. Every role and command refuses a file whose genesis does not match it.
That takes no round trip and no replica's word, so a [stolen key](bug-C2-stolen-key.md) cannot use it to stop anyone. Addresses are not covered, and may still be edited.
The digest cannot be dropped or made anew to suit an edit: the replicas' certificates name their issuer, so such a file reaches nobody.

**Older clusters** cannot get new certificates, since the authority's key is forgotten. Their files are read as before, and two other checks cover them.

- Each call between replicas carries the digest, and one with another is refused. So a replica with a wrong file gets no entry and answers no read. Its log says why, though `waiting_because` only says that its peers do not answer.
  A caller of an earlier release sends no digest, and is let in.
- A party or a mirror asks all five replicas for their settings, beside its start. It exits if three agree on others than its own. It may have been ready until then.
  This does not cover the keys or the first terms. A mirror with a wrong one of those still stands still.

**Tests.** wire `a_cluster_file_is_refused_if_its_genesis_was_edited`; tollgate `a_replica_with_another_genesis_is_given_no_entry` and `a_party_or_a_mirror_stops_if_three_replicas_have_other_settings`.
Each fails without the fix. `two_replicas_do_not_speak_for_the_judges_settings` holds the count.

**Cost.** The file has no new field, so earlier releases still read it. `[genesis]` can no longer be edited between `init` and the first start.
A release that changes the encoding of `Genesis` must go on computing the old digest, or it refuses every file. Calls between replicas have one more header. In an older cluster, each start of a party or a mirror makes five more connections and reads.

**What would not do** (reasoned). A checksum in a field of its own is refused by earlier releases, and whoever edits the file can delete it. To compare with the one overview that a party reads at its start would let one replica stop it.

**A tester's attack.** In an older cluster, `verify --challenge` had no such check. With one wrong digit it lost its bond, and the lie became final. It now asks the five before it stakes, if the overview's settings are not its file's.
`nor_does_a_challenger_by_hand_stake_on_such_a_file` fails without that.

`a_replica_that_cannot_run_its_state_says_to_keep_it` edits a genesis, and so was now refused before it reached the disk. Its file now has an authority of the older kind. Its assertion is as it was.

A rolling upgrade of an older cluster held under load, and so did backups, restores and replacements. But peers of the earlier release compare nothing, so until they are upgraded a replica with a wrong file can still answer wrongly for a moment.
In an older cluster `operator replace` also takes a wrong file, and a mirror that starts with one while the judge is silent marks its new archive with it.
