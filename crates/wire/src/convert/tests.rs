use std::fmt::Debug;

use proptest::collection::vec;
use proptest::prelude::*;
use prost::Message;
use tollgate_protocol::*;

use super::Convert;
use crate::{Ack, Cursor, EventBatch, Response, proto};

const KEY: PartyKey = PartyKey([7; 32]);
const STEPS: Interval =
    Interval::Steps { node: NodeIndex(0), start: StepIndex(0), end: StepIndex(9) };

fn survives<P: Message + Default, T: Convert<P> + PartialEq + Debug>(value: T) -> usize {
    let bytes = value.to_proto().encode_to_vec();
    assert_eq!(T::from_proto(P::decode(&bytes[..]).unwrap()), Ok(value));
    bytes.len()
}

fn ack(outcomes: Vec<Outcome>) -> Ack {
    Ack { id: 3, credit: Some(7), response: Response::Outcomes(outcomes), entry: None }
}

#[test]
fn outcomes_keep_their_order_whether_packed_or_detailed() {
    let root = Root::from([1; 32]);
    let receipt = Receipt {
        id: AnswerId([2; 32]),
        answer: AnswerNo(5),
        root,
        output_len: 4,
        output_root: root,
        price: Credits(6),
        claimed_at: LogTime(7),
        window_closes_at: LogTime(8),
    };
    let judge = Identity::from_secret([3; 32]);
    let following = |no, ahead| Effect::Following { challenge: AssertionNo(no), ahead };
    survives::<proto::Ack, _>(ack(vec![
        Ok(Effect::Backed { assertion: AssertionNo(u32::MAX), ahead: u32::MAX }),
        Ok(following(1, u32::MAX)),
        Ok(Effect::Each(vec![Ok(following(2, 1)), Err(Refusal::Late)])),
        Err(Refusal::Unfunded { fund: Fund::Stake, needed: Credits(2), available: Credits(1) }),
        Ok(Effect::Accepted),
        Ok(Effect::Claimed(Box::new(receipt)).seal(ClusterId([0; 32]), &judge)),
        Err(Refusal::Busy { retry_after_ms: 0 }),
        Err(tollgate_protocol::BadPayload::StopRule.into()),
        Err(Refusal::TimedOut { next_serial: 0 }),
        Err(Refusal::Settled(Status::Overturned(By::Timeout))),
        Ok(Effect::Backed { assertion: AssertionNo(0), ahead: 0 }),
    ]));
}

#[test]
fn a_moves_outcome_takes_one_byte_and_its_assertions_number() {
    for (no, bytes) in [(127, 2), (100_000_000, 5)] {
        let moves = ack(vec![Ok(Effect::Backed { assertion: AssertionNo(no), ahead: 49 }); 370]);
        assert!(survives::<proto::Ack, _>(moves) <= bytes * 370 + 14);
    }
}

#[test]
fn node_zero_and_empty_lists_are_not_mistaken_for_absent() {
    let sequence = SequenceNo(1);
    let (answer, first, side) = (AnswerNo(0), AssertionNo(0), Side::Server);
    let assertion = AssertionView {
        no: first,
        parent: first,
        segment: 0,
        side,
        interval: STEPS,
        dissection: [].into(),
    };
    let events = vec![
        Event::Asserted { answer, server: KEY, assertion },
        Event::Noted(
            [7, 8, 0].map(|no| ClaimNote { answer: AnswerNo(no), ..<_>::default() }).into(),
        ),
        Event::ServerLate { answer, server: KEY, contest: first },
        Event::Demanded {
            answer,
            server: KEY,
            party: KEY,
            side,
            is_standbys: true,
            assertion: first,
            deadline: LogTime(0),
            sequence,
        },
    ];
    let event_batch = EventBatch { cursor: Cursor::at(0), now: LogTime(0), gap: false, events };
    let on_a_line = crate::line_feed::encode(&event_batch);
    assert_eq!(crate::line_feed::decode(&on_a_line).unwrap(), event_batch);
    assert!(crate::line_feed::decode(&on_a_line[..on_a_line.len() - 1]).is_err());
    survives::<proto::Bulletin, _>(event_batch);
    survives::<proto::Query, _>(Query::Transcripts(Scope::Only(vec![])));
    survives::<proto::Query, _>(Query::PendingMoves {
        party: KEY,
        scope: Scope::From(AnswerNo(0)),
    });
    survives::<proto::Query, _>(Query::Offers { from: 0 });
    survives::<proto::Query, _>(Query::Overturned(AnswerNo(0)));
    survives::<proto::Query, _>(Query::Refunds(AnswerNo(0)));
    let page = Page { items: vec![AnswerNo(0)], next: Some(2) };
    let refunds = tollgate_protocol::Refunds { page, closed_below: AnswerNo(1) };
    survives::<proto::Reply, _>(Reply::Refunds(refunds));
    survives::<proto::Reply, _>(Reply::Overturned(Page { items: vec![AnswerNo(0)], next: None }));
    survives::<proto::Reply, _>(Reply::Answer(None));
    survives::<proto::Query, _>(Query::LateServers(answer));
    let items = vec![LateServer { answer, server: KEY, contest: first }];
    survives::<proto::Reply, _>(Reply::LateServers(Page { items, next: None }));
    let turn = Turn::Reply([Fingerprint([0; 16]); 2].into());
    let deadline = Some(LogTime(0));
    let pending_move = PendingMove {
        following: Some(first),
        standby_for: Some(KEY),
        allowance_ms: Some(7),
        answer,
        side,
        assertion: first,
        interval: STEPS,
        turn,
        deadline,
        sequence: Some(sequence),
    };
    let (from, before) = (SequenceNo(0), SequenceNo(u64::MAX));
    survives::<proto::Query, _>(Query::OwedMoves { party: KEY, debtor: KEY, from, before });
    let owed = OwedMoves { items: vec![pending_move.clone()], bounds: vec![from, before] };
    survives::<proto::Reply, _>(Reply::OwedMoves(owed));
    survives::<proto::Reply, _>(Reply::PendingMoves(Page {
        items: vec![pending_move],
        next: Some(0),
    }));
}

#[test]
fn a_note_takes_under_forty_bytes_and_may_follow_any_other() {
    let most = Prefix(u64::MAX);
    let note = |answer, closes_at, model| ClaimNote {
        answer: AnswerNo(answer),
        window_closes_at: LogTime(closes_at),
        model: Prefix(model),
        id: most,
        root: u32::MAX,
        server: most,
        tokens: 131_072,
        digest: most,
    };
    let entry = (0..100).map(|place| note((1 << 40) + place, 1 << 40, 7)).collect();
    assert!(survives::<proto::Event, _>(Event::Noted(entry)) < 100 * 40);
    let items = vec![note(0, 9, 0), note(u64::MAX, 3, 7), note(5, u64::MAX, 0), note(6, 0, 0)];
    survives::<proto::Reply, _>(Reply::ClaimNotes(Page { items, next: Some(7) }));
    survives::<proto::Query, _>(Query::ClaimNotes(AnswerNo(0)));
}

proptest! {
    #[test]
    fn a_damaged_query_is_an_error_or_another_query(
        damage in vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let query: proto::Query = Query::PendingMoves { party: KEY, scope: Scope::Only(vec![AnswerNo(1)]) }.to_proto();
        let mut bytes = query.encode_to_vec();
        for (place, byte) in damage {
            *place.get_mut(&mut bytes) = byte;
        }
        if let Ok(Ok(query)) = proto::Query::decode(&bytes[..]).map(Query::from_proto) {
            survives::<proto::Query, _>(query);
        }
    }
}

#[test]
fn transcripts_come_back_from_lists_and_from_packed_tokens_and_a_cut_packing_is_refused() {
    let task = Task {
        prompt_len: 300,
        steering_len: 0,
        prompt_root: Root::from([1; 32]),
        sampling: Sampling::GREEDY,
        stop: vec![2],
        max_tokens: 3,
        salt: Salt([4; 16]),
    };
    let transcript = Transcript {
        answer: AnswerNo(5),
        id: AnswerId([6; 32]),
        user: KEY,
        server: PartyKey([8; 32]),
        model: Root::from([9; 32]),
        task,
        prompt: (0..300).map(|place| place * 433).collect(),
        output: vec![0, u32::MAX],
        root: Root::from([10; 32]),
        pass_lock: PassLock([11; 16]),
        window_closes_at: LogTime(12),
    };
    let reply = Reply::Transcripts(Page { items: vec![transcript; 2], next: Some(7) });
    survives::<proto::Reply, _>(reply.clone());
    let mut packed = super::to_packed_proto(&reply);
    assert_eq!(Reply::from_proto(packed.clone()), Ok(reply));
    let Some(proto::reply::Kind::Transcripts(page)) = &mut packed.kind else { panic!() };
    page.items[1].packed_tokens.as_mut().unwrap().truncate(500);
    assert!(Reply::from_proto(packed).is_err());
}
