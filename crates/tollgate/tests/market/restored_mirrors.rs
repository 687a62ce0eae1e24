//! A mirror notices that the judge has been restored, whether it was there to see it or not.

use serde_json::Value;

use crate::evidence::verify;
use crate::local::{Local, eventually, get};
use crate::mirrors::{MIRROR, catch_up, start_mirror, status};
use crate::restores::{back_up, restore};

/// Waits until the mirror has stopped, and sees that it is still stopped after a restart.
pub fn stopped_for_good(local: &mut Local) -> Value {
    let stopped = |local: &Local| {
        let found = eventually("the mirror stops", || {
            status(local, MIRROR).filter(|it| it["stopped"] == true)
        });
        assert_eq!(get(&format!("{}/readyz", local.node(MIRROR).http)).unwrap().0, 503);
        found
    };
    let first = stopped(local);
    local.kill(MIRROR);
    start_mirror(local, &[]);
    let second = stopped(local);
    for field in ["restored", "deviation"] {
        assert_eq!(first[field], second[field]);
    }
    first
}

/// Has a restore undo a purchase that the mirror has verified.
fn undo_a_purchase(away: impl Fn(&mut Local), back: impl Fn(&mut Local)) {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--watchers 0");
    let backup = back_up(&local);
    eventually("it sells", || local.chat("server-0")["id"].is_string().then_some(()));
    catch_up(&local, MIRROR);
    away(&mut local);
    restore(&mut local, &backup);
    back(&mut local);

    let found = stopped_for_good(&mut local);
    // A slow mirror stops before it has a head that proves the restore.
    if found["restored"] != true {
        assert_eq!(found["deviation"]["kind"], "restore", "{found}");
        let evidence =
            local.node(MIRROR).data.join(found["deviation"]["evidence"].as_str().unwrap());
        assert_eq!(verify(local.dir, &evidence).unwrap()["kind"], "restore");
    }
    assert_eq!(found["skipped"], 0);

    local.wipe(MIRROR);
    start_mirror(&mut local, &[]);
    assert_eq!(catch_up(&local, MIRROR)["stopped"], false);
}

#[test]
fn a_running_mirror_stops_at_a_restore_and_a_new_one_follows() {
    undo_a_purchase(|_| {}, |_| {});
}

#[test]
fn a_mirror_that_was_down_for_a_restore_stops_and_a_new_one_follows() {
    undo_a_purchase(|local| local.kill(MIRROR), |local| start_mirror(local, &[]));
}

/// No entries lead it to the new epoch. Only the signed snapshot shows that both backups had all of its own.
#[test]
fn a_mirror_that_was_down_for_two_restores_which_kept_its_entries_goes_on() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--servers 0 --watchers 0");
    catch_up(&local, MIRROR);
    local.kill(MIRROR);
    for _ in 0..2 {
        let backup = back_up(&local);
        restore(&mut local, &backup);
    }
    start_mirror(&mut local, &[]);
    let found = catch_up(&local, MIRROR);
    assert_eq!((&found["stopped"], &found["deviation"]), (&false.into(), &Value::Null), "{found}");
    assert_ne!(found["skipped"], 0);
}
