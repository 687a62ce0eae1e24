//! What a server sends a buyer.

use borsh::BorshDeserialize;
use tollgate_protocol::{Decline, Delivery, encode};

use super::{BadMessage, Convert, Converted, UNKNOWN_CASE, get};
use crate::proto::{self, Nothing, decline, delivery};

fn signed<T: BorshDeserialize>(bytes: &[u8]) -> Converted<T> {
    borsh::from_slice(bytes).map_err(|_| BadMessage("an excerpt or a receipt does not decode"))
}

impl Convert<proto::Delivery> for Delivery {
    fn to_proto(&self) -> proto::Delivery {
        let kind = match self {
            Self::Excerpt(excerpt) => delivery::Kind::Excerpt(encode(excerpt).into()),
            Self::Receipt(receipt) => delivery::Kind::Receipt(encode(receipt).into()),
            Self::Logprobs(lists) => delivery::Kind::Logprobs(encode(lists).into()),
            Self::Declined(decline) => delivery::Kind::Declined(decline.to_proto()),
        };
        proto::Delivery { kind: Some(kind) }
    }

    fn from_proto(delivery: proto::Delivery) -> Converted<Self> {
        match delivery.kind.ok_or(UNKNOWN_CASE)? {
            delivery::Kind::Excerpt(bytes) => signed(&bytes).map(Self::Excerpt),
            delivery::Kind::Receipt(bytes) => signed(&bytes).map(Self::Receipt),
            delivery::Kind::Logprobs(bytes) => (borsh::from_slice(&bytes).map(Self::Logprobs))
                .map_err(|_| BadMessage("log-probabilities are not in Borsh")),
            delivery::Kind::Declined(decline) => get(decline).map(Self::Declined),
        }
    }
}

impl Convert<proto::Decline> for Decline {
    fn to_proto(&self) -> proto::Decline {
        use decline::Kind;
        let kind = match self {
            Self::Refused(refusal) => Kind::Refused(refusal.to_proto()),
            Self::NotOffered => Kind::NotOffered(Nothing {}),
            Self::WrongTariff { tariff } => Kind::WrongTariff(tariff.to_proto()),
            Self::Expiring { needed_ms } => Kind::Expiring(*needed_ms),
            Self::Unfunded { needed, available } => {
                Kind::Unfunded(proto::Shortfall { needed: needed.0, available: available.0 })
            }
            Self::Capped { retry_after_ms } => Kind::Capped(*retry_after_ms),
            Self::Busy { retry_after_ms } => Kind::Busy(*retry_after_ms),
        };
        proto::Decline { kind: Some(kind) }
    }

    fn from_proto(decline: proto::Decline) -> Converted<Self> {
        use decline::Kind;
        Ok(match decline.kind.ok_or(UNKNOWN_CASE)? {
            Kind::Refused(refusal) => Self::Refused(get(refusal)?),
            Kind::NotOffered(_) => Self::NotOffered,
            Kind::WrongTariff(tariff) => Self::WrongTariff { tariff: get(tariff)? },
            Kind::Expiring(needed_ms) => Self::Expiring { needed_ms },
            Kind::Unfunded(proto::Shortfall { needed, available }) => {
                Self::Unfunded { needed: get(needed)?, available: get(available)? }
            }
            Kind::Capped(retry_after_ms) => Self::Capped { retry_after_ms },
            Kind::Busy(retry_after_ms) => Self::Busy { retry_after_ms },
        })
    }
}
