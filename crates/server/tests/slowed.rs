//! A lane that loses speed after it has taken its runs.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::mpsc::{self, UnboundedReceiver};
use tollgate_model::{Engine, Model};
use tollgate_protocol::{
    AnswerId, CROWDING, Credits, LogTime, Manifest, Order, PartyKey, Salt, Sampling, Tariff, Task,
};
use tollgate_server::{Batcher, Job, Progress, Runner};
use tollgate_vm::tokens_root;

const TOKENS: u32 = 3000;

/// Starts as many runs as a lane always takes. They report on one channel, in the order of their progress.
fn start_runs(
    batcher: &Batcher,
    manifest: &Manifest,
    deadline: Option<Instant>,
) -> UnboundedReceiver<Progress> {
    let (progress, reports) = mpsc::unbounded_channel();
    for number in 0..CROWDING as u32 {
        let prompt = [number];
        let task = Task {
            prompt_len: 1,
            steering_len: 0,
            prompt_root: tokens_root(&prompt),
            sampling: Sampling::GREEDY,
            stop: vec![],
            max_tokens: TOKENS,
            salt: Salt::NONE,
        };
        let order = Order {
            nonce: [0; 16],
            server: PartyKey([0; 32]),
            model: manifest.root(),
            task,
            tariff: Tariff { prompt_token: Credits(1), output_token: Credits(1) },
            expires_at: LogTime(0),
            epoch: 0,
            audit: false,
            shortened_by: 0,
            stop_seal: None,
        };
        assert!(batcher.start(Job {
            id: AnswerId([number as u8; 32]),
            user: PartyKey([1; 32]),
            order,
            prompt: prompt.into(),
            logprobs: None,
            is_streamed: true,
            cache_salt: None,
            progress: progress.clone(),
            deadline,
            is_paused: Arc::default(),
            early_end: Default::default(),
        }));
    }
    reports
}

/// How many tokens the lane has made for all of its runs when the first one is finished.
fn tokens_until_one_is_finished(reports: &mut UnboundedReceiver<Progress>) -> usize {
    let mut made = 0;
    loop {
        match reports.blocking_recv().expect("a run is finished") {
            Progress::Tokens(tokens) => made += tokens.len(),
            Progress::Finished(_) => return made,
            _ => {}
        }
    }
}

/// The runs are due in twice the time that they take, and the lane loses three quarters of that.
/// What is left would do for some of them. It is counted in tokens, so that the machine's speed decides nothing.
#[test]
fn a_lane_that_has_time_left_for_half_of_its_work_finishes_a_run() {
    let engine = Engine::single_threaded(Arc::new(Model::tiny()));
    let manifest = tollgate_player::manifest(engine.model(), "tiny");
    let batcher = Batcher::new(&engine, manifest.floor, NonZeroUsize::MIN);
    let began_at = Instant::now();
    let mut reports = start_runs(&batcher, &manifest, None);
    while reports.blocking_recv().is_some() {}
    let takes: Duration = began_at.elapsed();

    let mut reports = None;
    batcher.while_paused(&mut || {
        reports = Some(start_runs(&batcher, &manifest, Some(Instant::now() + 2 * takes)));
        std::thread::sleep(takes * 3 / 2);
    });
    let made = tokens_until_one_is_finished(&mut reports.unwrap());
    let all = CROWDING as usize * TOKENS as usize;
    assert!(
        made <= all / 2,
        "all of its runs are late together: {made} of {all} tokens came first"
    );
}
