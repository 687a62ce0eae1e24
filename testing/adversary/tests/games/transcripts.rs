//! Games written out, and compared with those in `golden/`. They hold real roots, so they also pin
//! the arithmetic and the program. `TOLLGATE_REWRITE=1` writes them anew.

use std::fmt::Write;
use std::path::Path;

use tollgate_adversary::{Chronicle, Lie, Play, Plot, Round};
use tollgate_protocol::{NodeIndex, Side, StepIndex, Verdict};
use tollgate_vm::describe_step;

use crate::table::{TINY, Table};

fn write_out(game: &Chronicle) -> Result<String, std::fmt::Error> {
    let mut text = String::new();
    for round in &game.rounds {
        let Round { side, interval, fingerprints, segment } = round;
        let first = fingerprints[0].to_string();
        let cuts = fingerprints.len();
        let (own, other) =
            if *side == Side::Server { ("server", "challenger") } else { ("challenger", "server") };
        writeln!(text, "{own:<12}{interval}: {cuts} fingerprints from {first:.8}")?;
        if let Some(segment) = segment {
            writeln!(text, "{other:<12}picks segment {segment}")?;
        }
    }
    if let (Some(proof), Some((node, step))) = (&game.proof, game.end.lone_step()) {
        let (node, bytes) = (TINY.shape().node(node), proof.len());
        writeln!(text, "challenger  proves step {} of {node} in {bytes} bytes", step.0)?;
        writeln!(text, "judge       runs {}", describe_step(proof))?;
    }
    let Verdict { winner, by } = game.verdict;
    writeln!(text, "judge       the {winner} wins by {by}, at {}", game.end)?;
    Ok(text)
}

fn compare(name: &str, game: &Chronicle) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/games/golden/{name}.txt"));
    let text = write_out(game).unwrap();
    // Saves editing the transcripts by hand; there is no gain to measure. It is off by default
    // because the comparison then cannot fail. Set it after a change that was meant, and read the
    // diff. No journal entry covers it.
    if std::env::var_os("TOLLGATE_REWRITE").is_some() {
        std::fs::write(&path, &text).unwrap();
    }
    let golden = std::fs::read_to_string(&path).unwrap_or_default();
    assert!(text == golden, "{name} went otherwise; if meant, set TOLLGATE_REWRITE=1:\n{text}");
}

#[test]
fn games_against_a_lying_server_go_as_written() {
    for (name, arity, lie, play) in [
        ("one-wrong-value", 32, Lie::Anywhere, Play::Prompt),
        ("one-wrong-value-by-halves", 2, Lie::Anywhere, Play::Prompt),
        ("other-weights", 32, Lie::Weights, Play::Prompt),
        ("server-falls-silent", 32, Lie::Last, Play::Silent),
    ] {
        let mut table = Table::new(arity);
        let (mut sale, _) = table.cheat(1, Plot { lie, play }).unwrap();
        compare(name, &table.watch(&mut sale));
    }
}

/// The round in which a server falls silent is drawn from the answer's id, so it moves with every root.
#[test]
fn a_game_whose_server_falls_silent_inside_a_node_goes_as_written() {
    let mut table = Table::new(32);
    let mut games = (0..100).map(|seed| {
        let (mut sale, _) = table.cheat(seed, Plot { lie: Lie::Last, play: Play::Silent }).unwrap();
        table.watch(&mut sale)
    });
    let game = games.find(|game| game.rounds.len() >= 3).expect("some server lasts three rounds");
    compare("server-falls-silent-late", &game);
}

#[test]
fn a_game_against_a_false_challenger_goes_as_written() {
    let mut table = Table::new(32);
    let mut sale = table.sell_truth();
    compare("false-challenge", &table.attack(&mut sale, NodeIndex(53), StepIndex(1000)));
}
