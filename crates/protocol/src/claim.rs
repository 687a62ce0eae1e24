//! What a server says of a run, to the judge and to the user, and the judge's receipt for it.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_vm::{Image, tokens_root};

use crate::{
    AnswerId, AnswerNo, CHUNK_TOKENS, Chunk, ClusterId, Credits, Lengths, LogTime, Order, PartyKey,
    Refusal, Root, Signable, Signed, Stream, Token,
};

/// A server's statement that running an order ends in the state `root`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    /// The user's order.
    pub order: Signed<Order>,
    /// How many tokens the run made.
    pub output_len: u32,
    /// Their Merkle root.
    pub output_root: Root,
    /// The root of the final KV cache: the one part of `root` that the judge cannot work out.
    pub cache_root: Root,
    /// The root of the run's final memory.
    pub root: Root,
}

impl Claim {
    /// The claim that `order` made `output` on the model of `image`, and left that cache.
    pub fn new(order: Signed<Order>, image: &Image, output: &[Token], cache_root: Root) -> Self {
        let (output_len, output_root) = (output.len() as u32, tokens_root(output));
        let root = image.final_root(&order.body.task, output_len, output_root, cache_root);
        Self { order, output_len, output_root, cache_root, root }
    }

    /// The lengths that it states.
    pub fn lengths(&self) -> Lengths {
        Lengths::of(&self.order.body.task, self.output_len)
    }

    /// Whether the run ended at a limit to which the user had shortened its order.
    pub fn is_cut_short(&self) -> bool {
        self.order.body.shortened_by > 0 && self.output_len == self.order.body.task.max_tokens
    }
}

/// A claim with some of its tokens. Most claims are a single piece.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClaimPart {
    /// Repeated in every piece, so that each can be checked alone.
    pub claim: Claim,
    /// In ascending order of stream and index.
    pub chunks: Vec<Chunk>,
}

impl ClaimPart {
    pub(crate) fn check(&self, cluster: ClusterId, signer: PartyKey) -> Result<(), Refusal> {
        let Self { claim, chunks } = self;
        if claim.order.body.server != signer {
            return Err(Refusal::malformed("the order is addressed to another server"));
        }
        if !chunks.is_sorted_by(|a, b| (a.stream, a.index) < (b.stream, b.index)) {
            return Err(Refusal::malformed("chunks must be distinct and in ascending order"));
        }
        let task = &claim.order.body.task;
        let opens = |chunk: &Chunk| match chunk.stream {
            Stream::Prompt => chunk.opens(task.prompt_root, task.input_len()),
            Stream::Output => chunk.opens(claim.output_root, claim.output_len),
        };
        if chunks.is_empty() || !chunks.iter().all(opens) {
            return Err(Refusal::malformed("the tokens are not those that the roots commit to"));
        }
        claim.order.verify(cluster)
    }
}

/// Tokens that a server streams to a user. It signs them before it claims, so it cannot stream one
/// answer and claim another.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedTokens {
    /// The answer that they are part of.
    pub id: AnswerId,
    /// The place of the first of them in the output.
    pub start: u32,
    /// At least one, and at most [`CHUNK_TOKENS`].
    pub tokens: Vec<Token>,
}

impl Signable for SignedTokens {
    const PURPOSE: &'static str = "tollgate 1 excerpt";
}

impl SignedTokens {
    /// Whether the judge would take it as evidence. A user must not accept any other.
    pub fn is_well_formed(&self) -> bool {
        (1..=CHUNK_TOKENS as usize).contains(&self.tokens.len())
    }

    fn overruns(&self, output_len: u32) -> bool {
        u64::from(self.start) + self.tokens.len() as u64 > output_len.into()
    }

    fn differs_from(&self, chunk: &Chunk) -> bool {
        let said = |place: u32| self.tokens.get(place.checked_sub(self.start)? as usize);
        chunk.placed().any(|(place, claimed)| said(place).is_some_and(|&said| said != claimed))
    }
}

/// Evidence that a server streamed tokens that its claim does not hold.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Equivocation {
    /// The answer to overturn.
    pub answer: AnswerNo,
    /// What the server streamed.
    pub excerpt: Signed<SignedTokens>,
    /// What it claimed there; none if the excerpt runs past the claimed output.
    pub chunk: Option<Chunk>,
}

impl Equivocation {
    /// The evidence, if `excerpt` disagrees with the `claimed` output.
    pub fn find(
        answer: AnswerNo,
        excerpt: &Signed<SignedTokens>,
        claimed: &[Token],
    ) -> Option<Self> {
        if excerpt.body.overruns(claimed.len() as u32) {
            return Some(Self { answer, excerpt: excerpt.clone(), chunk: None });
        }
        Self::find_within(answer, excerpt, claimed)
    }

    /// The same, but tokens past the end of the `claimed` output do not count.
    pub fn find_within(
        answer: AnswerNo,
        excerpt: &Signed<SignedTokens>,
        claimed: &[Token],
    ) -> Option<Self> {
        let mut chunks = Chunk::cut(Stream::Output, claimed).into_iter();
        let chunk = chunks.find(|chunk| excerpt.body.differs_from(chunk))?;
        Some(Self { answer, excerpt: excerpt.clone(), chunk: Some(chunk) })
    }

    /// Whether the signed tokens disagree with the output of this root and length.
    ///
    /// Tokens past the end say nothing against a claim that [`is_cut_short`](Claim::is_cut_short). An honest
    /// server may have signed them for the longer order, and forgotten that in a restart. If they
    /// counted, a user could take its collateral by ordering the same answer again, shortened.
    pub fn holds(&self, output_root: Root, output_len: u32, is_cut_short: bool) -> bool {
        let excerpt = &self.excerpt.body;
        match &self.chunk {
            None => !is_cut_short && excerpt.overruns(output_len),
            Some(chunk) => chunk.opens(output_root, output_len) && excerpt.differs_from(chunk),
        }
    }
}

/// The judge's word that a claim is durable and open to challenge.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The order that was claimed.
    pub id: AnswerId,
    /// The claim's place in the log.
    pub answer: AnswerNo,
    /// The claimed final state.
    pub root: Root,
    /// How many tokens were claimed.
    pub output_len: u32,
    /// Their Merkle root, for the user to hold against what was delivered.
    pub output_root: Root,
    /// What is held in escrow.
    pub price: Credits,
    /// When the claim was accepted.
    pub claimed_at: LogTime,
    /// No challenge is accepted from this time on.
    pub window_closes_at: LogTime,
}

impl Signable for Receipt {
    const PURPOSE: &'static str = "tollgate 1 receipt";
}
