//! Three or four disks are lost. The judge waits, and only the operator's salvage gives anything up.

use tollgate_wire::{LogPart, LogRequest};

use super::*;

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

/// The replica whose log the judge goes on from never sees the others catch up.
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

/// The disks are lost at once after the order, before any entry has been copied.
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

/// Two replicas restarted before the loss, and only the disks that were given up have heard of that.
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
    let kind = Some(Kind::Append(proto::Append { vote, previous, committed, ..<_>::default() }));
    let heartbeat = stream::iter([proto::Request { kind, ..<_>::default() }]).boxed();
    let mut answers = hosts[survivor].replica.exchange(Caller::Replica(replica), heartbeat);
    answers.next().await.unwrap().unwrap();

    for process in &mut all[..4] {
        *process = hosts.wipe(*process).await;
    }
    hosts.connect(&all);
    sleep(SECOND).await;
    // The new leader passes the old index on with its heartbeats, until its own first entry is flushed.
    *hosts[survivor].log.flush_time.lock() = MOMENT / 2;
    hosts.salvage(survivor).await.unwrap();
    hosts.assert_balance(&all, 100).await;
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

#[tokio::test(start_paused = true)]
async fn neither_a_salvage_nor_a_vouch_calls_a_judge_healthy_that_commits_nothing() {
    for has_leader in [true, false] {
        let (hosts, all) = Hosts::founded().await;
        let refusals = async || {
            let operator = hosts.operator();
            let (salvage, vouch) =
                tokio::join!(operator.salvage(random_history_id(), true), operator.vouch(0, false));
            [salvage.unwrap_err(), vouch.unwrap_err()].map(|why| why.to_string())
        };
        assert!(
            refusals().await.iter().all(|why| why.contains("needs no") && !why.contains("nothing"))
        );
        for process in all {
            match has_leader {
                true => hosts[process].log.stall(),
                false => hosts.connect(&[process]),
            }
        }
        sleep(if has_leader { MOMENT } else { A_WHILE }).await;
        for why in refusals().await {
            assert!(why.contains("committing nothing") && !why.contains("by itself"), "{why}");
        }
    }
}

/// The others may have been refilled by a snapshot, and a mirror cannot enter the epoch without these entries.
#[tokio::test(start_paused = true)]
async fn a_survivor_that_leads_sends_a_reader_the_entries_into_the_new_epoch_and_no_others() {
    let (mut hosts, mut all) = Hosts::founded().await;
    let survivor = all[0];
    let behind = hosts[survivor].replica.status().applied - 1;
    for process in &mut all[1..] {
        *process = hosts.wipe(*process).await;
    }
    hosts.connect(&all);
    sleep(A_WHILE).await;
    hosts.salvage(survivor).await.unwrap();
    hosts.assert_balance(&all, 100).await;
    assert!(hosts.leads(survivor));

    let leader = &hosts[survivor].replica;
    let indexes_after = |after| {
        let parts = leader.log(LogRequest::Entries { after }).flat_map(|part| match part {
            LogPart::Entries(records) => stream::iter(records),
            other => panic!("{other:?}"),
        });
        parts.map(|record| record.index).collect::<Vec<_>>()
    };
    let applied = leader.status().applied;
    assert!(indexes_after(behind).await.starts_with(&Vec::from_iter(behind + 1..=applied)));
    assert!(hosts.issue(&all, 200).await);
    assert_eq!(indexes_after(applied).await, [0; 0]);
}
