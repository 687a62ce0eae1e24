//! Reads the log of a stopped replica or mirror.

use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use raft_log::{Config, RaftLog, codeq};
use tollgate_judge_state::Position;
use tollgate_judge_state::host::{LogDisk, LogEntry};
use tollgate_judge_state::store::FileLog;

/// The data directory's format since which the log has been stored as it is now.
const PRESENT_FORMAT: u32 = 5;

/// A log in any release's format.
pub struct OldLog {
    /// The last entry that has been purged.
    pub purged: Position,
    /// The last entry, purged or not.
    pub last: Position,
    /// Only a replica's has a vote.
    pub has_vote: bool,
    /// That of its data directory.
    pub format: u32,
    files: Files,
}

enum Files {
    Format2(Box<RaftLog<Format2>>),
    Present(Box<FileLog>),
}

impl OldLog {
    /// The log in `data`, a directory in this `format`.
    pub fn open(data: &Path, format: u32) -> anyhow::Result<Self> {
        Self::open_folder(&data.join("log"), format).context(
            "cannot read its log; if the disk is damaged, empty the directory, but keep a copy",
        )
    }

    fn open_folder(folder: &Path, format: u32) -> io::Result<Self> {
        if format >= PRESENT_FORMAT {
            let log = FileLog::open(folder)?;
            let state = log.state();
            let files = Files::Present(log.into());
            let has_vote = state.vote.is_some();
            return Ok(Self { purged: state.purged, last: state.last, has_vote, format, files });
        }
        std::fs::create_dir_all(folder)?;
        let log = RaftLog::<Format2>::open(Arc::new(Config::new(folder.display())))?;
        let state = log.log_state();
        Ok(Self {
            purged: state.purged().map(|it| it.0).unwrap_or_default(),
            last: state.last().map(|it| it.0).unwrap_or_default(),
            has_vote: state.vote().is_some(),
            format,
            files: Files::Format2(log.into()),
        })
    }

    /// The entry at `index`, which must be after the purged ones and no later than the last.
    pub fn entry(&self, index: u64) -> anyhow::Result<LogEntry> {
        let entry = match &self.files {
            Files::Present(log) => log.read(index..index + 1, usize::MAX)?.pop(),
            Files::Format2(log) => {
                let entry = log.read(index, index + 1).next().transpose()?;
                entry.map(|(Place(position), Commands(commands))| LogEntry { position, commands })
            }
        };
        entry.with_context(|| format!("its log lacks entry {index}"))
    }
}

/// A frozen copy of the log's records in formats 1 and 2. Nothing is ever appended in it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Format2;

impl raft_log::Types for Format2 {
    type LogId = Place;
    type LogPayload = Commands;
    type Vote = Opaque<17>;
    type Callback = std::sync::mpsc::SyncSender<io::Result<()>>;
    type UserData = Opaque<0>;

    fn log_index(place: &Place) -> u64 {
        place.0.index
    }

    fn payload_size(commands: &Commands) -> u64 {
        commands.0.len() as u64
    }
}

/// So many bytes whose meaning is not needed. All are equal, so any vote may follow any other.
#[derive(Clone, Debug)]
struct Opaque<const N: usize>([u8; N]);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Place(Position);

#[derive(Clone, Debug)]
struct Commands(Bytes);

impl<const N: usize> PartialEq for Opaque<N> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl<const N: usize> Eq for Opaque<N> {}

impl<const N: usize> PartialOrd for Opaque<N> {
    fn partial_cmp(&self, _: &Self) -> Option<std::cmp::Ordering> {
        Some(std::cmp::Ordering::Equal)
    }
}

impl<const N: usize> codeq::Decode for Opaque<N> {
    fn decode<R: Read>(mut reader: R) -> io::Result<Self> {
        let mut bytes = [0; N];
        reader.read_exact(&mut bytes).map(|()| Self(bytes))
    }
}

impl<const N: usize> codeq::Encode for Opaque<N> {
    fn encode<W: Write>(&self, mut writer: W) -> io::Result<usize> {
        writer.write_all(&self.0).map(|()| N)
    }
}

impl codeq::Decode for Place {
    fn decode<R: Read>(reader: R) -> io::Result<Self> {
        borsh::from_slice(&Opaque::<16>::decode(reader)?.0).map(Self)
    }
}

impl codeq::Encode for Place {
    fn encode<W: Write>(&self, writer: W) -> io::Result<usize> {
        borsh::to_writer(writer, &self.0).map(|()| 16)
    }
}

impl codeq::Decode for Commands {
    fn decode<R: Read>(mut reader: R) -> io::Result<Self> {
        let length = u32::from_le_bytes(Opaque::decode(&mut reader)?.0);
        let mut commands = vec![];
        match reader.take(length.into()).read_to_end(&mut commands)? == length as usize {
            true => Ok(Self(commands.into())),
            false => Err(io::ErrorKind::UnexpectedEof.into()),
        }
    }
}

impl codeq::Encode for Commands {
    fn encode<W: Write>(&self, writer: W) -> io::Result<usize> {
        borsh::to_writer(writer, &self.0[..]).map(|()| size_of::<u32>() + self.0.len())
    }
}
