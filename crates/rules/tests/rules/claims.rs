use std::sync::Arc;

use tollgate_protocol::{
    AnswerNo, BadPayload, Batch, By, Claim, ClusterId, Credits, Effect, Equivocation, Event,
    Filing, Fund, Manifest, Order, Origin, OutputKey, Payload, Refusal, Root, Salt, Sampling,
    Scope, SignedTokens, Status, Task, Token, Transaction, encode, encoded_len,
};
use tollgate_rules::{LiveAnswers, Store, Table};
use tollgate_vm::tokens_root;

use crate::harness::*;
use crate::toy::{OUTPUT, PROMPT, Run, SALT, TOY, task};

fn claim_of(order: Order, output: &[Token]) -> Transaction {
    claim(order, output, &Run::honest())
}

fn sound_filing(room: &mut Harness) -> Filing {
    filing(&TOY.manifest, room.order(task()), &PROMPT, &OUTPUT, &Run::honest())
}

/// What a replica says of the payload, or else what the rules say of the claim.
fn refusal_of(room: &mut Harness, filing: Filing) -> Refusal {
    admitted(filing).map_or_else(|refusal| refusal, |claim| room.refusal(SERVER, &claim))
}

#[test]
fn a_retried_claim_gets_the_same_receipt_and_is_paid_once() {
    let mut room = Harness::new();
    let claim = claim_of(room.order(task()), &OUTPUT);
    let receipt = room.must(SERVER, claim.clone());
    room.wait(300_000);
    assert_eq!(room.must(SERVER, claim), receipt);
    assert_eq!(room.gain(SERVER), PRICE.0 as i64);
}

#[test]
fn a_purchase_offered_twice_is_claimed_once() {
    let mut room = Harness::new();
    let first = room.order(task());
    let second = Order { server: RIVAL.key(), ..first.clone() };
    let Effect::Claimed(receipt) = room.must(SERVER, claim_of(first, &OUTPUT)) else { panic!() };
    assert_eq!(
        room.refusal(RIVAL, &claim_of(second, &OUTPUT)),
        Refusal::Superseded { by: receipt.id }
    );
}

#[test]
fn a_long_claim_is_one_small_transaction_whose_row_names_its_payload() {
    let mut room = Harness::new();
    let prompt: Vec<_> = (0..4000).map(|place| place % 7).collect();
    let order = room.order(Task { prompt_len: 4000, prompt_root: tokens_root(&prompt), ..task() });
    let filing = filing(&TOY.manifest, order, &prompt, &OUTPUT, &Run::honest());
    let claim = admitted(filing.clone()).unwrap();
    assert!(encoded_len(&claim) < 400);
    room.must(SERVER, claim);
    let events = room.rules.events();
    room.restart();

    let kept = room.rules.kept_claim(AnswerNo(0)).unwrap();
    assert_eq!(Ok(kept.payload_id), filing.payload.check(CLUSTER));
    assert_eq!(events, [Event::Claimed(kept.summary.into())]);
    let transcript = kept.join(borsh::from_slice(&encode(&filing.payload)).unwrap());
    assert_eq!(transcript.summary(&TOY.manifest.image), Some(kept.summary));
    assert_eq!((transcript.prompt, transcript.output), (prompt, OUTPUT.to_vec()));
}

/// Attacks 15 and 16.
#[test]
fn other_tokens_cannot_ride_on_a_right_root() {
    const OTHER: [Token; 3] = [0, 1, 0];
    let mut room = Harness::new();
    let right = sound_filing(&mut room);
    let mut refusal = |alter: &dyn Fn(&mut Claim, &mut Payload)| {
        let mut filing = right.clone();
        alter(&mut filing.claim, Arc::make_mut(&mut filing.payload));
        refusal_of(&mut room, filing)
    };
    assert_eq!(
        refusal(&|_, payload| payload.prompt = OTHER.into()),
        BadPayload::WrongPrompt.into()
    );
    let alterations: [fn(&mut Claim, &mut Payload); 12] = [
        |_, payload| payload.output = OTHER.into(),
        |claim, payload| {
            payload.output = OTHER.into();
            claim.output_root = OutputKey::of(SALT).root(&OTHER);
        },
        |_, payload| {
            payload.prompt = OTHER.into();
            payload.context.task.prompt_root = tokens_root(&OTHER);
        },
        |_, payload| payload.user = RIVAL.key(),
        |_, payload| payload.context.task.salt = Salt::NONE,
        |_, payload| payload.context.vocabulary += 1,
        |claim, payload| {
            payload.context.origin = Origin::Upgraded { id: claim.id(), root: claim.root }
        },
        |claim, _| claim.root = claim.start_root,
        |claim, _| claim.start_root = claim.root,
        |claim, _| claim.output_root = tokens_root(&OUTPUT),
        |claim, _| claim.output_len -= 1,
        |claim, _| claim.depths.cache += 1,
    ];
    for (place, alter) in alterations.iter().enumerate() {
        assert_eq!(refusal(alter), Refusal::WrongRoot, "{place}");
    }
}

#[test]
fn a_sound_run_of_another_task_cannot_be_claimed_under_the_users_signature() {
    let mut room = Harness::new();
    let order = room.order(task());
    let signed = USER.identity().sign(CLUSTER, order.clone()).header(CLUSTER);
    let reseeded = Task { sampling: Sampling { seed: 1, ..task().sampling }, ..task() };
    let others = [
        (Order { task: reseeded, ..order.clone() }, &OUTPUT[..]),
        (order.shortened_to(2).unwrap(), &OUTPUT[..2]),
    ];
    for (other, output) in others {
        let mut filing = filing(&TOY.manifest, other, &PROMPT, output, &Run::honest());
        filing.claim.order = signed.clone();
        assert_eq!(refusal_of(&mut room, filing), Refusal::WrongRoot);
    }
}

#[test]
fn a_payload_that_was_checked_for_another_vocabulary_or_address_space_is_refused() {
    let mut room = Harness::new();
    let wider = Manifest { vocabulary: 11, ..TOY.manifest.clone() };
    let mut deeper = TOY.manifest.clone();
    deeper.image.depths.scratch += 1;
    for (manifest, output) in [(&wider, [0, 0, 10]), (&deeper, OUTPUT)] {
        let filing = filing(manifest, room.order(task()), &PROMPT, &output, &Run::honest());
        assert!(matches!(room.refusal(SERVER, &admitted(filing).unwrap()), Refusal::Malformed(_)));
    }
}

/// Attack 15.
#[test]
fn an_output_that_is_cut_short_or_runs_past_its_stop_is_refused() {
    let mut room = Harness::new();
    let mut refusal = |output| {
        let filing = filing(&TOY.manifest, room.order(task()), &PROMPT, output, &Run::honest());
        refusal_of(&mut room, filing)
    };
    for output in [&[0, 0][..], &[0, 9, 0], &[0, 0, 0, 0], &[]] {
        assert_eq!(refusal(output), BadPayload::StopRule.into(), "{output:?}");
    }
    for output in [&[0, 0, 10], &[0, 10, 0]] {
        assert_eq!(refusal(output), BadPayload::OutsideVocabulary.into());
    }
    let stopped = claim_of(room.order(task()), &[0, 9]);
    room.must(SERVER, stopped);
}

/// Attacks 14 and 16.
#[test]
fn extreme_fields_are_refused_and_block_nothing() {
    let mut room = Harness::new();
    for (extreme, flaw) in [
        (Task { max_tokens: u32::MAX, ..task() }, None),
        (Task { max_tokens: 0, ..task() }, Some(BadPayload::StopRule)),
        (Task { prompt_len: u32::MAX, ..task() }, Some(BadPayload::WrongPrompt)),
        (Task { prompt_len: 0, ..task() }, Some(BadPayload::WrongPrompt)),
        (Task { stop: vec![1; 9], ..task() }, Some(BadPayload::OverLimit)),
        (Task { stop: vec![u32::MAX], ..task() }, Some(BadPayload::OutsideVocabulary)),
    ] {
        let is_in_header = extreme.stop == task().stop;
        let filing =
            filing(&TOY.manifest, room.order(extreme), &PROMPT, &[0, 0, 9], &Run::honest());
        assert_eq!(filing.payload.check(CLUSTER).err(), flaw);
        if is_in_header {
            let refusal = room.refusal(SERVER, &filing.claim.into());
            let over_limit = Refusal::from(BadPayload::OverLimit);
            assert!(matches!(refusal, Refusal::Malformed(_)) || refusal == over_limit, "{refusal}");
        } else {
            assert_eq!(admitted(filing).err(), flaw.map(Refusal::from));
        }
    }
    let mut dear = room.order(task());
    dear.tariff.output_token = Credits(u64::MAX / 3 + 1);
    let refusal = room.refusal(SERVER, &claim_of(dear, &OUTPUT));
    assert!(matches!(refusal, Refusal::Unfunded { fund: Fund::Balance, .. }));

    let (honest, lie) = (Run::honest(), Run::lying(3, 3));
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &honest)]);
    assert_eq!(room.status(answer), Status::Overturned(By::Step));
}

#[test]
fn a_claim_needs_a_live_order_for_this_server_and_a_known_model() {
    let mut room = Harness::new();
    let order = room.order(task());
    let unknown = Order { model: Root::from([7; 32]), ..order.clone() };
    let mut manifest = TOY.manifest.clone();
    manifest.image.root = unknown.model;
    let unknown = filing(&manifest, unknown, &PROMPT, &OUTPUT, &Run::honest());
    assert_eq!(refusal_of(&mut room, unknown), Refusal::UnknownModel);
    assert!(matches!(
        room.refusal(RIVAL, &claim_of(order.clone(), &OUTPUT)),
        Refusal::Malformed(_)
    ));
    let unbonded = claim_of(Order { server: USER.key(), ..order.clone() }, &OUTPUT);
    assert!(matches!(room.refusal(USER, &unbonded), Refusal::NotBonded { .. }));
    room.wait_until(order.expires_at);
    assert_eq!(room.refusal(SERVER, &claim_of(order, &OUTPUT)), Refusal::Expired);
}

/// Attack 8.
#[test]
fn nothing_signed_for_another_cluster_is_accepted() {
    let mut room = Harness::new();
    let (elsewhere, order) = (ClusterId([2; 32]), room.order(task()));
    let foreign = USER.identity().sign(elsewhere, order);
    let Filing { claim, .. } =
        Filing::new(CLUSTER, &foreign, &TOY.manifest, &PROMPT, &OUTPUT, Root::default());
    assert_eq!(room.refusal(SERVER, &claim.into()), Refusal::BadSignature);
    let batch = Batch { transactions: vec![Transaction::challenge(AnswerNo(0))] };
    let batch = encode(&SERVER.identity().sign_batch(elsewhere, batch));
    assert!(Batch::open(elsewhere, &batch).is_ok());
    assert_eq!(Batch::open(CLUSTER, &batch), Err(Refusal::BadSignature));
}

/// Attack 19.
#[test]
fn a_streamed_token_that_the_claim_lacks_overturns_it_without_a_game() {
    let cases = [(1, vec![0, 4], USER), (3, vec![0], WATCHER), (u32::MAX, vec![0], USER)];
    for (start, tokens, rewarded) in cases {
        let mut room = Harness::new();
        let answer = room.sell(&Run::honest());
        if rewarded == WATCHER {
            room.challenge(WATCHER, answer);
        }
        let excerpt = SignedTokens { id: room.answer(answer).receipt.id, start, tokens };
        let evidence = |by: Party| {
            let excerpt = by.identity().sign(CLUSTER, excerpt.clone());
            Transaction::Contradict(
                Equivocation::find(answer, &excerpt, &OUTPUT, SALT).unwrap().into(),
            )
        };
        assert_eq!(room.refusal(USER, &evidence(USER)), Refusal::NoContradiction);
        room.must(STRANGER, evidence(SERVER));
        assert_eq!(room.status(answer), Status::Overturned(By::Contradiction));
        assert!(room.gain(rewarded) > 0);
        room.assert_at_rest();
    }
}

#[test]
fn an_honest_excerpt_cannot_be_dressed_up_as_a_contradiction() {
    let mut room = Harness::new();
    let (answer, other) = (room.sell(&Run::honest()), room.sell(&Run::honest()));
    let id = room.answer(answer).receipt.id;
    let said = |tokens| SERVER.identity().sign(CLUSTER, SignedTokens { id, start: 1, tokens });
    assert_eq!(Equivocation::find(answer, &said(vec![0, 0]), &OUTPUT, SALT), None);
    for evidence in [
        Equivocation::find(answer, &said(vec![0, 0]), &[0, 1, 0], SALT),
        Equivocation::find(answer, &said(vec![0, 0]), &[0, 0], SALT),
        Equivocation::find(other, &said(vec![0, 1]), &OUTPUT, SALT),
    ] {
        let transaction = Transaction::Contradict(evidence.unwrap().into());
        assert_eq!(room.refusal(USER, &transaction), Refusal::NoContradiction);
    }
}

#[test]
fn tokens_are_pruned_after_the_retention_but_never_under_a_game() {
    let mut room = Harness::new();
    let [_, disputed] = [(); 2].map(|()| room.sell(&Run::honest()));
    let kept = |room: &Harness| {
        let page = room.rules.kept_claims(&Scope::From(AnswerNo(0)));
        page.items.iter().map(|kept| kept.summary.answer.0).collect::<Vec<_>>()
    };
    room.wait(SETTINGS.challenge_window_ms - 1);
    room.challenge(RIVAL, disputed);
    room.make_move(SERVER, disputed, &Run::honest());
    room.wait(SETTINGS.retention_ms);
    assert_eq!(kept(&room), [0, 1]);
    room.wait(1);
    assert_eq!(kept(&room), [1]);
    room.restart();
    let live = LiveAnswers { recent: AnswerNo(2)..AnswerNo(2), late: vec![disputed] };
    assert_eq!(room.rules.live_answers(), live);
    room.wait_until(room.deadline(RIVAL, disputed).after(1));
    assert_eq!((kept(&room), room.status(disputed)), (vec![], Status::Final));
    room.wait(SETTINGS.retention_ms - 1);
    assert_eq!(room.rules.kept_claims(&Scope::Only(vec![disputed])).items.len(), 1);
    room.wait(1);
    assert_eq!(room.rules.kept_claims(&Scope::Only(vec![disputed])).items, []);
    assert_eq!(room.rules.live_answers().late, []);
}

#[test]
fn paying_and_pruning_an_undisputed_answer_leave_its_rows_alone() {
    let mut room = Harness::new();
    let answer = room.sell(&Run::honest());
    let rows = |room: &Harness| room.rules.store().get(Table::Answers, &[0; 8]).unwrap();
    let filed = rows(&room);
    room.wait(SETTINGS.challenge_window_ms + SETTINGS.retention_ms);
    assert_eq!((rows(&room), room.status(answer)), (filed, Status::Final));
    assert_eq!(room.rules.kept_claims(&Scope::Only(vec![answer])).items, []);
}

#[test]
fn only_the_operator_issues_and_registers_and_a_manifest_never_changes() {
    let mut room = Harness::new();
    let mut manifest = Box::new(TOY.manifest.clone());
    let issue = Transaction::Issue { to: RIVAL.key(), total: Credits(u64::MAX) };
    assert_eq!(room.refusal(RIVAL, &issue), Refusal::NotOperator);
    assert!(matches!(room.refusal(OPERATOR, &issue), Refusal::Malformed(_)));
    assert_eq!(room.refusal(RIVAL, &Transaction::Register(manifest.clone())), Refusal::NotOperator);
    assert_eq!(room.refusal(OPERATOR, &Transaction::Register(manifest.clone())), Refusal::Repeated);
    manifest.graph.stages[0].nodes[0].base -= 1;
    assert!(matches!(
        room.refusal(OPERATOR, &Transaction::Register(manifest)),
        Refusal::Malformed(_)
    ));
}
