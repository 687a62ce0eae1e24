//! A judge that is restored from a backup while its parties keep running, with nobody to restart them.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use rustix::process::Signal;
use tollgate_protocol::{Delivery, Refusal};

use crate::by_hand::Hand;
use crate::games::verdict;
use crate::local::{Local, eventually, get, signal, tollgate};
use crate::mirrors::copy;
use crate::monitoring::level;

pub fn back_up(local: &Local) -> PathBuf {
    let backup = local.dir.join("judge.backup");
    // An election on a busy machine can get in its way.
    let back_up = format!("operator backup {}", backup.display());
    eventually("there is a backup", || local.run(&back_up).status.success().then_some(()));
    backup
}

pub fn restore(local: &mut Local, backup: &Path) {
    let judges = [0, 1, 2, 3, 4].map(|number| format!("judge-{number}"));
    judges.iter().for_each(|judge| local.wipe(judge));
    let data = local.node("judge-0").data.clone();
    local.json(&format!("operator restore {} --data {}", backup.display(), data.display()));
    for judge in &judges {
        local.restarted.start(local.node(judge).clone()).unwrap();
    }
    local.json("operator wait --reopen");
}

/// Returns the bookmark's lines after the one that gives its version.
pub fn wait_for_bookmark(local: &Local, frontier: &str) -> String {
    eventually("the bookmark has passed them", || {
        let files = std::fs::read_dir(&local.node("watcher-0").data).ok()?.flatten();
        let files = files.filter(|file| file.path().extension().is_none());
        let texts = files.filter_map(|file| std::fs::read_to_string(file.path()).ok());
        let mut texts =
            texts.filter_map(|it| Some(it.strip_prefix("tollgate bookmark 1\n")?.to_owned()));
        texts.find(|text| text.lines().next() == Some(frontier))
    })
}

#[test]
fn a_challenger_does_not_take_the_answer_that_has_its_lies_number_after_a_restore_for_that_lie() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--watchers 0 --challenge-window 1h --allowance 30m");
    let backup = back_up(&local);
    let lie = Hand::join(&local).cheat(&local).id;
    let mut verify = tollgate(local.dir, &format!("verify {lie} --challenge"));
    let mut verify = verify.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(verify.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line == "Round 0: the server is to move."));

    // It sleeps through the restore, and until the number has been given out again.
    signal(verify.id(), Signal::STOP);
    restore(&mut local, &backup);
    Hand::join(&local).cheat(&local);
    signal(verify.id(), Signal::CONT);
    let (said, ended) = (Vec::from_iter(said).join("\n"), verify.wait_with_output().unwrap());
    assert_eq!(String::from_utf8_lossy(&ended.stdout), "");
    assert!(said.contains("no such claim was acknowledged"), "{}: {said}", ended.status);
}

#[test]
fn parties_that_run_through_a_restore_sell_defend_and_catch_a_lie_with_a_number_already_checked() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--cheaters 1 --challenge-window 40s");
    let backup = back_up(&local);
    (0..5).for_each(|_| drop(local.buy("server-0")));
    wait_for_bookmark(&local, "5");

    restore(&mut local, &backup);
    for party in ["server-0", "cheater-0", "watcher-0", "gateway"] {
        eventually("it has started again", || {
            let log = std::fs::read_to_string(local.restarted.log(party)).ok()?;
            let (status, _) = get(&format!("{}/readyz", local.node(party).http))?;
            (log.contains("new epoch") && status == 200).then_some(())
        });
    }
    eventually("both offers are known", || {
        (level(&local, "gateway", "servers") == 2.0).then_some(())
    });

    let hand = Hand::join(&local);
    // The judge would not pay for it, so no token may go out.
    let stale = hand.order(&local, "server-0", 0);
    assert_eq!(stale, Some(Delivery::Declined(Refusal::Expired.into())));
    let (lie, right) = (local.buy("cheater-0"), local.buy("server-0"));
    hand.challenge(&right).play_out();
    assert_eq!(local.settled(&lie)["status"], "overturned");
    assert_eq!(verdict(&local.settled(&right)), ["final", "server", "step"]);
}

/// Kills the five replicas, does `work` with each one's directory and a place for its image, and starts them again.
fn with_judge_down(local: &mut Local, work: impl Fn(&Path, &Path)) {
    let judges = [0, 1, 2, 3, 4].map(|number| format!("judge-{number}"));
    judges.iter().for_each(|judge| local.kill(judge));
    for judge in &judges {
        work(&local.node(judge).data, &local.dir.join(format!("{judge}.image")));
        local.restarted.start(local.node(judge).clone()).unwrap();
    }
    local.restarted.wait_ready(Duration::from_secs(300)).unwrap();
}

fn go_back(data: &Path, image: &Path) {
    std::fs::remove_dir_all(data).unwrap();
    copy(image, data);
}

/// The watcher checks two answers. While it is `away`, the judge goes back to images from before them, and
/// their numbers go to lies. Gives the watcher's log, once it is `back` and has found every lie.
fn find_lies_after_images(away: impl Fn(&mut Local), back: impl Fn(&mut Local)) -> String {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--challenge-window 1h --allowance 30m");
    with_judge_down(&mut local, copy);
    // A request that fails is the same purchase when it is sent again.
    for _ in 0..2 {
        eventually("it sells", || local.chat("server-0")["id"].is_string().then_some(()));
    }
    wait_for_bookmark(&local, "2");

    away(&mut local);
    ["gateway", "server-0"].into_iter().for_each(|party| local.kill(party));
    with_judge_down(&mut local, go_back);
    (0..3).for_each(|_| drop(Hand::join(&local).cheat(&local)));
    back(&mut local);
    let metrics = format!("{}/metrics", local.node("watcher-0").http);
    eventually("it has found the three lies", || {
        get(&metrics)?.1.contains("watcher_open_games 3").then_some(())
    });
    std::fs::read_to_string(local.restarted.log("watcher-0")).unwrap()
}

#[test]
fn a_watcher_that_was_down_while_the_judge_went_back_to_images_checks_the_same_numbers_again() {
    let restart = |local: &mut Local| local.restart("watcher-0", &[]);
    let log = find_lies_after_images(|local| local.kill("watcher-0"), restart);
    assert!(log.contains("the judge has lost answers that its bookmark had passed"), "{log}");
}

#[test]
fn a_watcher_that_was_paused_while_the_judge_went_back_throws_its_bookmark_away() {
    let send = |sent| move |local: &mut Local| signal(local.node("watcher-0").pid, sent);
    let log = find_lies_after_images(send(Signal::STOP), send(Signal::CONT));
    assert!(log.contains("starting again") && !log.contains("its bookmark"), "{log}");
}

#[test]
fn a_watcher_that_was_down_while_the_judge_lost_a_verdict_and_no_claim_challenges_again() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--cheaters 1 --challenge-window 1h --allowance 30m");
    local.kill("watcher-0");
    let lie = local.buy("cheater-0");
    with_judge_down(&mut local, copy);
    local.restart("watcher-0", &[]);
    assert_eq!(local.settled(&lie)["status"], "overturned");
    wait_for_bookmark(&local, "1");

    local.kill("watcher-0");
    with_judge_down(&mut local, go_back);
    local.restart("watcher-0", &[]);
    let log = std::fs::read_to_string(local.restarted.log("watcher-0")).unwrap();
    assert!(log.contains("checking every open answer again"), "{log}");
    assert_eq!(local.settled(&lie)["status"], "overturned");
}
