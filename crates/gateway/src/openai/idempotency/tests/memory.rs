//! Which purchase a request takes up, and for how long that is remembered.

use super::*;

#[test]
fn only_the_same_users_same_request_takes_up_an_unfinished_purchase() {
    let (ann, bob) = (Identity::from_secret([1; 32]), Identity::from_secret([2; 32]));
    let gateway = Idempotency::new([0; 32]);
    let abandoned = choose(&gateway, &ann, b"hi").nonce;
    assert_ne!(choose(&gateway, &bob, b"hi").nonce, abandoned);
    assert_ne!(choose(&gateway, &ann, b"ho").nonce, abandoned);

    let mut retry = choose(&gateway, &ann, b"hi");
    assert_eq!((retry.nonce, retry.is_retry), (abandoned, true));
    retry.finish_for_now(false);
    drop(retry);
    assert_ne!(choose(&gateway, &ann, b"hi").nonce, abandoned);
}

#[test]
fn a_retry_takes_up_what_is_paid_for_then_what_is_under_way_and_then_the_newest() {
    let (ann, gateway) = (Identity::from_secret([1; 32]), Idempotency::new([0; 32]));
    let [older, paid, under_way, newer] = [(); 4].map(|()| choose(&gateway, &ann, b"hi"));
    let best_first = [paid.nonce, under_way.nonce, newer.nonce, older.nonce];
    paid.begin().end(true);
    newer.begin().end(false);
    let _buying = under_way.begin();
    drop([older, paid, under_way, newer]);
    let retries = [(); 4].map(|()| choose(&gateway, &ann, b"hi"));
    assert_eq!(retries.each_ref().map(|it| it.nonce), best_first);
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_retries_asks_about_each_purchase_once() {
    let (ann, gateway) = (Identity::from_secret([1; 32]), Idempotency::new([0; 32]));
    drop([(); 100].map(|()| choose(&gateway, &ann, b"hi")));
    let asked = &Mutex::new(0);
    let is_claimed = |_| async move {
        *asked.lock() += 1;
        sleep(Duration::from_secs(1)).await;
        false
    };
    futures::future::join_all([(); 50].map(|()| survey(&gateway, &ann, b"hi", is_claimed))).await;
    assert_eq!(*asked.lock(), 100);
}

/// A retry is refused while the judge is away, and so takes up neither.
#[tokio::test(start_paused = true)]
async fn purchases_are_remembered_for_as_long_as_their_retries_wait_for_the_judge() {
    let (ann, gateway) = (Identity::from_secret([1; 32]), Idempotency::new([0; 32]));
    tokio::spawn(gateway.keep_time());
    drop([(); 2].map(|()| choose(&gateway, &ann, b"hi")));
    let began_at = Instant::now();
    for _ in 0..20 {
        let asking = survey(&gateway, &ann, b"hi", |_| std::future::pending());
        assert!(asking.await.is_err());
    }
    assert!(began_at.elapsed() >= Duration::from_secs(600));
    sleep(Duration::from_secs(285)).await;
    let retries = [(); 2].map(|()| choose(&gateway, &ann, b"hi"));
    assert!(retries.iter().all(|it| it.is_retry));
}

/// The reads take over ten minutes in all.
#[tokio::test(start_paused = true)]
async fn a_slow_judge_is_asked_about_every_one_of_a_thousand_purchases() {
    let (ann, gateway) = (Identity::from_secret([1; 32]), Idempotency::new([0; 32]));
    tokio::spawn(gateway.keep_time());
    let tickets = Vec::from_iter((0..1000).map(|_| choose(&gateway, &ann, b"hi")));
    let paid = tickets[990].nonce;
    drop(tickets);
    let is_claimed = |nonce| sleep(Duration::from_secs(10)).map(move |()| nonce == paid);
    let another_request = async {
        sleep(Duration::from_secs(600)).await;
        choose(&gateway, &ann, b"ho")
    };
    let asking = survey(&gateway, &ann, b"hi", is_claimed);
    assert!(tokio::join!(asking, another_request).0.is_ok(), "the retry is refused");
    assert_eq!(choose(&gateway, &ann, b"hi").nonce, paid);
}

#[tokio::test(start_paused = true)]
async fn a_purchase_waits_for_five_minutes_in_which_the_gateway_runs() {
    let (ann, gateway) = (Identity::from_secret([1; 32]), Idempotency::new([0; 32]));
    tokio::spawn(gateway.keep_time());
    let abandoned = choose(&gateway, &ann, b"hi").nonce;
    sleep(Duration::from_secs(290)).await;
    // The clock jumps, as it does for a process that is paused.
    tokio::time::advance(Duration::from_secs(3600)).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(choose(&gateway, &ann, b"hi").nonce, abandoned);

    sleep(Duration::from_secs(302)).await;
    assert_ne!(choose(&gateway, &ann, b"hi").nonce, abandoned);
}

#[tokio::test(start_paused = true)]
async fn a_purchase_waits_for_as_long_as_its_users_requests_are_refused_unread() {
    let (ann, bob) = (Identity::from_secret([1; 32]), Identity::from_secret([2; 32]));
    let gateway = Idempotency::new([0; 32]);
    tokio::spawn(gateway.keep_time());
    let [anns, bobs] = [&ann, &bob].map(|user| choose(&gateway, user, b"hi").nonce);
    for _ in 0..3 {
        sleep(Duration::from_secs(200)).await;
        drop(gateway.arrive(&ann, KEY_NAME, &HeaderMap::new()));
        take(&gateway, &bob, b"ho").await.unwrap().finish_for_now(false);
    }
    assert_eq!(choose(&gateway, &ann, b"hi").nonce, anns);
    assert_ne!(choose(&gateway, &bob, b"hi").nonce, bobs);

    sleep(Duration::from_secs(302)).await;
    assert_ne!(choose(&gateway, &ann, b"hi").nonce, anns);
}

/// One has another body, and the other has a key. Each fails before it is matched, as with a 400.
#[tokio::test(start_paused = true)]
async fn a_refused_request_that_cannot_be_its_retry_keeps_no_purchase_waiting() {
    let ann = Identity::from_secret([1; 32]);
    let gateway = Idempotency::new([0; 32]);
    tokio::spawn(gateway.keep_time());
    let abandoned = choose(&gateway, &ann, b"hi").nonce;
    sleep(Duration::from_secs(200)).await;
    gateway.arrive(&ann, KEY_NAME, &HeaderMap::new()).note_body(b"bad").await.unwrap();
    drop(gateway.arrive(&ann, KEY_NAME, &header("idempotency-key", "key")));
    sleep(Duration::from_secs(140)).await;
    assert_ne!(choose(&gateway, &ann, b"hi").nonce, abandoned);
}

/// Ann's retry came in time, and has waited for the disk. Bob's request comes too late.
#[tokio::test(start_paused = true)]
async fn a_purchase_waits_for_a_request_that_came_in_time_however_long_that_is_held_up() {
    let (ann, bob) = (Identity::from_secret([1; 32]), Identity::from_secret([2; 32]));
    let gateway = Idempotency::new([0; 32]);
    tokio::spawn(gateway.keep_time());
    let [anns, bobs] = [&ann, &bob].map(|user| choose(&gateway, user, b"hi").nonce);
    let headers = HeaderMap::new();
    let _retry = gateway.arrive(&ann, KEY_NAME, &headers);
    sleep(Duration::from_secs(315)).await;
    let _late = gateway.arrive(&bob, KEY_NAME, &headers);
    assert_ne!(request(&gateway, &bob, b"hi").await.nonce, bobs);
    sleep(Duration::from_secs(315)).await;
    assert_eq!(request(&gateway, &ann, b"hi").await.nonce, anns);
}

/// The retry is in the socket of the other gateway, which is paused for ten minutes.
#[tokio::test(start_paused = true)]
async fn a_purchase_waits_for_a_peer_that_is_paused() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let [first, other] = [1, 2].map(|seed| beside(cache.path(), seed));
    tokio::spawn(first.keep_time());
    let abandoned = ordered(&first, &ann, b"hi").await.nonce;
    sleep(Duration::from_secs(600)).await;
    drop(request(&first, &ann, b"ho").await);
    // A paused clock waits for the disk's threads.
    sleep(Duration::from_secs(1)).await;
    assert_eq!(request(&other, &ann, b"hi").await.nonce, abandoned);
}

#[tokio::test]
async fn an_idempotency_key_names_one_purchase_across_restarts() {
    let (ann, headers) = (Identity::from_secret([1; 32]), header("idempotency-key", "key"));
    let nonce = async |seed| {
        send(&Idempotency::new([seed; 32]), &ann, &headers, b"hi").await.unwrap().nonce
    };
    assert_eq!(nonce(1).await, nonce(2).await);
}
