//! Running an overturned answer's order again, to show what the model really says.
//!
//! Any visitor can ask for this. So there is one thread, a short queue, and a limit on each run's
//! length and time. Results are kept, and visitors who want the same one share it.

use std::collections::VecDeque;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tollgate_archive::Tokens;
use tollgate_model::{Engine, Model, Run};
use tollgate_protocol::{AnswerId, Root, Token};

/// How many runs may wait for the thread.
const QUEUED: usize = 8;
/// How many are remembered, those that wait included.
const KEPT: usize = 1024;
/// A run stops after so many positions. That bounds its memory.
const MOST_POSITIONS: usize = 4096;
const MOST_TIME: Duration = Duration::from_secs(60);

/// What has been found so far.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rerun {
    pub output: Vec<Token>,
    /// Whether the run has ended, or has been stopped at a limit.
    pub is_over: bool,
    /// The run's final state, if it has ended.
    pub root: Option<Root>,
}

struct Job {
    model: Arc<Model>,
    tokens: Tokens,
    rerun: Weak<Mutex<Rerun>>,
}

pub struct Reruns {
    queue: SyncSender<Job>,
    /// Oldest first.
    kept: Mutex<VecDeque<(AnswerId, Arc<Mutex<Rerun>>)>>,
}

impl Reruns {
    pub fn start() -> Self {
        let (queue, jobs) = sync_channel(QUEUED);
        std::thread::spawn(move || jobs.into_iter().for_each(|job| run(job, MOST_POSITIONS)));
        Self { queue, kept: Mutex::default() }
    }

    /// How far the run of answer `id` has got. It is queued if it is new, unless the queue is full.
    pub fn follow(&self, id: AnswerId, model: &Arc<Model>, tokens: Tokens) -> Rerun {
        let mut kept = self.kept.lock();
        if let Some((_, rerun)) = kept.iter().find(|(known, _)| *known == id) {
            return rerun.lock().clone();
        }
        let rerun = Arc::default();
        let job = Job { model: model.clone(), tokens, rerun: Arc::downgrade(&rerun) };
        if self.queue.try_send(job).is_ok() {
            if kept.len() == KEPT {
                kept.pop_front();
            }
            kept.push_back((id, rerun));
        }
        Rerun::default()
    }
}

fn run(Job { model, tokens, rerun }: Job, most_positions: usize) {
    let Some(rerun) = rerun.upgrade() else { return };
    let started = Instant::now();
    let run = Run::new(&model, tokens.task, tokens.prompt).ok();
    if let Some(mut run) = run.filter(|run| run.prompt().len() <= most_positions) {
        let engine = Engine::single_threaded(model);
        run.expect(tokens.output);
        while !run.is_finished() && run.position() < most_positions && started.elapsed() < MOST_TIME
        {
            engine.advance(&mut [&mut run], engine.replay_positions());
            rerun.lock().output = run.output().to_vec();
        }
        let root = run.is_finished().then(|| engine.commit(&run).root);
        rerun.lock().root = root;
    }
    rerun.lock().is_over = true;
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{Salt, Sampling, Task};

    use super::*;

    fn order(max_tokens: u32) -> (Arc<Model>, Tokens) {
        let prompt = vec![5, 6, 7];
        let prompt_root = tollgate_vm::tokens_root(&prompt);
        let sampling = Sampling::GREEDY;
        let task = Task {
            prompt_len: 3,
            steering_len: 0,
            prompt_root,
            sampling,
            stop: vec![],
            max_tokens,
            salt: Salt::NONE,
        };
        (Model::tiny().into(), Tokens { task, prompt, output: vec![1, 1] })
    }

    #[test]
    fn a_long_run_is_stopped_and_gives_the_start_of_the_right_output() {
        let (model, tokens) = order(40);
        let [whole, cut, none] = [MOST_POSITIONS, 10, 2].map(|most_positions| {
            let rerun = Arc::default();
            let (model, tokens) = (model.clone(), tokens.clone());
            run(Job { model, tokens, rerun: Arc::downgrade(&rerun) }, most_positions);
            Arc::into_inner(rerun).unwrap().into_inner()
        });
        assert!(whole.root.is_some() && whole.output.len() == 40);
        assert_eq!(cut, Rerun { output: whole.output[..8].into(), is_over: true, root: None });
        assert_eq!(none, Rerun { is_over: true, ..Rerun::default() });
    }

    #[test]
    fn a_crowd_queues_one_run_for_an_answer_and_only_a_few_in_all() {
        let (model, tokens) = order(1);
        let (queue, jobs) = sync_channel(QUEUED);
        let reruns = Reruns { queue, kept: Mutex::default() };
        let ask = |answer| reruns.follow(AnswerId([answer; 32]), &model, tokens.clone());
        (0..100).for_each(|_| _ = ask(0));
        assert_eq!(jobs.try_iter().count(), 1);
        (1..100).for_each(|answer| _ = ask(answer));
        assert_eq!((jobs.try_iter().count(), reruns.kept.lock().len()), (QUEUED, 1 + QUEUED));
    }
}
