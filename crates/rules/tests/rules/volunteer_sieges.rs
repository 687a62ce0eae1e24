//! Random sieges. A server is as late as it may be, here and there, and is then lost. Its standby, or a
//! volunteer, has exactly its speed, and is away for half an allowance in all.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::ChaCha8Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use tollgate_protocol::{
    AnswerNo, AssertionNo, Event, GameParams, LogTime, Manifest, PendingMove, SequenceNo, Side,
    Status, Transaction,
};
use tollgate_rules::MemoryStore;

use crate::deadlines::{FLOOR, SERVER_MS, SLOW};
use crate::harness::*;
use crate::toy::{Run, TOY};

const HELPER: Party = Party(5);
const SETTINGS: GameParams =
    GameParams { allowance_ms: 60_000, challenge_window_ms: 1_000_000, ..SLOW };
/// One turn of each player. The helper's move takes a whole one.
const TURN_MS: u64 = SERVER_MS;
const TURNS: u64 = 600;

#[derive(Clone, Copy)]
struct Demand {
    answer: AnswerNo,
    assertion: AssertionNo,
    deadline: LogTime,
    /// When the server makes it, unless it is lost by then. None if it is the helper's.
    server_at: Option<LogTime>,
}

struct Siege {
    room: Harness,
    rng: ChaCha8Rng,
    honest: Run,
    owed: BTreeMap<SequenceNo, Demand>,
    /// The contests that the helper has been asked to volunteer in.
    asked: Vec<Transaction>,
    /// The answers whose server is out of their present contest.
    orphans: BTreeSet<AnswerNo>,
}

impl Siege {
    fn read_feed(&mut self) {
        let now = self.room.rules.now();
        for event in self.room.rules.events() {
            match event {
                Event::Demanded {
                    answer,
                    side: Side::Server,
                    assertion,
                    deadline,
                    sequence,
                    ..
                } => {
                    let given_ms = deadline.since(now).saturating_sub(TURN_MS);
                    let late_ms = [0, self.rng.random_range(0..=given_ms), given_ms];
                    let server_at = now.after(*late_ms.choose(&mut self.rng).unwrap());
                    let server_at = (!self.orphans.contains(&answer)).then_some(server_at);
                    self.owed.insert(sequence, Demand { answer, assertion, deadline, server_at });
                }
                Event::ServerLate { answer, contest, .. } => {
                    self.asked.push(Transaction::Defend { answer, contest });
                }
                Event::Dismissed { answer, side: Side::Server, .. } => {
                    assert!(self.orphans.insert(answer), "the helper has lost on {answer}");
                }
                Event::Cleared { answer, .. } => _ = self.orphans.remove(&answer),
                _ => {}
            }
        }
    }

    fn reply(&mut self, party: Party, sequence: SequenceNo) {
        let Demand { answer, assertion, .. } = self.owed.remove(&sequence).unwrap();
        let is_it = |it: &PendingMove| (it.assertion, it.sequence) == (assertion, Some(sequence));
        if let Some(owed) = self.room.pending_moves(party, answer).into_iter().find(is_it) {
            _ = self
                .room
                .transact(party, &self.honest.respond(self.room.bisection(), &owed).unwrap());
        }
    }

    /// Any that the most urgent move can wait for, as in the player runtime's scheduler.
    fn helpers_choice(&mut self) -> Option<SequenceNo> {
        let own = || self.owed.iter().filter(|(_, it)| it.server_at.is_none());
        let (_, most_urgent) = own().map(|(&sequence, it)| (it.deadline, sequence)).min()?;
        own().map(|(&sequence, _)| sequence).filter(|&it| it <= most_urgent).choose(&mut self.rng)
    }

    fn challengers_move(&mut self, answer: AnswerNo) {
        let party = *[WATCHER, RIVAL, Party(6)].choose(&mut self.rng).unwrap();
        let choose = |segments| self.rng.random_range(0..segments);
        let pick = self.room.next_pick(party, answer, &self.honest, choose);
        _ = self.room.transact(party, &pick.unwrap_or(Transaction::challenge(answer)));
    }
}

/// Gives how many moves the helper has made.
fn play(seed: u64, is_standby: bool) -> u64 {
    let manifest = Manifest { floor: FLOOR, context: 10, ..TOY.manifest.clone() };
    let mut room = Harness::for_model(&manifest, MemoryStore::default(), SETTINGS, 7);
    if is_standby {
        room.must(SERVER, Transaction::NameStandby { version: 1, standby: Some(HELPER.key()) });
    }
    let (mut rng, honest) = (ChaCha8Rng::seed_from_u64(seed), Run::honest());
    let answers = Vec::from_iter((0..rng.random_range(1..100)).map(|_| room.sell(&honest)));
    let lost_at = LogTime(rng.random_range(0..TURNS * TURN_MS * 2 / 3));
    let leaves_in = rng.random_range(0..TURNS * 2 / 3);
    // It hears of a late server at the end of a turn, which is one turn of its absence.
    let mut absent_turns = SETTINGS.standby_allowance_ms() / TURN_MS - 1;
    let (owed, asked, orphans) = Default::default();
    let mut siege = Siege { room, rng, honest, owed, asked, orphans };
    let mut moves = 0;
    for turn in 0..TURNS {
        let is_burst = siege.rng.random_ratio(1, 40);
        for _ in 0..if is_burst { 3 * answers.len() } else { 1 } {
            let answer = *answers.choose(&mut siege.rng).unwrap();
            siege.challengers_move(answer);
        }
        siege.read_feed();
        let now = siege.room.rules.now();
        let is_made = |it: &Demand| it.server_at.is_some_and(|at| at <= now) && now < lost_at;
        let made = siege.owed.iter().filter(|(_, it)| is_made(it)).map(|(&it, _)| it);
        for made in Vec::from_iter(made) {
            siege.reply(SERVER, made);
        }
        siege.read_feed();

        let mut choice = siege.helpers_choice();
        let has_work = choice.is_some() || !siege.asked.is_empty();
        if turn >= leaves_in && absent_turns > 0 && has_work {
            absent_turns -= 1;
            choice = None;
        } else {
            siege.asked.drain(..).for_each(|it| _ = siege.room.transact(HELPER, &it));
        }
        siege.room.wait(TURN_MS);
        if let Some(choice) = choice {
            siege.reply(HELPER, choice);
            moves += 1;
        }
    }
    for answer in answers {
        assert_eq!(siege.room.status(answer), Status::Pending, "seed {seed}, {answer:?}");
    }
    moves
}

#[test]
fn a_standby_is_never_late_however_its_server_has_spent_the_allowances() {
    assert!((0..100).map(|seed| play(seed, true)).sum::<u64>() > 1000);
}

#[test]
fn a_volunteer_is_never_late_however_the_server_has_spent_the_allowances() {
    assert!((0..100).map(|seed| play(seed, false)).sum::<u64>() > 1000);
}
