//! Every use of the operator's key.

use tollgate_protocol::{Credits, Economics, Genesis, Manifest, Refusal, Root, Transaction};
use tollgate_rules::{MemoryStore, Rules};

use crate::harness::*;
use crate::toy::{Run, TOY};

fn amend(version: u64, terms: Economics) -> Transaction {
    Transaction::Amend { version, terms: Box::new(terms) }
}

fn another_model() -> Box<Manifest> {
    let mut manifest = Box::new(TOY.manifest.clone());
    manifest.image.root = Root::from([7; 32]);
    manifest.name = "other".into();
    manifest
}

#[test]
fn a_second_model_cannot_take_a_name_that_is_in_use() {
    let mut room = Harness::new();
    let mut namesake = another_model();
    namesake.name.clone_from(&TOY.manifest.name);
    assert!(matches!(
        room.refusal(OPERATOR, &Transaction::Register(namesake)),
        Refusal::Malformed(_)
    ));
    room.must(OPERATOR, Transaction::Register(another_model()));
}

#[test]
fn a_model_that_has_no_tokenizer_can_be_given_one_once_and_nothing_else() {
    let mut room = Harness::new();
    let register = |tokenizer: Option<u8>, context| {
        let tokenizer = tokenizer.map(|byte| Root::from([byte; 32]));
        Transaction::Register(Box::new(Manifest { tokenizer, context, ..*another_model() }))
    };
    let context = TOY.manifest.context;
    room.must(OPERATOR, register(None, context));
    let refusal = room.refusal(OPERATOR, &register(Some(1), context - 1));
    assert!(matches!(refusal, Refusal::Malformed(_)));
    room.must(OPERATOR, register(Some(1), context));
    assert_eq!(room.refusal(OPERATOR, &register(Some(1), context)), Refusal::Repeated);
    for other in [None, Some(2)] {
        assert!(matches!(room.refusal(OPERATOR, &register(other, context)), Refusal::Malformed(_)));
    }
}

#[test]
fn only_the_operator_issues_credits_registers_models_and_amends_the_terms() {
    let mut room = Harness::new();
    for transaction in [
        Transaction::Issue { to: RIVAL.key(), total: STAKE + Credits(1) },
        Transaction::Issue { to: STRANGER.key(), total: Credits(1) },
        Transaction::Register(another_model()),
        amend(1, Economics { bond: Credits(1), ..Economics::default() }),
    ] {
        for party in [USER, SERVER, RIVAL, JUDGE, STRANGER] {
            assert_eq!(
                room.refusal(party, &transaction),
                Refusal::NotOperator,
                "{party:?}: {transaction:?}"
            );
        }
        room.must(OPERATOR, transaction.clone());
        assert_eq!(room.refusal(OPERATOR, &transaction), Refusal::Repeated);
    }
}

#[test]
fn the_operator_has_no_say_in_a_game() {
    let mut room = Harness::new();
    let honest = Run::honest();
    let answer = room.sell(&honest);
    let challenge = room.refusal(OPERATOR, &Transaction::challenge(answer));
    assert!(matches!(challenge, Refusal::NotBonded { .. }));
    room.must(OPERATOR, Transaction::Issue { to: OPERATOR.key(), total: STAKE });
    room.challenge(RIVAL, answer);
    for player in [SERVER, RIVAL] {
        let due = room.next_move(player, answer, &honest).unwrap();
        assert_eq!(room.refusal(OPERATOR, &due), Refusal::OutOfTurn);
        room.must(player, due);
    }
}

#[test]
fn a_replayed_amendment_does_not_bring_old_terms_back() {
    let mut room = Harness::new();
    let [old, new] = [1, 2].map(|bond| Economics { bond: Credits(bond), ..Economics::default() });
    assert_eq!(room.refusal(OPERATOR, &amend(0, old)), Refusal::Repeated);
    room.must(OPERATOR, amend(3, old));
    room.must(OPERATOR, amend(u64::MAX, new));
    room.restart();
    assert_eq!(room.refusal(OPERATOR, &amend(3, old)), Refusal::Repeated);
    assert_eq!((room.overview().terms, room.overview().terms_version), (new, u64::MAX));
}

#[test]
fn no_terms_burn_nothing_or_everything() {
    let mut room = Harness::new();
    let burning = |burn_percent| Economics { burn_percent, ..Economics::default() };
    for percent in [0, 100, u8::MAX] {
        assert!(matches!(
            room.refusal(OPERATOR, &amend(1, burning(percent))),
            Refusal::Malformed(_)
        ));
    }
    room.must(OPERATOR, amend(1, burning(1)));
    room.must(OPERATOR, amend(2, burning(99)));
}

#[test]
fn the_last_credit_of_the_supply_can_be_issued_and_no_more() {
    let mut room = Harness::new();
    let left = Credits::SUPPLY - room.overview().issued;
    room.must(OPERATOR, Transaction::Issue { to: STRANGER.key(), total: left });
    let more = Transaction::Issue { to: RIVAL.key(), total: STAKE + Credits(1) };
    assert!(matches!(room.refusal(OPERATOR, &more), Refusal::Malformed(_)));
}

#[test]
fn the_first_terms_are_those_of_the_genesis_and_no_other_genesis_opens_its_store() {
    let mut room = Harness::new();
    let terms = Economics { bond: Credits(7), ..Economics::default() };
    let genesis = Genesis { terms, ..room.genesis.clone() };
    assert!(Rules::open(room.rows(), &genesis).is_err());
    room.rules = Rules::open(MemoryStore::default(), &genesis).unwrap();
    assert_eq!(room.overview().terms, terms);
}
