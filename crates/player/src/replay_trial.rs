//! The kinds of work that a server's move is made of, and a trial of each.
//!
//! Deadlines price all of them at the floor speed, which describes one slow core. A real machine beats
//! that by very different factors: a long batch is bound by arithmetic, and a lone position by memory.

use std::hint::black_box;

use tollgate_model::{Engine, Replay};
use tollgate_protocol::{Bisection, FloorSpeed, Lengths, Manifest, Side, Work};

use crate::floor::{trial, trial_replay};

/// A kind of work in a server's move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplayTrial {
    /// A whole move on the shortest answer. Every move does this much.
    Shortest,
    /// A full batch of a prompt, with its commitment.
    Prompt,
    /// A full batch in which every position samples.
    Output,
    /// The same, under the dearest steering.
    Steered,
    /// A full batch halfway through the longest run. It attends as much as that run does on average.
    Late,
}

impl ReplayTrial {
    /// Each call of the result does this work once, on the calling thread and on any device that `engine`
    /// has, and says what it is worth at the floor speed. `registered` must describe the model.
    pub fn prepare(self, engine: &Engine, registered: &Manifest) -> Box<dyn FnMut() -> Work> {
        let engine = engine.clone().with_threads(1).with_prefixes(0).with_own_count();
        let batch = (engine.replay_positions() as u32).min(registered.context - 1);
        let FloorSpeed { prefill_ns, attention_ns, steer_ns, .. } = registered.floor;
        let worth = |first: u32, extra_ns: u64| {
            let each_ns = prefill_ns + extra_ns + attention_ns * u64::from(first + batch / 2);
            Work(u64::from(batch) * each_ns / 1000)
        };
        match self {
            Self::Shortest => {
                let lengths = Lengths::plain(1, 1);
                let steps = Bisection::new(&registered.graph, 2).most_steps(lengths);
                let work = registered.worst_move(Side::Server, lengths);
                counted(work, move || trial(&engine, lengths, steps))
            }
            Self::Prompt => {
                counted(worth(0, 0), move || trial_replay(&engine, batch, false, &[0]).root())
            }
            Self::Output => counted(worth(0, 0), sample_batch(engine, batch, false)),
            Self::Steered => counted(worth(0, steer_ns), sample_batch(engine, batch, true)),
            Self::Late => {
                let first = (registered.context - batch) / 2;
                let work = worth(first, 0);
                match engine.rehearse(first as usize..(first + batch) as usize) {
                    Ok(mut forward) => Box::new(move || forward().map_or(Work(0), |()| work)),
                    Err(_) => Box::new(|| Work(0)),
                }
            }
        }
    }
}

fn counted<T>(work: Work, mut job: impl FnMut() -> T + 'static) -> Box<dyn FnMut() -> Work> {
    Box::new(move || {
        black_box(job());
        work
    })
}

/// The first batch of a replay samples at every position, even if the claimed tokens turn out wrong.
fn sample_batch(engine: Engine, positions: u32, is_steered: bool) -> impl FnMut() -> Replay {
    let spellings = engine.model().weights().spellings();
    // The trial's automaton takes any number of this letter. A dead one would cost nothing to steer by.
    let letter = (0..engine.model().shape().vocabulary as u32).find(|&it| spellings.of(it) == b"e");
    let claimed = vec![letter.unwrap_or(1); positions as usize];
    move || {
        let mut replay = trial_replay(&engine, 1, is_steered, &claimed);
        replay.advance();
        replay
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tollgate_model::Model;

    use super::*;

    #[test]
    fn a_batch_of_output_runs_every_position_that_it_is_credited_with() {
        for is_steered in [false, true] {
            let engine = Engine::single_threaded(Arc::new(Model::tiny()));
            let batch = engine.replay_positions() as u32;
            sample_batch(engine.clone(), batch, is_steered)();
            assert_eq!(engine.positions_run(), u64::from(batch));
        }
    }
}
