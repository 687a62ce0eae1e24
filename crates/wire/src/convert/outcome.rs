//! Submissions and what becomes of them.

use bytes::Bytes;
use tollgate_protocol::{AssertionNo, Effect, Outcome, Refusal, encode};

use super::{BadMessage, Convert, Converted, UNKNOWN_CASE, get};
use crate::proto::{Nothing, ack, detail, refusal::Kind};
use crate::{Ack, PayloadList, Response, Submission, proto};

const DETAILED: u64 = 0;
const ACCEPTED: u64 = 1;
const BACKED: u64 = 2;
const FOLLOWING: u64 = 3;

messages! {
    Submission => Submission { id, term, batch, payloads, rules_version }
    Ack => Ack { id, credit, response, entry }
}

impl Convert<Bytes> for PayloadList {
    fn to_proto(&self) -> Bytes {
        self.0.clone()
    }

    fn from_proto(bytes: Bytes) -> Converted<Self> {
        Ok(Self(bytes))
    }
}

impl Convert<Option<ack::Response>> for Response {
    fn to_proto(&self) -> Option<ack::Response> {
        Some(match self {
            Self::Outcomes(outcomes) => ack::Response::Outcomes(outcomes.to_proto()),
            Self::Refused(refusal) => ack::Response::Refused(refusal.to_proto()),
            &Self::Elsewhere { leader } => ack::Response::Elsewhere(proto::Elsewhere { leader }),
        })
    }

    fn from_proto(response: Option<ack::Response>) -> Converted<Self> {
        Ok(match response.ok_or(UNKNOWN_CASE)? {
            ack::Response::Outcomes(outcomes) => Self::Outcomes(get(outcomes)?),
            ack::Response::Refused(refusal) => Self::Refused(get(refusal)?),
            ack::Response::Elsewhere(proto::Elsewhere { leader }) => Self::Elsewhere { leader },
        })
    }
}

impl Convert<proto::Outcomes> for Vec<Outcome> {
    fn to_proto(&self) -> proto::Outcomes {
        let mut details = vec![];
        let mut assertions = vec![];
        let code = |outcome: &Outcome| {
            let kind = match outcome {
                Ok(Effect::Accepted) => return ACCEPTED,
                Ok(Effect::Backed { assertion, ahead }) => {
                    assertions.push(assertion.0);
                    return BACKED + 2 * u64::from(*ahead);
                }
                Ok(Effect::Following { challenge, ahead }) => {
                    assertions.push(challenge.0);
                    return FOLLOWING + 2 * u64::from(*ahead);
                }
                Ok(Effect::Each(parts)) => detail::Kind::Each(parts.to_proto()),
                Ok(Effect::Claimed(receipt)) => detail::Kind::Receipt(encode(receipt).into()),
                Err(refusal) => detail::Kind::Refused(refusal.to_proto()),
            };
            details.push(proto::Detail { kind: Some(kind) });
            DETAILED
        };
        proto::Outcomes { codes: self.iter().map(code).collect(), details, assertions }
    }

    fn from_proto(
        proto::Outcomes { codes, details, assertions }: proto::Outcomes,
    ) -> Converted<Self> {
        let mut details = details.into_iter();
        let mut assertions = assertions.into_iter();
        let mut outcomes = Self::with_capacity(codes.len());
        for code in codes {
            outcomes.push(match code {
                DETAILED => detailed(details.next().and_then(|detail| detail.kind))?,
                ACCEPTED => Ok(Effect::Accepted),
                _ => Ok(backing(code, assertions.next())?),
            });
        }
        Ok(outcomes)
    }
}

fn backing<R: Clone>(code: u64, assertion: Option<u32>) -> Converted<Effect<R>> {
    let assertion = AssertionNo(assertion.ok_or(BadMessage("an outcome names no assertion"))?);
    let ahead = ((code - BACKED) / 2).try_into().unwrap_or(u32::MAX);
    Ok(if code % 2 == FOLLOWING % 2 {
        Effect::Following { challenge: assertion, ahead }
    } else {
        Effect::Backed { assertion, ahead }
    })
}

fn detailed(detail: Option<detail::Kind>) -> Converted<Outcome> {
    Ok(match detail.ok_or(UNKNOWN_CASE)? {
        detail::Kind::Each(parts) => Ok(Effect::Each(get(parts)?)),
        detail::Kind::Receipt(bytes) => Ok(Effect::Claimed(
            borsh::from_slice(&bytes).map_err(|_| BadMessage("a receipt does not decode"))?,
        )),
        detail::Kind::Refused(refusal) => Err(get(refusal)?),
    })
}

/// The arguments are the refusals that have nothing more to say.
macro_rules! refusals {
    ($($bare:ident),*) => {
        impl Convert<proto::Refusal> for Refusal {
            fn to_proto(&self) -> proto::Refusal {
                let kind = match self {
                    $(Self::$bare => Kind::$bare(Nothing {}),)*
                    Self::Malformed(why) => Kind::Malformed(why.clone()),
                    Self::Busy { retry_after_ms } => Kind::Busy(*retry_after_ms),
                    Self::TimedOut { next_serial } => Kind::TimedOut(*next_serial),
                    Self::NotBonded { min_stake } => Kind::NotBonded(min_stake.0),
                    Self::Superseded { by } => Kind::Superseded(by.to_proto()),
                    Self::Underpriced { least } => Kind::Underpriced(least.to_proto()),
                    Self::OverCap { needed } => Kind::OverCap(needed.to_proto()),
                    Self::SpeedInUse { declared } => Kind::SpeedInUse(declared.to_proto()),
                    Self::BadPayload(flaw) => Kind::BadPayload(flaw.to_proto()),
                    Self::Settled(status) => Kind::Settled(status.to_proto()),
                    Self::Unfunded { fund, needed, available } => Kind::Unfunded(proto::Unfunded {
                        fund: fund.to_proto(),
                        needed: needed.0,
                        available: available.0,
                    }),
                };
                proto::Refusal { kind: Some(kind) }
            }

            fn from_proto(refusal: proto::Refusal) -> Converted<Self> {
                Ok(match refusal.kind.ok_or(UNKNOWN_CASE)? {
                    $(Kind::$bare(_) => Self::$bare,)*
                    Kind::Malformed(why) => Self::Malformed(why),
                    Kind::Busy(retry_after_ms) => Self::Busy { retry_after_ms },
                    Kind::TimedOut(next_serial) => Self::TimedOut { next_serial },
                    Kind::NotBonded(min_stake) => Self::NotBonded { min_stake: get(min_stake)? },
                    Kind::Superseded(by) => Self::Superseded { by: get(by)? },
                    Kind::Underpriced(least) => Self::Underpriced { least: get(least)? },
                    Kind::OverCap(needed) => Self::OverCap { needed: get(needed)? },
                    Kind::SpeedInUse(declared) => Self::SpeedInUse { declared: get(declared)? },
                    Kind::BadPayload(flaw) => Self::BadPayload(get(flaw)?),
                    Kind::Settled(status) => Self::Settled(get(status)?),
                    Kind::Unfunded(proto::Unfunded { fund, needed, available }) => Self::Unfunded {
                        fund: get(fund)?,
                        needed: get(needed)?,
                        available: get(available)?,
                    },
                })
            }
        }
    };
}

refusals! {
    Oversized, BadSignature, Repeated, NotOperator, UnknownModel, UnknownAnswer, Expired, WrongRoot,
    Late, GameOver, OutOfTurn, BadProof, NoContradiction, BadPass, NoSeat, SellerAndAuditor,
    Overtaken, Forgotten, Moot, UnknownDissection, NotAdmitted, NotBuyer, Pruned, NotStandby,
    NotIssuer, ReferenceUsed, NoAccount, TooOften, Retired, NotRedeeming
}
