//! What a game on a private answer shows to anyone who asks for its history.

use tollgate_player::Role;
use tollgate_protocol::{Query, Reply, Status};

use crate::refusals::admit;
use crate::world::{HONEST, SERVER, World, key};
use crate::{CHALLENGERS, WATCHER, liar};

/// The step proof of a right answer, after a false challenger has steered its game to that step.
fn public_proof(node: u32, step: u32) -> Vec<u8> {
    let mut world = World::private(0);
    admit(&mut world, WATCHER, 1, true);
    let answer = world.sell(true, false);
    world.add(Role::Servers, &[SERVER], HONEST.clone());
    let challenger = world.add(CHALLENGERS, &[WATCHER], liar(node, step));
    world.challenge(challenger, answer);
    assert_eq!(world.settle(answer), Status::Final);
    assert!(!world.answer(answer).is_public);
    match world.rules.query(&Query::GameHistory { answer, challenger: key(WATCHER) }) {
        Reply::GameHistory(Some(history)) => history.proof.expect("a step was proved").to_vec(),
        other => panic!("{other:?}"),
    }
}

/// Known issue N25. The first node reads the prompt, and a proof opens the whole leaf that its step reads.
#[test]
#[should_panic(expected = "shows the prompt to anyone")]
fn no_step_proof_shows_a_private_prompt() {
    let prompt = [1_u32, 2, 3].map(u32::to_le_bytes).concat();
    for step in 0..100 {
        let is_shown = public_proof(0, step).windows(prompt.len()).any(|bytes| bytes == prompt);
        assert!(!is_shown, "the proof of step {step} shows the prompt to anyone");
    }
}
