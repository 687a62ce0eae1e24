//! How the price of a check grows with what it handles. The `work` test shows that prices are enough.

use tollgate_protocol::{Manifest, Root, Task, Transaction};
use tollgate_vm::tokens_root;

use crate::counting::Inspector;
use crate::harness::*;
use crate::toy::{OUTPUT, Run, TOY, task};

/// For a byte that is examined field by field.
const BYTE_NS: u64 = 4;

fn cost_ns(room: &mut Harness, party: Party, transaction: &Transaction) -> u64 {
    let mut inspector = Inspector::start();
    let _ = room.rules.transact_observed(party.key(), transaction, &mut inspector);
    inspector.costs_ns[0]
}

#[test]
fn a_manifest_pays_for_each_of_its_stages() {
    let [few, more] = [0, 10].map(|added| {
        let mut manifest = Manifest::clone(&TOY.manifest);
        manifest.image.root = Root::from([7; 32]);
        manifest.name = "other".into();
        manifest.graph.stages.extend(vec![TOY.manifest.graph.stages[0].clone(); added]);
        cost_ns(&mut Harness::new(), OPERATOR, &Transaction::Register(manifest.into()))
    });
    assert!(more - few >= 10 * 128 * BYTE_NS, "{few}, {more}");
}

#[test]
fn a_claim_costs_the_rules_the_same_however_long_it_is() {
    let [short, long] = [10, 4000].map(|prompt_len| {
        let mut room = Harness::new();
        let prompt = vec![1; prompt_len as usize];
        let order = room.order(Task { prompt_len, prompt_root: tokens_root(&prompt), ..task() });
        let claim = admitted(filing(&TOY.manifest, order, &prompt, &OUTPUT, &Run::honest()));
        let cost_ns = cost_ns(&mut room, SERVER, &claim.unwrap());
        assert_eq!(room.overview().counts.claimed, 1);
        cost_ns
    });
    assert_eq!(long, short);
}

#[test]
fn even_a_refused_move_pays_for_its_disputes_row_with_every_game_and_follower_in_it() {
    let mut room = Harness::with(SETTINGS, 104).without_duels();
    let answer = room.sell(&Run::honest());
    let refused = |room: &mut Harness| cost_ns(room, STRANGER, &Transaction::challenge(answer));
    let empty = refused(&mut room);
    room.challenge(WATCHER, answer);
    let one_game = refused(&mut room);
    (RIVAL.0..104).for_each(|party| room.challenge(Party(party), answer));
    assert_eq!(refused(&mut room) - one_game, 800 * BYTE_NS + 800 / 2);
    // Two assertions, two players, three stances and a deposit are under a kilobyte.
    assert!((700 * BYTE_NS..1000 * BYTE_NS).contains(&(one_game - empty)), "{empty}, {one_game}");
}

#[test]
fn a_refused_move_in_a_duel_pays_for_both_forms_whether_or_not_the_duel_is_in_memory() {
    let mut room = Harness::with(SETTINGS, 104);
    let lie = Run::lying(9, 20);
    let answer = room.sell(&lie);
    let refused = |room: &mut Harness| cost_ns(room, STRANGER, &Transaction::challenge(answer));
    room.challenge(WATCHER, answer);
    assert!(room.make_move(SERVER, answer, &lie));
    let one_game = refused(&mut room);
    assert_eq!(refused(&mut room), one_game);
    room.rules.shed(0);
    assert_eq!(refused(&mut room), one_game);
    (RIVAL.0..104).for_each(|party| room.challenge(Party(party), answer));
    assert_eq!(refused(&mut room) - one_game, 2 * (800 * BYTE_NS + 800 / 2));
}
