//! Every message that a party sends a replica or a replica a party. Queries go on into the rules.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tollgate_fuzz::harness::*;
use tollgate_fuzz::toy::Run;
use tollgate_protocol::{AnswerNo, AnswerRef, AssertionNo, Effect, Query, Refusal, Scope};
use tollgate_wire::fuzzing::Message;
use tollgate_wire::{Ack, Cursor, EventBatch, Response};

thread_local!(static ROOM: Harness = room());

fuzz_target!(init: tollgate_fuzz::sow("protobuf", seeds()), |bytes: &[u8]| {
    let Some(message) = Message::decode(bytes) else { return };
    assert_eq!(Message::decode(&message.encode()).as_ref(), Some(&message));
    if let Message::Query(query) = message {
        let reply = Message::Reply(ROOM.with(|room| room.rules.query(&query)));
        assert_eq!(Message::decode(&reply.encode()), Some(reply));
    }
});

/// One answer that has been overturned, and one in mid-game.
fn room() -> Harness {
    let (mut room, honest, lie) = (Harness::new(), Run::honest(), Run::lying(4, 4));
    let [settled, open] = [(); 2].map(|()| room.sell(&lie));
    [settled, open].into_iter().for_each(|answer| room.challenge(WATCHER, answer));
    room.play_out(settled, &[(SERVER, &lie), (WATCHER, &honest)]);
    room.make_move(SERVER, open, &lie);
    room.rules.save();
    room
}

fn seeds() -> Vec<Vec<u8>> {
    let (mut room, party, answer) = (room(), WATCHER.key(), AnswerNo(0));
    let queries = [
        Query::Overview,
        Query::Models,
        Query::Account(party),
        Query::Offers { from: 0 },
        Query::Answer { answer: AnswerRef::Id(room.answer(answer).receipt.id), games_from: 0 },
        Query::GameHistory { answer, challenger: party },
        Query::Transcripts(Scope::From(answer)),
        Query::Overturned(answer),
        Query::Refunds(answer),
        Query::LateServers(answer),
        Query::PendingMoves { party, scope: Scope::Only(vec![answer.next()]) },
    ];
    let (now, events) = (room.rules.now(), room.rules.events());
    let outcomes = vec![
        Ok(Effect::Backed { assertion: AssertionNo(2), ahead: 3 }),
        Ok(Effect::Following { challenge: AssertionNo(1), ahead: 1 }),
        Err(Refusal::Busy { retry_after_ms: 5 }),
    ];
    let mut messages = vec![
        Message::EventBatch(EventBatch { cursor: Cursor::at(1), now, gap: false, events }),
        Message::Ack(Ack {
            id: 1,
            credit: Some(7),
            response: Response::Outcomes(outcomes),
            entry: None,
        }),
    ];
    messages.extend(queries.iter().map(|query| Message::Reply(room.rules.query(query))));
    messages.extend(queries.map(Message::Query));
    messages.iter().map(Message::encode).collect()
}
