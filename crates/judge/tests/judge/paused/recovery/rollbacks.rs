//! The judge goes back to old disks. Parties must notice, and must not start again for anything less.

use super::*;

/// The party learns of the entry from the acknowledgement alone, and is away until the new log is
/// longer.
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

/// The party is away until the new log is longer. The images were made while the judge was down, so
/// the new log has the same term too.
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

/// One party stays away until the replicas have restarted from later checkpoints, and so no longer
/// know the hash at its cursor. Another has saved its cursor, and asks about it before and after
/// that.
#[tokio::test(start_paused = true)]
async fn a_cursor_from_an_undone_log_is_refused_though_the_replicas_have_forgotten_its_entry() {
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

/// A known limit. These are images of whole disks, so the five see only a power cut at the time of
/// the images.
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

/// There is no leader to catch up from, so they get the log from the candidate.
#[tokio::test(start_paused = true)]
async fn replicas_that_have_not_caught_up_elect_nobody() {
    let (mut hosts, mut all) = Hosts::split().await;
    for (place, process) in all.iter_mut().enumerate() {
        *process = match place {
            1 | 2 => hosts.wipe(*process).await,
            _ => hosts.restart(*process).await,
        };
    }
    let [holder, behind @ ..] = all;
    behind.iter().for_each(|&process| hosts[process].cpu.stall(Pool::Entries));
    hosts.connect(&all);
    let last = hosts[holder].log.state().last;
    sleep(A_WHILE).await;
    assert!(behind.iter().all(|&process| hosts[process].log.state().last < last));
    let term = hosts[holder].log.state().last.term;
    assert!(term == last.term, "replicas have voted before they caught up");

    behind.iter().for_each(|&process| hosts[process].cpu.resume());
    sleep(A_WHILE).await;
    assert!(all.iter().all(|&process| hosts[process].log.state().last.term > last.term));
}
