//! `tollgate verify FILE`: check a saved response, an answer's proof or a step proof, with no judge.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::fs::File;
use std::io::{BufReader, Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use serde::Serialize;
use serde::de::IgnoredAny;
use tollgate_evidence::{
    Ruling, SavedReceipt, SavedResponse, SavedStep, Vouched, earlier_receipts,
};
use tollgate_model_import::{Catalog, ModelName};
use tollgate_protocol::{AnswerId, AnswerNo, AnswerRef, Credits, LogTime, Receipt};
use tollgate_wire::{Cluster, Founding, decode_text};

use super::proof::{self, Replayed};
use super::{Place, look_up};
use crate::output::harmless;
use crate::patience::patiently;
use crate::up::Plan;

/// Room for about half a million tokens, each with the most log-probabilities.
const MAX_FILE_BYTES: u64 = 1 << 30;

/// What a file shows. One that shows nothing is an error.
#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Finding {
    Receipt {
        #[serde(flatten)]
        receipt: Proven,
        /// Empty unless the choices have receipts of their own.
        choices: Vec<Proven>,
        unchecked: BTreeSet<String>,
    },
    Proof(Replayed),
    StepProof {
        id: AnswerId,
        place: String,
        #[serde(flatten)]
        ruling: Ruling,
        unchecked: &'static [&'static str],
    },
}

/// What the judge has signed of one answer.
#[derive(Serialize)]
pub struct Proven {
    id: AnswerId,
    number: AnswerNo,
    root: String,
    output_tokens: u32,
    output_root: String,
    price: Credits,
    window_closes_at_ms: LogTime,
}

pub fn check(path: &Path, place: &Place, model: Option<ModelName>) -> anyhow::Result<Finding> {
    let file = File::open(path).with_context(|| {
        format!("{} is neither an answer's id nor a file that can be read", path.display())
    })?;
    let invalid = || format!("{} is no valid receipt or proof", path.display());
    let saved = read(file).with_context(invalid)?;
    let kind = Kind::of(&saved).with_context(invalid)?;
    if kind == Kind::StepProof {
        return step(&saved).with_context(invalid);
    }
    let read_cluster = || {
        Cluster::read(&Founding::cluster_path(&place.dir))
            .context("the replicas' keys are in the cluster file; name the --dir that holds it")
    };
    if kind == Kind::Proof {
        let model = model.or_else(|| Some(Plan::read(&place.dir).ok()??.model));
        let replayed = proof::check(&saved, &read_cluster()?.genesis, model);
        return replayed.map(Finding::Proof).with_context(invalid);
    }
    let response = SavedResponse::read(&saved).with_context(invalid)?;
    let finding = receipts(&response, &read_cluster()?, place).with_context(invalid)?;
    if let Some(model) = model {
        let tokenizer = Catalog::from_env().tokenizer(&model)?;
        let decode = |tokens: &[_]| tokenizer.decode(tokenizer.without_end(tokens)).ok();
        response.check_texts(decode).with_context(invalid)?;
    }
    Ok(finding)
}

fn read(file: File) -> anyhow::Result<String> {
    let mut bytes = vec![];
    file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() as u64 <= MAX_FILE_BYTES,
        "it has over {} MiB; keep only each `id` and `receipt`, or save each choice by itself",
        MAX_FILE_BYTES >> 20
    );
    Ok(decode_text(bytes)?)
}

#[derive(PartialEq)]
enum Kind {
    Response,
    Proof,
    StepProof,
}

impl Kind {
    fn of(saved: &str) -> anyhow::Result<Self> {
        let fields: BTreeMap<String, IgnoredAny> = serde_json::from_str(saved)?;
        let has = |name: &str| fields.contains_key(name);
        // A proof that has lost fields must not pass as a response, of which less is checked.
        if has("order") || has("receipt") && (has("format") || has("prompt")) {
            return Ok(Self::Proof);
        }
        ensure!(
            has("proof") || has("receipt"),
            "save one from /v1/answers/ID/proof, or with `ask --save-receipt` or `answer --save-proof`"
        );
        Ok(if has("proof") { Self::StepProof } else { Self::Response })
    }
}

/// Only its owner can read a new file, since a receipt has the answer's tokens and salt.
pub fn save(path: &Path, json: &str) -> anyhow::Result<()> {
    check_is_replaceable(path)?;
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path);
    let write = |mut file: File| {
        // A file that is there already keeps its mode. Some file systems have none to set.
        if file.metadata()?.is_file() {
            _ = file.set_permissions(PermissionsExt::from_mode(0o600));
        }
        file.write_all(json.as_bytes())
    };
    file.and_then(write).with_context(|| format!("cannot write {}", path.display()))
}

#[test]
fn a_file_that_is_saved_over_is_readable_only_by_its_owner() {
    let file = tempfile::NamedTempFile::new().unwrap();
    file.as_file().set_permissions(PermissionsExt::from_mode(0o644)).unwrap();
    save(file.path(), "{}").unwrap();
    assert_eq!(file.path().metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

/// Fails if `path` has anything but a receipt or a step proof, such as a key.
pub fn check_is_replaceable(path: &Path) -> anyhow::Result<()> {
    if !path.metadata().is_ok_and(|it| it.is_file() && it.len() > 0) {
        return Ok(());
    }
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let fields = serde_json::from_reader::<_, BTreeMap<String, IgnoredAny>>(BufReader::new(file));
    ensure!(
        fields.is_ok_and(|it| it.contains_key("receipt") || it.contains_key("proof")),
        "{} holds something else than a receipt or a step proof; name another file",
        path.display()
    );
    Ok(())
}

fn step(saved: &str) -> anyhow::Result<Finding> {
    let saved: SavedStep = serde_json::from_str(saved)?;
    let ruling = saved.check()?;
    let unchecked = saved.unchecked();
    Ok(Finding::StepProof { id: saved.answer, place: saved.place, ruling, unchecked })
}

fn receipts(response: &SavedResponse, cluster: &Cluster, place: &Place) -> anyhow::Result<Finding> {
    let of_choice =
        |(no, saved)| receipt(saved, cluster, place).with_context(|| format!("choice {no}"));
    Ok(Finding::Receipt {
        receipt: receipt(&response.receipt, cluster, place)?,
        choices: response.choices.iter().enumerate().map(of_choice).collect::<Result<_, _>>()?,
        unchecked: response.unchecked.clone(),
    })
}

fn receipt(saved: &SavedReceipt, cluster: &Cluster, place: &Place) -> anyhow::Result<Proven> {
    let receipt = match saved.check(&cluster.genesis)? {
        Vouched::ByQuorum(receipt) => receipt,
        Vouched::ByTooFew(receipt) => confirm(saved, receipt, cluster, place).map(|()| receipt)?,
    };
    Ok(Proven {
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
    let mut refusal = None;
    for path in earlier_receipts::paths(&place.dir) {
        if !path.try_exists()? {
            break;
        }
        let is_listed = File::open(&path)
            .and_then(|list| earlier_receipts::contains(list, cluster.genesis.cluster, receipt));
        refusal = Some(match is_listed {
            Ok(true) => return Ok(()),
            Ok(false) => anyhow!(
                "fewer than three replicas have signed it, and by {} the market had no such purchase at its upgrade",
                path.display()
            ),
            Err(error) => anyhow!(error).context(format!("cannot use {}", path.display())),
        });
    }
    if let Some(refusal) = refusal {
        return Err(refusal);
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
            place.dir.join(earlier_receipts::FILE).display()
        )
    })
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Receipt { receipt, choices, unchecked } => {
                let Proven { id, root, output_tokens, price, .. } = receipt;
                writeln!(
                    f,
                    "Answer   {id}\nClaimed  {root}\n\n\
                     The judge signed this receipt, for {output_tokens} tokens at {price} credits. \
                     That makes the claim\ndurable. Whether it is right, and has the text in the file, \
                     takes `verify` with its id, or with its proof."
                )?;
                if !choices.is_empty() {
                    writeln!(
                        f,
                        "\nEach choice is an answer of its own, and the judge signed each receipt:"
                    )?;
                }
                for (no, Proven { id, output_tokens, price, .. }) in choices.iter().enumerate() {
                    writeln!(f, "{no:<8} {id}, {output_tokens} tokens at {price} credits")?;
                }
                write_unchecked(f, &Vec::from_iter(unchecked.iter().map(String::as_str)))
            }
            Self::Proof(replayed) => replayed.fmt(f),
            Self::StepProof { id, place, ruling, unchecked } => {
                let Ruling {
                    model, instruction, agreed, claimed, claimed_by, result, winner, ..
                } = ruling;
                writeln!(
                    f,
                    "Answer   {id}\nAt       {}\nModel    {model}\nRan      {instruction}\n\
                     From     {agreed}\nClaimed  {claimed}\nResult   {result}\n\n\
                     The proof holds, and the {winner} wins. That the {claimed_by} made this claim for \
                     this answer is\nin the judge's log, and not in the file.",
                    one_line(place),
                )?;
                write_unchecked(f, unchecked)
            }
        }
    }
}

fn write_unchecked(f: &mut fmt::Formatter<'_>, fields: &[&str]) -> fmt::Result {
    match fields {
        [] => write!(f, "\nThe file says nothing else."),
        _ => write!(f, "\nNot checked: {}.", one_line(&fields.join(", "))),
    }
}

fn one_line(from_file: &str) -> String {
    harmless(from_file).replace('\n', " ")
}

#[test]
fn evidence_replaces_only_other_evidence() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for json in [r#"{"receipt": {}}"#, r#"{"proof": ""}"#, "0123abcd"] {
        save(file.path(), json).unwrap();
    }
    assert!(save(file.path(), "{}").is_err());
    assert_eq!(std::fs::read_to_string(file.path()).unwrap(), "0123abcd");
}
