//! Keeping and restoring backups on real files.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use tollgate_protocol::{ClusterId, Genesis, PROOFS_TABLE, Seal, encode};
use tollgate_rules::{FORMAT, GENESIS};

use super::file::{BackupWriter, MAGIC};
use super::keeping::{Successor, keep_backup, read_header};
use super::restoring::{UNFINISHED, begin_restore, refuse_unfinished_restore, restore};
use crate::Position;
use crate::host::StateDisk;
use crate::host::os::FileState;
use crate::proto::snapshot_part::{End, Row};
use crate::proto::{SnapshotPart, response};

fn genesis() -> Genesis {
    let at = |n| format!("judge{n}:1");
    let at = |n| tollgate_wire::Addresses { parties: at(n), peers: at(n), http: at(n) };
    let founding = tollgate_wire::found((0..5).map(at).collect(), <_>::default(), <_>::default());
    founding.unwrap().cluster.genesis
}

/// Saves a backup as a release with `format` would, under `genesis`.
fn save(file: &Path, format: u32, genesis: &Genesis) {
    save_at(file, format, genesis, 3);
}

fn save_at(file: &Path, format: u32, genesis: &Genesis, index: u64) {
    let row = Row { table: 0, key: GENESIS.into(), value: encode(&(format, genesis)).into() };
    let mut end = End::default();
    end.position.get_or_insert_default().index = index;
    let part = SnapshotPart { rows: vec![row], end: Some(end), ..<_>::default() };
    let mut file = BackupWriter::new(File::create(file).unwrap(), genesis.cluster).unwrap();
    file.write_part(&part).unwrap();
    file.write_payloads(&[(0, [1; 32], tollgate_segments::Packed::new(&[2; 32], &[], &[&[3, 4]]))])
        .unwrap();
    file.finish().unwrap();
}

#[test]
fn a_backup_that_ends_before_its_last_frame_or_has_a_damaged_payload_is_refused() {
    let root = tempfile::tempdir().unwrap();
    let [file, data] = ["backup", "data"].map(|name| root.path().join(name));
    let ours = genesis();
    save(&file, FORMAT, &ours);
    let whole = fs::read(&file).unwrap();
    // The last frame is a length and a hash, and the one before it ends in a hash.
    let last_frame = whole.len() - 40;
    let mut flipped = whole.clone();
    flipped[last_frame - 33] ^= 1;
    for bytes in [&whole[..last_frame], &flipped] {
        fs::write(&file, bytes).unwrap();
        assert!(restore(&ours, &file, &data).unwrap_err().to_string().contains("damaged"));
        assert!(refuse_unfinished_restore(&data).is_err());
    }
}

/// The quorum's hash would pass such a backup, and a restore from it would lose the proof.
#[tokio::test]
async fn a_replica_that_sends_a_seal_in_place_of_a_step_proof_gives_no_backup() {
    for (bytes, is_taken) in [(700, true), (size_of::<Seal>(), false)] {
        let row = Row { table: PROOFS_TABLE.into(), key: "a".into(), value: vec![1; bytes].into() };
        let mut end = End::default();
        end.position.get_or_insert_default();
        let part = SnapshotPart { rows: vec![row], end: Some(end), ..<_>::default() };
        let mut responses = futures::stream::iter([Ok(response::Kind::Exported(part))]);
        let mut file = BackupWriter::new(vec![], genesis().cluster).unwrap();
        assert_eq!(super::copy_rows(&mut responses, &mut file).await.is_ok(), is_taken);
    }
}

#[test]
fn a_backup_that_no_replica_could_run_is_refused_and_leaves_room_for_any_release() {
    let (root, ours) = (tempfile::tempdir().unwrap(), genesis());
    let [file, data] = ["backup", "data"].map(|name| root.path().join(name));
    let mut edited = ours.clone();
    edited.settings.allowance_ms += 1;
    for (format, genesis, why) in [
        (FORMAT - 1, &ours, "another release wrote it"),
        (FORMAT + 1, &edited, "another release wrote it"),
        (FORMAT, &edited, "other settings"),
    ] {
        save(&file, format, genesis);
        let refusal = restore(&ours, &file, &data).unwrap_err().to_string();
        assert!(refusal.contains(why), "{refusal}");
        let left = fs::read_dir(&data).unwrap().map(|it| it.unwrap().file_name());
        assert_eq!(Vec::from_iter(left), [UNFINISHED]);
    }
    // An earlier release leaves its mark when it fails.
    File::create(data.join("format-4")).unwrap();
    save(&file, FORMAT, &ours);
    assert_eq!(restore(&ours, &file, &data).unwrap().index, 3);
    refuse_unfinished_restore(&data).unwrap();
}

/// The root of a new volume holds only `lost+found`.
#[test]
fn a_new_volume_takes_a_restore() {
    let (root, ours) = (tempfile::tempdir().unwrap(), genesis());
    let [file, data] = ["backup", "data"].map(|name| root.path().join(name));
    fs::create_dir_all(data.join("lost+found")).unwrap();
    save(&file, FORMAT, &ours);
    assert_eq!(restore(&ours, &file, &data).unwrap().index, 3);
}

#[test]
fn a_backup_is_kept_though_its_caller_has_locked_the_directory() {
    let root = tempfile::tempdir().unwrap();
    let [draft, file] = ["draft", "backup"].map(|name| root.path().join(name));
    let held = File::open(&root).unwrap();
    held.lock().unwrap();
    save(&draft, FORMAT, &genesis());
    keep_backup(&draft, &file).unwrap();
}

#[test]
fn a_replicas_files_beside_a_failed_restores_mark_are_kept() {
    let (root, ours) = (tempfile::tempdir().unwrap(), genesis());
    let [file, data] = ["backup", "data"].map(|name| root.path().join(name));
    save(&file, FORMAT, &ours);
    begin_restore(&data).unwrap();
    fs::create_dir(data.join("state")).unwrap();
    for name in ["state/rows", "born-1"] {
        File::create(data.join(name)).unwrap();
    }
    assert!(restore(&ours, &file, &data).is_err() && data.join("state/rows").exists());
    assert!(refuse_unfinished_restore(&data).unwrap_err().to_string().contains("remove"));
}

#[test]
fn a_backup_that_has_stalled_does_not_replace_a_later_one_and_none_replaces_another_clusters() {
    let (root, ours) = (tempfile::tempdir().unwrap(), genesis());
    let [draft, file] = ["draft", "backup"].map(|name| root.path().join(name));
    let index_after = |genesis, index| {
        save_at(&draft, FORMAT, genesis, index);
        let is_confirmed = keep_backup(&draft, &file).is_ok();
        let kept = read_header(&file).unwrap().position;
        assert_eq!(is_confirmed, kept.index == index);
        kept.index
    };
    assert_eq!([5, 5, 9, 7].map(|index| index_after(&ours, index)), [5, 5, 9, 9]);
    let other = genesis();
    assert_eq!([2, 20].map(|index| index_after(&other, index)), [9, 9]);
}

#[test]
fn a_backup_that_stalls_after_its_last_check_does_not_replace_a_later_one() {
    let (root, ours) = (tempfile::tempdir().unwrap(), genesis());
    let [draft, file, other] = ["draft", "backup", "other"].map(|name| root.path().join(name));
    let stall = |file| {
        save_at(&draft, FORMAT, &ours, 3);
        Successor::check(&draft, file).unwrap()
    };
    let (stalled, unrelated) = (stall(&file), stall(&other));
    save_at(&draft, FORMAT, &ours, 38);
    keep_backup(&draft, &file).unwrap();
    let is_confirmed = stalled.replace(&file).is_ok();
    assert_eq!((is_confirmed, read_header(&file).unwrap().position.index), (false, 38));
    unrelated.replace(&other).unwrap();
    assert_eq!(fs::read_dir(&root).unwrap().count(), 2);
}

#[test]
fn a_backup_replaces_no_file_but_a_backup_or_an_empty_one() {
    let root = tempfile::tempdir().unwrap();
    let [draft, file] = ["draft", "file"].map(|name| root.path().join(name));
    for (there, is_replaced) in [
        ("version = 1\nkey = \"00\"\n", false),
        ("t", false),
        ("", true),
        ("tollgate backup 1\ncut short", true),
        ("tollgate backup 0\n", true),
        ("tollgate backup 2\nthe id of another cluster, and then rows that are cut short", false),
        ("tollgate backup 3\nwhatever a later release may write after its magic", false),
    ] {
        fs::write(&file, there).unwrap();
        save(&draft, FORMAT, &genesis());
        assert_eq!(keep_backup(&draft, &file).is_ok(), is_replaced, "{there}");
        assert_eq!(fs::read(&file).unwrap() != there.as_bytes(), is_replaced);
        assert_eq!(fs::read_dir(&root).unwrap().count(), 1);
    }
}

/// Starts a restore from a pipe, which stalls before the last byte of `file`. What is returned
/// lets it go on, with that byte or without.
fn stall(
    genesis: &Genesis,
    file: &Path,
    data: &Path,
) -> impl FnOnce(bool) -> io::Result<Position> + use<> {
    let (pipe, bytes) = (file.with_extension("pipe"), fs::read(file).unwrap());
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let (genesis, from, to) = (genesis.clone(), pipe.clone(), data.to_owned());
    let restoring = std::thread::spawn(move || restore(&genesis, &from, &to));
    let mut pipe = File::options().write(true).open(pipe).unwrap();
    // It reads past the header only once it has made a place for the rows.
    let (header, rest) = bytes[..bytes.len() - 1].split_at(MAGIC.len() + size_of::<ClusterId>());
    for piece in [header, rest] {
        pipe.write_all(piece).unwrap();
        while rustix::io::ioctl_fionread(&pipe).unwrap() > 0 {
            std::thread::yield_now();
        }
    }
    move |is_whole| {
        pipe.write_all(&bytes[bytes.len() - usize::from(is_whole)..]).unwrap();
        drop(pipe);
        restoring.join().unwrap()
    }
}

#[test]
fn a_restore_that_has_stalled_never_harms_a_later_one() {
    for is_whole in [false, true] {
        let (root, ours) = (tempfile::tempdir().unwrap(), genesis());
        let [file, data, aside] = ["backup", "data", "aside"].map(|name| root.path().join(name));
        save(&file, FORMAT, &ours);
        let go_on = stall(&ours, &file, &data);
        let refusal = restore(&ours, &file, &data).unwrap_err();
        assert_eq!(refusal.kind(), io::ErrorKind::ResourceBusy);

        fs::rename(&data, aside).unwrap();
        restore(&ours, &file, &data).unwrap();
        let first = go_on(is_whole);
        let state = FileState::open(&data.join("state")).unwrap();
        assert_eq!(state.position().unwrap().index, 3);
        assert!(first.is_err());
    }
}
