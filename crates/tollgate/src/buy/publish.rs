//! `tollgate publish`: a buyer lets anyone read one of its answers.

use std::fmt;
use std::path::PathBuf;

use tollgate_protocol::AnswerId;

use super::Place;
use crate::output::Output;
use crate::patience::patiently;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    place: Place,
    /// The answer's id, which is the `id` of its completion
    id: AnswerId,
    /// The buyer's key file [default: the local user's]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
}

#[derive(serde::Serialize)]
struct Report {
    id: AnswerId,
    public: bool,
}

pub fn execute(Args { place, id, key }: Args, output: Output) -> anyhow::Result<()> {
    publish(&place, id, key)?;
    output.print(&Report { id, public: true })
}

pub(super) fn publish(place: &Place, id: AnswerId, key: Option<PathBuf>) -> anyhow::Result<()> {
    let buyer = place.identity(key)?;
    place.visit_as(Some(buyer.clone()), async |client| {
        Ok(patiently(client, client.party(buyer).publish(id)).await??)
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Anyone can now read the prompt and the output of {:.16}.", self.id)
    }
}
