//! The commands for people who buy answers.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::Signal;

use crate::by_hand::Hand;
use crate::local::{Local, eventually, signal, tollgate};

#[test]
fn a_user_with_no_watcher_finds_a_cheat_and_overturns_it() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--cheaters 1 --watchers 0 --challenge-window 1h");
    let credits = |fund: &str| local.json("balance")[fund].as_u64().unwrap();
    let (right, start) = (local.json("ask hello --max-tokens 8"), credits("balance"));
    assert_eq!(
        (&right["server"], &right["receipt"]["price"]),
        (&"server-0".into(), &credits("escrowed").into())
    );
    let right = right["id"].as_str().unwrap();
    let verified = local.json(&format!("verify {right} --challenge"));
    assert_eq!([&verified["right"], &verified["challenged"]], [true, false]);

    let wrong = local.json("ask hello --max-tokens 8 --server cheater-0");
    let id = wrong["id"].as_str().unwrap();
    let verified = local.run(&format!("verify {id} --json"));
    assert_eq!(verified.status.code(), Some(1), "a script would take a lie for right");
    let verified: serde_json::Value = serde_json::from_slice(&verified.stdout).unwrap();
    assert_eq!([&verified["right"], &verified["challenged"]], [false, false]);
    assert_eq!(local.json(&format!("verify {id} --challenge"))["status"], "overturned");
    assert!(credits("balance") > start);

    let answer = local.json(&format!("answer {id}"));
    let game = &answer["games"][0];
    assert_eq!((&answer["output"], &game["winner"]), (&wrong["text"], &"challenger".into()));
    assert_eq!(game["story"].as_array().unwrap().len() as u64, game["moves"].as_u64().unwrap() + 1);
    assert!(game["instruction"].is_string());

    for (command, advice) in [
        (format!("answer {}", "0".repeat(64)), "nobody has paid"),
        ("ask hello --server nobody".to_owned(), "no server called"),
        ("ask hello --max-tokens 9999".to_owned(), "shorten"),
    ] {
        let output = local.run(&command);
        assert!(
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(advice)
        );
    }
}

#[test]
fn the_text_of_a_model_that_is_not_found_by_its_name_is_shown_once_it_is_named() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--watchers 0");
    let bought = local.json("ask hello --max-tokens 8");
    let answer = format!("answer {}", bought["id"].as_str().unwrap());
    let plan = std::fs::read_to_string(dir.path().join("plan.json")).unwrap();
    let moved = plan.replace(r#""tiny""#, r#""/moved/tiny.gguf""#);
    std::fs::write(dir.path().join("plan.json"), moved).unwrap();

    let shown = String::from_utf8(local.run(&answer).stdout).unwrap();
    assert!(shown.contains("--model") && !shown.contains("hello"), "{shown}");
    assert_eq!(local.json(&format!("{answer} --model tiny"))["output"], bought["text"]);
}

#[test]
fn a_challenger_who_loses_the_judge_is_told_to_come_back_and_wins_though_the_window_has_closed() {
    let dir = tempfile::tempdir().unwrap();
    let clocks = "--challenge-window 15s --response-window 2m --allowance 1s";
    let local = Local::up(dir.path(), &format!("--watchers 0 {clocks}"));
    let game = Hand::join(&local).cheat(&local);
    let (id, verify) = (game.id, format!("verify {} --challenge", game.id));
    let judges = |what| (0..5).for_each(|n| signal(local.node(&format!("judge-{n}")).pid, what));

    let mut first = tollgate(local.dir, &verify).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(first.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line == "Round 0: the server is to move."));
    judges(Signal::STOP);
    assert!(said.any(|line| line.contains("run this again with --challenge")));
    assert!(first.try_wait().unwrap().is_none(), "it has given up");
    first.kill().unwrap();
    first.wait().unwrap();
    judges(Signal::CONT);

    eventually("the window has closed", || {
        let answer = local.json(&format!("answer {id}"));
        (answer["log_time_ms"].as_u64() > answer["window_closes_at_ms"].as_u64()).then_some(())
    });
    crate::newcomers::join(local.dir, "late.key");
    let as_stranger = format!("--key {}", local.dir.join("late.key").display());
    let refusal = local.run(&format!("{verify} {as_stranger}")).stderr;
    assert!(String::from_utf8_lossy(&refusal).contains("the time for this has run out"));
    assert_eq!(local.json(&format!("balance {as_stranger}"))["stake"], 0);

    let funds = local.json("balance");
    std::thread::scope(|scope| {
        scope.spawn(|| game.play_out());
        let again = local.run(&format!("{verify} --json"));
        let report: serde_json::Value = serde_json::from_slice(&again.stdout).unwrap();
        assert!(again.status.success() && report["status"] == "overturned", "{again:?}");
        assert!(String::from_utf8_lossy(&again.stderr).contains("tollgate unstake"), "{again:?}");
    });
    assert!(local.json("balance")["balance"].as_u64() > funds["balance"].as_u64());
}

/// The stall is longer than a command's patience, and than the allowance.
#[test]
fn a_challenger_plays_on_after_any_stall_of_the_judge() {
    let dir = tempfile::tempdir().unwrap();
    let clocks = "--challenge-window 1h --response-window 2m --allowance 1s";
    let local = Local::up(dir.path(), &format!("--watchers 0 {clocks}"));
    let game = Hand::join(&local).cheat(&local);
    let (id, verify) = (game.id, format!("verify {} --challenge", game.id));
    let judges = |what| (0..5).for_each(|n| signal(local.node(&format!("judge-{n}")).pid, what));

    let mut command = tollgate(local.dir, &verify);
    let mut command = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(command.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line == "Round 0: the server is to move."));
    judges(Signal::STOP);
    let complaint = said.find(|line| line.contains("the judge does not answer"));
    judges(Signal::CONT);
    assert!(complaint.unwrap().starts_with("Still waiting"), "it has given up");
    game.play_out();
    said.for_each(drop);
    command.wait().unwrap();
    assert_eq!(local.json(&format!("answer {id}"))["status"], "overturned");
}

#[test]
fn a_challenger_who_has_timed_out_plays_again_when_it_asks_to_and_not_before() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--watchers 0 --challenge-window 1h --allowance 1s");
    let play = |id| {
        let mut verify = tollgate(local.dir, &format!("verify {id} --challenge"));
        let mut verify = verify.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        let mut said = BufReader::new(verify.stderr.as_mut().unwrap()).lines();
        let has_game = said.any(|line| line.unwrap().starts_with("Round"));
        (verify, has_game)
    };
    let mut game = Hand::join(&local).cheat(&local);
    let id = game.id;
    let winner = || {
        let answer = local.json(&format!("answer {id}"));
        let mut winners = answer["games"].as_array().unwrap().iter().map(|it| it["winner"].clone());
        winners.find(|winner| !winner.is_null()).unwrap_or_default()
    };

    let (mut first, _) = play(id);
    signal(first.id(), Signal::STOP);
    game.make_move(&game.wait_for_turn());
    eventually("it has timed out", || (winner() == "server").then_some(()));
    signal(first.id(), Signal::CONT);
    first.wait().unwrap();
    assert!(local.json(&format!("answer {id}"))["games"][1].is_null(), "it has left a game open");

    let (mut second, has_game) = play(id);
    _ = second.kill();
    second.wait().unwrap();
    assert!(has_game, "it has started no other game");
    assert_eq!(winner(), "server", "the first verdict has been rewritten");
}
