//! The move that both sides of a game make: a pick and a dissection.

use std::sync::Arc;
use std::{io, iter};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_merkle::Domain;

use crate::{AnswerNo, Fingerprint, Interval, Root, Side};

const DISSECTION: Domain = Domain::new("tollgate dissection");

/// An assertion's place among those on its answer. Assertions are the nodes of the game's tree.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct AssertionNo(pub u32);

/// A reply to an opposing assertion. It picks the first segment whose end the player rejects, or else
/// the last, and dissects that segment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Move {
    /// The answer.
    pub answer: AnswerNo,
    /// The opposing assertion.
    pub reply_to: AssertionNo,
    /// The segment, counted from 0. A challenge has only one, which is the whole run.
    pub segment: u8,
    /// The player's view of the segment. It is empty if that is a single step.
    pub dissection: Dissection,
}

/// A player's fingerprints at the [`cuts`](crate::Bisection::cuts) of an interval.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Dissection {
    /// In full.
    Stated(
        #[borsh(serialize_with = "write_all", deserialize_with = "read_all")] Arc<[Fingerprint]>,
    ),
    /// The same as some that have been stated on this answer.
    Named(DissectionHash),
}

/// Writes what Borsh would, in one piece. Fingerprints are most of the bytes of a storm.
fn write_all(fingerprints: &Arc<[Fingerprint]>, writer: &mut impl io::Write) -> io::Result<()> {
    (fingerprints.len() as u32).serialize(writer)?;
    writer.write_all(bytemuck::cast_slice(fingerprints))
}

/// Reads them in one piece, unless they are more than any move has. The count may be a lie.
fn read_all(reader: &mut impl io::Read) -> io::Result<Arc<[Fingerprint]>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > u8::MAX.into() {
        let each = (0..count).map(|_| Fingerprint::deserialize_reader(reader));
        return each.collect::<io::Result<Vec<_>>>().map(Arc::from);
    }
    let mut fingerprints: Arc<[_]> = iter::repeat_n(Fingerprint([0; 16]), count).collect();
    let unshared = Arc::get_mut(&mut fingerprints).expect("it has just been made");
    reader.read_exact(bytemuck::cast_slice_mut(unshared))?;
    Ok(fingerprints)
}

/// Names the fingerprints of a dissection. A cheater chooses both of the dissections that it would
/// make collide, so this is a whole hash.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct DissectionHash(pub Root);

/// All that a player needs in order to reply to an assertion, or to tell whether it would back it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AssertionView {
    /// Its number.
    pub no: AssertionNo,
    /// The assertion that it replies to. That of a challenge is the claim, which names the contest.
    pub parent: AssertionNo,
    /// The segment of that which it has picked.
    pub segment: u8,
    /// The side that backs it.
    pub side: Side,
    /// What that segment covers.
    pub interval: Interval,
    /// Its fingerprints at the cuts of that. A challenge and a single step have none.
    #[borsh(serialize_with = "write_all", deserialize_with = "read_all")]
    pub dissection: Arc<[Fingerprint]>,
}

impl Move {
    /// What a move takes beside its fingerprints, with the byte that says it is a move.
    pub const FRAMING_BYTES: usize = 19;
}

impl Dissection {
    /// Its name.
    pub fn hash(&self) -> DissectionHash {
        match self {
            Self::Stated(fingerprints) => {
                DissectionHash(DISSECTION.hash(bytemuck::cast_slice(fingerprints)))
            }
            Self::Named(hash) => *hash,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Bisection, GameParams, MAX_TRANSACTION_BYTES, encode, encoded_len};

    fn stated(cuts: u8) -> Dissection {
        Dissection::Stated((0..cuts).map(|cut| Fingerprint([cut; 16])).collect())
    }

    fn with(dissection: Dissection) -> Move {
        Move { answer: AnswerNo(7), reply_to: AssertionNo(2), segment: 3, dissection }
    }

    #[test]
    fn the_widest_move_fits_in_a_transaction() {
        let bytes = |dissection| 1 + encoded_len(&with(dissection));
        assert_eq!(bytes(stated(0)), Move::FRAMING_BYTES);
        assert_eq!(bytes(stated(Bisection::USUAL_ARITY - 1)), 1027);
        assert_eq!(bytes(Dissection::Named(stated(1).hash())), 47);
        assert!(bytes(stated(GameParams::MAX_ARITY - 1)) <= MAX_TRANSACTION_BYTES);
    }

    #[test]
    fn a_move_that_claims_more_fingerprints_than_it_has_is_not_decoded() {
        let mut bytes = encode(&with(stated(2)));
        assert_eq!(borsh::from_slice::<Move>(&bytes).unwrap(), with(stated(2)));
        bytes[14..18].copy_from_slice(&u32::MAX.to_le_bytes());
        assert!(borsh::from_slice::<Move>(&bytes).is_err());
    }

    #[test]
    fn a_named_dissection_has_the_hash_of_the_stated_one() {
        let hash = stated(2).hash();
        assert_eq!(Dissection::Named(hash).hash(), hash);
        assert_ne!(stated(3).hash(), hash);
    }
}
