//! Too few peers answer for a replica to check its disk, and the operator vouches for it.

use tollgate_protocol::{Charter, Decision, Reply};

use super::*;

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

/// Both vouches begin the same epoch, so a party can go on in it.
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

/// The other two disks may be of any epoch.
#[tokio::test(start_paused = true)]
async fn nobody_can_vouch_for_restored_disks_that_have_yet_to_take_their_epoch() {
    let (mut hosts, mut all) = Hosts::founded().await;
    let mut backup = vec![];
    hosts.peers(0).back_up(0, genesis().cluster, &mut backup).await.unwrap();
    all.iter().for_each(|&process| drop(hosts.kill(process)));
    for (id, process) in all.iter_mut().enumerate() {
        let disk = if id < 3 { Start::restored(&backup).await } else { Start::default() };
        let start = Start { started_us: NOON_S * 1_000_000, ..disk };
        *process = hosts.start(id, start).await;
    }
    hosts.connect(&all[..3]);
    sleep(SECOND).await;
    for accepts_loss in [false, true] {
        assert!(hosts.vouch(all[0], accepts_loss).await.is_err(), "it was vouched for");
    }
    assert!(hosts.obstacle(all[0]).contains("start a stand-in"));
    hosts.connect(&all);
    hosts.assert_balance(&all, 100).await;
    assert!(hosts.epoch(all[0]) >= NOON_S);
}

/// Three are vouched for. Then one of them goes back to an image, and is vouched for with the other two.
#[tokio::test(start_paused = true)]
async fn a_vouch_that_accepts_a_loss_outdoes_an_epoch_that_only_the_missing_replicas_know_of() {
    let (mut hosts, all) = Hosts::founded().await;
    let at = |clock_s, disk| Start { started_us: clock_s * 1_000_000, ..disk };
    let image = Start { log: hosts[all[0]].log.after_power_cut(), ..Start::default() };
    let [a, b, c, d, e] = all.map(|process| (hosts[process].id as usize, hosts.kill(process)));
    let mut go_on = async |disks: [(usize, Start); 3], clock_s, balance| {
        let (mut three, began) = (vec![], tokio::time::Instant::now());
        for (id, disk) in disks {
            three.push(hosts.start(id, at(clock_s, disk)).await);
        }
        hosts.connect(&three);
        sleep(SECOND).await;
        for &process in &three {
            hosts.vouch(process, true).await.unwrap();
        }
        assert!(hosts.issue(&three, balance).await);
        sleep(SECOND).await;
        let epoch = hosts.epoch(three[0]);
        assert!(epoch <= clock_s + began.elapsed().as_secs(), "the epoch is ahead of the clocks");
        (epoch, Vec::from_iter(three.iter().map(|&it| (hosts[it].id as usize, hosts.kill(it)))))
    };
    let image = (a.0, image);
    let (first, mut given_up) = go_on([a, b, c], NOON_S, 5000).await;
    let (second, kept) = go_on([image, d, e], NOON_S + HOUR_S, 300).await;
    assert!(second > first, "the epoch has not risen");

    let mut all = vec![];
    for (id, disk) in kept.into_iter().chain(given_up.split_off(1)) {
        all.push(hosts.start(id, at(NOON_S + 2 * HOUR_S, disk)).await);
    }
    hosts.connect(&all);
    hosts.assert_balance(&all[..3], 300).await;
}

/// The missing replicas remember a start of this replica in their own epoch, of which its image knows
/// nothing.
#[tokio::test(start_paused = true)]
async fn a_replica_that_is_vouched_for_on_an_image_is_not_shut_out_by_its_own_earlier_start() {
    let (mut hosts, all) = Hosts::founded().await;
    let image = Start { log: hosts[all[0]].log.after_power_cut(), ..Start::default() };
    let ids = all.map(|process| hosts[process].id as usize);
    let mut disks = all.map(|process| Some(hosts.kill(process)));
    let mut all = all;
    let mut image = Some(image);
    for (hours, started, running) in
        [(0, &[0, 1, 2][..], [0, 1, 2]), (1, &[0], [0, 1, 2]), (2, &[0, 3, 4], [0, 3, 4])]
    {
        if hours > 0 {
            disks[0] = Some(hosts.kill(all[0]));
        }
        if hours == 2 {
            disks[..3].swap_with_slice(&mut [
                image.take(),
                Some(hosts.kill(all[1])),
                Some(hosts.kill(all[2])),
            ]);
        }
        for &place in started {
            let started_us = (NOON_S + hours * HOUR_S) * 1_000_000;
            let disk = Start { started_us, ..disks[place].take().unwrap() };
            all[place] = hosts.start(ids[place], disk).await;
        }
        let running = running.map(|place| all[place]);
        hosts.connect(&running);
        sleep(SECOND).await;
        for &place in started {
            hosts.vouch(all[place], true).await.unwrap();
        }
        assert!(hosts.issue(&running, 200 + hours).await);
        sleep(SECOND).await;
    }
    for place in [1, 2] {
        let started_us = (NOON_S + 3 * HOUR_S) * 1_000_000;
        let disk = Start { started_us, ..disks[place].take().unwrap() };
        all[place] = hosts.start(ids[place], disk).await;
    }
    hosts.connect(&all);
    sleep(A_WHILE).await;
    hosts.assert_balance(&[all[0], all[3], all[4]], 202).await;
}

/// Three replicas are vouched for, and confirm 5,000. The first then waits on an image, with the last two.
async fn image_after_a_vouch(accepts_loss: bool) -> (Hosts, [usize; 5]) {
    let (mut hosts, [a, b, c, d, e]) = Hosts::founded().await;
    let image = Start { log: hosts[a].log.after_power_cut(), ..Start::default() };
    hosts.connect(&[d, e]);
    let first = [hosts.restart(a).await, b, c];
    hosts.connect(&first);
    sleep(A_WHILE).await;
    hosts.operator().vouch(hosts[a].id, accepts_loss).await.unwrap();
    assert!(hosts.issue(&first, 5000).await);

    hosts.kill(first[0]);
    hosts.connect(&[b, c]);
    let a = hosts.start(a, image).await;
    hosts.connect(&[a, d, e]);
    sleep(A_WHILE).await;
    (hosts, [a, b, c, d, e])
}

/// A known limit. Nobody who takes part knows of the epoch that the missing replicas are in.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "an epoch has been begun twice")]
async fn a_false_vouch_from_an_old_copy_of_the_operators_directory_uses_no_epoch_again() {
    let (hosts, [image, missing, ..]) = image_after_a_vouch(false).await;
    *hosts.record.lock() = OperatorRecord::default();
    let is_refused = hosts.operator().vouch(hosts[image].id, false).await.is_err();
    assert!(
        is_refused || hosts.epoch(image) > hosts.epoch(missing),
        "an epoch has been begun twice"
    );
}

/// The operator says that no disk is an image, and one is. What these three went on to confirm would be undone.
#[tokio::test(start_paused = true)]
async fn a_vouch_is_refused_for_disks_that_know_nothing_of_the_operators_last_epoch() {
    for accepts_loss in [false, true] {
        let (hosts, [a, b, c, d, e]) = image_after_a_vouch(accepts_loss).await;
        let refusal = hosts.operator().vouch(hosts[a].id, false).await.unwrap_err();
        assert!(refusal.to_string().contains("old image"), "{refusal}");
        assert!(!hosts.issue(&[a, d, e], 300).await);
        hosts.connect(&[a, b, c, d, e]);
        hosts.assert_balance(&[a, b, c, d, e], 5000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_operators_own_signature_vouches_and_only_for_this_cluster_and_this_boot() {
    let bench = Bench::new().await;
    let cable = Cable {
        switch: bench.switch.clone(),
        id: 1,
        is_mute: Arc::default(),
        delays: Arc::default(),
    };
    let peers = Peers::new(Arc::new(cable));
    let boot = peers.report(0).await.unwrap().boot;
    let (operator, cluster) = (identity(0), genesis().cluster);
    let strangers = identity(7).sign(cluster, Vouch { boot, accepts_loss: false, known_epoch: 0 });
    let mut forged = strangers.clone();
    forged.signer = operator.key();
    for vouch in [
        strangers,
        forged,
        operator.sign(ClusterId([2; 32]), Vouch { boot, accepts_loss: false, known_epoch: 0 }),
        operator.sign(cluster, Vouch { boot: Boot(!boot.0), accepts_loss: false, known_epoch: 0 }),
    ] {
        assert!(peers.vouch(0, &vouch).await.is_err());
    }
    peers
        .vouch(0, &operator.sign(cluster, Vouch { boot, accepts_loss: false, known_epoch: 0 }))
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_backup_replaces_one_from_before_two_vouches_that_lost_nothing() {
    let root = tempfile::tempdir().unwrap();
    let [draft, file] = ["draft", "backup"].map(|name| root.path().join(name));
    let (mut hosts, [a, b, mut c, ..]) = Hosts::split().await;
    std::fs::write(&file, hosts.backup(a).await).unwrap();
    for balance in [6000, 7000] {
        c = hosts.restart(c).await;
        hosts.connect(&[a, b, c]);
        sleep(A_WHILE).await;
        hosts.vouch(c, false).await.unwrap();
        assert!(hosts.issue(&[a, b, c], balance).await);
    }
    assert_eq!(hosts.epoch(a), 2);
    std::fs::write(&draft, hosts.backup(a).await).unwrap();
    tollgate_judge::keep_backup(&draft, &file).unwrap();
}

/// The two survivors would stop them when they came back, and what they had confirmed would be lost.
#[tokio::test(start_paused = true)]
async fn nobody_can_vouch_for_disks_that_a_salvage_gave_up() {
    let (mut hosts, mut all) = Hosts::founded().await;
    let mut given_up = vec![];
    for process in &mut all[2..] {
        given_up.push((*process, hosts.kill(*process)));
        *process = hosts.wipe(*process).await;
    }
    hosts.connect(&all);
    sleep(A_WHILE).await;
    hosts.operator().salvage(random_history_id(), true).await.unwrap();
    assert!(hosts.issue(&all, 5000).await);
    all.into_iter().for_each(|process| drop(hosts.kill(process)));

    let mut three = vec![];
    for (id, disk) in given_up {
        three.push(hosts.start(id, disk).await);
    }
    hosts.connect(&three);
    sleep(SECOND).await;
    for accepts_loss in [true, false] {
        let refusal = hosts.operator().vouch(hosts[three[0]].id, accepts_loss).await.unwrap_err();
        assert!(refusal.to_string().contains("before your last restore or salvage"), "{refusal}");
    }
}

/// The operator accepts a loss for the first of three that answer, and no election follows yet.
async fn vouched_with_a_loss() -> (Hosts, [usize; 5]) {
    let (mut hosts, mut all) = Hosts::founded().await;
    // The leader is among the missing, and so has the longest log.
    all.reverse();
    all.iter().for_each(|&process| hosts.connect(&[process]));
    for process in &mut all[..3] {
        *process = hosts.restart(*process).await;
    }
    hosts.connect(&all[..3]);
    sleep(A_WHILE).await;
    hosts.vouch(all[0], true).await.unwrap();
    (hosts, all)
}

async fn assert_closed(hosts: &Hosts, group: &[usize]) {
    assert!(hosts.issue(group, 5000).await);
    hosts.assert_balance(group, 5000).await;
    for &process in group {
        assert!(charter(hosts, process).await.is_closed, "the market is open");
    }
}

async fn charter(hosts: &Hosts, process: usize) -> Charter {
    match hosts[process].replica.query(Query::Charter).await {
        Ok(Reply::Charter(charter)) => charter,
        _ => panic!("process {process} withholds the charter"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_loss_closes_the_market_though_every_replica_restarts_before_the_election() {
    let (mut hosts, mut all) = vouched_with_a_loss().await;
    for process in &mut all {
        *process = hosts.restart(*process).await;
    }
    hosts.connect(&all);
    assert_closed(&hosts, &all).await;
}

#[tokio::test(start_paused = true)]
async fn a_loss_closes_the_market_though_a_replica_that_was_missing_wins_the_election() {
    let (hosts, [vouched, _, _, d, e]) = vouched_with_a_loss().await;
    let group = [vouched, d, e];
    hosts.connect(&group);
    // It answers calls, and can make none.
    hosts.hide(vouched, d);
    hosts.hide(vouched, e);
    assert!(hosts.issue(&[d, e], 200).await);
    assert!(!hosts.leads(vouched));
    hosts.connect(&group);
    assert_closed(&hosts, &group).await;
}

async fn reopened_after_a_loss() -> (Hosts, [usize; 5]) {
    let (hosts, all) = vouched_with_a_loss().await;
    hosts.connect(&all);
    assert_closed(&hosts, &all).await;
    let epoch = charter(&hosts, all[0]).await.epoch;
    let client = hosts.client(&Switch::default(), &all);
    client.party(identity(0)).decide(Decision::Reopen { epoch }).await.unwrap();
    sleep(SECOND).await;
    (hosts, all)
}

/// A new leader's state may be from before the history began, until it has applied its log again.
#[tokio::test(start_paused = true)]
async fn a_market_that_was_reopened_after_a_loss_stays_open_through_a_true_vouch() {
    let (mut hosts, mut all) = reopened_after_a_loss().await;
    let epoch = charter(&hosts, all[0]).await.epoch;
    all.iter().for_each(|&process| hosts.connect(&[process]));
    let three = &mut all[..3];
    for process in &mut *three {
        *process = hosts.restart(*process).await;
        // A leader then has time to propose before its first entry is committed.
        *hosts[*process].log.flush_time.lock() = Duration::from_millis(20);
    }
    hosts.connect(three);
    sleep(A_WHILE).await;
    for &process in &*three {
        hosts.operator().vouch(hosts[process].id, false).await.unwrap();
    }
    assert!(hosts.issue(three, 6000).await);
    hosts.assert_balance(three, 6000).await;
    assert!(hosts.epoch(three[0]) > epoch);
    assert!(!charter(&hosts, three[0]).await.is_closed, "the market has closed again");
}

#[tokio::test(start_paused = true)]
async fn a_second_loss_closes_the_market_though_the_operators_record_lacks_the_first() {
    let (mut hosts, mut all) = reopened_after_a_loss().await;
    let first = charter(&hosts, all[0]).await.epoch;
    all.iter().for_each(|&process| hosts.connect(&[process]));
    all[0] = hosts.restart(all[0]).await;
    hosts.connect(&all[..3]);
    sleep(A_WHILE).await;
    assert!(hosts.record.lock().epoch < first);
    hosts.operator().vouch(hosts[all[0]].id, true).await.unwrap();
    assert_closed(&hosts, &all[..3]).await;
}
