//! Founds a judge from a directory in which `operator wait` will not.

use std::fmt;

use crate::patience::patiently_as_peer;

use super::{Office, new_history_id};
use crate::output::Output;

#[derive(serde::Serialize)]
struct Report {
    history: String,
}

pub async fn execute(office: &Office, output: Output) -> anyhow::Result<()> {
    let history = patiently_as_peer(office.recovery()?.found(new_history_id())).await??;
    output.print(&Report { history: history.id.to_string() })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "The judge is founded, in history {}. See `tollgate operator wait`.",
            self.history
        )
    }
}
