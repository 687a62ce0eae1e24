//! The parts of the log that hold tokens, and that strangers do not get.
//!
//! A [step proof](crate::StepProof) and a [contradiction](crate::Contradiction) each consist of sealed evidence
//! and a public statement of what that evidence shows. Every replica checks the statement against the
//! evidence before it stores them, and needs no state for that. The rules then read only the statement.
//!
//! Signatures and hashes cover the evidence by its [`Seal`]. So a reader of the log reaches the same heads and the
//! same state whether or not it is given the evidence. Without it, the reader has only the replicas' word that
//! the statement is true.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::signed::hash;

/// The hash of some evidence. It confirms no guess of tokens, because the evidence also holds a secret: a step
/// proof has the root of the salted header, and a contradiction has a signature that only the buyer was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seal(pub [u8; 32]);

impl Seal {
    /// The seal of `evidence`.
    pub fn of(evidence: &impl BorshSerialize) -> Self {
        Self(hash("tollgate 1 sealed evidence", evidence))
    }

    /// The seal of the step proof that a row [stores](Sealed::stored).
    pub fn of_stored(row: &[u8]) -> Self {
        row.try_into().map_or_else(|_| Self::of(&row), Self)
    }
}

/// Evidence that holds tokens.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Sealed<T> {
    /// As parties send it, replicas keep it, and admitted readers get it.
    Open(T),
    /// As strangers get it.
    Withheld(Seal),
}

impl<T: BorshSerialize> Sealed<T> {
    /// The evidence, unless it is withheld.
    pub fn open(&self) -> Option<&T> {
        if let Self::Open(evidence) = self { Some(evidence) } else { None }
    }

    /// The same in both forms.
    pub fn seal(&self) -> Seal {
        match self {
            Self::Open(evidence) => Seal::of(evidence),
            Self::Withheld(seal) => *seal,
        }
    }

    /// The form that strangers get.
    pub fn withheld(&self) -> Self {
        Self::Withheld(self.seal())
    }
}

impl Sealed<Arc<[u8]>> {
    /// The row that keeps a step proof: its bytes, or else its seal. The length tells them apart, since every
    /// valid proof is longer than a seal.
    pub fn stored(&self) -> &[u8] {
        match self {
            Self::Open(bytes) => bytes,
            Self::Withheld(Seal(seal)) => seal,
        }
    }

    /// The step proof that `row` [stores](Self::stored).
    pub fn from_stored(row: &[u8]) -> Self {
        row.try_into().map_or_else(|_| Self::Open(row.into()), |seal| Self::Withheld(Seal(seal)))
    }
}

#[test]
fn a_step_proof_has_one_seal_in_a_transaction_and_in_a_row_whether_or_not_it_is_withheld() {
    let open = Sealed::Open(Arc::from([7; 500]));
    for proof in [open.clone(), open.withheld()] {
        assert_eq!(Sealed::from_stored(proof.stored()), proof);
        assert_eq!([proof.seal(), Seal::of_stored(proof.stored())], [open.seal(); 2]);
    }
}
