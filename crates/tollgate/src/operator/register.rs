//! Registers a model.

use std::fmt;

use tollgate_catalog::{Catalog, ModelName};

use super::Office;
use crate::output::Output;
use crate::patience::patiently;

/// Admit a model to the market, for good
#[derive(clap::Args)]
pub struct Args {
    /// tiny, smollm2, gemma3, 7b-shape, or the path of a GGUF file, which will go by its name less `.gguf`
    #[arg(long)]
    model: ModelName,
}

#[derive(serde::Serialize)]
struct Report {
    name: String,
    root: String,
}

pub async fn execute(Args { model }: Args, office: &Office, output: Output) -> anyhow::Result<()> {
    // Before the import, which can take minutes.
    let operator = office.party()?;
    let name = model.title();
    let manifest = tollgate_player::manifest(&Catalog::from_env().model(&model)?, &name);
    let root = manifest.image.root;
    patiently(operator.register(manifest)).await??;
    output.print(&Report { name, root: root.to_string() })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} is registered, with the root {}.", self.name, self.root)
    }
}
