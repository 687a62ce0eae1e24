//! A replica is replaced while its old process lives on.

use std::io;

use tollgate_judge::Request;
use tollgate_judge::host::{Caller, Link, Network};

use super::hosts::{A_WHILE, Hosts, Start};
use super::*;

const SHUT_OUT: &str = "another process has taken this one's place";

/// Cuts `old` off, and has a successor join `peers` and acknowledge 5,000 with the first two alone.
async fn replace(hosts: &mut Hosts, old: usize, peers: &[usize]) -> usize {
    hosts.connect(&[old]);
    let new = hosts.start(old, Start { serial: 1, ..Start::default() }).await;
    hosts.connect(&[peers, &[new]].concat());
    hosts.assert_balance(&[new], 100).await;
    hosts.connect(&peers[2..]);
    hosts.connect(&[peers[0], peers[1], new]);
    assert!(hosts.issue(&[new], 5000).await);
    new
}

#[tokio::test(start_paused = true)]
async fn peers_whose_names_lead_to_the_predecessor_get_no_quorum_with_it() {
    for was_leader in [false, true] {
        let (mut hosts, mut all) = Hosts::founded().await;
        all.rotate_left(usize::from(was_leader));
        let [a, b, c, d, old] = all;
        let new = replace(&mut hosts, old, &[a, b, c, d]).await;
        hosts.connect(&[c, d, old]);
        hosts.assert_silent(&[c, d, old]).await;
        assert!(hosts.obstacle(old).contains(SHUT_OUT));
        hosts.connect(&[a, b, c, d, new]);
        hosts.assert_balance(&[a, b, c, d, new], 5000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_missed_the_replacement_hears_of_it_from_the_third_of_any_quorum() {
    let (mut hosts, [a, b, c, away, old]) = Hosts::founded().await;
    hosts.connect(&[away]);
    replace(&mut hosts, old, &[a, b, c]).await;
    hosts.connect(&[c, away, old]);
    hosts.assert_silent(&[c, away, old]).await;
}

/// Only the successor has the write, and only two disks remember the successor.
#[tokio::test(start_paused = true)]
async fn peers_that_all_restart_and_lose_two_disks_still_know_the_predecessor_for_one() {
    let (mut hosts, [a, b, c, d, old]) = Hosts::founded().await;
    let new = replace(&mut hosts, old, &[a, b, c, d]).await;
    hosts.connect(&[new]);
    let [a, b] = [hosts.wipe(a).await, hosts.wipe(b).await];
    let [c, d] = [hosts.restart(c).await, hosts.restart(d).await];
    hosts.connect(&[a, b, c, d, old]);
    hosts.assert_silent(&[a, b, c, d, old]).await;
    hosts.connect(&[a, b, c, d, new]);
    hosts.assert_balance(&[a, b, c, d, new], 5000).await;
}

#[tokio::test(start_paused = true)]
async fn acknowledgements_on_a_call_that_was_open_before_the_successor_came_count_for_nothing() {
    let (mut hosts, [leader, b, c, d, old]) = Hosts::founded().await;
    let new = hosts.start(old, Start { serial: 1, ..Start::default() }).await;
    hosts[old].is_mute.store(true, Ordering::Relaxed);
    // The successor reaches the four, and their names and their open calls lead to the predecessor.
    hosts.connect(&[leader, b, c, d, new]);
    hosts.connect(&[leader, b, c, d, old]);
    sleep(SECOND).await;
    [c, d].iter().for_each(|&it| hosts[it].log.stall());
    assert!(!hosts.issue(&[leader], 5000).await);
}

#[tokio::test(start_paused = true)]
async fn a_move_that_is_taken_back_lets_the_old_process_in_only_by_a_restart() {
    let (mut hosts, [a, b, c, d, old]) = Hosts::founded().await;
    let stand_in = replace(&mut hosts, old, &[a, b, c, d]).await;
    hosts.kill(stand_in);
    hosts.connect(&[c, d, old]);
    hosts.assert_silent(&[c, d, old]).await;

    let back = hosts.start(old, Start { serial: 2, ..hosts.kill(old) }).await;
    hosts.connect(&[c, d, back]);
    hosts.assert_silent(&[c, d, back]).await;
    hosts.connect(&[a, b, c, d, back]);
    hosts.assert_balance(&[a, b, c, d, back], 5000).await;
}

#[tokio::test(start_paused = true)]
async fn the_old_host_cannot_restart_into_its_successors_place_with_either_file() {
    let (mut hosts, [a, b, c, d, id]) = Hosts::founded().await;
    let new = replace(&mut hosts, id, &[a, b, c, d]).await;
    let mut old = id;
    for serial in [0, 1, 1] {
        old = hosts.start(id, Start { serial, started_us: 1 << 60, ..hosts.kill(old) }).await;
        hosts.connect(&[a, b, c, d, old]);
        hosts.assert_silent(&[old]).await;
        assert!(hosts.obstacle(old).contains(SHUT_OUT));
        hosts.connect(&[a, b, c, d, new]);
        hosts.assert_balance(&[new], 5000).await;
    }
}

/// The operator has signed nothing, and each newcomer's clock is behind.
#[tokio::test(start_paused = true)]
async fn of_two_hosts_that_take_turns_only_the_last_to_start_counts() {
    let (mut hosts, [a, b, c, d, id]) = Hosts::founded().await;
    let (mut earlier, mut disk) = (id, Start::default());
    for total in [200, 300, 400] {
        hosts.connect(&[earlier]);
        let later = hosts.start(id, disk).await;
        hosts.connect(&[a, b, c, d, later]);
        assert!(hosts.issue(&[later], total).await);
        hosts.connect(&[c, d, earlier]);
        hosts.connect(&[a, b, later]);
        assert!(hosts.issue(&[later], total + 1).await);
        hosts.assert_silent(&[c, d, earlier]).await;
        (disk, earlier) = (hosts.kill(earlier), later);
    }
}

/// Calls that the transport does not take for a replica's.
struct Outside(Switch);

impl Network for Outside {
    fn exchange(
        &self,
        peer: ReplicaId,
        _: Link,
        requests: BoxStream<'static, Request>,
    ) -> BoxStream<'static, io::Result<tollgate_judge::Response>> {
        self.0.borrow()[&peer].exchange(Caller::Operator, requests)
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_alone_takes_no_replicas_place() {
    let bench = Bench::new().await;
    let host = Host {
        payloads: Arc::new(MemoryFiles::default()),
        draw_secret: [7; 32],
        log: Arc::new(Log::default()),
        state: Arc::new(State::default()),
        network: Arc::new(Outside(bench.switch.clone())),
        cpu: Arc::new(Processor::default()),
        consensus: tokio::runtime::Handle::current(),
        boot: Boot(0),
        started_us: u64::MAX,
        wall_clock_s: None,
        relocation: None,
    };
    let (genesis, identity) = (genesis(), replica_identity(0));
    let config = Config { id: 0, genesis, identity, log_retention_bytes: RETENTION_BYTES };
    let thief = Replica::start(config, host).await.unwrap();
    sleep(A_WHILE).await;
    assert_eq!(thief.status().role, Role::Rejoining);
    assert_eq!(bench.nodes[0].replica.status().waiting_because, None);
}

/// Neither can call the successor back, so it cannot call them either.
#[tokio::test(start_paused = true)]
async fn a_successor_that_leads_and_that_two_peers_cannot_find_hands_over_once() {
    let (mut hosts, [a, b, c, d, old]) = Hosts::founded().await;
    let new = replace(&mut hosts, old, &[a, b, c, d]).await;
    hosts.connect(&[a, b, c, d, new]);
    hosts.assert_balance(&[a, b, c, d, new], 5000).await;
    let leader = [a, b, c, d, new].into_iter().find(|&it| hosts.leads(it)).unwrap();
    hosts[leader].replica.hand_over(Some(hosts[new].id)).await.unwrap();
    let part = |peer| (hosts.hide(peer, new), hosts.hide(new, peer));

    part(c);
    sleep(A_WHILE).await;
    assert!(hosts.leads(new), "one follower alone has moved the lead");
    part(d);
    sleep(SECOND).await;
    hosts.assert_balance(&[a, b, c, d, new], 5000).await;

    // Nor would anyone do better once the two are gone.
    let term = hosts[a].replica.status().term;
    sleep(A_WHILE).await;
    [c, d].into_iter().for_each(|it| drop(hosts.kill(it)));
    sleep(A_WHILE).await;
    assert_eq!(hosts[a].replica.status().term, term);
}

#[tokio::test(start_paused = true)]
async fn two_predecessors_get_no_quorum_with_any_peer_when_both_are_replaced_at_once() {
    for one_was_leader in [false, true] {
        let (mut hosts, mut all) = Hosts::founded().await;
        all.rotate_left(usize::from(one_was_leader));
        let [a, b, c, old_d, old_e] = all;
        hosts.connect(&[old_d, old_e]);
        let d = hosts.start(old_d, Start { serial: 1, ..Start::default() }).await;
        let e = hosts.start(old_e, Start { serial: 1, ..Start::default() }).await;
        hosts.connect(&[a, b, c, d, e]);
        hosts.assert_balance(&[d, e], 100).await;
        hosts.connect(&[b, c]);
        hosts.connect(&[a, d, e]);
        assert!(hosts.issue(&[d], 5000).await);
        hosts.connect(&[b, c, old_d, old_e]);
        hosts.assert_silent(&[b, old_e]).await;
        hosts.connect(&[a, b, c, d, e]);
        hosts.assert_balance(&[a, b, c, d, e], 5000).await;
        (0..=e).for_each(|process| drop(hosts.kill(process)));
    }
}

/// A start that only one peer has heard of is forgotten with its disk, and the clock goes back.
#[tokio::test(start_paused = true)]
async fn a_replica_is_not_shut_out_by_a_start_that_it_has_forgotten() {
    let (mut hosts, [a, b, c, away, id]) = Hosts::founded().await;
    hosts.connect(&[a, b, c]);
    let brief = hosts.start(id, Start { started_us: 1 << 60, ..hosts.kill(id) }).await;
    hosts.connect(&[away, brief]);
    sleep(SECOND).await;
    hosts.connect(&[away]);
    let last = hosts.wipe(brief).await;
    hosts.connect(&[a, b, c, last]);
    assert!(hosts.issue(&[last], 5000).await);
    hosts.connect(&[a, b, c, away, last]);
    sleep(A_WHILE).await;
    let obstacle = hosts.obstacle(last);

    let restarted = hosts.restart(last).await;
    hosts.connect(&[a, b, c, away, restarted]);
    hosts.assert_balance(&[a, b, c, away, restarted], 5000).await;
    assert!(!obstacle.contains(SHUT_OUT), "shut out by a dead process");
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_vouched_for_is_not_shut_out_by_a_start_that_it_has_forgotten() {
    let (mut hosts, [a, b, gone, away, id]) = Hosts::founded().await;
    hosts.connect(&[a, b, id]);
    hosts.kill(gone);
    let disk = hosts.kill(id);
    let brief = hosts.start(id, Start { started_us: 1 << 60, ..Start::default() }).await;
    hosts.connect(&[away, brief]);
    sleep(SECOND).await;
    hosts.kill(brief);
    hosts.connect(&[away]);
    let last = hosts.start(id, disk).await;
    hosts.connect(&[a, b, last]);
    sleep(SECOND).await;
    hosts.vouch(last, false).await.unwrap();
    hosts.assert_balance(&[last], 100).await;
    hosts.connect(&[a, b, away, last]);
    hosts.assert_balance(&[away, last], 100).await;
}

/// Three are frozen, replaced and given up. They wake, and reach only each other for `apart`.
/// Says whether they have acknowledged or answered anything by then.
async fn three_wake_after_a_salvage(apart: Duration) -> bool {
    let (mut hosts, [a, b, c, d, e]) = Hosts::founded().await;
    let (old, mut all) = ([a, b, c], [a, b, c, d, e]);
    for process in &mut all[..3] {
        hosts.connect(&[*process]);
        *process = hosts.start(*process, Start { serial: 1, ..Start::default() }).await;
    }
    hosts.connect(&all);
    sleep(SECOND).await;
    hosts.salvage(d).await.unwrap();
    assert!(hosts.issue(&all, 200).await);

    // To each process, this is a stall.
    tokio::time::advance(A_WHILE).await;
    hosts.connect(&old);
    let serving = async { hosts.issue(&old, 5000).await || hosts.balance(a).await.is_some() };
    let has_served = timeout(apart, serving).await == Ok(true);

    // One peer in the new history is enough to stop them.
    hosts.connect(&[a, b, c, d]);
    hosts.connect(&all);
    sleep(SECOND).await;
    assert!(old.iter().all(|&it| hosts.is_undone(it)));
    hosts.assert_balance(&all, 200).await;
    has_served
}

/// Their connections to the other two have to be made anew.
#[tokio::test(start_paused = true)]
async fn three_frozen_replicas_that_were_given_up_confirm_nothing_when_they_wake() {
    assert!(!three_wake_after_a_salvage(Duration::from_millis(2900)).await, "a write is lost");
}

/// A known limit. Behind a cut, the three see just what they would if the other two had died.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a write is lost")]
async fn three_replicas_that_were_given_up_confirm_nothing_behind_a_cut() {
    assert!(!three_wake_after_a_salvage(A_WHILE).await, "a write is lost");
}

/// To the three, this looks the same as a salvage behind a cut.
#[tokio::test(start_paused = true)]
async fn three_frozen_replicas_go_on_without_two_that_are_dead() {
    let (hosts, [a, b, c, d, e]) = Hosts::founded().await;
    [d, e].into_iter().for_each(|it| drop(hosts.kill(it)));
    hosts.connect(&[a, b, c]);
    tokio::time::advance(A_WHILE).await;
    assert!(hosts.issue(&[a, b, c], 5000).await);
}

/// A replica that wakes cannot yet know whether it has been replaced.
#[tokio::test(start_paused = true)]
async fn a_replica_that_has_been_frozen_is_not_ready_until_a_peer_has_confirmed_its_place() {
    thread_local!(static NOW_S: std::cell::Cell<u64> = const { std::cell::Cell::new(1 << 30) });
    let (mut hosts, [a, b, c, d, id]) = Hosts::founded().await;
    let start = Start { wall_clock_s: Some(|| NOW_S.get()), ..hosts.kill(id) };
    let frozen = hosts.start(id, start).await;
    hosts.connect(&[a, b, c, d, frozen]);
    sleep(5 * SECOND).await;
    let replica = &hosts[frozen].replica;
    assert_eq!(replica.readiness(), Ok(()));
    // Only the wall clock shows that a host has been suspended.
    NOW_S.set(NOW_S.get() + 60);
    assert_eq!(replica.readiness(), Err("it has stalled, and may have been replaced".to_owned()));
    sleep(SECOND).await;
    assert_eq!(replica.readiness(), Ok(()));
}

/// A successor loses its disk, and is started once with the file from before its `replace`.
#[tokio::test(start_paused = true)]
async fn a_replica_that_began_on_an_empty_disk_with_an_old_file_joins_once_it_has_the_new() {
    let (mut hosts, [a, b, c, d, id]) = Hosts::founded().await;
    let new = replace(&mut hosts, id, &[a, b, c, d]).await;
    hosts.kill(id);
    hosts.kill(new);
    let mistaken = hosts.start(id, Start::default()).await;
    hosts.connect(&[a, b, c, d, mistaken]);
    hosts.assert_silent(&[mistaken]).await;

    let mended = hosts.start(id, Start { serial: 1, ..hosts.kill(mistaken) }).await;
    hosts.connect(&[a, b, c, d, mended]);
    sleep(A_WHILE).await;
    assert!(hosts.balance(mended).await == Some(5000), "it is still shut out");
}

/// The old host's disk has never had a recovery bound, so with the new file it ranks as an empty one does.
#[tokio::test(start_paused = true)]
async fn a_host_that_never_rejoined_and_takes_its_successors_place_loses_nothing() {
    let (mut hosts, [a, b, c, d, id]) = Hosts::founded().await;
    let old = hosts.wipe(id).await;
    sleep(SECOND).await;
    let new = replace(&mut hosts, id, &[a, b, c, d]).await;
    let old = hosts.start(id, Start { serial: 1, started_us: 1 << 60, ..hosts.kill(old) }).await;
    hosts.connect(&[c, d, old]);
    hosts.assert_silent(&[c, d, old]).await;

    hosts.connect(&[a, b, c, d, old]);
    hosts.assert_balance(&[a, b, c, d, old], 5000).await;
    assert!(hosts.obstacle(new).contains(SHUT_OUT));
}
