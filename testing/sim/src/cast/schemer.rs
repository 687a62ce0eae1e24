//! A server that makes its answers up, with a user and a challenger of its own.
//!
//! It computes nothing, and does not mind losing. What it chooses is how much work the watchers are
//! given, in which order and when, and what they are paid for it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use futures::future::join_all;
use tollgate_adversary::{Rng, made_up_reply};
use tollgate_client::{Client, Party};
use tollgate_protocol::{
    AnswerNo, AnswerRef, Filing, Lengths, LogTime, Order, PendingMove, Receipt, Refusal, Root,
    Salt, Sampling, Scope, Status, Task, Transaction,
};
use tollgate_vm::tokens_root;

use super::accomplices::contradiction;
use super::{Actor, sleep_ms};
use crate::checks::Promise;
use crate::rng::SharedRng;
use crate::scenario::{Ending, MoveOrder, Scheme, TARIFF};

const POLL_MS: u64 = 100;
/// A move is nearly late when it is due within this long.
const MARGIN_MS: u64 = 700;

struct Schemer {
    actor: Actor,
    client: Client,
    server: Party,
    user: Party,
    accomplice: Party,
    rng: SharedRng,
}

/// An answer that has been filed.
struct Filed {
    receipt: Receipt,
    group: usize,
    dissections: u64,
}

type GameTracker = parking_lot::Mutex<BTreeMap<AnswerNo, Filed>>;

impl Actor {
    pub(super) async fn scheme(self, scheme: &Scheme) {
        let (client, parties) = self.connect();
        let Ok([server, user, accomplice]) = <[Party; 3]>::try_from(parties) else {
            unreachable!("a schemer has three identities");
        };
        let rng = SharedRng::new(self.world.scenario.seed, "schemer");
        let schemer = Schemer { actor: self, client, server, user, accomplice, rng };
        let tracker = GameTracker::default();
        tokio::select! {
            biased;
            () = schemer.file_all(scheme, &tracker) => {}
            () = schemer.play(scheme, &tracker) => {}
        }
        schemer.lie_once_more().await;
        schemer.actor.milestones.lock().has_attack_ended = true;
    }
}

impl Schemer {
    /// Returns when all the answers are settled.
    async fn file_all(&self, scheme: &Scheme, tracker: &GameTracker) {
        for (number, group) in scheme.groups.iter().enumerate() {
            sleep_ms(group.after_ms).await;
            let receipts = join_all((0..group.count).map(|_| self.file(group.lengths))).await;
            let mut challenges = vec![];
            for receipt in receipts.into_iter().flatten() {
                let answer = receipt.answer;
                tracker.lock().insert(answer, Filed { receipt, group: number, dissections: 0 });
                challenges.extend(group.has_accomplice.then_some(Transaction::challenge(answer)));
            }
            self.accomplice.transact_all(challenges).await;
        }
        let answers = Vec::from_iter(tracker.lock().keys().copied());
        for answer in answers {
            self.wait_until_settled(answer).await;
        }
    }

    /// A watcher that has come through the scheme has no excuse for missing the next lie.
    async fn lie_once_more(&self) {
        while self.actor.milestones.lock().healed_at_ms.is_none() {
            sleep_ms(POLL_MS).await;
        }
        if let Some(receipt) = self.file(Lengths::plain(1, 1)).await {
            self.actor.world.history.lock().last_lie = Some(receipt.answer);
        }
    }

    async fn wait_until_settled(&self, answer: AnswerNo) {
        let read = || self.client.answer(AnswerRef::No(answer));
        while read().await.is_some_and(|view| view.status == Status::Pending) {
            sleep_ms(5 * POLL_MS).await;
        }
    }

    async fn file(&self, lengths: Lengths) -> Option<Receipt> {
        let world = &self.actor.world;
        let manifest = &world.scenario.manifest;
        let prompt = vec![1; lengths.prompt as usize];
        let output = vec![2; lengths.output as usize];
        let task = Task {
            prompt_len: lengths.prompt,
            steering_len: 0,
            prompt_root: tokens_root(&prompt),
            sampling: Sampling { temperature_q16: 0, top_p_q16: 60_000, seed: 0 },
            stop: vec![],
            max_tokens: lengths.output,
            salt: Salt::NONE,
        };
        let order = Order {
            nonce: self.rng.bytes(),
            server: self.server.key(),
            model: manifest.root(),
            task,
            tariff: TARIFF,
            expires_at: self.client.ready().await.after(60_000),
            epoch: self.client.epoch().unwrap_or_default(),
            audit: false,
            shortened_by: 0,
            stop_seal: None,
            replay_price: None,
        };
        let order = self.user.identity().sign(self.client.cluster(), order);
        let claim = Filing::new(
            self.client.cluster(),
            &order,
            manifest,
            &prompt,
            &output,
            self.made_up_root(),
        );
        let mut filed = self.server.claim(&claim).await;
        while let Err(Refusal::OverCap { needed }) = filed {
            // Another of its claims may have needed more meanwhile.
            let _ = self.server.declare(needed).await;
            filed = self.server.claim(&claim).await;
        }
        let fail = |why: &_| {
            let story = &mut world.history.lock().story;
            story.fail(Promise::Progress, format!("the schemer cannot file a claim: {why}"));
        };
        filed.inspect_err(fail).ok().map(|receipt| receipt.body)
    }

    /// Never returns.
    async fn play(&self, scheme: &Scheme, tracker: &GameTracker) {
        let mut held = 0;
        let mut demanded_at = LogTime(0);
        loop {
            sleep_ms(POLL_MS).await;
            let mut pending_moves =
                self.client.pending_moves(self.server.key(), Scope::From(AnswerNo(0))).await;
            pending_moves.retain(|pending_move| {
                tracker.lock().get(&pending_move.answer).is_some_and(|filed| {
                    let group = &scheme.groups[filed.group];
                    filed.dissections < group.rounds || group.ending == Ending::Contradiction
                })
            });
            let now = self.client.now();
            if std::mem::replace(&mut held, pending_moves.len()) < pending_moves.len() {
                demanded_at = now;
            }
            let is_urgent =
                |pending_move: &PendingMove| pending_move.deadline <= Some(now.after(MARGIN_MS));
            if now.since(demanded_at) >= scheme.lull_ms || pending_moves.iter().any(is_urgent) {
                self.release(scheme, tracker, pending_moves).await;
                held = 0;
            }
        }
    }

    async fn release(
        &self,
        scheme: &Scheme,
        tracker: &GameTracker,
        mut pending_moves: Vec<PendingMove>,
    ) {
        let group = |pending_move: &PendingMove| tracker.lock()[&pending_move.answer].group;
        match scheme.order {
            MoveOrder::OldestFirst => pending_moves.sort_by_key(|pending_move| pending_move.answer),
            MoveOrder::NewestFirst => {
                pending_moves.sort_by_key(|pending_move| Reverse(pending_move.answer))
            }
            MoveOrder::ShortestFirst => {
                pending_moves.sort_by_key(|pending_move| {
                    scheme.groups[group(pending_move)].lengths.positions()
                });
            }
            MoveOrder::Shuffled => self.rng.shuffle(&mut pending_moves),
        }
        let mut pauses = [0, scheme.pause_ms].into_iter().chain(std::iter::repeat(0));
        let volleys = pending_moves.chunk_by(|a, b| scheme.pause_ms == 0 || group(a) == group(b));
        for volley in Vec::from_iter(volleys) {
            sleep_ms(pauses.next().unwrap_or(0)).await;
            let transactions = volley
                .iter()
                .map(|pending_move| self.respond(scheme, tracker, pending_move))
                .collect();
            self.server.transact_all(transactions).await;
        }
    }

    fn respond(
        &self,
        scheme: &Scheme,
        tracker: &GameTracker,
        pending_move: &PendingMove,
    ) -> Transaction {
        let answer = pending_move.answer;
        let mut tracker = tracker.lock();
        let filed = tracker.get_mut(&answer).expect("only filed answers are played");
        let group = &scheme.groups[filed.group];
        if filed.dissections >= group.rounds && group.ending == Ending::Contradiction {
            return contradiction(self.client.cluster(), self.server.identity(), &filed.receipt);
        }
        filed.dissections += 1;
        let bisection = self.actor.world.scenario.bisection().fitted_to(group.lengths);
        made_up_reply(bisection, pending_move, &mut Rng::new(self.rng.number(), &[]))
    }

    fn made_up_root(&self) -> Root {
        Root::from(self.rng.bytes::<32>())
    }
}
