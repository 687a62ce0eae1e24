//! A duel is the short form of a dispute. Two judges are given the same acts, and one of them has no duels. Nothing but
//! the form of a row may tell them apart, so all that the model check shows of the tree holds for duels too.

use tollgate_protocol::{
    AnswerNo, Answers, AssertionNo, Credits, Dissection, Effect, GameParams, Move, PendingMove,
    Query, Refusal, Speed, StepProof, Transaction, Turn,
};
use tollgate_rules::{MemoryStore, Store, Table};

use crate::harness::*;
use crate::toy::Run;

const ANSWER: AnswerNo = AnswerNo(0);
const BACKUP: Party = Party(5);
const LATECOMER: Party = Party(6);
const PARTIES: u32 = 7;

struct Twins {
    short: Harness,
    long: Harness,
    lead: Party,
}

fn rows_of(store: &MemoryStore, table: Table) -> Vec<Vec<u8>> {
    let mut rows = vec![];
    store.scan(table, |row| rows.push(row.to_vec()));
    rows
}

impl Twins {
    fn new(settings: GameParams, parties: u32, lead: Party) -> Self {
        let [short, long] = [(); 2].map(|()| Harness::with(settings, parties));
        let mut twins = Self { short, long: long.without_duels(), lead };
        // Its account comes before the server's, so that its rows do too.
        twins.must(USER, Transaction::Stake { total: Credits(STAKE.0 / 2) });
        twins
    }

    /// `lead` has challenged `run`, and two backups follow it.
    fn challenged(settings: GameParams, run: &Run, lead: Party) -> Self {
        let mut twins = Self::new(settings, PARTIES, lead);
        twins.both(|room| room.sell(run));
        for party in [lead, RIVAL, BACKUP] {
            twins.must(party, Transaction::Challenge { answer: ANSWER, refunds: party != RIVAL });
        }
        assert!(twins.is_duel());
        twins
    }

    fn fork(&mut self) -> Self {
        Self { short: self.short.fork(), long: self.long.fork().without_duels(), lead: self.lead }
    }

    fn both<T: PartialEq + std::fmt::Debug>(&mut self, act: impl Fn(&mut Harness) -> T) -> T {
        let outcome = act(&mut self.short);
        assert_eq!(outcome, act(&mut self.long));
        assert_eq!(self.short.rules.news(), self.long.rules.news());
        outcome
    }

    fn transact(&mut self, party: Party, transaction: &Transaction) -> Result<Effect, Refusal> {
        self.both(|room| room.transact(party, transaction))
    }

    fn must(&mut self, party: Party, transaction: Transaction) {
        self.transact(party, &transaction).unwrap();
    }

    /// Whether some row is in the short form.
    fn is_duel(&mut self) -> bool {
        let store = self.short.rows();
        let rows = [Table::Disputes, Table::Stories].map(|table| rows_of(&store, table));
        rows.iter().flatten().any(|row| row.starts_with(&[u8::MAX; 8]))
    }

    /// Every query has the same reply, and every row the same bytes, but for those of a duel.
    fn assert_alike(&mut self) {
        self.both(|room| {
            let parties = (1..PARTIES).map(Party).map(|party| {
                let history = Query::GameHistory { answer: ANSWER, challenger: party.key() };
                (room.pending_moves(party, ANSWER), room.rules.query(&history))
            });
            let tree = (0..).map_while(|no| room.rules.assertion(ANSWER, AssertionNo(no)));
            let late = room.rules.query(&Query::LateServers(ANSWER));
            let next = (room.rules.next_move(ANSWER), room.rules.has_deferred(), late);
            (room.answer(ANSWER), Vec::from_iter(parties), Vec::from_iter(tree), next)
        });
        let is_duel = self.is_duel();
        let (short, long) = (self.short.rows(), self.long.rows());
        for table in Table::ALL {
            let may_differ = matches!(table, Table::Disputes | Table::Stories | Table::Dissections);
            let is_alike = rows_of(&short, table) == rows_of(&long, table);
            assert!(is_alike || (is_duel && may_differ), "the judges differ in {table:?}");
        }
    }

    /// The move that is owed, and who owes it.
    fn owed(&self) -> Option<(Party, PendingMove)> {
        [SERVER, self.lead].into_iter().find_map(|party| {
            let moves = self.short.pending_moves(party, ANSWER);
            Some((party, moves.into_iter().find(|it| it.deadline.is_some())?))
        })
    }

    /// Tries each thing that a duel declines, and sees that the judges agree on it and on all that time then does.
    fn disturb(&mut self, owing: Party, next: &Transaction) {
        let contest = AssertionNo(0);
        let mut acts = vec![
            (LATECOMER, Transaction::challenge(ANSWER)),
            (SERVER, Transaction::challenge(ANSWER)),
            (BACKUP, Transaction::challenge(ANSWER)),
            (self.lead, Transaction::challenge(ANSWER)),
            (LATECOMER, Transaction::Defend { answer: ANSWER, contest }),
        ];
        acts.extend([SERVER, self.lead, BACKUP, LATECOMER].map(|party| (party, next.clone())));
        if let Transaction::Move(made) = next {
            let AssertionNo(tip) = made.reply_to;
            let others = [
                Move { segment: u8::MAX, ..made.clone() },
                Move { reply_to: AssertionNo(tip - 1), ..made.clone() },
                Move { reply_to: AssertionNo(tip + 1), ..made.clone() },
                Move { dissection: Dissection::Stated([].into()), ..made.clone() },
                Move { dissection: Dissection::Named(made.dissection.hash()), ..made.clone() },
            ];
            acts.extend(others.map(|other| (owing, Transaction::Move(other))));
        }
        for assertion in (1..12).map(AssertionNo) {
            let proof = StepProof::of_no_step(&[]).into();
            let outcome =
                self.transact(BACKUP, &Transaction::Prove { answer: ANSWER, assertion, proof });
            assert!(outcome.is_err());
        }
        for (party, act) in acts {
            let mut twins = self.fork();
            _ = twins.transact(party, &act);
            twins.assert_alike();
            _ = twins.transact(owing, next);
            twins.assert_alike();
        }
        let mut twins = self.fork();
        twins.both(|room| room.rules.void(ANSWER, &mut ()));
        twins.assert_alike();
        let mut twins = self.fork();
        for _ in 0..8 {
            twins.both(|room| room.wait(SETTINGS.response_window_ms));
            twins.assert_alike();
        }
        assert!(!twins.is_duel());
    }

    /// Follows every pick from here on, and counts the games.
    fn explore(&mut self, runs: [&Run; 2]) -> usize {
        self.assert_alike();
        let Some((owing, at)) = self.owed() else { return 1 };
        let (run, bisection) = (runs[usize::from(owing != SERVER)], self.short.bisection());
        let moves = match &at.turn {
            Turn::Reply(stated) => {
                Vec::from_iter((0..=stated.len()).map(|it| run.pick(bisection, &at, it as u8)))
            }
            _ => Vec::from_iter(runs.map(|run| run.respond(bisection, &at).unwrap())),
        };
        let explore = |next: &Transaction| {
            let mut twins = self.fork();
            match twins.transact(owing, next) {
                Ok(_) if twins.is_duel() => twins.explore(runs),
                _ => {
                    twins.assert_alike();
                    1
                }
            }
        };
        moves.iter().map(explore).sum()
    }
}

/// Ticks are long, so that a deadline passes in a few.
const BRISK: GameParams = GameParams { max_tick_ms: 2500, ..SETTINGS };

#[test]
fn every_line_of_picks_comes_to_the_same_in_both_forms() {
    let (honest, lie) = (Run::honest(), Run::lying(9, 20));
    for (runs, lead) in [([&lie, &honest], WATCHER), ([&honest, &lie], USER)] {
        let games = Twins::challenged(BRISK, runs[0], lead).explore(runs);
        assert!(games > 500, "{games}");
    }
}

#[test]
fn whatever_a_duel_declines_at_any_move_comes_to_the_same_in_both_forms() {
    let honest = Run::honest();
    for (arity, node, step) in [(2, 9, 20), (4, 0, 0), (4, 19, 1), (7, 9, 20), (250, 6, 3)] {
        let lie = Run::lying(node, step);
        for (runs, lead) in [([&lie, &honest], USER), ([&honest, &lie], WATCHER)] {
            let mut twins = Twins::challenged(GameParams { arity, ..BRISK }, runs[0], lead);
            while let Some((owing, at)) = twins.owed().filter(|_| twins.is_duel()) {
                let run = runs[usize::from(owing != SERVER)];
                let next = run.respond(twins.short.bisection(), &at).unwrap();
                twins.disturb(owing, &next);
                twins.must(owing, next);
            }
            twins.assert_alike();
            // Only a lie's fall leaves the short form.
            assert_eq!(twins.is_duel(), lead == USER);
        }
    }
}

#[test]
fn players_that_take_any_time_are_held_to_the_same_clocks_in_both_forms() {
    let (honest, lie) = (Run::honest(), Run::lying(9, 20));
    // The last closes the window in mid-game.
    for challenge_window_ms in [100_000, 12_000] {
        for pauses_ms in itertools::iproduct!([0, 4000, 9000, 14_000, 24_000], [0, 4000, 11_000]) {
            let settings = GameParams { challenge_window_ms, ..BRISK };
            let mut twins = Twins::challenged(settings, &lie, WATCHER);
            while let Some((owing, at)) = twins.owed() {
                let (run, pause_ms) =
                    if owing == SERVER { (&lie, pauses_ms.0) } else { (&honest, pauses_ms.1) };
                twins.both(|room| room.wait(pause_ms));
                _ = twins.transact(LATECOMER, &Transaction::challenge(ANSWER));
                _ = twins.transact(owing, &run.respond(twins.short.bisection(), &at).unwrap());
                twins.assert_alike();
            }
            let is_brisk = pauses_ms.0.max(pauses_ms.1) <= 9000;
            assert!(twins.is_duel() || !is_brisk || challenge_window_ms < 100_000, "{pauses_ms:?}");
        }
    }
}

#[test]
fn any_number_of_backups_is_paid_the_same_in_both_forms() {
    let (honest, lie) = (Run::honest(), Run::lying(9, 20));
    for backups in [0, 1, 64, 65, 511, 512] {
        let mut twins = Twins::new(GameParams { arity: 2, ..BRISK }, PARTIES + backups, WATCHER);
        twins.both(|room| room.sell(&lie));
        for party in [WATCHER].into_iter().chain((PARTIES..PARTIES + backups).map(Party)) {
            twins.must(party, Transaction::challenge(ANSWER));
        }
        assert_eq!(twins.is_duel(), backups < 512);
        while let Some((owing, at)) = twins.owed() {
            let run = if owing == SERVER { &lie } else { &honest };
            twins.must(owing, run.respond(twins.short.bisection(), &at).unwrap());
            twins.assert_alike();
            twins.both(|room| room.wait(0));
        }
        assert_eq!(twins.is_duel(), backups <= 64);
        twins.short.assert_at_rest();
    }
}

#[test]
fn a_transaction_that_leads_follows_and_is_refused_by_turns_comes_to_the_same_in_both_forms() {
    let mut twins = Twins::new(BRISK, PARTIES, WATCHER);
    twins.must(SERVER, Transaction::Declare { version: 1, speed: Speed::new(10) });
    for _ in 0..8 {
        twins.both(|room| room.sell(&Run::honest()));
    }
    let many = |numbers: &[u64]| {
        let answers = Answers::pack(numbers.iter().copied().map(AnswerNo)).remove(0);
        Transaction::ChallengeMany { answers, refunds: true }
    };
    twins.must(WATCHER, many(&[1, 2, 5]));
    twins.must(RIVAL, many(&[0, 0, 1, 2, 2, 3, 9]));
    twins.both(|room| room.stop_following());
    twins.must(BACKUP, many(&[1, 4, 5, 6]));
    twins.must(SERVER, many(&[4, 7]));
    twins.assert_alike();
}
