//! Replicas that heartbeat as if all were well, and do not do a client's work.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use tollgate_client::{Feed, News, Party};
use tollgate_protocol::*;

use crate::stage::{ROUND_TRIP, Stage, pick, piece, send_all};

const WINDOW: Duration = Duration::from_secs(2);
const MINUTE: Duration = Duration::from_secs(60);

/// A party for which only the replica `sound` works.
async fn stuck_but_for(sound: u64) -> (Stage, Party) {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.stuck = (0..5).filter(|&it| it != sound).collect());
    (stage, party)
}

/// Waits until the feed has come as far as the present.
async fn catch_up(stage: &Stage, feed: &mut Feed) {
    let present = stage.now();
    while !matches!(feed.next().await, News::Events { now, .. } if now >= present) {}
}

#[tokio::test(start_paused = true)]
async fn a_move_a_challenge_and_a_query_find_the_one_way_that_works_inside_a_window() {
    for sound in 0..5 {
        for transaction in [pick(0), Transaction::challenge(AnswerNo(0))] {
            let (_stage, party) = stuck_but_for(sound).await;
            timeout(WINDOW, party.transact(transaction)).await.unwrap().unwrap();
        }
        let (_stage, party) = stuck_but_for(sound).await;
        timeout(WINDOW, party.client().models()).await.unwrap();
    }
}

/// The stage knows of no answer, so the second replica's word is no.
#[tokio::test(start_paused = true)]
async fn a_question_for_two_replicas_finds_the_only_two_that_work_and_is_never_left_to_one() {
    for (first, second) in (0..25).map(|it| (it / 5, it % 5)) {
        let (stage, party) = Stage::open().await;
        stage.edit(|it| it.stuck = (0..5).filter(|it| ![first, second].contains(it)).collect());
        let word = party.client().either_shows(tollgate_protocol::AnswerRef::No(AnswerNo(0)));
        let asked_at = Instant::now();
        let word = timeout(if first == second { MINUTE } else { 2 * WINDOW }, word).await;
        assert_eq!(word.ok(), (first != second).then_some(false), "{first} and {second}");
        let first_reply_at = stage.seen.lock().unwrap().first_reply_at.unwrap();
        assert!(first_reply_at - asked_at <= WINDOW, "{first} and {second}");
        assert!(first == second || first_reply_at.elapsed() <= WINDOW, "{first} and {second}");
    }
}

#[tokio::test(start_paused = true)]
async fn claims_and_other_transactions_find_it_too() {
    for sound in 0..5 {
        let (_stage, party) = stuck_but_for(sound).await;
        timeout(2 * WINDOW, party.transact(piece(&party))).await.unwrap().unwrap();
        let (_stage, party) = stuck_but_for(sound).await;
        timeout(6 * WINDOW, party.stake(Credits(1))).await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_backlog_follows_the_first_move_and_no_later_move_takes_a_window() {
    let (_stage, party) = stuck_but_for(4).await;
    timeout(WINDOW, send_all(&party, (0..20_000).map(pick))).await.unwrap();
    for answer in 0..600 {
        timeout(WINDOW, party.transact(pick(answer))).await.unwrap().unwrap();
        sleep(WINDOW / 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_that_keep_turning_work_away_are_left_too() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.refusing = vec![0, 1, 2, 3]);
    timeout(WINDOW, party.transact(pick(0))).await.unwrap().unwrap();
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.refusing = vec![1, 2, 3, 4]);
    timeout(WINDOW, party.client().models()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_spare_that_is_refused_as_repeated_gives_way_to_the_outcome_of_the_first() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| (script.delay, script.repeating) = (WINDOW * 3 / 10, vec![1, 2, 3, 4]));
    assert_eq!(party.transact(pick(0)).await, Ok(Effect::Accepted));
    assert!(stage.replicas_sent_to().len() > 1);
}

#[tokio::test(start_paused = true)]
async fn a_spare_that_finds_the_game_over_or_its_parts_repeated_gives_way_to_the_first() {
    for repeat in [Err(Refusal::GameOver), Ok(Effect::Each(vec![Err(Refusal::Repeated)]))] {
        let (stage, party) = Stage::open().await;
        stage.edit(|script| (script.delay, script.repeating) = (WINDOW * 3 / 10, vec![1, 2, 3, 4]));
        stage.edit(|script| script.repeat = Some(repeat));
        assert_eq!(party.transact(pick(0)).await, Ok(Effect::Accepted));
        assert!(stage.replicas_sent_to().len() > 1);
    }
}

#[tokio::test(start_paused = true)]
async fn one_slow_answer_long_ago_does_not_keep_a_move_from_the_one_way_that_works() {
    for sound in 0..5 {
        let (stage, party) = Stage::open().await;
        stage.edit(|script| script.delay = 3 * WINDOW / 4);
        party.transact(pick(0)).await.unwrap();
        stage.edit(|script| script.delay = Duration::ZERO);
        sleep(MINUTE).await;
        stage.edit(|script| script.stuck = (0..5).filter(|&it| it != sound).collect());
        timeout(WINDOW, party.transact(pick(1))).await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn one_just_before_holds_it_up_only_by_twice_its_own_time() {
    for sound in 0..5 {
        let ((stage, party), slow) = (Stage::open().await, 3 * WINDOW / 4);
        stage.edit(|script| script.delay = slow);
        party.transact(pick(0)).await.unwrap();
        stage.edit(|script| script.delay = Duration::ZERO);
        stage.edit(|script| script.stuck = (0..5).filter(|&it| it != sound).collect());
        timeout(2 * slow + WINDOW, party.transact(pick(1))).await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn slow_queries_are_never_given_up_and_few_are_asked_twice() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.query_delay = MINUTE);
    let queries = join_all((0..32).map(|_| party.client().models()));
    timeout(MINUTE + ROUND_TRIP, queries).await.unwrap();
    assert!(stage.seen.lock().unwrap().queries <= 32 + 4);
}

#[tokio::test(start_paused = true)]
async fn a_judge_that_has_become_slow_everywhere_gets_a_few_copies_and_then_no_more() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.delay = 3 * WINDOW / 4);
    for answer in 0..20 {
        party.transact(pick(answer)).await.unwrap();
    }
    assert!(stage.replicas_sent_to().len() <= 20 + 4);
}

#[tokio::test(start_paused = true)]
async fn a_long_reply_that_holds_up_the_heartbeats_on_a_slow_link_is_waited_for() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| (script.query_delay, script.replies_block) = (10 * WINDOW, true));
    timeout(10 * WINDOW + ROUND_TRIP, party.client().models()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_feed_that_is_silent_beside_its_heartbeats_goes_on_from_another_replica() {
    for sound in 0..5 {
        let (stage, party) = stuck_but_for(sound).await;
        let mut feed = party.client().feed(Topics { claims: true, ..Topics::default() });
        timeout(5 * WINDOW, catch_up(&stage, &mut feed)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_whose_event_batches_kill_each_connection_does_not_go_round_the_same_two_replicas() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.narrow = vec![0, 1, 2, 3]);
    let servers = [party.key()].into();
    let mut feed = party.client().feed(Topics { servers, ..Topics::default() });
    timeout(3 * WINDOW, catch_up(&stage, &mut feed)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_idle_party_leaves_a_home_whose_log_time_has_stopped_though_it_reports_no_lag() {
    let (stage, party) = Stage::open().await;
    sleep(MINUTE).await;
    let (stopped_at, since) = (stage.now(), Instant::now());
    stage.edit(|script| script.stopped = Some((1, stopped_at)));
    while stage.open_lines().contains(&1) {
        assert!(since.elapsed() < 3 * WINDOW);
        sleep(ROUND_TRIP).await;
    }
    assert!(party.client().now() > stopped_at);
}

#[tokio::test(start_paused = true)]
async fn a_move_that_log_time_is_waiting_for_finds_the_one_way_that_works() {
    for sound in 0..5 {
        let (stage, party) = stuck_but_for(sound).await;
        stage.edit(|script| script.is_paused = true);
        let moved = timeout(3 * WINDOW, party.transact(pick(0))).await;
        moved.expect("it waits for the clock that waits for it").unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_judge_that_is_slow_everywhere_gets_no_more_copies_while_its_clock_stands_still() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.delay = 3 * WINDOW / 4);
    stage.edit(|script| script.is_paused = true);
    for answer in 0..20 {
        party.transact(pick(answer)).await.unwrap();
    }
    assert!(stage.replicas_sent_to().len() <= 20 + 4);
}

#[tokio::test(start_paused = true)]
async fn a_party_that_was_missed_soon_keeps_only_its_home_and_one_replica_that_hears_it() {
    for (deaf, kept) in [(vec![], vec![1]), (vec![0, 1, 2, 4], vec![1, 3])] {
        let (stage, _party) = Stage::open().await;
        stage.edit(|script| script.deaf = (0..5).collect());
        stage.edit(|script| script.is_paused = true);
        sleep(MINUTE).await;
        assert_eq!(stage.open_lines().len(), 5);
        stage.edit(|script| script.deaf = deaf);
        stage.edit(|script| script.is_paused = false);
        for wait in [3 * WINDOW, MINUTE] {
            sleep(wait).await;
            assert_eq!(stage.open_lines(), kept);
        }
    }
}
