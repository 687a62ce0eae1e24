use std::time::Duration;

use tokio::time::{Instant, sleep};
use tollgate_client::{Feed, News, Party, Standing, Unconfirmed};
use tollgate_protocol::*;
use tollgate_wire::{Cursor, MAX_QUERIES};

use crate::stage::{ROUND_TRIP, Stage, TICK_MS, pick};

#[tokio::test(start_paused = true)]
async fn moves_keep_to_one_follower_until_the_new_leader_is_heard_from() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| (script.term, script.leader, script.frozen) = (1, 4, vec![4]));
    sleep(ROUND_TRIP).await;
    let transactions =
        futures::future::join_all((0..5000).map(|answer| party.transact(pick(answer))));
    assert!(tokio::time::timeout(10 * ROUND_TRIP, transactions).await.is_err());
    assert_eq!(stage.replicas_sent_to(), [0]);
}

#[tokio::test(start_paused = true)]
async fn a_move_stuck_at_a_paused_leader_goes_to_the_next_as_soon_as_it_is_elected() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.frozen = vec![0]);
    let election = async {
        sleep(Duration::from_millis(700)).await;
        stage.edit(|script| (script.term, script.leader) = (1, 1));
        Instant::now()
    };
    let (outcome, elected) = tokio::join!(party.transact(pick(0)), election);
    assert_eq!((outcome, elected.elapsed()), (Ok(Effect::Accepted), ROUND_TRIP));
}

#[tokio::test(start_paused = true)]
async fn a_paused_follower_is_left_within_a_third_of_the_response_window() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.frozen = vec![1]);
    let paused_at = party.client().now();
    party.client().models().await;
    assert!((1..2000 / 3).contains(&party.client().now().since(paused_at)));
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sent_twice_when_the_whole_judge_is_slow() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.frozen = (0..5).collect());
    let thaw = async {
        sleep(Duration::from_millis(1500)).await;
        stage.edit(|script| script.frozen.clear());
    };
    tokio::join!(party.transact(pick(0)), thaw).0.unwrap();
    assert_eq!(stage.replicas_sent_to(), [0]);
}

#[tokio::test(start_paused = true)]
async fn a_slow_judge_is_not_buried_in_queries_and_all_are_answered_in_the_end() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.frozen = (0..5).collect());
    let thaw = async {
        sleep(Duration::from_secs(1)).await;
        assert_eq!(stage.seen.lock().unwrap().queries, MAX_QUERIES);
        stage.edit(|script| script.frozen.clear());
    };
    let queries = (0..3 * MAX_QUERIES).map(|_| party.client().models());
    tokio::join!(futures::future::join_all(queries), thaw);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sent_twice_to_a_replica_that_works_through_a_queue_longer_than_any_window() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.is_serial = true);
    let parties = (0..250).map(|key| party.client().party(Identity::from_secret([key; 32])));
    let parties: Vec<_> = parties.collect();
    let transactions = parties.iter().flat_map(|party| {
        [party.transact(pick(0)), party.transact(Transaction::challenge(AnswerNo(0)))]
    });
    let all = futures::future::join_all(transactions);
    tokio::time::timeout(Duration::from_secs(60), all).await.unwrap();
    assert!(stage.replicas_sent_to().len() <= 500);
}

#[tokio::test(start_paused = true)]
async fn a_lone_transaction_gets_its_outcome_from_replicas_that_each_take_longer_than_a_window() {
    for delay_s in [3, 5, 20] {
        let (stage, party) = Stage::open().await;
        let delay = Duration::from_secs(delay_s);
        stage.edit(|script| script.delay = delay);
        tokio::time::timeout(5 * delay, party.stake(Credits(1))).await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_raise_is_called_refused_only_if_no_copy_of_it_can_take_effect() {
    let unfunded =
        Refusal::Unfunded { fund: Fund::Balance, needed: Credits(1), available: Credits(0) };
    for (why, is_sent_twice, is_known) in [
        (Refusal::Overtaken, true, true),
        (Refusal::Forgotten, true, false),
        (unfunded.clone(), true, false),
        (unfunded, false, true),
    ] {
        let (stage, party) = Stage::open().await;
        stage.edit(|script| {
            script.repeating = (0..5).collect();
            script.repeat = Some(Err(why.clone()));
            script.frozen = if is_sent_twice { vec![0, 1] } else { vec![] };
        });
        let election = async {
            sleep(Duration::from_millis(700)).await;
            stage.edit(|script| (script.term, script.leader) = (1, 4));
        };
        let raised = tokio::join!(party.raise(Total::Staked, Credits(0), Credits(1)), election).0;
        let expected = if is_known { Unconfirmed::Refused } else { Unconfirmed::Unknown };
        assert_eq!(raised, Err(expected(why)));
        let batches = &stage.seen.lock().unwrap().batches;
        assert_eq!(batches.len() > 1, is_sent_twice);
        assert!(batches.iter().all(|batch| batch.1 == batches[0].1));
    }
}

/// The replica hears that connection, so it holds the clock for nobody.
#[tokio::test(start_paused = true)]
async fn a_connection_that_speaks_again_is_used_again_if_no_other_can_be_made() {
    for (is_refused, pause_s) in [(true, 4), (false, 4), (true, 600), (false, 600)] {
        let (stage, party) = Stage::open().await;
        let mut feed = party.client().feed(Topics::default());
        stage.edit(|script| script.refuses_calls = Some(is_refused));
        for _ in 0..3 {
            stage.edit(|script| script.frozen = (0..5).collect());
            sleep(Duration::from_secs(pause_s)).await;
            while feed.try_next().is_some() {}
            stage.edit(|script| script.frozen.clear());
            let served = async { tokio::join!(party.transact(pick(0)), feed.next()).0 };
            let outcome = tokio::time::timeout(Duration::from_secs(3), served).await;
            assert_eq!(outcome, Ok(Ok(Effect::Accepted)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_party_on_a_slow_link_connects() {
    for trip in [1100, 3000].map(Duration::from_millis) {
        let stage = Stage::default();
        stage.edit(|script| script.slow_trip = trip);
        let (stage, party) = tokio::time::timeout(8 * trip, stage.begin()).await.unwrap();
        let outcome = tokio::time::timeout(8 * trip, party.transact(pick(0))).await;
        assert_eq!(outcome, Ok(Ok(Effect::Accepted)));
        assert!(!stage.open_lines().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_party_takes_up_its_old_connection_again_though_its_link_has_become_slow() {
    let ((stage, party), trip) = (Stage::open().await, Duration::from_millis(2500));
    stage.edit(|script| (script.refuses_calls, script.frozen) = (Some(false), (0..5).collect()));
    sleep(2 * trip).await;
    stage.edit(|script| (script.slow_trip, script.frozen) = (trip, vec![]));
    let outcome = tokio::time::timeout(8 * trip, party.transact(pick(0))).await;
    assert_eq!(outcome, Ok(Ok(Effect::Accepted)));
}

/// A buyer needs that before it delivers an answer.
#[tokio::test(start_paused = true)]
async fn a_party_on_a_slow_link_gets_a_second_replicas_word() {
    for trip in [1100, 3000].map(Duration::from_millis) {
        let (stage, party) = Stage::open().await;
        sleep(Duration::from_secs(30)).await;
        assert_eq!(stage.open_lines().len(), 1);
        stage.edit(|script| script.slow_trip = trip);
        let asking = party.client().agreed_answer(AnswerRef::No(AnswerNo(0)));
        assert_eq!(tokio::time::timeout(8 * trip, asking).await, Ok(None));
        sleep(Duration::from_secs(60)).await;
        assert_eq!(stage.open_lines().len(), 1, "it keeps calls that it has no use for");
    }
}

async fn open_on_a_slow_link(trip: Duration) -> (Stage, Party) {
    let stage = Stage::default();
    stage.edit(|script| {
        (script.slow_trip, script.query_delay) = (trip, trip);
        script.response_window_ms = Some(10_000);
    });
    let (stage, party) = stage.begin().await;
    sleep(Duration::from_secs(30)).await;
    (stage, party)
}

/// Quick heartbeats take a round trip to begin, and resting ones are a second apart.
#[tokio::test(start_paused = true)]
async fn a_sound_connection_on_a_slow_link_keeps_its_work() {
    for trip in [1100, 2500, 4000].map(Duration::from_millis) {
        let (stage, party) = open_on_a_slow_link(trip).await;
        // The connections' resting heartbeats come at different moments, so each has the later time in
        // its turn.
        for replica in 0..5 {
            stage.edit(|script| script.frozen = Vec::from_iter(replica + 1..5));
            let asking = party.client().agreed_answer(AnswerRef::No(AnswerNo(0)));
            _ = tokio::time::timeout(Duration::from_millis(1450), asking).await;
        }
        let _clock = party.client().clock();
        for _ in 0..20 {
            let asking = party.client().agreed_answer(AnswerRef::No(AnswerNo(0)));
            assert!(tokio::time::timeout(8 * trip, asking).await.is_ok(), "{trip:?}");
            let reading = tokio::time::timeout(trip + ROUND_TRIP, party.client().models());
            assert!(reading.await.is_ok(), "a read was sent again at {trip:?}");
        }
    }
}

/// TCP waits a round trip or more for a lost packet, or for its window to open.
#[tokio::test(start_paused = true)]
async fn a_connection_on_a_slow_link_outlasts_a_silence_of_one_round_trip_and_not_of_three() {
    let trip = Duration::from_millis(3500);
    let (stage, party) = open_on_a_slow_link(trip).await;
    stage.edit(|script| script.frozen = (0..5).collect());
    sleep(trip).await;
    stage.edit(|script| script.frozen = vec![]);
    sleep(ROUND_TRIP).await;
    assert!(party.client().standings().contains(&Standing::Follower), "the line was given up");

    let home = party.client().standings().iter().position(|&it| it == Standing::Follower);
    stage.edit(|script| script.frozen = vec![home.unwrap() as _]);
    sleep(3 * trip).await;
    assert_eq!(party.client().standings()[home.unwrap()], Standing::Unreachable);
}

/// Heartbeats that TCP has held back come late, and tell an old time.
#[tokio::test(start_paused = true)]
async fn a_connection_on_a_slow_link_is_passed_over_only_if_it_is_more_than_a_round_trip_late() {
    let trip = Duration::from_millis(2500);
    for is_silent in [true, false] {
        let (stage, party) = open_on_a_slow_link(trip).await;
        party.client().watch_all_replicas();
        let _clock = party.client().clock();
        sleep(Duration::from_secs(30)).await;
        let (began, now) = (Instant::now(), stage.now());
        stage.edit(|script| match is_silent {
            true => script.frozen = vec![1],
            false => script.stopped = Some((1, now)),
        });
        while party.client().standings()[1] == Standing::Follower && began.elapsed() < 3 * trip {
            sleep(ROUND_TRIP).await;
        }
        let (took, least) = (began.elapsed(), trip + Duration::from_millis(400));
        assert!((least..3 * trip).contains(&took), "passed over after {took:?}");
    }
}

/// Every call takes most of a response window, and the party has a connection to every replica.
async fn open_with_a_short_window(trip: Duration) -> (Stage, Party) {
    let stage = Stage::default();
    stage.edit(|script| {
        (script.slow_trip, script.feed_delay, script.delay) = (trip, trip, trip);
        script.response_window_ms = Some(SHORT_WINDOW.as_millis() as u64);
    });
    let (stage, party) = stage.begin().await;
    party.client().watch_all_replicas();
    sleep(Duration::from_secs(30)).await;
    (stage, party)
}

const SHORT_WINDOW: Duration = Duration::from_secs(3);

/// Five rests are less than a round trip, so each replica in turn was left before its feed began.
#[tokio::test(start_paused = true)]
async fn a_feed_on_a_slow_link_begins_after_one_round_trip_at_the_first_replica() {
    for trip in [1700, 2500].map(Duration::from_millis) {
        let (stage, party) = open_with_a_short_window(trip).await;
        let mut feed = party.client().feed(Topics { games: true, ..Topics::default() });
        let first = tokio::time::timeout(trip + ROUND_TRIP, feed.next()).await;
        assert!(first.is_ok(), "it was asked of {:?}", stage.seen.lock().unwrap().feeds);
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_on_a_slow_link_still_leaves_a_replica_that_never_sends_it() {
    let trip = Duration::from_millis(1700);
    let (stage, party) = open_with_a_short_window(trip).await;
    stage.edit(|script| script.stuck = vec![1]);
    let mut feed = party.client().feed(Topics { games: true, ..Topics::default() });
    tokio::time::timeout(3 * trip + SHORT_WINDOW, feed.next()).await.unwrap();
    assert_eq!(stage.seen.lock().unwrap().feeds, [1, 2]);
}

/// News of a move and the move itself take one round trip together, as a transaction and its
/// outcome do.
#[tokio::test(start_paused = true)]
async fn a_move_on_a_slow_link_does_not_wait_for_the_outcome_of_the_one_before() {
    let trip = Duration::from_millis(1700);
    for transaction in [pick, |answer| Transaction::challenge(AnswerNo(answer))] {
        let (_stage, party) = open_with_a_short_window(trip).await;
        // Its outcome brings the connection's credit.
        party.transact(transaction(0)).await.unwrap();
        let timed = async |answer| {
            sleep(Duration::from_millis(50) * answer as u32).await;
            let began = Instant::now();
            party.transact(transaction(answer)).await.unwrap();
            began.elapsed()
        };
        let longest = futures::future::join_all((0..200).map(timed)).await.into_iter().max();
        assert!(longest < Some(trip + SHORT_WINDOW / 8), "one took {longest:?}");
    }
}

/// TCP can hold a connection back for a round trip, as BBR does every 10 to 20 s. The stage's event
/// batches take no time, so a move would be made one round trip after they come.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a move would spend the allowance")]
async fn news_that_one_connection_holds_back_for_a_round_trip_still_leaves_time_for_a_move() {
    let trip = Duration::from_millis(1700);
    let (stage, party) = open_with_a_short_window(trip).await;
    let mut feed = party.client().feed(Topics { games: true, ..Topics::default() });
    feed.next().await;
    let (began, held_at) = (Instant::now(), stage.now());
    let feeding = *stage.seen.lock().unwrap().feeds.last().unwrap();
    stage.edit(|script| script.frozen = vec![feeding]);
    let release = async {
        sleep(trip).await;
        stage.edit(|script| script.frozen = vec![]);
    };
    let hear = async {
        while !matches!(feed.next().await, News::Events { now, .. } if now > held_at) {}
        began.elapsed()
    };
    let (took, ()) = tokio::join!(hear, release);
    assert!(took + trip <= SHORT_WINDOW, "a move would spend the allowance: news took {took:?}");
}

/// That may take a third connection.
#[tokio::test(start_paused = true)]
async fn a_party_on_a_slow_link_gets_a_third_replicas_word_when_two_differ() {
    let trip = Duration::from_millis(2500);
    let (stage, party) = open_on_a_slow_link(trip).await;
    let claim = crate::stage::claim(Root::default(), LogTime(1));
    stage.edit(|script| (script.claim, script.denying) = (Some(claim), vec![1]));
    let asking = party.client().agreed_answer(AnswerRef::No(AnswerNo(0)));
    assert!(tokio::time::timeout(20 * trip, asking).await.expect("it asks for ever").is_some());
}

/// That takes two calls in a row, which outlast the response window.
#[tokio::test(start_paused = true)]
async fn a_party_on_a_slow_link_learns_that_the_judge_still_has_its_place() {
    for trip in [1100, 4500].map(Duration::from_millis) {
        let (stage, party) = Stage::open().await;
        stage.edit(|script| script.feed_delay = trip);
        let asking = party.client().still_has_place(Cursor::at(1));
        assert_eq!(tokio::time::timeout(8 * trip, asking).await, Ok(true));
    }
}

/// A rival has always just put back what this party wants changed.
#[tokio::test(start_paused = true)]
async fn a_revision_is_sent_anew_only_if_it_cannot_have_taken_effect() {
    let repeated = Err(Refusal::Repeated);
    for (first, is_sent_twice, next_version, versions_sent, expected) in [
        (Ok(Effect::Accepted), false, 3, &[1][..], Ok(())),
        (repeated.clone(), true, 3, &[1], Err(Refusal::Repeated)),
        (repeated.clone(), true, 2, &[1, 2], Ok(())),
        (repeated, false, 3, &[1, 3], Ok(())),
    ] {
        let (stage, party) = Stage::open().await;
        stage.edit(|script| {
            (script.repeating, script.repeat) = ((0..5).collect(), Some(first));
            script.frozen = if is_sent_twice { vec![0, 1] } else { vec![] };
        });
        let election = async {
            sleep(Duration::from_millis(700)).await;
            stage.edit(|script| (script.term, script.leader) = (1, 4));
        };
        let amendment = |version| Transaction::Amend { version, terms: Box::default() };
        let versions = std::cell::RefCell::new([1, next_version].into_iter());
        let next = || async {
            let version = versions.borrow_mut().next()?;
            if version > 1 {
                stage.edit(|script| script.repeating.clear());
            }
            Some((version, amendment(version)))
        };
        assert_eq!(tokio::join!(party.revise(next), election).0, expected);
        let batches = &stage.seen.lock().unwrap().batches;
        let mut sent = Vec::from_iter(batches.iter().flat_map(|batch| batch.1.clone()));
        sent.dedup();
        assert_eq!(sent, Vec::from_iter(versions_sent.iter().copied().map(amendment)));
    }
}

async fn next_tick(feed: &mut Feed) -> Option<u64> {
    match feed.next().await {
        News::Events { now, .. } => Some(now.0 / TICK_MS),
        News::Gap { .. } => None,
    }
}

#[tokio::test(start_paused = true)]
async fn the_feed_goes_on_from_another_replica_with_nothing_missed_or_repeated() {
    let (stage, party) = Stage::open().await;
    let mut feed = party.client().feed(Topics::default());
    assert_eq!(next_tick(&mut feed).await, None);
    let first = next_tick(&mut feed).await.unwrap();
    stage.edit(|script| script.frozen = stage.seen.lock().unwrap().feeds.clone());
    for tick in first + 1..first + 30 {
        assert_eq!(next_tick(&mut feed).await, Some(tick));
    }
    assert_eq!(stage.seen.lock().unwrap().feeds.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_feed_comes_from_the_leader_only_while_it_is_urgent_and_the_link_is_slow() {
    for trip in [Duration::ZERO, Duration::from_millis(300)] {
        let (stage, party) = open_on_a_slow_link(trip).await;
        let urgency = tokio::sync::watch::Sender::new(false);
        let mut feed = party.client().feed_with_urgency(Topics::default(), urgency.subscribe());
        assert_eq!(next_tick(&mut feed).await, None);
        let mut tick = next_tick(&mut feed).await.unwrap();
        let mut leader = 0;
        stage.edit(|script| leader = script.leader);
        for is_urgent in [false, true, false] {
            party.transact(pick(0)).await.unwrap();
            urgency.send_replace(is_urgent);
            for _ in 0..40 {
                tick += 1;
                assert_eq!(next_tick(&mut feed).await, Some(tick));
            }
            let source = *stage.seen.lock().unwrap().feeds.last().unwrap();
            assert_eq!(source == leader, is_urgent && !trip.is_zero(), "{trip:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_cursor_that_is_too_old_is_told_as_a_gap() {
    let (stage, party) = Stage::open().await;
    let mut feed = party.client().feed(Topics::default());
    assert_eq!(next_tick(&mut feed).await, None);
    let first = next_tick(&mut feed).await.unwrap();
    stage.edit(|script| script.oldest_cursor = first + 1);
    assert_eq!(next_tick(&mut feed).await, None);
}
