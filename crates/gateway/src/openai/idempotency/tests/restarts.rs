//! Purchases that pass to the next gateway, or to a peer that shares the cache.

use super::*;

/// A gateway that is told to stop frees its port at once, and then finishes what it has begun.
#[tokio::test]
async fn a_purchase_that_the_last_gateway_finishes_after_the_next_has_started_is_not_taken_up() {
    let (ann, folder) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let [last, next] = [1, 2].map(|seed| Idempotency::new([seed; 32]));
    last.remember_in(folder.path().join("gateway")).unwrap();
    let [mut delivered, cut_short] = [(); 2].map(|()| choose(&last, &ann, b"hi"));
    delivered.save().await.unwrap();
    cut_short.save().await.unwrap();
    next.remember_in(folder.path().join("gateway")).unwrap();
    drop(delivered.finish_for_now(false));
    last.store.log().flush().await.unwrap();
    kill(&last);

    let retry = request(&next, &ann, b"hi").await;
    let another = request(&next, &ann, b"hi").await;
    assert!(!another.is_retry, "two requests were given one answer");
    assert_eq!(retry.nonce, cut_short.nonce);
}

#[tokio::test]
async fn an_unfinished_purchase_outlasts_a_power_cut() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let folder = cache.path().join("gateways/address");
    let [last, next] = [1, 2].map(|seed| Idempotency::new([seed; 32]));
    last.remember_in(folder.clone()).unwrap();
    let cut_short = choose(&last, &ann, b"hi");
    cut_short.save().await.unwrap();
    crate::disk::power::cut(cache.path());
    next.remember_in(folder).unwrap();
    assert_eq!(choose(&next, &ann, b"hi").nonce, cut_short.nonce);
}

#[tokio::test]
async fn after_a_restart_a_purchase_that_was_under_way_goes_before_a_later_one_that_had_failed() {
    let (ann, folder) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let [last, next] = [1, 2].map(|seed| Idempotency::new([seed; 32]));
    last.remember_in(folder.path().join("gateway")).unwrap();
    let [under_way, failed] = [(); 2].map(|()| choose(&last, &ann, b"hi"));
    under_way.save().await.unwrap();
    failed.save().await.unwrap();
    failed.begin().end_unserved().await;
    next.remember_in(folder.path().join("gateway")).unwrap();
    assert_eq!(choose(&next, &ann, b"hi").nonce, under_way.nonce);
}

#[tokio::test]
async fn another_gateway_takes_a_purchase_that_is_under_way_only_once_its_own_has_died() {
    let (ann, bob) = (Identity::from_secret([1; 32]), Identity::from_secret([2; 32]));
    for is_restarted in [false, true] {
        let cache = tempfile::tempdir().unwrap();
        let [first, other] = [1, 2].map(|seed| beside(cache.path(), seed));
        let cut_short = request(&first, &ann, b"hi").await;
        cut_short.save().await.unwrap();
        let second_sample = request(&other, &ann, b"hi").await;
        assert!(!second_sample.is_retry);

        kill(&first);
        let next = is_restarted.then(|| beside(cache.path(), 11));
        assert!(!request(&other, &bob, b"hi").await.is_retry);
        assert!(!request(&other, &ann, b"ho").await.is_retry);
        let retry = request(&other, &ann, b"hi").await;
        assert_eq!((retry.nonce, retry.is_retry), (cut_short.nonce, true));
        let next = next.unwrap_or_else(|| beside(cache.path(), 11));
        assert!(!request(&next, &ann, b"hi").await.is_retry, "two requests have one answer");
    }
}

#[tokio::test]
async fn a_purchase_that_a_stopping_gateway_may_yet_finish_goes_to_no_other() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let [last, other] = [1, 2].map(|seed| beside(cache.path(), seed));
    let under_way = request(&last, &ann, b"hi").await;
    under_way.save().await.unwrap();
    last.wind_down();
    let _next = beside(cache.path(), 11);
    assert!(!request(&other, &ann, b"hi").await.is_retry);
}

#[tokio::test]
async fn a_retry_takes_up_its_purchase_though_the_cache_was_wiped_under_its_gateway() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let last = beside(cache.path(), 1);
    let cut_short = request(&last, &ann, b"hi").await;
    cut_short.save().await.unwrap();
    kill(&last);
    let next = beside(cache.path(), 11);
    drop(cache);
    assert_eq!(request(&next, &ann, b"hi").await.nonce, cut_short.nonce);
}

/// It went to another gateway, and has come back before this one has noticed that it had gone.
#[tokio::test]
async fn a_purchase_that_is_found_twice_goes_to_one_request() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let last = beside(cache.path(), 1);
    let cut_short = request(&last, &ann, b"hi").await;
    cut_short.save().await.unwrap();
    kill(&last);
    let [next, other] = [11, 2].map(|seed| beside(cache.path(), seed));
    let _elsewhere = request(&other, &ann, b"hi").await;
    kill(&other);
    survey(&next, &ann, b"hi", |_| async { false }).await.unwrap();
    assert_eq!(next.unfinished(), 1);
    let retry = request(&next, &ann, b"hi").await;
    assert_eq!(retry.nonce, cut_short.nonce);
    assert!(!request(&next, &ann, b"hi").await.is_retry, "two requests have one answer");
}

#[tokio::test]
async fn a_peer_takes_up_a_purchase_that_failed_89_minutes_ago() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let [first, other] = [1, 2].map(|seed| beside(cache.path(), seed));
    let failed = ordered(&first, &ann, b"hi").await;
    failed.begin().end_unserved().await;
    let file = disk::open(&failed.path().unwrap()).unwrap();
    let dated = file.metadata().unwrap().modified().unwrap();
    file.set_modified(dated - Duration::from_secs(89 * 60)).unwrap();
    failed.leave();
    assert_eq!(request(&other, &ann, b"hi").await.nonce, failed.nonce, "it has paid again");
}

/// A known limit. The kill comes between the response's last write and the removal of its file.
#[tokio::test]
#[should_panic(expected = "one answer has gone to two requests")]
async fn a_new_request_gets_a_new_answer_though_its_gateway_was_killed_as_the_last_went_out() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let first = beside(cache.path(), 1);
    let mut delivered = ordered(&first, &ann, b"hi").await;
    let _in_doubt = delivered.finish_for_now(true);
    kill(&first);
    let next = request(&beside(cache.path(), 11), &ann, b"hi").await;
    assert_ne!(next.nonce, delivered.nonce, "one answer has gone to two requests");
}

#[tokio::test(start_paused = true)]
async fn a_retry_that_a_stopping_gateway_refuses_leaves_its_purchase_for_the_next() {
    let ann = Identity::from_secret([1; 32]);
    for begun_at in [1, 2] {
        let cache = tempfile::tempdir().unwrap();
        let first = beside(cache.path(), begun_at);
        let cut_short = ordered(&first, &ann, b"hi").await;
        kill(&first);
        let last = beside(cache.path(), 11);
        last.wind_down();
        let next = beside(cache.path(), 21);
        drop(ordered(&last, &ann, b"hi").await);
        assert_eq!(request(&next, &ann, b"hi").await.nonce, cut_short.nonce);
    }
}

#[tokio::test]
async fn a_purchase_that_is_given_up_at_a_stopping_gateway_is_free_at_once() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let [last, other] = [1, 2].map(|seed| beside(cache.path(), seed));
    let abandoned = ordered(&last, &ann, b"hi").await;
    let nonce = abandoned.nonce;
    last.wind_down();
    drop(abandoned);
    assert_eq!(request(&other, &ann, b"hi").await.nonce, nonce);
}

/// The order of a purchase that has failed stands, and may be claimed yet.
#[tokio::test]
async fn a_try_that_ordered_nothing_hides_no_purchase_at_another_gateway() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let [first, other] = [1, 2].map(|seed| beside(cache.path(), seed));
    drop(request(&first, &ann, b"hi").await);
    let failed = ordered(&other, &ann, b"hi").await;
    failed.begin().end_unserved().await;
    kill(&other);
    assert_eq!(request(&first, &ann, b"hi").await.nonce, failed.nonce);
}

#[tokio::test]
async fn a_retry_takes_up_the_purchase_that_is_paid_for_at_whichever_gateway() {
    let ann = Identity::from_secret([1; 32]);
    for paid in 0..3 {
        let cache = tempfile::tempdir().unwrap();
        let gateways = [1, 2, 3].map(|seed| beside(cache.path(), seed));
        let mut tickets = vec![];
        for gateway in &gateways {
            tickets.push(ordered(gateway, &ann, b"hi").await);
        }
        let paid = tickets[paid].nonce;
        drop(tickets);
        let is_claimed = |nonce| std::future::ready(nonce == paid);
        survey(&gateways[0], &ann, b"hi", is_claimed).await.unwrap();
        assert_eq!(take(&gateways[0], &ann, b"hi").await.unwrap().nonce, paid);
    }
}

/// Each body has two purchases, so both gateways look at each.
#[tokio::test(flavor = "multi_thread")]
async fn two_gateways_take_up_all_the_purchases_of_a_third_that_has_died() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let gateways = Arc::new([1, 2, 3].map(|seed| beside(cache.path(), seed)));
    let mut cut_short = vec![];
    for no in 0..60 {
        cut_short.push(ordered(&gateways[2], &ann, &[no / 2]).await);
    }
    kill(&gateways[2]);
    let retry = |no: u8| {
        let (ann, gateways) = (ann.clone(), gateways.clone());
        async move { request(&gateways[usize::from(no % 2)], &ann, &[no / 2]).await }
    };
    let retries = tokio::task::JoinSet::from_iter((0..60).map(retry)).join_all().await;
    let nonces = |tickets: &[Ticket]| BTreeSet::from_iter(tickets.iter().map(|it| it.nonce));
    assert!(nonces(&retries) == nonces(&cut_short), "a retry has paid again");
}

/// The last gateway learns the fate of its response a second after the next request has come.
#[tokio::test(start_paused = true)]
async fn the_next_gateway_gives_out_the_last_ones_answer_only_if_its_response_was_lost() {
    let ann = Identity::from_secret([1; 32]);
    for is_lost in [false, true] {
        let cache = tempfile::tempdir().unwrap();
        let last = beside(cache.path(), 1);
        let mut sent = ordered(&last, &ann, b"hi").await;
        last.wind_down();
        let next = beside(cache.path(), 11);
        let reopen = sent.finish_for_now(true).unwrap();
        let learn = async {
            sleep(Duration::from_secs(1)).await;
            if is_lost { reopen(None) } else { drop(reopen) }
        };
        let (ticket, ()) = tokio::join!(request(&next, &ann, b"hi"), learn);
        assert_eq!(ticket.nonce == sent.nonce, is_lost);
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_gateway_takes_up_a_purchase_only_once_the_last_has_let_go_of_it() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let last = beside(cache.path(), 1);
    let under_way = ordered(&last, &ann, b"hi").await;
    last.wind_down();
    let next = beside(cache.path(), 11);
    let too_soon = try_request(&next, &ann, b"hi").await;
    assert!(too_soon.is_err_and(|it| it.status == 503), "it is shared, or bought again");
    let nonce = under_way.nonce;
    drop(under_way);
    assert_eq!(request(&next, &ann, b"hi").await.nonce, nonce);
}

/// A gateway of an early release locks no purchase, and renames those that no request has.
#[tokio::test]
async fn an_early_releases_purchases_are_taken_up_only_by_the_next_gateway_in_its_folder() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let folder = cache.path().join("127.0.0.1:1");
    let path = |byte| files::path(&folder, &key(&ann, byte));
    disk::make_folder(&folder).unwrap();
    disk::open(&path(1)).unwrap();
    disk::open(&path(2).with_extension("free")).unwrap();
    assert!(!request(&beside(cache.path(), 2), &ann, b"hi").await.is_retry);
    let next = beside(cache.path(), 11);
    let retries = [request(&next, &ann, b"hi").await, request(&next, &ann, b"hi").await];
    assert!(retries.iter().all(|it| it.is_retry));
}

#[tokio::test]
async fn no_peer_takes_a_purchase_from_a_gateway_of_an_early_release_that_is_stopping() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let folder = cache.path().join("127.0.0.1:1");
    disk::make_folder(&folder).unwrap();
    disk::open(&files::path(&folder, &key(&ann, 1))).unwrap();
    let last = disk::open(&folder.with_added_extension("lock")).unwrap();
    last.lock_shared().unwrap();
    let [_next, other] = [11, 2].map(|seed| beside(cache.path(), seed));
    assert!(!request(&other, &ann, b"hi").await.is_retry, "two requests have one answer");
    last.unlock().unwrap();
    let deadline = Instant::now() + Duration::from_secs(120);
    while !request(&other, &ann, b"hi").await.is_retry {
        assert!(Instant::now() < deadline, "the folder is never shared");
        sleep(HAND_OVER_POLL).await;
    }
}

#[tokio::test]
async fn a_gateway_that_is_out_of_files_neither_takes_up_a_purchase_nor_buys_another() {
    if !few_files::is_limited() {
        return;
    }
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let [first, other] = [1, 2].map(|seed| beside(cache.path(), seed));
    drop(ordered(&first, &ann, b"taken").await);
    let _taken = ordered(&other, &ann, b"taken").await;
    let seen = ordered(&other, &ann, b"seen").await.nonce;
    survey(&first, &ann, b"seen", |_| async { false }).await.unwrap();
    let unseen = ordered(&other, &ann, b"unseen").await.nonce;
    // A gateway needs a file for a new purchase only if its log is not open yet.
    let unsaved = request(&beside(cache.path(), 3), &ann, b"new").await;
    let logged = request(&first, &ann, b"logged").await;
    // No file may be closed from here on.
    for gateway in [&first, &other] {
        while !gateway.store.log().logs().files().unwrap().is_empty() {
            sleep(HAND_OVER_POLL).await;
        }
    }

    let files = few_files::use_up();
    let refusals = [
        take(&first, &ann, b"taken").await.is_err(),
        take(&first, &ann, b"seen").await.is_err(),
        try_request(&first, &ann, b"unseen").await.is_err(),
        unsaved.save().await.is_err(),
    ];
    let is_logged = logged.save().await.is_ok();
    drop(files);
    assert_eq!(refusals, [true; 4]);
    assert!(!request(&first, &ann, b"taken").await.is_retry, "two requests have one answer");
    assert_eq!(request(&first, &ann, b"seen").await.nonce, seen);
    assert_eq!(request(&first, &ann, b"unseen").await.nonce, unseen);

    kill(&first);
    let retry = request(&beside(cache.path(), 11), &ann, b"logged").await;
    assert!(!is_logged || retry.nonce == logged.nonce, "it would buy what it has not saved");
}

/// The retry is sent at once, and waits in the port's backlog for ten minutes.
#[tokio::test(start_paused = true)]
async fn a_purchase_waits_for_a_retry_that_its_gateway_has_no_file_to_accept() {
    if !few_files::is_limited() {
        return;
    }
    let (ann, gateway) = (Identity::from_secret([1; 32]), Idempotency::new([0; 32]));
    tokio::spawn(gateway.keep_time());
    let abandoned = choose(&gateway, &ann, b"hi").nonce;
    let socket = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _retry = std::net::TcpStream::connect(socket.local_addr().unwrap()).unwrap();
    let mut port = tollgate_listener::Listener::for_few(socket).incoming().boxed();

    let files = few_files::use_up();
    assert!(timeout(Duration::from_secs(600), port.next()).await.is_err());
    drop(files);
    tokio::time::resume();
    let _accepted = port.next().await;
    assert_eq!(request(&gateway, &ann, b"hi").await.nonce, abandoned, "it has paid again");
}

/// The clock of files cannot be hurried, so the file is dated as it would be after such a try.
#[tokio::test(start_paused = true)]
async fn a_peer_takes_up_a_purchase_however_long_its_try_has_taken() {
    let ann = Identity::from_secret([1; 32]);
    for is_killed in [false, true] {
        let cache = tempfile::tempdir().unwrap();
        let [first, other] = [1, 2].map(|seed| beside(cache.path(), seed));
        tokio::spawn(first.keep_time());
        let under_way = ordered(&first, &ann, b"hi").await;
        for _ in 0..2 {
            let began_at = std::time::SystemTime::now() - 2 * TAKEN_WITHIN;
            let log = first.store.log().logs().segments().remove(0);
            for copy in [log.with_extension("twin"), log] {
                disk::open(&copy).unwrap().set_modified(began_at).unwrap();
            }
            // A paused clock waits for the disk's threads.
            sleep(Duration::from_secs(120)).await;
        }
        if is_killed {
            kill(&first);
        } else {
            under_way.leave();
        }
        let retry = request(&other, &ann, b"hi").await;
        assert_eq!(retry.nonce, under_way.nonce, "it has paid again");
    }
}

/// A folder stands for a file on a read-only disk, since not even root can write it or unlink it.
#[tokio::test(start_paused = true)]
async fn a_purchase_whose_file_cannot_be_moved_or_removed_is_taken_up_once() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let [_first, second, third] = [1, 2, 3].map(|seed| beside(cache.path(), seed));
    let record = key(&ann, 1);
    disk::make_folder(&files::path(&cache.path().join("127.0.0.1:1"), &record)).unwrap();
    std::fs::remove_dir(cache.path().join("127.0.0.1:2")).unwrap();
    let mut retry = request(&second, &ann, b"hi").await;
    assert_eq!(retry.nonce, [1; 16], "the retry has paid again");
    drop(retry.finish_for_now(false));
    sleep(Duration::from_secs(5)).await;
    assert!(!request(&third, &ann, b"hi").await.is_retry, "two requests have one answer");
}

/// Requests with one body come to three gateways, and most fail or are given up at some step.
#[tokio::test(flavor = "multi_thread")]
async fn gateways_that_share_a_cache_never_give_two_requests_one_purchase() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let gateways = Arc::new([1, 2, 3].map(|seed| beside(cache.path(), seed)));
    let held_or_delivered = Arc::new(Mutex::new(std::collections::BTreeSet::new()));
    let client = |no: usize| {
        let (ann, gateways, used) = (ann.clone(), gateways.clone(), held_or_delivered.clone());
        async move {
            for step in no..no + 40 {
                let gateway = &gateways[step % 3];
                drop(take(gateway, &ann, b"hi").now_or_never());
                drop(try_request(gateway, &ann, b"hi").now_or_never());
                let mut ticket = request(gateway, &ann, b"hi").await;
                assert!(used.lock().insert(ticket.nonce), "two requests have one answer");
                match step % 4 {
                    0 => drop(ticket.save().now_or_never()),
                    _ => ticket.save().await.unwrap(),
                }
                match step % 5 {
                    0 => drop(ticket.finish_for_now(step % 2 == 0)),
                    _ => drop(used.lock().remove(&ticket.nonce)),
                }
            }
        }
    };
    tokio::task::JoinSet::from_iter((0..8).map(client)).join_all().await;
}

#[tokio::test]
async fn purchases_make_no_files_and_only_the_unfinished_one_outlasts_a_power_cut() {
    let ann = Identity::from_secret([1; 32]);
    let cache = tempfile::tempdir().unwrap();
    let last = beside(cache.path(), 1);
    drop(ordered(&last, &ann, b"old").await.finish_for_now(false));
    let cut_short = ordered(&last, &ann, b"new").await;
    assert_eq!(cache.path().join("127.0.0.1:1").read_dir().unwrap().count(), 0);
    crate::disk::power::cut(cache.path());
    kill(&last);
    let next = beside(cache.path(), 11);
    assert_eq!(request(&next, &ann, b"new").await.nonce, cut_short.nonce);
    assert!(!request(&next, &ann, b"old").await.is_retry);
}

/// A paused clock moves only once the retry has looked at the disk.
#[tokio::test(start_paused = true)]
async fn a_retry_at_a_peer_waits_for_a_gateway_that_has_yet_to_see_its_client_leave() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let [first, second] = [1, 2].map(|seed| beside(cache.path(), seed));
    // It is in the first gateway's log, and then in a file of the second's.
    let mut held = ordered(&first, &ann, b"hi").await;
    for peer in [&second, &first] {
        let leave = sleep(Duration::from_millis(50)).map(|()| held.leave());
        let (retry, ()) = tokio::join!(ordered(peer, &ann, b"hi"), leave);
        assert_eq!(retry.nonce, held.nonce, "it has paid again");
        held = retry;
    }
    assert!(!request(&second, &ann, b"hi").await.is_retry, "two requests have one answer");
}

/// Removes every file under `path`, and every folder too unless it `spares_folders`.
fn clean(path: &std::path::Path, spares_folders: bool) {
    match (path.is_dir(), spares_folders) {
        (false, _) => std::fs::remove_file(path).unwrap(),
        (true, false) => std::fs::remove_dir_all(path).unwrap(),
        (true, true) => path.read_dir().unwrap().for_each(|it| clean(&it.unwrap().path(), true)),
    }
}

/// A gateway whose folder has a purchase for "hi" from its predecessor.
fn with_an_unfinished_purchase(cache: &std::path::Path, user: &Identity) -> Idempotency {
    let folder = cache.join("127.0.0.1:1");
    disk::make_folder(&folder).unwrap();
    disk::open(&files::path(&folder, &key(user, 7))).unwrap();
    beside(cache, 1)
}

#[tokio::test]
async fn an_unfinished_purchase_outlasts_a_cleaner_that_spares_folders() {
    for is_restored in [false, true] {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let gateway = with_an_unfinished_purchase(cache.path(), &ann);
        clean(cache.path(), true);
        if is_restored {
            gateway.store.restore_folder().unwrap();
        }
        assert_eq!(request(&gateway, &ann, b"hi").await.nonce, [7; 16]);
    }
}

async fn assert_a_purchase_outlasts_a_slow_cleaner(has_peer: bool) {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let gateway = with_an_unfinished_purchase(cache.path(), &ann);
    let _peer = has_peer.then(|| beside(cache.path(), 2));
    std::fs::remove_file(files::path(&cache.path().join("127.0.0.1:1"), &key(&ann, 7))).unwrap();
    gateway.store.restore_folder().unwrap();
    clean(cache.path(), true);
    gateway.store.restore_folder().unwrap();
    assert_eq!(request(&gateway, &ann, b"hi").await.nonce, [7; 16], "its retry pays again");
}

#[tokio::test]
async fn a_lone_gateways_purchase_outlasts_a_cleaner_that_reaches_the_mark_later() {
    assert_a_purchase_outlasts_a_slow_cleaner(false).await;
}

/// Known issue B277. A file that a peer has taken is missing in the same way.
#[tokio::test]
#[should_panic(expected = "its retry pays again")]
async fn beside_a_peer_a_purchase_outlasts_a_cleaner_that_reaches_the_mark_later() {
    assert_a_purchase_outlasts_a_slow_cleaner(true).await;
}

#[tokio::test]
async fn purchases_under_way_outlast_a_cleaner_and_then_a_kill() {
    for spares_folders in [false, true] {
        let (ann, home) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let cache = home.path().join("gateways");
        let last = with_an_unfinished_purchase(&cache, &ann);
        let resumed = ordered(&last, &ann, b"hi").await;
        let new = ordered(&last, &ann, b"new").await;
        clean(&cache, spares_folders);
        last.store.restore_folder().unwrap();
        assert!(!request(&beside(&cache, 2), &ann, b"new").await.is_retry, "it is still held");

        kill(&last);
        let next = beside(&cache, 11);
        assert_eq!(request(&next, &ann, b"hi").await.nonce, resumed.nonce);
        assert_eq!(request(&next, &ann, b"new").await.nonce, new.nonce);
    }
}

#[tokio::test]
async fn a_purchase_that_a_peer_has_delivered_does_not_come_back_after_a_cleaner() {
    for (is_restored, is_at_peer) in [(false, false), (true, false), (true, true)] {
        let (ann, home) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let cache = home.path().join("gateways");
        let first = with_an_unfinished_purchase(&cache, &ann);
        let peer = beside(&cache, 2);
        let mut retry = request(&peer, &ann, b"hi").await;
        assert!(retry.is_retry);
        drop(retry.finish_for_now(false));
        first.store.restore_folder().unwrap();

        std::fs::rename(&cache, home.path().join("removed")).unwrap();
        if is_restored {
            first.store.restore_folder().unwrap();
        }
        let again = request(if is_at_peer { &peer } else { &first }, &ann, b"hi").await;
        assert!(!again.is_retry, "two requests were given one answer");
    }
}

#[tokio::test]
#[should_panic(expected = "two requests were given one answer")]
async fn a_purchase_that_a_peer_takes_just_before_a_cleaner_comes_does_not_come_back() {
    let (ann, home) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let cache = home.path().join("gateways");
    let first = with_an_unfinished_purchase(&cache, &ann);
    drop(request(&beside(&cache, 2), &ann, b"hi").await.finish_for_now(false));
    std::fs::rename(&cache, home.path().join("removed")).unwrap();
    assert!(!request(&first, &ann, b"hi").await.is_retry, "two requests were given one answer");
}
