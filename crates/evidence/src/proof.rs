//! The proof of an answer: one file with all that a replay needs, so that it outlasts the judge.
//!
//! Three replicas have signed the root of the run's last state. That root covers the model, the prompt, the sampling
//! and the output. So a replay that reaches it ties every field of the file to their signatures.

use serde::{Deserialize, Serialize};
use tollgate_model::{Engine, Replay};
use tollgate_protocol::{
    AnswerId, CertifiedReceipt, Credits, Genesis, LogTime, OutputKey, PartyKey, Receipt, Root,
    Salt, Sampling, Task, Token, Transcript,
};
use tollgate_vm::{MAX_STOP_TOKENS, MAX_TOKENS, tokens_root};

use crate::hex_value::Hex;

const FORMAT: &str = "tollgate answer proof 1";

/// An answer with its order and its receipt. No field is left unchecked, and no other may be added.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedProof {
    format: String,
    id: AnswerId,
    model: Hex<Root>,
    prompt: Option<String>,
    text: Option<String>,
    order: Order,
    receipt: Fields,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Order {
    tokens: Vec<Token>,
    steering: Vec<u32>,
    temperature_q16: u32,
    top_p_q16: u32,
    /// In decimal. As a number, JavaScript and `jq` would round it.
    seed: String,
    stop_tokens: Vec<Token>,
    max_tokens: u32,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {
    server: PartyKey,
    tokens: Vec<Token>,
    salt: Hex<Salt>,
    root: Hex<Root>,
    price: Credits,
    claimed_at_ms: LogTime,
    window_closes_at_ms: LogTime,
    signed: Hex<CertifiedReceipt>,
}

/// What an answer's tokens spell. Either text is none if the model's tokenizer lacks one of its tokens.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Texts {
    /// With its control tokens spelt out, so that it shows who said what.
    pub prompt: Option<String>,
    /// The whole output, with any reasoning, calls and stop string.
    pub output: Option<String>,
}

/// Why a file proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadProof {
    /// It is from a later release, or is no proof.
    #[error("its format is unknown; this release reads `{FORMAT}`")]
    Format,
    /// It is forged, or from another cluster.
    #[error("the judge of this cluster did not sign it; is it from another cluster?")]
    Signature,
    /// This field is not what was signed.
    #[error("the judge signed another `{0}` than the file states")]
    Altered(&'static str),
    /// The file names a model with this root.
    #[error("it is for another model, whose root is {0}; name that with --model")]
    OtherModel(Root),
    /// This field is not what its tokens spell.
    #[error("its `{0}` is not what its tokens spell")]
    Text(&'static str),
    /// The model could not have been given such an order.
    #[error("its `order` is one that the model cannot run")]
    Order,
    /// The replay made another token in this place.
    #[error(
        "the model's output differs from token {0} on, so the answer is wrong, or its `order` has been changed"
    )]
    WrongToken(usize),
    /// The replay made the same tokens, and ended in another state.
    #[error(
        "the replay does not reach the signed root, so the server's run was wrong, or its `order` has been changed"
    )]
    WrongRoot,
}

impl SavedProof {
    /// The proof of the answer in `transcript`.
    pub fn new(transcript: Transcript, signed: CertifiedReceipt, texts: Texts) -> Self {
        let Transcript { model, task, mut prompt, output, .. } = transcript;
        let steering = prompt.split_off(prompt.len().min(task.prompt_len as usize));
        let Sampling { temperature_q16, top_p_q16, seed } = task.sampling;
        let Receipt { id, root, price, claimed_at, window_closes_at, .. } = signed.body;
        Self {
            format: FORMAT.to_owned(),
            id,
            model: Hex(model),
            prompt: texts.prompt,
            text: texts.output,
            order: Order {
                tokens: prompt,
                steering,
                temperature_q16,
                top_p_q16,
                seed: seed.to_string(),
                stop_tokens: task.stop,
                max_tokens: task.max_tokens,
            },
            receipt: Fields {
                server: signed.server,
                tokens: output,
                salt: Hex(task.salt),
                root: Hex(root),
                price,
                claimed_at_ms: claimed_at,
                window_closes_at_ms: window_closes_at,
                signed: Hex(signed),
            },
        }
    }

    /// The root of the model that the file names.
    pub fn model(&self) -> Root {
        self.model.0
    }

    /// Whether the file is of this claim. That checks no signature.
    pub fn is_of(&self, receipt: &Receipt, server: PartyKey) -> bool {
        let signed = &self.receipt.signed.0;
        (&signed.body, signed.server) == (receipt, server)
    }

    /// What the replicas of the cluster with this `genesis` signed, if the file states the same. This needs no model.
    pub fn receipt(&self, genesis: &Genesis) -> Result<&CertifiedReceipt, BadProof> {
        if self.format != FORMAT {
            return Err(BadProof::Format);
        }
        let Fields { server, tokens, salt, root, price, signed: Hex(signed), .. } = &self.receipt;
        if !signed.holds(genesis) {
            return Err(BadProof::Signature);
        }
        let body = &signed.body;
        let is_output = tokens.len() == body.output_len as usize
            && OutputKey::of(salt.0).root(tokens) == body.output_root;
        let comparisons = [
            ("id", self.id == body.id),
            ("server", *server == signed.server),
            ("root", root.0 == body.root),
            ("price", *price == body.price),
            ("claimed_at_ms", self.receipt.claimed_at_ms == body.claimed_at),
            ("window_closes_at_ms", self.receipt.window_closes_at_ms == body.window_closes_at),
            ("tokens` or `salt", is_output),
        ];
        let altered = comparisons.into_iter().find(|(_, is_same)| !is_same);
        altered.map_or(Ok(signed), |(field, _)| Err(BadProof::Altered(field)))
    }

    /// Checks every field, by a replay on `engine`. `spell` gives the texts of a prompt and an output.
    pub fn check(
        &self,
        genesis: &Genesis,
        engine: &Engine,
        spell: impl FnOnce(&[Token], &[Token]) -> Texts,
    ) -> Result<Texts, BadProof> {
        let signed_root = self.receipt(genesis)?.body.root;
        if engine.model().root() != self.model() {
            return Err(BadProof::OtherModel(self.model()));
        }
        let (task, input) = self.task().ok_or(BadProof::Order)?;
        let output = &self.receipt.tokens;
        let texts = spell(&self.order.tokens, output);
        if texts.prompt != self.prompt {
            return Err(BadProof::Text("prompt"));
        }
        if texts.output != self.text {
            return Err(BadProof::Text("text"));
        }
        let mut replay = Replay::new(engine, &task, &input, output).map_err(|_| BadProof::Order)?;
        let root = replay.root();
        let made = replay.output();
        if made != output {
            let agreed = made.iter().zip(output).take_while(|(made, claimed)| made == claimed);
            return Err(BadProof::WrongToken(agreed.count()));
        }
        if root == signed_root { Ok(texts) } else { Err(BadProof::WrongRoot) }
    }

    /// The task, and its prompt with the steering. None if no order can be so large.
    fn task(&self) -> Option<(Task, Vec<Token>)> {
        let Order { tokens, steering, seed, stop_tokens, .. } = &self.order;
        let input = [&tokens[..], steering].concat();
        // A run's state has room for only so many stop tokens, so the root would not cover more.
        if input.len() > MAX_TOKENS || stop_tokens.len() > MAX_STOP_TOKENS {
            return None;
        }
        let task = Task {
            prompt_len: tokens.len() as u32,
            steering_len: steering.len() as u32,
            prompt_root: tokens_root(&input),
            sampling: Sampling {
                temperature_q16: self.order.temperature_q16,
                top_p_q16: self.order.top_p_q16,
                seed: seed.parse().ok()?,
            },
            stop: stop_tokens.clone(),
            max_tokens: self.order.max_tokens,
            salt: self.receipt.salt.0,
        };
        Some((task, input))
    }
}
