//! The time under which no judge could settle a workload's storms: what the parties must compute.
//!
//! Each wrong answer's game is played once to its proof, by both sides, with nothing sent, signed or
//! checked. So the challengers share all their work, and nobody ever waits.

use std::fmt;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use parking_lot::Mutex;
use serde::Serialize;
use tollgate_adversary::{Cheat, Play, Plot};
use tollgate_model::{Engine, Model, Replay};
use tollgate_model_import::Catalog;
use tollgate_player::{Trace, respond};
use tollgate_protocol::{
    AnswerId, AnswerNo, AssertionNo, Bisection, Dissection, Lengths, Move, PendingMove, Side, Task,
    Token, Transaction, Turn, encoded_len,
};

use crate::plan::{Contest, Plan};
use crate::workload::Workload;

/// Enough that no trace is still in a processor's cache when its game begins, as none is in a storm.
const ANSWERS_AT_ONCE: usize = 8192;

/// What the parties' own computation takes, on all the cores that the caller may use.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Floor {
    cores: usize,
    answers: usize,
    /// The games, when both sides have their traces at hand.
    games_s: f64,
    /// Making both sides' traces, when neither has.
    replays_s: f64,
    dissections: usize,
    /// One game's moves on each answer.
    move_bytes: usize,
}

/// A wrong answer, as its server remembers it without the trace.
struct Sale {
    cheat: Arc<Cheat>,
    id: AnswerId,
    task: Task,
    prompt: Vec<Token>,
    output: Vec<Token>,
}

/// Measures the floor of `workload`, for dissections of at most `arity` segments.
pub fn floor(workload: Workload, arity: u8) -> Result<Floor> {
    let plan = Plan::new(workload)?;
    let model = Arc::new(Catalog::from_env().model(&plan.workload.model)?);
    let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let contests: Vec<_> = plan.contests().collect();
    let mut floor = Floor { cores, ..Floor::default() };
    for contests in contests.chunks(ANSWERS_AT_ONCE) {
        let (sales, _) = timed(cores, contests.iter(), |contest| Sale::new(&plan, &model, contest));
        let (mut traces, replays_s) =
            timed(cores, sales.iter().flatten(), |sale| (sale.lengths(), sale.traces(&model)));
        let bisection = Bisection::new(model.graph(), arity);
        let (games, games_s) = timed(cores, traces.iter_mut(), |(lengths, sides)| {
            play(bisection.fitted_to(*lengths), *lengths, sides)
        });
        floor.answers += games.len();
        floor.games_s += games_s;
        floor.replays_s += replays_s;
        floor.dissections += games.iter().map(|(rounds, _)| rounds).sum::<usize>();
        floor.move_bytes += games.iter().map(|(_, bytes)| bytes).sum::<usize>();
    }
    Ok(floor)
}

impl Sale {
    fn new(plan: &Plan, model: &Arc<Model>, contest: &Contest) -> Option<Self> {
        let plot = Plot { lie: contest.cheat?.0, play: Play::Prompt };
        let cheat =
            Cheat::new(Engine::single_threaded(model.clone()), plan.workload.seed, move |_, _| {
                Some(plot)
            });
        let wish = plan.wish(contest.ticket, model.shape().vocabulary as u32);
        let id = AnswerId(*blake3::hash(&contest.ticket.nonce()).as_bytes());
        let output = cheat.forge(id, &wish.task, &wish.prompt)?.output;
        Some(Self { cheat, id, task: wish.task, prompt: wish.prompt, output })
    }

    fn lengths(&self) -> Lengths {
        Lengths::plain(self.task.prompt_len, self.output.len() as u32)
    }

    /// The server's, and the challengers'.
    fn traces(&self, model: &Arc<Model>) -> [Box<dyn Trace>; 2] {
        let Self { cheat, id, task, prompt, output } = self;
        let honest = Replay::new(&Engine::single_threaded(model.clone()), task, prompt, output);
        let lie = cheat.replay(*id, task, prompt, output);
        let mut traces: [Box<dyn Trace>; 2] =
            [Box::new(lie), Box::new(honest.expect("it has been sold"))];
        traces.iter_mut().for_each(|trace| _ = trace.root());
        traces
    }
}

/// Plays one game, and gives its rounds and the bytes of its moves.
fn play(
    bisection: Bisection<'_>,
    lengths: Lengths,
    sides: &mut [Box<dyn Trace>; 2],
) -> (usize, usize) {
    let [mut mover, mut opponent] = sides.each_mut().map(Box::as_mut);
    let mut owed = PendingMove {
        answer: AnswerNo(0),
        side: Side::Server,
        assertion: AssertionNo(0),
        interval: bisection.whole(lengths),
        turn: Turn::Reply(Arc::default()),
        deadline: None,
        sequence: None,
        following: None,
        standby_for: None,
        allowance_ms: None,
    };
    let mut rounds = 0;
    let mut bytes = 0;
    while owed.interval.lone_step().is_none()
        && let Some(reply) = respond(bisection, mover, &owed)
        && let Transaction::Move(Move { segment, dissection, .. }) = &reply
        && let Dissection::Stated(fingerprints) = dissection
    {
        if rounds > 0 {
            owed.interval =
                bisection.segment(owed.interval, *segment).expect("a pick names a segment");
        }
        owed.turn = Turn::Reply(fingerprints.clone());
        rounds += usize::from(!fingerprints.is_empty());
        bytes += encoded_len(&reply);
        std::mem::swap(&mut mover, &mut opponent);
    }
    let proof = respond(bisection, &mut *sides[1], &PendingMove { turn: Turn::Prove, ..owed });
    (rounds, bytes + proof.as_ref().map_or(0, encoded_len))
}

/// Does `work` for each of `items` on `cores` threads, and gives the seconds that this took.
fn timed<Item, Effect: Send>(
    cores: usize,
    items: impl Iterator<Item = Item> + Send,
    work: impl Fn(Item) -> Effect + Sync,
) -> (Vec<Effect>, f64) {
    let (items, started) = (Mutex::new(items), Instant::now());
    let share = || Vec::from_iter(std::iter::from_fn(|| items.lock().next()).map(&work));
    let done = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..cores).map(|_| scope.spawn(share)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("no work panics")).collect()
    });
    (done, started.elapsed().as_secs_f64())
}

impl fmt::Display for Floor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cores, answers, games_s, replays_s, dissections, move_bytes } = self;
        writeln!(f, "{answers} wrong answers, {dissections} dissections, {move_bytes} bytes")?;
        write!(f, "on {cores} cores: {games_s:.2} s for games, and {replays_s:.2} s for replays")
    }
}
