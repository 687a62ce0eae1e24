//! The judge's real rules, with losses planted in what they reply.

use std::future::ready;
use std::sync::Arc;

use futures::executor::block_on;
use tollgate_adversary::Arena;
use tollgate_model::{Model, Weights};
use tollgate_protocol::{
    Credits, Effect, Filing, GameParams, KeptClaim, LogTime, Page, Payload, Root, Salt, Sampling,
    Task,
};
use tollgate_vm::tokens_root;

use super::*;

const ANSWERS: u64 = 1200;
/// An answer's tokens are pruned this long after its claim.
const KEPT_MS: u64 = 15_000;
const FIRST_KEPT: AnswerNo = AnswerNo(400);
const LAST_PRUNED: AnswerNo = AnswerNo(FIRST_KEPT.0 - 1);

/// Files an answer each millisecond, and waits until those before [`FIRST_KEPT`] are pruned.
fn backlog() -> (Arena, Vec<Fingerprint>, Vec<Arc<Payload>>) {
    let manifest = tollgate_player::manifest(&Model::new(Weights::tiny()).unwrap(), "tiny");
    let (challenge_window_ms, retention_ms) = (10_000, KEPT_MS - 10_000);
    let settings = GameParams { challenge_window_ms, retention_ms, ..GameParams::default() };
    let mut arena = Arena::new(manifest, settings);
    let file = |at_ms| {
        arena.wait_until(LogTime(at_ms));
        let (receipt, payload) = claim(&mut arena);
        (Fingerprint::of(&receipt), payload)
    };
    let (filed, payloads) = (0..ANSWERS).map(file).unzip();
    arena.wait_until(LogTime(LAST_PRUNED.0 + KEPT_MS));
    while arena.rules.has_deferred() {
        arena.rules.tick(0);
    }
    (arena, filed, payloads)
}

fn claim(arena: &mut Arena) -> (Receipt, Arc<Payload>) {
    let (server, tokens) = (arena.enlist("server"), [1]);
    let (prompt_root, sampling, stop) = (tokens_root(&tokens), Sampling::GREEDY, vec![]);
    let task = Task {
        prompt_len: 1,
        steering_len: 0,
        prompt_root,
        sampling,
        stop,
        max_tokens: 1,
        salt: Salt::NONE,
    };
    let order = arena.order(server.key(), &task);
    let Filing { claim, payload } = Filing::new(
        arena.genesis.cluster,
        &order,
        &arena.manifest,
        &tokens,
        &tokens,
        Root::from([0; 32]),
    );
    match arena.transact(&server, claim.into()) {
        Ok(Effect::Claimed(receipt)) => (*receipt, payload),
        other => panic!("{other:?}"),
    }
}

fn reply(arena: &Arena, payloads: &[Arc<Payload>], query: &Query) -> Reply {
    let Query::Transcripts(scope) = query else { return arena.rules.query(query) };
    let Page { items, next } = arena.rules.kept_claims(scope);
    let join = |it: &KeptClaim| it.join(Payload::clone(&payloads[it.summary.answer.0 as usize]));
    Reply::Transcripts(Page { items: items.iter().map(join).collect(), next })
}

fn census(doctor: impl Fn(&mut Reply)) -> Census {
    let (arena, filed, payloads) = backlog();
    let ask = |query| {
        let mut reply = reply(&arena, &payloads, &query);
        doctor(&mut reply);
        ready(reply)
    };
    block_on(Census::take(&filed, ask))
}

fn drop_tokens(reply: &mut Reply, answer: AnswerNo) {
    if let Reply::Transcripts(page) = reply {
        page.items.retain(|it| it.answer != answer);
    }
}

fn change_receipt(reply: &mut Reply, answer: AnswerNo, change: impl Fn(&mut Receipt)) {
    if let Reply::Answer(Some(view)) = reply
        && view.receipt.answer == answer
    {
        change(&mut view.receipt);
    }
}

#[test]
fn answers_that_have_outlasted_their_tokens_are_not_lost() {
    assert_eq!(census(|_| {}), Census { pruned: FIRST_KEPT.0 as usize, lost: 0 });
}

#[test]
fn a_missing_answer_is_lost_whether_or_not_its_tokens_were_due() {
    for answer in [AnswerNo(0), LAST_PRUNED, FIRST_KEPT, AnswerNo(ANSWERS - 1)] {
        let forget = |reply: &mut Reply| {
            drop_tokens(reply, answer);
            if let Reply::Answer(view) = reply {
                view.take_if(|view| view.receipt.answer == answer);
            }
        };
        assert_eq!(census(forget).lost, 1);
    }
}

#[test]
fn an_answer_is_lost_if_its_tokens_go_a_millisecond_early() {
    assert_eq!(census(|reply| drop_tokens(reply, FIRST_KEPT)).lost, 1);
}

#[test]
fn a_window_that_has_moved_does_not_excuse_missing_tokens() {
    let backdate = |reply: &mut Reply| {
        drop_tokens(reply, FIRST_KEPT);
        change_receipt(reply, FIRST_KEPT, |receipt| receipt.window_closes_at = LogTime(0));
    };
    assert_eq!(census(backdate).lost, 1);
}

#[test]
fn a_pruned_answer_is_lost_if_its_receipt_has_changed() {
    let changes: [fn(&mut Receipt); 2] = [|it| it.id.0[0] ^= 1, |it| it.price = Credits(0)];
    for change in changes {
        assert_eq!(census(|reply| change_receipt(reply, LAST_PRUNED, change)).lost, 1);
    }
}

#[test]
fn an_answer_is_lost_if_another_has_its_number() {
    let replace = |reply: &mut Reply| {
        if let Reply::Transcripts(page) = reply {
            let replaced = page.items.iter_mut().filter(|it| it.answer == FIRST_KEPT);
            replaced.for_each(|it| it.id.0[31] ^= 1);
        }
    };
    assert_eq!(census(replace).lost, 1);
}
