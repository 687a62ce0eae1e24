//! `tollgate verify FILE`, for the proof of an answer: a replay that needs no judge.

use std::fmt;
use std::sync::Arc;

use anyhow::Context;
use serde::Serialize;
use tollgate_constraints::Revision;
use tollgate_evidence::{SavedProof, Texts};
use tollgate_gateway::openai::proof_texts;
use tollgate_model::Engine;
use tollgate_model_import::{Catalog, ModelName};
use tollgate_protocol::{AnswerId, Credits, Genesis, PartyKey};

use crate::output::harmless;

/// An answer whose every field has been checked.
#[derive(Serialize)]
pub struct Replayed {
    id: AnswerId,
    right: bool,
    model: String,
    server: PartyKey,
    root: String,
    price: Credits,
    prompt: Option<String>,
    text: Option<String>,
}

pub fn check(saved: &str, genesis: &Genesis, model: Option<ModelName>) -> anyhow::Result<Replayed> {
    let proof: SavedProof = serde_json::from_str(saved)?;
    // Loading the model can take minutes, so a forgery is refused first.
    let signed = proof.receipt(genesis)?;
    let name = model.with_context(|| {
        format!("it takes a replay; give --model, for the model whose root is {}", proof.model())
    })?;
    let catalog = Catalog::from_env();
    // In a market that an earlier release founded, a name keeps the meaning that it had then.
    let title = name.title();
    let meaning = |revision| name.in_market([(title.as_str(), proof.model(), revision)]);
    let [latest, first] = [Revision::LATEST, Revision::First].map(meaning);
    let mut meanings = vec![latest.clone(), latest.before_byte_inputs(), first];
    meanings.dedup();
    // A model that does not fit one precision may fit the next.
    let proved = meanings.into_iter().find_map(|name| {
        let model = catalog.model(&name).ok().filter(|model| model.root() == proof.model())?;
        Some((name, model))
    });
    let (name, model) = match proved {
        Some(found) => found,
        // The check below, or the import, says what is wrong with it.
        None => (latest.clone(), catalog.model(&latest)?),
    };
    let tokenizer = catalog.tokenizer(&name)?;
    let cores = std::thread::available_parallelism()?.get();
    let engine = Engine::single_threaded(Arc::new(model)).with_shared_cores(cores);
    let Texts { prompt, output } =
        proof.check(genesis, &engine, |prompt, output| proof_texts(&tokenizer, prompt, output))?;
    Ok(Replayed {
        id: signed.body.id,
        right: true,
        model: proof.model().to_string(),
        server: signed.server,
        root: signed.body.root.to_string(),
        price: signed.body.price,
        prompt,
        text: output,
    })
}

impl fmt::Display for Replayed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, model, server, root, price, .. } = self;
        write!(
            f,
            "{}\n\nAnswer   {id}\nModel    {model}\nServer   {server}\nRoot     {root}\n\n\
             Right: the judge signed this root, at {price} credits, and this machine reaches it from the \
             file's prompt,\nbit for bit. The text above is the model's output.",
            harmless(self.text.as_deref().unwrap_or_default())
        )
    }
}
