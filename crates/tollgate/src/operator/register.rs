//! Registers a model, or another edition of one.

use std::fmt;

use anyhow::ensure;
use tollgate_client::Party;
use tollgate_model_import::{Catalog, ModelName};
use tollgate_protocol::{Decision, Edition, Manifest};

use super::Office;
use super::audits::confirm;
use crate::output::Output;
use crate::party::{manifest, name_among, name_to_register, source_of};
use crate::patience::patiently;

/// Admit a model to the market
///
/// Weights that are registered already get another name, which may have another chat template. The same
/// servers sell both.
#[derive(clap::Args)]
pub struct Args {
    /// tiny, micro, smollm2, gemma3, 7b-shape, hf:ORG/NAME, a folder of safetensors, or a GGUF file, which will go by its name less `.gguf`
    #[arg(long)]
    model: ModelName,
    /// What to call it instead, if another model has that name
    #[arg(long)]
    name: Option<String>,
    /// Where others get these files, if --model is a path. Parties fetch hf:ORG/NAME@COMMIT by themselves; anything else is only shown
    #[arg(long, value_name = "TEXT")]
    source: Option<String>,
    /// Replace the tokenizer or chat template that this name has. Its gateways need the new files at their next start
    #[arg(long)]
    replace: bool,
}

#[derive(serde::Serialize)]
struct Report {
    name: String,
    root: String,
}

pub async fn execute(args: Args, office: &Office, output: Output) -> anyhow::Result<()> {
    // Before the import, which can take minutes.
    let operator = office.party()?;
    let name = args.name.unwrap_or_else(|| args.model.title());
    let client = operator.client();
    let editions = patiently(client, client.editions()).await?;
    let model = patiently(client, source_of(client, &args.model)).await?;
    let model = match editions.iter().find(|edition| edition.name == name) {
        Some(edition) => name_among(&model, [edition]),
        None => {
            let (models, charter) =
                patiently(client, async { tokio::join!(client.models(), client.charter()) })
                    .await?;
            name_to_register(&model, models, &charter)?
        }
    };
    let catalog = Catalog::from_env();
    catalog.check_meaning(&model)?;
    let manifest = manifest(&model, &name)?;
    let root = manifest.root();
    super::admit::make_public_if_asked(office).await?;
    let mut siblings = editions.iter().filter(|it| it.root() == root).peekable();
    let is_new = siblings.peek().is_none();
    let tokenizer = siblings.find(|it| it.name == name).and_then(|it| it.tokenizer);
    ensure!(
        args.replace || tokenizer.is_none() || tokenizer == manifest.tokenizer,
        "{name} has another tokenizer or chat template; add --replace, or choose a new --name"
    );
    if is_new {
        patiently(client, operator.register(manifest.clone())).await??;
    }
    let source = args.source.or(catalog.portable_name(&model)?.map(String::from));
    patiently(client, describe(&operator, &manifest, source)).await??;
    output.print(&Report { name, root: root.to_string() })
}

/// Records where the files of a registered model are. With no `source`, one that has the same files stays.
pub async fn describe(
    operator: &Party,
    manifest: &Manifest,
    source: Option<String>,
) -> anyhow::Result<()> {
    let tokenizer = manifest.tokenizer.expect("an imported model has a tokenizer");
    let charter = operator.client().charter().await;
    let known = charter.edition(&manifest.name).filter(|it| it.tokenizer == tokenizer);
    let source = source.or(known.map(|it| it.source.clone())).unwrap_or_default();
    let edition =
        Edition { name: manifest.name.clone(), model: manifest.root(), tokenizer, source };
    confirm(operator.decide(Decision::Describe(edition)).await)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} is registered, with the root {}.", self.name, self.root)
    }
}
