//! What becomes of a transaction, of a game and of an answer.

use std::io;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AssertionNo, CertifiedReceipt, ClusterId, Identity, Receipt, Refusal};

/// What became of one transaction, as a party gets it.
pub type Outcome = Result<Effect<CertifiedReceipt>, Refusal>;

/// A transaction has taken effect. The rules make bare receipts, and they get their signatures
/// on the way out.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Effect<R: Clone = Receipt> {
    /// There is nothing more to say.
    Accepted,
    /// The claim is complete. Every retry gets the same receipt, though under other signatures.
    Claimed(Box<R>),
    /// A challenge or a move has made its player back an assertion. Each move that it then owes is
    /// [demanded](crate::Event::Demanded) of it.
    Backed {
        /// The assertion.
        assertion: AssertionNo,
        /// How many others came there first. One step proof serves them all, so all but the first
        /// may wait a moment before they send theirs.
        ahead: u32,
    },
    /// The challenger is a *backup*. Its bond is locked, and it wins if the answer falls. It owes no
    /// move until it makes one of its own accord, or is [called](crate::Event::Called).
    Following {
        /// The assertion that all the contest's challengers back.
        challenge: AssertionNo,
        /// How many challenges came first.
        ahead: u32,
    },
    /// What became of each part of a [`ChallengeMany`](crate::Transaction::ChallengeMany).
    Each(
        #[borsh(bound(serialize = "", deserialize = ""), deserialize_with = "read_parts")]
        Vec<Result<Self, Refusal>>,
    ),
}

/// No part has parts of its own. Otherwise whoever sent the bytes would choose how deep the stack goes.
fn read_parts<R: Clone + BorshDeserialize>(
    reader: &mut impl io::Read,
) -> io::Result<Vec<Result<Effect<R>, Refusal>>> {
    const EACH: u8 = 4;
    struct Part<R: Clone>(Effect<R>);
    impl<R: Clone + BorshDeserialize> BorshDeserialize for Part<R> {
        fn deserialize_reader<T: io::Read>(reader: &mut T) -> io::Result<Self> {
            match u8::deserialize_reader(reader)? {
                EACH => Err(io::Error::new(io::ErrorKind::InvalidData, "outcomes do not nest")),
                variant => Effect::deserialize_variant(reader, variant).map(Self),
            }
        }
    }
    let count = u32::deserialize_reader(reader)? as usize;
    if count > crate::Answers::MOST {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "no act has so many parts"));
    }
    let read = |_| Result::<Part<R>, Refusal>::deserialize_reader(reader);
    (0..count).map(read).map(|part| Ok(part?.map(|Part(done)| done))).collect()
}

impl Effect {
    /// Its receipt, if it is a claim's.
    pub fn receipt(&self) -> Option<&Receipt> {
        if let Self::Claimed(receipt) = self { Some(receipt) } else { None }
    }

    /// The same effect, with what `certify` makes of its receipt. None if that fails.
    pub fn certify(
        self,
        certify: &mut impl FnMut(Receipt) -> Option<CertifiedReceipt>,
    ) -> Option<Effect<CertifiedReceipt>> {
        Some(match self {
            Self::Accepted => Effect::Accepted,
            Self::Claimed(receipt) => Effect::Claimed(Box::new(certify(*receipt)?)),
            Self::Backed { assertion, ahead } => Effect::Backed { assertion, ahead },
            Self::Following { challenge, ahead } => Effect::Following { challenge, ahead },
            Self::Each(parts) => {
                let part = |part: Result<Self, _>| match part {
                    Ok(effect) => effect.certify(certify).map(Ok),
                    Err(refusal) => Some(Err(refusal)),
                };
                Effect::Each(parts.into_iter().map(part).collect::<Option<_>>()?)
            }
        })
    }

    /// Signs any receipt with one key in every role, as a stand-in for the judge does.
    pub fn seal(self, cluster: ClusterId, key: &Identity) -> Effect<CertifiedReceipt> {
        let mut sign = |it| Some(CertifiedReceipt::signed_by([key; 3], cluster, it, key.key()));
        self.certify(&mut sign).expect("signing cannot fail")
    }
}

#[test]
fn outcomes_do_not_nest_so_none_can_overflow_the_stack_of_whoever_decodes_it() {
    let each = |done| Effect::<Receipt>::Each(vec![Ok(done), Err(Refusal::Late)]);
    let decode = |bytes: &[u8]| borsh::from_slice::<Effect>(bytes).ok();
    let flat = each(Effect::Following { challenge: AssertionNo(1), ahead: 1 });
    assert_eq!(decode(&crate::encode(&flat)), Some(flat.clone()));

    let mut level = crate::encode(&Effect::<Receipt>::Each(vec![Ok(Effect::Accepted)]));
    level.pop();
    assert_eq!(decode(&level.repeat(100_000)), None);
    assert_eq!(decode(&crate::encode(&each(flat))), None);
}
