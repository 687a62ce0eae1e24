//! Closes a model to new sales.

use std::fmt;

use anyhow::Context;
use tollgate_protocol::Decision;

use super::Office;
use super::audits::confirm;
use crate::output::Output;
use crate::patience::patiently;

/// Close a model to new sales, under all its names. Its open answers and games go on
#[derive(clap::Args)]
pub struct Args {
    /// The model's name, as `tollgate market` gives it
    model: String,

    /// Open it again
    #[arg(long)]
    undo: bool,
}

#[derive(serde::Serialize)]
struct Report {
    names: Vec<String>,
    retired: bool,
}

pub async fn execute(args: Args, office: &Office, output: Output) -> anyhow::Result<()> {
    let operator = office.party()?;
    let client = operator.client();
    let editions = patiently(client, client.editions()).await?;
    let model = editions.iter().find(|it| it.name == args.model).map(|it| it.root());
    let model = model
        .with_context(|| format!("no model is called {}; see `tollgate market`", args.model))?;
    let is_retired = !args.undo;
    confirm(patiently(client, operator.decide(Decision::Retire { model, is_retired })).await?)?;
    let names = editions.into_iter().filter(|it| it.root() == model).map(|it| it.name);
    output.print(&Report { names: names.collect(), retired: is_retired })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let state = match self.retired {
            true => "retired. Keep its servers and watchers running until its answers are settled",
            false => "open to sales",
        };
        write!(f, "{}: {state}.", self.names.join(", "))
    }
}
