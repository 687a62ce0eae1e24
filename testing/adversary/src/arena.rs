//! The judge's real rules, in memory, behind the same checks that a replica makes.

use std::sync::Arc;
use std::time::Duration;

use tollgate_player_runtime::thread_time;
use tollgate_protocol::{
    AnswerNo, Batch, ClusterId, Credits, Economics, Effect, Filing, GameHistory, GameParams,
    Genesis, Identity, LogTime, Manifest, Order, PartyKey, PendingMove, Query, Refusal, Reply,
    Scope, Signed, SignedBatch, Tariff, Task, Token, Transaction, Transcript, encode, encoded_len,
};
use tollgate_rules::{MemoryStore, Rules};

use crate::Forgery;

const FORTUNE: Credits = Credits(1 << 40);

/// A judge with one model registered, and credits for whoever asks.
pub struct Arena {
    /// The judge's state.
    pub rules: Rules<MemoryStore>,
    /// What it started from.
    pub genesis: Genesis,
    /// The registered model.
    pub manifest: Manifest,
    /// The worst of the checks that it has made.
    pub checks: Checks,
    operator: Identity,
    user: Identity,
    orders: u128,
}

/// The worst of some checks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Checks {
    /// The longest transaction.
    pub largest_bytes: usize,
    /// The most processor time for one batch, its signature included.
    pub slowest: Duration,
}

impl Arena {
    /// The key that signs receipts.
    pub fn judge() -> Identity {
        identity("judge")
    }

    /// # Panics
    /// If no game can be played under `settings` or on `manifest`.
    pub fn new(manifest: Manifest, settings: GameParams) -> Self {
        settings.check().expect("the settings allow games");
        let (operator, user) = (identity("operator"), identity("user"));
        let genesis = Genesis {
            cluster: ClusterId([1; 32]),
            operator: operator.key(),
            replicas: [Self::judge().key(); _],
            settings,
            terms: Economics::default(),
        };
        let rules = Rules::open(MemoryStore::default(), &genesis).expect("the store is empty");
        let register = Transaction::Register(Box::new(manifest.clone()));
        let checks = Checks::default();
        let mut arena = Self { rules, genesis, manifest, checks, operator, user, orders: 0 };
        arena.transact(&arena.operator.clone(), register).expect("the manifest allows games");
        arena
            .transact(&arena.operator.clone(), Transaction::MakePublic)
            .expect("nothing is sold yet");
        arena.enlist("user");
        arena
    }

    /// The party of this name, with plenty of credits and plenty of stake.
    pub fn enlist(&mut self, name: &str) -> Identity {
        let party = identity(name);
        // Enlisting twice is refused as a repeat, and does no harm.
        _ = self.transact(
            &self.operator.clone(),
            Transaction::Issue { to: party.key(), total: FORTUNE },
        );
        _ = self.transact(&party, Transaction::Stake { total: FORTUNE.percent(50) });
        party
    }

    /// A new order from the arena's user.
    pub fn order(&mut self, server: PartyKey, task: &Task) -> Signed<Order> {
        self.orders += 1;
        let order = Order {
            nonce: self.orders.to_le_bytes(),
            server,
            model: self.manifest.root(),
            task: task.clone(),
            tariff: Tariff { prompt_token: Credits(1), output_token: Credits(4) },
            expires_at: LogTime(u64::MAX),
            epoch: 0,
            audit: false,
            shortened_by: 0,
            stop_seal: None,
            replay_price: None,
        };
        self.user.sign(self.genesis.cluster, order)
    }

    /// Has `server` claim `answer` for `order`.
    pub fn claim(
        &mut self,
        server: &Identity,
        order: Signed<Order>,
        prompt: &[Token],
        answer: &Forgery,
    ) -> Result<Transcript, Refusal> {
        let Forgery { ref output, cache_root, .. } = *answer;
        let cluster = self.genesis.cluster;
        self.file(server, Filing::new(cluster, &order, &self.manifest, prompt, output, cache_root))
    }

    /// Has `server` send a claim with its payload.
    pub fn file(&mut self, server: &Identity, filing: Filing) -> Result<Transcript, Refusal> {
        filing.check(self.genesis.cluster)?;
        let Filing { claim, payload } = filing;
        let Effect::Claimed(receipt) = self.transact(server, claim.into())? else {
            unreachable!("a claim that is taken gets a receipt")
        };
        let kept = self.rules.kept_claim(receipt.answer).expect("a new answer's tokens are kept");
        Ok(kept.join(Arc::unwrap_or_clone(payload)))
    }

    /// Signs one transaction and submits it.
    pub fn transact(
        &mut self,
        party: &Identity,
        transaction: Transaction,
    ) -> Result<Effect, Refusal> {
        let batch =
            party.sign_batch(self.genesis.cluster, Batch { transactions: vec![transaction] });
        self.submit(&encode(&batch))?.remove(0)
    }

    /// Takes bytes off the wire.
    pub fn submit(&mut self, bytes: &[u8]) -> Result<Vec<Result<Effect, Refusal>>, Refusal> {
        let (cluster, start) = (self.genesis.cluster, thread_time());
        let SignedBatch { body: Batch { transactions }, signer, .. } = Batch::open(cluster, bytes)?;
        let check = |transaction: &Transaction| {
            transaction
                .check(cluster, signer)
                .and_then(|()| self.rules.transact(signer, transaction))
        };
        let outcomes = transactions.iter().map(check).collect();
        let Checks { largest_bytes, slowest } = &mut self.checks;
        *slowest = (*slowest).max(thread_time() - start);
        *largest_bytes = transactions.iter().map(encoded_len).fold(*largest_bytes, usize::max);
        Ok(outcomes)
    }

    /// Ticks until log time is exactly `time`, unless it is later already.
    pub fn wait_until(&mut self, time: LogTime) {
        while self.rules.now() < time {
            self.rules.tick(time.since(self.rules.now()).min(self.genesis.settings.max_tick_ms));
        }
    }

    /// Where `party` stands on `answer`.
    pub fn pending_moves(&self, party: PartyKey, answer: AnswerNo) -> Vec<PendingMove> {
        match self.rules.query(&Query::PendingMoves { party, scope: Scope::Only(vec![answer]) }) {
            Reply::PendingMoves(page) => page.items,
            _ => unreachable!("a query has the reply of its name"),
        }
    }

    /// The game of `challenger` on `answer`, if it has one.
    pub fn story(&self, answer: AnswerNo, challenger: PartyKey) -> Option<GameHistory> {
        match self.rules.query(&Query::GameHistory { answer, challenger }) {
            Reply::GameHistory(story) => story,
            _ => unreachable!("a query has the reply of its name"),
        }
    }
}

fn identity(name: &str) -> Identity {
    Identity::from_secret(blake3::derive_key("tollgate arena", name.as_bytes()))
}
