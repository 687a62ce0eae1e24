//! What signals do to a role.

use rustix::process::Signal;

use crate::local::{Local, eventually, get, signal};

#[test]
fn sighup_ends_no_role() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--watchers 1");
    for node in &local.roster.nodes {
        signal(node.pid, Signal::HUP);
        // A signal that kills does so before its process can answer another request.
        let what = format!("{} is alive after SIGHUP", node.name);
        eventually(&what, || get(&format!("{}/livez", node.http)));
    }
}
