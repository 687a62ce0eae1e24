//! A model check of bonds and payouts: every order of a few parties' deeds on one answer, against the rules
//! themselves. The tree's own model check has every move, and no money.
//!
//! Each side has parties that believe in the true run, and parties that believe in a false one. Any of them may
//! enter, move, play another to the end, or miss a deadline. The seat may also leave or be barred. From every state
//! that is reached, all then fall silent, and the ledger is held against [the promises](World::check_payouts).

use std::collections::{BTreeSet, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::LazyLock;

use tollgate_protocol::{
    AnswerNo, AssertionNo, By, Credits, GameParams, GameView, LogTime, Side, Status, Transaction,
    Turn,
};
use tollgate_rules::{Store, Table};

use crate::auditing::{LONG_TICKS, permit};
use crate::harness::*;
use crate::toy::Run;

const ANSWER: AnswerNo = AnswerNo(0);
const PARTIES: u32 = 8;
/// It has a seat, and no other stake.
const SEAT: Party = WATCHER;
const CHALLENGERS: [Party; 2] = [Party(4), Party(5)];
const VOLUNTEERS: [Party; 2] = [Party(6), Party(7)];
/// So many deeds follow the first challenge. `PAYOUT_MODEL_DEPTH` asks for a longer search.
const DEPTH: usize = 3;

static TRUTH: LazyLock<Run> = LazyLock::new(Run::honest);
static LIE: LazyLock<Run> = LazyLock::new(|| Run::lying(9, 20));
static OTHER_LIE: LazyLock<Run> = LazyLock::new(|| Run::lying(2, 3));

#[derive(Clone, Copy, Debug)]
enum Deed {
    Challenge(Party),
    Defend(Party),
    Move(Party),
    PlayOut {
        defender: Party,
        challenger: Party,
    },
    /// Time passes until somebody has lost by it.
    TimeOut,
    LeaveSeat,
    BarSeat,
}

fn deeds() -> Vec<Deed> {
    let challengers = [&CHALLENGERS[..], &[SEAT]].concat();
    let defenders = [&[SERVER], &VOLUNTEERS[..], &[SEAT]].concat();
    let mut deeds = vec![Deed::TimeOut, Deed::LeaveSeat, Deed::BarSeat];
    deeds.extend(challengers.iter().copied().map(Deed::Challenge));
    deeds.extend(defenders[1..].iter().copied().map(Deed::Defend));
    deeds.extend((SERVER.0..PARTIES).map(Party).map(Deed::Move));
    for &defender in &defenders {
        deeds.extend(challengers.iter().map(|&challenger| Deed::PlayOut { defender, challenger }));
    }
    deeds
}

#[derive(Clone, Copy, Debug)]
struct Scene {
    is_right: bool,
    /// Whether the second challenger and the second volunteer believe what the first ones do.
    do_pairs_agree: bool,
    /// Whether the search begins once all three have volunteered, and the server is out.
    is_orphaned: bool,
}

impl Scene {
    fn belief_of(self, party: Party) -> &'static Run {
        let is_second = party == CHALLENGERS[1] || party == VOLUNTEERS[1];
        match party {
            SEAT => &TRUTH,
            _ if is_second && !self.do_pairs_agree => &OTHER_LIE,
            _ if CHALLENGERS.contains(&party) == self.is_right => &LIE,
            _ => &TRUTH,
        }
    }

    fn is_honest(self, party: Party) -> bool {
        std::ptr::eq(self.belief_of(party), &*TRUTH)
    }
}

struct World {
    scene: Scene,
    room: Harness,
    story: Vec<Deed>,
}

impl World {
    fn new(scene: Scene) -> Self {
        let settings = GameParams { challenge_window_ms: 1_000_000, ..LONG_TICKS };
        let mut room = Harness::with(settings, PARTIES);
        room.amend(|terms| {
            terms.min_stake = Credits(1);
            terms.audit_wait_ms = 0;
        });
        room.sit(SEAT);
        room.must(SEAT, Transaction::Unstake { total: STAKE - room.seat_bond() });
        room.sell_and_draw(scene.belief_of(SERVER));
        room.challenge(CHALLENGERS[0], ANSWER);
        let mut world = Self { scene, room, story: vec![] };
        if scene.is_orphaned {
            for party in [VOLUNTEERS[0], VOLUNTEERS[1], SEAT] {
                world.perform(Deed::Defend(party));
            }
            world.perform(Deed::TimeOut);
        }
        world
    }

    fn fork(&mut self) -> Self {
        Self { scene: self.scene, room: self.room.fork(), story: self.story.clone() }
    }

    fn games(&self) -> Vec<GameView> {
        self.room.answer(ANSWER).games.items
    }

    fn next_deadline(&self) -> Option<LogTime> {
        let moves = (SERVER.0..PARTIES).flat_map(|it| self.room.pending_moves(Party(it), ANSWER));
        moves.filter_map(|it| it.deadline).min()
    }

    /// Says whether the deed could be done. If not, nothing has changed.
    fn perform(&mut self, deed: Deed) -> bool {
        let scene = self.scene;
        let is_done = match deed {
            Deed::Challenge(SEAT) if scene.is_right => false,
            Deed::Challenge(party) => {
                let is_earlier =
                    |it: &&GameView| it.party == party.key() && it.side == Side::Challenger;
                let challenge = match self.games().iter().filter(is_earlier).count() as u32 {
                    0 => Transaction::challenge(ANSWER),
                    serial => {
                        Transaction::ChallengeAgain { answer: ANSWER, refunds: false, serial }
                    }
                };
                self.room.transact(party, &challenge).is_ok()
            }
            // All contests are refused but the one that is open.
            Deed::Defend(party) => (0..32).map(AssertionNo).any(|contest| {
                self.room.transact(party, &Transaction::Defend { answer: ANSWER, contest }).is_ok()
            }),
            Deed::Move(party) => self.make_move(party),
            Deed::PlayOut { defender, challenger } => {
                let mut has_moved = false;
                while self.make_move(defender) || self.make_move(challenger) {
                    has_moved = true;
                }
                has_moved
            }
            Deed::TimeOut => self.next_deadline().is_some_and(|deadline| {
                // Ticks are long, and the call for volunteers must come before the seat's report.
                self.room.wait_until(LogTime(deadline.0 - 1));
                self.room.pass_deadline(deadline);
                true
            }),
            Deed::LeaveSeat => {
                let is_taken = self.room.seat(SEAT).is_some_and(|it| it.is_taken);
                is_taken.then(|| self.room.leave(SEAT)).is_some()
            }
            Deed::BarSeat => self.room.transact(OPERATOR, &permit(SEAT, 1, false)).is_ok(),
        };
        if is_done {
            self.story.push(deed);
            self.room.wait(0);
            self.room.draw();
        }
        is_done
    }

    fn make_move(&mut self, party: Party) -> bool {
        let belief = self.scene.belief_of(party);
        let made = self.room.pending_moves(party, ANSWER).iter().find_map(|owed| match owed.turn {
            Turn::Audit => Some(belief.pass(ANSWER)).filter(|_| self.scene.is_right),
            _ => belief.respond(self.room.bisection(), owed),
        });
        let is_made = made.is_some_and(|made| self.room.transact(party, &made).is_ok());
        self.room.wait(0);
        is_made
    }

    fn fingerprint(&mut self) -> u64 {
        let rows = self.room.rows();
        let mut hasher = DefaultHasher::new();
        for table in Table::ALL {
            rows.scan(table, |row| row.hash(&mut hasher));
        }
        hasher.finish()
    }

    /// Nobody does anything more.
    fn fall_silent(&mut self) {
        self.perform(Deed::LeaveSeat);
        while self.room.status(ANSWER) == Status::Pending {
            if !self.perform(Deed::TimeOut) {
                self.room.close_windows();
                self.room.draw();
            }
            assert!(self.room.rules.now().0 < 1 << 30, "the answer is never settled");
        }
        self.room.close_windows();
    }

    /// Holds a settled answer's ledger against the promises, and adds the cases that it has `met`.
    fn check_payouts(&self, met: &mut BTreeSet<&'static str>) {
        let Self { scene, room, .. } = self;
        room.assert_at_rest();
        let view = room.answer(ANSWER);
        let winner = if view.status == Status::Final { Side::Server } else { Side::Challenger };
        let loss =
            |game: &GameView| game.verdict.filter(|it| it.winner != game.side && !game.is_excused);
        let games = self.games();
        for party in (SEAT.0..PARTIES).map(Party) {
            let own = Vec::from_iter(games.iter().filter(|it| it.party == party.key()));
            let losses = Vec::from_iter(own.iter().filter_map(|it| loss(it)).map(|it| it.by));
            let gain = room.gain(party);
            let is_on_winning_side = own.iter().all(|it| it.side == winner);
            if party == SEAT {
                let seats_lost = room.account(SEAT).record.seats_lost as i64;
                assert!(seats_lost <= 1, "a seat has one bond");
                assert!(gain >= -seats_lost * room.seat_bond().0 as i64, "a seat risks no more");
                assert!(losses.is_empty() || seats_lost == 1, "a seat has lost a game for nothing");
                met.extend((seats_lost == 1).then_some("a seat's bond is lost"));
            } else if losses.is_empty() {
                assert!(gain >= 0, "{party:?} has lost no game, and has paid {}", -gain);
                let has_won =
                    own.iter().any(|game| game.verdict.is_some_and(|it| it.winner == game.side));
                assert!(has_won || gain == 0, "{party:?} is paid, and has won no game");
                met.extend((is_on_winning_side && gain > 0).then_some(match winner {
                    Side::Server => "a volunteer is paid",
                    Side::Challenger => "a challenger is paid",
                }));
            } else if is_on_winning_side && losses.iter().all(|&by| by == By::Timeout) {
                let fees = match winner {
                    Side::Server => Credits::ZERO,
                    Side::Challenger => room.quote().reserve.times(losses.len() as u64),
                };
                let forced_audit = if view.audit.is_some() && winner == Side::Challenger {
                    room.audit_price()
                } else {
                    0
                };
                assert!(
                    -gain <= fees.0 as i64 + forced_audit,
                    "{party:?} was on the side that won, and has lost its bond"
                );
                met.insert(match winner {
                    Side::Server => "a volunteer's bond is returned",
                    Side::Challenger => "a challenger's bond is returned",
                });
            } else if is_on_winning_side {
                assert!(gain < 0, "{party:?} has lost a step, and has been paid as a winner");
                met.insert("a bond is lost on the side that won");
            }
            let is_true_to_its_belief =
                own.iter().all(|it| (it.side == Side::Server) == scene.is_right);
            if scene.is_honest(party) && is_true_to_its_belief {
                assert!(!losses.contains(&By::Step), "{party:?} is honest, and has lost a step");
            }
        }

        // No coalition can win back what is burned, however its members lose to one another.
        let is_forfeit = |game: &&GameView| {
            game.party != SEAT.key()
                && loss(game).is_some_and(|it| it.by == By::Step || game.side != winner)
        };
        let bonds =
            room.quote().bond.percent(50).times(games.iter().filter(is_forfeit).count() as u64);
        let collateral = room.quote().collateral(PRICE);
        let least =
            bonds + if winner == Side::Server { Credits::ZERO } else { collateral.percent(50) };
        assert!(room.overview().burned >= least, "too little is burned");
        if winner == Side::Server {
            assert!(room.gain(SERVER) >= PRICE.0 as i64 - room.audit_price());
        }
        assert_eq!(room.gain(USER), if winner == Side::Server { -(PRICE.0 as i64) } else { 0 });
    }
}

impl Drop for World {
    fn drop(&mut self) {
        if std::thread::panicking() && self.room.status(ANSWER) != Status::Pending {
            eprintln!("{:?}: {:?}", self.scene, self.story);
        }
    }
}

/// Checks every state within `depth` deeds, and gives their number.
fn search(scene: Scene, depth: usize, met: &mut BTreeSet<&'static str>) -> usize {
    let deeds = deeds();
    let mut seen = HashSet::new();
    let mut level = vec![World::new(scene)];
    for left in (0..depth).rev() {
        for mut world in std::mem::take(&mut level) {
            let mut next = world.fork();
            for &deed in &deeds {
                if !next.perform(deed) {
                    continue;
                }
                if seen.insert(next.fingerprint()) {
                    if left > 0 && next.room.status(ANSWER) == Status::Pending {
                        level.push(next.fork());
                    }
                    next.fall_silent();
                    next.check_payouts(met);
                }
                next = world.fork();
            }
        }
    }
    seen.len()
}

#[test]
fn in_every_order_of_deeds_each_bond_goes_where_it_should() {
    let depth = std::env::var("PAYOUT_MODEL_DEPTH").map_or(DEPTH, |it| it.parse().unwrap());
    let mut met = BTreeSet::new();
    for bits in 0..8 {
        let [is_right, do_pairs_agree, is_orphaned] = [1, 2, 4].map(|bit| bits & bit > 0);
        let scene = Scene { is_right, do_pairs_agree, is_orphaned };
        println!("{scene:?}: {} states", search(scene, depth, &mut met));
    }
    assert_eq!(met.len(), 6, "only these cases were met: {met:?}");
}
