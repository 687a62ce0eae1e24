//! A replica's disk: whether the backup holds all that it does, and what takes its place.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, ensure};
use borsh::BorshDeserialize;
use tollgate_judge::counts_as_lost;
use tollgate_judge_state::Position;
use tollgate_judge_state::store::FORMAT as DIRECTORY_FORMAT;
use tollgate_protocol::encode;

use crate::conversion::{Conversion, STRAY_TICKS_MS};
use crate::directory::OLDEST_FORMAT;
use crate::old_log::OldLog;

/// The data directory's format since which a replica has noticed copies.
const KNOWS_COPIES_FORMAT: u32 = 5;
/// The file that has the position of the backup from which a disk was converted.
const UPGRADED_AT: &str = "upgraded-at";

/// A frozen copy of what an old log entry may hold besides acts. Acts fail to decode.
#[derive(BorshDeserialize)]
#[expect(dead_code, reason = "the fields give each command its length")]
enum Command {
    Rules(Entry),
    HashState,
    WallClock { unix_ms: u64 },
    Checkpoint,
}

#[derive(BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
#[expect(dead_code, reason = "the fields give each entry its length")]
enum Entry {
    Tick { step_ms: u64 } = 0,
    Draw { before: u64, entropy: [u8; 32] } = 2,
}

/// Whether this file or folder is one that the new disk replaces.
pub fn is_replaced(name: &str) -> bool {
    ["state", "log", "payloads", "attendance", UPGRADED_AT].contains(&name)
        || name.starts_with("born-")
}

/// Fails if `data` is a mirror's.
pub fn check(data: &Path) -> anyhow::Result<()> {
    let is_mirrors = ["archive.sqlite", "base"].iter().any(|name| data.join(name).exists());
    ensure!(!is_mirrors, "it is a mirror's; leave --secrets out");
    Ok(())
}

/// Why the backup would lose something that a replica's `log` holds, if it would.
pub fn find_loss(log: &OldLog, backup: Position) -> anyhow::Result<Option<String>> {
    if log.purged.index > backup.index {
        return Ok(Some(format!("its log has gone on to {}", log.last)));
    }
    if log.last.term > backup.term && log.last.index <= backup.index {
        return Ok(Some(format!("its log ends in a later term, at {}", log.last)));
    }
    let mut ticked_ms = 0;
    for index in backup.index + 1..=log.last.index {
        let entry = log.entry(index)?;
        // An entry of an earlier term cannot follow the backup's last, so it was never committed.
        if entry.position.term < backup.term {
            continue;
        }
        let mut commands = &entry.commands[..];
        while !commands.is_empty() {
            match Command::deserialize(&mut commands) {
                Ok(Command::Rules(Entry::Tick { step_ms })) => ticked_ms += step_ms,
                Ok(_) => {}
                Err(_) => return Ok(Some(format!("it holds later acts, at {}", entry.position))),
            }
        }
        // The oldest release cannot stop its clock. Its backup is converted only if nothing there has a deadline.
        if ticked_ms > STRAY_TICKS_MS && log.format > OLDEST_FORMAT {
            return Ok(Some(format!("log time has gone on, at {}", entry.position)));
        }
    }
    Ok(None)
}

/// Whether `data` is an original that was there when the `backup` was taken.
///
/// Any other may have been put in the place of a disk on which the upgraded judge has served. The same
/// backup converts it, so nothing else would tell that it lacks all that was acknowledged since.
pub fn is_whole(data: &Path, format: u32, backup: Position) -> anyhow::Result<bool> {
    let is_lost = format >= KNOWS_COPIES_FORMAT && counts_as_lost(data)?;
    Ok(!is_lost && OldLog::open(data, format)?.last >= backup)
}

/// Whether `data`, which is in this release's format, has had nothing from a judge or from an upgrade.
pub fn has_never_served(data: &Path) -> anyhow::Result<bool> {
    let is_converted = data.join(UPGRADED_AT).try_exists()?;
    Ok(!is_converted && OldLog::open(data, DIRECTORY_FORMAT)?.last.index == 0)
}

/// Writes the new disk in `draft`.
pub fn write(draft: &Path, conversion: &Conversion, is_whole: bool) -> anyhow::Result<()> {
    tollgate_judge::install_upgrade(draft, conversion.for_replica()?, is_whole)?;
    fs::write(draft.join(UPGRADED_AT), encode(&conversion.position()))?;
    Ok(File::open(draft.join(UPGRADED_AT))?.sync_all()?)
}

/// Fails if the new disk in `data` has gained anything since it was [written](write), by entries or by a snapshot.
pub fn check_is_as_written(data: &Path) -> anyhow::Result<()> {
    let written = fs::read(data.join(UPGRADED_AT)).and_then(|it| borsh::from_slice(&it));
    let written: Position = written.with_context(|| format!("cannot read {UPGRADED_AT}"))?;
    let last = OldLog::open(data, DIRECTORY_FORMAT)?.last;
    ensure!(
        last.index <= written.index,
        "the new judge has served, up to {last}. To give up all since the upgrade, restore its backup \
         with the old program"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use tollgate_judge_state::host::{LogDisk, LogEntry};
    use tollgate_judge_state::store::FileLog;

    use super::*;

    const BACKUP: Position = Position { term: 2, index: 2 };
    const ACTS: &[u8] = &[0, 1, 0, 0];

    fn tick(step_ms: u64) -> Vec<u8> {
        encode(&(0_u8, 0_u8, step_ms))
    }

    /// What is found in a log with these terms and commands, from index 1.
    fn loss(entries: &[(u64, &[u8])]) -> Option<String> {
        let data = tempfile::tempdir().unwrap();
        let log = FileLog::open(&data.path().join("log")).unwrap();
        for (index, &(term, commands)) in (1..).zip(entries) {
            let commands = commands.to_vec().into();
            log.append(LogEntry { position: Position { term, index }, commands }).unwrap();
        }
        let (flushed, wait) = std::sync::mpsc::channel();
        log.flush(Box::new(move |result| flushed.send(result).unwrap())).unwrap();
        wait.recv().unwrap().unwrap();
        drop(log);
        find_loss(&OldLog::open(data.path(), 5).unwrap(), BACKUP).unwrap()
    }

    #[test]
    fn only_acts_and_log_time_that_may_have_followed_the_backup_are_a_loss() {
        let idle = [tick(STRAY_TICKS_MS), vec![1], encode(&(2_u8, 7_u64)), vec![3]].concat();
        assert_eq!(loss(&[(1, ACTS)]), None);
        assert_eq!(loss(&[(1, ACTS), (1, ACTS), (1, ACTS)]), None);
        assert_eq!(loss(&[(1, ACTS), (2, ACTS), (2, &[]), (3, &idle)]), None);

        let late_acts = [&idle, ACTS].concat();
        assert!(loss(&[(1, &[]), (2, &[]), (2, &late_acts)]).unwrap().contains("later acts"));
        assert!(loss(&[(1, &[]), (2, &[]), (2, &idle), (3, &tick(1))]).unwrap().contains("time"));
        assert!(loss(&[(1, &[]), (3, &[])]).unwrap().contains("later term"));
    }
}
