//! The evidence that a server streamed other tokens than it claimed, with the public statement of what it shows.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::output::LeafPlace;
use crate::{AnswerId, AnswerNo, Equivocation, PartyKey, Refusal, Root, Sealed, SignedTokens};

/// An [`Equivocation`], as the judge takes it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Contradiction {
    /// What its sender says that `evidence` shows.
    pub discrepancy: Discrepancy,
    /// The tokens on both sides.
    pub evidence: Sealed<Equivocation>,
}

/// All that the rules need of an [`Equivocation`]. It names places in an output, and no token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Discrepancy {
    /// The answer to overturn.
    pub answer: AnswerNo,
    /// Who has signed the streamed tokens.
    pub server: PartyKey,
    /// The answer that they were signed for.
    pub id: AnswerId,
    mismatch: Option<Mismatch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Mismatch {
    /// The streamed tokens go on to this length.
    Length(u64),
    /// The streamed token at `place` is not the one in this `leaf` of an output.
    Token { leaf: LeafPlace, place: u32 },
}

impl Discrepancy {
    fn of(Equivocation { answer, excerpt, leaf }: &Equivocation) -> Self {
        let streamed: &SignedTokens = &excerpt.body;
        let mismatch = match leaf {
            None => Some(Mismatch::Length(streamed.end())),
            Some(leaf) => streamed
                .first_difference(leaf.tokens())
                .zip(leaf.place())
                .map(|(place, leaf)| Mismatch::Token { leaf, place }),
        };
        Self { answer: *answer, server: excerpt.signer, id: streamed.id, mismatch }
    }

    /// Whether the streamed tokens disagree with the output of this root and length.
    ///
    /// Tokens past the end say nothing against a claim that [`is_cut_short`](crate::Claim::is_cut_short). An
    /// honest server may have signed them for the longer order, and forgotten that in a restart. If they
    /// counted, a user could take its collateral by ordering the same answer again, shortened.
    pub fn holds(&self, output_root: Root, output_len: u32, is_cut_short: bool) -> bool {
        match self.mismatch {
            None => false,
            Some(Mismatch::Length(streamed)) => !is_cut_short && streamed > output_len.into(),
            Some(Mismatch::Token { leaf, place }) => {
                place < output_len && leaf.is_in(output_root, output_len)
            }
        }
    }
}

impl Contradiction {
    /// Fails unless its evidence is there, and shows the discrepancy that it states. It leaves the excerpt's
    /// signature unchecked.
    pub fn check(&self) -> Result<(), Refusal> {
        let evidence = self.evidence.open().ok_or(Refusal::NoContradiction)?;
        if !evidence.excerpt.body.is_well_formed() {
            return Err(Refusal::malformed("an excerpt holds from 1 to 256 tokens"));
        }
        let is_true = Discrepancy::of(evidence) == self.discrepancy;
        if is_true { Ok(()) } else { Err(Refusal::NoContradiction) }
    }

    /// The form that strangers get.
    pub fn withheld(&self) -> Self {
        Self { evidence: self.evidence.withheld(), ..*self }
    }
}

impl From<Equivocation> for Box<Contradiction> {
    fn from(evidence: Equivocation) -> Self {
        let discrepancy = Discrepancy::of(&evidence);
        Box::new(Contradiction { discrepancy, evidence: Sealed::Open(evidence) })
    }
}
