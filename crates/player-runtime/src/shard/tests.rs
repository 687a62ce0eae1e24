//! A shard whose judge's clock stands still, so that only its own messages can wake it.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::sync::atomic::AtomicUsize;

use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;
use tollgate_client::Client;
use tollgate_model::Model;
use tollgate_player::{Honest, Line, Role};
use tollgate_protocol::*;
use tollgate_wire::{
    Ack, Cursor, Dial, EventBatch, Heartbeat, Judge, Pace, ReplicaId, Submission, Unavailable,
};

use super::*;
use crate::{Defender, PlayerRuntime, Setup, Workers};

const INTERVAL: Interval = Interval::Nodes { start: NodeIndex(0), end: NodeIndex(9) };

#[derive(Clone)]
struct Standstill {
    model: Root,
    prompt_len: usize,
    asked: Arc<Mutex<BTreeSet<AnswerNo>>>,
    /// The moves that it lists, in order. Each query then takes 300 ms.
    owed: Arc<Vec<PendingMove>>,
    /// How often it has been asked for the first page of all games.
    listings: Arc<AtomicUsize>,
}

impl Standstill {
    fn transcript(&self, answer: AnswerNo) -> Transcript {
        self.asked.lock().unwrap().insert(answer);
        let Self { model, prompt_len, .. } = *self;
        let task = Task {
            prompt_len: 1,
            steering_len: 0,
            prompt_root: model,
            sampling: Sampling::GREEDY,
            stop: vec![],
            max_tokens: 1,
            salt: Salt::NONE,
        };
        Transcript {
            answer,
            id: AnswerId([0; 32]),
            user: PartyKey([0; 32]),
            server: PartyKey([0; 32]),
            model,
            task,
            prompt: vec![0; prompt_len],
            output: vec![0],
            root: model,
            window_closes_at: LogTime(0),
            pass_lock: PassLock::NONE,
        }
    }
}

impl Dial for Standstill {
    fn replicas(&self) -> u64 {
        5
    }

    fn dial(&self, _: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        ready(Ok(Arc::new(self.clone()) as _)).boxed()
    }
}

impl Judge for Standstill {
    fn heartbeats(&self, _: Pace) -> BoxStream<'static, Heartbeat> {
        let heartbeat = Heartbeat {
            term: 1,
            leader: Some(0),
            now: LogTime(0),
            lag_ms: 0,
            history: None,
            pause: None,
        };
        stream::repeat(heartbeat)
            .then(|it| sleep(Duration::from_millis(20)).map(move |()| it))
            .boxed()
    }

    fn submit(&self, _: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        stream::pending().boxed()
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        const PAGE: usize = 400;
        let reply = match query {
            Query::Transcripts(Scope::Only(answers)) => {
                let items = answers.into_iter().map(|answer| self.transcript(answer)).collect();
                Reply::Transcripts(Page { items, next: None })
            }
            Query::OwedMoves { from, before, .. } => {
                let (from, end) = (from.0 as usize, self.owed.len().min(before.0 as usize));
                let items = self.owed[from..end].iter().take(PAGE).cloned().collect();
                let starts = (from + PAGE..end).step_by(PAGE).take(32);
                let bounds = starts.chain([end]).map(|it| SequenceNo(it as u64)).collect();
                Reply::OwedMoves(OwedMoves { items, bounds })
            }
            Query::PendingMoves { scope: Scope::From(AnswerNo(first)), .. } => {
                self.listings.fetch_add(usize::from(first == 0), Ordering::Relaxed);
                let items =
                    self.owed.iter().rev().skip(first as usize).take(PAGE).cloned().collect();
                let next = Some(first + PAGE as u64).filter(|&it| it < self.owed.len() as u64);
                Reply::PendingMoves(Page { items, next })
            }
            Query::PendingMoves { scope: Scope::Only(answers), .. } => {
                let of = |it: &AnswerNo| self.owed[self.owed.len() - 1 - it.0 as usize].clone();
                let items = answers.iter().take(PAGE).map(of).collect();
                let next = (answers.len() > PAGE).then_some(PAGE as u64);
                Reply::PendingMoves(Page { items, next })
            }
            Query::Account(_) => Reply::Account(None),
            query => panic!("{query:?}"),
        };
        match self.owed.is_empty() {
            true => ready(Ok(reply)).boxed(),
            false => sleep(Duration::from_millis(300)).map(|()| Ok(reply)).boxed(),
        }
    }

    fn feed(&self, _: Option<Cursor>, _: Topics) -> BoxStream<'static, EventBatch> {
        stream::pending().boxed()
    }
}

/// A reply to an assertion at which nothing is owed.
fn stray_move(answer: AnswerNo) -> Transaction {
    let dissection = Dissection::Stated([].into());
    Transaction::Move(Move { answer, reply_to: AssertionNo(9), segment: 0, dissection })
}

/// The tests make the moves.
struct Absent;

impl Workers for Absent {
    fn count(&self) -> NonZeroUsize {
        NonZeroUsize::MIN
    }

    fn spawn(&self, _: Box<dyn FnOnce() + Send>) {}
}

struct Rig(PlayerRuntime<Defender>, Standstill);

impl Rig {
    fn new(prompt_len: usize) -> Self {
        let (model, key) = (Arc::new(Model::tiny()), Identity::from_secret([1; 32]).key());
        let manifest = tollgate_player::manifest(&model, "tiny");
        let judge = Standstill {
            model: manifest.root(),
            prompt_len,
            asked: Arc::default(),
            owed: Arc::default(),
            listings: Arc::default(),
        };
        let genesis = Genesis {
            cluster: ClusterId([1; 32]),
            operator: key,
            replicas: [key; _],
            settings: GameParams::default(),
            terms: Economics::default(),
        };
        let setup = Setup::new(manifest, Arc::new(Honest::single_threaded(model)));
        let setup = Setup { workers: Arc::new(Absent), ..setup };
        let client = Client::new(genesis, judge.clone(), 0);
        let server = client.party(Identity::from_secret([1; 32]));
        Self(PlayerRuntime::defend(&client, vec![server], setup), judge)
    }

    fn owe(&self, answers: std::ops::Range<u64>) {
        let pending_move = |answer| PendingMove {
            answer: AnswerNo(answer),
            interval: INTERVAL,
            side: Side::Server,
            assertion: AssertionNo(1),
            turn: Turn::Reply([].into()),
            deadline: Some(LogTime(60_000 + answer)),
            sequence: Some(SequenceNo(answer)),
            following: None,
            standby_for: None,
            allowance_ms: None,
        };
        let moves = answers.map(pending_move).collect();
        self.0.0.shared.inboxes.send_moves(moves, |moves| Message::OwedMoves(PartyNo(0), moves));
    }

    /// How many transcripts have been asked for, once nothing is left to run.
    async fn asked(&self) -> usize {
        sleep(Duration::from_secs(1)).await;
        self.1.asked.lock().unwrap().len()
    }
}

#[tokio::test(start_paused = true)]
async fn more_transcripts_are_fetched_as_soon_as_a_fetch_ends() {
    let rig = Rig::new(1);
    rig.owe(0..5000);
    assert_eq!(rig.asked().await, 5000);
}

#[tokio::test(start_paused = true)]
async fn more_transcripts_are_fetched_as_soon_as_a_move_has_made_room() {
    let rig = Rig::new(1 << 21);
    // The first shows how large they are.
    rig.owe(0..1);
    assert_eq!(rig.asked().await, 1);
    rig.owe(1..20);
    assert_eq!(rig.asked().await, 7);

    let Shared { solver, inboxes, .. } = &*rig.0.0.shared;
    solver.plan(|scheduler| scheduler.take().map(|job| scheduler.finish(job))).unwrap();
    let answer = AnswerNo(0);
    let solved =
        Solved { answer, line: Line::default(), transaction: stray_move(answer), proof: None };
    inboxes.send(answer, Message::Move(solved));
    assert_eq!(rig.asked().await, 8);
}

#[tokio::test(start_paused = true)]
async fn a_move_on_an_answer_that_has_fallen_is_refused_without_being_sent() {
    let rig = Rig::new(1);
    let shared = rig.0.0.shared.clone();
    let strategy = shared.setup.strategy.clone();
    let tracker = GameTracker::new(Role::Servers, &[], GameParams::default(), strategy);
    let mut shard = Shard::new(shared, 0, tracker);
    let (inbox, mut messages) = mpsc::unbounded_channel();
    let listener = Forwarder { party: PartyNo(0), inbox, fallen: shard.fallen.clone() };
    let (answer, status) = (AnswerNo(7), Status::Overturned(By::Step));
    assert!(listener.wants(&stray_move(answer)));

    let settled =
        Event::Settled { answer, id: AnswerId([0; 32]), server: PartyKey([0; 32]), status };
    shard.handle_news(News::Events { now: LogTime(0), events: vec![settled] });
    assert!(listener.wants(&stray_move(AnswerNo(8))) && messages.is_empty());
    assert!(!listener.wants(&stray_move(answer)), "it is sent");
    let Ok(Message::Outcomes(_, outcomes)) = messages.try_recv() else {
        panic!("it is not heard of")
    };
    assert_eq!(outcomes, [(stray_move(answer), Err(Refusal::Settled(status)))]);
}

#[tokio::test(start_paused = true)]
async fn a_call_for_volunteers_holds_reports_back_only_if_it_is_for_the_watchers_model() {
    for (is_own_model, expected_ms) in [(true, 5), (false, 9)] {
        let Rig(server, judge) = Rig::new(1);
        let model = if is_own_model { judge.model } else { Root::from([9; 32]) };
        let genesis = server.0.shared.client.genesis().clone();
        let client = Client::new(genesis, Standstill { model, ..judge }, 0);
        let party = client.party(Identity::from_secret([2; 32]));
        let late = LateServer { answer: AnswerNo(0), server: party.key(), contest: AssertionNo(0) };
        let setup = Setup { lot: Some([0; 16]), ..server.setup().clone() };
        let watcher = PlayerRuntime::prosecute(&client, vec![party], setup);
        watcher.0.shared.inboxes.call_all(move |tracker| {
            tracker.handle_late_servers(0, vec![]);
            tracker.handle_feed_time(LogTime(5));
            tracker.handle_late_servers(0, vec![late]);
            tracker.handle_feed_time(LogTime(9));
        });
        sleep(Duration::from_secs(1)).await;
        assert_eq!(watcher.answered_calls_before().await, LogTime(expected_ms));
    }
}

/// A watcher that has just started, and owes a move on each of 24,000 answers. The last answer's is due first.
fn far_watcher(turn: &Turn) -> (PlayerRuntime<crate::Challenger>, Standstill) {
    const MOVES: u64 = 24_000;
    let pending_move = |sequence| PendingMove {
        answer: AnswerNo(MOVES - 1 - sequence),
        interval: INTERVAL,
        side: Side::Challenger,
        assertion: AssertionNo(2),
        turn: turn.clone(),
        deadline: Some(LogTime(60_000 + 2 * sequence)),
        sequence: Some(SequenceNo(sequence)),
        following: None,
        standby_for: None,
        allowance_ms: None,
    };
    let Rig(server, judge) = Rig::new(1);
    let judge = Standstill { owed: Arc::new((0..MOVES).map(pending_move).collect()), ..judge };
    let client = Client::new(server.0.shared.client.genesis().clone(), judge.clone(), 0);
    let party = client.party(Identity::from_secret([2; 32]));
    let watcher = PlayerRuntime::prosecute(&client, vec![party], server.setup().clone());
    watcher.0.shared.inboxes.call_all(|tracker| tracker.handle_gap(LogTime(0)));
    (watcher, judge)
}

#[tokio::test(start_paused = true)]
async fn the_earliest_of_a_great_many_moves_and_audits_are_taken_up_first_and_in_their_time() {
    for turn in [Turn::Reply([].into()), Turn::Audit] {
        let (_watcher, judge) = far_watcher(&turn);
        // Each has the 2 ms that a deadline allows for its fetch, after a second for the first.
        for due in judge.owed.chunks(500) {
            sleep(Duration::from_secs(1)).await;
            let asked = judge.asked.lock().unwrap();
            let late = due.iter().take(400).find(|it| !asked.contains(&it.answer));
            assert_eq!(late, None);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_that_is_wanted_again_and_again_while_it_is_read_is_read_once_more() {
    let (watcher, judge) = far_watcher(&Turn::Audit);
    for _ in 0..10 {
        sleep(Duration::from_secs(1)).await;
        watcher.0.shared.inboxes.call_all(GameTracker::handle_naming);
    }
    sleep(Duration::from_secs(100)).await;
    assert_eq!(judge.listings.load(Ordering::Relaxed), 2);
}
