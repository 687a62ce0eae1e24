//! The work that one buyer's answer takes must not depend on what another buyer has asked.

use std::num::NonZeroUsize;
use std::sync::Arc;

use tokio::sync::mpsc;
use tollgate_model::{Engine, Model};
use tollgate_player::Honest;
use tollgate_protocol::{
    AnswerId, AnswerNo, Credits, LogTime, Order, PartyKey, PassLock, Root, Salt, Sampling, Tariff,
    Task, Transcript,
};
use tollgate_server::{Batcher, Job, Progress, Runner};
use tollgate_vm::tokens_root;

const PROMPT: [u32; 100] = [7; 100];

/// Keys that differ only in their last byte are neighbours among the kept prefixes.
fn buyer(last: u8) -> PartyKey {
    PartyKey(std::array::from_fn(|at| if at == 31 { last } else { 9 }))
}

fn engine() -> Engine {
    Engine::single_threaded(Arc::new(Model::tiny())).with_prefixes(1 << 20)
}

fn task() -> Task {
    Task {
        prompt_len: PROMPT.len() as u32,
        steering_len: 0,
        prompt_root: tokens_root(&PROMPT),
        sampling: Sampling::GREEDY,
        stop: vec![],
        max_tokens: 1,
        salt: Salt::NONE,
    }
}

fn positions_to_replay(engine: &Engine, user: PartyKey, salt: Salt) -> u64 {
    let transcript = Transcript {
        answer: AnswerNo(0),
        id: AnswerId([0; 32]),
        user,
        server: PartyKey([0; 32]),
        model: engine.model().image().root,
        task: Task { salt, ..task() },
        prompt: PROMPT.into(),
        output: vec![0],
        root: Root::from([0; 32]),
        pass_lock: PassLock::NONE,
        window_closes_at: LogTime(0),
    };
    let before = engine.positions_run();
    Honest(engine.clone()).replay(&transcript).root();
    engine.positions_run() - before
}

#[test]
fn a_replay_reuses_only_the_prompts_of_its_own_buyer() {
    let engine = engine();
    let positions =
        [1, 2, 1, 0, 2].map(|user| positions_to_replay(&engine, buyer(user), Salt::NONE));
    assert_eq!(positions, [100, 100, 1, 100, 1]);
}

#[test]
fn a_replay_reuses_no_prompt_of_another_purchase_which_may_be_another_api_keys() {
    let engine = engine();
    let positions = [1, 2, 1].map(|salt| positions_to_replay(&engine, buyer(1), Salt([salt; _])));
    assert_eq!(positions, [100, 100, 1]);
}

#[test]
fn a_sale_keeps_its_prompt_only_for_its_own_buyer() {
    let engine = engine();
    let manifest = tollgate_player::manifest(engine.model(), "tiny");
    let batcher = Batcher::new(&engine, manifest.floor, NonZeroUsize::MIN);
    let bytes_kept_after_sale_to = |user, cache_salt| {
        let order = Order {
            nonce: [0; 16],
            server: PartyKey([0; 32]),
            model: manifest.root(),
            task: task(),
            tariff: Tariff { prompt_token: Credits(1), output_token: Credits(1) },
            expires_at: LogTime(0),
            epoch: 0,
            audit: false,
            shortened_by: 0,
            stop_seal: None,
            replay_price: None,
        };
        let (progress, mut reports) = mpsc::unbounded_channel();
        assert!(batcher.start(Job {
            id: AnswerId([0; 32]),
            user: buyer(user),
            order,
            prompt: PROMPT.into(),
            logprobs: None,
            is_streamed: false,
            cache_salt,
            progress,
            deadline: None,
            is_paused: Arc::default(),
            early_end: Default::default(),
        }));
        while !matches!(reports.blocking_recv().unwrap(), Progress::Finished(_)) {}
        engine.prefix_bytes()
    };
    let kept @ [one, ..] = [1, 1, 2].map(|user| bytes_kept_after_sale_to(user, None));
    assert_eq!(kept, [one, one, 2 * one]);
    assert_eq!(
        [1, 2, 3].map(|user| positions_to_replay(&engine, buyer(user), Salt::NONE)),
        [1, 1, 100]
    );
    let salted = [(1, 7), (1, 7), (1, 8), (2, 7)];
    let kept = salted.map(|(user, salt)| bytes_kept_after_sale_to(user, Some([salt; 32])));
    assert_eq!(kept, [4 * one, 4 * one, 5 * one, 6 * one]);
}
