//! A party whose every move the test makes, so that a game waits exactly where the test wants it.

use std::sync::Arc;

use futures::StreamExt;
use tokio::runtime::Runtime;
use tollgate_adversary::{Assignment, EditedReplay, Lie, Rng};
use tollgate_client::{Client, Party};
use tollgate_devnet::Layout;
use tollgate_model::{Engine, Model, Replay};
use tollgate_model_import::Catalog;
use tollgate_player::{Trace, respond};
use tollgate_protocol::{
    AnswerId, AnswerNo, AnswerRef, Bisection, Credits, Delivery, Dissection, Filing, Order,
    PendingMove, Receipt, Refusal, Root, Salt, Sampling, Scope, Side, Tariff, Task, Token,
    Transaction, Turn,
};
use tollgate_vm::tokens_root;
use tollgate_wire::market::{Connections, Reach, Sellers};
use tollgate_wire::{Cluster, Founding, new_identity, random, read_key};

use crate::local::{Local, eventually};
use crate::resent::TransactOnce;

const PROMPT: &[Token] = &[1, 2, 3, 4, 5, 6, 7, 8];

pub struct Hand {
    pub party: Party,
    pub model: Arc<Model>,
    pub runtime: Runtime,
}

/// One game, from the hand's side.
pub struct Game {
    hand: Hand,
    pub id: AnswerId,
    answer: AnswerNo,
    trace: EditedReplay,
}

impl Hand {
    /// A new party, bonded and admitted.
    pub fn join(local: &Local) -> Self {
        let (runtime, stake) = (Runtime::new().unwrap(), Credits(1 << 40));
        let party = runtime.block_on(async {
            // A key with no account, so that log time never waits for this connection.
            let reader = new_identity();
            let client = Client::connect_as(
                &Cluster::read(&Founding::cluster_path(local.dir)).unwrap(),
                &reader,
            );
            let operator = client.party(read_key(&Founding::operator_path(local.dir)).unwrap());
            let party = client.party(new_identity());
            operator.issue(party.key(), stake).await.unwrap();
            for key in [party.key(), reader.key()] {
                operator.admit(key, true).await.unwrap();
            }
            party.stake(stake).await.unwrap();
            party
        });
        let name = local.node("gateway").argv.iter().skip_while(|word| *word != "--model").nth(1);
        let model = Catalog::from_env().model(&name.unwrap().clone().into()).unwrap();
        Self { party, model: Arc::new(model), runtime }
    }

    /// Challenges an answer that is right.
    pub fn challenge(self, id: &str) -> Game {
        let (client, id) = (self.party.client(), id.parse().unwrap());
        let transcript = self.runtime.block_on(async {
            let answer = client.answer(AnswerRef::Id(id)).await.unwrap().receipt.answer;
            self.party.transact_once(Transaction::challenge(answer)).await.unwrap();
            client.transcripts_of(vec![answer]).await.remove(0)
        });
        let trace = Replay::new(
            &Engine::single_threaded(self.model.clone()),
            &transcript.task,
            &transcript.prompt,
            &transcript.output,
        );
        Game { hand: self, id, answer: transcript.answer, trace: trace.unwrap().into() }
    }

    /// Sells the local user a wrong answer.
    pub fn cheat(self, local: &Local) -> Game {
        let engine = &Engine::single_threaded(self.model.clone());
        let assignment = Assignment { engine, task: &task(8), prompt: PROMPT };
        let lie = assignment.forge(Lie::Anywhere, || unreachable!(), &mut Rng::new(1, &[]));
        let receipt = self.sell(local, &lie.output, lie.cache_root);
        Game { hand: self, id: receipt.id, answer: receipt.answer, trace: lie.trace }
    }

    /// Sells the local user whatever it is given.
    pub fn sell(&self, local: &Local, output: &[Token], cache_root: Root) -> Receipt {
        self.try_sell(local, output, cache_root).unwrap()
    }

    pub fn try_sell(
        &self,
        local: &Local,
        output: &[Token],
        cache_root: Root,
    ) -> Result<Receipt, Refusal> {
        let (client, model) = (self.party.client(), &self.model);
        let order = Order {
            nonce: random(),
            server: self.party.key(),
            model: model.root(),
            task: task(output.len()),
            tariff: Tariff { prompt_token: Credits(1), output_token: Credits(1) },
            expires_at: client.now().after(600_000),
            epoch: client.epoch().unwrap_or_default(),
            audit: false,
            shortened_by: 0,
            stop_seal: None,
            replay_price: None,
        };
        let order =
            read_key(&Layout::key_path(local.dir, "user")).unwrap().sign(client.cluster(), order);
        let manifest = tollgate_player::manifest(model, "tiny");
        let claim = Filing::new(client.cluster(), &order, &manifest, PROMPT, output, cache_root);
        self.runtime.block_on(self.party.claim(&claim)).map(|it| it.body)
    }

    /// The first that the server with this `name` sends for an order that the local user has signed in `epoch`.
    pub fn order(&self, local: &Local, name: &str, epoch: u64) -> Option<Delivery> {
        let client = self.party.client();
        let [server, user] =
            [name, "user"].map(|it| read_key(&Layout::key_path(local.dir, it)).unwrap());
        self.runtime.block_on(async {
            let offer = client.account(server.key()).await?.offer?;
            let order = Order {
                nonce: random(),
                server: server.key(),
                model: offer.model,
                task: task(8),
                tariff: offer.tariff,
                expires_at: client.now().after(600_000),
                epoch,
                audit: false,
                shortened_by: 0,
                stop_seal: None,
                replay_price: None,
            };
            let seller = Connections::new(Reach::anywhere()).at(server.key(), &offer.endpoint);
            let sale = seller.sell(user.place(client.cluster(), order), PROMPT.to_vec());
            sale.collect::<Vec<_>>().await.into_iter().next()
        })
    }
}

fn task(max_tokens: usize) -> Task {
    Task {
        prompt_len: PROMPT.len() as u32,
        steering_len: 0,
        prompt_root: tokens_root(PROMPT),
        sampling: Sampling::GREEDY,
        stop: vec![],
        max_tokens: max_tokens as u32,
        salt: Salt::NONE,
    }
}

impl Game {
    /// Waits for the other side's move, and returns the pending move that it brings.
    pub fn wait_for_turn(&self) -> PendingMove {
        eventually("the other side has moved", || self.pending_move())
    }

    fn pending_move(&self) -> Option<PendingMove> {
        let Hand { party, runtime, .. } = &self.hand;
        let pending_moves = runtime
            .block_on(party.client().pending_moves(party.key(), Scope::Only(vec![self.answer])));
        pending_moves.into_iter().find(|pending_move| pending_move.turn != Turn::Wait)
    }

    pub fn make_move(&mut self, pending_move: &PendingMove) {
        self.try_move(pending_move).unwrap();
    }

    fn try_move(&mut self, pending_move: &PendingMove) -> Result<(), Refusal> {
        let Hand { party, model, runtime } = &self.hand;
        let bisection = Bisection::new(model.graph(), party.client().genesis().settings.arity);
        let mut transaction = respond(bisection, &mut self.trace, pending_move).unwrap();
        // A false challenger has no root to object to, and heads for the middle.
        if let (Transaction::Move(made), Side::Challenger) = (&mut transaction, pending_move.side) {
            made.segment /= 2;
            let picked = bisection.segment(pending_move.interval, made.segment).unwrap();
            let cuts = Vec::from_iter(bisection.cuts(picked));
            let stated = (!cuts.is_empty()).then(|| self.trace.fingerprints(picked, &cuts));
            made.dissection = Dissection::Stated(stated.unwrap_or_default().into());
        }
        runtime.block_on(party.transact_once(transaction)).map(drop)
    }

    /// Makes every further move as soon as it is due, until the game has a winner.
    pub fn play_out(self) {
        self.play_out_with(Self::make_move);
    }

    /// The same, for a key whose process may make some of the moves first.
    pub fn play_along(self) {
        self.play_out_with(|game, pending_move| _ = game.try_move(pending_move));
    }

    fn play_out_with(mut self, make_move: impl Fn(&mut Self, &PendingMove)) {
        eventually("the game is over", || {
            if let Some(pending_move) = self.pending_move() {
                make_move(&mut self, &pending_move);
            }
            let view = self.hand.party.client().answer(AnswerRef::Id(self.id));
            let games = self.hand.runtime.block_on(view).unwrap().games.items;
            games.iter().find(|game| game.side == Side::Challenger)?.verdict
        });
    }
}
