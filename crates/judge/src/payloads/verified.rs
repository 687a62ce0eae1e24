//! The check that a payload gets on every replica, before it is stored there.

use borsh::BorshDeserialize;
use tollgate_judge_state::payloads::{pack, unpack};
use tollgate_protocol::{BadPayload, Claim, MAX_TOKENS, Payload, Refusal};
use tollgate_segments::{Id, Packed};

use crate::proto;
use crate::state::Machine;

const SUBJECT: &str = "a step of a payload";

/// A payload that this replica has checked, with the id that the check gave.
#[derive(Clone)]
pub(crate) struct Verified {
    id: Id,
    packed: Packed,
}

impl Verified {
    /// Checks what a party has sent beside `claim`.
    pub fn from_party(machine: &Machine, claim: &Claim, encoded: &[u8]) -> Result<Self, Refusal> {
        let stated = claim.lengths();
        let stated = [stated.prompt.saturating_add(stated.steering), stated.output];
        if stated.iter().any(|&length| length as usize > MAX_TOKENS) {
            return Err(BadPayload::OverLimit.into());
        }
        let payload = Payload::try_from_slice(encoded)
            .map_err(|why| Refusal::Malformed(format!("the payload does not decode: {why}")))?;
        let id = check(machine, &payload)?;
        if id != claim.payload_id().0 {
            return Err(Refusal::WrongRoot);
        }
        Ok(Self { id, packed: pack(&payload) })
    }

    /// Checks what a peer has sent.
    pub fn from_peer(machine: &Machine, sent: proto::Payload) -> Result<Self, Refusal> {
        let malformed = || Refusal::malformed("a payload does not decode");
        let packed = Packed::parse(sent.packed).map_err(|_| malformed())?;
        let id = check(machine, &unpack(&packed).ok_or_else(malformed)?)?;
        if id[..] == sent.id { Ok(Self { id, packed }) } else { Err(Refusal::WrongRoot) }
    }

    pub fn id(&self) -> Id {
        self.id
    }

    pub fn packed(&self) -> &Packed {
        &self.packed
    }

    pub fn len(&self) -> usize {
        self.packed.bytes().len()
    }

    pub fn to_proto(&self) -> proto::Payload {
        to_proto(&self.id, &self.packed)
    }
}

pub fn to_proto(id: &Id, packed: &Packed) -> proto::Payload {
    proto::Payload { id: id.to_vec().into(), packed: packed.bytes().clone(), base: None }
}

fn check(machine: &Machine, payload: &Payload) -> Result<Id, BadPayload> {
    let mut stopwatch = machine.stopwatch(SUBJECT);
    payload.check_in_steps(machine.genesis.cluster, || stopwatch.lap()).map(|id| id.0)
}
