//! An epoch that the operator begins differs from all before it, and those have no say in it.

use tollgate_judge::host::LogDisk;
use tollgate_judge::{OperatorRecord, Standing, Stopped};

use super::hosts::{A_WHILE, Hosts, Start, random_history_id};
use super::*;

const HOUR_S: u64 = 3600;
const NOON_S: u64 = 1_800_000_000;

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

    if let Record::Lost = record {
        *hosts.record.lock() = OperatorRecord::default();
    }
    let all = hosts.restore(all, &backup, second_clocks_s).await;
    assert!(hosts.issue(&all, 7000).await);
    (hosts, all, first, old_disks)
}

/// Then starts a replica on its disk from between the two.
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
async fn a_second_restore_begins_a_later_epoch_though_two_clocks_are_wrong() {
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
async fn two_such_disks_shut_nobody_out() {
    let (mut hosts, mut all, _, [_, _, _, old_disks @ ..]) =
        restored_twice(Record::Kept, [NOON_S; 5], [NOON_S - HOUR_S; 5]).await;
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

/// Waits, and does as each replica advises that says that its entries are undone.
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
async fn nor_does_one_that_starts_while_there_is_no_leader() {
    let (mut hosts, mut all, _, old_disks) =
        restored_twice(Record::Kept, [NOON_S; 5], [NOON_S - HOUR_S; 5]).await;
    restart_beside(&mut hosts, &mut all, old_disks, 4).await;
    empty_those_that_stop(&mut hosts, &mut all).await;
    assert_eq!(hosts.balance(all[0]).await, Some(7000), "the old disk has shut the judge out");
}

/// L17. The last test's two restores in the other order, so no clock is wrong. No replica can tell.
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

/// L17. Likewise `two_such_disks_shut_nobody_out`. All five were started on old disks by mistake.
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

/// L17. The clocks read the same second both times, and the old disks' logs are the longer.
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

/// L17. Or all five would keep that disk's first term, and the first restore's other disks would pass for theirs.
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
    assert_eq!(hosts.epoch(all[0]), first + 1);
}

/// L17. An empty disk beside it joins the judge, and is not taken for one of the other restore.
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

/// L17. The second salvage is from disks that the first gave up, and the clocks read the same second.
#[tokio::test(start_paused = true)]
async fn nor_does_a_disk_of_another_salvage_with_the_same_epoch() {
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

/// The other four start with it, so they have no leader yet and heed it.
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

/// L22. The other two disks may be of any epoch.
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
async fn vouch_twice(accepts_loss: bool) {
    let (mut hosts, all) = Hosts::founded().await;
    let at = |clock_s, disk| Start { started_us: clock_s * 1_000_000, ..disk };
    let image = Start { log: hosts[all[0]].log.after_power_cut(), ..Start::default() };
    let [a, b, c, d, e] = all.map(|process| (hosts[process].id as usize, hosts.kill(process)));
    let mut go_on = async |disks: [(usize, Start); 3], clock_s, accepts_loss, balance| {
        let (mut three, began) = (vec![], tokio::time::Instant::now());
        for (id, disk) in disks {
            three.push(hosts.start(id, at(clock_s, disk)).await);
        }
        hosts.connect(&three);
        sleep(SECOND).await;
        for &process in &three {
            hosts.vouch(process, accepts_loss).await.unwrap();
        }
        assert!(hosts.issue(&three, balance).await);
        sleep(SECOND).await;
        let epoch = hosts.epoch(three[0]);
        assert!(epoch <= clock_s + began.elapsed().as_secs(), "the epoch is ahead of the clocks");
        (epoch, Vec::from_iter(three.iter().map(|&it| (hosts[it].id as usize, hosts.kill(it)))))
    };
    let image = (a.0, image);
    let (first, mut given_up) = go_on([a, b, c], NOON_S, true, 5000).await;
    let (second, kept) = go_on([image, d, e], NOON_S + HOUR_S, accepts_loss, 300).await;
    assert!(second > first, "the epoch has not risen");

    let mut all = vec![];
    for (id, disk) in kept.into_iter().chain(given_up.split_off(1)) {
        all.push(hosts.start(id, at(NOON_S + 2 * HOUR_S, disk)).await);
    }
    hosts.connect(&all);
    hosts.assert_balance(&all[..3], 300).await;
}

/// L23.
#[tokio::test(start_paused = true)]
async fn a_vouch_that_accepts_a_loss_outdoes_an_epoch_that_only_the_missing_replicas_know_of() {
    vouch_twice(true).await;
}

/// The missing replicas remember a start of the first, in their own epoch, of which its image knows nothing.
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

/// The operator has given a false word, that no disk is an image.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the epoch has not risen")]
async fn a_false_vouch_outdoes_an_epoch_that_only_the_missing_replicas_know_of() {
    vouch_twice(false).await;
}

/// The three had gone on alone for a while, so they have heads with the numbers that come next.
#[tokio::test(start_paused = true)]
async fn three_disks_that_a_salvage_gave_up_do_not_outvote_the_replicas_that_went_on() {
    let (mut hosts, mut all) = Hosts::founded().await;
    for process in &mut all {
        let disk = Start { keeps_short_log: true, ..hosts.kill(*process) };
        *process = hosts.start(hosts[*process].id as usize, disk).await;
    }
    hosts.connect(&all);
    assert!(hosts.issue(&all, 200).await);
    hosts.connect(&all[..2]);
    hosts.connect(&all[2..]);
    assert!(hosts.issue(&all[2..], 5000).await);
    sleep(6 * A_WHILE).await;
    let mut given_up = vec![];
    for process in &mut all[2..] {
        given_up.push(hosts.kill(*process));
        *process = hosts.wipe(*process).await;
    }
    hosts.connect(&all);
    sleep(SECOND).await;
    let source = all[..2].iter().max_by_key(|&&it| hosts[it].log.state().last).unwrap();
    hosts.salvage(*source).await.unwrap();
    assert!(hosts.issue(&all, 7000).await);
    sleep(3 * SECOND).await;

    let mut mixed = all;
    let disks = Vec::from_iter(all[2..].iter().map(|&it| hosts.kill(it)));
    for (process, disk) in mixed[2..].iter_mut().zip(given_up) {
        *process = hosts.start(hosts[*process].id as usize, disk).await;
    }
    hosts.connect(&mixed);
    sleep(A_WHILE).await;
    for &process in &all[..2] {
        let why = hosts[process].replica.stopped().now_or_never();
        assert!(why.is_none(), "{why:?}");
    }

    mixed[2..].iter().for_each(|&it| drop(hosts.kill(it)));
    for (process, disk) in all[2..].iter_mut().zip(disks) {
        *process = hosts.start(hosts[*process].id as usize, disk).await;
    }
    hosts.connect(&all);
    hosts.assert_balance(&all, 7000).await;
}
