//! A mirror's folder. The archive, the findings and the evidence stay where they are.
//!
//! The new state is the backup's. So the entries between the mirror's last and the backup's are a gap in
//! its archive, which it fills from the state as it does after any snapshot.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, ensure};
use borsh::BorshDeserialize;
use serde_json::Value;
use tollgate_judge_state::host::LogDisk;
use tollgate_protocol::{Head, Signed, Snapshot};

use crate::conversion::Conversion;
use crate::directory::open_log;

/// A frozen copy of how the old file `base` begins.
#[derive(Default, BorshDeserialize)]
struct Base {
    signatures: Vec<Signed<Snapshot>>,
    skipped: u64,
}

/// A frozen copy of how each entry of the old log begins.
#[derive(BorshDeserialize)]
struct EntryHeader {
    _term: u64,
    signatures: Vec<Signed<Head>>,
}

/// Whether this file or folder is one that the new state replaces.
pub fn is_replaced(name: &str) -> bool {
    ["state", "log"].contains(&name) || name.starts_with("base") || name.starts_with("stretch")
}

/// Fails unless `data` is a mirror's, and that has not stopped. A stopped one has a log that the judge has left.
pub fn check_kind(data: &Path) -> anyhow::Result<()> {
    let has_voted = data.join("log").exists() && open_log(data)?.state().vote.is_some();
    ensure!(!has_voted, "it is a replica's; name that replica's key file with --secrets");
    let Some(saved) = read(data, "deviation.json")? else { return Ok(()) };
    let saved: Value = serde_json::from_slice(&saved).context("deviation.json is damaged")?;
    ensure!(
        saved["status"]["stopped"] != true,
        "this mirror has stopped, at a deviation or a restore. Move its directory aside, and keep it \
         with the old binary, which reads its archive and checks its evidence"
    );
    Ok(())
}

/// Why the backup does not continue the log that the mirror in `data` has verified, if it does not.
pub fn find_loss(data: &Path, conversion: &Conversion) -> anyhow::Result<Option<String>> {
    let Some(last) = last_signed_head(data)? else { return Ok(None) };
    let backup = conversion.head();
    if last.index > backup.index {
        return Ok(Some(format!("it has followed the judge on to entry {}", last.index)));
    }
    let is_continued = match conversion.old_head(last.number) {
        Some(head) => head == last,
        None => last.epoch() == backup.epoch(),
    };
    Ok((!is_continued).then(|| format!("it has verified another log, up to entry {}", last.index)))
}

/// Writes the new base in `draft`. The mirror makes its state from that when it starts.
pub fn write(data: &Path, draft: &Path, conversion: &Conversion) -> anyhow::Result<()> {
    let head = conversion.head();
    let last_index = last_signed_head(data)?.map_or(0, |it| it.index);
    let skipped = read_base(data)?.skipped + (head.index - last_index);
    let folder = tollgate_mirror::Directory(draft.to_owned());
    Ok(tollgate_mirror::install_upgrade(&folder, head, skipped, conversion.rows()?)?)
}

fn last_signed_head(data: &Path) -> anyhow::Result<Option<Head>> {
    let of_base = read_base(data)?.signatures.first().map(|it| it.body.head);
    let log = open_log(data)?;
    let state = log.state();
    let first = state.purged.index.max(of_base.map_or(0, |it| it.index)) + 1;
    for index in (first..=state.last.index).rev() {
        for entry in log.read(index..index + 1, usize::MAX)? {
            let header = EntryHeader::deserialize(&mut &entry.commands[..])?;
            if let Some(signed) = header.signatures.first() {
                return Ok(Some(signed.body));
            }
        }
    }
    Ok(of_base)
}

fn read_base(data: &Path) -> anyhow::Result<Base> {
    let base = read(data, "base")?.map(|bytes| Base::deserialize(&mut &bytes[..]));
    Ok(base.transpose().context("the file `base` is damaged")?.unwrap_or_default())
}

fn read(data: &Path, name: &str) -> anyhow::Result<Option<Vec<u8>>> {
    match fs::read(data.join(name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => bytes.map(Some).with_context(|| format!("cannot read {name}")),
    }
}
