//! What a storm costs the rules alone: 8,000 wrong answers with 50 watchers each, of whom the
//! first plays and the rest follow.
//!
//! `cargo bench -p tollgate-rules`

#[path = "../tests/rules/courtroom.rs"]
#[expect(dead_code, unused_imports, reason = "the tests use the rest")]
mod courtroom;
#[path = "../tests/rules/toy.rs"]
#[expect(dead_code, reason = "the tests use the rest")]
mod toy;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tollgate_protocol::{Act, AnswerNo, Answers, Settings, encoded_len};

use crate::courtroom::{Courtroom, Party, SERVER, SETTINGS, WATCHER};
use crate::toy::Run;

const ANSWERS: u64 = 8000;
const WATCHERS: u32 = 50;

#[derive(Default)]
struct Tally {
    acts: u64,
    bytes: usize,
    time: Duration,
}

fn main() {
    for arity in [2, 32] {
        let mut room = Courtroom::with(Settings { arity, ..SETTINGS }, 3 + WATCHERS);
        let (honest, lie) = (Run::honest(), Run::lying(9, 20));
        (0..ANSWERS).for_each(|_| _ = room.sell(&lie));
        let mut tallies = BTreeMap::<_, Tally>::new();
        let mut next = Some(Act::challenge(AnswerNo(0)));
        while let Some(act) = next {
            let (kind, party) = match act {
                Act::Challenge { .. } => ("challenge", WATCHER),
                Act::Dissect { .. } => ("dissect", SERVER),
                Act::Pick { .. } => ("pick", WATCHER),
                _ => ("prove", WATCHER),
            };
            for_every_answer(&mut room, party, act, tallies.entry(kind).or_default());
            if kind == "challenge" {
                follow(&mut room, tallies.entry("follow").or_default());
            }
            next = room.next_move(SERVER, AnswerNo(0), &lie);
            next = next.or_else(|| room.next_move(WATCHER, AnswerNo(0), &honest));
        }
        assert_eq!(room.overview().counts.overturned, ANSWERS);
        for (kind, Tally { acts, bytes, time }) in tallies {
            let each_ns = time.as_nanos() / u128::from(acts);
            println!("arity {arity:2} {kind:9} {acts:7} acts {bytes:9} bytes {each_ns:6} ns each");
        }
    }
}

fn follow(room: &mut Courtroom, tally: &mut Tally) {
    let challenge = |answers| Act::ChallengeMany { answers, refunds: true };
    let acts = Vec::from_iter(Answers::pack((0..ANSWERS).map(AnswerNo)).into_iter().map(challenge));
    let started = Instant::now();
    for key in (WATCHER.0 + 1..WATCHER.0 + WATCHERS).map(|party| Party(party).key()) {
        acts.iter().for_each(|act| _ = room.rules.act(key, act));
        tally.acts += ANSWERS;
        tally.bytes += acts.iter().map(encoded_len).sum::<usize>();
    }
    tally.time += started.elapsed();
}

fn for_every_answer(room: &mut Courtroom, party: Party, mut act: Act, tally: &mut Tally) {
    let (key, started) = (party.key(), Instant::now());
    for no in 0..ANSWERS {
        if let Act::Challenge { answer, .. }
        | Act::Dissect { answer, .. }
        | Act::Pick { answer, .. }
        | Act::Prove { answer, .. } = &mut act
        {
            *answer = AnswerNo(no);
        }
        room.rules.act(key, &act).expect("every answer is at the same place");
    }
    room.rules.events();
    tally.time += started.elapsed();
    tally.acts += ANSWERS;
    tally.bytes += encoded_len(&act) * ANSWERS as usize;
}
