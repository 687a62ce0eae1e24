//! The feed and the heartbeat.

use std::sync::Arc;

use tollgate_protocol::{AssertionView, ClaimSummary, Event, Sampling, Task, Topics, Transcript};

use super::{BadMessage, Convert, Converted, UNKNOWN_CASE, get};
use crate::proto::event::Kind;
use crate::{Heartbeat, History, Position, proto};

messages! {
    Topics => Topics { claims, games, challengers, settlements, overturnings, refunds, audits, auditors, servers, late_servers, resting }
    Transcript => Transcript {
        answer, id, server, model, task, prompt, output, root, pass_lock, window_closes_at
    }
    ClaimSummary => ClaimSummary {
        answer, id, server, model, lengths, start_root, output_root, root, pass_lock, window_closes_at
    }
    Task => Task { prompt_len, steering_len, prompt_root, sampling, stop, max_tokens, salt }
    AssertionView => Assertion { no, parent, segment, side, interval, dissection }
    History => History { applied, before_term, before_epoch }
    Position => LogPosition { term, index }
    Sampling => Sampling { temperature_q16, top_p_q16, seed }
}

/// Relocations only ride on a heartbeat. The two ends of the service put them on and take them off.
impl Convert<proto::Pulse> for Heartbeat {
    fn to_proto(&self) -> proto::Pulse {
        let Self { term, leader, now, lag_ms, history } = *self;
        let history = history.to_proto();
        proto::Pulse {
            term,
            leader,
            now: now.to_proto(),
            lag_ms,
            history,
            rules_version: tollgate_protocol::RULES_VERSION,
            relocations: vec![],
        }
    }

    fn from_proto(heartbeat: proto::Pulse) -> Converted<Self> {
        let proto::Pulse { term, leader, now, lag_ms, history, .. } = heartbeat;
        Ok(Self { term, leader, now: get(now)?, lag_ms, history: get(history)? })
    }
}

macro_rules! events {
    ($($case:ident { $($field:ident),* })*) => {
        impl Convert<proto::Event> for Event {
            fn to_proto(&self) -> proto::Event {
                let kind = match self {
                    Self::Claimed(claim) => Kind::Claimed(ClaimSummary::to_proto(claim)),
                    $(Self::$case { $($field),* } => {
                        Kind::$case(proto::$case { $($field: $field.to_proto()),* })
                    })*
                };
                proto::Event { kind: Some(kind) }
            }

            fn from_proto(event: proto::Event) -> Converted<Self> {
                Ok(match event.kind.ok_or(UNKNOWN_CASE)? {
                    Kind::Claimed(claim) => Self::Claimed(Arc::new(get(claim)?)),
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
