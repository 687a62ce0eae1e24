//! The operator has old games and proofs forgotten.

use bytes::Bytes;
use tollgate_protocol::{
    AnswerNo, AnswerView, By, GameParams, Page, Query, Refusal, Reply, Scope, Status, Transaction,
};
use tollgate_rules::{FIRST_GAMES, MemoryStore, Rules, Store, Table};

use crate::harness::*;
use crate::toy::{OUTPUT, Run, task};

const CAUGHT: AnswerNo = AnswerNo(0);
const UPHELD: AnswerNo = AnswerNo(1);
const PRUNE: Transaction = Transaction::Prune { before: AnswerNo(2) };

/// A store that may forget every row below the mark, and so lets none of them be read.
struct Forgetful(MemoryStore);

impl Store for Forgetful {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        let mark = self.0.get(Table::Singles, FIRST_GAMES).unwrap_or_default();
        assert!(!Table::GAMES.contains(&table) || key >= &mark[..], "{table:?} is read");
        self.0.get(table, key)
    }

    fn put(&mut self, table: Table, key: &[u8], value: Bytes) {
        self.0.put(table, key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.0.delete(table, key);
    }

    fn scan(&self, table: Table, visit: impl FnMut(&[u8])) {
        assert!(!Table::GAMES.contains(&table));
        self.0.scan(table, visit);
    }
}

/// One answer that has fallen and one that has stood, both past their windows, and every
/// transaction that led there.
fn settled() -> (Harness, Vec<(Party, Transaction)>) {
    let (mut room, mut transactions) = (Harness::new(), Vec::new());
    room.must(OPERATOR, Transaction::Issue { to: WATCHER.key(), total: STAKE.times(2) });
    let (honest, lie) = (Run::honest(), Run::lying(9, 20));
    for (answer, server, challenger) in [(CAUGHT, &lie, &honest), (UPHELD, &honest, &lie)] {
        let claim = claim(room.order(task()), &OUTPUT, server);
        let mut next =
            vec![(WATCHER, Transaction::Challenge { answer, refunds: true }), (SERVER, claim)];
        while let Some((party, transaction)) = next.pop() {
            room.must(party, transaction.clone());
            transactions.push((party, transaction));
            let players = [(SERVER, server), (WATCHER, challenger)].into_iter();
            next.extend(
                players.filter_map(|(by, run)| Some((by, room.next_move(by, answer, run)?))),
            );
        }
    }
    room.wait(SETTINGS.challenge_window_ms);
    (room, transactions)
}

#[test]
fn a_pruned_answer_loses_its_games_and_nothing_else() {
    let (mut room, _) = settled();
    let before = [CAUGHT, UPHELD].map(|answer| room.answer(answer));
    assert_eq!([before[0].status, before[1].status], [Status::Overturned(By::Step), Status::Final]);
    assert!(before.iter().all(|it| it.refunded_by.is_some() && it.games.items.len() == 1));

    room.must(OPERATOR, Transaction::Prune { before: UPHELD });
    assert_eq!(room.answer(UPHELD), before[1]);
    room.must(OPERATOR, PRUNE);
    for view in before {
        let (answer, games) = (view.receipt.answer, Page { items: vec![], next: None });
        assert_eq!(room.answer(answer), AnswerView { games, is_pruned: true, ..view });
        assert_eq!(ask!(room, GameHistory { answer, challenger: WATCHER.key() }), None);
    }
}

#[test]
fn every_transaction_has_the_same_outcome_after_pruning_and_changes_nothing() {
    let (mut room, transactions) = settled();
    let outcomes = Vec::from_iter(
        transactions.iter().map(|(party, transaction)| room.transact(*party, transaction)),
    );
    room.must(OPERATOR, PRUNE);
    let rows = room.rows();
    let mut rules = Rules::open(Forgetful(rows.clone()), &room.genesis).unwrap();
    for ((party, transaction), outcome) in transactions.iter().zip(outcomes) {
        assert_eq!(rules.transact(party.key(), transaction), outcome, "{transaction:?}");
    }
    assert_eq!(
        rules.transact(RIVAL.key(), &Transaction::challenge(UPHELD)),
        Err(Refusal::Settled(Status::Final))
    );
    assert_eq!(rules.transact(OPERATOR.key(), &PRUNE), Err(Refusal::Repeated));
    rules.query(&Query::GameHistory { answer: CAUGHT, challenger: WATCHER.key() });
    rules.tick(0);
    rules.save();
    assert!(rules.store().0 == rows && rules.events().is_empty());
}

#[test]
fn only_the_operator_prunes_and_only_what_can_never_be_disputed_again() {
    let mut room = Harness::new();
    let [quiet, disputed] = [(); 2].map(|()| room.sell(&Run::honest()));
    let is_early = |room: &mut Harness, before| {
        matches!(room.refusal(OPERATOR, &Transaction::Prune { before }), Refusal::Malformed(_))
    };
    assert!(is_early(&mut room, quiet.next()));

    room.wait(SETTINGS.challenge_window_ms - 1000);
    room.challenge(WATCHER, disputed);
    room.wait(2000);
    assert_eq!(room.overview().prunable_before, disputed);
    assert!(is_early(&mut room, disputed.next()) && is_early(&mut room, AnswerNo(u64::MAX)));
    assert_eq!(
        room.refusal(SERVER, &Transaction::Prune { before: disputed }),
        Refusal::NotOperator
    );
    room.must(OPERATOR, Transaction::Prune { before: disputed });

    room.wait_until(room.deadline(SERVER, disputed).after(1));
    room.must(OPERATOR, Transaction::Prune { before: disputed.next() });
    assert_eq!(room.refusal(OPERATOR, &Transaction::Prune { before: disputed }), Refusal::Repeated);
    room.assert_at_rest();
}

#[test]
fn answers_of_a_week_ago_can_be_replayed_defended_and_overturned() {
    const WEEK_MS: u64 = 7 * 24 * 3_600_000;
    let settings = GameParams { challenge_window_ms: WEEK_MS, max_tick_ms: 1_000_000, ..SETTINGS };
    let (mut room, truth, lie) = (Harness::with(settings, 4), Run::honest(), Run::lying(4, 4));
    let [right, wrong] = [&truth, &lie].map(|run| room.sell(run));
    room.wait(WEEK_MS - 1);
    room.restart();
    [right, wrong].into_iter().for_each(|answer| room.challenge(WATCHER, answer));
    room.wait(1);
    let transcripts = room.rules.kept_claims(&Scope::Only(vec![right, wrong])).items;
    assert_eq!(transcripts.len(), 2);
    assert!(transcripts.iter().all(crate::retention::names_the_toys_tokens));
    room.play_out(right, &[(SERVER, &truth), (WATCHER, &lie)]);
    room.play_out(wrong, &[(SERVER, &lie), (WATCHER, &truth)]);
    room.wait(0);
    assert_eq!(room.status(right), Status::Final);
    assert!(matches!(room.status(wrong), Status::Overturned(_)));
}
