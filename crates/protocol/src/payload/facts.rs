//! What is public about a payload. The hash of that is the payload's id.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_merkle::Domain;
use tollgate_vm::Image;

use crate::{AnswerId, Lengths, PartyKey, PayloadId, Root, encode};

const PAYLOAD: Domain = Domain::new("tollgate payload");
const WITH_STOPS: Domain = Domain::new("tollgate payload with stops");

/// All that a claim states about its payload. A payload's check works the same out from the tokens,
/// so the two ids are equal only if every statement is true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct PayloadFacts {
    /// The answer's id, which commits to the task.
    pub id: AnswerId,
    /// Who bought it.
    pub user: PartyKey,
    /// The model.
    pub image: Image,
    /// Every token is below this.
    pub vocabulary: u32,
    /// The answer's size.
    pub lengths: Lengths,
    /// The run's first state.
    pub start_root: Root,
    /// See [`OutputKey::root`](crate::OutputKey::root).
    pub output_root: Root,
    /// The run's last state.
    pub root: Root,
    /// The order's length limit. None for an [upgraded](crate::Origin::Upgraded) payload, so that no
    /// claim can name one.
    pub max_tokens: Option<u32>,
    /// None if the order has no stop strings.
    #[borsh(skip)]
    pub stops: Option<StopFacts>,
}

/// What a claim states of its order's stop strings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StopFacts {
    /// The [seal](crate::StopRule::seal) of a rule that finds none before the last token.
    pub seal: Root,
    /// Whether the last token completes one, and is no stop token.
    pub has_stopped: bool,
}

impl PayloadFacts {
    /// The id of the payload.
    pub fn id(&self) -> PayloadId {
        let mut bytes = [0; 224];
        self.serialize(&mut &mut bytes[..]).expect("the buffer is longer than the fields");
        let plain = PAYLOAD.hash(&bytes);
        let id = self.stops.map_or(plain, |stops| WITH_STOPS.hash(&encode(&(plain, stops))));
        PayloadId(*id.as_bytes())
    }
}
