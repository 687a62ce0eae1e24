//! The feed and the heartbeat.

use std::mem::replace;
use std::sync::Arc;

use tollgate_protocol::{
    AnswerNo, AssertionView, ClaimNote, ClaimSummary, Event, LogTime, Prefix, Sampling, Task,
    Topics,
};

use super::{BadMessage, Convert, Converted, UNKNOWN_CASE, get};
use crate::proto::event::Kind;
use crate::{Cursor, EventBatch, Heartbeat, History, Position, proto};

messages! {
    Topics => Topics { claims, claim_notes, games, challengers, settlements, overturnings, refunds, audits, auditors, servers, late_servers, resting }
    ClaimSummary => ClaimSummary {
        answer, id, server, model, lengths, start_root, output_root, root, pass_lock, window_closes_at
    }
    Task => Task { prompt_len, steering_len, prompt_root, sampling, stop, max_tokens, salt }
    AssertionView => Assertion { no, parent, segment, side, interval, dissection }
    History => History { applied, before_term, before_epoch }
    Position => LogPosition { term, index }
    Sampling => Sampling { temperature_q16, top_p_q16, seed }
}

/// A note states only how its number, time and model differ from those of the note before it.
impl Convert<proto::ClaimNotes> for Vec<ClaimNote> {
    fn to_proto(&self) -> proto::ClaimNotes {
        let (mut next, mut time, mut model) = (0, 0, None);
        let write = |note: &ClaimNote| proto::ClaimNote {
            skipped: note.answer.0.wrapping_sub(replace(&mut next, note.answer.0.wrapping_add(1))),
            later_ms: note
                .window_closes_at
                .0
                .wrapping_sub(replace(&mut time, note.window_closes_at.0)),
            model: (model.replace(note.model) != Some(note.model)).then_some(note.model.0),
            id: note.id.0,
            server: note.server.0,
            tokens: note.tokens,
            root: note.root,
            digest: note.digest.0,
        };
        proto::ClaimNotes { notes: self.iter().map(write).collect() }
    }

    fn from_proto(message: proto::ClaimNotes) -> Converted<Self> {
        let mut last = ClaimNote { answer: AnswerNo(u64::MAX), ..ClaimNote::default() };
        let read = |note: proto::ClaimNote| {
            last = ClaimNote {
                answer: AnswerNo(last.answer.0.wrapping_add(1).wrapping_add(note.skipped)),
                window_closes_at: LogTime(last.window_closes_at.0.wrapping_add(note.later_ms)),
                model: note.model.map_or(last.model, Prefix),
                id: Prefix(note.id),
                server: Prefix(note.server),
                tokens: note.tokens,
                root: note.root,
                digest: Prefix(note.digest),
            };
            last
        };
        Ok(message.notes.into_iter().map(read).collect())
    }
}

required!(Vec<ClaimNote> => ClaimNotes);

impl Convert<proto::Bulletin> for EventBatch {
    fn to_proto(&self) -> proto::Bulletin {
        let Self { cursor: Cursor { index, seal }, now, gap, ref events } = *self;
        proto::Bulletin { cursor: index, seal, now: now.0, gap, events: events.to_proto() }
    }

    fn from_proto(bulletin: proto::Bulletin) -> Converted<Self> {
        let proto::Bulletin { cursor: index, seal, now, gap, events } = bulletin;
        Ok(Self { cursor: Cursor { index, seal }, now: LogTime(now), gap, events: get(events)? })
    }
}

/// Relocations only ride on a heartbeat. The two ends of the service put them on and take them off.
impl Convert<proto::Pulse> for Heartbeat {
    fn to_proto(&self) -> proto::Pulse {
        let Self { term, leader, now, lag_ms, history, pause } = *self;
        let history = history.to_proto();
        proto::Pulse {
            term,
            leader,
            now: now.to_proto(),
            lag_ms,
            history,
            pause: pause.map(|name| name.to_string()),
            rules_version: tollgate_protocol::RULES_VERSION,
            relocations: vec![],
        }
    }

    fn from_proto(heartbeat: proto::Pulse) -> Converted<Self> {
        let proto::Pulse { term, leader, now, lag_ms, history, pause, .. } = heartbeat;
        let pause = pause.and_then(|name| name.parse().ok());
        Ok(Self { term, leader, now: get(now)?, lag_ms, history: get(history)?, pause })
    }
}

macro_rules! events {
    ($($case:ident { $($field:ident),* })*) => {
        impl Convert<proto::Event> for Event {
            fn to_proto(&self) -> proto::Event {
                let kind = match self {
                    Self::Claimed(claim) => Kind::Claimed(ClaimSummary::to_proto(claim)),
                    Self::Noted(notes) => Kind::Noted(notes.to_vec().to_proto()),
                    $(Self::$case { $($field),* } => {
                        Kind::$case(proto::$case { $($field: $field.to_proto()),* })
                    })*
                };
                proto::Event { kind: Some(kind) }
            }

            fn from_proto(event: proto::Event) -> Converted<Self> {
                Ok(match event.kind.ok_or(UNKNOWN_CASE)? {
                    Kind::Claimed(claim) => Self::Claimed(Arc::new(get(claim)?)),
                    Kind::Noted(notes) => Self::Noted(Vec::from_proto(notes)?.into()),
                    $(Kind::$case(event) => Self::$case { $($field: get(event.$field)?),* },)*
                })
            }
        }
    };
}

events! {
    Asserted { answer, server, assertion }
    Demanded { answer, server, party, side, is_standbys, assertion, deadline, sequence }
    ServerLate { answer, server, contest }
    Called { answer }
    Refunded { answer, id, challenger }
    Dismissed { answer, server, party, side, serial, by }
    Audit { answer, id, audit }
    Cleared { answer, server }
    Settled { answer, id, server, status }
}
