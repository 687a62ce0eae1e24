//! What an account says that its party must stay online for.

use tollgate_protocol::{Effect, Manifest, Obligation, Order, Transaction};
use tollgate_vm::Image;

use crate::harness::*;
use crate::toy::{OUTPUT, PROMPT, Run, TOY, task};

/// Answers and games, for each model.
fn open(room: &Harness, party: Party) -> Vec<(u64, u64)> {
    room.account(party).obligations.iter().map(|it| (it.answers, it.games)).collect()
}

#[test]
fn an_answer_is_an_obligation_until_it_is_settled_and_a_game_until_it_is_over() {
    let (mut room, honest, lying) = (Harness::new(), Run::honest(), Run::lying(7, 3));
    let [right, wrong] = [&honest, &lying].map(|run| room.sell(run));
    room.challenge(WATCHER, right);
    room.challenge(WATCHER, wrong);
    room.challenge(RIVAL, wrong);
    room.restart();
    assert_eq!(
        [SERVER, WATCHER, RIVAL].map(|party| open(&room, party)),
        [[(2, 0)], [(0, 2)], [(0, 1)]]
    );

    room.play_out(wrong, &[(SERVER, &lying), (WATCHER, &honest)]);
    assert_eq!(open(&room, SERVER), [(1, 0)]);
    assert_eq!(open(&room, WATCHER), [(0, 1)]);
    assert_eq!(open(&room, RIVAL), []);

    room.play_out(right, &[(SERVER, &honest), (WATCHER, &lying)]);
    assert_eq!(open(&room, SERVER), [(1, 0)]);
    assert_eq!(open(&room, WATCHER), []);
    room.wait(SETTINGS.challenge_window_ms);
    room.assert_at_rest();
}

#[test]
fn obligations_are_counted_apart_for_each_model() {
    let (mut room, run) = (Harness::new(), Run::honest());
    let image = Image { root: tollgate_vm::tokens_root(&[1]), ..TOY.manifest.image };
    let other = Manifest { name: "other".into(), image, ..TOY.manifest.clone() };
    room.must(OPERATOR, Transaction::Register(other.clone().into()));
    room.sell(&run);
    room.wait(1000);
    room.sell(&run);
    room.wait(1000);
    let order = Order { model: image.root, ..room.order(task()) };
    let claim = admitted(filing(&other, order, &PROMPT, &OUTPUT, &run)).unwrap();
    let Effect::Claimed(receipt) = room.must(SERVER, claim) else { panic!("no receipt") };

    let other = Obligation {
        model: image.root,
        answers: 1,
        games: 0,
        last_window_closes_at: receipt.window_closes_at,
    };
    let [first, second] = room.account(SERVER).obligations[..] else { panic!("two models") };
    assert_eq!((first.model, first.answers, second), (TOY.manifest.root(), 2, other));
    assert_eq!(first.last_window_closes_at.0, 1000 + SETTINGS.challenge_window_ms);
    room.wait_until(first.last_window_closes_at);
    assert_eq!(room.account(SERVER).obligations, [other]);
}
