//! One order on `tiny`, to be answered and disputed any number of times.

use std::sync::{Arc, LazyLock};

use tollgate_adversary::{Arena, Assignment, Cheat, Chronicle, Duellist, Forgery, Play, Plot};
use tollgate_model::{Engine, Model};
use tollgate_player::{Honest, Strategy, Trace, manifest};
use tollgate_protocol::{
    Bisection, By, GameParams, Image, Interval, MAX_TRANSACTION_BYTES, NodeIndex, Refusal, Root,
    Salt, Sampling, Side, StepIndex, Task, Token, Transcript, Verdict,
};
use tollgate_vm::tokens_root;

pub static TINY: LazyLock<Arc<Model>> = LazyLock::new(|| Arc::new(Model::tiny()));

pub static ENGINE: LazyLock<Engine> = LazyLock::new(|| Engine::single_threaded(TINY.clone()));

/// The textbook game and the default one.
pub const ARITIES: [u8; 2] = [2, 32];

pub const OVERTURNED: Verdict = Verdict { winner: Side::Challenger, by: By::Step };
pub const UPHELD: Verdict = Verdict { winner: Side::Server, by: By::Step };

pub struct Table {
    pub arena: Arena,
    pub task: Task,
    pub prompt: Vec<Token>,
    engine: &'static Engine,
    attackers: u32,
}

/// An answer that has been claimed, and its server.
pub struct Sale {
    pub transcript: Transcript,
    pub server: Duellist,
}

impl Table {
    /// Three tokens in and three out, drawn at a temperature: positions of every kind.
    pub fn new(arity: u8) -> Self {
        let sampling = Sampling { temperature_q16: 50_000, top_p_q16: 60_000, seed: 7 };
        Self::with(arity, &[72, 105, 33], sampling, 3)
    }

    /// There is no allowance, so that the honest side has nothing to fall back on.
    pub fn with(arity: u8, prompt: &[Token], sampling: Sampling, max_tokens: u32) -> Self {
        Self::on(&ENGINE, arity, prompt, sampling, max_tokens)
    }

    /// The same on another model than `tiny`.
    pub fn on(
        engine: &'static Engine,
        arity: u8,
        prompt: &[Token],
        sampling: Sampling,
        max_tokens: u32,
    ) -> Self {
        let settings = GameParams { arity, allowance_ms: 0, ..GameParams::default() };
        let (prompt_len, prompt_root) = (prompt.len() as u32, tokens_root(prompt));
        let task = Task {
            prompt_len,
            steering_len: 0,
            prompt_root,
            sampling,
            stop: vec![],
            max_tokens,
            salt: Salt::NONE,
        };
        Self {
            arena: Arena::new(manifest(engine.model(), "tiny"), settings),
            task,
            prompt: prompt.to_vec(),
            engine,
            attackers: 0,
        }
    }

    fn honest(&self) -> Arc<dyn Strategy> {
        Arc::new(Honest::single_threaded(self.engine.model().clone()))
    }

    pub fn assignment(&self) -> Assignment<'_> {
        Assignment { engine: self.engine, task: &self.task, prompt: &self.prompt }
    }

    pub fn bisection(&self) -> Bisection<'static> {
        Bisection::new(self.engine.model().graph(), self.arena.genesis.settings.arity)
    }

    /// Claims `answer`, to be defended promptly by its own trace.
    pub fn sell(&mut self, answer: Forgery) -> Result<Sale, Refusal> {
        let identity = self.arena.enlist("server");
        let order = self.arena.order(identity.key(), &self.task);
        let transcript = self.arena.claim(&identity, order, &self.prompt, &answer)?;
        let (strategy, trace) = (self.honest(), Box::new(answer.trace));
        Ok(Sale { transcript, server: Duellist { identity, strategy, trace, play: Play::Prompt } })
    }

    pub fn sell_truth(&mut self) -> Sale {
        self.sell(self.assignment().truth()).unwrap()
    }

    /// Has a cheat claim an answer. It defends it as if it had been restarted since.
    pub fn cheat(&mut self, seed: u64, plot: Plot) -> Result<(Sale, Arc<Cheat>), Refusal> {
        let [seller, cheat] = [(); 2].map(|()| {
            Cheat::new(Engine::single_threaded(self.engine.model().clone()), seed, move |_, _| {
                Some(plot)
            })
        });
        let identity = self.arena.enlist("server");
        let order = self.arena.order(identity.key(), &self.task);
        let answer = seller.forge(order.id(self.arena.genesis.cluster), &self.task, &self.prompt);
        let transcript = self.arena.claim(&identity, order, &self.prompt, &answer.unwrap())?;
        let server = self.duellist("server", cheat.clone(), &transcript, plot.play);
        Ok((Sale { transcript, server }, cheat))
    }

    pub fn duellist(
        &mut self,
        name: &str,
        strategy: Arc<dyn Strategy>,
        transcript: &Transcript,
        play: Play,
    ) -> Duellist {
        let (identity, trace) = (self.arena.enlist(name), strategy.trace(transcript));
        Duellist { identity, strategy, trace, play }
    }

    pub fn watcher(&mut self, sale: &Sale) -> Duellist {
        self.duellist("watcher", self.honest(), &sale.transcript, Play::Prompt)
    }

    /// Plays a game, which must keep to the bounds on rounds and bytes.
    pub fn play(&mut self, sale: &mut Sale, challenger: &mut Duellist) -> Chronicle {
        let game = self.arena.duel(&sale.transcript, &mut sale.server, challenger).unwrap();
        assert!(
            game.rounds.len() <= self.bisection().round_bound(sale.transcript.lengths()).into()
        );
        assert!(self.arena.checks.largest_bytes <= MAX_TRANSACTION_BYTES);
        game
    }

    /// The game of an honest challenger.
    pub fn watch(&mut self, sale: &mut Sale) -> Chronicle {
        let mut watcher = self.watcher(sale);
        self.play(sale, &mut watcher)
    }

    /// The game of a new challenger who wrongly rejects the result of one step.
    pub fn attack(&mut self, sale: &mut Sale, node: NodeIndex, step: StepIndex) -> Chronicle {
        self.attackers += 1;
        let name = format!("attacker {}", self.attackers);
        let mut attacker = self.duellist(&name, self.honest(), &sale.transcript, Play::Prompt);
        attacker.trace = Box::new(Fork { inner: attacker.trace, node, step });
        self.play(sale, &mut attacker)
    }
}

pub fn last_step(node: NodeIndex) -> StepIndex {
    StepIndex(TINY.graph().steps(node) - 1)
}

/// A trace whose roots after one step are of no state at all.
pub struct Fork {
    pub inner: Box<dyn Trace>,
    pub node: NodeIndex,
    pub step: StepIndex,
}

impl Trace for Fork {
    fn advance(&mut self, interval: Interval) -> bool {
        self.inner.advance(interval)
    }

    fn roots(&mut self, interval: Interval, cuts: &[u32]) -> Vec<Root> {
        let is_after = |cut: u32| match interval {
            Interval::Nodes { .. } => cut > self.node.0,
            Interval::Steps { node, .. } => (node, cut) > (self.node, self.step.0),
        };
        let roots = self.inner.roots(interval, cuts).into_iter().zip(cuts);
        roots.map(|(root, &cut)| if is_after(cut) { Root::from([0; 32]) } else { root }).collect()
    }

    fn image(&self) -> Image {
        self.inner.image()
    }

    fn start_root(&self) -> Root {
        self.inner.start_root()
    }

    fn cache_children(&mut self) -> [Root; 2] {
        self.inner.cache_children()
    }

    fn prove(&mut self, node: NodeIndex, step: StepIndex) -> Vec<u8> {
        self.inner.prove(node, step)
    }

    fn shed(&mut self) {
        self.inner.shed();
    }

    fn heap_bytes(&self) -> usize {
        self.inner.heap_bytes()
    }
}
