//! A party whose every move the test makes, so that a game waits exactly where the test wants it.

use std::sync::Arc;

use tokio::runtime::Runtime;
use tollgate_adversary::{Assignment, Dice, Lie};
use tollgate_catalog::Catalog;
use tollgate_client::{Client, Party};
use tollgate_cluster::Layout;
use tollgate_model::{Model, Replay};
use tollgate_player::respond;
use tollgate_protocol::{
    Act, AnswerId, AnswerNo, AnswerRef, Claim, Course, Credits, Duty, Order, Sampling, Scope,
    Tariff, Task, Turn,
};
use tollgate_vm::tokens_root;
use tollgate_wire::{Cluster, Founding, new_identity, random, read_key};

use crate::local::{Local, eventually};

pub struct Hand {
    party: Party,
    model: Arc<Model>,
    runtime: Runtime,
}

/// One game, from the hand's side.
pub struct Game {
    hand: Hand,
    pub id: AnswerId,
    answer: AnswerNo,
    trace: Replay,
}

impl Hand {
    /// A new bonded party.
    pub fn join(local: &Local) -> Self {
        let (runtime, stake) = (Runtime::new().unwrap(), Credits(1 << 40));
        let party = runtime.block_on(async {
            let client =
                Client::connect(&Cluster::read(&Founding::cluster_path(local.dir)).unwrap());
            let operator = client.party(read_key(&Founding::operator_path(local.dir)).unwrap());
            let party = client.party(new_identity());
            operator.issue(party.key(), stake).await.unwrap();
            party.stake(stake).await.unwrap();
            party
        });
        let model = Catalog::from_env().model(&local.roster.model.clone().into()).unwrap();
        Self { party, model: Arc::new(model), runtime }
    }

    /// Challenges an answer that is right.
    pub fn challenge(self, id: &str) -> Game {
        let (client, id) = (self.party.client(), id.parse().unwrap());
        let transcript = self.runtime.block_on(async {
            let answer = client.answer(AnswerRef::Id(id)).await.unwrap().receipt.answer;
            self.party.act(Act::Challenge { answer }).await.unwrap();
            client.transcripts_of(vec![answer]).await.remove(0)
        });
        let trace = Replay::new(
            self.model.clone(),
            &transcript.task,
            &transcript.prompt,
            &transcript.output,
        );
        Game { hand: self, id, answer: transcript.answer, trace: trace.unwrap() }
    }

    /// Sells the local user a wrong answer.
    pub fn cheat(self, local: &Local) -> Game {
        let (client, model, prompt) = (self.party.client(), &self.model, &[1, 2, 3, 4, 5, 6, 7, 8]);
        let (prompt_root, sampling) = (tokens_root(prompt), Sampling::GREEDY);
        let task = Task { prompt_len: 8, prompt_root, sampling, stop: vec![], max_tokens: 8 };
        let assignment = Assignment { model, task: &task, prompt };
        let lie = assignment.forge(Lie::Anywhere, || unreachable!(), &mut Dice::new(1, &[]));
        let order = Order {
            nonce: random(),
            server: self.party.key(),
            model: model.root(),
            task,
            tariff: Tariff { prompt_token: Credits(1), output_token: Credits(1) },
            expires_at: client.now().after(600_000),
        };
        let order =
            read_key(&Layout::key_path(local.dir, "user")).unwrap().sign(client.cluster(), order);
        let claim = Claim::new(order, model.image(), &lie.output, lie.cache_root);
        let receipt =
            self.runtime.block_on(self.party.claim(&claim, prompt, &lie.output)).unwrap().body;
        Game { hand: self, id: receipt.id, answer: receipt.answer, trace: lie.trace }
    }
}

impl Game {
    /// Waits for the other side's move, and returns the duty that it brings.
    pub fn wait_for_turn(&self) -> Duty {
        eventually("the other side has moved", || self.duty())
    }

    fn duty(&self) -> Option<Duty> {
        let Hand { party, runtime, .. } = &self.hand;
        let duties =
            runtime.block_on(party.client().duties(party.key(), Scope::Only(vec![self.answer])));
        duties.into_iter().find(|duty| duty.turn != Turn::Wait)
    }

    pub fn make_move(&mut self, duty: &Duty) {
        let Hand { party, model, runtime } = &self.hand;
        let course = Course::new(model.graph(), party.client().genesis().settings.arity);
        let mut act = respond(course, &mut self.trace, duty).unwrap();
        // A false challenger has no root to object to, and heads for the middle.
        if let Act::Pick { segment, .. } = &mut act {
            *segment /= 2;
        }
        runtime.block_on(party.act(act)).unwrap();
    }

    /// Makes every further move as soon as it is due, until the game has a winner.
    pub fn play_out(mut self) {
        eventually("the game is over", || {
            if let Some(duty) = self.duty() {
                self.make_move(&duty);
            }
            let view = self.hand.party.client().answer(AnswerRef::Id(self.id));
            self.hand.runtime.block_on(view).unwrap().games.items.first()?.verdict
        });
    }
}
