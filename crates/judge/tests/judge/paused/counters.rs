//! A member that pushes a term or an index towards its end, in what it asks or in what it answers.

use std::cell::Cell;
use std::sync::Once;

use parking_lot::Mutex;
use tollgate_judge::host::{Caller, Link, LogDisk, Network};
use tollgate_judge::proto::request::Kind as Asked;
use tollgate_judge::proto::response::Kind as Answer;
use tollgate_judge::proto::{self, Append, Campaign, Vote, appended};
use tollgate_judge::{Position, Report, Request, Response};

use super::*;

/// Any number up to this is taken on one replica's word.
const FREE: u64 = 1 << 62;
const HOUR_US: u64 = 3_600_000_000;
const THIEF: ReplicaId = 4;

thread_local!(static HAS_PANICKED: Cell<bool> = const { Cell::new(false) });

/// A panic in any task aborts a real replica. Here it ends only that task.
fn note_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            HAS_PANICKED.set(true);
            report(panic);
        }));
    });
    HAS_PANICKED.set(false);
}

/// Alters an answer of the thief's to the replica with this id.
type Lie = Arc<dyn Fn(ReplicaId, &mut Answer) + Send + Sync>;

struct Misled {
    cable: Cable,
    lie: Arc<Mutex<Option<Lie>>>,
}

impl Network for Misled {
    fn exchange(
        &self,
        peer: ReplicaId,
        link: Link,
        requests: BoxStream<'static, Request>,
    ) -> BoxStream<'static, std::io::Result<Response>> {
        let (id, lie) = (self.cable.id, self.lie.clone());
        let alter = move |mut response: std::io::Result<Response>| {
            if let Ok(Response { kind: Some(answer), .. }) = &mut response
                && let Some(lie) = lie.lock().as_ref().filter(|_| peer == THIEF)
            {
                lie(id, answer);
            }
            response
        };
        self.cable.exchange(peer, link, requests).map(alter).boxed()
    }
}

/// Five replicas, of which the last is in a thief's hands and does not lead.
struct Robbed {
    bench: Bench,
    lie: Arc<Mutex<Option<Lie>>>,
}

impl Robbed {
    async fn new() -> Self {
        note_panics();
        let mut robbed = Self { bench: Bench::new().await, lie: Arc::default() };
        for id in 0..5 {
            robbed.restart(id, HOUR_US).await;
        }
        robbed.bench.sell(0).await;
        if robbed.bench.roles()[0].id == THIEF {
            robbed.bench.roles()[0].replica.hand_over(None).await.unwrap();
        }
        robbed
    }

    /// The replica's wall clock says `started_us`.
    async fn restart(&mut self, id: ReplicaId, started_us: u64) {
        let (switch, node) = (self.bench.switch.clone(), &mut self.bench.nodes[id as usize]);
        node.replica.stop();
        node.log = Arc::new(node.log.after_power_cut());
        // Raft answers a conflict at once, so without a delay the paused clock would never move.
        let delays = Arc::new([SECOND / 100; 5].into());
        let cable = Cable { switch, id, is_mute: Arc::default(), delays };
        let host = Host {
            payloads: Arc::new(MemoryFiles::default()),
            draw_secret: [7; 32],
            log: node.log.clone(),
            state: node.state.clone(),
            network: Arc::new(Misled { cable, lie: self.lie.clone() }),
            cpu: node.cpu.clone(),
            consensus: tokio::runtime::Handle::current(),
            boot: Boot(STARTS.fetch_add(1, Ordering::Relaxed)),
            started_us,
            wall_clock_s: None,
            relocation: None,
        };
        let identity = replica_identity(id);
        let config = Config { id, genesis: genesis(), identity, log_retention_bytes: 64 << 20 };
        node.replica = Replica::start(config, host).await.unwrap();
        self.plug(id);
    }

    fn plug(&self, id: ReplicaId) {
        let replica = self.bench.nodes[id as usize].replica.clone();
        self.bench.switch.send_modify(|plugged| _ = plugged.insert(id, replica));
    }

    /// Has the thief ask each of `victims`, and says whether any answered.
    async fn ask(&self, victims: &[ReplicaId], kind: Asked) -> bool {
        let ask = async |&id: &ReplicaId| {
            let request = Request { kind: Some(kind.clone()), ..Request::default() };
            let replica = &self.bench.nodes[id as usize].replica;
            let mut answers =
                replica.exchange(Caller::Replica(THIEF), stream::iter([request]).boxed());
            matches!(timeout(5 * SECOND, answers.next()).await, Ok(Some(Ok(_))))
        };
        futures::future::join_all(victims.iter().map(ask)).await.contains(&true)
    }

    /// Takes `victims` to the highest term that they will take.
    async fn push(&self, victims: &[ReplicaId]) {
        let mut term = 0;
        for bit in (0..64).rev() {
            let vote = Some(Vote { term: term | 1 << bit, replica: THIEF, elected: true });
            if self.ask(victims, Asked::Append(Append { vote, ..Append::default() })).await {
                term |= 1 << bit;
            }
        }
        assert!(term >= FREE);
    }

    /// The other four all run, and can still elect a leader once the thief is gone.
    async fn assert_unharmed(&self, attack: &str) {
        let bench = &self.bench;
        bench.unplug(THIEF);
        assert!(timeout(30 * SECOND, bench.sell(1)).await.is_ok(), "{attack} stopped the judge");
        sleep(5 * SECOND).await;
        assert!(!HAS_PANICKED.get(), "{attack} made a replica panic");
        for node in &bench.nodes[..THIEF as usize] {
            assert!(node.replica.stopped().now_or_never().is_none(), "{attack} stopped a replica");
            assert!(node.replica.status().leader.is_some(), "{attack} shut a replica out");
            let log = node.log.state();
            let highest = log.last.index.max(log.vote.unwrap().term);
            assert!(highest < FREE + 2 * HOUR_US, "{attack} took a counter to {highest}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_request_takes_a_term_or_an_index_to_its_end() {
    let vote = |term, elected| Some(Vote { term, replica: THIEF, elected });
    let entry = |term, index| Some(proto::Position { term, index });
    let snapshot = |vote, position| {
        let end = Some(proto::snapshot_part::End { vote, position });
        Asked::Snapshot(proto::SnapshotPart { end, ..Default::default() })
    };
    let campaign = |binding| {
        let (vote, last) = (vote(u64::MAX, false), entry(9, 1000));
        Asked::Campaign(Campaign { vote, last, binding, predecessor: None })
    };
    for kind in [
        campaign(true),
        campaign(false),
        snapshot(vote(u64::MAX, true), entry(9, 1000)),
        snapshot(vote(9, true), entry(u64::MAX, 1000)),
        snapshot(vote(9, true), entry(9, u64::MAX - 1)),
    ] {
        let robbed = Robbed::new().await;
        // With no leader and no witnesses, nothing else refuses these.
        (1..5).for_each(|id| robbed.bench.unplug(id));
        sleep(2 * SECOND).await;
        robbed.ask(&[0], kind.clone()).await;
        (1..5).for_each(|id| robbed.plug(id));
        robbed.assert_unharmed(&format!("{kind:?}")).await;
    }
}

fn in_appends(lie: impl Fn(ReplicaId) -> appended::Result + Send + Sync + 'static) -> Lie {
    Arc::new(move |victim, answer| {
        if let Answer::Appended(it) = answer {
            it.result = Some(lie(victim));
        }
    })
}

fn in_reports(lie: fn(&mut Report)) -> Lie {
    Arc::new(move |_, answer| {
        if let Answer::Report(bytes) = answer {
            let mut report = borsh::from_slice(bytes).unwrap();
            lie(&mut report);
            *bytes = encode(&report).into();
        }
    })
}

#[tokio::test(start_paused = true)]
async fn no_answer_takes_a_term_or_an_index_to_its_end() {
    let last_vote = Vote { term: u64::MAX, replica: THIEF, elected: false };
    let conflict = |term, index| {
        let entry = proto::Position { term, index };
        let conflict = appended::Conflict { expected: Some(entry), hint: vec![entry] };
        in_appends(move |_| appended::Result::Conflict(conflict.clone()))
    };
    let in_ballots: Lie = Arc::new(move |_, answer| {
        if let Answer::Ballot(it) = answer {
            *it = proto::Ballot { vote: Some(last_vote), last: None, granted: false };
        }
    });
    for (attack, lie) in [
        ("a higher vote", in_appends(move |_| appended::Result::HigherVote(last_vote))),
        ("a conflict at the last index", conflict(1, u64::MAX)),
        ("a conflict at a far index", conflict(FREE, FREE)),
        ("a conflict at the first index", conflict(0, 0)),
        ("a ballot", in_ballots),
        ("a report's term", in_reports(|it| it.term = u64::MAX)),
        ("a report's history", in_reports(|it| it.history.as_mut().unwrap().term = u64::MAX)),
        ("a report's log", in_reports(|it| it.last = Position { term: 1, index: u64::MAX })),
    ] {
        let mut robbed = Robbed::new().await;
        *robbed.lie.lock() = Some(lie);
        sleep(SECOND).await;
        // An election, and a roll call.
        let leader = robbed.bench.roles()[0].id;
        robbed.bench.unplug(leader);
        sleep(2 * SECOND).await;
        robbed.restart(leader, HOUR_US).await;
        sleep(2 * SECOND).await;
        robbed.assert_unharmed(attack).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_answer_elects_its_receiver_or_a_replica_that_does_not_exist() {
    for elect in [|victim| victim, |_| 77] {
        let robbed = Robbed::new().await;
        let term = robbed.bench.term() + 5;
        *robbed.lie.lock() = Some(in_appends(move |victim| {
            appended::Result::HigherVote(Vote { term, replica: elect(victim), elected: true })
        }));
        sleep(2 * SECOND).await;
        assert!(robbed.bench.term() < term, "a term began with a leader that nobody elected");
        robbed.assert_unharmed("a false election").await;
    }
}

#[tokio::test(start_paused = true)]
async fn elections_go_on_above_the_highest_term_that_a_member_can_reach() {
    let robbed = Robbed::new().await;
    for _ in 0..20 {
        robbed.push(&[0, 1, 2, 3]).await;
        sleep(SECOND).await;
    }
    robbed.assert_unharmed("the highest term").await;
    robbed.bench.unplug(robbed.bench.roles()[0].id);
    assert!(timeout(30 * SECOND, robbed.bench.sell(2)).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn one_replica_that_was_pushed_alone_is_not_left_out() {
    let robbed = Robbed::new().await;
    robbed.push(&[0]).await;
    robbed.assert_unharmed("one replica's term").await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_was_away_catches_up_with_pushed_terms_though_its_clock_is_far_behind() {
    let mut robbed = Robbed::new().await;
    robbed.bench.unplug(0);
    robbed.push(&[1, 2, 3]).await;
    sleep(5 * SECOND).await;
    robbed.restart(0, 0).await;
    robbed.assert_unharmed("a clock that is behind").await;
}

/// Its term is then above the others' ceiling, and to them it is no different from a thief.
#[tokio::test(start_paused = true)]
async fn a_replica_that_was_pushed_while_its_clock_was_ahead_comes_back_with_an_empty_disk() {
    let mut robbed = Robbed::new().await;
    robbed.restart(0, 1000 * HOUR_US).await;
    sleep(5 * SECOND).await;
    robbed.push(&[0]).await;
    robbed.bench.unplug(THIEF);
    robbed.restart(0, HOUR_US).await;
    assert!(timeout(30 * SECOND, robbed.bench.sell(1)).await.is_ok(), "it stopped the others");

    robbed.restart(THIEF, HOUR_US + 60_000_000).await;
    let node = &mut robbed.bench.nodes[0];
    node.replica.stop();
    (node.log, node.state) = Default::default();
    robbed.restart(0, HOUR_US + 60_000_000).await;
    sleep(15 * SECOND).await;
    robbed.bench.unplug(THIEF);
    robbed.bench.unplug(1);
    assert!(timeout(30 * SECOND, robbed.bench.sell(2)).await.is_ok(), "it has not come back");
}
