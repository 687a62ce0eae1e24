//! Disks from two restores or salvages meet. The hosts' clocks may be wrong, and the operator's
//! record lost.

use super::*;

impl Hosts {
    /// Kills `all`, and restores `backup` on the first of five hosts that have these clocks.
    async fn restore(&mut self, all: [usize; 5], backup: &[u8], clocks_s: [u64; 5]) -> [usize; 5] {
        all.iter().for_each(|&process| drop(self.kill(process)));
        let mut all = [0; 5];
        for (id, clock_s) in clocks_s.into_iter().enumerate() {
            let disk = if id == 0 { Start::restored(backup).await } else { Start::default() };
            let start = Start { started_us: clock_s * 1_000_000, ..disk };
            all[id] = self.start(id, start).await;
        }
        self.connect(&all);
        self.assert_balance(&all, 100).await;
        all
    }
}

/// What the operator's directory holds at the second of two restores.
#[derive(Clone, Copy)]
enum Record {
    Kept,
    /// It is a copy from before the first.
    Lost,
    /// The same, on a machine whose own clock is right.
    LostWithRightClock,
}

/// Restores one backup twice. Gives the first restore's epoch and disks too.
async fn restored_twice(
    record: Record,
    first_clocks_s: [u64; 5],
    second_clocks_s: [u64; 5],
) -> (Hosts, [usize; 5], u64, [Start; 5]) {
    let (mut hosts, all) = Hosts::founded().await;
    let mut backup = vec![];
    hosts.peers(0).back_up(0, genesis().cluster, &mut backup).await.unwrap();
    let all = hosts.restore(all, &backup, first_clocks_s).await;
    assert!(hosts.issue(&all, 5000).await);
    sleep(A_WHILE).await;
    let (first, old_disks) = (hosts.epoch(all[0]), all.map(|it| hosts.kill(it)));

    if !matches!(record, Record::Kept) {
        *hosts.record.lock() = OperatorRecord::default();
    }
    if let Record::LostWithRightClock = record {
        hosts.operators_clock_s = NOON_S + HOUR_S;
    }
    let all = hosts.restore(all, &backup, second_clocks_s).await;
    assert!(hosts.issue(&all, 7000).await);
    (hosts, all, first, old_disks)
}

/// Restores one backup twice, and then starts a replica on its disk from the first restore. That
/// replica must stop.
async fn restore_twice(record: Record, first_clocks_s: [u64; 5], second_clocks_s: [u64; 5]) {
    let (hosts, all, first, [.., old_disk]) =
        restored_twice(record, first_clocks_s, second_clocks_s).await;
    assert!(hosts.epoch(all[0]) > first, "the epoch has not risen");
    assert_stops(hosts, all, old_disk).await;
}

async fn assert_stops(mut hosts: Hosts, mut all: [usize; 5], old_disk: Start) {
    hosts.kill(all[4]);
    all[4] = hosts.start(4, old_disk).await;
    hosts.connect(&all);
    let why = timeout(A_WHILE, hosts[all[4]].replica.stopped()).await;
    assert!(matches!(why, Ok(Stopped::Undone(_))), "{why:?}");
    hosts.assert_balance(&all[..4], 7000).await;
    all[4] = hosts.wipe(all[4]).await;
    all[0] = hosts.restart(all[0]).await;
    hosts.connect(&all);
    hosts.assert_balance(&all, 7000).await;
}

#[tokio::test(start_paused = true)]
async fn a_second_restore_begins_a_later_epoch_though_the_record_is_lost_and_two_clocks_are_wrong()
{
    let two_at = |wrong_s, right_s| [wrong_s, wrong_s, right_s, right_s, right_s];
    let later_s = NOON_S + HOUR_S;
    for behind_s in [NOON_S - HOUR_S, NOON_S, 0] {
        restore_twice(Record::Lost, [NOON_S; 5], two_at(behind_s, later_s)).await;
    }
    restore_twice(Record::Lost, two_at(later_s + HOUR_S, NOON_S), [later_s; 5]).await;
}

#[tokio::test(start_paused = true)]
async fn a_second_restore_begins_a_later_epoch_though_every_clock_is_behind() {
    restore_twice(Record::Kept, [NOON_S; 5], [NOON_S - HOUR_S; 5]).await;
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_with_a_higher_epoch_waits_and_stops_no_other_replica() {
    let (mut hosts, mut all, first, [.., old_disk]) =
        restored_twice(Record::Lost, [NOON_S; 5], [NOON_S - HOUR_S; 5]).await;
    assert!(hosts.epoch(all[0]) < first);
    hosts.kill(all[4]);
    all[4] = hosts.start(4, old_disk).await;
    hosts.connect(&all);
    hosts.assert_silent(&all[4..]).await;
    assert!(hosts.obstacle(all[4]).contains("another history"), "{}", hosts.obstacle(all[4]));
    all[0] = hosts.restart(all[0]).await;
    hosts.connect(&all);
    hosts.assert_balance(&all[..4], 7000).await;
    all[4] = hosts.wipe(all[4]).await;
    hosts.connect(&all);
    hosts.assert_balance(&all, 7000).await;
}

#[tokio::test(start_paused = true)]
async fn two_disks_from_before_a_restore_shut_nobody_out_though_every_clock_went_back() {
    assert_two_old_disks_shut_nobody_out(Record::Kept).await;
}

#[tokio::test(start_paused = true)]
async fn the_operators_own_clock_orders_two_restores_when_its_record_and_the_hosts_clocks_cannot() {
    assert_two_old_disks_shut_nobody_out(Record::LostWithRightClock).await;
}

/// An open bug. With no record and no right clock, the old disks' history seems to be the later one.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the old disks have shut the judge out")]
async fn two_disks_from_before_a_restore_shut_nobody_out_though_the_record_is_lost_too() {
    assert_two_old_disks_shut_nobody_out(Record::Lost).await;
}

async fn assert_two_old_disks_shut_nobody_out(record: Record) {
    let (mut hosts, mut all, _, [_, _, _, old_disks @ ..]) =
        restored_twice(record, [NOON_S; 5], [NOON_S - HOUR_S; 5]).await;
    all[3..].iter().for_each(|&it| drop(hosts.kill(it)));
    for (id, disk) in (3..).zip(old_disks) {
        all[id] = hosts.start(id, disk).await;
    }
    hosts.connect(&all);
    sleep(A_WHILE).await;
    assert_eq!(hosts.balance(all[0]).await, Some(7000), "the old disks have shut the judge out");
}

/// Restarts `all` after a power cut, those from `first_old` on with their `old_disks`.
async fn restart_beside(
    hosts: &mut Hosts,
    all: &mut [usize; 5],
    old_disks: [Start; 5],
    first_old: usize,
) {
    let disks = all.map(|it| hosts.kill(it));
    for (id, (disk, old_disk)) in disks.into_iter().zip(old_disks).enumerate() {
        all[id] = hosts.start(id, if id < first_old { disk } else { old_disk }).await;
    }
    hosts.connect(all);
}

/// Waits, and gives an empty disk to each replica that says that its entries are undone, as it
/// advises.
async fn empty_those_that_stop(hosts: &mut Hosts, all: &mut [usize; 5]) {
    sleep(A_WHILE).await;
    for process in &mut *all {
        if hosts.is_undone(*process) {
            *process = hosts.wipe(*process).await;
        }
    }
    hosts.connect(all);
}

#[tokio::test(start_paused = true)]
async fn a_disk_from_before_a_restore_shuts_nobody_out_though_there_is_no_leader() {
    let (mut hosts, mut all, _, old_disks) =
        restored_twice(Record::Kept, [NOON_S; 5], [NOON_S - HOUR_S; 5]).await;
    restart_beside(&mut hosts, &mut all, old_disks, 4).await;
    empty_those_that_stop(&mut hosts, &mut all).await;
    assert_eq!(hosts.balance(all[0]).await, Some(7000), "the old disk has shut the judge out");
}

/// The four have the majority, but they lack a write.
#[tokio::test(start_paused = true)]
async fn four_disks_from_before_a_restore_do_not_go_on_beside_one_from_after_it() {
    let (mut hosts, mut all, _, old_disks) =
        restored_twice(Record::Lost, [NOON_S - HOUR_S; 5], [NOON_S; 5]).await;
    restart_beside(&mut hosts, &mut all, old_disks, 1).await;
    empty_those_that_stop(&mut hosts, &mut all).await;
    for process in all {
        assert_ne!(hosts.balance(process).await, Some(5000), "a write is lost");
    }
}

/// All five were first started on old disks by mistake.
#[tokio::test(start_paused = true)]
async fn two_disks_from_after_a_restore_stop_three_from_before_it_that_have_a_leader() {
    let (mut hosts, mut all, _, old_disks) =
        restored_twice(Record::Lost, [NOON_S - HOUR_S; 5], [NOON_S; 5]).await;
    let [_, _, _, disks @ ..] = all.map(|it| hosts.kill(it));
    restart_beside(&mut hosts, &mut all, old_disks, 0).await;
    hosts.assert_balance(&all, 5000).await;
    all[3..].iter().for_each(|&it| drop(hosts.kill(it)));
    hosts.assert_balance(&all[..3], 5000).await;
    for (id, disk) in (3..).zip(disks) {
        all[id] = hosts.start(id, disk).await;
    }
    hosts.connect(&all);
    sleep(A_WHILE).await;
    for process in all {
        assert_ne!(hosts.balance(process).await, Some(5000), "a write is lost");
    }
}

/// The clocks read the same second both times, and the old disks' logs are the longer.
#[tokio::test(start_paused = true)]
async fn disks_of_two_restores_that_got_one_epoch_do_not_go_on_together() {
    for first_old in 1..5 {
        let (mut hosts, mut all, first, old_disks) =
            restored_twice(Record::Lost, [NOON_S; 5], [NOON_S; 5]).await;
        assert_eq!(hosts.epoch(all[0]), first);
        sleep(SECOND).await;
        restart_beside(&mut hosts, &mut all, old_disks, first_old).await;
        sleep(A_WHILE).await;
        for process in all {
            assert_ne!(hosts.balance(process).await, Some(5000), "a write is lost");
        }
        assert!(hosts.obstacle(all[0]).contains("another history"), "{}", hosts.obstacle(all[0]));
        let source = all.iter().max_by_key(|&&it| hosts[it].log.state().last).unwrap();
        assert!(hosts.salvage_as(&identity(0), *source, NOON_S + 1).await.is_err());

        for process in &mut all[first_old..] {
            *process = hosts.wipe(*process).await;
        }
        hosts.connect(&all);
        if first_old < 3 {
            sleep(SECOND).await;
            let source = all.iter().max_by_key(|&&it| hosts[it].log.state().last).unwrap();
            hosts.salvage_as(&identity(0), *source, NOON_S + 1).await.unwrap();
        }
        hosts.assert_balance(&all, 7000).await;
        all.into_iter().for_each(|it| drop(hosts.kill(it)));
    }
}

/// One disk of the first restore is left among the five, and the clocks read the same second.
#[tokio::test(start_paused = true)]
async fn a_restore_that_meets_a_disk_of_its_own_epoch_takes_the_next() {
    let (mut hosts, mut all) = Hosts::founded().await;
    let mut backup = vec![];
    hosts.peers(0).back_up(0, genesis().cluster, &mut backup).await.unwrap();
    all = hosts.restore(all, &backup, [NOON_S; 5]).await;
    sleep(A_WHILE).await;
    let (first, [.., old_disk]) = (hosts.epoch(all[0]), all.map(|it| hosts.kill(it)));

    let at_noon = |disk| Start { started_us: NOON_S * 1_000_000, ..disk };
    let restored = Start::restored(&backup).await;
    let disks = [restored, Start::default(), Start::default(), Start::default(), old_disk];
    for (id, disk) in disks.into_iter().enumerate() {
        all[id] = hosts.start(id, at_noon(disk)).await;
    }
    hosts.connect(&all);
    hosts.assert_balance(&all, 100).await;
    assert_eq!(hosts.epoch(all[0]), first + 2);
}

/// An empty disk that meets both histories joins the one that has a leader.
#[tokio::test(start_paused = true)]
async fn a_disk_of_another_restore_with_the_same_epoch_does_not_join_a_working_judge() {
    // Each further process gives the second restore other disks, and so another first term.
    for restarts in 0..4 {
        let (mut hosts, mut all) = Hosts::founded().await;
        let mut backup = vec![];
        hosts.peers(0).back_up(0, genesis().cluster, &mut backup).await.unwrap();
        all = hosts.restore(all, &backup, [NOON_S; 5]).await;
        assert!(hosts.issue(&all, 5000).await);
        sleep(A_WHILE).await;
        let mut old_disk = hosts.kill(all[4]);
        for _ in 0..restarts {
            let brief = hosts.start(4, old_disk).await;
            old_disk = hosts.kill(brief);
        }
        *hosts.record.lock() = OperatorRecord::default();
        all = hosts.restore(all, &backup, [NOON_S; 5]).await;
        assert!(hosts.issue(&all, 7000).await);

        hosts.kill(all[4]);
        all[4] = hosts.start(4, old_disk).await;
        all[3] = hosts.wipe(all[3]).await;
        hosts.connect(&all);
        hosts.assert_silent(&all[4..]).await;
        assert!(hosts.obstacle(all[4]).contains("another history"), "{}", hosts.obstacle(all[4]));
        all[3] = hosts.restart(all[3]).await;
        hosts.connect(&all);
        hosts.assert_balance(&all[..4], 7000).await;
        all.into_iter().for_each(|it| drop(hosts.kill(it)));
    }
}

/// The second salvage is from disks that the first gave up, and the clocks read the same second.
#[tokio::test(start_paused = true)]
async fn a_disk_of_another_salvage_with_the_same_epoch_does_not_join_a_working_judge() {
    let (mut hosts, mut all) = Hosts::founded().await;
    let mut disks = all.map(|it| Some(hosts.kill(it)));
    let mut old_disks = vec![];
    for (survivor, balance) in [(0, 5000), (1, 7000)] {
        old_disks = Vec::from_iter(all.map(|it| hosts.kill(it)));
        for (id, process) in all.iter_mut().enumerate() {
            let disk = disks[id].take_if(|_| id == survivor).unwrap_or_default();
            *process = hosts.start(id, disk).await;
        }
        hosts.connect(&all);
        sleep(SECOND).await;
        hosts.salvage_as(&identity(0), all[survivor], NOON_S).await.unwrap();
        assert!(hosts.issue(&all, balance).await);
        sleep(if survivor == 0 { A_WHILE } else { SECOND }).await;
    }
    hosts.kill(all[4]);
    all[4] = hosts.start(4, old_disks.remove(4)).await;
    hosts.connect(&all);
    sleep(SECOND).await;
    let standing = hosts.peers(all[4]).report(4).await.map_or(Standing::Closed, |it| it.standing);
    assert_eq!(standing, Standing::Closed, "it has joined the judge");
}

/// The other four start with the old disk, so they have no leader and wait.
#[tokio::test(start_paused = true)]
async fn a_salvage_does_not_choose_among_disks_of_different_histories() {
    let (mut hosts, mut all, _, [.., old_disk]) =
        restored_twice(Record::Lost, [NOON_S; 5], [NOON_S - HOUR_S; 5]).await;
    hosts.kill(all[4]);
    for process in &mut all[..4] {
        *process = hosts.restart(*process).await;
    }
    all[4] = hosts.start(4, old_disk).await;
    hosts.connect(&all);
    sleep(A_WHILE).await;
    let by_replica =
        hosts.salvage_as(&identity(0), all[4], NOON_S + 1).await.unwrap_err().to_string();
    let by_operator =
        hosts.operator().salvage(random_history_id(), true).await.unwrap_err().to_string();
    for refusal in [by_replica, by_operator] {
        assert!(refusal.contains("another history"), "{refusal}");
    }

    all[4] = hosts.wipe(all[4]).await;
    hosts.connect(&all);
    hosts.assert_balance(&all, 7000).await;
}

/// The clocks were far ahead when the backup's own epoch began.
#[tokio::test(start_paused = true)]
async fn two_restores_of_a_backup_that_is_ahead_of_the_clocks_begin_different_epochs() {
    let (mut hosts, mut all) = Hosts::founded().await;
    let (mut first, mut second) = (vec![], vec![]);
    hosts.peers(0).back_up(0, genesis().cluster, &mut first).await.unwrap();
    all = hosts.restore(all, &first, [NOON_S + 1000 * HOUR_S; 5]).await;
    hosts.peers(all[0]).back_up(0, genesis().cluster, &mut second).await.unwrap();
    all = hosts.restore(all, &second, [NOON_S; 5]).await;
    let earlier = hosts.epoch(all[0]);
    all = hosts.restore(all, &second, [NOON_S + HOUR_S; 5]).await;
    assert_ne!(hosts.epoch(all[0]), earlier);
}

#[tokio::test(start_paused = true)]
async fn an_epoch_goes_by_clocks_that_have_been_set_since_their_replicas_started() {
    let (mut hosts, mut all) = Hosts::founded().await;
    let started_us = (NOON_S + HOUR_S) * 1_000_000;
    for process in &mut all {
        let (id, disk) = (hosts[*process].id as usize, hosts.kill(*process));
        *process =
            hosts.start(id, Start { started_us, wall_clock_s: Some(|| NOON_S), ..disk }).await;
    }
    hosts.connect(&all);
    hosts.assert_balance(&all, 100).await;
    assert_eq!(hosts.peers(all[0]).epoch_by_clocks().await.unwrap(), NOON_S);
}
