//! `tollgate verify FILE`: check a saved receipt or step proof, with no judge and no model.

use std::fmt;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use serde::Serialize;
use serde_json::Value;
use tollgate_evidence::{Ruling, SavedReceipt, SavedStep, Vouched, earlier_receipts};
use tollgate_protocol::{AnswerId, AnswerNo, AnswerRef, Credits, LogTime, Receipt};
use tollgate_wire::{Cluster, Founding, decode_text};

use super::{Place, look_up};
use crate::output::harmless;
use crate::patience::patiently;

/// Room for a completion with the longest text.
const MAX_FILE_BYTES: u64 = 16 << 20;

/// What a file shows. One that shows nothing is an error.
#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Finding {
    Receipt {
        id: AnswerId,
        number: AnswerNo,
        root: String,
        output_tokens: u32,
        output_root: String,
        price: Credits,
        window_closes_at_ms: LogTime,
    },
    StepProof {
        id: AnswerId,
        place: String,
        #[serde(flatten)]
        ruling: Ruling,
    },
}

pub fn check(path: &Path, place: &Place) -> anyhow::Result<Finding> {
    let file = File::open(path).with_context(|| {
        format!("{} is neither an answer's id nor a file that can be read", path.display())
    })?;
    let examine = || {
        let mut bytes = vec![];
        file.take(MAX_FILE_BYTES).read_to_end(&mut bytes)?;
        let saved: Value = serde_json::from_str(&decode_text(bytes)?)?;
        match (saved.get("proof"), saved.get("receipt")) {
            (Some(_), _) => step(serde_json::from_value(saved)?),
            (None, Some(_)) => receipt(&serde_json::from_value(saved)?, place),
            (None, None) => bail!("save one with `ask --save-receipt` or `answer --save-proof`"),
        }
    };
    examine().with_context(|| format!("{} is no valid receipt or step proof", path.display()))
}

pub fn save(path: &Path, json: &str) -> anyhow::Result<()> {
    std::fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))
}

fn step(saved: SavedStep) -> anyhow::Result<Finding> {
    Ok(Finding::StepProof { ruling: saved.check()?, id: saved.answer, place: saved.place })
}

fn receipt(saved: &SavedReceipt, place: &Place) -> anyhow::Result<Finding> {
    let cluster = Cluster::read(&Founding::cluster_path(&place.dir))
        .context("the replicas' keys are in the cluster file; name the --dir that holds it")?;
    let receipt = match saved.check(&cluster.genesis)? {
        Vouched::ByQuorum(receipt) => receipt,
        Vouched::ByTooFew(receipt) => confirm(saved, receipt, &cluster, place).map(|()| receipt)?,
    };
    Ok(Finding::Receipt {
        id: receipt.id,
        number: receipt.answer,
        root: receipt.root.to_string(),
        output_tokens: receipt.output_len,
        output_root: receipt.output_root.to_string(),
        price: receipt.price,
        window_closes_at_ms: receipt.window_closes_at,
    })
}

/// Fails unless something besides its own signatures shows that the judge gave `receipt` before its upgrade.
fn confirm(
    saved: &SavedReceipt,
    receipt: &Receipt,
    cluster: &Cluster,
    place: &Place,
) -> anyhow::Result<()> {
    let path = place.dir.join(earlier_receipts::FILE);
    if path.try_exists()? {
        let is_listed = File::open(&path)
            .and_then(|list| earlier_receipts::contains(list, cluster.genesis.cluster, receipt))
            .with_context(|| format!("cannot use {}", path.display()))?;
        ensure!(
            is_listed,
            "fewer than three replicas have signed it, and by {} the market had no such purchase at its upgrade",
            path.display()
        );
        return Ok(());
    }
    let certified = place.visit(async |client| {
        let (view, manifest) = look_up(client, AnswerRef::Id(receipt.id)).await?;
        // The oldest release saved no tokens, but only it has sold a retired model.
        let is_earlier = saved.is_unsalted() || manifest.former_name().is_some();
        ensure!(is_earlier, "no earlier release has sold this answer");
        let certified = patiently(client, client.certify(receipt, view.server)).await?;
        certified.context("the judge has another receipt for this answer")
    });
    certified.map(drop).with_context(|| {
        format!(
            "fewer than three replicas have signed it, so it needs the upgraded judge, or the \
             operator's file {}",
            path.display()
        )
    })
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Receipt { id, root, output_tokens, price, .. } => write!(
                f,
                "Answer   {id}\nClaimed  {root}\n\n\
                 The judge signed this receipt, for {output_tokens} tokens at {price} credits. \
                 That makes the claim\ndurable. Whether it is right, and has the text in the file, \
                 takes `verify` and `answer` with its id."
            ),
            Self::StepProof { id, place, ruling } => {
                let Ruling {
                    model, instruction, agreed, claimed, claimed_by, result, winner, ..
                } = ruling;
                write!(
                    f,
                    "Answer   {id}\nAt       {}\nModel    {model}\nRan      {instruction}\n\
                     From     {agreed}\nClaimed  {claimed}\nResult   {result}\n\n\
                     The proof holds, and the {winner} wins. That the {claimed_by} made this claim for \
                     this answer is\nin the judge's log, and not in the file.",
                    harmless(place).replace('\n', " "),
                )
            }
        }
    }
}
