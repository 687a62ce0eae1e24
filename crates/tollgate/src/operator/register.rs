//! Registers a model.

use std::fmt;

use tollgate_model_import::{Catalog, ModelName};

use super::Office;
use crate::output::Output;
use crate::party::{manifest, name_among};
use crate::patience::patiently;

/// Admit a model to the market, for good
#[derive(clap::Args)]
pub struct Args {
    /// tiny, micro, smollm2, gemma3, 7b-shape, hf:ORG/NAME, a folder of safetensors, or a GGUF file, which will go by its name less `.gguf`
    #[arg(long)]
    model: ModelName,
    /// What to call it instead, if another model has that name. Its gateways then need the same --name
    #[arg(long)]
    name: Option<String>,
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
    let registered = patiently(client, client.models()).await?;
    let model = name_among(&args.model, registered.iter().filter(|model| model.name == name));
    Catalog::from_env().check_meaning(&model)?;
    let manifest = manifest(&model, &name)?;
    let root = manifest.image.root;
    super::admit::make_public_if_asked(office).await?;
    patiently(operator.client(), operator.register(manifest)).await??;
    output.print(&Report { name, root: root.to_string() })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} is registered, with the root {}.", self.name, self.root)
    }
}
