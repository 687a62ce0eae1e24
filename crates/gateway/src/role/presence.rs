//! Which gateways have kept their books in a folder, and which of them are running. All of this blocks.
//!
//! A new `--data` begins as a copy of the default log, since its gateway has usually spent from that one. But a second
//! gateway has not. So each gateway leaves a mark beside its log, named after its address and locked while it runs.

use std::fs::{self, File, TryLockError};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use tollgate_protocol::ClusterId;

use crate::purchase_log::Folders;

/// One gateway, as the others on its host know it.
pub struct Presence {
    pub cluster: ClusterId,
    pub address: SocketAddr,
}

impl Presence {
    /// Marks the log and its spare. The gateway counts as running until the result is dropped.
    pub fn mark(&self, folders: &Folders) -> Vec<File> {
        let mark = |folder: &PathBuf| {
            let marks = self.marks_in(folder);
            _ = fs::create_dir(&marks);
            let file = File::create(marks.join(self.address.to_string()))?;
            file.lock_shared().map(|()| file)
        };
        // A mark that cannot be written stops no sale.
        [&folders.data].into_iter().chain(&folders.spare).flat_map(mark).collect()
    }

    /// Whether the log in these `folders` is a running gateway's, and this one has never used it. In doubt it is not,
    /// since to start without one's own log would lift every limit.
    pub fn is_stranger_to(&self, folders: &[PathBuf]) -> bool {
        let marks = Vec::from_iter(folders.iter().map(|it| self.marks_in(it)));
        let is_own = |marks: &PathBuf| marks.join(self.address.to_string()).exists();
        // Any number of gateways can ask for port 0.
        let has_used_it = self.address.port() != 0 && marks.iter().any(is_own);
        !has_used_it && marks.iter().any(|it| is_any_running(it).unwrap_or(false))
    }

    fn marks_in(&self, folder: &Path) -> PathBuf {
        folder.join(format!("gateways.{:.16}", self.cluster.to_string()))
    }
}

fn is_any_running(marks: &Path) -> io::Result<bool> {
    // Two gateways that tried a mark at once would take each other for its owner.
    let turn = File::open(marks)?;
    turn.lock()?;
    for mark in fs::read_dir(marks)? {
        let mark = File::options().write(true).open(mark?.path())?;
        match mark.try_lock() {
            Ok(()) => mark.unlock()?,
            Err(TryLockError::WouldBlock) => return Ok(true),
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
    Ok(false)
}

#[test]
fn a_log_is_anothers_only_while_that_one_runs_and_only_to_a_gateway_that_has_never_used_it() {
    let [data, spare] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let former = [data.path().to_owned(), spare.path().to_owned()];
    let folders =
        Folders { data: former[0].clone(), spare: Some(former[1].clone()), ..Folders::default() };
    let at =
        |port| Presence { cluster: ClusterId([0; 32]), address: ([127, 0, 0, 1], port).into() };
    drop(at(0).mark(&folders));
    drop(at(1).mark(&folders));
    let running = at(2).mark(&folders);

    assert!(at(3).is_stranger_to(&former) && at(0).is_stranger_to(&former));
    assert!(!at(1).is_stranger_to(&former), "it has shared the log");
    assert!(!at(2).is_stranger_to(&former), "its predecessor is draining");
    let of_another_market = Presence { cluster: ClusterId([1; 32]), ..at(3) };
    assert!(!of_another_market.is_stranger_to(&former));
    drop(data);
    assert!(at(3).is_stranger_to(&former), "the cache has been cleaned");
    // A process that another test is starting could keep the lock past a close.
    running.iter().for_each(|mark| mark.unlock().unwrap());
    assert!(!at(3).is_stranger_to(&former), "the only gateway has a new address");
}
