//! The log and the state as strangers get them: with each piece of [sealed](tollgate_protocol::Sealed) evidence
//! replaced by its seal. The hash chain covers this form.

use std::borrow::Cow;
use std::ops::Range;

use borsh::BorshSerialize;
use bytes::Bytes;
use tollgate_protocol::{Head, LoggedBatch, PROOFS_TABLE, Root, Seal, Transaction};
use tollgate_rules::{Entry, FORMAT};
use tollgate_wire::Record;

use super::Command;
use crate::host::Row;

/// An entry's `commands` without their evidence. It is the same for both forms of an entry. Bytes that are no
/// command stay as they are.
pub fn withhold_commands(commands: &[u8]) -> Cow<'_, [u8]> {
    let mut public = PublicForm::of(commands);
    for (span, command) in Command::spans_in(commands) {
        command.iter().for_each(|command| public.withhold(span.clone(), command));
    }
    public.finish()
}

/// Makes the same out of commands that are being decoded anyway.
pub(super) struct PublicForm<'a> {
    commands: &'a [u8],
    /// The public form of the first `copied` bytes.
    public: Vec<u8>,
    copied: usize,
}

impl<'a> PublicForm<'a> {
    pub fn of(commands: &'a [u8]) -> Self {
        Self { commands, public: Vec::new(), copied: 0 }
    }

    /// Takes the next command, which was decoded from `span`.
    pub fn withhold(&mut self, span: Range<usize>, command: &Command) {
        if let Command::Rules(Entry::Transactions { batch, skipped }) = command
            && let Cow::Owned(body) = batch.body.withheld()
        {
            self.public.reserve(self.commands.len().saturating_sub(self.public.len()));
            self.public.extend(&self.commands[self.copied..span.start]);
            let batch = LoggedBatch { body, ..*batch };
            let command = Command::Rules(Entry::Transactions { batch, skipped: skipped.clone() });
            command.serialize(&mut self.public).expect("writing to memory cannot fail");
            self.copied = span.end;
        }
    }

    pub fn finish(mut self) -> Cow<'a, [u8]> {
        if self.copied == 0 {
            return self.commands.into();
        }
        self.public.extend(&self.commands[self.copied..]);
        self.public.into()
    }
}

/// The same for each of `records`. None if they have no evidence.
pub fn withhold_records(records: &[Record]) -> Option<Vec<Record>> {
    let mut public = None;
    for (place, record) in records.iter().enumerate() {
        if let Cow::Owned(commands) = withhold_commands(&record.commands) {
            public.get_or_insert_with(|| records.to_vec())[place].commands = commands.into();
        }
    }
    public
}

/// Replaces each step proof among `rows` by its seal.
pub fn withhold_rows(rows: &mut [Row]) {
    for row in rows.iter_mut().filter(|row| row.table == PROOFS_TABLE) {
        row.value = Bytes::copy_from_slice(&Seal::of_stored(&row.value).0);
    }
}

/// The hash of the log that is `log` and then `record`, in either form.
pub fn link_record(log: Root, record: &Record) -> Root {
    Head::link(FORMAT, log, record.term, record.index, &withhold_commands(&record.commands))
}

/// Whether an entry's `commands` lack evidence that the rules act on.
pub fn lacks_evidence(commands: &[u8]) -> bool {
    Command::all_in(commands).flatten().any(|command| {
        let Command::Rules(Entry::Transactions { batch, skipped }) = command else { return false };
        batch.body.without(&skipped).flatten().any(Transaction::is_withheld)
    })
}
