# B53: a replica's key file alone read every prompt

**Found by** a review of the design, and then shown on real processes.

**How it showed.** `tollgate operator backup`, in a folder with only `cluster.toml` and `replica-3.key`, saved a whole backup, with a private answer's secret. The manual said that reading prompts takes the replica's address too.

**Cause.** The peers' port takes any holder of a key file who is no replica for the operator. It asked for the operator's own key only to move the lead.

**The same mistake elsewhere.** Going through all else that a key file opens showed a second way, at the parties' port. A ticket with no signature counted until its party had shown that replica a signed one since it started, and always for a reader with no account. The replica's key makes the MAC of such a ticket for anybody. So the thief could connect as an admitted reader, and ask for any transcript.

These ways were read, and are closed already:

| Way | Why it gives no prompt |
|---|---|
| Fetching payloads, appends and snapshots between replicas | Only a caller that answers a call back at a replica's address may ask |
| The other calls that the operator may make | They give positions, clocks and hashes, or need a signed order |
| The signed log and its snapshots | They are public, and hold no payload |
| Connecting as the replica's own key at the parties' port | The rules do not admit that key as a reader |
| Announcing a new address for the replica | Only the operator signs one |

**Fix.** An export needs a connection that the operator's signed ticket opened. Unsigned tickets no longer exist.

**Rejected.** Letting an unsigned ticket keep its place in the queues, and read nothing. Its owner would be of little use in a private market, a thief could still take its slots, and each connection would need two identities.

**Cost.** A backup needs `operator.key`. A party of one's own that sent tickets with the letter T must sign them. The black-box check sent those, and now signs. An upgrade from the releases so far is not affected, since the old program takes its backup. An upgrade from this release needs the operator's key on the host that takes it, which `--operator-key` names.

**Tests.** judge `only_the_operators_key_exports_the_state` and `a_key_file_reads_no_prompt_in_the_name_of_an_admitted_reader`. `a_replicas_key_does_not_pass_for_a_party` used to assert that a thief's unsigned tickets are admitted, and now asserts that none is.
