//! More is lost than the judge can survive. Only the operator gives anything up, in a new epoch.

use tollgate_client::News;
use tollgate_judge::host::{LogDisk, StateDisk};
use tollgate_judge::{Disk, OperatorRecord, Stopped};
use tollgate_protocol::{Credits, Query, Topics};

use super::hosts::{A_WHILE, Hosts, Start, random_history_id};
use super::*;

fn issue(to: u32, total: u64) -> Transaction {
    Transaction::Issue { to: identity(to).key(), total: Credits(total) }
}

impl Hosts {
    /// Has the first three acknowledge 5,000 while the other two are cut off.
    async fn split() -> (Self, [usize; 5]) {
        let (hosts, all) = Self::founded().await;
        hosts.connect(&all[..3]);
        hosts.connect(&all[3..]);
        assert!(hosts.issue(&all[..3], 5000).await);
        hosts.assert_balance(&all[..3], 5000).await;
        (hosts, all)
    }
}

#[tokio::test(start_paused = true)]
async fn three_empty_disks_wait_for_the_operator_or_for_a_lost_one_to_come_back() {
    let (mut hosts, [a, b, c, d, e]) = Hosts::split().await;
    let disk = hosts.kill(a);
    let empty = [hosts.wipe(a).await, hosts.wipe(b).await, hosts.wipe(c).await];
    let all = [&empty[..], &[d, e]].concat();
    hosts.connect(&all);
    hosts.assert_silent(&all).await;
    assert!(hosts.obstacle(empty[0]).contains("operator salvage"));
    assert!(hosts.vouch(empty[0], false).await.is_err());

    hosts.kill(empty[0]);
    let all = [hosts.start(a, disk).await, empty[1], empty[2], d, e];
    hosts.connect(&all);
    hosts.assert_balance(&all, 5000).await;
    assert_eq!(hosts.epoch(d), 0);
}

/// The two that are left run on, and one of them still leads the other.
#[tokio::test(start_paused = true)]
async fn a_salvage_begins_a_new_epoch_survives_a_power_cut_and_excuses_no_later_loss() {
    for (source, cuts_power) in [(0, false), (1, false), (1, true)] {
        let (mut hosts, mut all) = Hosts::founded().await;
        assert!(hosts.salvage(all[source]).await.is_err(), "nothing is lost");
        for process in &mut all[2..] {
            *process = hosts.wipe(*process).await;
        }
        hosts.connect(&all);
        sleep(SECOND).await;
        assert!(hosts.salvage_as(&identity(1), all[source], 7).await.is_err());
        hosts.salvage(all[source]).await.unwrap();
        for process in all.iter_mut().filter(|_| cuts_power) {
            *process = hosts.restart(*process).await;
        }
        hosts.connect(&all);
        hosts.assert_balance(&all, 100).await;
        assert_eq!(all.map(|it| hosts.epoch(it)), [7; 5]);

        sleep(SECOND).await;
        for process in &mut all[2..] {
            *process = hosts.wipe(*process).await;
        }
        hosts.connect(&all);
        hosts.assert_silent(&all[2..]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_salvage_the_empty_disks_get_a_snapshot_from_two_holders_or_from_one() {
    for holders in [2, 1] {
        let (mut hosts, mut all) = Hosts::founded().await;
        for process in &mut all {
            let disk = Start { keeps_short_log: true, ..hosts.kill(*process) };
            *process = hosts.start(hosts[*process].id as usize, disk).await;
        }
        hosts.connect(&all);
        assert!(hosts.issue(&all, 5000).await);
        sleep(A_WHILE).await;
        assert!(hosts[all[0]].log.state().purged.index > 0);
        for process in &mut all[holders..] {
            *process = hosts.wipe(*process).await;
        }
        hosts.connect(&all);
        sleep(SECOND).await;
        hosts.salvage(all[0]).await.unwrap();
        hosts.assert_balance(&all, 5000).await;
        assert_eq!(all.map(|it| hosts.epoch(it)), [7; 5]);
        assert!(all[holders..].iter().all(|&it| hosts[it].reading("snapshots_installed") > 0));
    }
}

#[tokio::test(start_paused = true)]
async fn nobody_can_vouch_for_an_empty_disk() {
    let (mut hosts, [away, b, c, d, e]) = Hosts::split().await;
    hosts.connect(&[away]);
    let [b, c] = [hosts.wipe(b).await, hosts.wipe(c).await];
    hosts.connect(&[b, c, d, e]);
    sleep(SECOND).await;
    assert!(hosts.obstacle(b).contains("cannot help"));
    assert!(hosts.vouch(b, false).await.unwrap_err().to_string().contains("empty disk"));
    hosts.connect(&[away, b, c, d, e]);
    hosts.assert_balance(&[away, b, c, d, e], 5000).await;
}

#[tokio::test(start_paused = true)]
async fn a_true_vouch_loses_nothing_and_restarts_parties_only_if_the_operator_is_unsure() {
    for accepts_loss in [false, true] {
        let began = tokio::time::Instant::now();
        let (mut hosts, [a, b, c, d, e]) = Hosts::split().await;
        let client = hosts.client(&Switch::default(), &[a, b]);
        let restarted = client.keep_to_epoch();
        let mut feed = client.feed(Topics::default());
        client.party(identity(0)).transact(issue(8, 1)).await.unwrap();
        feed.next().await;
        let c = hosts.restart(c).await;
        hosts.connect(&[a, b, c]);
        hosts.assert_silent(&[c]).await;
        // The hosts' clocks began at zero.
        let epoch = if accepts_loss { began.elapsed().as_secs() + 1 } else { 1 };
        hosts.vouch(c, accepts_loss).await.unwrap();
        hosts.assert_balance(&[a, b, c], 5000).await;
        let d = hosts.restart(d).await;
        hosts.connect(&[a, b, c, d, e]);
        hosts.assert_balance(&[d, e], 5000).await;
        assert_eq!([a, b, c, d, e].map(|it| hosts.epoch(it)), [epoch; 5]);
        assert_eq!(timeout(A_WHILE, restarted).await.is_ok(), accepts_loss);
        let party = client.party(identity(0));
        assert_eq!(timeout(A_WHILE, party.transact(issue(8, 2))).await.is_err(), accepts_loss);
    }
}

/// The first two acknowledge 5,000 with the third, whose old copy is then vouched for without them.
async fn vouch_falsely(accepts_loss: bool) -> (Hosts, [usize; 5]) {
    let (mut hosts, [a, b, c, d, e]) = Hosts::founded().await;
    let log = hosts[c].log.after_power_cut();
    let copy = Start { log, keeps_short_log: true, ..Start::default() };
    hosts.connect(&[a, b, c]);
    hosts.connect(&[d, e]);
    assert!(hosts.issue(&[a], 5000).await);
    hosts.assert_balance(&[a, b], 5000).await;
    hosts.kill(c);
    hosts.connect(&[a, b]);

    let c = hosts.start(c, copy).await;
    hosts.connect(&[c, d, e]);
    sleep(SECOND).await;
    hosts.vouch(c, accepts_loss).await.unwrap();
    hosts.assert_balance(&[c, d, e], 100).await;
    (hosts, [a, b, c, d, e])
}

#[tokio::test(start_paused = true)]
async fn replicas_whose_entries_a_false_vouch_has_undone_stop_when_they_come_back() {
    for accepts_loss in [false, true] {
        let (hosts, [a, b, c, d, e]) = vouch_falsely(accepts_loss).await;
        hosts.connect(&[a, b, c, d, e]);
        // With three to compare their hashes with, they might stop for that reason first.
        [a, b].into_iter().for_each(|process| hosts.hide(process, e));
        for process in [a, b] {
            let why = timeout(A_WHILE, hosts[process].replica.stopped()).await;
            assert!(matches!(why, Ok(Stopped::Undone(_))), "{why:?}");
        }
        hosts.assert_balance(&[c, d, e], 100).await;
    }
}

async fn restart_with_short_logs(hosts: &mut Hosts, three: &mut [usize; 3]) {
    for process in &mut *three {
        let disk = Start { keeps_short_log: true, ..hosts.kill(*process) };
        *process = hosts.start(hosts[*process].id as usize, disk).await;
    }
    hosts.connect(three);
    sleep(SECOND).await;
    for &process in &*three {
        hosts.vouch(process, false).await.unwrap();
    }
    hosts.assert_balance(three, 100).await;
}

/// X30. Its peers have hashed their rows at the index where it did, or have purged the entries that
/// replaced its own and restarted.
#[tokio::test(start_paused = true)]
async fn a_replica_with_undone_entries_is_not_called_deviant_whatever_its_peers_did_since() {
    for hashes_rows in [true, false] {
        let (mut hosts, [a, b, c, d, e]) = Hosts::founded().await;
        let copy = Start { log: hosts[c].log.after_power_cut(), ..Start::default() };
        hosts.connect(&[a, b, c]);
        hosts.connect(&[d, e]);
        assert!(hosts.issue(&[a], 5000).await);
        sleep(A_WHILE).await;
        let index = hosts.peers(a).hash_state(hosts[a].id).await.unwrap();
        sleep(A_WHILE).await;
        [b, c].into_iter().for_each(|it| drop(hosts.kill(it)));
        hosts.connect(&[a]);

        let c = hosts.start(c, copy).await;
        hosts.connect(&[c, d, e]);
        sleep(SECOND).await;
        hosts.vouch(c, true).await.unwrap();
        hosts.assert_balance(&[c, d, e], 100).await;
        let mut rest = [c, d, e];
        if hashes_rows {
            let leader = rest.into_iter().find(|&it| hosts.leads(it)).unwrap();
            while hosts[leader].log.state().last.index + 1 < index {
                sleep(MOMENT / 300).await;
            }
            assert_eq!(hosts.peers(leader).hash_state(hosts[leader].id).await.unwrap(), index);
        } else {
            restart_with_short_logs(&mut hosts, &mut rest).await;
            sleep(4 * A_WHILE).await;
            let last = hosts[a].log.state().last.index;
            assert!(rest.iter().all(|&it| hosts[it].log.state().purged.index > last));
            restart_with_short_logs(&mut hosts, &mut rest).await;
        }
        // It can call them, and they cannot call it.
        hosts.connect(&[&[a], &rest[..]].concat());
        hosts.connect(&rest);
        let why = timeout(6 * A_WHILE, hosts[a].replica.stopped()).await;
        assert!(matches!(why, Ok(Stopped::Undone(_))), "{why:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_whose_entries_are_undone_takes_no_snapshot_in_their_place() {
    let (hosts, [a, b, c, d, e]) = vouch_falsely(false).await;
    let leader = [c, d, e].into_iter().find(|&it| hosts.leads(it)).unwrap();
    if leader != c {
        hosts[leader].replica.hand_over(Some(hosts[c].id)).await.unwrap();
    }
    hosts.kill(b);
    hosts.connect(&[a]);
    while hosts[c].log.state().purged.index <= hosts[a].log.state().last.index {
        sleep(SECOND).await;
    }
    hosts.connect(&[a, c, d, e]);
    hosts.hide(a, e);
    let why = timeout(A_WHILE, hosts[a].replica.stopped()).await;
    assert!(matches!(why, Ok(Stopped::Undone(_))), "{why:?}");
    assert_eq!(hosts[a].reading("snapshots_installed"), 0);
}

/// X30. Only their heads still show what was undone.
#[tokio::test(start_paused = true)]
async fn nor_does_it_from_peers_that_have_purged_their_logs_and_restarted() {
    let (mut hosts, [a, b, c, d, e]) = Hosts::founded().await;
    let copy = Start { log: hosts[c].log.after_power_cut(), ..Start::default() };
    hosts.connect(&[a, b, c]);
    hosts.connect(&[d, e]);
    assert!(hosts.issue(&[a], 5000).await);
    sleep(3 * SECOND).await;
    hosts.peers(a).hash_state(hosts[a].id).await.unwrap();
    sleep(3 * SECOND).await;
    let [disk, ..] = [a, b, c].map(|it| hosts.kill(it));

    let mut rest = [hosts.start(c, copy).await, d, e];
    hosts.connect(&rest);
    sleep(SECOND).await;
    hosts.vouch(rest[0], true).await.unwrap();
    hosts.assert_balance(&rest, 100).await;
    restart_with_short_logs(&mut hosts, &mut rest).await;
    sleep(4 * A_WHILE).await;
    restart_with_short_logs(&mut hosts, &mut rest).await;

    let a = hosts.start(a, disk).await;
    hosts.connect(&[&[a], &rest[..]].concat());
    let why = timeout(A_WHILE, hosts[a].replica.stopped()).await;
    assert_eq!(hosts[a].reading("snapshots_installed"), 0, "it has written over them");
    assert!(matches!(why, Ok(Stopped::Undone(_))), "{why:?}");
}

#[tokio::test(start_paused = true)]
async fn a_false_vouch_of_which_the_operator_is_certain_begins_a_new_epoch() {
    let (hosts, [.., process]) = vouch_falsely(false).await;
    assert!(hosts.epoch(process) > 0, "undone in the same epoch");
}

/// Both are in one epoch, so a party can go on in it.
#[tokio::test(start_paused = true)]
async fn two_replicas_that_are_vouched_for_together_restart_no_party() {
    let (mut hosts, [a, b, c, ..]) = Hosts::split().await;
    let names = Switch::default();
    let client = hosts.client(&names, &[a, b, c]);
    let (restarted, party) = (client.keep_to_epoch(), client.party(identity(0)));
    party.transact(issue(8, 1)).await.unwrap();
    let all = [a, hosts.restart(b).await, hosts.restart(c).await];
    hosts.connect(&all);
    hosts.name(&names, &all);
    for &process in &all[1..] {
        sleep(A_WHILE).await;
        hosts.vouch(process, false).await.unwrap();
    }
    timeout(A_WHILE, party.transact(issue(8, 2))).await.unwrap().unwrap();
    assert!(restarted.now_or_never().is_none());
}

/// It is told of the entry by the acknowledgement alone, and is away until the new log is longer.
#[tokio::test(start_paused = true)]
async fn a_party_whose_acknowledged_entry_is_undone_starts_again_though_no_replica_knows() {
    for old_disks in [1, 3] {
        let (mut hosts, mut all) = Hosts::founded().await;
        let names = Switch::default();
        let client = hosts.client(&names, &all[..3]);
        let (restarted, party) = (client.keep_to_epoch(), client.party(identity(0)));
        party.transact(issue(8, 1)).await.unwrap();
        sleep(MOMENT).await;
        let images = all.map(|it| Start { log: hosts[it].log.after_power_cut(), ..<_>::default() });
        all[3..].iter_mut().for_each(|&mut it| drop(hosts.kill(it)));
        party.transact(issue(9, 5000)).await.unwrap();
        all[..3].iter().for_each(|&it| drop(hosts.kill(it)));
        hosts.name(&names, &[]);

        for (process, image) in all.iter_mut().zip(images) {
            *process = hosts.start(*process, image).await;
        }
        let alive = if old_disks == 3 { &all[..] } else { &all[2..] };
        hosts.connect(alive);
        sleep(SECOND).await;
        for &process in alive.iter().filter(|_| old_disks == 1) {
            hosts.vouch(process, false).await.unwrap();
        }
        hosts.assert_balance(alive, 100).await;
        sleep(A_WHILE).await;
        hosts.name(&names, alive);
        timeout(A_WHILE, restarted).await.expect("the party has not noticed");
    }
}

/// It is away until the new log is longer. The images were made while the judge
/// was down, so the term is the same too.
#[tokio::test(start_paused = true)]
async fn a_party_starts_again_if_its_feeds_cursor_is_of_another_log_with_the_same_term() {
    for goes_back in [false, true] {
        let (mut hosts, _) = Hosts::founded().await;
        let mut all = [0, 1, 2, 3, 4];
        let images = all.map(|it| Start { log: hosts.kill(it).log, ..Start::default() });
        for process in &mut all {
            *process = hosts.restart(*process).await;
        }
        hosts.connect(&all);
        let names = Switch::default();
        let client = hosts.client(&names, &all);
        let (restarted, mut feed) = (client.keep_to_epoch(), client.feed(Topics::default()));
        client.party(identity(0)).transact(issue(9, 5000)).await.unwrap();
        let later = client.overview().await.now.after(1000);
        while !matches!(feed.next().await, News::Events { now, .. } if now >= later) {}

        hosts.name(&names, &[]);
        for (id, image) in images.into_iter().enumerate() {
            let disk = hosts.kill(all[id]);
            all[id] = hosts.start(id, if goes_back { image } else { disk }).await;
        }
        hosts.connect(&all);
        hosts.assert_balance(&all, if goes_back { 100 } else { 5000 }).await;
        sleep(A_WHILE).await;
        hosts.name(&names, &all);
        tokio::spawn(async move {
            loop {
                feed.next().await;
            }
        });
        assert_eq!(timeout(A_WHILE, restarted).await.is_ok(), goes_back);
    }
}

/// The same, but the party stays away until the replicas have started again from later checkpoints, and so no
/// longer know the hash at its cursor. Another has saved its place, and asks for it before and after that.
#[tokio::test(start_paused = true)]
async fn a_place_in_another_log_is_known_for_that_though_the_replicas_have_forgotten_its_entry() {
    for goes_back in [false, true] {
        let (mut hosts, _) = Hosts::founded().await;
        let mut all = [0, 1, 2, 3, 4];
        let images = all.map(|it| Start { log: hosts.kill(it).log, ..Start::default() });
        for process in &mut all {
            *process = hosts.restart(*process).await;
        }
        hosts.connect(&all);
        let names = Switch::default();
        let client = hosts.client(&names, &all);
        let (restarted, mut feed) = (client.keep_to_epoch(), client.feed(Topics::default()));
        client.party(identity(0)).transact(issue(9, 5000)).await.unwrap();
        let later = client.overview().await.now.after(5000);
        while !matches!(feed.next().await, News::Events { now, .. } if now >= later) {}
        let place = client.place().unwrap();
        let is_denied = async |hosts: &Hosts, all: &[usize]| {
            !hosts.client(&Switch::default(), all).still_has_place(place).await
        };

        hosts.name(&names, &[]);
        for (id, image) in images.into_iter().enumerate() {
            let disk = hosts.kill(all[id]);
            all[id] = hosts.start(id, if goes_back { image } else { disk }).await;
        }
        hosts.connect(&all);
        assert_eq!(is_denied(&hosts, &all).await, goes_back);
        let is_past = |it: &usize| hosts[*it].state.position().unwrap().index > place.index;
        while !all.iter().all(is_past) {
            sleep(A_WHILE).await;
            let leader = hosts[all[0]].replica.status().leader.unwrap();
            hosts.peers(all[0]).hash_state(leader).await.unwrap();
        }
        assert_eq!(is_denied(&hosts, &all).await, goes_back);
        // Two elections, so that no heartbeat says where the party's term ended.
        for _ in 0..2 {
            for process in &mut all {
                *process = hosts.restart(*process).await;
            }
            hosts.connect(&all);
            hosts.assert_balance(&all, if goes_back { 100 } else { 5000 }).await;
        }
        hosts.name(&names, &all);
        tokio::spawn(async move {
            loop {
                feed.next().await;
            }
        });
        assert_eq!(timeout(A_WHILE, restarted).await.is_ok(), goes_back, "it got only a gap");
        assert_eq!(is_denied(&hosts, &all).await, goes_back);
    }
}

/// Each disk takes its own time to flush, so the five are at different steps.
#[tokio::test(start_paused = true)]
async fn a_founding_can_be_run_again_whenever_the_power_is_cut_even_if_two_disks_are_lost() {
    for (cut_ms, lost) in (0..600).step_by(20).flat_map(|ms| [(ms, 0), (ms, 2)]) {
        let (mut hosts, mut all) = (Hosts::default(), [0, 1, 2, 3, 4]);
        for id in all {
            let log = Log::default();
            *log.flush_time.lock() = Duration::from_millis(15 * id as u64);
            hosts.start(id, Start { log, ..Start::default() }).await;
        }
        hosts.connect(&all);
        let cut_at = tokio::time::Instant::now() + Duration::from_millis(cut_ms);
        let operator = hosts.operator();
        _ = tokio::time::timeout_at(cut_at, operator.begin_when_ready(random_history_id())).await;
        tokio::time::sleep_until(cut_at).await;
        for process in &mut all {
            *process = match *process < lost {
                true => hosts.wipe(*process).await,
                false => hosts.restart(*process).await,
            };
        }
        hosts.connect(&all);
        hosts.operator().begin_when_ready(random_history_id()).await.unwrap();
        assert!(hosts.issue(&all, 100).await, "cut after {cut_ms} ms, with {lost} lost");
        all.into_iter().for_each(|process| drop(hosts.kill(process)));
    }
}

/// These are images of whole disks. To the five, this is a power cut at the time of the images.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "undone in the same epoch")]
async fn three_old_copies_of_disks_undo_nothing_unannounced() {
    let (mut hosts, mut all) = Hosts::founded().await;
    let copies = all.map(|it| Start { log: hosts[it].log.after_power_cut(), ..Start::default() });
    hosts.connect(&all[..3]);
    hosts.connect(&all[3..]);
    assert!(hosts.issue(&all[..3], 5000).await);
    for (process, copy) in all[..3].iter_mut().zip(copies) {
        hosts.kill(*process);
        *process = hosts.start(*process, copy).await;
    }
    hosts.connect(&all);
    let is_undone = hosts.balance(all[0]).await == Some(100);
    assert!(!is_undone || hosts.epoch(all[0]) > 0, "undone in the same epoch");
}

/// It has applied more entries than the new history has, and nobody can yet bear witness against it.
#[tokio::test(start_paused = true)]
async fn a_replica_that_hears_a_leader_answers_no_read_from_entries_that_are_undone() {
    let (mut hosts, [a, b, c, d, e]) = Hosts::founded().await;
    let copy = Start { log: hosts[c].log.after_power_cut(), ..Start::default() };
    hosts.connect(&[a, b, c]);
    hosts.connect(&[d, e]);
    assert!(hosts.issue(&[a], 5000).await);
    sleep(A_WHILE).await;
    hosts.kill(c);
    hosts.connect(&[a]);
    hosts.connect(&[b]);

    let c = hosts.start(c, copy).await;
    hosts.connect(&[c, d, e]);
    sleep(SECOND).await;
    // The first entry of the new term is then a while in being committed.
    [c, d, e].iter().for_each(|&it| *hosts[it].log.flush_time.lock() = MOMENT / 3);
    hosts.vouch(c, true).await.unwrap();
    hosts[b].is_mute.store(true, Ordering::Relaxed);
    hosts.connect(&[b, c, d, e]);
    let reading = async {
        loop {
            // It must not win the election.
            let has_leader = hosts[b].replica.status().leader.is_some();
            hosts[b].is_mute.fetch_and(!has_leader, Ordering::Relaxed);
            if let Ok(reply) = hosts[b].replica.query(Query::Account(identity(9).key())).await {
                return reply;
            }
            sleep(Duration::from_millis(1)).await;
        }
    };
    let reply = timeout(A_WHILE, reading).await.ok();
    hosts.assert_balance(&[c, d, e], 100).await;
    assert_eq!(reply, None);
}

/// The source never sees the others catch up, so it still bears the operator's word.
#[tokio::test(start_paused = true)]
async fn a_salvage_whose_source_was_down_meanwhile_excuses_no_later_loss() {
    let (mut hosts, [a, source, c, d, e]) = Hosts::founded().await;
    let [c, d, e] = [hosts.wipe(c).await, hosts.wipe(d).await, hosts.wipe(e).await];
    hosts.connect(&[a, source, c, d, e]);
    sleep(SECOND).await;
    hosts.salvage(source).await.unwrap();
    [c, d, e].into_iter().for_each(|process| hosts.hide(source, process));
    hosts.assert_balance(&[c, d, e], 100).await;
    let disk = hosts.kill(source);
    hosts.connect(&[a]);
    hosts.connect(&[c, d, e]);
    assert!(hosts.issue(&[c, d, e], 5000).await);

    let source = hosts.start(source, disk).await;
    let all = [a, source, hosts.wipe(c).await, hosts.wipe(d).await, hosts.wipe(e).await];
    hosts.connect(&all);
    assert_ne!(hosts.balance(a).await, Some(100), "undone in the same epoch");

    assert!(hosts.obstacle(source).contains("operator salvage"));
    hosts.salvage_as(&identity(0), a, 8).await.unwrap();
    hosts.assert_balance(&all, 100).await;
    assert_eq!(all.map(|it| hosts.epoch(it)), [8; 5]);
}

/// Neither of the two that are left has heard of anything since the salvage.
#[tokio::test(start_paused = true)]
async fn a_salvage_goes_on_if_two_disks_are_lost_again_and_waits_if_three_are() {
    for lost in [2, 3] {
        let (mut hosts, mut all) = Hosts::founded().await;
        for process in &mut all[2..] {
            *process = hosts.wipe(*process).await;
        }
        hosts.connect(&all);
        sleep(SECOND).await;
        hosts.salvage(all[0]).await.unwrap();
        for (rank, process) in all.iter_mut().enumerate() {
            *process = match rank >= 5 - lost {
                true => hosts.wipe(*process).await,
                false => hosts.restart(*process).await,
            };
        }
        hosts.connect(&all);
        assert_eq!(hosts.balance(all[0]).await, (lost == 2).then_some(100));
    }
}

/// All five knew the disk that stood in for it, so this is no power cut to the two that are left.
#[tokio::test(start_paused = true)]
async fn a_directory_that_was_moved_aside_is_not_whole_once_another_has_stood_in_for_it() {
    let (mut hosts, [a, b, c, d, e]) = Hosts::founded().await;
    let aside = hosts.kill(c);
    let interim = hosts.start(c, Start::default()).await;
    hosts.connect(&[a, b, interim, d, e]);
    hosts.assert_balance(&[interim], 100).await;
    sleep(SECOND).await;
    hosts.connect(&[a, b, interim]);
    hosts.connect(&[d, e]);
    assert!(hosts.issue(&[a, b, interim], 5000).await);

    hosts.kill(interim);
    let all = [hosts.wipe(a).await, hosts.wipe(b).await, hosts.start(c, aside).await, d, e];
    hosts.connect(&all);
    assert_eq!(hosts.balance(d).await, None, "undone in the same epoch");
    assert!(hosts.obstacle(all[2]).contains("operator salvage"));
    hosts.salvage(all[2]).await.unwrap();
    hosts.assert_balance(&[all[0], all[1], all[2]], 100).await;
}

/// L30. One of the three peers that a stand-in needs dies at some moment of its slow start.
#[tokio::test(start_paused = true)]
async fn nor_is_it_if_a_peer_died_just_as_the_other_came_to_stand_in() {
    let mut confirmed = 0;
    for tenths in (0..40).step_by(2) {
        let (mut hosts, [b, a, c, d, e]) = Hosts::founded().await;
        sleep(SECOND).await;
        let (absent, aside) = (hosts.kill(a), hosts.kill(c));
        let interim = hosts.start(c, Start::default()).await;
        *hosts[interim].log.flush_time.lock() = SECOND * 3 / 10;
        hosts.connect(&[b, interim, d, e]);
        sleep(SECOND * tenths / 10).await;
        let survivor = hosts.kill(e);
        hosts.connect(&[b, interim, d]);
        if !hosts.issue(&[b, interim, d], 5000).await {
            continue;
        }
        confirmed += 1;
        hosts.kill(interim);
        let mut all = vec![hosts.wipe(b).await, hosts.wipe(d).await];
        for (id, disk) in [(a, absent), (c, aside), (e, survivor)] {
            all.push(hosts.start(id, disk).await);
        }
        hosts.connect(&all);
        assert_eq!(hosts.balance(all[4]).await, None, "undone in the same epoch, at {tenths}");
    }
    assert!(confirmed > 0);
}

/// Known issue L30. The third peer that hears of the stand-in is itself on an empty disk, and has no floor.
#[tokio::test(start_paused = true)]
async fn nor_is_it_if_a_second_stand_in_took_that_peers_part() {
    for tenths in 6..16 {
        let (mut hosts, [b, a, c, d, e]) = Hosts::founded().await;
        sleep(SECOND).await;
        let (absent, aside) = (hosts.kill(a), hosts.kill(c));
        let second = hosts.start(a, Start::default()).await;
        hosts.connect(&[b, d, e, second]);
        hosts.connect(&[second]);
        sleep(2 * SECOND).await;
        let interim = hosts.start(c, Start::default()).await;
        *hosts[interim].log.flush_time.lock() = SECOND * 3 / 10;
        hosts.connect(&[b, interim, d, e, second]);
        hosts.connect(&[second]);
        sleep(SECOND * tenths / 10).await;
        let survivor = hosts.kill(e);
        hosts.connect(&[b, interim, d, second]);
        hosts.connect(&[second]);
        if !hosts.issue(&[b, interim, d], 5000).await {
            continue;
        }
        drop((hosts.kill(interim), hosts.kill(second)));
        let mut all = vec![hosts.wipe(b).await, hosts.wipe(d).await];
        for (id, disk) in [(a, absent), (c, aside), (e, survivor)] {
            all.push(hosts.start(id, disk).await);
        }
        hosts.connect(&all);
        assert_eq!(hosts.balance(all[4]).await, None, "undone in the same epoch");
    }
}

/// L29. It has moved into the new history, and dies before it has a bound.
/// With a `serial`, its successor comes by a `replace`, and it comes back with that file.
#[tokio::test(start_paused = true)]
async fn nor_is_the_source_of_a_restore() {
    for serial in [0, 1] {
        let (mut hosts, [a, b, c, d, e]) = Hosts::founded().await;
        let (backup, id) = (hosts.backup(a).await, a);
        let (a, b) = (hosts.restore_one(a, &backup).await, hosts.restore_one(b, &backup).await);
        let [c, d, e] = [hosts.wipe(c).await, hosts.wipe(d).await, hosts.wipe(e).await];
        hosts.connect(&[a, b, c, d, e]);
        hosts.operator().begin_when_ready(random_history_id()).await.unwrap();
        hosts.connect(&[a]);
        sleep(5 * SECOND).await;
        let aside = Start { serial, ..hosts.kill(a) };
        let interim = hosts.start(id, Start { serial, ..Start::default() }).await;
        hosts.connect(&[interim, b, c, d, e]);
        hosts.assert_balance(&[interim, b, c, d, e], 100).await;
        sleep(SECOND).await;
        hosts.connect(&[interim, b, c]);
        hosts.connect(&[d, e]);
        assert!(hosts.issue(&[interim, b, c], 5000).await);

        hosts.kill(interim);
        let all = [hosts.start(id, aside).await, hosts.wipe(b).await, hosts.wipe(c).await, d, e];
        hosts.connect(&all);
        hosts.hide(all[0], d);
        hosts.hide(d, all[0]);
        sleep(A_WHILE).await;
        hosts.connect(&all);
        assert_eq!(hosts.balance(e).await, None, "undone in the same epoch");
        assert!(hosts.obstacle(all[0]).contains("operator salvage"));
    }
}

/// L29. The source can call nobody, and so never sees that three disks are whole.
#[tokio::test(start_paused = true)]
async fn nor_does_a_source_excuse_a_disk_that_another_has_stood_in_for() {
    let (mut hosts, [a, b, c, d, e]) = Hosts::founded().await;
    sleep(SECOND).await;
    let ids = [a, c, e];
    let [c, d, e] = [hosts.wipe(c).await, hosts.wipe(d).await, hosts.wipe(e).await];
    let (a, b) = (hosts.restart(a).await, hosts.restart(b).await);
    hosts.connect(&[a, b, c, d, e]);
    sleep(A_WHILE).await;
    hosts.salvage(a).await.unwrap();
    hosts.connect(&[a]);
    hosts.assert_balance(&[b, c, d, e], 100).await;
    let (source, aside) = (hosts.kill(a), hosts.kill(c));
    let interim = hosts.start(ids[1], Start::default()).await;
    hosts.connect(&[b, interim, d, e]);
    hosts.assert_balance(&[interim], 100).await;
    sleep(SECOND).await;
    let survivor = hosts.kill(e);
    assert!(hosts.issue(&[b, interim, d], 5000).await);

    hosts.kill(interim);
    let mut all = vec![hosts.wipe(b).await, hosts.wipe(d).await];
    for (id, disk) in ids.into_iter().zip([source, aside, survivor]) {
        all.push(hosts.start(id, disk).await);
    }
    hosts.connect(&all);
    assert_eq!(hosts.balance(all[4]).await, None, "undone in the same epoch");
    assert!(hosts.obstacle(all[4]).contains("operator salvage"));
}

/// The images are made while all five are down, so the next election has the same term both times.
#[tokio::test(start_paused = true)]
async fn a_party_starts_again_if_the_judge_goes_back_to_images_and_uses_a_term_again() {
    for goes_back in [false, true] {
        let (mut hosts, _) = Hosts::founded().await;
        let mut all = [0, 1, 2, 3, 4];
        let images = all.map(|it| Start { log: hosts.kill(it).log, ..Start::default() });
        for process in &mut all {
            *process = hosts.restart(*process).await;
        }
        hosts.connect(&all);
        let names = Switch::default();
        let client = hosts.client(&names, &all);
        let (restarted, party) = (client.keep_to_epoch(), client.party(identity(0)));
        sleep(A_WHILE).await;
        party.transact(issue(9, 5000)).await.unwrap();

        for (id, image) in images.into_iter().enumerate() {
            let disk = hosts.kill(all[id]);
            all[id] = hosts.start(id, if goes_back { image } else { disk }).await;
        }
        hosts.connect(&all);
        hosts.name(&names, &all);
        hosts.assert_balance(&all, if goes_back { 100 } else { 5000 }).await;
        assert_eq!(timeout(A_WHILE, restarted).await.is_ok(), goes_back);
    }
}

/// Only disks that are given up have heard of the starts, each of which had a place in the log.
#[tokio::test(start_paused = true)]
async fn a_disk_that_a_salvage_gave_up_shuts_nobody_out_when_it_comes_back() {
    let (mut hosts, [a, b, c, d, left]) = Hosts::founded().await;
    hosts.connect(&[left]);
    let mut four = [a, b, c, d];
    for rank in [1, 2] {
        four[rank] = hosts.restart(four[rank]).await;
        hosts.connect(&four);
        hosts.assert_balance(&four, 100).await;
    }
    sleep(SECOND).await;
    let [.., found] = four.map(|it| hosts.kill(it));
    for (process, id) in four.iter_mut().zip([a, b, c, d]) {
        *process = hosts.start(id, Start { started_us: 1 << 40, ..Start::default() }).await;
    }
    let mut all = [four[0], four[1], four[2], four[3], left];
    hosts.connect(&all);
    sleep(SECOND).await;
    hosts.salvage(left).await.unwrap();
    hosts.assert_balance(&all, 100).await;

    hosts.kill(all[3]);
    all[3] = hosts.start(d, Start { started_us: 1 << 50, ..found }).await;
    hosts.connect(&all);
    sleep(A_WHILE).await;
    assert_eq!(all[..3].iter().map(|&it| hosts.obstacle(it)).collect::<String>(), "");
    hosts.assert_balance(&all[..3], 100).await;
}

/// Each fault comes at another moment of the recovery from the last. No more than two disks are ever
/// empty or catching up.
#[tokio::test(start_paused = true)]
async fn kills_wipes_and_power_cuts_need_no_operator_and_make_no_party_start_again() {
    for seed in 0..4 {
        let (mut hosts, _) = Hosts::founded().await;
        let (mut all, names) = ([0, 1, 2, 3, 4], Switch::default());
        let client = hosts.client(&names, &all);
        let (restarted, party) = (client.keep_to_epoch(), client.party(identity(0)));
        let mut state: u64 = seed;
        let mut below = |bound: u64| {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (state >> 33) % bound
        };
        for total in 101..104 {
            let (first, party) = (below(5) as usize, party.clone());
            let issuing = tokio::spawn(async move { party.transact(issue(9, total)).await });
            for _ in 0..8 {
                let (one, wiped) = (below(5) as usize, (first + below(2) as usize) % 5);
                match below(3) {
                    0 => all[one] = hosts.restart(all[one]).await,
                    1 => all[wiped] = hosts.wipe(all[wiped]).await,
                    _ => {
                        for (id, disk) in all.map(|it| hosts.kill(it)).into_iter().enumerate() {
                            all[id] = hosts.start(id, disk).await;
                        }
                    }
                }
                hosts.connect(&all);
                hosts.name(&names, &all);
                sleep(Duration::from_millis(below(50) << below(7))).await;
            }
            let issued = timeout(A_WHILE, issuing).await;
            assert!(issued.is_ok(), "seed {seed}: {}", hosts.obstacle(all[0]));
            hosts.assert_balance(&all, total).await;
        }
        assert!(timeout(SECOND, restarted).await.is_err(), "seed {seed}: the party starts again");
        all.into_iter().for_each(|it| drop(hosts.kill(it)));
    }
}

/// L27.
#[tokio::test(start_paused = true)]
async fn a_judge_that_five_empty_disks_have_founded_does_not_replace_the_lost_ones_backup() {
    let root = tempfile::tempdir().unwrap();
    let [draft, file] = ["draft", "backup"].map(|name| root.path().join(name));
    let back_up = async |hosts: &Hosts, process: usize| {
        let (peers, writer) = (hosts.peers(process), std::fs::File::create(&draft).unwrap());
        let position = peers.back_up(hosts[process].id, genesis().cluster, writer).await.unwrap();
        (position, tollgate_judge::keep_backup(&draft, &file).is_ok())
    };
    let (mut hosts, mut all) = Hosts::founded().await;
    let mut last = tollgate_judge::Position::default();
    // The same judge, the same after a restore, and a new one.
    for (is_lost, is_restored) in [(false, false), (false, false), (true, true), (true, false)] {
        for (rank, process) in all.iter_mut().enumerate().filter(|_| is_lost) {
            hosts.kill(*process);
            let start = match is_restored && rank == 0 {
                true => Start::restored(&std::fs::read(&file).unwrap()).await,
                false => Start::default(),
            };
            *process = hosts.start(hosts[*process].id as usize, start).await;
        }
        hosts.connect(&all);
        let is_new = is_lost && !is_restored;
        if is_new {
            *hosts.record.lock() = OperatorRecord::default();
            hosts.operator().found(random_history_id()).await.unwrap();
        }
        sleep(A_WHILE).await;
        // Only in a later epoch is it past the restored one.
        if is_new {
            for process in &mut all[2..] {
                *process = hosts.wipe(*process).await;
            }
            hosts.connect(&all);
            sleep(SECOND).await;
            hosts.salvage_as(&identity(0), all[0], last.epoch() + 1).await.unwrap();
            sleep(4 * A_WHILE).await;
        }
        let (position, is_kept) = back_up(&hosts, all[0]).await;
        assert!(position > last && position.index > last.index, "{position} is not past {last}");
        assert_eq!(is_kept, !is_new);
        last = position;
    }
}

/// L28. Before it has, the other two disks with the write are lost.
#[tokio::test(start_paused = true)]
async fn a_restored_disk_that_joins_a_living_judge_is_not_whole_before_it_has_caught_up() {
    let (mut hosts, [a, b, c, d, e]) = Hosts::founded().await;
    let mut backup = vec![];
    hosts.peers(a).back_up(hosts[a].id, genesis().cluster, &mut backup).await.unwrap();
    hosts.connect(&[a, b, c]);
    hosts.connect(&[d, e]);
    assert!(hosts.issue(&[a], 5000).await);
    hosts.kill(c);
    let c = hosts.start(c, Start::restored(&backup).await).await;
    // It hears all four, and none of those can call it or each other.
    hosts.connect(&[a, b, c, d, e]);
    [a, b, d, e].into_iter().for_each(|it| hosts.connect(&[it]));
    sleep(SECOND).await;

    let all = [hosts.wipe(a).await, hosts.wipe(b).await, c, d, e];
    hosts.connect(&all);
    assert_eq!(hosts.balance(d).await, None, "undone with no word of the operator's");
    assert!(hosts.obstacle(all[0]).contains("operator salvage"));
}

impl Hosts {
    /// The last is restored, and catches up while it reaches only the leader and the fourth.
    async fn joined_by_a_barrier() -> (Self, [usize; 5]) {
        let (mut hosts, [a, b, c, d, e]) = Self::founded().await;
        let backup = hosts.backup(a).await;
        let e = hosts.restore_one(e, &backup).await;
        hosts.connect(&[a, b, c, d, e]);
        for process in [b, c] {
            hosts.hide(e, process);
            hosts.hide(process, e);
        }
        // Its term deposes the leader, and any of the four may be the next.
        sleep(A_WHILE).await;
        hosts.assert_balance(&[e], 100).await;
        (hosts, [a, b, c, d, e])
    }
}

/// L28.
#[tokio::test(start_paused = true)]
async fn a_restored_disk_that_joins_by_a_barrier_excuses_no_later_loss() {
    let (mut hosts, [a, b, c, d, e]) = Hosts::joined_by_a_barrier().await;
    hosts.connect(&[a, b, c]);
    hosts.connect(&[d, e]);
    assert!(hosts.issue(&[a, b, c], 5000).await);

    let all = [hosts.wipe(a).await, hosts.wipe(b).await, hosts.wipe(c).await, d, e];
    hosts.connect(&all);
    assert_eq!(hosts.balance(d).await, None, "undone with no word of the operator's");
    assert!(hosts.obstacle(all[0]).contains("operator salvage"));
}

/// L28.
#[tokio::test(start_paused = true)]
async fn a_restored_disk_that_joins_by_a_barrier_is_whole_once_it_has_caught_up() {
    let (mut hosts, [a, b, c, d, e]) = Hosts::joined_by_a_barrier().await;
    hosts.connect(&[a, b, c, d, e]);
    assert!(hosts.issue(&[a, b, c], 5000).await);
    sleep(SECOND).await;

    let [a, b] = [hosts.wipe(a).await, hosts.wipe(b).await];
    let all = [a, b, hosts.restart(c).await, hosts.restart(d).await, hosts.restart(e).await];
    hosts.connect(&all);
    hosts.assert_balance(&all, 5000).await;
}

/// L28. After a power cut one disk is restored, and three are vouched for while the fifth is down.
#[tokio::test(start_paused = true)]
async fn a_restore_that_nobody_goes_on_from_stops_no_replica() {
    for meets_the_three in [true, false] {
        let (mut hosts, [a, b, c, d, e]) = Hosts::founded().await;
        let backup = hosts.backup(a).await;
        assert!(hosts.issue(&[a], 5000).await);
        let disk = hosts.kill(d);
        let [a, b, c] = [hosts.restart(a).await, hosts.restart(b).await, hosts.restart(c).await];
        let e = hosts.restore_one(e, &backup).await;
        hosts.connect(&[a, b, c, e]);
        if !meets_the_three {
            hosts.hide(e, c);
        }
        sleep(SECOND).await;
        for process in [a, b, c] {
            hosts.vouch(process, false).await.unwrap();
        }
        hosts.assert_balance(&[a, b, c], 5000).await;

        let all = [a, b, c, hosts.start(d, disk).await, e];
        hosts.connect(&all);
        hosts.assert_balance(&all, 5000).await;
    }
}

/// L28. The disk's own term is in the next epoch, into which parties go on.
#[tokio::test(start_paused = true)]
async fn a_restored_disk_does_not_take_a_living_judge_to_the_clocks_epoch() {
    let (mut hosts, mut all) = Hosts::founded().await;
    let backup = hosts.backup(all[0]).await;
    let wall_clock_s: Option<fn() -> u64> = Some(|| 1000);
    for process in &mut all[..4] {
        let disk = hosts.kill(*process);
        *process = hosts.start(*process, Start { wall_clock_s, ..disk }).await;
    }
    all[4] = hosts.restore_one(all[4], &backup).await;
    hosts.connect(&all);
    hosts.assert_balance(&all, 100).await;
    assert_eq!(all.map(|it| hosts.epoch(it)), [1; 5]);
}

/// L28. Three of the disks are images from before the backup, so the judge goes on from the backup.
#[tokio::test(start_paused = true)]
async fn a_backup_that_is_ahead_of_three_whole_disks_takes_the_clocks_epoch() {
    let (mut hosts, mut all) = Hosts::founded().await;
    let wall_clock_s: Option<fn() -> u64> = Some(|| 1000);
    let image = |it: usize| hosts[it].log.after_power_cut();
    let images = all.map(|it| Start { log: image(it), wall_clock_s, ..Start::default() });
    assert!(hosts.issue(&all, 5000).await);
    let backup = hosts.backup(all[0]).await;
    for (process, image) in all[..4].iter_mut().zip(images) {
        hosts.kill(*process);
        *process = hosts.start(*process, image).await;
    }
    all[4] = hosts.restore_one(all[4], &backup).await;
    hosts.connect(&all);
    hosts.assert_balance(&all, 5000).await;
    assert_eq!(all.map(|it| hosts.epoch(it)), [1000; 5]);
}

/// L28. The judge has gone on from an earlier backup than this disk's.
#[tokio::test(start_paused = true)]
async fn a_restored_disk_that_joins_a_living_judge_stops_if_its_entries_are_undone() {
    let (mut hosts, mut all) = Hosts::founded().await;
    let earlier = hosts.backup(all[0]).await;
    assert!(hosts.issue(&all, 5000).await);
    let later = hosts.backup(all[0]).await;
    all[0] = hosts.restore_one(all[0], &earlier).await;
    for process in &mut all[1..] {
        *process = hosts.wipe(*process).await;
    }
    hosts.connect(&all);
    hosts.assert_balance(&all, 100).await;

    all[4] = hosts.restore_one(all[4], &later).await;
    hosts.connect(&all);
    let stopped = timeout(A_WHILE, hosts[all[4]].replica.stopped()).await;
    assert!(matches!(stopped, Ok(Stopped::Undone(_))), "{stopped:?}");
    hosts.assert_balance(&all[..4], 100).await;
}

/// The first two acknowledge 5,000 with the third, go on for `afterwards`, and lose power. The third's
/// old copy is vouched for without them. Says whether the first stops when it is started again.
async fn stops_after_a_restart(afterwards: Duration) -> bool {
    let (mut hosts, [a, b, c, d, e]) = Hosts::founded().await;
    let copy = Start { log: hosts[c].log.after_power_cut(), ..Start::default() };
    hosts.connect(&[a, b, c]);
    hosts.connect(&[d, e]);
    assert!(hosts.issue(&[a], 5000).await);
    sleep(afterwards).await;
    let [disk, ..] = [a, b, c].map(|it| hosts.kill(it));

    let c = hosts.start(c, copy).await;
    hosts.connect(&[c, d, e]);
    sleep(SECOND).await;
    hosts.vouch(c, false).await.unwrap();
    hosts.assert_balance(&[c, d, e], 100).await;
    let a = hosts.start(a, disk).await;
    hosts.connect(&[a, c, d, e]);
    matches!(timeout(A_WHILE, hosts[a].replica.stopped()).await, Ok(Stopped::Undone(_)))
}

/// X26.
#[tokio::test(start_paused = true)]
async fn a_replica_whose_entries_are_undone_stops_though_it_has_restarted() {
    assert!(stops_after_a_restart(SECOND).await, "it has written over them");
}

/// X26.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it has written over them")]
async fn so_does_one_that_lost_power_just_after_the_first_of_them() {
    assert!(stops_after_a_restart(Duration::ZERO).await, "it has written over them");
}

/// X26. A leader that is cut off goes on proposing, and none of that is committed.
#[tokio::test(start_paused = true)]
async fn a_restarted_replica_does_not_stop_for_entries_that_were_never_committed() {
    let (mut hosts, [a, b, c, d, e]) = Hosts::founded().await;
    hosts.connect(&[a]);
    hosts.connect(&[b, c, d, e]);
    assert!(!hosts.issue(&[a], 5000).await);
    let [disk, _] = [a, b].map(|it| hosts.kill(it));
    let c = hosts.restart(c).await;
    hosts.connect(&[c, d, e]);
    sleep(SECOND).await;
    hosts.vouch(c, false).await.unwrap();
    hosts.assert_balance(&[c], 100).await;
    let a = hosts.start(a, disk).await;
    hosts.connect(&[a, c, d, e]);
    hosts.assert_balance(&[a], 100).await;
}

/// X30. No leader can call it, so its peers' hashes are the first sign.
#[tokio::test(start_paused = true)]
async fn a_replica_that_is_outvoted_over_undone_entries_says_that_they_are_undone() {
    let (mut hosts, [a, b, c, d, e]) = Hosts::founded().await;
    let copy = Start { log: hosts[c].log.after_power_cut(), ..Start::default() };
    hosts.connect(&[a, b, c]);
    hosts.connect(&[d, e]);
    assert!(hosts.issue(&[a], 5000).await);
    sleep(3 * SECOND).await;
    [a, c].into_iter().for_each(|it| drop(hosts.kill(it)));
    hosts.connect(&[b]);

    let c = hosts.start(c, copy).await;
    hosts.connect(&[c, d, e]);
    sleep(SECOND).await;
    hosts.vouch(c, false).await.unwrap();
    hosts.assert_balance(&[c, d, e], 100).await;
    sleep(A_WHILE).await;
    hosts.connect(&[b, c, d, e]);
    hosts.connect(&[c, d, e]);
    let stopped = timeout(A_WHILE, hosts[b].replica.stopped()).await;
    assert!(matches!(stopped, Ok(Stopped::Undone(_))), "{stopped:?}");
}

/// Three old images part the histories within an epoch, so the peers' heads are of that one too. Three
/// peers then begin a new epoch, purge their logs and restart. Gives those, and a disk with undone entries.
async fn parted_well_before_an_epoch(has_checkpoint: bool) -> (Hosts, [usize; 3], usize, Start) {
    let (mut hosts, [a, b, c, d, e]) = Hosts::founded().await;
    let images =
        [a, b, c].map(|it| Start { log: hosts[it].log.after_power_cut(), ..Start::default() });
    hosts.connect(&[a, b, c]);
    hosts.connect(&[d, e]);
    assert!(hosts.issue(&[a], 5000).await);
    sleep(3 * SECOND).await;
    if has_checkpoint {
        hosts.peers(a).hash_state(hosts[a].id).await.unwrap();
    }
    sleep(3 * SECOND).await;
    let [mut disk, ..] = [a, b, c].map(|it| hosts.kill(it));
    if !has_checkpoint {
        disk.state = <_>::default();
    }

    let mut all = vec![];
    for (id, image) in [a, b, c].into_iter().zip(images) {
        all.push(hosts.start(id, image).await);
    }
    all.extend([d, e]);
    hosts.connect(&all);
    hosts.assert_balance(&all, 100).await;
    sleep(2 * A_WHILE).await;
    all[..2].iter().for_each(|&it| drop(hosts.kill(it)));
    let mut rest = [all[2], d, e];
    restart_with_short_logs(&mut hosts, &mut rest).await;
    sleep(4 * A_WHILE).await;
    restart_with_short_logs(&mut hosts, &mut rest).await;
    (hosts, rest, a, disk)
}

/// X30.
#[tokio::test(start_paused = true)]
async fn so_does_one_whose_history_parted_from_its_peers_well_before_their_new_epoch() {
    let (mut hosts, rest, a, disk) = parted_well_before_an_epoch(true).await;
    let a = hosts.start(a, disk).await;
    hosts.connect(&[&[a], &rest[..]].concat());
    hosts.connect(&rest);
    let why = timeout(6 * A_WHILE, hosts[a].replica.stopped()).await;
    assert!(!matches!(why, Ok(Stopped::Deviant(_))), "it calls itself deviant");
    assert!(matches!(why, Ok(Stopped::Undone(_))), "{why:?}");
}

/// X30. It reaches only two of them, and its undone entries may all be later than its checkpoint.
#[tokio::test(start_paused = true)]
async fn such_a_replica_takes_no_snapshot_in_place_of_its_undone_entries() {
    for has_checkpoint in [true, false] {
        let (mut hosts, rest, a, disk) = parted_well_before_an_epoch(has_checkpoint).await;
        let a = hosts.start(a, disk).await;
        hosts.connect(&[&[a], &rest[..]].concat());
        hosts.hide(a, rest.into_iter().find(|&it| !hosts.leads(it)).unwrap());
        let why = timeout(A_WHILE, hosts[a].replica.stopped()).await;
        assert_eq!(hosts[a].reading("snapshots_installed"), 0, "it has written over them");
        assert!(matches!(why, Ok(Stopped::Undone(_))), "{why:?}");
        rest.into_iter().for_each(|it| drop(hosts.kill(it)));
    }
}

/// X30. A replica keeps 1,024 milestones, and each term adds some.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it has written over them")]
async fn nor_does_it_once_its_peers_have_had_hundreds_of_elections() {
    let (mut hosts, rest, a, disk) = parted_well_before_an_epoch(true).await;
    for _ in 0..300 {
        sleep(SECOND).await;
        let leader = rest.into_iter().find(|&it| hosts.leads(it)).unwrap();
        hosts[leader].replica.hand_over(None).await.unwrap();
    }
    let a = hosts.start(a, disk).await;
    hosts.connect(&[&[a], &rest[..]].concat());
    let why = timeout(A_WHILE, hosts[a].replica.stopped()).await;
    assert_eq!(hosts[a].reading("snapshots_installed"), 0, "it has written over them");
    assert!(matches!(why, Ok(Stopped::Undone(_))), "{why:?}");
}

/// X30. The other side: it was only away, with entries after its checkpoint, and the last were never committed.
#[tokio::test(start_paused = true)]
async fn a_replica_that_missed_an_epoch_and_has_nothing_undone_takes_a_snapshot() {
    let (mut hosts, [a, b, c, d, e]) = Hosts::founded().await;
    hosts.peers(a).hash_state(hosts[a].id).await.unwrap();
    for heir in [b, a] {
        sleep(3 * SECOND).await;
        let leader = [a, b].into_iter().find(|&it| hosts.leads(it)).unwrap();
        hosts[leader].replica.hand_over(Some(hosts[heir].id)).await.unwrap();
    }
    sleep(3 * SECOND).await;
    hosts.connect(&[a]);
    hosts.connect(&[b, c, d, e]);
    assert!(!hosts.issue(&[a], 5000).await);
    let [disk, _] = [a, b].map(|it| hosts.kill(it));
    let mut rest = [c, d, e];
    restart_with_short_logs(&mut hosts, &mut rest).await;
    sleep(4 * A_WHILE).await;

    let a = hosts.start(a, disk).await;
    hosts.connect(&[&[a], &rest[..]].concat());
    hosts.assert_balance(&[a], 100).await;
    assert_eq!(hosts[a].reading("snapshots_installed"), 1);
}

/// The first three are restored. The first can call nobody, so the others go on without it.
async fn restored_on_three_hosts(hosts: &mut Hosts, all: &mut [usize; 5], backup: &[u8]) {
    for process in &mut all[..3] {
        *process = hosts.restore_one(*process, backup).await;
    }
    for process in &mut all[3..] {
        *process = hosts.wipe(*process).await;
    }
    hosts.connect(all);
    hosts.operator().begin_when_ready(random_history_id()).await.unwrap();
    hosts.connect(&all[..1]);
}

/// X33.
#[tokio::test(start_paused = true)]
async fn one_backup_that_is_restored_on_three_hosts_stops_no_replica() {
    let (mut hosts, mut all) = Hosts::founded().await;
    let backup = hosts.backup(all[0]).await;
    restored_on_three_hosts(&mut hosts, &mut all, &backup).await;
    hosts.assert_balance(&all[1..], 100).await;

    hosts.connect(&all);
    let stopped = timeout(A_WHILE, hosts[all[0]].replica.stopped()).await;
    assert!(stopped.is_err(), "{stopped:?}");
    hosts.assert_balance(&all, 100).await;
    let report = hosts.peers(all[0]).report(hosts[all[0]].id).await.unwrap();
    assert_eq!(report.disk, Disk::Whole);
}

/// X33. Another disk has stood in for it since.
#[tokio::test(start_paused = true)]
async fn a_restored_disk_that_the_others_went_on_without_is_not_whole_before_it_has_caught_up() {
    let (mut hosts, mut all) = Hosts::founded().await;
    let backup = hosts.backup(all[0]).await;
    restored_on_three_hosts(&mut hosts, &mut all, &backup).await;
    hosts.assert_balance(&all[1..], 100).await;
    let id = hosts[all[0]].id as usize;
    let aside = hosts.kill(all[0]);
    all[0] = hosts.start(id, Start::default()).await;
    hosts.connect(&all);
    hosts.assert_balance(&all, 100).await;
    assert!(hosts.issue(&all, 5000).await);
    hosts.kill(all[0]);
    all[0] = hosts.start(id, aside).await;
    let [a, rest @ ..] = all;
    // It hears all four, and none of those can call it or each other.
    hosts.connect(&all);
    rest.into_iter().for_each(|it| hosts.connect(&[it]));
    sleep(SECOND).await;
    assert_eq!(hosts.peers(a).report(hosts[a].id).await.unwrap().disk, Disk::Blank);
}

/// X33. While it is away the judge is restored again, from an earlier backup.
#[tokio::test(start_paused = true)]
async fn a_restored_disk_that_the_others_went_on_without_stops_if_its_entries_are_undone() {
    let (mut hosts, mut all) = Hosts::founded().await;
    let earlier = hosts.backup(all[0]).await;
    assert!(hosts.issue(&all, 5000).await);
    let later = hosts.backup(all[0]).await;
    restored_on_three_hosts(&mut hosts, &mut all, &later).await;
    hosts.assert_balance(&all[1..], 5000).await;
    let disk = hosts.kill(all[0]);
    all[4] = hosts.restore_one(all[4], &earlier).await;
    for process in &mut all[..4] {
        hosts.kill(*process);
        let start = Start { wall_clock_s: Some(|| 1000), ..Start::default() };
        *process = hosts.start(hosts[*process].id as usize, start).await;
    }
    hosts.connect(&all);
    hosts.assert_balance(&all, 100).await;

    hosts.kill(all[0]);
    all[0] = hosts.start(hosts[all[0]].id as usize, disk).await;
    hosts.connect(&all);
    let stopped = timeout(A_WHILE, hosts[all[0]].replica.stopped()).await;
    assert!(matches!(stopped, Ok(Stopped::Undone(_))), "{stopped:?}");
    hosts.assert_balance(&all[1..], 100).await;
}

/// Heartbeats reach a follower long before the entries that they say are committed.
#[tokio::test(start_paused = true)]
async fn a_survivor_that_has_heard_of_commits_beyond_its_log_leads_after_a_salvage() {
    use tollgate_judge::host::Caller;
    use tollgate_judge::proto::{self, request::Kind};

    let (mut hosts, mut all) = Hosts::founded().await;
    let [leader, .., survivor] = all;
    hosts.connect(&all[..4]);
    hosts.connect(&[survivor]);
    assert!(hosts.issue(&all[..4], 5000).await);
    sleep(SECOND).await;
    let [previous, committed] = [survivor, leader].map(|it| {
        let last = hosts[it].log.state().last;
        Some(proto::Position { term: last.term, index: last.index })
    });
    let replica = hosts[leader].id;
    let vote =
        Some(proto::Vote { term: hosts[leader].replica.status().term, replica, elected: true });
    let kind = Some(Kind::Append(proto::Append { vote, previous, committed, entries: vec![] }));
    let heartbeat = stream::iter([proto::Request { kind, ..<_>::default() }]).boxed();
    let mut answers = hosts[survivor].replica.exchange(Caller::Replica(replica), heartbeat);
    answers.next().await.unwrap().unwrap();

    for process in &mut all[..4] {
        *process = hosts.wipe(*process).await;
    }
    hosts.connect(&all);
    sleep(SECOND).await;
    hosts.salvage(survivor).await.unwrap();
    hosts.assert_balance(&all, 100).await;
}
