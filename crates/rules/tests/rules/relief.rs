//! Promise 17a under random play. A server is as late as it may be, here and there, and is then lost.
//! Its standby has exactly its speed, and is away for half an allowance in all.

use std::collections::BTreeMap;

use rand::rngs::ChaCha8Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use tollgate_protocol::{
    AnswerNo, Event, GameParams, Interval, LogTime, Manifest, SequenceNo, Status, Transaction, Turn,
};
use tollgate_rules::MemoryStore;

use crate::deadlines::{FLOOR, SERVER_MS, SLOW};
use crate::harness::*;
use crate::toy::{Run, TOY};

const STANDBY: Party = Party(5);
const SETTINGS: GameParams =
    GameParams { allowance_ms: 60_000, challenge_window_ms: 1_000_000, ..SLOW };
/// One turn of each player. The standby's move takes a whole one.
const TURN_MS: u64 = SERVER_MS;
const TURNS: u64 = 600;

type Move = (AnswerNo, Interval);

#[derive(Clone, Copy)]
struct Demand {
    /// With its grace.
    due: LogTime,
    sequence: SequenceNo,
    standby_at: LogTime,
    /// When the server makes it, unless it is lost by then.
    server_at: LogTime,
    is_lodged: bool,
}

struct Siege {
    room: Harness,
    rng: ChaCha8Rng,
    honest: Run,
    owed: BTreeMap<Move, Demand>,
}

impl Siege {
    fn read_feed(&mut self) {
        let now = self.room.rules.now();
        for event in self.room.rules.events() {
            match event {
                Event::Demanded {
                    answer,
                    interval,
                    deadline,
                    standby_at,
                    grace_ms,
                    sequence,
                    ..
                } => {
                    let given_ms = deadline.since(now).saturating_sub(TURN_MS);
                    let late_ms = [0, self.rng.random_range(0..=given_ms), given_ms];
                    let server_at = now.after(*late_ms.choose(&mut self.rng).unwrap());
                    let due = deadline.after(grace_ms);
                    let demand = Demand { due, sequence, standby_at, server_at, is_lodged: false };
                    self.owed.insert((answer, interval), demand);
                }
                Event::Dissected { answer, interval, .. } => {
                    self.owed.remove(&(answer, interval));
                }
                _ => {}
            }
        }
    }

    fn dissect(&mut self, party: Party, (answer, interval): Move) {
        let roots = self.honest.roots(self.room.bisection(), interval);
        _ = self.room.transact(party, &Transaction::Dissect { answer, interval, roots });
    }

    /// Any that the most urgent move can wait for, as in the player runtime's scheduler.
    fn standbys_choice(&mut self) -> Option<Move> {
        let now = self.room.rules.now();
        let ready = || self.owed.iter().filter(|(_, it)| it.standby_at <= now && !it.is_lodged);
        let (_, most_urgent) = ready().map(|(_, it)| (it.due, it.sequence)).min()?;
        let permitted = ready().filter(|(_, it)| it.sequence <= most_urgent);
        permitted.map(|(&it, _)| it).choose(&mut self.rng)
    }

    fn challengers_move(&mut self, answer: AnswerNo) {
        let party = *[WATCHER, RIVAL, Party(6)].choose(&mut self.rng).unwrap();
        let transaction = match self.room.pending_moves(party, answer).pop() {
            None => Transaction::challenge(answer),
            Some(pending_move) => {
                let Turn::Pick(roots) = pending_move.turn else { return };
                let segment = self.rng.random_range(0..=roots.len() as u8);
                Transaction::Pick { answer, round: pending_move.round, segment }
            }
        };
        _ = self.room.transact(party, &transaction);
    }
}

fn play(seed: u64) {
    let manifest = Manifest { floor: FLOOR, context: 10, ..TOY.manifest.clone() };
    let mut room = Harness::for_model(&manifest, MemoryStore::default(), SETTINGS, 7);
    room.must(SERVER, Transaction::NameStandby { version: 1, standby: Some(STANDBY.key()) });
    let (mut rng, honest) = (ChaCha8Rng::seed_from_u64(seed), Run::honest());
    let answers = Vec::from_iter((0..rng.random_range(1..100)).map(|_| room.sell(&honest)));
    let lost_at = LogTime(rng.random_range(0..TURNS * TURN_MS * 2 / 3));
    let leaves_in = rng.random_range(0..TURNS * 2 / 3);
    let mut absent_turns = SETTINGS.standby_allowance_ms() / TURN_MS;
    let mut siege = Siege { room, rng, honest, owed: BTreeMap::new() };
    for turn in 0..TURNS {
        let is_burst = siege.rng.random_ratio(1, 40);
        for _ in 0..if is_burst { 3 * answers.len() } else { 1 } {
            let answer = *answers.choose(&mut siege.rng).unwrap();
            siege.challengers_move(answer);
        }
        siege.read_feed();
        let now = siege.room.rules.now();
        let is_made = |it: &Demand| it.server_at <= now && now < lost_at;
        let made = siege.owed.iter().filter(|(_, it)| is_made(it)).map(|(&it, _)| it);
        for made in Vec::from_iter(made) {
            siege.dissect(SERVER, made);
        }
        siege.read_feed();

        let mut choice = siege.standbys_choice();
        if turn >= leaves_in && absent_turns > 0 && choice.take().is_some() {
            absent_turns -= 1;
        }
        siege.room.wait(TURN_MS);
        if let Some(choice) = choice {
            siege.dissect(STANDBY, choice);
            siege.owed.entry(choice).and_modify(|it| it.is_lodged = true);
        }
    }
    for answer in answers {
        assert_eq!(siege.room.status(answer), Status::Pending, "seed {seed}, {answer:?}");
    }
}

#[test]
fn a_standby_is_never_late_however_its_server_has_spent_the_allowances() {
    (0..100).for_each(play);
}
