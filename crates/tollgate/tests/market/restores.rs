//! A judge that is restored from a backup while its parties keep running, with nobody to restart them.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use rustix::process::Signal;

use crate::by_hand::Hand;
use crate::games::verdict;
use crate::local::{Local, eventually, get, signal, tollgate};
use crate::monitoring::level;

fn back_up(local: &Local) -> PathBuf {
    let backup = local.dir.join("judge.backup");
    // An election on a busy machine can get in its way.
    let back_up = format!("operator backup {}", backup.display());
    eventually("there is a backup", || local.run(&back_up).status.success().then_some(()));
    backup
}

fn restore(local: &mut Local, backup: &Path) {
    let judges = [0, 1, 2, 3, 4].map(|number| format!("judge-{number}"));
    judges.iter().for_each(|judge| local.wipe(judge));
    let data = local.node("judge-0").data.clone();
    local.json(&format!("operator restore {} --data {}", backup.display(), data.display()));
    for judge in &judges {
        local.restarted.start(local.node(judge).clone()).unwrap();
    }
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
    assert!(said.contains("no such claim was acknowledged"), "{said}");
}

#[test]
fn parties_that_run_through_a_restore_sell_defend_and_catch_a_lie_with_a_number_already_checked() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--cheaters 1 --challenge-window 40s");
    let backup = back_up(&local);
    (0..5).for_each(|_| drop(local.buy("server-0")));
    eventually("the bookmark has passed them", || {
        let files = std::fs::read_dir(&local.node("watcher-0").data).ok()?.flatten();
        let mut texts = files.filter_map(|file| std::fs::read_to_string(file.path()).ok());
        texts.any(|text| text.lines().next() == Some("5")).then_some(())
    });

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
    let (lie, right) = (local.buy("cheater-0"), local.buy("server-0"));
    hand.challenge(&right).play_out();
    assert_eq!(local.settled(&lie)["status"], "overturned");
    assert_eq!(verdict(&local.settled(&right)), ["final", "server", "step"]);
}
