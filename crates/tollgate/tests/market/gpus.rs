//! Parties on GPUs. The driver is the emulated one, whose devices each have a flaw of their own.

use std::fs;
use std::process::Command;

use tollgate_devnet::Ports;

use crate::by_hand::Hand;
use crate::local::{Local, eventually, get};
use crate::newcomers::{Service, join, run};
use crate::obligations::{buy, seller};
use crate::source;

/// See `Flaw` in the emulator's `driver.cpp`.
const TOO_SMALL: &str = "cuda:1";
const WRONG: &str = "cuda:3";
const MORTAL: &str = "cuda:4";
const MISSING: &str = "cuda:99";

#[test]
fn a_server_stakes_only_on_a_sound_gpu_and_wins_its_games_when_that_fails() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (dir, clocks) = (dir.path(), "--watchers 0 --challenge-window 1h --response-window 10m");
    let (driver, broken) = (dir.join("driver"), dir.join("broken"));
    let local = Local::up(dir, clocks);
    assert!(
        Command::new(source("crates/cuda/emulator/build")).arg(&driver).status().unwrap().success()
    );
    join(dir, "me.key");
    let settings = seller(ports.take().unwrap());
    let mut start = |device: &str| {
        let environment = [("LD_LIBRARY_PATH", &*driver), ("EMULATED_GPU_FAILS_AT", &*broken)];
        let settings = format!("{settings}\ndevice = '{device}'");
        Service::start_with(dir, &mut ports, "server", &settings, &environment)
    };

    for (device, why) in
        [(MISSING, "no GPU number 99"), (TOO_SMALL, "use a larger"), (WRONG, "wrong")]
    {
        let refusal = start(device).refusal();
        assert!(refusal.contains(why), "{refusal}");
    }
    assert_eq!(
        run(dir, "stake 1 --key me.key").unwrap()["balance"],
        8_999_999,
        "nothing was staked"
    );

    let mut server = start(MORTAL);
    let answers = [(); 3].map(|()| buy(dir));
    let wins = |id: &String| local.json(&format!("answer {id}"))["games"][0]["winner"] == "server";
    Hand::join(&local).challenge(&answers[0]).play_out();
    assert!(wins(&answers[0]));
    server.wait_until("ready");

    let mut game = Hand::join(&local).challenge(&answers[1]);
    let pending_move = game.wait_for_turn();
    fs::write(&broken, "").unwrap();
    game.make_move(&pending_move);
    game.play_out();
    assert!(wins(&answers[1]));
    server.wait_until("defending, but not selling");
    let metrics = get(&format!("http://{}/metrics", server.http)).unwrap().1;
    assert!(metrics.contains("tollgate_device_failed 1"));
    assert!(run(dir, "ask Hello --server me --max-tokens 4").is_err());
    eventually("it has said so", || {
        fs::read_to_string(dir.join("server.log"))
            .ok()?
            .contains("spend the allowance")
            .then_some(())
    });
    server.stop();

    // With answers pending, a device that will not start keeps it from selling and not from its games.
    let mut server = start(MISSING);
    server.wait_until("defending, but not selling: there is no GPU number 99");
    Hand::join(&local).challenge(&answers[2]).play_out();
    assert!(wins(&answers[2]));
}
