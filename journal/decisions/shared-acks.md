# Followers that count one another's acknowledgements

Built, and not applied: it is [a patch](shared-acks.patch). **Between regions, a follower takes an entry as committed once three followers have flushed it.** A receipt then takes six one-way trips, where it took seven. At a round trip of 150 ms that is 450 ms for 525. With two replicas down it still takes seven.

## The problem

A claim at a follower makes these trips: from the server, to the leader, the append, its acknowledgement, the news of the commit, the signatures, and the receipt. The replica that took the claim has its own signature and the leader's after the fifth. Only the third signature needs the sixth, since its signer has just heard of the commit.

## The design

While its farthest peer is over 50 ms away, a leader marks its appends. A follower sends its acknowledgement of a marked entry to every peer. One that has three followers' acknowledgements gives its own Raft an empty append with that commit index, and drops the answer. `openraft` is unchanged. On one site nothing is marked, since a trip is worth less there than twelve more messages for each entry.

## Why it is safe

- **Raft's rule does not depend on who counts.** An entry that a quorum has stored in the entry's own term is in every later leader's log. An acknowledgement is shared only if its entry's term is the append's, and only those of one term are counted together. The leader is not counted, since no follower knows whether it has flushed.
- **A disk may forget.** Say that P acknowledges an entry, is wiped, and rejoins by a roll call before anybody else has that entry. Two followers that get it late must not count P. The roll call needed both, so both know of P's successor by then, and an acknowledgement counts only while its process is the latest. A barrier comes after the entry in the same leader's log, and so commits it.
- **A follower can now be ahead of its leader.** The first design missed that. A read at the leader could show less than an earlier read at a follower, if acknowledgements were lost and heartbeats were not. So a read waits for the last entry that the leader has marked. Its round of heartbeats takes as long as that entry's commit, so it loses nothing.
- **A stolen key** can acknowledge falsely, as it already could to the leader.

The model check of recovery does not have these messages. The argument above and the patch's tests are all that hold it: one of the count, one of a read at a leader that misses acknowledgements, and one of the trips.

## What is left before it can be applied

- Bring the patch up to date: it is older than [the beat](beat.md), which changed `read_index.rs` and `raft/network.rs`.
- The judge's 25 tests of distance, failover and receipts were run with it, and 24 passed. The other met [a bug that is now fixed](../bugs/bug-T14-two-tests-of-recovery-fail-by-chance.md). Run it a few hundred times with both.
- It has been timed only on the paused clock. Run `far-4000` and `far-latch` with it and without.
- The simulator draws no distance for its random runs, so it hardly runs this code. Let it draw one, and plant a bug that counts two followers.
- The test of the read has not been seen to fail without its fix, and the test of the count has not been run.
- Rename the test that [three-signatures](three-signatures.md) cites.

## Not built

| Option | Why not |
|---|---|
| Signatures as acknowledgements: five trips | A replica would apply entries that may be undone |
| Servers send their claims to the leader: six trips | Its two cores would take every connection |
| The leader proposes a claim while it flushes the payload | It saves one flush of a receipt's time: 0.3 ms on a quiet disk, and 2 to 4 under load. Followers already flush a bundle's payloads while its batches travel. But a leader's log could then hold an entry whose payload it lacks, and Raft counts the leader as soon as its log is flushed. So its log's flush would have to wait for the payloads in its turn, and a claim whose payload never came could no longer be refused before the log |
