//! Entries that are not yet known to be the judge's.
//!
//! They are kept out of the log, since cutting that frees nothing, and a liar can try again and again.
//! A stretch between neighbouring heads waits in memory. A longer one waits in a file of its own.

use std::io::{self, Write};
use std::mem::take;

use borsh::BorshDeserialize;
use tollgate_judge_state::state::link_record;
use tollgate_protocol::{Head, Root, encode};
use tollgate_wire::Record;

use crate::folder::Draft;
use crate::log::Signatures;
use crate::parts::{Parts, STRETCH_FILE};

/// How much waits in memory before it goes to the file, or the log is flushed.
const PIECE_BYTES: usize = 8 << 20;

/// The entries that a source has sent after the `tip`.
pub struct Stretch<'a> {
    parts: &'a Parts,
    tip: &'a Head,
    /// The latest, each as its term and its commands. A copy keeps no larger message alive.
    piece: Vec<u8>,
    aside: Option<Aside>,
}

/// The earlier pieces.
struct Aside {
    draft: Box<dyn Draft>,
    pieces: usize,
    room_bytes: u64,
}

impl<'a> Stretch<'a> {
    pub fn after(parts: &'a Parts, tip: &'a Head) -> Self {
        Self { parts, tip, piece: vec![], aside: None }
    }

    /// Says whether there was room for it.
    pub async fn push(&mut self, record: &Record) -> io::Result<bool> {
        self.piece.extend(encode(&(record.term, &record.commands[..])));
        if self.piece.len() < PIECE_BYTES {
            return Ok(true);
        }
        let (aside, piece, folder) =
            (self.aside.take(), take(&mut self.piece), self.parts.folder.clone());
        let write = move || {
            let mut aside = match aside {
                Some(aside) => aside,
                // The other half is for the log.
                None => Aside {
                    room_bytes: folder.free_bytes()? / 2,
                    draft: folder.create(STRETCH_FILE)?,
                    pieces: 0,
                },
            };
            let Some(left) = aside.room_bytes.checked_sub(piece.len() as u64) else {
                return Ok((aside, false));
            };
            aside.draft.write_all(&encode(&piece))?;
            Ok((Aside { pieces: aside.pieces + 1, room_bytes: left, ..aside }, true))
        };
        let (aside, had_room) = self.parts.on_disk(write).await?;
        self.aside = Some(aside);
        Ok(had_room)
    }

    /// Appends them to the log, now that they are known to end in `target`.
    pub async fn keep(mut self, target: &Signatures) -> io::Result<()> {
        let mut end = (self.tip.index, self.tip.log);
        if let Some(Aside { draft, pieces, .. }) = self.aside.take() {
            let folder = self.parts.folder.clone();
            let reopen = move || {
                draft.commit()?;
                let file = folder.open(STRETCH_FILE)?.ok_or(io::ErrorKind::NotFound)?;
                folder.remove(STRETCH_FILE).map(|()| file)
            };
            let mut file = self.parts.on_disk(reopen).await?;
            for _ in 0..pieces {
                let read = move || Ok((Vec::<u8>::deserialize_reader(&mut file)?, file));
                let piece;
                (piece, file) = self.parts.on_disk(read).await?;
                self.append(&piece, &mut end, target)?;
                self.parts.host.log.sync().await?;
            }
        }
        self.append(&self.piece, &mut end, target)
    }

    /// The entries are hashed again, since the file has no checksums.
    fn append(
        &self,
        mut piece: &[u8],
        (index, log): &mut (u64, Root),
        target: &Signatures,
    ) -> io::Result<()> {
        while !piece.is_empty() {
            let (term, commands) = <(u64, Vec<u8>)>::deserialize(&mut piece)?;
            *index += 1;
            let record = Record { term, index: *index, commands: commands.into() };
            *log = link_record(*log, &record);
            let is_last = *index == target[0].body.index;
            if is_last && *log != target[0].body.log {
                return Err(crate::base::damaged(STRETCH_FILE));
            }
            self.parts.log.append(&record, if is_last { target } else { &[] })?;
        }
        Ok(())
    }

    pub async fn discard(self) -> io::Result<()> {
        let Some(aside) = self.aside else { return Ok(()) };
        let folder = self.parts.folder.clone();
        let remove = move || {
            drop(aside);
            folder.remove(STRETCH_FILE)
        };
        self.parts.on_disk(remove).await
    }
}
