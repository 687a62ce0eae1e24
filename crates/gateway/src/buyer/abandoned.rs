//! Why an answer with a default length limit ended short: its reader left, or its user's credits ran out.
//!
//! The two claims look alike. A retry must pass over the first, which is only the start of an answer, and
//! take the second, or it pays twice. So before a buyer shortens such an order for a reader who has left, it
//! notes how many tokens the credits were good for. The note is a file, which peer gateways read too.
//! An answer that has ended at a stop string, or short of one, gets the same note.
//!
//! With any limit, the note also warns a retry that the answer may yet be claimed short. If its server has since sent
//! the whole answer, the note says so.
//!
//! A full disk can lose that note. So a stream that could be abandoned also notes any limit that it has lowered, in a
//! second set of notes, and its retry takes a short claim only if one of the two bears it out.

use std::collections::{BTreeSet, VecDeque};
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::time::timeout;
use tollgate_protocol::{AnswerId, LogTime, encode};

use crate::disk;
use crate::watchdog::{Hung, Watchdog};

/// As many as a gateway keeps unfinished purchases. These serve if it has no disk.
const KEPT_IN_MEMORY: usize = 16_384;
/// Each day's notes have a folder, which is removed after so many more days. No purchase waits as long for a retry.
const KEPT_DAYS: u64 = 2;
/// The run goes on, at its user's cost, for as long as a note waits for the disk.
const NOTE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Abandoned {
    /// One that peers share, and one that outlasts it.
    folders: Mutex<BTreeSet<PathBuf>>,
    latest: Mutex<VecDeque<(AnswerId, Note)>>,
    watchdog: Watchdog,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Note {
    /// A shorter claim was cut short for a reader who had left.
    pub limit: u32,
    /// Whether a server made the whole answer before it heard of that.
    pub was_made_whole: bool,
    /// When the last of the orders from before that expires.
    pub expires_at: LogTime,
}

impl Note {
    fn followed_by(self, later: Self) -> Self {
        let expires_at = self.expires_at.max(later.expires_at);
        Self { limit: self.limit.min(later.limit), expires_at, ..later }
    }
}

impl Abandoned {
    pub fn keep_in(&self, folder: PathBuf) {
        self.folders.lock().insert(folder);
    }

    fn folders(&self) -> Option<BTreeSet<PathBuf>> {
        Some(self.folders.lock().clone()).filter(|folders| !folders.is_empty())
    }

    /// Answer `id` may end early.
    pub async fn note(&self, id: AnswerId, note: Note) {
        {
            let mut latest = self.latest.lock();
            latest.truncate(KEPT_IN_MEMORY - 1);
            latest.push_front((id, note));
        }
        let Some(folders) = self.folders() else { return };
        let writing = self.watchdog.run(move || {
            Vec::from_iter(folders.iter().map(|it| write(it, id, note)))
                .into_iter()
                .collect::<io::Result<()>>()
        });
        if let Ok(Ok(Err(error))) = timeout(NOTE_TIMEOUT, writing).await {
            tracing::warn!(%error, "cannot note an early end; a retry at a peer or after a restart may pay again");
        }
    }

    pub async fn read(&self, id: AnswerId) -> Result<Option<Note>, Hung> {
        let mut notes =
            Vec::from_iter(self.latest.lock().iter().rev().filter(|it| it.0 == id).map(|it| it.1));
        if let Some(folders) = self.folders() {
            let on_disk = move || Vec::from_iter(folders.iter().filter_map(|it| read(it, id)));
            notes.extend(self.watchdog.run(on_disk).await?);
        }
        Ok(notes.into_iter().reduce(Note::followed_by))
    }
}

fn days(folder: &Path) -> impl Iterator<Item = (u64, PathBuf)> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|entry| Some((entry.file_name().to_str()?.parse().ok()?, entry.path())))
}

fn write(folder: &Path, id: AnswerId, note: Note) -> io::Result<()> {
    let today = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / (24 * 3600);
    for (_, old) in days(folder).filter(|(day, _)| today.saturating_sub(*day) > KEPT_DAYS) {
        _ = fs::remove_dir_all(old);
    }
    let note = read(folder, id).map_or(note, |earlier| earlier.followed_by(note));
    let folder = folder.join(today.to_string());
    disk::make_folder(&folder)?;
    disk::update(&folder.join(id.to_string()), |mut file| file.write_all(&encode(&note)))
}

/// A note that a crash has torn counts as none, since no order was shortened before it was whole.
fn read(folder: &Path, id: AnswerId) -> Option<Note> {
    let note = |day: PathBuf| {
        let bytes = fs::read(day.join(id.to_string())).ok();
        let mut bytes = bytes.filter(|it| it.len() >= size_of::<u32>())?;
        // An earlier release wrote only the limit.
        bytes.resize(size_of::<Note>(), 0);
        Note::deserialize(&mut &bytes[..]).ok()
    };
    let days = BTreeSet::from_iter(days(folder));
    days.into_iter().filter_map(|(_, day)| note(day)).reduce(Note::followed_by)
}
