//! What a server's runner makes of more buyers, and what batching gains over a run to each thread.
//!
//!     cargo bench -p tollgate-server --bench batching -- [MODEL [THREADS [PROMPT_TOKENS OUTPUT_TOKENS [BUYERS SECONDS]]]]
//!
//! With `BUYERS` it times only that crowd, on the lanes that a server has.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::sync::mpsc;
use tollgate_allocator as _;
use tollgate_model::Engine;
use tollgate_model_import::Catalog;
use tollgate_protocol::{
    AnswerId, Credits, LogTime, Order, PartyKey, Root, Salt, Sampling, Tariff, Task,
};
use tollgate_server::{Batcher, Job, Progress, Runner};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let args: Vec<_> = std::env::args().skip(1).filter(|arg| arg != "--bench").collect();
    let number =
        |place: usize, default| args.get(place).map_or(default, |arg| arg.parse().unwrap());
    let name = args.first().cloned().unwrap_or("tiny".to_owned());
    let (threads, prompt, output) = (number(1, 8), number(2, 64) as u32, number(3, 64) as u32);
    let model = Arc::new(Catalog::from_env().model(&name.clone().into()).unwrap());
    let floor = tollgate_player::manifest(&model, &name).floor;
    let batchers = |count: usize| -> Vec<_> {
        let threads = NonZeroUsize::new(threads / count).unwrap();
        (0..count)
            .map(|_| Batcher::new(&Engine::single_threaded(model.clone()), floor, threads))
            .collect()
    };
    let is_one_crowd = args.len() > 4;
    let crowds = if is_one_crowd { vec![number(4, 0)] } else { vec![1, 16, 64] };
    let trial = Duration::from_secs(number(5, 2) as u64);
    let layouts = [("as built", 1), ("a lane a thread", threads)];
    for (layout, count) in layouts.into_iter().take(if is_one_crowd { 1 } else { 2 }) {
        let runners = batchers(count);
        let mut alone = None;
        for &buyers in &crowds {
            let started = Instant::now();
            let buy =
                |buyer| buy_until(&runners[buyer % runners.len()], prompt, output, started + trial);
            let answers: u32 = join_all((0..buyers).map(buy)).await.iter().sum();
            let rate = f64::from(answers) / started.elapsed().as_secs_f64();
            let (tokens, times) = (rate * f64::from(output), rate / *alone.get_or_insert(rate));
            println!(
                "{layout:>16}, {buyers:>2} buyers: {rate:>10.3} answers/s, \
                 {tokens:>7.0} output tokens/s, {times:.2} times one buyer's"
            );
        }
    }
}

/// How many answers one buyer gets, one after another.
async fn buy_until(runner: &Batcher, prompt_len: u32, max_tokens: u32, end: Instant) -> u32 {
    let prompt: Arc<[_]> = (0..prompt_len).map(|place| place % 256).collect();
    let (prompt_root, sampling) = (tollgate_vm::tokens_root(&prompt), Sampling::GREEDY);
    let order = Order {
        nonce: [0; 16],
        server: PartyKey([0; 32]),
        model: Root::from([0; 32]),
        task: Task {
            prompt_len,
            steering_len: 0,
            prompt_root,
            sampling,
            stop: vec![],
            max_tokens,
            salt: Salt::NONE,
        },
        tariff: Tariff { prompt_token: Credits::ZERO, output_token: Credits::ZERO },
        expires_at: LogTime(0),
        epoch: 0,
        audit: false,
        shortened_by: 0,
        stop_seal: None,
        replay_price: None,
    };
    let mut answers = 0;
    while Instant::now() < end {
        let (progress, mut reports) = mpsc::unbounded_channel();
        let job = Job {
            is_streamed: false,
            cache_salt: None,
            logprobs: None,
            id: AnswerId([0; 32]),
            user: PartyKey([0; 32]),
            order: order.clone(),
            prompt: prompt.clone(),
            progress,
            deadline: None,
            is_paused: Arc::default(),
            early_end: Default::default(),
        };
        if !runner.start(job) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        while let Some(report) = reports.recv().await {
            answers += u32::from(matches!(report, Progress::Finished(_)));
        }
    }
    answers
}
