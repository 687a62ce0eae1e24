//! What a server sends a buyer.

use borsh::BorshDeserialize;
use tollgate_protocol::{BusyCause, Decline, Delivery, Lack, encode};

use super::{BadMessage, Convert, Converted, UNKNOWN_CASE, get};
use crate::proto::{self, Nothing, decline, delivery};

/// A cause that is not here, as from a server of another release, is [`BusyCause::Other`].
const BUSY_CAUSES: [(BusyCause, proto::BusyCause); 5] = [
    (BusyCause::Sales, proto::BusyCause::Sales),
    (BusyCause::Defence, proto::BusyCause::Defence),
    (BusyCause::Stake, proto::BusyCause::Stake),
    (BusyCause::Speed, proto::BusyCause::Speed),
    (BusyCause::Judge, proto::BusyCause::Judge),
];

/// A buyer that does not know `too_large` takes the server to be busy for so long.
const TOO_LARGE_MS: u32 = 60_000;

fn signed<T: BorshDeserialize>(bytes: &[u8]) -> Converted<T> {
    borsh::from_slice(bytes)
        .map_err(|_| BadMessage("an order, an excerpt or a receipt does not decode"))
}

impl Convert<proto::Delivery> for Delivery {
    fn to_proto(&self) -> proto::Delivery {
        let kind = match self {
            Self::Joined(order) => delivery::Kind::Joined(encode(order).into()),
            Self::Excerpt(excerpt) => delivery::Kind::Excerpt(encode(excerpt).into()),
            Self::Receipt(receipt) => delivery::Kind::Receipt(encode(receipt).into()),
            Self::Logprobs(lists) => delivery::Kind::Logprobs(encode(lists).into()),
            Self::Cached(prefix) => delivery::Kind::Cached(encode(prefix).into()),
            Self::Declined(decline) => delivery::Kind::Declined(decline.to_proto()),
        };
        proto::Delivery { kind: Some(kind) }
    }

    fn from_proto(delivery: proto::Delivery) -> Converted<Self> {
        match delivery.kind.ok_or(UNKNOWN_CASE)? {
            delivery::Kind::Joined(bytes) => signed(&bytes).map(Self::Joined),
            delivery::Kind::Excerpt(bytes) => signed(&bytes).map(Self::Excerpt),
            delivery::Kind::Receipt(bytes) => signed(&bytes).map(Self::Receipt),
            delivery::Kind::Logprobs(bytes) => (borsh::from_slice(&bytes).map(Self::Logprobs))
                .map_err(|_| BadMessage("log-probabilities are not in Borsh")),
            delivery::Kind::Cached(bytes) => (borsh::from_slice(&bytes).map(Self::Cached))
                .map_err(|_| BadMessage("a cached prefix is not in Borsh")),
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
            Self::Busy { retry_after_ms, .. } => Kind::Busy(*retry_after_ms),
            Self::TooLarge(_) => Kind::Busy(TOO_LARGE_MS),
        };
        let own = match *self {
            Self::Busy { cause, .. } => cause,
            Self::TooLarge(Lack::Stake) => BusyCause::Stake,
            Self::TooLarge(Lack::Speed) => BusyCause::Speed,
            _ => BusyCause::Other,
        };
        let is_cause = |&(cause, _): &(_, _)| own == cause;
        let busy_cause = BUSY_CAUSES.into_iter().find(is_cause).map_or(0, |(_, it)| it.into());
        proto::Decline {
            kind: Some(kind),
            busy_cause,
            too_large: matches!(self, Self::TooLarge(_)),
        }
    }

    fn from_proto(decline: proto::Decline) -> Converted<Self> {
        use decline::Kind;
        let cause = BUSY_CAUSES.into_iter().find(|(_, it)| *it == decline.busy_cause());
        let cause = cause.map_or(BusyCause::Other, |(cause, _)| cause);
        Ok(match decline.kind.ok_or(UNKNOWN_CASE)? {
            Kind::Refused(refusal) => Self::Refused(get(refusal)?),
            Kind::NotOffered(_) => Self::NotOffered,
            Kind::WrongTariff(tariff) => Self::WrongTariff { tariff: get(tariff)? },
            Kind::Expiring(needed_ms) => Self::Expiring { needed_ms },
            Kind::Unfunded(proto::Shortfall { needed, available }) => {
                Self::Unfunded { needed: get(needed)?, available: get(available)? }
            }
            Kind::Capped(retry_after_ms) => Self::Capped { retry_after_ms },
            Kind::Busy(retry_after_ms) => match cause {
                BusyCause::Stake if decline.too_large => Self::TooLarge(Lack::Stake),
                BusyCause::Speed if decline.too_large => Self::TooLarge(Lack::Speed),
                _ => Self::Busy { cause, retry_after_ms },
            },
        })
    }
}

#[test]
fn a_busy_servers_cause_crosses_the_wire() {
    for cause in BUSY_CAUSES.map(|(cause, _)| cause).into_iter().chain([BusyCause::Other]) {
        let decline = Decline::busy(cause, 7);
        assert_eq!(Decline::from_proto(decline.to_proto()).unwrap(), decline);
    }
}

#[test]
fn an_order_that_is_too_large_is_only_busy_to_a_buyer_that_does_not_know_the_field() {
    for decline in [Lack::Stake, Lack::Speed].map(Decline::TooLarge) {
        assert_eq!(Decline::from_proto(decline.to_proto()).unwrap(), decline);
        let earlier = proto::Decline { too_large: false, ..decline.to_proto() };
        assert!(matches!(Decline::from_proto(earlier), Ok(Decline::Busy { .. })));
    }
}
