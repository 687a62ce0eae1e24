//! Numbers, names and enumerations.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use tollgate_protocol::{
    AnswerId, AnswerNo, AssertionNo, AuditStatus, BadPayload, By, Credits, Fingerprint, Fund,
    Interval, LogTime, NodeIndex, PartyKey, PassLock, Reference, Root, Salt, SequenceNo, Side,
    Speed, Status, StepIndex, Window, Work,
};

use super::{BadMessage, Convert, Converted, UNKNOWN_CASE, get};
use crate::proto;

macro_rules! scalars {
    ($($type:ty => $proto:ty: $to:expr, $from:expr;)*) => {$(
        impl Convert<$proto> for $type {
            fn to_proto(&self) -> $proto {
                let to: fn(&Self) -> $proto = $to;
                to(self)
            }

            fn from_proto(proto: $proto) -> Converted<Self> {
                let from: fn($proto) -> Converted<Self> = $from;
                from(proto)
            }
        }
    )*};
}

const BAD_FINGERPRINT: BadMessage = BadMessage("a fingerprint is not 16 bytes long");

fn name(bytes: &[u8]) -> Converted<[u8; 32]> {
    bytes.try_into().map_err(|_| BadMessage("a key, id or root is not 32 bytes long"))
}

scalars! {
    bool => bool: Clone::clone, Ok;
    u32 => u32: Clone::clone, Ok;
    i64 => i64: Clone::clone, Ok;
    u64 => u64: Clone::clone, Ok;
    String => String: Clone::clone, Ok;
    Bytes => Bytes: Clone::clone, Ok;
    u8 => u32: |n| (*n).into(), |n| n.try_into().map_err(|_| BadMessage("a number is over 255"));
    AnswerNo => u64: |n| n.0, |n| Ok(Self(n));
    AssertionNo => u32: |n| n.0, |n| Ok(Self(n));
    Credits => u64: |n| n.0, |n| Ok(Self(n));
    LogTime => u64: |n| n.0, |n| Ok(Self(n));
    SequenceNo => u64: |n| n.0, |n| Ok(Self(n));
    Work => u64: |n| n.0, |n| Ok(Self(n));
    AnswerId => Bytes: |id| Bytes::copy_from_slice(&id.0), |bytes| name(&bytes).map(Self);
    PartyKey => Bytes: |key| Bytes::copy_from_slice(&key.0), |bytes| name(&bytes).map(Self);
    Root => Bytes:
        |root| Bytes::copy_from_slice(root.as_bytes()), |bytes| name(&bytes).map(Self::from);
    Fingerprint => Bytes:
        |fingerprint| Bytes::copy_from_slice(&fingerprint.0),
        |bytes| bytes[..].try_into().map(Self).map_err(|_| BAD_FINGERPRINT);
    Salt => Bytes:
        |salt| Bytes::copy_from_slice(&salt.0),
        |bytes| bytes[..].try_into().map(Self).map_err(|_| BadMessage("a salt is not 16 bytes long"));
    Reference => Bytes:
        |reference| Bytes::copy_from_slice(&reference.0),
        |bytes| bytes[..].try_into().map(Self).map_err(|_| BadMessage("a reference is not 16 bytes long"));
    PassLock => Bytes:
        |lock| Bytes::copy_from_slice(&lock.0),
        |bytes| bytes[..].try_into().map(Self).map_err(|_| BadMessage("a lock is not 16 bytes long"));
    [u8; 64] => Bytes:
        |signature| Bytes::copy_from_slice(signature),
        |bytes| bytes[..].try_into().map_err(|_| BadMessage("a signature is not 64 bytes long"));
    Arc<[u8]> => Bytes: |bytes| Bytes::from_owner(bytes.clone()), |bytes| Ok(bytes[..].into());
    BTreeSet<PartyKey> => Vec<Bytes>:
        |keys| keys.iter().map(Convert::to_proto).collect(),
        |keys| keys.into_iter().map(get).collect();
}

macro_rules! enumerations {
    ($($type:ident { $($case:ident $(($inner:path))? => $proto:ident),* })*) => {$(
        impl Convert<i32> for $type {
            fn to_proto(&self) -> i32 {
                match self {
                    $(Self::$case $(($inner))? => proto::$type::$proto.into()),*
                }
            }

            fn from_proto(number: i32) -> Converted<Self> {
                match proto::$type::try_from(number) {
                    $(Ok(proto::$type::$proto) => Ok(Self::$case $(($inner))?),)*
                    Ok(proto::$type::Unspecified) | Err(_) => Err(UNKNOWN_CASE),
                }
            }
        }
    )*};
}

enumerations! {
    By { Step => Step, Timeout => Timeout, Contradiction => Contradiction, Loss => Loss }
    AuditStatus {
        Undrawn => Undrawn,
        Waiting => Waiting,
        Owed => Owed,
        Challenged => Challenged,
        Passed => Passed,
        Failed => Failed,
        Unaudited => Unaudited
    }
    BadPayload {
        OverLimit => OverLimit,
        WrongPrompt => WrongPrompt,
        OutsideVocabulary => OutsideVocabulary,
        StopRule => StopRule
    }
    Fund { Balance => Balance, Stake => Stake, Cap => Cap }
    Window { Unopened => Unopened, Open => Open, Closed => Closed }
    Side { Server => Server, Challenger => Challenger }
    Status {
        Pending => Pending,
        Final => Final,
        Overturned(By::Step) => OverturnedByStep,
        Overturned(By::Timeout) => OverturnedByTimeout,
        Overturned(By::Contradiction) => OverturnedByContradiction,
        Overturned(By::Loss) => OverturnedByLoss
    }
}

impl Convert<proto::Interval> for Interval {
    fn to_proto(&self) -> proto::Interval {
        let (node, start, end) = match *self {
            Self::Nodes { start, end } => (None, start.0, end.0),
            Self::Steps { node, start, end } => (Some(node.0), start.0, end.0),
        };
        proto::Interval { node, start, end }
    }

    fn from_proto(proto::Interval { node, start, end }: proto::Interval) -> Converted<Self> {
        Ok(match node.map(NodeIndex) {
            None => Self::Nodes { start: NodeIndex(start), end: NodeIndex(end) },
            Some(node) => Self::Steps { node, start: StepIndex(start), end: StepIndex(end) },
        })
    }
}

impl Convert<proto::Fingerprints> for Arc<[Fingerprint]> {
    fn to_proto(&self) -> proto::Fingerprints {
        let fingerprints = Vec::from_iter(self.iter().map(|fingerprint| fingerprint.0));
        proto::Fingerprints { fingerprints: fingerprints.into_flattened().into() }
    }

    fn from_proto(proto::Fingerprints { fingerprints }: proto::Fingerprints) -> Converted<Self> {
        match fingerprints.as_chunks() {
            (fingerprints, []) => Ok(fingerprints.iter().copied().map(Fingerprint).collect()),
            _ => Err(BAD_FINGERPRINT),
        }
    }
}

required!(Interval => Interval);
required!(Arc<[Fingerprint]> => Fingerprints);

impl Convert<u64> for Speed {
    fn to_proto(&self) -> u64 {
        self.floors()
    }

    fn from_proto(floors: u64) -> Converted<Self> {
        let speed = Some(Self::new(floors)).filter(|speed| speed.floors() == floors);
        speed.ok_or(BadMessage("a speed is out of range"))
    }
}
