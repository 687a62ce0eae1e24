//! Retries of clients that count them, across gateways.

use super::*;

async fn sdk_try(gateway: &Idempotency, user: &Identity, count: u32) -> Ticket {
    let headers = header(RETRY_COUNT, &count.to_string());
    let ticket = send(gateway, user, &headers, b"hi").await.unwrap();
    ticket.save().await.unwrap();
    ticket
}

async fn deliver(mut ticket: Ticket) -> Nonce {
    let path = ticket.path();
    drop(ticket.finish_for_now(false));
    while path.as_ref().is_some_and(|path| path.exists()) {
        sleep(HAND_OVER_POLL).await;
    }
    ticket.nonce
}

#[tokio::test]
async fn a_lost_response_is_repeated_by_the_next_gateway_and_by_a_peer() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let [first, peer] = [1, 2].map(|seed| beside(cache.path(), seed));
    let lost = deliver(sdk_try(&first, &ann, 0).await).await;
    let next = beside(cache.path(), 11);
    assert_eq!(deliver(sdk_try(&next, &ann, 1).await).await, lost);
    assert_eq!(deliver(sdk_try(&peer, &ann, 2).await).await, lost);
    assert_ne!(deliver(sdk_try(&peer, &ann, 0).await).await, lost);
}

#[tokio::test]
async fn peers_know_one_anothers_purchases_again_after_their_cache_is_cleaned() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let shared = cache.path().join("gateways");
    let [first, peer] = [1, 2].map(|seed| beside(&shared, seed));
    let headers = header(RETRY_COUNT, "0");
    let earlier = send(&first, &ann, &headers, b"earlier").await.unwrap();
    earlier.save().await.unwrap();
    std::fs::remove_dir_all(&shared).unwrap();
    first.store.restore_folder().unwrap();

    let lost = deliver(sdk_try(&first, &ann, 0).await).await;
    assert_eq!(sdk_try(&peer, &ann, 1).await.nonce, lost);
    let left = ordered(&first, &ann, b"left").await.nonce;
    assert_eq!(request(&peer, &ann, b"left").await.nonce, left);
}

#[tokio::test]
async fn a_call_outlasts_a_power_cut() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let mut ticket = sdk_try(&beside(cache.path(), 1), &ann, 0).await;
    drop(ticket.finish_for_now(false));
    crate::disk::power::cut(&cache.path().join("calls"));
    let mut calls = Vec::new();
    let mut reader = super::super::call_log::CallWriter::new(cache.path().join("calls")).reader();
    reader.read(|call, _| calls.push(call));
    assert!(!calls.is_empty(), "its retry would be taken for an earlier call's");
}

#[tokio::test]
async fn a_purchase_that_a_peer_has_repeated_goes_to_no_other_request() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let [first, peer] = [1, 2].map(|seed| beside(cache.path(), seed));
    let still_connected = sdk_try(&first, &ann, 0).await;
    assert_eq!(deliver(sdk_try(&peer, &ann, 1).await).await, still_connected.nonce);
    drop(still_connected);
    for gateway in [&peer, &first] {
        assert!(!request(gateway, &ann, b"hi").await.is_retry, "two calls have one answer");
    }
}

#[tokio::test]
async fn a_try_that_a_peer_refused_is_not_retried_with_another_calls_answer() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let [first, peer] = [1, 2].map(|seed| beside(cache.path(), seed));
    let other = deliver(sdk_try(&first, &ann, 0).await).await;
    peer.arrive(&ann, KEY_NAME, &header(RETRY_COUNT, "0")).note_refusal(b"hi").await;
    peer.store.write_calls().await;
    assert_ne!(sdk_try(&first, &ann, 1).await.nonce, other);
}

#[tokio::test]
async fn a_retry_does_not_wait_for_the_last_gateway_to_let_go_of_its_own_purchase() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let last = beside(cache.path(), 1);
    let stuck = sdk_try(&last, &ann, 0).await;
    assert_eq!(sdk_try(&beside(cache.path(), 11), &ann, 1).await.nonce, stuck.nonce);
}

#[tokio::test]
async fn the_retry_of_a_refused_request_gets_no_choice_of_another_call() {
    let (ann, gateway) = (Identity::from_secret([1; 32]), Idempotency::new([0; 32]));
    let second_choice = async |count: &str| {
        let headers = header(RETRY_COUNT, count);
        let [mut first, mut second] = [(); 2].map(|()| gateway.arrive(&ann, KEY_NAME, &headers));
        first.note_body(b"hi").await.unwrap();
        second.note_choice(&first, b"hi, again");
        deliver(second.take().await.unwrap()).await
    };
    let other = second_choice("0").await;
    gateway.arrive(&ann, KEY_NAME, &header(RETRY_COUNT, "0")).note_refusal(b"hi").await;
    let own = second_choice("1").await;
    assert_ne!(own, other);
    assert_eq!(second_choice("2").await, own);
}

#[tokio::test]
async fn the_retry_of_a_call_that_could_not_be_logged_gets_no_earlier_calls_answer() {
    for case in ["at a peer", "after a restart", "once it is logged"] {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let [first, peer] = [1, 2].map(|seed| beside(cache.path(), seed));
        let earlier = deliver(sdk_try(&peer, &ann, 0).await).await;
        let [calls, aside] = ["calls", "aside"].map(|name| cache.path().join(name));
        std::fs::rename(&calls, &aside).unwrap();
        std::fs::write(&calls, "no folder").unwrap();
        drop(sdk_try(&first, &ann, 0).await);
        std::fs::remove_file(&calls).unwrap();
        std::fs::rename(&aside, &calls).unwrap();

        let retried_at = match case {
            "after a restart" => beside(cache.path(), 11),
            "once it is logged" => {
                first.store.catch_up_calls();
                assert_eq!(peer.store.read_calls().await.unwrap(), None, "the warning stays");
                peer
            }
            _ => peer,
        };
        assert_ne!(sdk_try(&retried_at, &ann, 1).await.nonce, earlier, "{case}");
    }
}

#[tokio::test]
async fn a_gateway_that_stops_logs_the_calls_that_it_could_not() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let [last, peer] = [1, 2].map(|seed| beside(cache.path(), seed));
    let calls = cache.path().join("calls");
    std::fs::write(&calls, "no folder").unwrap();
    let lost = deliver(sdk_try(&last, &ann, 0).await).await;
    std::fs::remove_file(calls).unwrap();
    // On a slow disk the write outlasts the wait.
    let deadline = Instant::now() + Duration::from_secs(60);
    while peer.store.read_calls().await.unwrap().is_some() {
        assert!(Instant::now() < deadline, "the warning stays");
        last.log_last_calls().await;
    }
    assert_eq!(sdk_try(&peer, &ann, 1).await.nonce, lost);
}

#[tokio::test]
async fn a_warning_casts_no_doubt_on_calls_that_began_well_after_the_loss() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let folder = cache.path().join("127.0.0.1:1");
    let mark = disk::open(&locks::mark_of(&folder)).unwrap();
    mark.set_modified(std::time::SystemTime::now() + Duration::from_secs(10 * 60)).unwrap();
    let next = beside(cache.path(), 1);
    assert!(next.store.read_calls().await.unwrap().is_some());
    let lost = deliver(sdk_try(&next, &ann, 0).await).await;
    assert_eq!(sdk_try(&next, &ann, 1).await.nonce, lost);
}

/// Known issue B276. The first gateway can write neither the call nor its warning, as on a read-only disk.
#[tokio::test]
#[should_panic(expected = "two calls have one answer")]
async fn the_retry_of_a_call_that_left_no_warning_gets_no_earlier_calls_answer() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let shared = cache.path().join("gateways");
    let [first, peer] = [1, 2].map(|seed| beside(&shared, seed));
    let earlier = deliver(sdk_try(&peer, &ann, 0).await).await;
    let aside = cache.path().join("aside");
    std::fs::rename(&shared, &aside).unwrap();
    std::fs::write(&shared, "no folder").unwrap();
    first.arrive(&ann, KEY_NAME, &header(RETRY_COUNT, "0")).note_refusal(b"hi").await;
    first.store.write_calls().await;
    std::fs::remove_file(&shared).unwrap();
    std::fs::rename(&aside, &shared).unwrap();
    assert_ne!(sdk_try(&peer, &ann, 1).await.nonce, earlier, "two calls have one answer");
}

/// Known issue B276.
#[tokio::test]
#[should_panic(expected = "the retry pays again")]
async fn a_lost_response_is_repeated_while_a_peer_cannot_log_its_calls() {
    let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
    let [first, peer] = [1, 2].map(|seed| beside(cache.path(), seed));
    std::fs::write(cache.path().join("calls"), "no folder").unwrap();
    let lost = deliver(sdk_try(&first, &ann, 0).await).await;
    assert_eq!(sdk_try(&peer, &ann, 1).await.nonce, lost, "the retry pays again");
}
