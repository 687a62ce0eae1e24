//! `tollgate verify FILE`: check a mirror's evidence against the judge, with only the cluster file.

use std::fs::File;
use std::io::{BufReader, Read};
use std::path::Path;

use anyhow::Context;
use tollgate_judge_state::LocalHost;
use tollgate_mirror::{Finding, MAGIC};
use tollgate_wire::{Cluster, Founding};

use super::Place;

pub fn is_evidence(path: &Path) -> bool {
    // To look into a pipe would use its bytes up.
    if !path.is_file() {
        return false;
    }
    let mut start = [0; MAGIC.len()];
    File::open(path).and_then(|mut file| file.read_exact(&mut start)).is_ok() && start == MAGIC
}

pub fn check(path: &Path, place: &Place) -> anyhow::Result<Finding> {
    let cluster = Cluster::read(&Founding::cluster_path(&place.dir))
        .context("the replicas' keys are in the cluster file; name the --dir that holds it")?;
    let scratch = tempfile::tempdir().context("cannot make room to run the log; set TMPDIR")?;
    let (host, _threads) = LocalHost::open(scratch.path())?;
    let open = || File::open(path).map(BufReader::new);
    let verifying = tollgate_mirror::verify(&cluster.genesis, open, host);
    let finding = tokio::runtime::Runtime::new()?.block_on(verifying);
    finding.with_context(|| format!("{} proves nothing against the judge", path.display()))
}
