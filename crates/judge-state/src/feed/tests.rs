use futures::{FutureExt, StreamExt};
use tollgate_protocol::{
    AnswerId, AnswerNo, AssertionNo, AssertionView, AuditView, ClaimSummary, Credits, Fingerprint,
    Interval, Lengths, NodeIndex, PartyKey, PassLock, Root, SequenceNo, Side, Status, StepIndex,
};

use super::*;

/// A little over a megabyte.
fn dissected(answer: u64) -> Event {
    let (answer, interval) = (AnswerNo(answer), Interval::of_step(NodeIndex(0), StepIndex(0)));
    let assertion = AssertionView {
        no: AssertionNo(3),
        parent: AssertionNo(2),
        segment: 0,
        side: Side::Challenger,
        interval,
        dissection: vec![Fingerprint([0; 16]); 1 << 16].into(),
    };
    Event::Asserted { server: PartyKey([0; 32]), answer, assertion }
}

#[tokio::test(start_paused = true)]
async fn a_subscriber_that_the_ring_has_left_behind_is_told_of_a_gap() {
    let feed = Feed::new(Cursor::at(0), LogTime(0), GameParams::default());
    let mut slow = Box::pin(feed.follow(Some(Cursor::at(0)), games()));
    (1..=2).for_each(|index| {
        feed.publish(Cursor::at(index), LogTime(index), vec![dissected(index)], &[])
    });
    let first = slow.next().await.unwrap();
    assert!((first.cursor, first.now, first.gap) == (Cursor::at(1), LogTime(1), false));
    (3..=100).for_each(|index| {
        feed.publish(Cursor::at(index), LogTime(index), vec![dissected(index)], &[])
    });
    assert!(feed.ring.read().bytes <= ring::RING_BYTES);
    let gap = EventBatch { cursor: Cursor::at(100), now: LogTime(100), gap: true, events: vec![] };
    assert_eq!(slow.next().await.unwrap(), gap);
}

#[tokio::test(start_paused = true)]
async fn a_cursor_from_a_replica_that_is_ahead_waits_and_hears_nothing_twice() {
    let feed = Feed::new(Cursor::at(0), LogTime(0), GameParams::default());
    let mut early = Box::pin(feed.follow(Some(Cursor::at(2)), games()));
    (1..=2)
        .for_each(|index| feed.publish(Cursor::at(index), LogTime(0), vec![dissected(index)], &[]));
    assert!(tokio::time::timeout(Duration::from_secs(1), early.next()).await.is_err());
    feed.publish(Cursor::at(3), LogTime(0), vec![dissected(3)], &[]);
    assert!(early.next().await.unwrap().events == [dissected(3)]);
}

#[tokio::test(start_paused = true)]
async fn a_cursor_of_another_log_or_of_one_that_is_no_longer_known_is_told_of_a_gap() {
    let sealed = |index, seal| Cursor { index, seal };
    for (start, first, is_gap) in [((2, 7), (3, 7), false), ((2, 8), (2, 7), true)] {
        let feed = Feed::new(sealed(0, 7), LogTime(0), GameParams::default());
        let mut early = Box::pin(feed.follow(Some(sealed(start.0, start.1)), games()));
        assert!(early.next().now_or_never().is_none());
        (1..=3).for_each(|it| feed.publish(sealed(it, 7), LogTime(it), vec![dissected(it)], &[]));
        let event_batch = early.next().await.unwrap();
        assert_eq!((event_batch.cursor, event_batch.gap), (sealed(first.0, first.1), is_gap));

        (4..1 << 18).for_each(|index| feed.publish(sealed(index, 7), LogTime(index), vec![], &[]));
        let mut late = Box::pin(feed.follow(Some(sealed(start.0, start.1)), games()));
        assert!(late.next().await.unwrap().gap);
    }
}

fn cleared(server: u8, answer: u64) -> Event {
    Event::Cleared { answer: AnswerNo(answer), server: PartyKey([server; 32]) }
}

fn of_server(server: u8) -> Topics {
    Topics { servers: [PartyKey([server; 32])].into(), resting: true, ..Topics::default() }
}

#[tokio::test(start_paused = true)]
async fn a_server_is_woken_by_its_own_events_alone_and_misses_none() {
    let feed = Feed::new(Cursor::at(0), LogTime(0), GameParams::default());
    let mut own = Box::pin(feed.follow(None, of_server(1)));
    assert!(own.next().await.unwrap().gap);
    let mut indexes = 1..;
    for burst in [1, 2, 5] {
        for index in indexes.by_ref().take(100) {
            feed.publish(
                Cursor::at(index),
                LogTime(index),
                vec![dissected(index), cleared(2, index)],
                &[],
            );
        }
        assert!(own.next().now_or_never().is_none());
        let mut expected = vec![];
        for index in indexes.by_ref().take(2 * burst) {
            let server = 1 + (index % 2) as u8;
            expected.extend((server == 1).then(|| cleared(server, index)));
            feed.publish(Cursor::at(index), LogTime(index), vec![cleared(server, index)], &[]);
        }
        let event_batch = own.next().now_or_never().flatten().unwrap();
        assert_eq!((event_batch.gap, event_batch.events), (false, expected));
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_that_is_behind_a_snapshot_is_told_of_a_gap() {
    let feed = Feed::new(Cursor::at(0), LogTime(0), GameParams::default());
    let mut own = Box::pin(feed.follow(Some(Cursor::at(0)), of_server(1)));
    assert!(own.next().now_or_never().is_none());
    feed.restart(Cursor::at(10), LogTime(10));
    assert!(own.next().now_or_never().flatten().unwrap().gap);
    drop(own);
    assert!(feed.ring.read().servers.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_watchers_is_told_of_many_entries_at_a_time() {
    let feed = Feed::new(Cursor::at(0), LogTime(0), GameParams::default());
    let follow = |_| Box::pin(feed.follow(Some(Cursor::at(0)), games()));
    let mut crowd = Vec::from_iter((0..100).map(follow));
    let publish = async {
        for index in 1..=1000 {
            feed.publish(Cursor::at(index), LogTime(index), vec![cleared(1, index)], &[]);
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    let read = async {
        let mut sizes = vec![];
        while sizes.iter().sum::<usize>() < 1000 {
            sizes.push(crowd[0].next().await.unwrap().events.len());
        }
        sizes.len()
    };
    assert!((20..100).contains(&tokio::join!(publish, read).1));
}

fn of_challenger(challenger: u8) -> Topics {
    Topics { challengers: [PartyKey([challenger; 32])].into(), ..games() }
}

fn insider(answer: u64, challenger: u8) -> Insider {
    let is_leader = challenger == 1;
    Insider { answer: AnswerNo(answer), challenger: PartyKey([challenger; 32]), is_leader }
}

#[test]
fn each_subscriber_hears_a_private_dissection_once_from_whichever_replica() {
    let settings = GameParams::default();
    let replicas = [(); 2].map(|()| Feed::new(Cursor::at(0), LogTime(0), settings));
    for feed in &replicas {
        feed.publish(Cursor::at(1), LogTime(0), vec![dissected(7)], &[insider(7, 1)]);
        feed.publish(Cursor::at(2), LogTime(0), vec![], &[insider(7, 2)]);
        feed.publish(Cursor::at(3), LogTime(settings.response_window_ms / 10), vec![], &[]);
        feed.publish(Cursor::at(4), LogTime(settings.response_window_ms), vec![], &[]);
    }
    // Key 65 has the same bit as the leader's.
    let challengers = [(1, 1), (2, 2), (3, 3), (65, 3)].map(|(key, at)| (of_challenger(key), at));
    for (topics, told_at) in [(games(), 1), (of_server(0), 1)].into_iter().chain(challengers) {
        let (mut heard, mut cursor) = (vec![], 0);
        for feed in replicas.iter().cycle().take(4) {
            let (event_batch, _) = feed.read(Some(cursor), &topics);
            cursor = event_batch.cursor.index;
            heard.extend(event_batch.events);
        }
        assert!(heard == [dissected(7)], "{topics:?}");
        assert!(!replicas[0].read(Some(told_at - 1), &topics).0.events.is_empty(), "{topics:?}");
        assert!(replicas[1].read(Some(told_at), &topics).0.events.is_empty(), "{topics:?}");
    }
}

#[test]
#[should_panic(expected = "it has been sent to every watcher")]
fn a_dispute_that_stalls_is_told_to_no_watcher_that_has_not_challenged_it() {
    let feed = Feed::new(Cursor::at(0), LogTime(0), GameParams::default());
    feed.publish(Cursor::at(1), LogTime(0), vec![dissected(0)], &[insider(0, 1)]);
    feed.publish(Cursor::at(2), LogTime(1 << 20), vec![], &[]);
    let told = feed.read(Some(1), &of_challenger(2)).0.events;
    assert!(told.is_empty(), "it has been sent to every watcher");
}

#[test]
fn disputes_that_stall_together_are_told_a_few_at_a_time() {
    let feed = Feed::new(Cursor::at(0), LogTime(0), GameParams::default());
    let leaders = Vec::from_iter((0..3).map(|answer| insider(answer, 1)));
    feed.publish(Cursor::at(1), LogTime(0), (0..3).map(dissected).collect(), &leaders);
    for answer in 0..3 {
        feed.publish(Cursor::at(2 + answer), LogTime(1 << 20), vec![], &[]);
        assert!(feed.read(Some(1 + answer), &of_challenger(2)).0.events == [dissected(answer)]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_auditor_that_follows_only_games_is_woken_by_its_draw() {
    let (feed, key) =
        (Feed::new(Cursor::at(0), LogTime(0), GameParams::default()), PartyKey([1; 32]));
    let topics = Topics { games: true, auditors: [key].into(), ..Topics::default() };
    let mut own = Box::pin(feed.follow(None, topics));
    assert!(own.next().await.unwrap().gap);
    assert!(own.next().now_or_never().is_none());
    let audit = Box::new(AuditView {
        status: AuditStatus::Owed,
        is_ordered: true,
        price: Credits(1),
        auditor: Some(key),
        deadline: Some(LogTime(9)),
        sequence: Some(SequenceNo(1)),
        refunded_by: None,
        forced_by: None,
    });
    let drawn = vec![Event::Audit { answer: AnswerNo(0), id: AnswerId([0; 32]), audit }];
    feed.publish(Cursor::at(1), LogTime(1), drawn.clone(), &[]);
    assert_eq!(own.next().now_or_never().flatten().unwrap().events, drawn);
}

#[tokio::test(start_paused = true)]
async fn a_watcher_that_follows_only_games_is_woken_by_a_late_server() {
    let feed = Feed::new(Cursor::at(0), LogTime(0), GameParams::default());
    let mut own = Box::pin(feed.follow(None, Topics { late_servers: true, ..games() }));
    assert!(own.next().await.unwrap().gap);
    assert!(own.next().now_or_never().is_none());
    let server = PartyKey([0; 32]);
    let late = vec![Event::ServerLate { answer: AnswerNo(0), server, contest: AssertionNo(0) }];
    feed.publish(Cursor::at(1), LogTime(1), late.clone(), &[]);
    assert_eq!(own.next().now_or_never().flatten().unwrap().events, late);
}

#[tokio::test(start_paused = true)]
async fn a_watcher_is_sent_one_shared_event_for_an_entrys_claims_and_no_final_answers() {
    let (id, server, root) = (AnswerId([0; 32]), PartyKey([0; 32]), Root::default());
    let summaries = [7, 8, 9].map(|answer| ClaimSummary {
        answer: AnswerNo(answer),
        id,
        server,
        model: root,
        lengths: Lengths::plain(6000, 500),
        start_root: root,
        output_root: root,
        root,
        pass_lock: PassLock::NONE,
        window_closes_at: LogTime(9),
    });
    let notes = Event::Noted(summaries.iter().map(ClaimSummary::note).collect());
    let mut events = Vec::from(summaries.map(|it| Event::Claimed(it.into())));
    events.insert(1, Event::Settled { answer: AnswerNo(0), id, server, status: Status::Final });

    let feed = Feed::new(Cursor::at(0), LogTime(0), GameParams::default());
    let topics = Topics { claim_notes: true, overturnings: true, ..Topics::default() };
    let mut own = Box::pin(feed.follow(None, topics));
    assert!(own.next().await.unwrap().gap);
    assert!(own.next().now_or_never().is_none());
    feed.publish(Cursor::at(1), LogTime(1), events, &[]);
    assert_eq!(own.next().now_or_never().flatten().unwrap().events, [notes]);
}
