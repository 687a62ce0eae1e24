//! Replicas are killed, and come back on whatever disk, or never.

use std::time::{Duration, Instant};

use tollgate_client::Client;
use tollgate_protocol::{AnswerRef, TERMS_PER_EPOCH};

use crate::judges::{ALL, Disk, Judges, short_log};
use crate::traffic::Traffic;
use crate::{patiently, until};

/// Time for several elections, had anyone been willing to vote.
pub const ELECTIONS: Duration = Duration::from_secs(3);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn acknowledged_writes_survive_any_two_replicas_killed_wiped_or_rolled_back() {
    let mut judges = Judges::start().await;
    let traffic = Traffic::start(&judges).await;
    judges.back_up(&ALL).await;
    traffic.settles().await;
    for disk in [Disk::Intact, Disk::Empty, Disk::Old] {
        for first_rank in [0, 1] {
            let victims = &judges.by_rank(ALL).await[first_rank..][..2];
            judges.kill(victims);
            // The others carry on without followers; a leader comes back into its own election.
            if first_rank > 0 {
                traffic.flows().await;
            }
            victims.iter().for_each(|&victim| judges.boot(victim, disk));
            judges.serving(&ALL).await;
            traffic.flows().await;
        }
    }
    traffic.audit(&mut judges, &ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn acknowledged_writes_survive_all_five_killed_at_once_even_if_two_disks_are_lost() {
    let mut judges = Judges::start().await;
    let traffic = Traffic::start(&judges).await;
    judges.back_up(&ALL).await;
    traffic.settles().await;
    for lost in [[Disk::Intact; 2], [Disk::Empty, Disk::Old], [Disk::Old, Disk::Empty]] {
        let ranks = judges.by_rank(ALL).await;
        judges.kill(&ALL);
        let disks = lost.into_iter().chain([Disk::Intact; 3]);
        ranks.into_iter().zip(disks).for_each(|(replica, disk)| judges.boot(replica, disk));
        judges.serving(&ALL).await;
        traffic.flows().await;
    }
    traffic.audit(&mut judges, &ALL).await;
}

/// First one of the two disks that are left is behind. Then that one alone is left.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_three_or_four_disks_lost_all_that_a_surviving_one_was_sent_stays() {
    let mut judges = Judges::start().await;
    let traffic = Traffic::start(&judges).await;
    let [alive @ .., laggard] = judges.by_rank(ALL).await;
    judges.kill(&[laggard]);
    let parties = traffic.parties.clone();
    traffic.audit(&mut judges, &alive).await;
    let answers = parties.history().answers.clone();

    for survivors in [&[alive[1], laggard][..], &[laggard]] {
        // To answer a read, it must have all that was acknowledged.
        judges.serving(&survivors[..1]).await;
        judges.kill(&ALL);
        for replica in ALL {
            let survives = survivors.contains(&replica);
            judges.boot(replica, if survives { Disk::Intact } else { Disk::Empty });
        }
        for replica in ALL {
            let advice = async || {
                let status = judges.status(replica)?;
                status["waiting_because"].as_str()?.contains("operator salvage").then_some(())
            };
            until("a replica to say that the judge needs the operator", advice).await;
        }
        assert!(judges.operate(&["salvage"]).unwrap_err().contains("would be undone"));
        let epoch = judges.operate(&["salvage", "--accept-loss"]).unwrap()["epoch"].as_u64();
        judges.serving(&ALL).await;
        let term = judges.status(laggard).unwrap()["term"].as_u64().unwrap();
        assert_eq!(Some(term / TERMS_PER_EPOCH), epoch);
        assert!(judges.operate(&["salvage", "--accept-loss"]).unwrap_err().contains("needs no"));
        let client = Client::connect(&judges.cluster());
        for told in answers.values() {
            let view = patiently("a read", client.answer(AnswerRef::Id(told.receipt.id))).await;
            parties.history().record_read(told, view.as_ref());
        }
        assert_eq!(parties.history().violations, Vec::<String>::new());
        judges.operate(&["hashes"]).unwrap();
    }
}

/// The other two were down, so nothing that is left has heard of the writes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_old_copies_of_directories_wait_for_the_operator_and_cannot_be_vouched_for() {
    let mut judges = Judges::start().await;
    if !judges.layout.dir().metadata().unwrap().created().is_ok_and(|it| it > std::time::UNIX_EPOCH)
    {
        return eprintln!("this file system keeps no time of birth, so a copy cannot be told");
    }
    let traffic = Traffic::start(&judges).await;
    let [holders @ .., a, b] = judges.by_rank(ALL).await;
    judges.back_up(&holders).await;
    judges.kill(&[a, b]);
    traffic.flows().await;
    drop(traffic);
    judges.kill(&holders);
    holders.into_iter().for_each(|replica| judges.boot(replica, Disk::Copied));
    [a, b].into_iter().for_each(|replica| judges.boot(replica, Disk::Intact));
    for replica in ALL {
        let advice = async || {
            let status = judges.status(replica)?;
            let why = status["waiting_because"].as_str().expect("undone in the same epoch");
            why.contains("operator salvage").then_some(())
        };
        until("a replica to say that the judge needs the operator", advice).await;
    }
    assert!(judges.operate(&["vouch", &holders[0].to_string()]).unwrap_err().contains("a copy"));
    judges.operate(&["salvage", "--accept-loss"]).unwrap();
    judges.serving(&ALL).await;
    assert!(judges.status(a).unwrap()["term"].as_u64() >= Some(TERMS_PER_EPOCH));
    judges.operate(&["hashes"]).unwrap();
}

/// Writes are acknowledged by three replicas alone. Two of those then lose their disks, and the
/// third falls silent. The four that are left would be a majority, and none of them has the writes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_with_an_empty_or_old_disk_neither_votes_nor_answers_before_it_has_caught_up() {
    let mut judges = Judges::start().await;
    let traffic = Traffic::start(&judges).await;
    judges.back_up(&ALL).await;
    let [leader, follower, holder, laggards @ ..] = judges.by_rank(ALL).await;
    judges.pause(&laggards);
    // What is sent to a paused process waits in its socket, until the leader hangs up.
    tokio::time::sleep(Duration::from_secs(5)).await;
    traffic.flows().await;

    judges.pause(&[holder]);
    judges.kill(&[leader, follower]);
    judges.boot(leader, Disk::Old);
    judges.boot(follower, Disk::Empty);
    judges.resume(&laggards);
    traffic.is_held_for(ELECTIONS).await;
    let newest = traffic.newest();
    for replica in [leader, follower] {
        judges.stuck(replica).await;
    }
    for replica in [leader, follower].into_iter().chain(laggards) {
        assert_ne!(judges.status(replica).unwrap()["role"], "leader");
        assert_eq!(judges.code(replica, &format!("/v1/answers/{newest}")), Some(503));
        assert_eq!(judges.code(replica, "/readyz"), Some(503));
    }

    judges.resume(&[holder]);
    traffic.audit(&mut judges, &ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_too_far_behind_for_the_log_catch_up_by_snapshot_and_then_hold_the_only_copies() {
    let mut judges = Judges::start_with(short_log).await;
    let traffic = Traffic::start(&judges).await;
    let [a, b, keeper, empty, old] = judges.by_rank(ALL).await;
    judges.back_up(&[old]).await;
    judges.kill(&[empty, old]);
    judges.purges_its_log(keeper).await;

    judges.boot(empty, Disk::Empty);
    judges.boot(old, Disk::Old);
    judges.serving(&ALL).await;
    for replica in [empty, old] {
        assert_ne!(judges.status(replica).unwrap()["snapshots_installed"], 0);
    }
    // A disk counts as lost until it has refilled, and the judge bears the loss of only two.
    judges.operate(&["wait"]).unwrap();
    judges.kill(&[a, b]);
    traffic.flows().await;
    judges.kill(&ALL);
    for replica in [a, b] {
        judges.boot(replica, Disk::Empty);
    }
    for replica in [keeper, empty, old] {
        judges.boot(replica, Disk::Intact);
    }
    traffic.audit(&mut judges, &ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_laggards_and_two_empty_disks_get_the_state_from_its_one_holder() {
    let mut judges = Judges::start_with(short_log).await;
    let traffic = Traffic::start(&judges).await;
    let [lost, also_lost, holder, laggards @ ..] = judges.by_rank(ALL).await;
    judges.kill(&laggards);
    judges.purges_its_log(holder).await;
    judges.kill(&[lost, also_lost, holder]);

    [lost, also_lost].into_iter().for_each(|replica| judges.boot(replica, Disk::Empty));
    [holder, laggards[0], laggards[1]].into_iter().for_each(|it| judges.boot(it, Disk::Intact));
    judges.serving(&ALL).await;
    for replica in laggards {
        assert_ne!(judges.status(replica).unwrap()["snapshots_installed"], 0);
    }
    traffic.audit(&mut judges, &ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_one_replica_lost_for_good_any_other_can_still_restart_on_any_disk() {
    let mut judges = Judges::start().await;
    let traffic = Traffic::start(&judges).await;
    let [lost, alive @ ..] = judges.by_rank(ALL).await;
    judges.back_up(&alive).await;
    judges.kill(&[lost]);
    for (rank, disk) in [(1, Disk::Intact), (0, Disk::Intact), (1, Disk::Empty), (0, Disk::Old)] {
        let victim = judges.by_rank(alive).await[rank];
        judges.boot(victim, disk);
        judges.serving(&alive).await;
        traffic.flows().await;
    }
    traffic.audit(&mut judges, &alive).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "keeps every core busy for a minute"]
async fn replicas_rejoin_in_a_flood_by_barrier_by_snapshot_and_after_a_power_cut() {
    let mut judges = Judges::start_with(|_, node| node.flag("log-retention-mib", 16)).await;
    let mut traffic = Traffic::start(&judges).await;
    judges.back_up(&ALL).await;
    traffic.flood();
    let [alive @ .., lost] = judges.by_rank(ALL).await;
    judges.kill(&[lost]);
    for (rank, disk) in [(1, Disk::Intact), (0, Disk::Old), (1, Disk::Empty), (0, Disk::Empty)] {
        traffic.flows_for(20_000).await;
        let victim = judges.by_rank(alive).await[rank];
        let start = Instant::now();
        judges.boot(victim, disk);
        judges.serving(&alive).await;
        println!("{disk:?}: rejoined in {:.2?}, at {} claims", start.elapsed(), traffic.receipts());
    }
    judges.kill(&ALL);
    ALL.into_iter().for_each(|replica| judges.boot(replica, Disk::Intact));
    traffic.audit(&mut judges, &ALL).await;
}
