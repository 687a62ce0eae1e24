//! A panic in a sale's run, under the panic hook that every role has. The hook needs a process of its own.

use std::num::NonZeroUsize;
use std::sync::Arc;

use tokio::sync::mpsc;
use tollgate_model::{Engine, Model};
use tollgate_protocol::{
    AnswerId, Credits, LogTime, Order, PartyKey, Salt, Sampling, Tariff, Task,
};
use tollgate_server::{Batcher, Job, Progress, Runner};
use tollgate_vm::tokens_root;

#[test]
fn a_panic_in_a_sales_run_ends_neither_the_process_nor_its_sales() {
    tollgate_service::abort_on_panic();
    let model = Arc::new(Model::tiny());
    let manifest = tollgate_player::manifest(&model, "tiny");
    let batcher = Batcher::new(&Engine::single_threaded(model), manifest.floor, NonZeroUsize::MIN);
    let finishes = |prompt: &[u32]| {
        let task = Task {
            prompt_len: 1,
            steering_len: 0,
            prompt_root: tokens_root(prompt),
            sampling: Sampling::GREEDY,
            stop: vec![],
            max_tokens: 1,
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
        let (progress, mut reports) = mpsc::unbounded_channel();
        let job = Job {
            is_streamed: false,
            cache_salt: None,
            id: AnswerId([0; 32]),
            user: PartyKey([0; 32]),
            order,
            prompt: prompt.into(),
            logprobs: None,
            progress,
            deadline: None,
            is_paused: Arc::default(),
            early_end: Default::default(),
        };
        assert!(batcher.start(job));
        std::iter::from_fn(|| reports.blocking_recv()).any(|it| matches!(it, Progress::Finished(_)))
    };
    // No order with such a token gets this far, so it stands for a fault in the engine. There are more
    // of them than a lane has room for.
    (0..300).for_each(|_| assert!(!finishes(&[u32::MAX])));
    assert!(finishes(&[1]));
}
