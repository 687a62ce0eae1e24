# C2: one replica's key file forged acts, moved the clock and stopped all five

## How it showed

With a follower's key file and one `Forward` each, a script moved log time on by 3,600 s, issued itself 10^15 credits under a signature of zeros, and stopped all five
replicas with the byte `0xff`. They stopped again at every start, each saying that its disk had failed. A replaced replica's key did as well, since a caller that gave no address was let in.

**Found by** the first survey's review of what a stranger can reach, and its reading of the project's own records.

## Cause

The peers' port asked only for a certificate of the cluster. The leader copied a forwarded command into the log unread, and followers stored whatever a leader sent.

## The fix

- **Who calls.** A caller that gives no address gets only the operator's calls, and messages of 16 KiB. One that gives an address must show a pass, whose hash the replica
  learns by calling that peer's listed address back (`os/pass.rs`). A vote in an append, a campaign, a succession or a snapshot must name the caller (`serve.rs`).
- **What is forwarded.** It must be exactly one batch of acts, with the secret that it was sent with. The leader checks it again (`intake/checked.rs`).
- **What is appended.** A follower checks the order, the form and every signature of an append before Raft sees it, on threads that parties' batches do not share (`vetting`).
  A failure ends the call, and stores nothing. A mirror decodes and checks entries with the same code.
- **The clock.** A follower makes an append wait that would take log time over 2 s beyond its own clock, with a sixteenth allowed for drift (`vetting/clock.rs`).
- An entry that does not decode is a broken invariant, with no advice to empty the disk.

A new key for each replacement was the other way to make a retired disk harmless. Calling back needs no new file, and also covers a key that is stolen from a replica which is still in use.

## What is left

[security.md](../../testing/attacks.md#a-stolen-key) has the list. A thief who also holds the replica's address is a member, and can fork the log or send a false snapshot.

Making a leader show signed votes was considered and not built: a member can win them, by lying about its log. Nor can followers settle what is committed by asking each other, since two
quorums of three may share only the thief. Quorums of four would do, and would give up surviving two crashes.

A false snapshot is now [refused on the other replicas' hashes](bug-L4-journal-rot.md#snapshots), unless two of them are down or rejoining.

## Tests

In judge `paused::stolen_key`: `a_leader_logs_nothing_from_a_follower`, `a_follower_stores_no_entry_that_is_forged`, `a_leader_cannot_move_log_time_faster`, `nobody_leads_or_campaigns_in_anothers_name` and
`an_entry_that_does_not_decode`. Over real TLS, `a_key_file_alone_gets_only_the_operators_calls`. Each fails with its check switched off.
The expected failures in `stolen_key` show what is left.

The script does none of its three things now. Nor does a copy that gives the follower's listed address, which does all three to the old release.

## What it cost

- **Processor.** About 0.1 ms a claim on every replica: 2.4 to 2.6 s of a follower's 9.3 to 9.9 s, for 25,196 claims. That is a third more, and 0.23 of a core at 2,300 claims a second (calculated).
  It was one run of the optimised debug build, on four cores of a busy machine, read from the threads' own clocks. The top rate was not measured again.
- **Latency.** A batch's signatures are now checked up to three times in a row before it commits, where it was once.
- **Availability.** After a replica starts, each peer must be able to call it once before that peer hears it. A follower whose clock stood still, as in a suspended machine, needs two other followers to tell it the time, or a restart.
- **Protocol.** A header, the calls `Introduce` and `log_time`, and the secret in a `Forward`. Nothing changes on disk or for parties.

## An independent review

**What broke.** A key file alone still killed replicas, with the operator's calls. Each attack ran once before and once after, for about ten seconds, at five replicas with `RLIMIT_DATA` at 1 GiB, on a busy machine.

| Sent over and over | Before | After |
|---|---|---|
| Calls that are opened and left | All five aborted | Pace 1.00, 106 MiB |
| Hash the state | One aborted | Pace 1.00, 106 MiB |
| Copy the state, and never read it | Two aborted | Pace 1.00, 106 MiB |
| Hand over | Pace 0.00, 838 terms | Pace 0.83, 6 terms |
| Malformed gossip | Pace 0.03, and 47 MiB of warnings at one replica | Pace 1.00 |
| False passes, and roll calls | Pace 0.74 and 0.81 | Pace 1.00 |

A call from anyone who is not known for a replica is now charged to its connection, takes one of 200 turns a second, and is read no further than its first message (`os/visitors.rs`). The leader
orders a hash at most once a second, and a new leader hands over no sooner than 3 s after the last did (`pacing.rs`). A false relocation is warned of once.
`a_key_file_that_leaves_many_calls_open`, `a_key_file_that_keeps_moving_the_lead` and `a_key_file_has_the_state_hashed` each failed with its limit taken out.

That costs an operator who repeats `hand-over` up to 3 s, and one who repeats `hashes` or `backup` up to 1 s.

**What held.** Followers that had lagged by seconds or been away for a minute held back no sound leader's ticks, with no witnesses to ask (`followers_that_have_lagged_or_been_away`). Links cut one way across a restart were only read, not tried.
The fix changed no assertion of an existing test.

**A second review broke the pacing of hashes.** Of ten backups at once, one failed: it had its rows, and waited for another turn until every replica had forgotten their hash.
A backup now goes on as soon as anybody's order gives it rows that are new enough. `backups_that_wait_for_their_turns_to_hash_all_succeed` failed without that.
The hand-over on SIGTERM is not paced, and the operator's takes at most 8 of the 15 s that the command waits (both read, not run).

## Receipts

**How it showed.** A server with any one replica's key file, even a retired one, streamed what it liked, signed a receipt for it, and claimed nothing. The gateway delivered the answer, and no watcher could see it.

**The fix.** A buyer believes a claim only on the word of two distinct replicas (`Client::bears_out`). The receipt's signer is one, and the buyer reads the claim from another. An answer that is read from the judge, with no signed receipt,
is read from two. TLS names each replica, so one key cannot pass for both. If the claim is not there, the server has failed, and the purchase goes on to the next.

Three signatures on each receipt would also make a saved receipt hold by itself. That needs a round between replicas for every claim, and a change to the parties' wire.

**Tests.** gateway `an_answer_that_was_never_claimed_is_not_delivered_on_any_one_replicas_receipt`, and `a_true_receipt_is_borne_out_with_two_replicas_down`.
judge `one_replicas_key_makes_no_receipt_for_an_answer_that_was_never_claimed` was an expected failure, which asked that the signature be refused. It now asks that no client believe the receipt,
though the thief also answers at its replica's address. The first fails with the read switched off, and the last if the signer may be its own witness.

**What it cost.** Each purchase makes one more linearizable read, which takes a round trip to a follower and one from there to the leader. The read asks for no games, and so weighs as little as any.
At 200 purchases a second the median purchase took 145 and 131 ms, against 81 and 86 with the read switched off, and the p99 267 and 253 against 191 and 186. That was the optimised debug build on four cores of an overloaded machine,
where the median receipt took 31 to 37 ms, six times its usual. The top rate was not measured again.
A gateway keeps a second connection while it buys. If it reaches only the signer, or the judge stops just after the receipt, the purchase waits, and after 30 s fails as it does when the judge is away. It is paid for, and a retry gets it.

**An independent review.** It held. A stream on a forged receipt ends in an error, as an unstreamed purchase does. With three replicas that pulse and answer nothing, the read finds the one besides the signer within a response window,
and the signer's word alone never ends it (client `a_receipt_finds_the_one_replica_besides_its_signer`). By reading, a second replica that says no only sends the purchase on under the same nonce, so it cannot be paid twice,
and `tollgate ask` buys through a gateway. The test that was an expected failure is as strict for a buyer, and no longer covers a saved receipt, which [now needs two signatures](#one-replicas-word).

## The operator's calls, and a peer's memory

| A thief could | Because | Now |
|---|---|---|
| Have the operator hung up on | Both opened connections under a replica's key, so the oldest went first | The operator's ticket is under its own key. It has its own share of the port, and waits for no visitor's turn |
| Make a hash or a backup wait a second for each of its own calls | Each call had a turn of its own | All who are waiting share the next hash |
| Have a backup's hash forgotten while it was copied | A replica kept 8, and one could be ordered each second | It keeps 8,192 |
| Undo each hand-over | Any key file could move the lead | Only the operator's ticket can |
| As a member, use up a peer's memory | Calls, connections and lists were not counted | Each peer has 288 MiB and nine connections (`os/members.rs`). A message has at most 131,072 fields (`codec.rs`), and only a snapshot's may pass 4 MiB |

Each row has a test that failed with its fix switched off: `a_key_file_that_fills_the_port`, `the_operators_hash_waits_behind_no_crowd` (two rows), `only_the_operators_key_moves_the_lead`,
`a_member_that_announces_more_than_its_allowance` and `a_message_of_many_empty_items`. The older `nothing_lies_unread_behind_a_visitors_first_message` has now been seen to fail too, without either of its two limits.
The allowance is an estimate from the sizes of messages. No member's flood was run against a process with a limit on its memory.

`hand-over` now needs `operator.key`. The other commands use it if it is there. The operator's ticket [is now signed](#signed-tickets).

## A member can still fork the log

**What no design can do.** Call the thief T, and the others A, B, C and D. The judge must commit while any two are down.

1. C and D are down. A, B and T commit an entry, and a party is told so.
2. A and B go down, and C and D come back. T tells them that it holds no such entry.

To C and D, this is the same as a history in which T is honest and the entry never existed. There the judge must go on, with two replicas down. So it goes on here too, and a confirmed entry is lost.
A cut between the pairs does as well as the crashes, and then both sides go on. Signatures do not help, since T only keeps quiet about what it has signed.
Two quorums must share an honest replica, so surviving two crashes and one liar takes six replicas and quorums of four. Five can have quorums of four, and then survive one crash.

**What that leaves.** The argument needs two honest replicas that do not hear the other two. Today the thief needs no such help: it names itself leader of a new term, and says what is committed.
A fork while all four hear each other is therefore not shown to be unavoidable. It is open.

**What was tried.** A follower believed a leader's commit index only once another follower reported a log that long. That made `a_follower_applies_nothing_that_no_quorum_holds` pass, and did not stop the fork.
The thief sent one entry to A and B and another to C and D, and each had its witness: `a_leader_cannot_have_two_pairs_of_followers_apply_different_entries`, which is a new expected failure.
Comparing contents, or asking for signed votes and acknowledgements, would fail in the same way, since each pair and the thief are a true quorum.
The check also cost availability. It broke `distance_causes_no_election_and_no_wait_for_a_quorums_call` and `followers_that_hear_the_leader_and_cannot_call_it_are_passed_over_until_they_can`. It was undone.

**What would work.** A follower must hear from all three other followers, by the entries' hashes, and go on without some only after a timeout. An election must do the same, and must not take one voter's word for its log.
That is safe while the liar and those who are down or late number at most two. It is another consensus protocol, and `openraft` has no place for its election.

**The second design** built the part that does without the election. Before a replica applied entries, it noted them as committed, and asked its four peers for the hash of what each took for committed there.
It went on at once if three agreed. Otherwise it waited for every peer, gave a silent one up after 250 ms, and did not wait for that one again until it answered. It then needed two peers that agreed or were silent, and one more for each that differed.
Of two replicas that are told different things and hear each other, one thus finds out, and a fork becomes a stop. It was tried in two forms, and both made the two older expected failures pass.

| Who asks | What broke it |
|---|---|
| Every replica | The leader cannot tell a far pair that is merely behind from one that the thief leads, so each commit waited for the pair. With two replicas 200 ms away and back, a claim took 394 ms in place of 4, and log time ran at a tenth of its pace. Three fault tests failed: `log_time_keeps_up_with_real_time_and_the_leader_stays`, `receipts_resume_soon_after_the_leader_is_lost` and `distance_causes_no_election` |
| Followers alone | Claims were as quick as before. But the thief led the far pair, let it ask and apply, and then acknowledged another entry to the honest leader, before news of the later term had come. That is `a_member_cannot_have_the_leader_and_a_far_pair_apply_different_entries`, a new expected failure |

Those times are on the paused clock. The first form stops the new attack, and the second does not. So the leader must hear from a third honest replica before it answers, and a far or slow pair then sets the pace.
Neither form covered a follower that signs a receipt on its leader's word, or entries that the peers have purged. Each made up to twelve or twenty more calls for a commit. Both were undone, before all of the judge's tests had been run on them.

## A review of the receipts and the operator's calls

- **An audit's pass was one replica's word.** A thief who diverted a gateway's connection to one replica had an audited purchase delivered, though its auditor never moved. The gateway now asks two more times, of two different replicas.
  gateway `an_audited_answer_is_not_delivered_on_any_one_replicas_word` fails without that. It costs an audited purchase two reads.
- **A nested reply stopped a follower.** That is [C15](bug-C15-nested-outcomes.md), and fixed.
- **A replica's key passed for the operator at that replica.** That is [fixed below](#signed-tickets).

The allowances and the shared hash were only read. That the fault tests now dial as the operator weakens none of their assertions.

## Using up the terms

**How it showed.** One append with the term 2^64 - 1 left no term for the next election, and Raft panicked on every replica. A campaign did the same, and so did a follower's answer to its leader.

**The fix.** A replica refuses any request or answer with a term or an index above its *ceiling* (`ceiling.rs`). That is 2^62 plus the microseconds since 1970. An honest judge never passes 2^62, so the wall clock matters only after an attack.
A replica whose clock is behind takes the second highest number that its peers report. A limit on each step would not do: a restore jumps by some 2^51 terms on one replica's word. Nor would a limit that counts from each start, since the thief could lead one replica far away from the rest.

**Its neighbours.** An answer to an append could name a higher vote that *elected* the leader itself in a later term, and Raft took that up. Such an answer is now refused, as is one that elects a replica that does not exist.
An epoch is part of a term. An incarnation is signed by its own replica, so a thief can use up only its own numbers, and `replace` outdoes those (read, not run).

**Tests.** `a_member_cannot_use_up_the_terms`, and six in `paused::counters`. Each fails with the checks switched off, where a test of several attacks stops at its first. The one with a clock that is behind also fails if the peers are not asked.

**What it cost.** A few comparisons for each message. Nothing changes on the wire or on disk. A thief can still begin an epoch, and [security.md](../../testing/attacks.md#a-stolen-key) says what follows from that.

## Signed tickets

A ticket's MAC rests on a secret that the replica shares, so that replica's key file made anybody's. A ticket now also carries its party's signature. The peers' port takes no other.
The parties' port still takes an unsigned ticket, for clients that were written to the older protocol, but only until that key has shown it a signed one.

The lobby checks a signature only once the MAC is good and the party has a place in line. After a bad one, it checks no more for that party and address for up to a second. [That was not enough](bug-C20-bad-signatures.md).

**Tests.** `a_replicas_key_does_not_pass_for_the_operator_at_that_replica`, which was an expected failure, and `a_replicas_key_does_not_pass_for_a_party_that_signs_its_tickets`.

**What it cost.** 64 bytes, one signature and one check for each connection. The check is on the lobby's thread, and floods were not measured again. An older client that shares its key with a newer one is a stranger, until the replica restarts.

## One replica's word

**How it showed.** A thief in one replica's place said that an audited answer had been refunded, and the gateway paid for a second. Or it said that a claim did not exist, and the gateway gave up an answer that was paid for.
`tollgate verify` took a saved receipt on one signature.

**The fix.** What decides a purchase is read until two replicas agree (`Client::agreed_answer`, `agreed_transcript`). A third settles a difference. So are an answer's status at the gateway, and what `tollgate answer` and `verify ID` start from.
The replica that bears a receipt out now signs it in the same read. A completion's `signed` holds both, end to end, and `verify` needs two different signers.

**Tests.** gateway `an_audited_answer_is_not_bought_again_on_any_one_replicas_word` and `an_answer_that_is_paid_for_is_not_given_up` fail if the first reply is believed. story `a_saved_receipt_needs_the_signatures_of_two_replicas` is for the file.

**What it cost.** Those reads are made twice, and need two replicas within reach. A purchase that goes well makes no more reads, and costs the judge one more signature. A receipt that was saved before has one signature, and `verify` refuses it.
`AnswerView` has a new field. A program that decodes `signed` must allow for the second receipt.

**What is left.** Servers and watchers believe the replica that they are connected to, about their acts and their feed. [security.md](../../testing/attacks.md#one-replicas-word) has the list, and `a_party_gives_up_no_act_on_one_replicas_acknowledgement` is an expected failure.
No cure in a party would stop a thief who leads from leaving the act out. For a thief who does not lead, one was [tried, and undone](#lines-to-two-replicas).

## Lines to two replicas

The smallest cure would have a party ask a second replica for its duties now and then. That cannot work by itself, because the client also takes the *term* on one replica's word.
A thief who names a later one makes every other replica look behind, and a question for a second replica then waits for ever: `a_party_reaches_a_second_replica_though_one_names_a_later_term`.
A gateway's reads wait in the same way, so its purchases fail.

So the design that was built lay below the client's routing, in about 150 lines. The line to replica *n* also went to *n* + 1, and any three replicas have such a pair among them.

- A pulse had the lower term and time of the two, and a leader only if both named it.
- Events were passed on once both feeds had told the same ones, up to one cursor.
- Duties had to be the same at both.
- A batch went to the second replica once the first had answered. If it was news there, the second's answer counted.

That made three expected failures pass: the one above, `a_party_gives_up_no_act_on_one_replicas_acknowledgement` and `a_party_hears_of_an_event_that_one_replica_hides`. It was undone for two reasons.

| What broke it | |
|---|---|
| A thief who passes an act on and says that it was refused | The party was told `Late` of an act that had been done. The second replica can say only that the copy is a repeat, and not what became of the first |
| 28 of the client's 45 tests | Many only count connections or copies, which are doubled. But a move, a challenge and a query no longer found the one way that works, and a client that reached one replica did not learn of a restore. So a cut that leaves a party one replica, which it survives today, would cost it its games |

That second fault is in any such design. A party that reaches one replica cannot tell an honest one from a thief, and must believe it or stand still. So a cure must believe one replica while it hears no other, and a thief who can also cut the party off defeats it.

That leaves a cure possible for a party that reaches two honest replicas. It would need a term and a time that two others can outvote, a way to ask any replica for the outcomes of an entry, and reads at a given entry, since two replicas' duties need never agree in a siege. None of those was built.

## A review of the ceiling, the tickets and the buyers

**Broke, and fixed.** [C20](bug-C20-bad-signatures.md), in the lobby, and [C21](bug-C21-conflict-with-nothing.md), which a test of the ceiling had been hiding.

**The ceiling held.** A replica that is pushed while its clock is ahead stays out after the clock is put right, as security.md says, and comes back with an empty disk: `a_replica_that_was_pushed_while_its_clock_was_ahead`.
By reading, a restore or a vouch after a push passes the ceiling by at most two epochs, which it gains in about two seconds.

**Buyers held.** By reading, what two replicas must agree on changes only a few times in an answer's life, so no crowd of challengers keeps them apart. With one replica in reach a purchase fails after 30 s, and a late claim is not examined until there are two.

One run of the promise check's `gateways`, with seed 7, had counted 23 purchases with no key that were paid twice. Its record was not kept. The same seed on a later build with these changes, at about the same load, counted one of 1,378.
Its client's kernel had acknowledged the response, and reset the connection 0.7 s later, which is [W22's second case](bug-W22-refused-and-charged.md#what-has-no-cure). So the 23 were not reproduced, and their cause is not known.
That run broke `money` by one credit, because its checker did not know that [a fallen answer pays for its pass](bug-W27-two-audits.md#a-lie-that-an-accomplice-passes).

The simulator made 48 runs, from seed 71000, with no violation. The tests that these fixes changed are as strict as before.

## One replica's term shut the others out

A party passed over every replica whose term was below the highest that any had named. So a thief that named the next term was the only one left, and a read that needs two replicas never ended.

**Fix** (`client::health`). A replica also counts while most replicas keep up with a leader of its term. `a_party_reaches_a_second_replica_though_one_names_a_later_term` was expected to fail, and passes, now also for a party that does not watch all five.

**Cost.** A party that hears three followers of a deposed leader uses them until one of them hears of the election.

## A cure that is left to try

A party need not compare two replicas at one instant, which is what failed [above](#lines-to-two-replicas). It could leave its replica every few minutes and read its duties afresh from another, as after a gap in its feed. A thief who does not lead could then cost it one such period for each move, out of an allowance of hours. A party that reaches one replica would stay there, as today.

It was not built. Every party would read all its games again each period, which has to be measured in a storm. It does nothing against a thief who leads, and a watcher would not notice a note that was altered.
