//! A judge that is restored from a backup while its parties keep running, with nobody to restart them.

use crate::by_hand::Hand;
use crate::games::verdict;
use crate::local::{Local, eventually, get};
use crate::monitoring::level;

#[test]
fn parties_that_run_through_a_restore_sell_defend_and_catch_a_lie_with_a_number_already_checked() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--cheaters 1 --challenge-window 40s");
    let backup = dir.path().join("judge.backup");
    // An election on a busy machine can get in its way.
    let back_up = format!("operator backup {}", backup.display());
    eventually("there is a backup", || local.run(&back_up).status.success().then_some(()));
    (0..5).for_each(|_| drop(local.buy("server-0")));
    eventually("the bookmark has passed them", || {
        let files = std::fs::read_dir(&local.node("watcher-0").data).ok()?.flatten();
        let mut texts = files.filter_map(|file| std::fs::read_to_string(file.path()).ok());
        texts.any(|text| text.lines().next() == Some("5")).then_some(())
    });

    let judges = [0, 1, 2, 3, 4].map(|number| format!("judge-{number}"));
    judges.iter().for_each(|judge| local.wipe(judge));
    let data = local.node("judge-0").data.clone();
    local.json(&format!("operator restore {} --data {}", backup.display(), data.display()));
    for judge in &judges {
        local.restarted.start(local.node(judge).clone()).unwrap();
    }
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
