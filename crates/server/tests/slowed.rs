//! A lane that loses speed after it has taken its runs.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Instant;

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
    deadline: Instant,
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
            replay_price: None,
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
            deadline: Some(deadline),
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

/// The runs fall due while the lane stands still, so none can be in time at any speed. The outcome is counted
/// in tokens. `Pace` has the tests of how many runs stay when some time is left.
#[test]
fn a_lane_whose_runs_are_all_late_finishes_one_of_them_first() {
    let engine = Engine::single_threaded(Arc::new(Model::tiny()));
    let manifest = tollgate_player::manifest(engine.model(), "tiny");
    let batcher = Batcher::new(&engine, manifest.floor, NonZeroUsize::MIN);
    let mut reports = None;
    batcher.while_paused(&mut || reports = Some(start_runs(&batcher, &manifest, Instant::now())));
    let made = tokens_until_one_is_finished(&mut reports.unwrap());
    let all = CROWDING as usize * TOKENS as usize;
    println!("{made} of {all} tokens came first");
    assert!(
        made <= all / 2,
        "all of its runs are late together: {made} of {all} tokens came first"
    );
}
