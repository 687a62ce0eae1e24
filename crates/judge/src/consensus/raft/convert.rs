//! Between `openraft`'s types, the disks' and the peers'.

use std::collections::BTreeSet;
use std::io;

use openraft::Membership;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest,
    VoteRequest, VoteResponse,
};
use openraft::type_config::alias::StoredMembershipOf;
use openraft::type_config::alias::{EntryOf, LogIdOf, VoteOf};
use openraft::{Entry, EntryPayload};

use super::types::{Commands, Types};
use crate::Position;
use crate::host::{LogEntry, Vote};
use crate::payloads::Held;
use crate::proto::{self, appended};

/// What the founding entry says.
pub(crate) fn members() -> StoredMembershipOf<Types> {
    let voters = BTreeSet::from_iter(0..tollgate_wire::REPLICAS as u64);
    StoredMembershipOf::<Types>::new(
        Some(log_id(Position::default())),
        Membership::new_with_defaults(vec![voters], []),
    )
}

pub fn log_id(position: Position) -> LogIdOf<Types> {
    LogIdOf::<Types>::new_term_index(position.term, position.index)
}

pub fn position(id: LogIdOf<Types>) -> Position {
    Position { term: id.leader_id.term, index: id.index }
}

pub fn vote(vote: Vote) -> VoteOf<Types> {
    VoteOf::<Types> { committed: vote.elected, ..VoteOf::<Types>::new(vote.term, vote.replica) }
}

pub fn stored_vote(vote: &VoteOf<Types>) -> Vote {
    Vote { term: vote.leader_id.term, replica: vote.leader_id.voted_for, elected: vote.committed }
}

pub fn entry(entry: LogEntry) -> EntryOf<Types> {
    Entry {
        log_id: log_id(entry.position),
        payload: EntryPayload::Normal(Commands::new(entry.commands)),
    }
}

/// Gives `entry` these `payloads`, and returns those that it had.
pub fn swap_payloads(entry: &mut EntryOf<Types>, payloads: Held) -> Held {
    match &mut entry.payload {
        EntryPayload::Normal(commands) => std::mem::replace(&mut commands.payloads, payloads),
        EntryPayload::Blank | EntryPayload::Membership(_) => Held::default(),
    }
}

/// A new leader's blank entry becomes one with no commands.
pub fn stored_entry(entry: EntryOf<Types>) -> LogEntry {
    let commands = match entry.payload {
        EntryPayload::Normal(commands) => commands.bytes,
        EntryPayload::Blank => Default::default(),
        EntryPayload::Membership(_) => unreachable!("the members never change"),
    };
    LogEntry { position: position(entry.log_id), commands }
}

/// One of `openraft`'s types that travels between replicas.
pub trait Wire: Sized {
    type Message;

    fn encode(self) -> Self::Message;

    fn decode(message: Self::Message) -> io::Result<Self>;

    fn required(message: Option<Self::Message>) -> io::Result<Self> {
        Self::decode(message.ok_or_else(incomplete)?)
    }

    fn optional(message: Option<Self::Message>) -> io::Result<Option<Self>> {
        message.map(Self::decode).transpose()
    }
}

fn incomplete() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a peer's message lacks a field")
}

impl Wire for LogIdOf<Types> {
    type Message = proto::Position;

    fn encode(self) -> proto::Position {
        proto::Position { term: self.leader_id.term, index: self.index }
    }

    fn decode(message: proto::Position) -> io::Result<Self> {
        Ok(Self::new_term_index(message.term, message.index))
    }
}

impl Wire for VoteOf<Types> {
    type Message = proto::Vote;

    fn encode(self) -> proto::Vote {
        let Vote { term, replica, elected } = stored_vote(&self);
        proto::Vote { term, replica, elected }
    }

    fn decode(proto::Vote { term, replica, elected }: proto::Vote) -> io::Result<Self> {
        Ok(vote(Vote { term, replica, elected }))
    }
}

impl Wire for EntryOf<Types> {
    type Message = proto::Entry;

    fn encode(self) -> proto::Entry {
        let position = Some(self.log_id.encode());
        proto::Entry { position, commands: stored_entry(self).commands }
    }

    /// The commands are copied, or each would keep a whole receive buffer alive in the log's cache.
    fn decode(message: proto::Entry) -> io::Result<Self> {
        let position = position(Wire::required(message.position)?);
        Ok(entry(LogEntry { position, commands: message.commands.to_vec().into() }))
    }
}

impl Wire for AppendEntriesRequest<Types> {
    type Message = proto::Append;

    fn encode(self) -> proto::Append {
        proto::Append {
            vote: Some(self.vote.encode()),
            previous: self.prev_log_id.map(Wire::encode),
            entries: self.entries.into_iter().map(Wire::encode).collect(),
            committed: self.leader_commit.map(Wire::encode),
        }
    }

    fn decode(message: proto::Append) -> io::Result<Self> {
        Ok(Self {
            vote: Wire::required(message.vote)?,
            prev_log_id: Wire::optional(message.previous)?,
            entries: message.entries.into_iter().map(Wire::decode).collect::<io::Result<_>>()?,
            leader_commit: Wire::optional(message.committed)?,
        })
    }
}

impl Wire for AppendResult<Types> {
    type Message = proto::Appended;

    fn encode(self) -> proto::Appended {
        let result = match self {
            Ok(last) => {
                appended::Result::Durable(appended::Durable { last: last.map(Wire::encode) })
            }
            Err(AppendError::HigherVote(vote)) => appended::Result::HigherVote(vote.encode()),
            Err(AppendError::Conflict { log_id, hint }) => {
                let hint =
                    hint.into_iter().flat_map(|hint| hint.log_ids).map(Wire::encode).collect();
                appended::Result::Conflict(appended::Conflict {
                    expected: Some(log_id.encode()),
                    hint,
                })
            }
        };
        proto::Appended { result: Some(result) }
    }

    fn decode(message: proto::Appended) -> io::Result<Self> {
        Ok(match message.result.ok_or_else(incomplete)? {
            appended::Result::Durable(durable) => Ok(Wire::optional(durable.last)?),
            appended::Result::HigherVote(vote) => Err(AppendError::HigherVote(Wire::decode(vote)?)),
            appended::Result::Conflict(conflict) => {
                let hint =
                    conflict.hint.into_iter().map(Wire::decode).collect::<io::Result<_>>()?;
                let log_id = Wire::required(conflict.expected)?;
                Err(AppendError::Conflict { log_id, hint: Some(ConflictHint::new(hint)) })
            }
        })
    }
}

impl Wire for VoteRequest<Types> {
    type Message = proto::Campaign;

    fn encode(self) -> proto::Campaign {
        let (vote, last) = (Some(self.vote.encode()), self.last_log_id.map(Wire::encode));
        let predecessor = self.leadership_transfer_from.map(Wire::encode);
        proto::Campaign { vote, last, binding: true, predecessor }
    }

    fn decode(message: proto::Campaign) -> io::Result<Self> {
        let request = Self::new(Wire::required(message.vote)?, Wire::optional(message.last)?);
        Ok(Self { leadership_transfer_from: Wire::optional(message.predecessor)?, ..request })
    }
}

impl Wire for TransferLeaderRequest<Types> {
    type Message = proto::Succession;

    fn encode(self) -> proto::Succession {
        let (vote, last) = (Some(self.from_leader().encode()), self.last_log_id().copied());
        proto::Succession { vote, heir: *self.to_node_id(), last: last.map(Wire::encode) }
    }

    fn decode(message: proto::Succession) -> io::Result<Self> {
        Ok(Self::new(Wire::required(message.vote)?, message.heir, Wire::optional(message.last)?))
    }
}

impl Wire for VoteResponse<Types> {
    type Message = proto::Ballot;

    fn encode(self) -> proto::Ballot {
        let (vote, last) = (Some(self.vote.encode()), self.last_log_id.map(Wire::encode));
        proto::Ballot { vote, last, granted: self.vote_granted }
    }

    fn decode(message: proto::Ballot) -> io::Result<Self> {
        let vote: VoteOf<Types> = Wire::required(message.vote)?;
        Ok(Self::new(vote, Wire::optional(message.last)?, message.granted))
    }
}
