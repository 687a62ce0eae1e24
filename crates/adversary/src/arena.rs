//! The judge's real rules, in memory, behind the same checks that a replica makes.

use std::time::Duration;

use tollgate_advocate::thread_time;
use tollgate_protocol::{
    Act, AnswerNo, Batch, Claim, ClusterId, Credits, Done, Duty, Genesis, Identity, LogTime,
    Manifest, Order, PartyKey, Query, Refusal, Reply, Scope, Settings, Signed, SignedBatch, Story,
    Tariff, Task, Terms, Token, Transcript, encode, encoded_len,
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
    /// The longest act.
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
    pub fn new(manifest: Manifest, settings: Settings) -> Self {
        settings.check().expect("the settings allow games");
        let (operator, user) = (identity("operator"), identity("user"));
        let genesis = Genesis {
            cluster: ClusterId([1; 32]),
            operator: operator.key(),
            replicas: [Self::judge().key(); _],
            settings,
            terms: Terms::default(),
        };
        let rules = Rules::open(MemoryStore::default(), &genesis).expect("the store is empty");
        let register = Act::Register(Box::new(manifest.clone()));
        let checks = Checks::default();
        let mut arena = Self { rules, genesis, manifest, checks, operator, user, orders: 0 };
        arena.act(&arena.operator.clone(), register).expect("the manifest allows games");
        arena.enlist("user");
        arena
    }

    /// The party of this name, with plenty of credits and plenty of stake.
    pub fn enlist(&mut self, name: &str) -> Identity {
        let party = identity(name);
        // Enlisting twice is refused as a repeat, and does no harm.
        _ = self.act(&self.operator.clone(), Act::Issue { to: party.key(), total: FORTUNE });
        _ = self.act(&party, Act::Stake { total: FORTUNE.percent(50) });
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
            audit: false,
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
        let claim = Claim::new(order, &self.manifest.image, output, cache_root);
        for piece in claim.pieces(prompt, output) {
            if let Done::Claimed(receipt) = self.act(server, piece)?
                && let Reply::Transcripts(mut page) =
                    self.rules.query(&Query::Transcripts(Scope::Only(vec![receipt.answer])))
            {
                return Ok(page.items.remove(0));
            }
        }
        unreachable!("the last piece completes a claim")
    }

    /// Signs one act and submits it.
    pub fn act(&mut self, party: &Identity, act: Act) -> Result<Done, Refusal> {
        let batch = party.sign_batch(self.genesis.cluster, Batch { acts: vec![act] });
        self.submit(&encode(&batch))?.remove(0)
    }

    /// Takes bytes off the wire.
    pub fn submit(&mut self, bytes: &[u8]) -> Result<Vec<Result<Done, Refusal>>, Refusal> {
        let (cluster, start) = (self.genesis.cluster, thread_time());
        let SignedBatch { body: Batch { acts }, signer, .. } = Batch::open(cluster, bytes)?;
        let check =
            |act: &Act| act.check(cluster, signer).and_then(|()| self.rules.act(signer, act));
        let outcomes = acts.iter().map(check).collect();
        let Checks { largest_bytes, slowest } = &mut self.checks;
        *slowest = (*slowest).max(thread_time() - start);
        *largest_bytes = acts.iter().map(encoded_len).fold(*largest_bytes, usize::max);
        Ok(outcomes)
    }

    /// Ticks until log time is exactly `time`, unless it is later already.
    pub fn wait_until(&mut self, time: LogTime) {
        while self.rules.now() < time {
            self.rules.tick(time.since(self.rules.now()).min(self.genesis.settings.max_tick_ms));
        }
    }

    /// Where `party` stands on `answer`.
    pub fn duties(&self, party: PartyKey, answer: AnswerNo) -> Vec<Duty> {
        match self.rules.query(&Query::Duties { party, scope: Scope::Only(vec![answer]) }) {
            Reply::Duties(page) => page.items,
            _ => unreachable!("a query has the reply of its name"),
        }
    }

    /// The game of `challenger` on `answer`, if it has one.
    pub fn story(&self, answer: AnswerNo, challenger: PartyKey) -> Option<Story> {
        match self.rules.query(&Query::Story { answer, challenger }) {
            Reply::Story(story) => story,
            _ => unreachable!("a query has the reply of its name"),
        }
    }
}

fn identity(name: &str) -> Identity {
    Identity::from_secret(blake3::derive_key("tollgate arena", name.as_bytes()))
}
