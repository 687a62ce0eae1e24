//! A payload that takes many steps is checked as strictly at every place.

use tollgate_meter::{LIMIT_NS, Meter};
use tollgate_protocol::{
    BadPayload, Filing, MAX_PAYLOAD_BYTES, Manifest, Payload, STEP_TOKENS, Task, Token, encode,
};
use tollgate_vm::{MAX_STOP_TOKENS, MAX_TOKENS, tokens_root};

use crate::harness::*;
use crate::toy::{Run, TOY, task};

const LEN: usize = 2 * STEP_TOKENS + 10;
const EDGES: [usize; 6] = [0, STEP_TOKENS - 1, STEP_TOKENS, 2 * STEP_TOKENS, LEN - 2, LEN - 1];

fn filing_of(manifest: &Manifest, prompt: &[Token], steering: &[u32], output: &[Token]) -> Filing {
    let input = [prompt, steering].concat();
    let task = Task {
        prompt_len: prompt.len() as u32,
        steering_len: steering.len() as u32,
        prompt_root: tokens_root(&input),
        stop: vec![9; MAX_STOP_TOKENS],
        max_tokens: output.len() as u32,
        ..task()
    };
    filing(manifest, Harness::new().order(task), &input, output, &Run::honest())
}

#[test]
fn one_bad_token_is_found_at_either_edge_of_any_step_and_steering_may_be_any_words() {
    let check = |prompt: &[Token], output: &[Token]| {
        filing_of(&TOY.manifest, prompt, &[u32::MAX; STEP_TOKENS], output).check(CLUSTER)
    };
    let plain = vec![1; LEN];
    assert_eq!(check(&plain, &plain), Ok(()));
    for place in EDGES {
        let with = |token| [&plain[..place], &[token], &plain[place + 1..]].concat();
        assert_eq!(check(&with(10), &plain), Err(BadPayload::OutsideVocabulary.into()));
        assert_eq!(check(&plain, &with(10)), Err(BadPayload::OutsideVocabulary.into()));
        let runs_on = (place < LEN - 1).then_some(BadPayload::StopRule.into());
        assert_eq!(check(&with(9), &with(9)).err(), runs_on);
    }
}

/// A check stops at the step that meets a bad token, which shows where each token's step is.
#[test]
fn no_step_of_a_check_takes_more_than_4_kib_of_tokens() {
    let manifest = Manifest { vocabulary: 10, ..TOY.manifest.clone() };
    for (prompt_len, output_len) in [(3000, 1), (100, 2100), (1000, 1000)] {
        let sound = filing_of(&manifest, &vec![1; prompt_len], &[], &vec![1; output_len]).payload;
        let step_of = |place| {
            let mut payload = Payload::clone(&sound);
            *payload.prompt.iter_mut().chain(&mut payload.output).nth(place).unwrap() = 10;
            let mut steps = 0;
            let outcome = payload.check_in_steps(CLUSTER, || steps += 1);
            assert_eq!(outcome, Err(BadPayload::OutsideVocabulary));
            steps
        };
        let steps = Vec::from_iter((0..prompt_len + output_len - 1).map(step_of));
        assert!(steps.chunk_by(i32::eq).all(|step| step.len() * size_of::<Token>() <= 4096));
    }
}

#[test]
fn the_longest_payload_fits_its_limits_and_anything_more_is_refused() {
    let manifest = Manifest { vocabulary: u32::MAX, ..TOY.manifest.clone() };
    let tokens = vec![u32::MAX - 1; MAX_TOKENS];
    let Filing { claim, payload } = filing_of(&manifest, &tokens, &[], &tokens);
    assert!(encode(&payload).len() <= MAX_PAYLOAD_BYTES);
    let mut meter = Meter::start();
    let id = payload.check_in_steps(CLUSTER, || assert!(meter.lap() < LIMIT_NS / 2));
    assert_eq!(id, Ok(claim.payload_id()));

    let excesses: [fn(&mut Payload); 5] = [
        |payload| payload.prompt.push(1),
        |payload| payload.output.push(1),
        |payload| payload.context.task.stop.push(1),
        |payload| payload.context.task.steering_len = u32::MAX,
        |payload| payload.context.image.depths.cache = u8::MAX,
    ];
    for exceed in excesses {
        let mut payload = Payload::clone(&payload);
        exceed(&mut payload);
        assert_eq!(payload.check(CLUSTER), Err(BadPayload::OverLimit));
    }
}

#[test]
fn tokens_hidden_past_the_stated_length_are_noticed() {
    let tokens = vec![1; LEN];
    let whole = filing_of(&TOY.manifest, &tokens, &[], &tokens);
    for len in EDGES.into_iter().skip(1) {
        let short = filing_of(&TOY.manifest, &tokens[..len], &[], &tokens[..len]);
        let mut payload = Payload::clone(&short.payload);
        payload.context.task.prompt_root = tokens_root(&tokens);
        assert_eq!(payload.check(CLUSTER), Err(BadPayload::WrongPrompt));

        let mut short = short;
        assert_eq!(short.check(CLUSTER), Ok(()));
        short.claim.output_root = whole.claim.output_root;
        assert_eq!(short.check(CLUSTER), Err(tollgate_protocol::Refusal::WrongRoot));
    }
}
