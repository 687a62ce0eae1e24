//! A false vouch or old images have undone entries that a replica holds. It must stop, and keep them.

use tollgate_judge::host::Files;

use super::*;

/// Two replicas acknowledge a balance of 5,000 with a third. The operator then vouches for an old
/// image of the third, without those two.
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

/// Restarts `three` with logs that are soon purged, and vouches for them.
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

/// Its peers have hashed their rows at the index where it did, or have purged the entries that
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

/// Only the peers' signed heads still show what was undone.
#[tokio::test(start_paused = true)]
async fn undone_entries_are_kept_though_the_peers_have_purged_their_logs_and_restarted() {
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

/// The replica has applied more entries than the new log has, and no peer can contradict it yet.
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

/// Two replicas acknowledge 5,000 with a third, go on for `afterwards`, and lose power. The operator
/// vouches for an old image of the third. The first is started again, and returned with the hosts.
async fn restarted_after_a_false_vouch(afterwards: Duration, is_purged: bool) -> (Hosts, usize) {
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
    let mut rest = [c, d, e];
    if is_purged {
        restart_with_short_logs(&mut hosts, &mut rest).await;
        sleep(4 * A_WHILE).await;
    }
    let a = hosts.start(a, disk).await;
    hosts.connect(&[&[a], &rest[..]].concat());
    sleep(A_WHILE).await;
    (hosts, a)
}

#[tokio::test(start_paused = true)]
async fn a_replica_whose_entries_are_undone_stops_though_it_has_restarted() {
    let (hosts, process) = restarted_after_a_false_vouch(SECOND, false).await;
    assert!(hosts.is_undone(process), "it has written over them");
}

/// Nothing on its disk shows that the last half second of its log was committed.
#[tokio::test(start_paused = true)]
async fn a_replica_that_lost_power_just_after_an_undone_entry_saves_that_entry_and_no_other() {
    for is_purged in [false, true] {
        let (hosts, process) = restarted_after_a_false_vouch(Duration::ZERO, is_purged).await;
        hosts.assert_balance(&[process], 100).await;
        assert_eq!(hosts[process].reading("snapshots_installed"), u64::from(is_purged));
        let files = hosts.kill(process).state.payloads.clone();
        files.crash(0);
        let mut saved = files.list().unwrap();
        saved.retain(|(name, _)| name.starts_with("undone-"));
        let [(name, len)] = &saved[..] else { panic!("it has written over them: {saved:?}") };
        let mut bytes = vec![0; *len as usize];
        files.read(name, 0, &mut bytes).unwrap();
        let entry: serde_json::Value = serde_json::from_slice(&bytes).unwrap();
        let undone = hex::encode(encode(&issue(9, 5000)));
        assert!(entry["commands"].as_str().unwrap().contains(&undone), "{entry}");
    }
}

/// A leader that is cut off goes on proposing, and none of that is committed.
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

/// No leader can call it, so its peers' hashes are the first sign.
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

/// Three old images fork the log within an epoch. Three peers then begin a new epoch, purge their
/// logs and restart. Returns those three, and a replica's number and disk from the other side of the
/// fork.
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

#[tokio::test(start_paused = true)]
async fn a_replica_whose_log_forked_well_before_its_peers_new_epoch_says_that_it_is_undone() {
    let (mut hosts, rest, a, disk) = parted_well_before_an_epoch(true).await;
    let a = hosts.start(a, disk).await;
    hosts.connect(&[&[a], &rest[..]].concat());
    hosts.connect(&rest);
    let why = timeout(6 * A_WHILE, hosts[a].replica.stopped()).await;
    assert!(!matches!(why, Ok(Stopped::Deviant(_))), "it calls itself deviant");
    assert!(matches!(why, Ok(Stopped::Undone(_))), "{why:?}");
}

/// It reaches only two peers, and its undone entries may all be later than its checkpoint.
#[tokio::test(start_paused = true)]
async fn a_replica_whose_log_forked_well_before_a_new_epoch_takes_no_snapshot() {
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

/// A replica keeps 1,024 hashes of its log, and each term adds some. So only the ends of terms show the fork.
#[tokio::test(start_paused = true)]
async fn undone_entries_are_kept_though_the_peers_have_had_hundreds_of_elections() {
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

/// It was only away. It has entries after its checkpoint, and the last of them were never committed.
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
