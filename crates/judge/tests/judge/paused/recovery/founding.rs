//! Only the operator founds a judge, and only once.

use super::*;

async fn five_empty_disks() -> (Hosts, [usize; 5]) {
    let mut hosts = Hosts::default();
    let all = [0, 1, 2, 3, 4];
    for id in all {
        hosts.start(id, Start::default()).await;
    }
    hosts.connect(&all);
    (hosts, all)
}

async fn wipe_all(hosts: &mut Hosts, all: &mut [usize; 5]) {
    for process in &mut *all {
        *process = hosts.wipe(*process).await;
    }
    hosts.connect(all);
}

#[tokio::test(start_paused = true)]
async fn five_empty_disks_wait_for_the_operator_and_say_so() {
    let (hosts, all) = five_empty_disks().await;
    hosts.assert_silent(&all).await;
    for process in all {
        assert!(hosts.obstacle(process).contains("all five data directories are empty"));
    }
    hosts.operator().begin_if_due(random_history_id()).await.unwrap().unwrap();
    hosts.assert_balance(&all, 0).await;
}

#[tokio::test(start_paused = true)]
async fn no_command_and_no_old_order_founds_a_judge_whose_disks_have_all_been_emptied() {
    let (mut hosts, mut all) = Hosts::founded().await;
    let order = hosts.peers(0).report(0).await.unwrap().history.unwrap();
    let disks = all.map(|it| (hosts[it].id as usize, hosts.kill(it)));
    wipe_all(&mut hosts, &mut all).await;
    sleep(SECOND).await;

    // The second is what the operator keeps if it was killed before the replicas had answered.
    let record = *hosts.record.lock();
    for pending in [None, Some(order)] {
        *hosts.record.lock() = OperatorRecord { pending, ..record };
        let operator = hosts.operator();
        let id = random_history_id();
        assert!(matches!(operator.begin_if_due(id).await, Err(OperatorError::Refused(_))));
        assert!(matches!(operator.found(id).await, Err(OperatorError::Refused(_))));
        assert!(matches!(operator.salvage(id, true).await, Err(OperatorError::Refused(_))));
    }
    let signed = identity(0).sign(genesis().cluster, order);
    for id in 0..5 {
        assert!(hosts.operator().peers.begin_history(id, &signed).await.is_err());
        assert!(hosts.operator().vouch(id, true).await.is_err());
    }
    hosts.assert_silent(&all).await;

    for (process, (id, disk)) in all.iter_mut().zip(disks) {
        hosts.kill(*process);
        *process = hosts.start(id, disk).await;
    }
    hosts.connect(&all);
    hosts.assert_balance(&all, 100).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_the_operators_directory_founds_a_judge_only_when_told_to() {
    let (hosts, all) = five_empty_disks().await;
    hosts.record.lock().founding = FoundingState::Unknown;
    let refusal = hosts.operator().begin_if_due(random_history_id()).await.unwrap_err();
    assert!(refusal.to_string().contains("operator found"), "{refusal}");
    hosts.assert_silent(&all[..1]).await;
    hosts.operator().found(random_history_id()).await.unwrap();
    hosts.assert_balance(&all, 0).await;
}

#[tokio::test(start_paused = true)]
async fn only_the_operators_signature_founds_a_judge() {
    let (hosts, all) = five_empty_disks().await;
    let peers = hosts.operator().peers;
    let reports = futures::future::try_join_all((0..5).map(|id| peers.report(id))).await.unwrap();
    let order = HistoryStart::after(&reports, random_history_id(), 0);
    let by_replica = replica_identity(0).sign(genesis().cluster, order);
    let mut forged = by_replica.clone();
    forged.signer = identity(0).key();
    let for_other_cluster = identity(0).sign(tollgate_protocol::ClusterId([2; 32]), order);
    for order in [by_replica, forged, for_other_cluster] {
        for id in 0..5 {
            assert!(peers.begin_history(id, &order).await.is_err());
        }
    }
    hosts.assert_silent(&all[..1]).await;
}

/// An old copy of the operator's directory was told to found a judge, and the first judge's disks come back.
#[tokio::test(start_paused = true)]
async fn disks_of_two_foundings_do_not_go_on_together() {
    let (mut hosts, mut all) = Hosts::founded().await;
    let old_id = hosts[all[0]].id as usize;
    let old_disk = hosts.kill(all[0]);
    wipe_all(&mut hosts, &mut all).await;
    *hosts.record.lock() = OperatorRecord::default();
    hosts.operator().found(random_history_id()).await.unwrap();
    hosts.assert_balance(&all, 0).await;
    sleep(A_WHILE).await;

    hosts.kill(all[0]);
    all[0] = hosts.start(old_id, old_disk).await;
    hosts.connect(&all);
    hosts.assert_silent(&all[..1]).await;
    assert!(hosts.obstacle(all[0]).contains("another history"), "{}", hosts.obstacle(all[0]));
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

/// A known limit. These hosts keep nothing outside their data directories, so nothing is left of the first founding.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a second judge has been founded")]
async fn an_image_of_the_operators_directory_from_before_the_founding_founds_no_second_judge() {
    let (mut hosts, mut all) = Hosts::founded().await;
    wipe_all(&mut hosts, &mut all).await;
    sleep(SECOND).await;
    *hosts.record.lock() = OperatorRecord::NEW;
    let founded = hosts.operator().begin_if_due(random_history_id()).await;
    assert!(!matches!(founded, Ok(Some(_))), "a second judge has been founded");
}
