//! What a dispute costs each side in processor time, beside a replay and beside the floor speed.
//!
//!     cargo bench -p tollgate-adversary --bench dispute -- [MODEL [PROMPT [OUTPUT [GAMES [ARITY]]]]]

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use tollgate_adversary::{Arena, Cheat, Lie, Play, Plot, Rng};
use tollgate_model::{Engine, Model};
use tollgate_model_import::Catalog;
use tollgate_player::{Honest, Strategy, Trace, manifest, respond};
use tollgate_player_runtime::{check_fitness, thread_time};
use tollgate_protocol::{
    Bisection, Dissection, GameParams, Interval, Move, Salt, Sampling, Side, Task, Transaction,
    Transcript,
};
use tollgate_vm::tokens_root;

/// One side's time, over all games.
#[derive(Default)]
struct Spent {
    replay: Duration,
    /// Between positions, inside a position, and in the VM.
    moves: [Duration; 3],
    /// The largest share of what the floor allows that any move took, replay included.
    of_floor: f64,
    trace_bytes: usize,
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1).filter(|argument| argument != "--bench");
    let name = arguments.next().unwrap_or("tiny".to_owned());
    let mut number = |default| arguments.next().map_or(Ok(default), |text| text.parse::<u32>());
    let (prompt_len, max_tokens, games) = (number(105)?, number(23)?, number(300)?);
    let settings = GameParams { arity: number(32)?.try_into()?, ..GameParams::default() };

    let model = Arc::new(Catalog::from_env().model(&name.parse()?)?);
    let mut arena = Arena::new(manifest(&model, "bench"), settings);
    println!("{:?}", arena.manifest.floor);
    println!("one core has {:.1} times that speed", check_fitness(&model, &arena.manifest)?);
    let plot = Plot { lie: Lie::Anywhere, play: Play::Prompt };
    let cheat = Cheat::new(Engine::single_threaded(model.clone()), 0, move |_, _| Some(plot));
    let (server, mut rng) = (arena.enlist("server"), Rng::new(0, &[]));
    let (mut spent, mut dissections) = (<[Spent; 2]>::default(), Vec::new());
    for _ in 0..games {
        let prompt: Vec<_> = (0..prompt_len).map(|_| rng.below(256)).collect();
        let (prompt_root, sampling) = (tokens_root(&prompt), Sampling::GREEDY);
        let task = Task {
            prompt_len,
            steering_len: 0,
            prompt_root,
            sampling,
            stop: vec![],
            max_tokens,
            salt: Salt::NONE,
        };
        let order = arena.order(server.key(), &task);
        let answer =
            cheat.forge(order.id(arena.genesis.cluster), &task, &prompt).ok_or("no lie")?;
        let transcript = arena.claim(&server, order, &prompt, &answer)?;
        dissections.extend(play(&mut arena, &model, &cheat, &transcript, &mut spent)?);
    }

    let each = |total: usize| total as f64 / f64::from(games);
    let (rounds, roots) = (each(dissections.len()), each(dissections.iter().sum()));
    println!("{rounds:.1} rounds and {roots:.0} roots a game; {:?}", arena.checks);
    for (side, spent) in ["server", "challenger"].into_iter().zip(spent) {
        let (replay, moves) = (spent.replay / games, spent.moves.map(|time| time / games));
        let replays = 1.0 + moves.iter().sum::<Duration>().div_duration_f64(replay);
        println!(
            "{side}: replay {replay:.2?}; moves by position, node and step {moves:.2?}; \
             {replays:.2} replays' worth; at worst {:.2} of the floor's time; {} KiB a trace",
            spent.of_floor,
            spent.trace_bytes / games as usize / 1024,
        );
    }
    Ok(())
}

/// Plays a game in which each side starts with nothing, and returns each dissection's roots.
fn play(
    arena: &mut Arena,
    model: &Arc<Model>,
    cheat: &Cheat,
    transcript: &Transcript,
    spent: &mut [Spent; 2],
) -> Result<Vec<usize>, Box<dyn Error>> {
    let parties = [arena.enlist("server"), arena.enlist("challenger")];
    let (answer, mut roots) = (transcript.answer, Vec::new());
    let bisection =
        Bisection::new(model.graph(), arena.genesis.settings.arity).fitted_to(transcript.lengths());
    let whole = bisection.whole(transcript.lengths());
    let mut traces = [cheat as &dyn Strategy, &Honest::single_threaded(model.clone())]
        .map(|it| replay(it, transcript, whole));
    arena.transact(&parties[1], Transaction::challenge(answer))?;
    let next = |arena: &Arena| {
        (0..2).find_map(|n| Some((n, arena.pending_moves(parties[n].key(), answer).pop()?)))
    };
    while let Some((side, pending_move)) = next(arena) {
        let ((trace, replay), start) = (&mut traces[side], thread_time());
        let transaction = respond(bisection, trace.as_mut(), &pending_move).ok_or("no move")?;
        let time = thread_time() - start;
        let (phase, steps) = match pending_move.interval {
            Interval::Nodes { start, end } => {
                (usize::from(end.0 - start.0 <= model.graph().nodes_per_position()), 0)
            }
            Interval::Steps { end, .. } => (2, end.0),
        };
        let role = [Side::Server, Side::Challenger][side];
        let allowed =
            Duration::from_micros(arena.manifest.floor.work(role, transcript.lengths(), steps).0);
        spent[side].moves[phase] += time;
        spent[side].of_floor = spent[side].of_floor.max((*replay + time).div_duration_f64(allowed));
        if let Transaction::Move(Move { dissection: Dissection::Stated(stated), .. }) = &transaction
        {
            roots.extend(Some(stated.len()).filter(|&cuts| cuts > 0));
        }
        arena.transact(&parties[side], transaction)?;
    }
    for (spent, (trace, replay)) in spent.iter_mut().zip(traces) {
        spent.replay += replay;
        spent.trace_bytes += trace.heap_bytes();
    }
    Ok(roots)
}

fn replay(
    strategy: &dyn Strategy,
    transcript: &Transcript,
    whole: Interval,
) -> (Box<dyn Trace>, Duration) {
    let (start, mut trace) = (thread_time(), strategy.trace(transcript));
    while trace.advance(whole) {}
    (trace, thread_time() - start)
}
