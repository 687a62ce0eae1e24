//! What a server says of a run, to the judge and to the user, and the judge's receipt for it.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_vm::{Depths, Image, tokens_root};

use crate::steps::Steps;
use crate::{
    AnswerId, AnswerNo, BadPayload, CachedPrefix, ClusterId, Credits, EndPermit, Lengths, LogTime,
    Manifest, Order, OrderForm, OrderHeader, Origin, OutputKey, OutputLeaf, PartyKey, PassLock,
    Payload, PayloadContext, PayloadFacts, PayloadId, Refusal, Root, Salt, Signable, Signed, Speed,
    StopRule, Token,
};

/// The most tokens that a server streams under one signature.
pub const CHUNK_TOKENS: u32 = 256;

/// A server's public statement that running an order ends in the state `root`. It is all that the log
/// holds of a claim. The task's salt is under each of its hashes, so none confirms a guess.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claim {
    /// The public part of the user's order.
    pub order: Signed<OrderHeader>,
    /// As in the model's manifest.
    pub depths: Depths,
    /// As in the model's manifest.
    pub vocabulary: u32,
    /// How many tokens the run made.
    pub output_len: u32,
    /// Their [commitment](OutputKey::root).
    pub output_root: Root,
    /// The root of the run's first memory.
    pub start_root: Root,
    /// The root of the run's final memory.
    pub root: Root,
    /// What lets an auditor pass the answer and reveal nothing.
    pub pass_lock: PassLock,
    /// Whether the server takes what is left of the user's balance, if that is less than the price.
    pub takes_less: bool,
    /// What the server takes off the price.
    pub cached: Option<CachedPrefix>,
    /// The speed at which the server defends this answer, if that is not its declared one. It sets the deadlines of the
    /// server's moves, the answer's part of the cap, and the fees and collateral.
    pub speed: Option<Speed>,
}

/// The bit of the encoded `output_len` that stands for [`Claim::takes_less`]. No output is so long.
const TAKES_LESS: u32 = 1 << 31;
/// The bit which says that [`Claim::cached`] follows the other fields.
const HAS_CACHED: u32 = 1 << 30;
/// The same for [`Claim::speed`], which comes last.
const HAS_SPEED: u32 = 1 << 29;
const OUTPUT_LEN: u32 = HAS_SPEED - 1;

/// The fields in their order, but for the last three. A claim that uses none of those has the encoding that it has always had.
impl BorshSerialize for Claim {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            order,
            depths,
            vocabulary,
            output_len,
            output_root,
            start_root,
            root,
            pass_lock,
            takes_less,
            cached,
            speed,
        } = self;
        let flagged = (*output_len).min(OUTPUT_LEN)
            | if *takes_less { TAKES_LESS } else { 0 }
            | if cached.is_some() { HAS_CACHED } else { 0 }
            | if speed.is_some() { HAS_SPEED } else { 0 };
        (order, depths, vocabulary, flagged, output_root, start_root, root, pass_lock)
            .serialize(writer)?;
        cached.map_or(Ok(()), |cached| cached.serialize(writer))?;
        speed.map_or(Ok(()), |speed| speed.serialize(writer))
    }
}

impl BorshDeserialize for Claim {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (order, depths, vocabulary) = BorshDeserialize::deserialize_reader(reader)?;
        let flagged = u32::deserialize_reader(reader)?;
        let (output_root, start_root, root, pass_lock) =
            BorshDeserialize::deserialize_reader(reader)?;
        let output_len = flagged & OUTPUT_LEN;
        let has_cached = flagged & HAS_CACHED != 0;
        let cached = has_cached.then(|| CachedPrefix::deserialize_reader(reader)).transpose()?;
        let has_speed = flagged & HAS_SPEED != 0;
        let speed = has_speed.then(|| Speed::deserialize_reader(reader)).transpose()?;
        let takes_less = flagged & TAKES_LESS != 0;
        Ok(Self {
            order,
            depths,
            vocabulary,
            output_len,
            output_root,
            start_root,
            root,
            pass_lock,
            takes_less,
            cached,
            speed,
        })
    }
}

impl Claim {
    /// The id of its answer.
    pub fn id(&self) -> AnswerId {
        self.order.body.id
    }

    /// The lengths that it states.
    pub fn lengths(&self) -> Lengths {
        let order = &self.order.body;
        Lengths { prompt: order.prompt_len, steering: order.steering_len, output: self.output_len }
    }

    /// The model's image, as it states that.
    pub fn image(&self) -> Image {
        Image { root: self.order.body.model, depths: self.depths }
    }

    /// What the [check](Payload::check) of its payload must give. A replica stores no claim without
    /// such a payload, and the rules take that as done.
    pub fn payload_id(&self) -> PayloadId {
        let facts = PayloadFacts {
            id: self.id(),
            user: self.order.signer,
            image: self.image(),
            vocabulary: self.vocabulary,
            lengths: self.lengths(),
            start_root: self.start_root,
            output_root: self.output_root,
            root: self.root,
            max_tokens: Some(self.order.body.max_tokens),
            stops: self.order.body.form.stop_facts(),
        };
        facts.id()
    }

    /// Whether the run ended at a limit to which its order was shortened.
    pub fn is_cut_short(&self) -> bool {
        matches!(
            self.order.body.form,
            OrderForm::Shortened | OrderForm::Ended { .. } | OrderForm::WithStops(_)
        ) && self.output_len == self.order.body.max_tokens
    }

    pub(crate) fn check_form(&self, signer: PartyKey) -> Result<(), Refusal> {
        if self.order.body.server != signer {
            return Err(Refusal::malformed("the order is addressed to another server"));
        }
        if self.cached.is_some_and(|it| !it.fits(self.order.body.prompt_len)) {
            return Err(Refusal::malformed(
                "a cached prefix is a part of the prompt, at a discount of 1 to 100 percent",
            ));
        }
        Ok(())
    }
}

/// All that a server sends the judge for one answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Filing {
    /// What goes into the log.
    pub claim: Claim,
    /// What goes beside it.
    pub payload: Arc<Payload>,
}

impl Filing {
    /// States that `order`, whose prompt and steering are `prompt`, made `output` and left that cache.
    /// Its audit is private only once it has a [lock](Self::with_pass_lock).
    pub fn new(
        cluster: ClusterId,
        order: &Signed<Order>,
        manifest: &Manifest,
        prompt: &[Token],
        output: &[Token],
        cache_root: Root,
    ) -> Self {
        let Order { nonce, shortened_by, ref task, .. } = order.body;
        let Manifest { image, vocabulary, .. } = *manifest;
        let origin = Origin::Claimed { nonce, shortened_by, cache_root };
        let payload = Payload {
            user: order.signer,
            context: PayloadContext { image, vocabulary, task: task.clone(), origin },
            prompt: prompt.to_vec(),
            output: output.to_vec(),
        };
        Self::of(cluster, order.header(cluster), payload.into())
    }

    /// The same for a run that was ended under `permit`, once it had made `output`.
    pub fn ended_early(
        cluster: ClusterId,
        permit: &Signed<EndPermit>,
        manifest: &Manifest,
        prompt: &[Token],
        output: &[Token],
        cache_root: Root,
    ) -> Self {
        let Signed { body: ref permit, signer, signature } = *permit;
        let length = output.len() as u32;
        let body = permit.order.shortened_to(length).unwrap_or_else(|| permit.order.clone());
        let order = Signed { body, signer, signature };
        let mut filing = Self::new(cluster, &order, manifest, prompt, output, cache_root);
        filing.claim.order.body = permit.header(cluster, signer, length);
        filing
    }

    /// The same from a payload that may be damaged, and the header of its order.
    pub fn reassemble(
        cluster: ClusterId,
        order: Signed<OrderHeader>,
        payload: Arc<Payload>,
    ) -> Result<Self, BadPayload> {
        payload.check(cluster).map(|_| Self::of(cluster, order, payload))
    }

    fn of(cluster: ClusterId, order: Signed<OrderHeader>, payload: Arc<Payload>) -> Self {
        let facts =
            payload.facts(cluster, tokens_root(&payload.output), &mut Steps::new(&mut || ()));
        let claim = Claim {
            order,
            depths: facts.image.depths,
            vocabulary: facts.vocabulary,
            output_len: facts.lengths.output,
            output_root: facts.output_root,
            start_root: facts.start_root,
            root: facts.root,
            pass_lock: PassLock::NONE,
            takes_less: false,
            cached: None,
            speed: None,
        };
        Self { claim, payload }
    }

    /// Checks the payload, and that it is the one which the claim names.
    pub fn check(&self, cluster: ClusterId) -> Result<(), Refusal> {
        let is_named = self.payload.check(cluster)? == self.claim.payload_id();
        if is_named { Ok(()) } else { Err(Refusal::WrongRoot) }
    }

    /// Adds what the judge needs of the `rule` that the order has sealed, and states whether that has ended the run.
    pub fn with_stop_rule(mut self, rule: Option<&StopRule>) -> Self {
        if let (Some(rule), OrderForm::WithStops(terms)) = (rule, &mut self.claim.order.body.form)
            && let Origin::Claimed { nonce, shortened_by, cache_root } = self.payload.context.origin
        {
            let payload = Arc::make_mut(&mut self.payload);
            let rule = rule.pruned_to(&payload.output).into();
            payload.context.origin =
                Origin::ClaimedWithStops { nonce, shortened_by, cache_root, rule };
            if let Ok(Some(facts)) = payload.check_stop_strings(&mut Steps::new(&mut || ())) {
                terms.facts.has_stopped = facts.has_stopped;
            }
        }
        self
    }

    /// Adds the lock that follows from the two `children` of the cache's root.
    pub fn with_pass_lock(mut self, children: &[Root; 2]) -> Self {
        self.claim.pass_lock = PassLock::new(self.payload.context.task.salt, children);
        self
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

    /// The place after its last token.
    pub(crate) fn end(&self) -> u64 {
        u64::from(self.start) + self.tokens.len() as u64
    }

    /// The first place at which it has another token than one of those `claimed`.
    pub(crate) fn first_difference(
        &self,
        claimed: impl IntoIterator<Item = (u32, Token)>,
    ) -> Option<u32> {
        let said = |place: u32| self.tokens.get(place.checked_sub(self.start)? as usize);
        let differs = |&(place, token): &_| said(place).is_some_and(|&said| said != token);
        claimed.into_iter().find(differs).map(|(place, _)| place)
    }
}

/// Evidence that a server streamed tokens that its claim does not hold.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Equivocation {
    /// The answer to overturn.
    pub answer: AnswerNo,
    /// What the server streamed.
    pub excerpt: Signed<SignedTokens>,
    /// What it claimed where they first differ; none if the excerpt runs past the claimed output.
    pub leaf: Option<OutputLeaf>,
}

impl Equivocation {
    /// The evidence, if `excerpt` disagrees with the `claimed` output of a task with this `salt`.
    pub fn find(
        answer: AnswerNo,
        excerpt: &Signed<SignedTokens>,
        claimed: &[Token],
        salt: Salt,
    ) -> Option<Self> {
        if excerpt.body.end() > claimed.len() as u64 {
            return Some(Self { answer, excerpt: excerpt.clone(), leaf: None });
        }
        Self::find_within(answer, excerpt, claimed, salt)
    }

    /// The same, but tokens past the end of the `claimed` output do not count.
    pub fn find_within(
        answer: AnswerNo,
        excerpt: &Signed<SignedTokens>,
        claimed: &[Token],
        salt: Salt,
    ) -> Option<Self> {
        let place = excerpt.body.first_difference((0..).zip(claimed.iter().copied()))?;
        let leaf = OutputKey::of(salt).open(claimed, place as usize);
        Some(Self { answer, excerpt: excerpt.clone(), leaf: Some(leaf) })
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
