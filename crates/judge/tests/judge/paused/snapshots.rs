//! Whose word a snapshot is taken on, as fewer and fewer replicas hold the state.

use tollgate_judge::host::{Caller, LogDisk, StateDisk};
use tollgate_judge::proto::request::Kind;
use tollgate_judge::proto::{self, SnapshotPart, Vote, snapshot_part};
use tollgate_judge::{Peers, Position, Request};
use tollgate_rules::Table;

use super::*;

impl Bench {
    /// A judge that has sold an answer, and whose log has since left `count` followers behind.
    /// Gives the leader, the other followers, and last those that are unplugged.
    async fn with_laggards(count: usize) -> (Self, [usize; 5]) {
        let bench = Self::new().await;
        let ids = bench.roles().map(|node| node.id as usize);
        ids[5 - count..].iter().for_each(|&id| bench.unplug(id as ReplicaId));
        bench.sell(0).await;
        sleep(15 * SECOND).await;
        assert!(bench.nodes[ids[0]].log.state().purged > bench.nodes[ids[4]].log.state().last);
        (bench, ids)
    }

    fn replug(&self, id: usize) {
        let replica = self.nodes[id].replica.clone();
        self.switch.send_modify(|plugged| _ = plugged.insert(id as ReplicaId, replica));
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

/// L4, what is left of it. The laggards hear just what they do in the test above.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "wrong rows were copied")]
async fn wrong_rows_are_not_copied_from_the_only_replica_that_is_up_and_holds_the_state() {
    let (bench, [leader, down, also_down, laggards @ ..]) = Bench::with_laggards(2).await;
    [down, also_down].iter().for_each(|&id| bench.unplug(id as ReplicaId));
    lose_purchases(&bench.nodes[leader]);
    laggards.iter().for_each(|&id| bench.replug(id));
    sleep(15 * SECOND).await;
    let installed = laggards.map(|id| bench.nodes[id].reading("snapshots_installed"));
    assert_eq!(installed, [0, 0], "wrong rows were copied");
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
