//! The commands for people who buy answers, and for any party to see and move its credits.

pub mod answer;
pub mod ask;
pub mod balance;
mod challenge;
mod deviation;
mod evidence;
mod proof;
pub mod publish;
pub mod stake;
pub mod verify;
pub mod withdraw;

use std::path::PathBuf;

use anyhow::Context;
use tollgate_client::Client;
use tollgate_devnet::Layout;
use tollgate_model_import::ModelName;
use tollgate_protocol::{AnswerRef, AnswerView, Identity, Manifest};
use tollgate_wire::{Founding, read_key};

use crate::link;
use crate::party::{name_among, source_of};
use crate::patience::patiently;
use crate::up::{Plan, USER};

/// Where a cluster's files are.
#[derive(clap::Args)]
pub struct Place {
    /// The cluster's directory
    #[arg(long, env = "TOLLGATE_DIR", default_value = ".tollgate")]
    pub dir: PathBuf,
}

impl Place {
    /// Runs `command` with a client of the cluster's judge.
    pub fn visit<T>(
        &self,
        command: impl AsyncFnOnce(&Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.visit_as(None, command)
    }

    /// The same, on connections that belong to `owner` if there is one.
    fn visit_as<T>(
        &self,
        owner: Option<Identity>,
        command: impl AsyncFnOnce(&Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let file = Founding::cluster_path(&self.dir);
        let directory = link::directory(&file, None).context(match file.try_exists() {
            Ok(false) => "no cluster here; start one with `tollgate up`, or name its --dir",
            _ => "cannot use the cluster file",
        })?;
        let directory = owner.map(|owner| directory.as_party(&owner)).unwrap_or(directory);
        tokio::runtime::Runtime::new()?
            .block_on(async { command(&Client::follow(&directory)).await })
    }

    /// The identity in `key`, or else the local user's.
    fn identity(&self, key: Option<PathBuf>) -> anyhow::Result<Identity> {
        Ok(read_key(&key.unwrap_or_else(|| Layout::key_path(&self.dir, USER)))?)
    }

    /// The same, for a command that can do without the local user's. A `key` that is named must be there.
    fn reader(&self, key: Option<PathBuf>) -> anyhow::Result<Option<Identity>> {
        let is_named = key.is_some();
        let identity = self.identity(key);
        if is_named { identity.map(Some) } else { Ok(identity.ok()) }
    }

    /// Where this machine should find the model that the judge calls by `manifest`'s name.
    async fn model(&self, client: &Client, manifest: &Manifest) -> anyhow::Result<ModelName> {
        let local = Plan::read(&self.dir).ok().flatten().map(|plan| plan.model);
        let title = manifest.former_name().unwrap_or(&manifest.name);
        let name = local.filter(|model| model.title() == title).unwrap_or(title.to_owned().into());
        match manifest.former_name() {
            Some(_) => Ok(name.before_the_hub()),
            None => Ok(name_among(&patiently(client, source_of(client, &name)).await?, [manifest])),
        }
    }
}

/// An answer with all its games, and the manifest of its model.
async fn look_up(client: &Client, answer: AnswerRef) -> anyhow::Result<(AnswerView, Manifest)> {
    // Two replicas' word may need a second connection, so the first has a wait of its own.
    patiently(client, client.ready()).await?;
    let view = patiently(client, client.agreed_answer(answer)).await?;
    let mut view = view.context("no such claim was acknowledged, so nobody has paid for it")?;
    if view.games.next.is_some()
        && let Some(full) = patiently(client, client.answer_in_full(answer)).await?
    {
        view.games = full.games;
    }
    let manifest =
        patiently(client, client.models()).await?.into_iter().find(|it| it.root() == view.model);
    Ok((view, manifest.context("the judge has lost this answer's model")?))
}
