use tollgate_protocol::{
    AnswerNo, Batch, By, Chunk, Claim, ClaimPart, ClusterId, Credits, Effect, Equivocation, Event,
    Fund, Order, Query, Refusal, Reply, Root, Scope, SignedTokens, Status, Stream, Task, Token,
    Transaction, encode, encoded_len,
};
use tollgate_rules::{Store, Table};
use tollgate_vm::tokens_root;

use crate::harness::*;
use crate::toy::{OUTPUT, PROMPT, Run, TOY, task};

fn piece(order: Order, output: &[Token]) -> Transaction {
    claim(order, output, &Run::honest()).pieces(&PROMPT, output).remove(0)
}

fn long_claim(room: &mut Harness) -> (Vec<Token>, Vec<Transaction>) {
    let prompt: Vec<_> = (0..4000).map(|place| place % 7).collect();
    let order = room.order(Task { prompt_len: 4000, prompt_root: tokens_root(&prompt), ..task() });
    let pieces = claim(order, &OUTPUT, &Run::honest()).pieces(&prompt, &OUTPUT);
    (prompt, pieces)
}

#[test]
fn a_retried_claim_gets_the_same_receipt_and_is_paid_once() {
    let mut room = Harness::new();
    let piece = piece(room.order(task()), &OUTPUT);
    let receipt = room.must(SERVER, piece.clone());
    room.wait(300_000);
    assert_eq!(room.must(SERVER, piece), receipt);
    assert_eq!(room.gain(SERVER), PRICE.0 as i64);
}

#[test]
fn a_purchase_offered_twice_is_claimed_once() {
    let mut room = Harness::new();
    let first = room.order(task());
    let second = Order { server: RIVAL.key(), ..first.clone() };
    let Effect::Claimed(receipt) = room.must(SERVER, piece(first, &OUTPUT)) else { panic!() };
    assert_eq!(
        room.refusal(RIVAL, &piece(second, &OUTPUT)),
        Refusal::Superseded { by: receipt.id }
    );
}

/// Attack 15: there is no receipt, and no window, for tokens that watchers cannot see.
#[test]
fn a_long_claim_counts_only_once_its_last_piece_is_in() {
    let mut room = Harness::new();
    let (prompt, mut pieces) = long_claim(&mut room);
    assert!(pieces.len() > 4 && pieces.iter().all(|piece| encoded_len(piece) <= 4096));
    let withheld = pieces.remove(2);
    for piece in pieces.iter().rev() {
        assert_eq!(room.transact(SERVER, piece), Ok(Effect::Partial));
    }
    for piece in &pieces {
        assert_eq!(room.transact(SERVER, piece), Err(Refusal::Repeated));
    }
    room.restart();
    room.wait(5000);
    assert_eq!(room.overview().counts.claimed, 0);
    let Effect::Claimed(receipt) = room.must(SERVER, withheld) else { panic!() };
    assert_eq!(receipt.window_closes_at.0, 5000 + SETTINGS.challenge_window_ms);
    let scope = tollgate_protocol::Scope::Only(vec![receipt.answer]);
    let reply = room.rules.query(&tollgate_protocol::Query::Transcripts(scope));
    assert!(
        matches!(reply, tollgate_protocol::Reply::Transcripts(page) if page.items[0].prompt == prompt)
    );
    assert!(matches!(&room.rules.events()[..], [Event::Claimed(seen)] if seen.id == receipt.id));
}

#[test]
fn pieces_lapse_if_their_claim_is_never_completed() {
    let mut room = Harness::new();
    let (_, mut pieces) = long_claim(&mut room);
    let last = pieces.pop().unwrap();
    pieces.into_iter().for_each(|piece| _ = room.must(SERVER, piece));
    room.wait(60_000);
    assert_eq!(room.must(SERVER, last), Effect::Partial);
}

/// Attack 18. An unfinished claim locks nothing, so only the judge's own limit stands in its way.
#[test]
fn a_flood_of_the_smallest_unfinished_claims_is_held_to_some_thousands() {
    let mut room = Harness::new();
    let mut claim = claim(room.order(task()), &OUTPUT, &Run::honest());
    let chunks = Chunk::cut(Stream::Prompt, &PROMPT);
    let is_held = |number: u32| {
        claim.cache_root = tokens_root(&[number]);
        claim.root = TOY.manifest.image.final_root(&task(), 3, claim.output_root, claim.cache_root);
        let piece = ClaimPart { claim: claim.clone(), chunks: chunks.clone() };
        room.rules.transact(SERVER.key(), &Transaction::Claim(Box::new(piece)))
            == Ok(Effect::Partial)
    };
    let held = (0..20_000).map(is_held).filter(|&is_held| is_held).count();
    assert!((1000..10_000).contains(&held), "{held}");
    room.sell(&Run::honest());
}

#[test]
fn a_draft_that_is_finished_makes_room_for_exactly_one_more() {
    let mut room = Harness::new();
    let mut claim = claim(room.order(task()), &OUTPUT, &Run::honest());
    let mut send = |number: u32, stream, tokens: &[Token]| {
        claim.cache_root = tokens_root(&[number]);
        claim.root = TOY.manifest.image.final_root(&task(), 3, claim.output_root, claim.cache_root);
        let piece = ClaimPart { claim: claim.clone(), chunks: Chunk::cut(stream, tokens) };
        Transaction::Claim(Box::new(piece))
    };
    let mut transaction =
        |transaction: &Transaction| room.rules.transact(SERVER.key(), transaction);
    let held =
        (0..).take_while(|&number| transaction(&send(number, Stream::Prompt, &PROMPT)).is_ok());
    assert!(held.count() > 1000);
    assert!(matches!(transaction(&send(0, Stream::Output, &OUTPUT)), Ok(Effect::Claimed(_))));

    let [admitted, refused] = [(); 2].map(|()| long_claim(&mut room).1.remove(0));
    assert_eq!(room.transact(SERVER, &admitted), Ok(Effect::Partial));
    assert!(matches!(room.transact(SERVER, &refused), Err(Refusal::Busy { .. })));
}

/// Attacks 15 and 16.
#[test]
fn other_tokens_cannot_ride_on_a_right_root() {
    let mut room = Harness::new();
    let right = claim(room.order(task()), &OUTPUT, &Run::honest());
    let other = [0, 1, 0];
    let swapped = Claim { output_root: tokens_root(&other), ..right.clone() };
    assert_eq!(room.refusal(SERVER, &swapped.pieces(&PROMPT, &other)[0]), Refusal::WrongRoot);
    for piece in [right.pieces(&PROMPT, &other), right.pieces(&other, &OUTPUT)] {
        assert!(matches!(room.refusal(SERVER, &piece[0]), Refusal::Malformed(_)));
    }
    let another_task = Task { prompt_root: tokens_root(&other), ..task() };
    let root = claim(room.order(another_task), &OUTPUT, &Run::honest()).root;
    let another_run = Claim { root, ..right };
    assert_eq!(room.refusal(SERVER, &another_run.pieces(&PROMPT, &OUTPUT)[0]), Refusal::WrongRoot);
}

/// Attack 15.
#[test]
fn an_output_that_is_cut_short_or_runs_past_its_stop_is_refused() {
    let mut room = Harness::new();
    for output in [&[0, 0][..], &[0, 9, 0], &[0, 0, 0, 0], &[], &[0, 0, 10]] {
        let piece = piece(room.order(task()), output);
        assert!(matches!(room.refusal(SERVER, &piece), Refusal::Malformed(_)), "{output:?}");
    }
    let stopped = piece(room.order(task()), &[0, 9]);
    room.must(SERVER, stopped);
}

/// Attacks 14 and 16.
#[test]
fn extreme_fields_are_refused_and_block_nothing() {
    let mut room = Harness::new();
    for task in [
        Task { max_tokens: u32::MAX, ..task() },
        Task { max_tokens: 0, ..task() },
        Task { prompt_len: u32::MAX, ..task() },
        Task { prompt_len: 0, ..task() },
        Task { stop: vec![1; 9], ..task() },
        Task { stop: vec![u32::MAX], ..task() },
    ] {
        let piece = piece(room.order(task), &OUTPUT);
        assert!(matches!(room.refusal(SERVER, &piece), Refusal::Malformed(_)));
    }
    let mut dear = room.order(task());
    dear.tariff.output_token = Credits(u64::MAX / 3 + 1);
    let refusal = room.refusal(SERVER, &piece(dear, &OUTPUT));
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
    assert_eq!(room.refusal(SERVER, &piece(unknown, &OUTPUT)), Refusal::UnknownModel);
    assert!(matches!(room.refusal(RIVAL, &piece(order.clone(), &OUTPUT)), Refusal::Malformed(_)));
    let unbonded = piece(Order { server: USER.key(), ..order.clone() }, &OUTPUT);
    assert!(matches!(room.refusal(USER, &unbonded), Refusal::NotBonded { .. }));
    room.wait_until(order.expires_at);
    assert_eq!(room.refusal(SERVER, &piece(order, &OUTPUT)), Refusal::Expired);
}

/// Attack 8.
#[test]
fn nothing_signed_for_another_cluster_is_accepted() {
    let mut room = Harness::new();
    let (elsewhere, order) = (ClusterId([2; 32]), room.order(task()));
    let foreign = USER.identity().sign(elsewhere, order.clone());
    let claim = Claim { order: foreign, ..claim(order, &OUTPUT, &Run::honest()) };
    assert_eq!(room.refusal(SERVER, &claim.pieces(&PROMPT, &OUTPUT)[0]), Refusal::BadSignature);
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
            Transaction::Contradict(Box::new(
                Equivocation::find(answer, &excerpt, &OUTPUT).unwrap(),
            ))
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
    assert_eq!(Equivocation::find(answer, &said(vec![0, 0]), &OUTPUT), None);
    for evidence in [
        Equivocation::find(answer, &said(vec![0, 0]), &[0, 1, 0]),
        Equivocation::find(answer, &said(vec![0, 0]), &[0, 0]),
        Equivocation::find(other, &said(vec![0, 1]), &OUTPUT),
    ] {
        let transaction = Transaction::Contradict(Box::new(evidence.unwrap()));
        assert_eq!(room.refusal(USER, &transaction), Refusal::NoContradiction);
    }
}

#[test]
fn tokens_are_pruned_after_the_retention_but_never_under_a_game() {
    let mut room = Harness::new();
    let [_, disputed] = [(); 2].map(|()| room.sell(&Run::honest()));
    let kept = |room: &Harness| {
        let page = ask!(room, Transcripts(Scope::From(AnswerNo(0))));
        page.items.iter().map(|transcript| transcript.answer.0).collect::<Vec<_>>()
    };
    room.wait(SETTINGS.challenge_window_ms - 1);
    room.challenge(RIVAL, disputed);
    room.make_move(SERVER, disputed, &Run::honest());
    room.wait(SETTINGS.retention_ms);
    assert_eq!(kept(&room), [0, 1]);
    room.wait(1);
    assert_eq!(kept(&room), [1]);
    room.wait_until(room.deadline(RIVAL, disputed).after(1));
    assert_eq!((kept(&room), room.status(disputed)), (vec![], Status::Final));
    room.wait(SETTINGS.retention_ms - 1);
    assert_eq!(ask!(room, Transcripts(Scope::Only(vec![disputed]))).items.len(), 1);
    room.wait(1);
    assert_eq!(ask!(room, Transcripts(Scope::Only(vec![disputed]))).items, []);
}

#[test]
fn paying_and_pruning_an_undisputed_answer_leave_its_rows_alone() {
    let mut room = Harness::new();
    let answer = room.sell(&Run::honest());
    let rows = |room: &Harness| {
        [Table::Answers, Table::Tokens].map(|table| room.rules.store().get(table, &[0; 8]).unwrap())
    };
    let filed = rows(&room);
    room.wait(SETTINGS.challenge_window_ms + SETTINGS.retention_ms);
    assert_eq!((rows(&room), room.status(answer)), (filed, Status::Final));
    assert_eq!(ask!(room, Transcripts(Scope::Only(vec![answer]))).items, []);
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
