//! States that version 35 came to in random and in crowded play, each with what it said of every game.
//!
//! `fixtures/states.patch` says how they are made. `TOLLGATE_TEST_STATES` names a folder with others.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use borsh::BorshDeserialize;
use tollgate_protocol::*;
use tollgate_rules::{GENESIS, LiveAnswers, MemoryStore, Rules, Store, Table};
use tollgate_wire::Row;

use crate::steps::State;

#[derive(BorshDeserialize)]
struct OldState {
    rows: Vec<(u8, Vec<u8>, Vec<u8>)>,
    answers: Vec<(Status, Vec<OldGame>)>,
}

#[derive(BorshDeserialize)]
struct OldGame {
    challenger: PartyKey,
    timeouts: u8,
    verdict: Option<(Side, By)>,
    fees: Credits,
    rounds: Vec<(Interval, [Root; 2])>,
    proof: Option<Arc<[u8]>>,
}

#[test]
fn every_game_is_kept_with_its_moves_and_in_the_end_nothing_is_owed_or_locked() {
    let unpacked = tempfile::tempdir().unwrap();
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("fixtures/states.tar.gz");
    let mut tar = Command::new("tar");
    assert!(tar.arg("-xzf").arg(archive).current_dir(&unpacked).status().unwrap().success());
    let folder = std::env::var_os("TOLLGATE_TEST_STATES").unwrap_or(unpacked.path().into());
    let mut open_games = 0;
    for file in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        println!("{}", file.display());
        let OldState { rows, answers } = borsh::from_slice(&fs::read(file).unwrap()).unwrap();
        let (mut rules, settings) = convert(rows);
        for (no, (status, games)) in (0..).map(AnswerNo).zip(&answers) {
            assert_kept(&rules, no, *status, games);
        }
        open_games += overview(&rules).counts.open_games;
        settle(&mut rules, &settings);
        assert_at_rest(&rules);
    }
    assert!(open_games > 1000);
}

fn convert(rows: Vec<(u8, Vec<u8>, Vec<u8>)>) -> (Rules<MemoryStore>, GameParams) {
    let row = |(table, key, value): (_, Vec<_>, Vec<_>)| {
        Ok(Row { table, key: key.into(), value: value.into() })
    };
    let old = State::new(move || Ok(Box::new(rows.clone().into_iter().map(row)))).unwrap();
    let new = old.migrate(35).unwrap();
    let rows = Vec::from_iter(new.rows().unwrap().map(Result::unwrap));
    assert!(rows.is_sorted_by(|one, next| (one.table, &one.key) < (next.table, &next.key)));
    let mut store = MemoryStore::default();
    for row in rows {
        store.put(Table::ALL[usize::from(row.table)], &row.key, row.value);
    }
    let (_, genesis): (u32, Genesis) = borsh::from_slice(&new.singles[GENESIS]).unwrap();
    let rules = Rules::open(store, &genesis).unwrap();

    let LiveAnswers { late, recent } = rules.live_answers();
    let live = late.into_iter().chain((recent.start.0..recent.end.0).map(AnswerNo));
    let named = live.map(|answer| (answer.0, rules.kept_claim(answer).unwrap().payload_id.0));
    let made = new.payloads().unwrap().map(Result::unwrap).map(|(answer, id, _)| (answer, id));
    assert_eq!(Vec::from_iter(made), Vec::from_iter(named));
    (rules, genesis.settings)
}

fn assert_kept(rules: &Rules<MemoryStore>, answer: AnswerNo, status: Status, games: &[OldGame]) {
    let mut next = Some(0);
    let mut listed = 0;
    while let Some(games_from) = next {
        let query = Query::Answer { answer: AnswerRef::No(answer), games_from };
        let Reply::Answer(Some(view)) = rules.query(&query) else { panic!("{answer} is lost") };
        assert_eq!(view.status, status);
        listed += view.games.items.len();
        next = view.games.next;
    }
    assert_eq!(listed, games.iter().map(|old| 1 + usize::from(old.timeouts)).sum::<usize>());
    for old in games {
        let query = Query::GameHistory { answer, challenger: old.challenger };
        let Reply::GameHistory(Some(new)) = rules.query(&query) else { panic!("a game is lost") };
        assert_eq!(new.game.verdict.map(|it| (it.winner, it.by)), old.verdict);
        assert_eq!((new.game.serial, new.game.fees), (old.timeouts.into(), old.fees));
        assert_eq!(usize::from(new.game.moves / 2), old.rounds.len() - 1);
        let rounds = new.rounds.iter().filter_map(|it| Some((it.span.interval, it.roots?)));
        // An open game that has made no move has only its new challenge.
        if old.verdict.is_some() || old.rounds.len() > 1 {
            assert_eq!(Vec::from_iter(rounds), old.rounds);
        }
        assert_eq!(new.open_proof(), old.proof.clone().filter(|_| old.verdict.is_some()));
    }
}

fn overview(rules: &Rules<MemoryStore>) -> Overview {
    let Reply::Overview(overview) = rules.query(&Query::Overview) else { panic!() };
    overview
}

/// Nobody moves any more, so every game ends by a timeout.
fn settle(rules: &mut Rules<MemoryStore>, settings: &GameParams) {
    for _ in 0..10_000_000 {
        let Counts { claimed, paid, overturned, .. } = overview(rules).counts;
        if paid + overturned == claimed && !rules.has_deferred() {
            return;
        }
        rules.draw(AnswerNo(claimed), Entropy([7; 32]));
        rules.tick(settings.max_tick_ms);
        rules.events();
    }
    panic!("an answer is never settled");
}

fn assert_at_rest(rules: &Rules<MemoryStore>) {
    assert_eq!(overview(rules).counts.open_games, 0);
    for key in rules.account_holders() {
        let Reply::Account(Some(account)) = rules.query(&Query::Account(key)) else { panic!() };
        let seat_bonds = account.seats.iter().fold(Credits::ZERO, |sum, seat| sum + seat.bond);
        assert_eq!(account.funds.locked, seat_bonds, "{account:?}");
        let owed = [account.funds.escrowed.0, account.owed_work.0, account.owed_moves];
        assert_eq!(
            (owed, account.load.0, account.recent.challenged),
            ([0; 3], 0, 0),
            "{account:?}"
        );
    }
}
