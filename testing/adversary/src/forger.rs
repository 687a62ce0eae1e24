//! Plugs a cheat's lies into a server.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use tollgate_player::Trace;
use tollgate_player_runtime::Workers;
use tollgate_server::{Finished, Job, Next, Progress, Runner};

use crate::cheat::lock;
use crate::{Cheat, Forgery};

/// A [`Runner`] that forges the answers that its cheat has a plot for, and passes on the rest.
pub struct Forger {
    cheat: Arc<Cheat>,
    honest: Arc<dyn Runner>,
    workers: Arc<dyn Workers>,
    queue: Arc<Mutex<Queue>>,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    busy_workers: usize,
}

impl Forger {
    /// Forges on `workers`, in the order of arrival.
    pub fn new(cheat: Arc<Cheat>, honest: Arc<dyn Runner>, workers: Arc<dyn Workers>) -> Self {
        Self { cheat, honest, workers, queue: Arc::default() }
    }
}

impl Runner for Forger {
    fn start(&self, job: Job) -> bool {
        if self.cheat.plot(job.id, &job.order.task).is_none() {
            return self.honest.start(job);
        }
        let mut queue = lock(&self.queue);
        queue.jobs.push_back(job);
        if queue.busy_workers < self.workers.count().get() {
            queue.busy_workers += 1;
            drop(queue);
            let (cheat, queue) = (self.cheat.clone(), self.queue.clone());
            let work =
                move || std::iter::from_fn(|| next(&queue)).for_each(|job| forge(&cheat, job));
            self.workers.spawn(Box::new(work));
        }
        true
    }
}

fn next(queue: &Mutex<Queue>) -> Option<Job> {
    let mut queue = lock(queue);
    queue.busy_workers -= usize::from(queue.jobs.is_empty());
    queue.jobs.pop_front()
}

fn forge(cheat: &Cheat, Job { id, order, prompt, progress, mut early_end, .. }: Job) {
    let task = &order.task;
    let forgery = match early_end.stop_rule() {
        Some(rule) => cheat.forge_to_stop(id, task, &prompt, rule),
        None => cheat.forge(id, task, &prompt),
    };
    let Forgery { streamed, output, cache_root, mut trace, .. } =
        forgery.expect("a plan does not change its mind");
    let _ = progress.send(Progress::Tokens(streamed));
    let is_whole = output.len() == task.max_tokens as usize
        || output.last().is_some_and(|it| task.stop.contains(it));
    if !is_whole && let Next::End(permit) = early_end.next(&output) {
        let _ = progress.send(Progress::Shortened(permit));
    }
    let cache_children = trace.cache_children();
    let finished = Finished { output, cache_root, cache_children, trace: Box::new(trace) };
    let _ = progress.send(Progress::Finished(finished));
}
