//! The private part of a claim, which travels and is stored beside the log.
//!
//! A payload is checked by itself, with no state, and that gives its id. A claim's header gives the
//! same id. So whatever carries or stores payloads needs to know nothing of the rules.

mod facts;
pub(crate) mod packing;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_merkle::Tree;
use tollgate_meter::{Unit, charge};
use tollgate_vm::{Image, MAX_STEERING, MAX_STOP_TOKENS, MAX_TOKENS, TOKEN_DEPTH};

pub use self::facts::{PayloadFacts, StopFacts};
use crate::steps::Steps;
use crate::{
    AnswerId, BadPayload, ClusterId, Lengths, OutputKey, PartyKey, PayloadId, Root, STEP_TOKENS,
    StopRule, Task, Token,
};

/// No payload that passes its check has a longer encoding: 1 MiB of tokens, and 2 KiB for the rest.
pub const MAX_PAYLOAD_BYTES: usize = 2 * MAX_TOKENS * size_of::<Token>() + 2048;
/// The most that the buyer and the [context](PayloadContext) take.
const CONTEXT_BYTES: usize = size_of::<PartyKey>() + 256;

/// An answer's tokens, with all else that is needed to check them against its claim.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payload {
    /// Who bought the answer.
    pub user: PartyKey,
    /// The rest of what is not tokens: under 256 bytes, and any stop rule.
    pub context: PayloadContext,
    /// The prompt's tokens, and then the steering. At most [`MAX_TOKENS`] in all.
    #[borsh(serialize_with = "packing::write", deserialize_with = "packing::read")]
    pub prompt: Vec<Token>,
    /// The claimed output. At most [`MAX_TOKENS`].
    #[borsh(serialize_with = "packing::write", deserialize_with = "packing::read")]
    pub output: Vec<Token>,
}

/// What a payload holds besides its buyer and its tokens.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayloadContext {
    /// The model.
    pub image: Image,
    /// The size of the model's vocabulary. To state the largest token instead would publish it.
    pub vocabulary: u32,
    /// What was ordered, with the salt.
    pub task: Task,
    /// What the answer's id and last root follow from.
    pub origin: Origin,
}

/// How a payload came to be.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Origin {
    /// A server sent it with a claim.
    Claimed {
        /// As in the [`Order`](crate::Order).
        nonce: [u8; 16],
        /// As in the order.
        shortened_by: u32,
        /// The root of the final KV cache: the one part of the last state that the judge cannot work out.
        cache_root: Root,
    },
    /// An upgrade made it from the rows of a release that kept no nonce and no cache root. That release
    /// checked what they led to.
    Upgraded {
        /// The answer's id.
        id: AnswerId,
        /// The claimed last state.
        root: Root,
    },
    /// A server sent it with the claim of an order that has stop strings.
    ClaimedWithStops {
        /// As in [`Claimed`](Self::Claimed).
        nonce: [u8; 16],
        /// Likewise.
        shortened_by: u32,
        /// Likewise.
        cache_root: Root,
        /// The order's rule, with as much of its table as the output needs.
        rule: Arc<StopRule>,
    },
}

impl Origin {
    fn stop_rule(&self) -> Option<&Arc<StopRule>> {
        if let Self::ClaimedWithStops { rule, .. } = self { Some(rule) } else { None }
    }
}

impl Payload {
    /// Checks that it is a finished run of its task, and gives its id. What is left for a game is whether
    /// the model made these tokens.
    pub fn check(&self, cluster: ClusterId) -> Result<PayloadId, BadPayload> {
        self.check_in_steps(cluster, || ())
    }

    /// As [`check`](Self::check), and calls `stepped` at the end of each step, the last included. A step
    /// takes 4 KiB at most, which is well within one check's limit on the work meter.
    pub fn check_in_steps(
        &self,
        cluster: ClusterId,
        mut stepped: impl FnMut(),
    ) -> Result<PayloadId, BadPayload> {
        let id = self.checked_facts(cluster, &mut Steps::new(&mut stepped)).map(|facts| facts.id());
        stepped();
        id
    }

    fn checked_facts(
        &self,
        cluster: ClusterId,
        steps: &mut Steps,
    ) -> Result<PayloadFacts, BadPayload> {
        steps.make_room(CONTEXT_BYTES);
        self.check_lengths()?;
        let PayloadContext { vocabulary, task, .. } = &self.context;
        let check_known = |tokens: &[Token]| {
            charge(Unit::CodedByte, size_of_val(tokens));
            let largest = tokens.iter().fold(0, |largest, &token| token.max(largest));
            if largest < *vocabulary { Ok(()) } else { Err(BadPayload::OutsideVocabulary) }
        };
        check_known(&task.stop)?;

        // The steering may be any words.
        let prompt_root = root_in_steps(&self.prompt, task.prompt_len, steps, check_known)?;
        if prompt_root != task.prompt_root {
            return Err(BadPayload::WrongPrompt);
        }

        let (last, earlier) = self.output.split_last().ok_or(BadPayload::StopRule)?;
        check_known(&[*last])?;
        if self.output.len() < task.max_tokens as usize && !task.stop.contains(last) {
            return Err(BadPayload::StopRule);
        }
        let plain_root = root_in_steps(&self.output, earlier.len() as u32, steps, |tokens| {
            charge(Unit::CodedByte, size_of_val(tokens));
            let has_stopped = task.stop.iter().any(|stop| tokens.contains(stop));
            if has_stopped { Err(BadPayload::StopRule) } else { check_known(tokens) }
        })?;
        let stops = self.check_stop_strings(steps)?;
        Ok(PayloadFacts { stops, ..self.facts(cluster, plain_root, steps) })
    }

    pub(crate) fn check_stop_strings(
        &self,
        steps: &mut Steps,
    ) -> Result<Option<StopFacts>, BadPayload> {
        let PayloadContext { vocabulary, task, origin, .. } = &self.context;
        let Some(rule) = origin.stop_rule() else { return Ok(None) };
        // A context of tokens of three bytes, and its steering, leave a payload room for the largest rule.
        let has_room =
            *vocabulary <= 1 << 24 && task.prompt_len as usize + self.output.len() <= MAX_TOKENS;
        steps.make_room(CONTEXT_BYTES);
        if !has_room || !rule.is_sound() {
            return Err(BadPayload::OverLimit);
        }
        let has_stopped = rule.check(task, &self.output, steps)?;
        Ok(Some(StopFacts { seal: rule.seal_in_steps(task.salt, steps), has_stopped }))
    }

    fn check_lengths(&self) -> Result<(), BadPayload> {
        let PayloadContext { image, task, .. } = &self.context;
        if self.prompt.len().max(self.output.len()) > MAX_TOKENS
            || task.steering_len as usize > MAX_STEERING
            || task.stop.len() > MAX_STOP_TOKENS
            || !image.is_valid()
        {
            return Err(BadPayload::OverLimit);
        }
        if task.prompt_len == 0 || self.prompt.len() != task.input_len() as usize {
            return Err(BadPayload::WrongPrompt);
        }
        if self.output.len() > task.max_tokens as usize {
            return Err(BadPayload::StopRule);
        }
        Ok(())
    }

    /// All but those of its stop strings. `plain_root` is the unsalted root of the output.
    pub(crate) fn facts(
        &self,
        cluster: ClusterId,
        plain_root: Root,
        steps: &mut Steps,
    ) -> PayloadFacts {
        let PayloadContext { image, vocabulary, ref task, ref origin } = self.context;
        let lengths = Lengths::of(task, self.output.len() as u32);
        let masked_root = OutputKey::of(task.salt).masked_root(&self.output, steps);
        steps.make_room(CONTEXT_BYTES);
        let (id, root, max_tokens) = match *origin {
            Origin::Claimed { nonce, shortened_by, cache_root }
            | Origin::ClaimedWithStops { nonce, shortened_by, cache_root, .. } => (
                AnswerId::of_shortened(cluster, self.user, nonce, image.root, task, shortened_by),
                image.final_root(task, lengths.output, plain_root, cache_root),
                Some(task.max_tokens),
            ),
            Origin::Upgraded { id, root } => (id, root, None),
        };
        PayloadFacts {
            id,
            user: self.user,
            image,
            vocabulary,
            lengths,
            start_root: image.start_root(task),
            output_root: masked_root.unwrap_or(plain_root),
            root,
            max_tokens,
            stops: None,
        }
    }
}

/// The [`tokens_root`](tollgate_vm::tokens_root) of `words`, if the first `checked` of them pass `check`.
fn root_in_steps(
    words: &[Token],
    checked: u32,
    steps: &mut Steps,
    check: impl Fn(&[Token]) -> Result<(), BadPayload>,
) -> Result<Root, BadPayload> {
    // A step's leaves and their parents fill the hash's lanes. Higher levels do so only with other steps'.
    const FLOOR: u8 = 1;
    let mut unchecked = checked as usize;
    let mut nodes = vec![];
    for words in words.chunks(STEP_TOKENS) {
        steps.make_room(size_of_val(words));
        let tokens = &words[..unchecked.min(words.len())];
        unchecked -= tokens.len();
        check(tokens)?;
        nodes.extend(Tree::floor_of(bytemuck::cast_slice(words), FLOOR));
    }
    Ok(steps.root_above(nodes, FLOOR, TOKEN_DEPTH))
}
