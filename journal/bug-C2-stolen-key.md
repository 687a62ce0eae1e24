# C2: one replica's key file forged acts, moved the clock and stopped all five

## How it showed

With a follower's key file and one `Forward` each, a script moved log time on by 3,600 s, issued itself 10^15 credits under a signature of zeros, and stopped all five
replicas with the byte `0xff`. They stopped again at every start, each saying that its disk had failed. A replaced replica's key did as well, since a caller that gave no address was let in.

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

[security.md](../docs/security.md#a-stolen-key) has the list. A thief who also holds the replica's address is a member, and can fork the log or send a false snapshot.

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
and `tollgate ask` buys through a gateway. The test that was an expected failure is as strict for a buyer, and no longer covers a saved receipt, which `tollgate verify` still takes on one signature.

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

`hand-over` now needs `operator.key`. The other commands use it if it is there. A replica can work out any ticket that is meant for it, so the thief can still pass for the operator at the one replica whose key it has.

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
That is safe while the liar and those who are down or late number at most two. It is another consensus protocol, and `openraft` has no place for its election. It was not built.

## A review of the receipts and the operator's calls

- **An audit's pass was one replica's word.** A thief who diverted a gateway's connection to one replica had an audited purchase delivered, though its auditor never moved. The gateway now asks two more times, of two different replicas.
  gateway `an_audited_answer_is_not_delivered_on_any_one_replicas_word` fails without that. It costs an audited purchase two reads. A thief can still make such a purchase fail, or be bought again, by saying that it was refunded.
- **A nested reply stopped a follower.** That is [C15](bug-C15-nested-outcomes.md), and fixed.
- **A replica's key passes for the operator at that replica.** `a_replicas_key_does_not_pass_for_the_operator_at_that_replica` shows it, and is expected to fail. A cure needs a signature in the operator's ticket or call. None was tried.

The allowances and the shared hash were only read. That the fault tests now dial as the operator weakens none of their assertions.
