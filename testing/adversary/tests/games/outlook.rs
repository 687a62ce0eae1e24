//! 8,000 wrong answers of `7b-shape`, on the real rules in simulated time. No model is run: the
//! cheater makes its roots up, and the challenger heads for the last step of the longest node.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::iter;

use tollgate_model::Shape;
use tollgate_player::outline;
use tollgate_protocol::{
    AnswerNo, AssertionNo, Bisection, ClusterId, Credits, Dissection, Economics, Event, Filing,
    Fingerprint, GameParams, Genesis, Identity, Interval, Lengths, LogTime, Manifest, Move,
    NodeIndex, Order, Refusal, Root, Salt, Sampling, Side, Speed, Tariff, Task, Transaction,
};
use tollgate_rules::{MemoryStore, Outlook, Rules};
use tollgate_vm::tokens_root;

const HOUR_MS: u64 = 3_600_000;
const ANSWERS: u64 = 8000;
const LENGTHS: Lengths = Lengths::plain(1020, 129);
const CLUSTER: ClusterId = ClusterId([1; 32]);

/// When the cheater makes its dissections.
#[derive(Clone, Copy, PartialEq)]
enum Play {
    Silent,
    /// Each at its deadline.
    LastMoment,
    /// All together, so that the last is always counted behind all the others. That one keeps its
    /// allowance for the end, and the others spend theirs on waiting for it.
    InBursts,
}

struct Storm {
    rules: Rules<MemoryStore>,
    settings: GameParams,
    manifest: Manifest,
    server: Identity,
    watcher: Identity,
    speed: Speed,
}

impl Storm {
    /// The server raises its speed only when the judge refuses a claim.
    fn sell() -> Self {
        let [operator, user, server, watcher] =
            [1, 2, 3, 4].map(|n| Identity::from_secret([n; 32]));
        let settings = GameParams {
            challenge_window_ms: HOUR_MS,
            horizon_ms: 2 * HOUR_MS,
            ..GameParams::default()
        };
        let (key, terms) = (operator.key(), Economics::default());
        let genesis =
            Genesis { cluster: CLUSTER, operator: key, replicas: [key; _], settings, terms };
        let mut rules = Rules::open(MemoryStore::default(), &genesis).unwrap();
        let manifest = outline(&Shape::LLAMA_2_7B, "7b-shape").unwrap();
        rules.transact(key, &Transaction::MakePublic).unwrap();
        rules.transact(key, &Transaction::Register(Box::new(manifest.clone()))).unwrap();
        for party in [&user, &server, &watcher] {
            rules
                .transact(key, &Transaction::Issue { to: party.key(), total: Credits(1 << 60) })
                .unwrap();
            rules.transact(party.key(), &Transaction::Stake { total: Credits(1 << 59) }).unwrap();
        }

        let prompt = vec![1; LENGTHS.prompt as usize];
        let output = vec![2; LENGTHS.output as usize];
        let task = Task {
            prompt_len: LENGTHS.prompt,
            steering_len: 0,
            prompt_root: tokens_root(&prompt),
            sampling: Sampling::GREEDY,
            stop: vec![],
            max_tokens: LENGTHS.output,
            salt: Salt::NONE,
        };
        let mut speed = Speed::FLOOR;
        for nonce in 0..u128::from(ANSWERS) {
            let order = Order {
                nonce: nonce.to_le_bytes(),
                server: server.key(),
                model: manifest.root(),
                task: task.clone(),
                tariff: Tariff { prompt_token: Credits(1), output_token: Credits(4) },
                expires_at: LogTime(1),
                epoch: 0,
                audit: false,
                shortened_by: 0,
                stop_seal: None,
                replay_price: None,
            };
            let order = user.sign(CLUSTER, order);
            let claim =
                Filing::new(CLUSTER, &order, &manifest, &prompt, &output, Root::from([0; 32]));
            let claim = Transaction::from(claim.claim);
            if let Err(Refusal::OverCap { needed }) = rules.transact(server.key(), &claim) {
                speed = needed;
                rules
                    .transact(
                        server.key(),
                        &Transaction::Declare { version: speed.floors(), speed },
                    )
                    .unwrap();
                rules.transact(server.key(), &claim).unwrap();
            }
        }
        Self { rules, settings, manifest, server, watcher, speed }
    }

    /// The intervals that the two sides dissect in turn, and the pick after each.
    fn longest_path(&self) -> Vec<(Interval, u8)> {
        let graph = &self.manifest.graph;
        let bisection = Bisection::new(graph, self.settings.arity).fitted_to(LENGTHS);
        let nodes = (0..LENGTHS.positions() * graph.nodes_per_position()).map(NodeIndex);
        let longest = nodes.max_by_key(|&node| graph.steps(node)).unwrap();
        let mut path = vec![];
        let mut interval = bisection.whole(LENGTHS);
        while interval.lone_step().is_none() {
            let is_before =
                |&cut: &u32| matches!(interval, Interval::Steps { .. }) || cut <= longest.0;
            let segment = bisection.cuts(interval).filter(is_before).count() as u8;
            path.push((interval, segment));
            interval = bisection.segment(interval, segment).unwrap();
        }
        path
    }

    /// When the last answer falls. The server never makes its last move, since the step proof would follow
    /// at once.
    fn last_verdict_ms(&mut self, play: Play) -> u64 {
        let path = self.longest_path();
        let bisection =
            Bisection::new(&self.manifest.graph, self.settings.arity).fitted_to(LENGTHS);
        for answer in (0..ANSWERS).map(AnswerNo) {
            self.rules.transact(self.watcher.key(), &Transaction::challenge(answer)).unwrap();
        }
        let dissections = if play == Play::Silent { 0 } else { path.len() - 1 };
        let reply = |answer, reply_to, round: usize| {
            let segment = round.checked_sub(1).map_or(0, |before| path[before].1);
            let stated = bisection.cuts(path[round].0).map(|_| Fingerprint([9; 16])).collect();
            Transaction::Move(Move {
                answer,
                reply_to,
                segment,
                dissection: Dissection::Stated(stated),
            })
        };
        let mut due = BTreeMap::new();
        let mut burst = vec![];
        let mut settled = 0;
        loop {
            for event in self.rules.events() {
                settled += u64::from(matches!(event, Event::Settled { .. }));
                if let Event::Demanded { answer, side: Side::Server, assertion, deadline, .. } =
                    event
                {
                    // The claim and the challenge are the first two assertions.
                    let round = assertion.0 as usize - 1;
                    due.extend((round < dissections).then_some(((deadline, answer), round)));
                }
            }
            let now = self.rules.now();
            if settled == ANSWERS {
                return now.0;
            }
            if let Some((answer, round)) = burst.pop() {
                for (party, round) in [(&self.server, round), (&self.watcher, round + 1)] {
                    let made = reply(answer, AssertionNo(round as u32 + 1), round);
                    self.rules.transact(party.key(), &made).unwrap();
                }
                continue;
            }
            let deadlines = due.first_key_value().zip(due.last_key_value());
            let moves_at = deadlines.map(|(((LogTime(first), _), _), ((LogTime(last), _), _))| {
                if play == Play::InBursts {
                    (last - self.settings.allowance_ms).min(*first)
                } else {
                    *first
                }
            });
            if moves_at == Some(now.0) {
                let count = if play == Play::InBursts { usize::MAX } else { 1 };
                let moves = iter::from_fn(|| due.pop_first()).take(count);
                burst.extend(moves.map(|((_, answer), round)| (answer, round)));
                burst.sort_by_key(|&(answer, _)| Reverse(answer));
            } else if self.rules.has_deferred() {
                self.rules.tick(0);
            } else {
                self.rules.tick(moves_at.map_or(u64::MAX, |at| at - now.0));
            }
        }
    }

    /// Plays it, and holds the last verdict against the prediction and against a limit.
    fn check(play: Play, predicted_ms: fn(Outlook) -> u64, most_hours: u64) {
        let mut storm = Self::sell();
        let outlook =
            Outlook::new(&storm.settings, &storm.manifest, LENGTHS, ANSWERS, None).unwrap();
        assert_eq!(outlook.speed, storm.speed);
        let (took_ms, bound_ms) = (storm.last_verdict_ms(play), predicted_ms(outlook));
        let hours = |ms| ms as f64 / HOUR_MS as f64;
        println!(
            "speed {}: {:.2} h, of at most {:.2}",
            storm.speed,
            hours(took_ms),
            hours(bound_ms)
        );
        assert!((bound_ms / 100 * 95..=bound_ms).contains(&took_ms));
        assert!(bound_ms <= most_hours * HOUR_MS);
    }
}

#[test]
fn a_silent_cheater_at_7b_loses_all_within_7_hours_as_predicted() {
    Storm::check(Play::Silent, |outlook| outlook.silent_ms, 7);
}

#[test]
fn a_stalling_cheater_at_7b_loses_all_within_18_hours_as_predicted() {
    Storm::check(Play::InBursts, |outlook| outlook.stalling_ms, 18);
}

#[test]
fn a_cheater_at_7b_that_waits_out_each_deadline_gets_the_horizon_once_a_round_and_no_more() {
    assert!(Storm::sell().last_verdict_ms(Play::LastMoment) <= 25 * HOUR_MS);
}
