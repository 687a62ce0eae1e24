//! The test rigs are not shipped. Their commands run `tollgate-lab`, which has them.

use std::ffi::OsString;
use std::io::ErrorKind;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, bail};

use crate::Rigs;
use crate::output::Output;

const LAB: &str = "tollgate-lab";

/// The commands that are passed on to `tollgate-lab`.
#[derive(clap::Subcommand)]
pub enum Forwarded {
    /// Run whole markets under simulated faults, and check every promise
    Sim(Unparsed),
    /// Run a workload against five replicas, and report times and broken promises
    Load(Unparsed),
    /// Play some of a workload's parties, for a `tollgate load` on any machine
    LoadShare(Unparsed),
    /// Hold a history of what clients sent and got back against each promise
    Check(Unparsed),
}

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Unparsed {
    /// Passed on to `tollgate-lab`; `--help` lists them
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

impl Rigs for Forwarded {
    /// Becomes the `tollgate-lab` beside this program, or else the one on the `PATH`.
    fn execute(self, _: Output) -> anyhow::Result<()> {
        let beside = std::env::current_exe()?.with_file_name(LAB);
        let lab = if beside.exists() { beside } else { LAB.into() };
        // Its usage should name the command that was typed.
        let error = Command::new(&lab).arg0("tollgate").args(std::env::args_os().skip(1)).exec();
        if error.kind() == ErrorKind::NotFound {
            bail!(
                "this command is in `{LAB}`, which is not installed; in a checkout of Tollgate, run \
                 `cargo install --locked --path testing/lab`"
            );
        }
        Err(error).with_context(|| format!("cannot run {}", lab.display()))
    }
}
