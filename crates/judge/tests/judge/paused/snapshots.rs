//! Whose word a snapshot is taken on, as fewer and fewer replicas hold the state.

use tollgate_judge::host::{Caller, Link, LogDisk, StateDisk};
use tollgate_judge::proto::request::Kind;
use tollgate_judge::proto::{self, SnapshotPart, Vote, snapshot_part};
use tollgate_judge::{Disk, Peers, Position, Request};
use tollgate_rules::{MAX_KEY_BYTES, Table};

use super::*;

impl Bench {
    /// A judge that has sold an answer, and whose log has since left `count` followers behind.
    /// Gives the leader, the other followers, and last those that are unplugged.
    async fn with_laggards(count: usize) -> (Self, [usize; 5]) {
        Self::new().await.leave_behind(count).await
    }

    pub(super) async fn leave_behind(self, count: usize) -> (Self, [usize; 5]) {
        let ids = self.roles().map(|node| node.id as usize);
        ids[5 - count..].iter().for_each(|&id| self.unplug(id as ReplicaId));
        self.sell(0).await;
        sleep(15 * SECOND).await;
        assert!(self.nodes[ids[0]].log.state().purged > self.nodes[ids[4]].log.state().last);
        (self, ids)
    }

    async fn restart_keeping(&mut self, id: usize, retention_bytes: u64) {
        let (node, delays) = (&mut self.nodes[id], Delays::default());
        node.replica.stop();
        let (log, state) = (node.log.after_power_cut(), node.state.clone());
        *node = boot_keeping(retention_bytes, genesis(), delays, &self.switch, node.id, log, state)
            .await;
        sleep(5 * SECOND).await;
    }

    /// Asserts that `ids` commit again, and have the same rows.
    async fn assert_recovered(&self, ids: [usize; 3]) {
        timeout(15 * SECOND, self.sell(1)).await.expect("the judge does not recover");
        assert_eq!(self.sell(0).await, AnswerNo(0));
        sleep(5 * SECOND).await;
        let (switch, id) = (self.switch.clone(), ids[0] as ReplicaId);
        let cable = Cable { switch, id, is_mute: Arc::default(), delays: Arc::default() };
        let peers = Peers::new(Arc::new(cable));
        let leader = self.nodes[ids[0]].replica.status().leader.unwrap();
        let index = peers.hash_state(leader).await.unwrap();
        let hashes = ids.map(|id| peers.state_hash(id as ReplicaId, index));
        let hashes = futures::future::try_join_all(hashes).await.unwrap();
        assert_eq!(hashes, [hashes[0]; 3]);
    }
}

/// No result shows it, and this store has no digests to show it.
fn lose_purchases(node: &Node) {
    node.state.alter(|rows| rows.retain(|(table, _), _| *table != Table::Purchases as u8));
}

#[tokio::test(start_paused = true)]
async fn a_laggard_gets_the_right_rows_though_the_leaders_are_wrong() {
    let (bench, [leader, second, third, _, laggard]) = Bench::with_laggards(1).await;
    lose_purchases(&bench.nodes[leader]);
    bench.replug(laggard);
    sleep(10 * SECOND).await;
    assert_eq!(bench.nodes[laggard].reading("snapshots_installed"), 1);
    bench.assert_recovered([second, third, laggard]).await;
}

#[tokio::test(start_paused = true)]
async fn with_two_replicas_down_a_snapshot_that_the_other_holder_contradicts_is_not_installed() {
    let (bench, [leader, witness, down, also_down, laggard]) = Bench::with_laggards(1).await;
    [down, also_down].iter().for_each(|&id| bench.unplug(id as ReplicaId));
    sleep(SECOND).await;
    lose_purchases(&bench.nodes[leader]);
    bench.replug(laggard);
    sleep(30 * SECOND).await;
    assert_eq!(bench.nodes[laggard].reading("snapshots_installed"), 0);
    bench.replug(down);
    bench.replug(also_down);
    sleep(20 * SECOND).await;
    bench.assert_recovered([witness, down, laggard]).await;
}

#[tokio::test(start_paused = true)]
async fn with_two_replicas_down_the_third_gets_a_snapshot_that_the_other_holder_bears_out() {
    let (bench, [leader, witness, down, also_down, laggard]) = Bench::with_laggards(1).await;
    [down, also_down].iter().for_each(|&id| bench.unplug(id as ReplicaId));
    bench.replug(laggard);
    bench.assert_recovered([leader, witness, laggard]).await;
}

/// Neither knows what is committed beyond its own checkpoint.
#[tokio::test(start_paused = true)]
async fn after_a_power_cut_two_holders_whose_checkpoints_differ_bear_each_other_out() {
    for (behind, is_one_wrong) in [(0, false), (1, false), (0, true), (1, true)] {
        let (mut bench, ids @ [.., lost, also_lost, laggard]) = Bench::with_laggards(1).await;
        let (behind, ahead) = (ids[behind], ids[1 - behind]);
        let earlier = Arc::new(bench.nodes[behind].state.copy());
        bench.sell(7).await;
        while bench.nodes[ahead].state.position().unwrap() <= earlier.position().unwrap() {
            sleep(MOMENT / 30).await;
        }
        bench.nodes.iter().for_each(|node| node.replica.stop());
        (0..5).for_each(|id| bench.unplug(id));
        bench.nodes[behind].state = earlier;
        if is_one_wrong {
            lose_purchases(&bench.nodes[behind]);
        }
        for (id, node) in bench.nodes.iter_mut().enumerate() {
            let kept = (node.log.after_power_cut(), node.state.clone());
            let (log, state) = if id == lost || id == also_lost { <_>::default() } else { kept };
            *node = boot(&bench.switch, node.id, log, state).await;
        }
        if is_one_wrong {
            sleep(20 * SECOND).await;
            assert!(bench.nodes.iter().all(|node| node.reading("snapshots_installed") == 0));
        } else {
            bench.assert_recovered([behind, ahead, laggard]).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn with_two_replicas_down_two_laggards_get_the_state_from_its_one_holder() {
    let (bench, [leader, down, also_down, laggards @ ..]) = Bench::with_laggards(2).await;
    [down, also_down].iter().for_each(|&id| bench.unplug(id as ReplicaId));
    laggards.iter().for_each(|&id| bench.replug(id));
    bench.assert_recovered([leader, laggards[0], laggards[1]]).await;
}

/// The laggards hear just what they do in the test above.
#[tokio::test(start_paused = true)]
async fn wrong_rows_are_not_copied_from_the_only_replica_that_is_up_and_holds_the_state() {
    let (bench, [leader, down, also_down, laggards @ ..]) = Bench::with_laggards(2).await;
    [down, also_down].iter().for_each(|&id| bench.unplug(id as ReplicaId));
    lose_purchases(&bench.nodes[leader]);
    laggards.iter().for_each(|&id| bench.replug(id));
    sleep(15 * SECOND).await;
    let installed = laggards.map(|id| bench.nodes[id].reading("snapshots_installed"));
    assert_eq!(installed, [0, 0], "wrong rows were copied");
}

fn purchases(node: &Node) -> Vec<tollgate_wire::Row> {
    let rows = node.state.export().unwrap().rows.map(Result::unwrap);
    rows.filter(|row| row.table == Table::Purchases as u8).collect()
}

/// The holder's disk is true to what it was given, and no result has shown the difference.
#[tokio::test(start_paused = true)]
async fn a_row_that_its_one_holder_wrote_wrongly_is_made_again_from_the_log() {
    for cuts_power in [false, true] {
        let (mut bench, [holder, down, also_down, laggards @ ..]) = Bench::with_laggards(2).await;
        *bench.nodes[holder].state.spoiled.lock() = Some(Table::Purchases as u8);
        bench.sell(5).await;
        // Several times as much as the log keeps.
        sleep(10 * SECOND).await;
        let right = purchases(&bench.nodes[down]);
        assert!(right.len() == 2 && purchases(&bench.nodes[holder]) != right);
        [down, also_down].iter().for_each(|&id| bench.unplug(id as ReplicaId));
        if cuts_power {
            bench.nodes.iter().for_each(|node| node.replica.stop());
            bench.unplug(holder as ReplicaId);
            for (id, node) in bench.nodes.iter_mut().enumerate() {
                let kept = (node.log.after_power_cut(), node.state.clone());
                let (log, state) =
                    if id == down || id == also_down { <_>::default() } else { kept };
                *node = boot(&bench.switch, node.id, log, state).await;
            }
        } else {
            laggards.iter().for_each(|&id| bench.replug(id));
        }
        sleep(20 * SECOND).await;
        for id in laggards {
            assert_eq!(purchases(&bench.nodes[id]), right, "power cut: {cuts_power}");
        }
        assert_eq!(timeout(5 * SECOND, bench.sell(6)).await, Ok(AnswerNo(2)));
    }
}

/// The real store would panic on them, long before any witness was heard.
#[tokio::test(start_paused = true)]
async fn a_snapshot_is_refused_at_its_first_row_that_is_out_of_order_or_has_no_fit_key() {
    let bench = Bench::new().await;
    let [.., sender, follower] = bench.roles();
    let is_refused = async |parts: &[&[(u32, &'static [u8])]]| {
        let request = |rows: &&[(u32, &'static [u8])]| {
            let row = |&(table, key): &(u32, &'static [u8])| snapshot_part::Row {
                table,
                key: key.into(),
                value: "".into(),
            };
            let (rows, position) = (rows.iter().map(row).collect(), Some(<_>::default()));
            let part = SnapshotPart { rows, position, ..Default::default() };
            Request { kind: Some(Kind::Snapshot(part)), ..Request::default() }
        };
        let requests = stream::iter(Vec::from_iter(parts.iter().map(request)));
        let requests = requests.chain(stream::pending()).boxed();
        let mut answers = follower.replica.exchange(Caller::Replica(sender.id), requests);
        matches!(timeout(MOMENT, answers.next()).await, Ok(Some(Err(_))))
    };
    assert!(!is_refused(&[&[(0, b"a"), (0, b"b")], &[], &[(1, &[0; MAX_KEY_BYTES])]]).await);
    assert!(is_refused(&[&[(0, b"b"), (0, b"a")]]).await);
    assert!(is_refused(&[&[(0, b"a")], &[], &[(0, b"a")]]).await);
    assert!(is_refused(&[&[(1, b"a"), (0, b"b")]]).await);
    assert!(is_refused(&[&[(0, b"")]]).await);
    assert!(is_refused(&[&[(0, &[0; MAX_KEY_BYTES + 1])]]).await);
}

/// The quorum's hash would pass such a snapshot, and the replica would then lack the proof.
#[tokio::test(start_paused = true)]
async fn a_snapshot_with_a_seal_in_place_of_a_step_proof_is_refused() {
    let bench = Bench::new().await;
    let [.., sender, follower] = bench.roles();
    for (bytes, expected) in [(700, false), (size_of::<tollgate_protocol::Seal>(), true)] {
        let value = vec![1; bytes].into();
        let rows = vec![snapshot_part::Row { table: Table::Proofs as u32, key: "a".into(), value }];
        let part = SnapshotPart { rows, position: Some(<_>::default()), ..Default::default() };
        let request = Request { kind: Some(Kind::Snapshot(part)), ..Request::default() };
        let requests = stream::iter([request]).chain(stream::pending()).boxed();
        let mut answers = follower.replica.exchange(Caller::Replica(sender.id), requests);
        let is_refused = matches!(timeout(MOMENT, answers.next()).await, Ok(Some(Err(_))));
        assert_eq!(is_refused, expected, "a row of {bytes} bytes");
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_gets_no_false_snapshot_installed_at_any_entry_however_long_it_waits() {
    let bench = Bench::new().await;
    bench.sell(0).await;
    sleep(10 * SECOND).await;
    let [leader, _, down, thief, follower] = bench.roles();
    bench.unplug(down.id);
    let term = bench.term();
    let last = || leader.log.state().last;
    let entries: [&dyn Fn() -> Position; 4] = [
        &|| Position { term: term + 1, index: last().index + 1 },
        &|| Position { term, index: last().index + 1_000_000 },
        &|| Position { term, index: leader.state.position().unwrap().index - 1 },
        &last,
    ];
    for entry in entries {
        let Position { term: entry_term, index } = entry();
        let position = Some(proto::Position { term: entry_term, index });
        let vote = Some(Vote { term: term + 1, replica: thief.id, elected: true });
        let rows = follower.state.export().unwrap().rows.map(Result::unwrap);
        let rows = rows.filter(|row| row.table != Table::Purchases as u8);
        let row = |it: tollgate_wire::Row| snapshot_part::Row {
            table: it.table.into(),
            key: it.key,
            value: it.value,
        };
        let end = Some(snapshot_part::End { vote, position });
        let part = SnapshotPart { rows: rows.map(row).collect(), end, ..Default::default() };
        let request = Request { kind: Some(Kind::Snapshot(part)), ..Request::default() };
        let requests = stream::iter([request]).boxed();
        let answer = follower.replica.exchange(Caller::Replica(thief.id), requests).next().await;
        assert!(answer.unwrap().is_err(), "a snapshot at {entry_term}.{index} is taken");
    }
    assert_eq!((follower.reading("snapshots_installed"), bench.term()), (0, term));
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_is_down_has_nobody_hash_anything() {
    let (bench, [leader, ..]) = Bench::with_laggards(1).await;
    let leader = &bench.nodes[leader];
    let before = leader.reading("checkpoints");
    sleep(20 * SECOND).await;
    let with_laggard = leader.reading("checkpoints") - before;
    let whole = Bench::new().await;
    let before = whole.nodes[0].reading("checkpoints");
    sleep(20 * SECOND).await;
    assert!(with_laggard <= whole.nodes[0].reading("checkpoints") - before + 1);
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_answers_calls_and_hangs_counts_as_down() {
    for pool in [Pool::Disk, Pool::Rules] {
        let (bench, [leader, hung, down, laggards @ ..]) = Bench::with_laggards(2).await;
        bench.nodes[hung].cpu.stall(pool);
        bench.unplug(down as ReplicaId);
        laggards.iter().for_each(|&id| bench.replug(id));
        sleep(30 * SECOND).await;
        bench.assert_recovered([leader, laggards[0], laggards[1]]).await;
    }
}

/// Nothing is committed without the laggards, so it never falls behind with applying.
#[tokio::test(start_paused = true)]
async fn a_leader_whose_disk_hangs_gives_way_to_a_holder_that_can_send_the_snapshot() {
    let (bench, [hung, holder, also_hung, laggards @ ..]) = Bench::with_laggards(2).await;
    bench.nodes[hung].cpu.stall(Pool::Disk);
    // This one still answers heartbeats, so there is no election.
    bench.nodes[also_hung].log.stall();
    sleep(5 * SECOND).await;
    laggards.iter().for_each(|&id| bench.replug(id));
    sleep(75 * SECOND).await;
    bench.assert_recovered([holder, laggards[0], laggards[1]]).await;
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_the_leader_cannot_reach_has_its_say_though_its_checkpoint_is_later() {
    // A shorter log puts its checkpoints out of step with the leader's.
    let mut bench = Bench::new().await;
    bench.restart_keeping(bench.roles()[1].id as usize, RETENTION_BYTES / 3).await;
    let (bench, [leader, apart, down, laggards @ ..]) = bench.leave_behind(2).await;
    let checkpoint = |id: usize| bench.nodes[id].state.position().unwrap();
    while checkpoint(apart) <= checkpoint(leader) {
        sleep(MOMENT / 30).await;
    }

    bench.unplug(down as ReplicaId);
    let (one, other) = (leader as ReplicaId, apart as ReplicaId);
    bench.lose(move |it| [(one, other), (other, one)].contains(&(it.from, it.to)));
    laggards.iter().for_each(|&id| bench.replug(id));
    sleep(30 * SECOND).await;
    bench.assert_recovered([leader, laggards[0], laggards[1]]).await;
}

#[tokio::test(start_paused = true)]
async fn a_holder_saves_a_storm_rather_than_replay_it_beside_its_own_copy() {
    let (mut bench, [holder, other, down, also_down, laggard]) = Bench::with_laggards(1).await;
    // A log that is kept short forces checkpoints, which save the disputes.
    bench.restart_keeping(holder, 1 << 30).await;
    let watcher = bench.test_market.party(&bench.client, 2).await;
    let answers = futures::future::join_all((2..4000).map(|nonce| bench.sell(nonce))).await;
    let dispute = async |answer| {
        watcher.transact(Transaction::challenge(answer)).await.unwrap();
        bench.server.transact(bench.test_market.reply(answer, 0)).await.unwrap();
    };
    futures::future::join_all(answers.into_iter().map(dispute)).await;
    [down, also_down].iter().for_each(|&id| bench.unplug(id as ReplicaId));
    sleep(SECOND).await;
    let checkpoint = |id: usize| bench.nodes[id].state.position().unwrap();
    let latest = checkpoint(other);
    assert!(checkpoint(holder) < latest);

    bench.replug(laggard);
    let installing = async {
        while checkpoint(laggard) < latest {
            sleep(MOMENT / 300).await;
        }
    };
    timeout(15 * SECOND, installing).await.expect("no snapshot is installed");
    assert!(checkpoint(holder) >= latest, "the storm was replayed");
    bench.assert_recovered([holder, other, laggard]).await;
}

#[tokio::test(start_paused = true)]
async fn with_two_replicas_down_an_install_of_five_minutes_is_waited_for() {
    let (bench, [leader, witness, down, also_down, laggard]) = Bench::with_laggards(1).await;
    [down, also_down].iter().for_each(|&id| bench.unplug(id as ReplicaId));
    bench.nodes[laggard].cpu.stall(Pool::Rules);
    bench.replug(laggard);
    sleep(300 * SECOND).await;
    bench.nodes[laggard].cpu.resume();
    bench.assert_recovered([leader, witness, laggard]).await;
    assert_eq!(bench.nodes[laggard].reading("snapshots_installed"), 1);
}

/// A slow disk takes that long to make the empty store into which the rows go.
#[tokio::test(start_paused = true)]
async fn a_follower_that_is_slow_to_begin_every_transfer_gets_its_snapshot() {
    for delay in [25 * SECOND, 200 * SECOND] {
        let (bench, [leader, witness, down, also_down, laggard]) = Bench::with_laggards(1).await;
        [down, also_down].iter().for_each(|&id| bench.unplug(id as ReplicaId));
        bench.lose(move |it| it.link == Link::Bulk && it.called_at.elapsed() < delay);
        bench.replug(laggard);
        let began_at = tokio::time::Instant::now();
        while bench.nodes[laggard].reading("snapshots_installed") == 0 {
            assert!(began_at.elapsed() < 3 * delay, "each transfer is given up");
            sleep(SECOND).await;
        }
        bench.assert_recovered([leader, witness, laggard]).await;
    }
}

/// The leader waits for the silent ones once, and each laggard asks them twice.
#[tokio::test(start_paused = true)]
async fn two_laggards_beside_two_silent_replicas_have_the_judge_commit_within_four_seconds() {
    let (bench, [holder, silent, also_silent, laggards @ ..]) = Bench::with_laggards(2).await;
    let silent = [silent, also_silent].map(|id| id as ReplicaId);
    bench.lose(move |it| silent.contains(&it.from) || silent.contains(&it.to));
    laggards.iter().for_each(|&id| bench.replug(id));
    let last = bench.nodes[holder].log.state().last.index;
    sleep(4 * SECOND).await;
    assert!(bench.nodes[holder].replica.status().applied > last);
}

#[tokio::test(start_paused = true)]
async fn a_question_that_is_lost_between_two_laggards_has_the_silent_waited_out_no_further() {
    let (bench, [holder, silent, also_silent, laggards @ ..]) = Bench::with_laggards(2).await;
    let [silent, apart] =
        [[silent, also_silent], laggards].map(|ids| ids.map(|id| id as ReplicaId));
    let mended_at = tokio::time::Instant::now() + SECOND * 3 / 2;
    bench.lose(move |it| {
        let is_cut = tokio::time::Instant::now() < mended_at;
        let ends = [it.from, it.to];
        ends.iter().any(|id| silent.contains(id))
            || (is_cut && ends.iter().all(|id| apart.contains(id)))
    });
    laggards.iter().for_each(|&id| bench.replug(id));
    let last = bench.nodes[holder].log.state().last.index;
    sleep(4 * SECOND).await;
    assert!(bench.nodes[holder].replica.status().applied > last);
}

#[tokio::test(start_paused = true)]
async fn the_leader_and_the_laggard_each_wait_only_once_for_two_silent_replicas() {
    let (bench, [.., silent, also_silent, laggard]) = Bench::with_laggards(1).await;
    let silent = [silent, also_silent].map(|id| id as ReplicaId);
    bench.lose(move |it| silent.contains(&it.from) || silent.contains(&it.to));
    bench.replug(laggard);
    let began_at = tokio::time::Instant::now();
    while bench.nodes[laggard].reading("snapshots_installed") == 0 {
        assert!(began_at.elapsed() < 2 * SECOND + 2 * MOMENT, "they are waited out again");
        sleep(MOMENT / 30).await;
    }
}

/// Nothing is committed meanwhile, and each new leader begins again.
#[tokio::test(start_paused = true)]
async fn only_the_laggard_waits_out_two_silent_replicas_while_the_log_waits_for_it() {
    let (bench, [leader, _, silent, also_silent, laggard]) = Bench::with_laggards(1).await;
    let silent = [silent, also_silent].map(|id| id as ReplicaId);
    bench.lose(move |it| silent.contains(&it.from) || silent.contains(&it.to));
    bench.replug(laggard);
    let last = bench.nodes[leader].log.state().last.index;
    sleep(SECOND + 2 * MOMENT).await;
    assert!(bench.nodes[leader].replica.status().applied > last, "the leader waited for them too");
}

/// The leader sees a witness, so it offers its anchor's rows only after a refusal.
#[tokio::test(start_paused = true)]
async fn laggards_that_cannot_reach_the_leaders_witness_wait_it_out_only_twice() {
    let (bench, [leader, apart, silent, laggards @ ..]) = Bench::with_laggards(2).await;
    let [apart, silent, own] = [apart, silent, leader].map(|id| id as ReplicaId);
    bench.lose(move |it| {
        let has_end = |id| it.from == id || it.to == id;
        has_end(silent) || (has_end(apart) && !has_end(own))
    });
    laggards.iter().for_each(|&id| bench.replug(id));
    let installed = || laggards.map(|id| bench.nodes[id].reading("snapshots_installed"));
    sleep(2 * SECOND).await;
    assert_eq!(installed(), [0, 0], "the witness was not given its two seconds");
    sleep(SECOND).await;
    assert_eq!(installed(), [1, 1], "it was waited out again");
}

/// What the laggards found at the first try must not stand for the second.
#[tokio::test(start_paused = true)]
async fn a_witness_that_is_heard_only_after_a_refusal_still_has_its_say() {
    let (bench, [leader, apart, silent, laggards @ ..]) = Bench::with_laggards(2).await;
    let [apart, silent, own] = [apart, silent, leader].map(|id| id as ReplicaId);
    let mended_at = tokio::time::Instant::now() + 2 * SECOND;
    bench.lose(move |it| {
        let has_end = |id| it.from == id || it.to == id;
        let is_cut = tokio::time::Instant::now() < mended_at;
        has_end(silent) || (has_end(apart) && !has_end(own) && is_cut)
    });
    lose_purchases(&bench.nodes[apart as usize]);
    laggards.iter().for_each(|&id| bench.replug(id));
    sleep(15 * SECOND).await;
    let installed = laggards.map(|id| bench.nodes[id].reading("snapshots_installed"));
    assert_eq!(installed, [0, 0], "a witness with other rows went unheard");
}

#[tokio::test(start_paused = true)]
async fn a_laggard_gets_its_snapshot_though_the_only_witness_is_slow_to_answer() {
    let (bench, [leader, witness, down, also_down, laggard]) = Bench::with_laggards(1).await;
    [down, also_down].iter().for_each(|&id| bench.unplug(id as ReplicaId));
    bench.delays.lock()[witness] = MOMENT / 5;
    bench.replug(laggard);
    sleep(3 * MOMENT).await;
    assert_eq!(bench.nodes[laggard].reading("snapshots_installed"), 1);
    bench.spread(Duration::ZERO);
    bench.assert_recovered([leader, witness, laggard]).await;
}

async fn catch_up_beside_two_that_are_down(round_trip: Duration) {
    let (bench, [leader, witness, down, also_down, laggard]) = Bench::with_laggards(1).await;
    [down, also_down].iter().for_each(|&id| bench.unplug(id as ReplicaId));
    bench.spread(round_trip);
    bench.replug(laggard);
    bench.assert_recovered([leader, witness, laggard]).await;
}

#[tokio::test(start_paused = true)]
async fn with_two_replicas_down_a_snapshot_arrives_from_140_ms_away() {
    catch_up_beside_two_that_are_down(Duration::from_millis(140)).await;
}

/// No entries flow meanwhile, so heartbeats alone must keep the leader's lease.
#[tokio::test(start_paused = true)]
async fn with_two_replicas_down_a_snapshot_arrives_from_240_ms_away() {
    catch_up_beside_two_that_are_down(Duration::from_millis(240)).await;
}

/// The other laggard answers first, so the leader at first offers its anchor's rows.
#[tokio::test(start_paused = true)]
async fn two_laggards_get_their_snapshots_though_the_leader_misses_a_slow_witness() {
    let (bench, [leader, witness, down, laggards @ ..]) = Bench::with_laggards(2).await;
    bench.unplug(down as ReplicaId);
    bench.delays.lock()[witness] = MOMENT / 2;
    laggards.iter().for_each(|&id| bench.replug(id));
    sleep(3 * SECOND).await;
    assert_eq!(laggards.map(|id| bench.nodes[id].reading("snapshots_installed")), [1, 1]);
    bench.assert_recovered([leader, laggards[0], laggards[1]]).await;
}

/// Or it would be one of the three whole disks without which the judge waits for the operator.
#[tokio::test(start_paused = true)]
async fn an_empty_disk_is_not_whole_until_its_snapshot_is_installed() {
    for is_installed in [false, true] {
        let (bench, [leader, .., lost]) = Bench::with_laggards(1).await;
        let (switch, id) = (bench.switch.clone(), leader as ReplicaId);
        let cable = Cable { switch, id, is_mute: Arc::default(), delays: Arc::default() };
        let peers = Peers::new(Arc::new(cable));
        bench.nodes[lost].replica.stop();
        let empty = boot(&bench.switch, lost as ReplicaId, Log::default(), Arc::default()).await;
        empty.cpu.stall(Pool::Rules);
        sleep(20 * SECOND).await;
        assert!(peers.report(empty.id).await.unwrap().last > empty.log.state().last);
        if is_installed {
            empty.cpu.resume();
            sleep(SECOND).await;
        }
        empty.replica.stop();
        let again = boot(&bench.switch, empty.id, empty.log.after_power_cut(), empty.state).await;
        again.is_mute.store(true, Ordering::Relaxed);
        let report = peers.report(again.id).await.unwrap();
        assert_eq!(report.last > Position::default(), is_installed);
        assert_eq!(report.disk == Disk::Whole, is_installed, "{report:?}");
    }
}

/// Known issue Q12. An anchor's rows are sure to be refused once a witness is back, but a silent peer is waited out first.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a witness that came back has delayed the log")]
async fn a_witness_that_comes_back_during_two_snapshots_soon_has_the_judge_commit() {
    let mut waits = vec![];
    for back_after_ms in (250..3500).step_by(250) {
        let (bench, [holder, silent, witness, laggards @ ..]) = Bench::with_laggards(2).await;
        let [silent, witness] = [silent, witness].map(|id| id as ReplicaId);
        let began_at = tokio::time::Instant::now();
        let back_at = began_at + Duration::from_millis(back_after_ms);
        bench.lose(move |it| {
            let has_end = |id| it.from == id || it.to == id;
            has_end(silent) || (has_end(witness) && tokio::time::Instant::now() < back_at)
        });
        laggards.iter().for_each(|&id| bench.replug(id));
        let last = bench.nodes[holder].log.state().last.index;
        while bench.nodes[holder].replica.status().applied <= last {
            assert!(began_at.elapsed() < 60 * SECOND, "the judge does not recover");
            sleep(MOMENT / 10).await;
        }
        waits.push((back_after_ms, began_at.elapsed().as_millis()));
        bench.nodes.iter().for_each(|node| node.replica.stop());
    }
    // With no witness at all, it takes under four seconds.
    let is_soon = waits.iter().all(|&(_, wait_ms)| wait_ms < 4000);
    assert!(is_soon, "a witness that came back has delayed the log: {waits:?}");
}
