# F6, F7, F8, F59 and F60: waits that a peer's slow disk outlasted

**Found by** independent tests of `36a35853`. The judge bore five slow disks, and the simulator had only disks whose delays were drawn afresh for each flush.

The tests are in `crates/judge/tests/judge/paused/unequal_disks.rs`.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| F6 | With one of three live disks flushing in 700 ms, a term passed each second, and nothing was sold for a minute | The two quick replicas' pre-votes queued behind the slow one's vote, and were granted just as its ballot left | A replica refuses pre-votes after a vote, for as long as the flush took, up to 400 ms | `three_replicas_soon_elect_a_leader` |
| F7 | Restarted replicas stayed out beside one disk of 600 ms | A roll call gave up after 500 ms, and the peer then forgot the flush that it had begun. A barrier had 1 s | The flush counts whoever waits for it. A barrier is awaited for as long as its leader has a quorum | `replicas_rejoin_by_a_roll_call_that_waits`, `a_replica_rejoins_by_a_barrier_that_waits` |
| F8 | A slow follower fell 1,800 entries behind, and stopped sales for 75 s once it was needed | It had 32 appends in hand for each flush, and each held one entry | It merges the appends that have arrived, up to 256 KiB | `a_follower_that_has_long_flushed_slowly` |
| F59 | A refill never ended if peers took 10 ms a read | A response waited for 256 KiB, and the asker for 3 s | A response covers one lookup at first, and then as many as the disk does in about 200 ms | `an_empty_disk_is_refilled_at_the_pace` |
| F60 | `operator hand-over` reported a failure, and the lead then moved | The election had 3 s, and the heir 2 s | The leader waits 25 s for the election, and then says that it is not over. The heir also gets two of its own flushes | `a_hand_over_among_slow_disks` |

Each test failed at `36a35853`, but for F6's first form. On the paused clock the old code lost two terms in all 12 rounds, and still sold within 5.3 s. With the fix it loses none, and sells within 3.3 s at a flush of 1 s. The test now bounds the terms.

All five scripts pass, on a machine with a load above 200. In F6's, sales resumed after 3.0 to 4.6 s in 10 tries, each in one term. F7's replicas rejoined within 3.2 s. F8's follower was 40 entries behind, and sales stopped for 2 s. F59's 1,500 answers were refilled in 51 s. None of F60's 16 hand-overs was misreported. The simulator's scenarios are in `run/staged/unequal_disks.rs`.

## Options for F6

| Option | Why not |
|---|---|
| Take the delay from the slowest flush in the quorum | A replica learns that only from an answer, which is what is late |
| Double the delay with each term that elects nobody | It needs several lost terms, each of which costs the slow disk a flush |
| **The slow voter refuses pre-votes** | Chosen. If its ballot is needed, so is its pre-vote, and nobody needs to know another's speed |

The first two were only reasoned about.

## Every wait on a peer

| Wait | Limit | Does it await the peer's disk? |
|---|---|---|
| Roll call, announcement of a disk | 500 ms | Yes. The next try finds the flush done. A change of the commit mark alone no longer calls for a flush |
| Barrier | While the leader has a quorum | Yes |
| Ballot | None | Yes |
| Pre-vote, doubt, ping, footing, extent, hashes | 1 s | Only behind a vote's flush. They are asked again |
| Fetch of payloads | 3 s for each response | For one read at first. What has come is kept |
| Heir's log | 2 s and two of its flushes | Yes |
| Heir's own flush, before it campaigns | Raft's 200 ms | Yes. An ordinary election follows, so on slow disks the lead may go to another replica, and the command says so |
| A candidate's log, a snapshot, witnesses | 10 to 20 s, doubling | Yes, and each try gets longer |
| Read index | 1 s | For a new leader's first commit, which goes on meanwhile |
| Signatures of a receipt | 3 s and two commits | No |
| The operator's check that the judge commits | 2 s | Yes, but it only chooses the words of a refusal |

**Cost.** A split vote on a slow disk is retried up to 400 ms later. A peer's call of appends is charged 25 MiB of its allowance of 288, since merged appends are larger.

**A wrong guess.** The first fix of the roll call recorded the flush in its callback, but each try still waited for a flush of its own. A hand-over at 2.5 s a flush showed that. All callers now wait for the one flush of a version.
