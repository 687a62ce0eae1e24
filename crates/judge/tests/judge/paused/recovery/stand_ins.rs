//! A replica has used another disk, its *stand-in*, and its old directory comes back. That must not
//! pass for whole.

use super::*;

/// All five knew of the stand-in, so the two survivors can tell this from a power cut.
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

/// A stand-in must announce itself to three peers. One of those dies at some moment of its slow
/// start.
#[tokio::test(start_paused = true)]
async fn an_old_directory_is_not_whole_though_a_peer_died_as_its_stand_in_started() {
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

/// The third peer that hears of the stand-in is itself on an empty disk, and has no recovery bound.
#[tokio::test(start_paused = true)]
async fn a_stand_in_does_not_count_another_stand_in_among_the_peers_that_know_of_it() {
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

/// The restored disk has moved into the new history, and dies before it has a recovery bound. With a
/// `serial`, its successor comes by `operator replace`, and it comes back with the new cluster file.
#[tokio::test(start_paused = true)]
async fn a_restored_directory_is_not_whole_once_another_has_stood_in_for_it() {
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

/// The replica that took the salvage can call nobody, and so never hears of the stand-in.
#[tokio::test(start_paused = true)]
async fn a_disk_that_a_salvage_named_is_not_whole_once_another_has_stood_in_for_it() {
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
