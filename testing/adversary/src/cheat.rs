//! A server that lies.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use tollgate_client::Client;
use tollgate_model::{Engine, Model, Replay};
use tollgate_player::{Honest, Line, Strategy, Trace, respond};
use tollgate_player_runtime::Setup;
use tollgate_protocol::{
    AnswerId, AnswerNo, Bisection, Interval, PendingMove, StopRule, Task, Token, Transaction,
    Transcript, Turn, encode,
};

use crate::lie::coarsened;
use crate::moves::{ends_soon, made_up_dissection, made_up_reply, picked, reply, round_of};
use crate::tamperer::Tamperer;
use crate::{Assignment, Edit, EditedReplay, Forgery, Lie, Play, Rng};

/// How many answers a cheat remembers things about. It can work all of them out again.
const MEMORY: usize = 1 << 20;

/// How one answer is to be wrong, and how it is to be defended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plot {
    /// What is wrong with it.
    pub lie: Lie,
    /// How its games are played.
    pub play: Play,
}

type Plan = Box<dyn Fn(AnswerId, &Task) -> Option<Plot> + Send + Sync>;

/// The [`Strategy`] of servers that lie in some answers and are honest in the rest. Each lie follows
/// from the seed and the answer's id, so it is the same after a restart.
pub struct Cheat {
    pub(crate) honest: Honest,
    pub(crate) seed: u64,
    plan: Plan,
    altered: OnceLock<Arc<Model>>,
    /// Finding an edit that counts takes several runs, and defending it only one.
    edits: Mutex<BTreeMap<AnswerId, Edit>>,
    /// Moves name an answer by its number, which the plan does not know.
    plays: Mutex<BTreeMap<AnswerNo, Play>>,
}

impl Cheat {
    /// Lies in the answers for which `plan` has a plot. It must always give the same for one answer.
    pub fn new(
        engine: Engine,
        seed: u64,
        plan: impl Fn(AnswerId, &Task) -> Option<Plot> + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (altered, edits, plays) = Default::default();
        Arc::new(Self { honest: Honest(engine), seed, plan: Box::new(plan), altered, edits, plays })
    }

    /// The plot for an answer, or none if it is to be right.
    pub fn plot(&self, id: AnswerId, task: &Task) -> Option<Plot> {
        (self.plan)(id, task)
    }

    /// Makes the wrong answer to an order that the manifest admits, unless it is to be right.
    pub fn forge(&self, id: AnswerId, task: &Task, prompt: &[Token]) -> Option<Forgery> {
        let (lie, defence) = (self.plot(id, task)?.lie, &self.honest.0);
        let altered = || self.altered.get_or_init(|| Arc::new(coarsened(defence.model()))).clone();
        let rng = &mut Rng::new(self.seed, &[b"lie", &id.0]);
        // Selling is not replaying.
        let engine = &defence.clone().with_own_count();
        let mut forgery = Assignment { engine, task, prompt }.forge(lie, altered, rng);
        if lie != Lie::Weights {
            forgery.trace.move_to(defence);
        }
        forgery.edit.inspect(|&edit| remember(&self.edits, id, edit));
        Some(forgery)
    }

    /// The same for an order with stop strings. The judge refuses an answer that does not end at the first.
    pub fn forge_to_stop(
        &self,
        id: AnswerId,
        task: &Task,
        prompt: &[Token],
        rule: &Arc<StopRule>,
    ) -> Option<Forgery> {
        let engine = &self.honest.0.clone().with_own_count();
        let ending = |run: Forgery| {
            let max_tokens = rule.stop_in(&run.output).map_or(task.max_tokens, |it| it as u32);
            Task { max_tokens, ..task.clone() }
        };
        let edit =
            self.forge(id, &ending(Assignment { engine, task, prompt }.truth()), prompt)?.edit;
        let tell = |task: &Task| match edit {
            Some(it) => {
                Some(Forgery::of(Assignment { engine, task, prompt }.edited(&[], it), edit))
            }
            None => self.forge(id, task, prompt),
        };
        // The lie may move the stop.
        tell(&ending(tell(task)?))
    }

    /// The run that it defends an answer with.
    ///
    /// # Panics
    /// If the manifest would not admit the claim.
    pub fn replay(
        &self,
        id: AnswerId,
        task: &Task,
        prompt: &[Token],
        output: &[Token],
    ) -> EditedReplay {
        let (engine, edit) = (&self.honest.0, lock(&self.edits).get(&id).copied());
        let honest = || Replay::new(engine, task, prompt, output).expect("it is admitted").into();
        match edit {
            Some(edit) => Assignment { engine, task, prompt }.edited(output, edit),
            None => self.forge(id, task, prompt).map_or_else(honest, |forgery| forgery.trace),
        }
    }

    /// Turns the setup of an honest server's player runtime into this cheat's.
    pub fn setup(self: &Arc<Self>, honest: Setup) -> Setup {
        self.setup_with_drain(honest, None)
    }

    /// The same, but any garbage goes through `drain`. There it does not use up the rate that the judge
    /// guarantees the server for the defence of its right answers.
    pub fn setup_with_drain(self: &Arc<Self>, honest: Setup, drain: Option<Client>) -> Setup {
        let cheat = self.clone();
        let play = move |_, answer| lock(&cheat.plays).get(&answer).copied().unwrap_or_default();
        Setup {
            strategy: self.clone(),
            courier: Tamperer::before(honest.courier.clone(), drain, play),
            ..honest
        }
    }

    /// Defends the false run on the way to the lie, and makes fingerprints up everywhere else.
    fn scatter(
        &self,
        id: AnswerId,
        bisection: Bisection<'_>,
        trace: &mut dyn Trace,
        pending_move: &PendingMove,
    ) -> Option<Transaction> {
        let interval = pending_move.interval;
        let mut rng = Rng::new(self.seed, &[b"story", &id.0, &encode(&interval)]);
        if !self.is_about_the_lie(id, interval) {
            return Some(made_up_reply(bisection, pending_move, &mut rng));
        }
        let made = reply(bisection, trace, pending_move)?;
        Some(match self.is_about_the_lie(id, picked(bisection, pending_move, made.segment)?) {
            true => Transaction::Move(made),
            false => made_up_dissection(bisection, pending_move, made.segment, &mut rng),
        })
    }

    /// Whether the way to the corrupted node leads through `interval`.
    fn is_about_the_lie(&self, id: AnswerId, interval: Interval) -> bool {
        lock(&self.edits).get(&id).is_none_or(|edit| match interval {
            Interval::Nodes { start, end } => (start..end).contains(&edit.node),
            Interval::Steps { node, .. } => node == edit.node,
        })
    }
}

impl Strategy for Cheat {
    fn trace(&self, transcript: &Transcript) -> Box<dyn Trace> {
        let Transcript { id, task, prompt, output, .. } = transcript;
        Box::new(self.replay(*id, task, prompt, output))
    }

    fn respond(
        &self,
        _: Line,
        transcript: &Transcript,
        bisection: Bisection<'_>,
        trace: &mut dyn Trace,
        pending_move: &PendingMove,
    ) -> Option<Transaction> {
        let (Transcript { id, task, .. }, lengths) = (transcript, transcript.lengths());
        let PendingMove { answer, interval, .. } = *pending_move;
        match self.plot(*id, task).map(|plot| plot.play) {
            Some(play @ (Play::LastMoment | Play::Garbage)) => remember(&self.plays, answer, play),
            Some(Play::Silent) => {
                let mut rng = Rng::new(self.seed, &[b"silence", &id.0]);
                let last_round = rng.below(bisection.round_bound(lengths).into());
                // Most games are shorter than the bound.
                let may_be_last = ends_soon(bisection, picked(bisection, pending_move, 0)?);
                if may_be_last || round_of(bisection, lengths, interval) >= last_round {
                    return None;
                }
            }
            Some(Play::Scatter) if pending_move.turn != Turn::Prove => {
                return self.scatter(*id, bisection, trace, pending_move);
            }
            _ => {}
        }
        respond(bisection, trace, pending_move)
    }
}

pub(crate) fn remember<K: Ord, V>(memory: &Mutex<BTreeMap<K, V>>, key: K, value: V) {
    let mut memory = lock(memory);
    if memory.len() == MEMORY {
        memory.pop_first();
    }
    memory.insert(key, value);
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}
