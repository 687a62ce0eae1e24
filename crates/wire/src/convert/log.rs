//! The signed log.

use borsh::BorshDeserialize;
use tollgate_protocol::encode;

use super::{BadMessage, Convert, Converted};
use crate::proto::{self, log_entries, log_part, log_request, state_rows};
use crate::{LogPart, LogRequest, Record, Row};

impl Convert<proto::LogRequest> for LogRequest {
    fn to_proto(&self) -> proto::LogRequest {
        let kind = match *self {
            Self::Entries { after } => log_request::Kind::EntriesAfter(after),
            Self::Heads { from } => log_request::Kind::HeadsFrom(from),
            Self::Snapshot => log_request::Kind::Snapshot(true),
        };
        proto::LogRequest { kind: Some(kind) }
    }

    fn from_proto(request: proto::LogRequest) -> Converted<Self> {
        Ok(match request.kind.ok_or(BadMessage("a request for the log is of no known kind"))? {
            log_request::Kind::EntriesAfter(after) => Self::Entries { after },
            log_request::Kind::HeadsFrom(from) => Self::Heads { from },
            log_request::Kind::Snapshot(_) => Self::Snapshot,
        })
    }
}

impl Convert<proto::LogPart> for LogPart {
    fn to_proto(&self) -> proto::LogPart {
        let entry = |Record { term, index, commands }| log_entries::Entry { term, index, commands };
        let row = |Row { table, key, value }| state_rows::Row { table: table.into(), key, value };
        let kind = match self {
            Self::Entries(records) => log_part::Kind::Entries(proto::LogEntries {
                entries: records.iter().cloned().map(entry).collect(),
            }),
            Self::Compacted => log_part::Kind::Compacted(true),
            Self::Heads(heads) => log_part::Kind::Heads(encode(heads).into()),
            Self::Snapshot(snapshot) => log_part::Kind::Snapshot(encode(snapshot).into()),
            Self::Start(head) => log_part::Kind::Start(encode(head).into()),
            Self::Rows(rows) => log_part::Kind::Rows(proto::StateRows {
                rows: rows.iter().cloned().map(row).collect(),
            }),
        };
        proto::LogPart { kind: Some(kind) }
    }

    fn from_proto(part: proto::LogPart) -> Converted<Self> {
        let record =
            |log_entries::Entry { term, index, commands }| Record { term, index, commands };
        let row = |state_rows::Row { table, key, value }| {
            let table = table.try_into().map_err(|_| BadMessage("a row is of no known table"))?;
            Ok(Row { table, key, value })
        };
        Ok(match part.kind.ok_or(BadMessage("a part of the log is of no known kind"))? {
            log_part::Kind::Entries(it) => {
                Self::Entries(it.entries.into_iter().map(record).collect())
            }
            log_part::Kind::Compacted(_) => Self::Compacted,
            log_part::Kind::Heads(heads) => Self::Heads(decode(&heads)?),
            log_part::Kind::Snapshot(snapshot) => Self::Snapshot(decode(&snapshot)?),
            log_part::Kind::Start(head) => Self::Start(decode(&head)?),
            log_part::Kind::Rows(it) => {
                Self::Rows(it.rows.into_iter().map(row).collect::<Converted<_>>()?)
            }
        })
    }
}

fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Converted<T> {
    borsh::from_slice(bytes).map_err(|_| BadMessage("a head or a snapshot is garbled"))
}
