//! What a game on a private answer shows to anyone who asks for its history.

use tollgate_player::Role;
use tollgate_protocol::{Query, Reply, Status, encode};

use crate::refusals::admit;
use crate::world::{HONEST, SERVER, World, key};
use crate::{CHALLENGERS, WATCHER, liar};

/// The step proof of a right answer, after a false challenger has steered its game to that step: as that challenger
/// is given it, and as a stranger is.
fn proof_as_given(node: u32, step: u32) -> [Vec<u8>; 2] {
    let mut world = World::private(0);
    admit(&mut world, WATCHER, 1, true);
    let answer = world.sell(true, false);
    world.add(Role::Servers, &[SERVER], HONEST.clone());
    let challenger = world.add(CHALLENGERS, &[WATCHER], liar(node, step));
    world.challenge(challenger, answer);
    assert_eq!(world.settle(answer), Status::Final);
    assert!(!world.answer(answer).is_public);
    let query = Query::GameHistory { answer, challenger: key(WATCHER) };
    [Some(key(WATCHER)), None].map(|reader| match world.rules.query_as(reader, &query) {
        Reply::GameHistory(Some(history)) => encode(&history.proof.expect("a step was proved")),
        other => panic!("{other:?}"),
    })
}

/// The first node reads the prompt, and a proof opens the whole leaf that its step reads.
#[test]
fn no_step_proof_shows_a_private_prompt() {
    let prompt = [1_u32, 2, 3].map(u32::to_le_bytes).concat();
    let shows_prompt = |proof: Vec<u8>| proof.windows(prompt.len()).any(|bytes| bytes == prompt);
    let mut does_any_hold_it = false;
    for step in 0..100 {
        let [to_reader, to_stranger] = proof_as_given(0, step).map(shows_prompt);
        assert!(!to_stranger, "the proof of step {step} shows the prompt to anyone");
        does_any_hold_it |= to_reader;
    }
    assert!(does_any_hold_it, "the game never came to the step that reads the prompt");
}
