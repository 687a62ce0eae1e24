//! Backups are restored, on a judge that needs them and on one that does not.

use super::*;

#[tokio::test(start_paused = true)]
async fn the_backup_of_a_judge_that_was_founded_anew_does_not_replace_the_lost_judges() {
    let root = tempfile::tempdir().unwrap();
    let [draft, file] = ["draft", "backup"].map(|name| root.path().join(name));
    let back_up = async |hosts: &Hosts, process: usize| {
        let (peers, writer) = (hosts.peers(process), std::fs::File::create(&draft).unwrap());
        let position =
            peers.back_up(hosts[process].id, genesis().cluster, writer).await.unwrap().position;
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

/// The other two disks that hold the write are lost before it has caught up.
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

/// After a power cut one disk is restored, and three are vouched for while the fifth is down.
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

/// The restored disk's own term is in the very next epoch, into which parties go on.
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

/// Three of the disks are images from before the backup, so the judge goes on from the backup.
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

/// The judge has gone on from an earlier backup than this disk's.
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

#[tokio::test(start_paused = true)]
async fn a_restored_disk_that_was_replaced_before_it_rejoined_is_blank_when_it_comes_back() {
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

/// While it is away the judge is restored again, from an earlier backup.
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

/// The three meet before the last host is up.
#[tokio::test(start_paused = true)]
async fn a_backup_that_is_restored_on_three_hosts_takes_the_clocks_epoch() {
    let (mut hosts, mut all) = Hosts::founded().await;
    let mut backup = vec![];
    hosts.peers(0).back_up(0, genesis().cluster, &mut backup).await.unwrap();
    all.iter().for_each(|&process| drop(hosts.kill(process)));
    for id in 0..all.len() {
        let disk = if id < 3 { Start::restored(&backup).await } else { Start::default() };
        let start = Start { started_us: NOON_S * 1_000_000, ..disk };
        all[id] = hosts.start(id, start).await;
        hosts.connect(&all[..=id]);
        sleep(SECOND).await;
    }
    hosts.assert_balance(&all, 100).await;
    assert!(hosts.epoch(all[0]) >= NOON_S, "the epoch is the backup's next");
}

#[tokio::test(start_paused = true)]
async fn after_a_restore_a_backup_does_not_replace_the_only_copy_of_what_was_given_up() {
    let root = tempfile::tempdir().unwrap();
    let [draft, file] = ["draft", "backup"].map(|name| root.path().join(name));
    let (mut hosts, mut all) = Hosts::founded().await;
    // No milestone of the log falls between the two backups.
    while hosts[0].replica.status().applied <= 1024 {
        sleep(MOMENT).await;
    }
    let earlier = hosts.backup(all[0]).await;
    assert!(hosts.issue(&all, 200).await);
    let later = hosts.backup(all[0]).await;
    for process in &mut all[1..] {
        *process = hosts.wipe(*process).await;
    }
    all[0] = hosts.restore_one(all[0], &earlier).await;
    hosts.connect(&all);
    hosts.assert_balance(&all, 100).await;

    let newest = hosts.backup(all[0]).await;
    for (there, is_replaced) in [(earlier, true), (later, false)] {
        std::fs::write(&file, &there).unwrap();
        std::fs::write(&draft, &newest).unwrap();
        assert_eq!(tollgate_judge::keep_backup(&draft, &file).is_ok(), is_replaced);
        assert_eq!(std::fs::read(&file).unwrap() != there, is_replaced);
    }
}
