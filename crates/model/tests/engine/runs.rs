//! Starting, stopping, batching and replaying runs.

use std::sync::Arc;

use tollgate_model::{Engine, Model, Run, TaskError};
use tollgate_vm::{Sampling, Task, Token};

use crate::cases::{engine, finished, prompt, task};

const WARM: Sampling = Sampling { temperature_q16: 1 << 16, top_p_q16: 1 << 16, seed: 5 };

fn tiny() -> Engine {
    engine(&Arc::new(Model::tiny()))
}

fn start(engine: &Engine, prompt: &[Token], max_tokens: u32) -> Run {
    Run::new(engine.model(), task(prompt, WARM, max_tokens), prompt.to_vec()).unwrap()
}

#[test]
fn a_task_that_cannot_run_is_refused_in_one_line() {
    let model = Model::tiny();
    let refusal = |task: Task, prompt: &[Token]| {
        let error = Run::new(&model, task, prompt.to_vec()).unwrap_err();
        assert!(error.to_string().contains("; ") && !error.to_string().contains('\n'));
        error
    };
    let plain = |prompt: &[Token], max_tokens| refusal(task(prompt, WARM, max_tokens), prompt);
    assert_eq!(plain(&[], 1), TaskError::EmptyPrompt);
    assert_eq!(plain(&[1], 0), TaskError::NoOutput);
    assert_eq!(plain(&[1, 288], 1), TaskError::UnknownToken { token: 288, vocabulary: 288 });
    assert_eq!(
        plain(&[1], 8192),
        TaskError::OverContext { prompt: 1, output: 8192, context: 8192 }
    );
    assert!(matches!(plain(&[1], u32::MAX), TaskError::OverContext { .. }));
    let stops = Task { stop: vec![0; 9], ..task(&[1], WARM, 1) };
    assert_eq!(refusal(stops, &[1]), TaskError::TooManyStops(9));
    assert_eq!(refusal(task(&[1], WARM, 1), &[2]), TaskError::WrongPrompt);
    assert_eq!(refusal(task(&[1], WARM, 1), &[1, 0]), TaskError::WrongPrompt);
}

#[test]
fn a_stop_token_is_the_last_of_the_output_and_counts_for_nothing_in_the_prompt() {
    let (engine, prompt) = (tiny(), [7, 8, 9]);
    let whole = finished(&engine, &task(&prompt, WARM, 12), &prompt);
    assert_eq!((whole.output().len(), whole.position()), (12, 14));
    let task = Task { stop: vec![9, whole.output()[4]], ..whole.task().clone() };
    assert_eq!(finished(&engine, &task, &prompt).output(), &whole.output()[..5]);
}

#[test]
fn a_run_can_fill_the_context() {
    let (engine, prompt) = (tiny(), prompt(0, 8190, 256));
    let run = finished(&engine, &task(&prompt, WARM, 2), &prompt);
    assert_eq!((run.output().len(), run.cache_rows()), (2, 8191));
    engine.commit(&run);
}

#[test]
fn memory_follows_the_tokens_used_and_not_the_limit() {
    let engine = tiny();
    let mut run = start(&engine, &[1, 2, 3], 8000);
    while run.position() < 500 {
        engine.advance(&mut [&mut run], 1);
        let used = (run.position() + 32) * engine.model().cache_layout().row_bytes;
        assert!(run.heap_bytes() < used * 3 / 2);
    }
}

#[test]
fn a_long_prompt_holds_up_no_other_run() {
    let engine = tiny();
    let (mut long, mut short) = (start(&engine, &[1; 500], 1), start(&engine, &[1], 9));
    engine.advance(&mut [&mut long, &mut short], 20);
    assert_eq!((long.position(), short.output().len()), (19, 1));
}

#[test]
fn a_right_answer_is_replayed_in_one_batch() {
    let (engine, prompt) = (tiny(), prompt(0, 40, 256));
    let (original, mut replay) =
        (finished(&engine, &task(&prompt, WARM, 30), &prompt), start(&engine, &prompt, 30));
    replay.expect(original.output().to_vec());
    engine.advance(&mut [&mut replay], usize::MAX);
    assert!(replay.is_finished() && replay.output() == original.output());
    assert_eq!(engine.commit(&replay), engine.commit(&original));
}

#[test]
fn one_batch_finds_the_first_wrong_token_and_the_replay_ends_right_anyway() {
    let (engine, prompt) = (tiny(), prompt(0, 10, 256));
    let original = finished(&engine, &task(&prompt, WARM, 30), &prompt);
    let right = original.output();
    let changed = |index: usize, token| [&right[..index], &[token], &right[index + 1..]].concat();
    let claims = [
        (changed(0, right[0] ^ 1), 0),
        (changed(17, Token::MAX), 17),
        (changed(29, right[29] ^ 1), 29),
        (right[..12].to_vec(), 12),
        ([right, &[1, 2]].concat(), 30),
        (Vec::new(), 0),
    ];
    for (claimed, wrong) in claims {
        let mut replay = start(&engine, &prompt, 30);
        replay.expect(claimed);
        engine.advance(&mut [&mut replay], usize::MAX);
        assert_eq!(replay.output(), &right[..right.len().min(wrong + 1)]);
        engine.finish(&mut replay);
        assert_eq!(engine.commit(&replay), engine.commit(&original));
    }
}
