//! How servers, standbys and watchers start.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tollgate_client::{Client, Party};
use tollgate_model::{Model, Revision};
use tollgate_model_import::{Catalog, ModelName};
use tollgate_player::Unfit;
use tollgate_player_runtime::check_fitness;
use tollgate_protocol::{Charter, Credits, Manifest, PartyKey, Retirement, Side};
use tollgate_service::Probes;

use crate::meanings::{Market, held_by};
pub use crate::meanings::{name_among, revision};

/// How long a party that is too slow, or short of credits, waits before it looks again.
pub const RETRY: Duration = Duration::from_secs(2);

/// The manifest with which the operator registers `model` under `name`.
pub fn manifest(model: &ModelName, name: &str) -> anyhow::Result<Manifest> {
    let catalog = Catalog::from_env();
    let manifest = tollgate_player::manifest(&catalog.model(model)?, name);
    Ok(Manifest { tokenizer: Some(catalog.tokenizer(model)?.digest()), ..manifest })
}

/// The model that `name` means for a key and the side that it plays, and the judge's manifest of it. It waits for a
/// registration that a restore may have undone.
pub async fn load(
    client: &Client,
    name: ModelName,
    player: (PartyKey, Side),
) -> anyhow::Result<(Arc<Model>, Manifest)> {
    let mut tried = None;
    loop {
        let mismatch = match weights(client, name.clone(), player).await {
            Ok(model) => match registered(client, &model).await {
                Ok(manifest) => return Ok((model, manifest)),
                Err(unknown) => unknown,
            },
            // Only the operator's record says which files a mere title means.
            Err(error) if name.is_only_a_title() => error,
            Err(error) => return Err(error),
        };
        excuse_after_restore(client, mismatch).await?;
        // An import can take minutes, so it is made again only once the name may mean something else.
        loop {
            let now = Some((client.models().await.len(), client.charter().await.editions));
            if now != tried {
                tried = now;
                break;
            }
            sleep(RETRY).await;
        }
    }
}

/// The files that the operator has recorded for `name`, if that is no more than a title. Otherwise it is `name`.
pub async fn source_of(client: &Client, name: &ModelName) -> ModelName {
    if !name.is_only_a_title() {
        return name.clone();
    }
    let charter = client.charter().await;
    let source = charter.edition(&name.title()).map(|it| ModelName::from(it.source.clone()));
    // The operator's word must not have a party open a file of its own machine.
    source.filter(|source| !source.is_local()).unwrap_or_else(|| name.clone())
}

/// What `name` means for the tokenizer of the model with this `title`, in the market of `client`. Only a name
/// that is a mere title, or has had two tokenizers, waits for the judge.
pub async fn name_in_market(client: &Client, name: &ModelName, title: &str) -> ModelName {
    let name = &source_of(client, name).await;
    if name.before_the_hub() == *name {
        return name.clone();
    }
    name_among(name, client.models().await.iter().filter(|model| model.name == title))
}

/// What `name` is to mean when it is registered under a new title. Files that the market sells already keep their
/// weights, so that the servers which run them can sell the new title.
pub fn name_to_register(
    name: &ModelName,
    mut models: Vec<Manifest>,
    charter: &Charter,
) -> anyhow::Result<ModelName> {
    // A new title is how the files of the first revision get the latest.
    models.retain(|it| charter.closes_at(it.root()).is_none() && revision(it) != Revision::First);
    if name.before_byte_inputs() == *name
        || models.iter().all(|it| Model::has_byte_inputs(&it.graph))
    {
        return Ok(name.clone());
    }
    let catalog = Catalog::from_env();
    let vocabulary = catalog.model(name)?.shape().vocabulary;
    models.retain(|it| it.vocabulary as usize == vocabulary);
    let market = Market { models, held: vec![], closed: vec![] };
    let import =
        |name: &ModelName| catalog.model(name).map(|it| (it.root(), (it.root(), name.clone())));
    let (root, meaning) = market.find(name, |_| None, import)?;
    Ok(if market.models.iter().any(|it| it.root() == root) { meaning } else { name.clone() })
}

/// The model that `name` means for `key`, which plays this `side`, in the market of `client`. It is the one on which
/// the key has anything, whatever the operator has registered since.
pub async fn weights(
    client: &Client,
    name: ModelName,
    (key, side): (PartyKey, Side),
) -> anyhow::Result<Arc<Model>> {
    let name = source_of(client, &name).await;
    if name.before_byte_inputs() == name {
        return import(name).await;
    }
    let (models, account, charter) =
        tokio::join!(client.models(), client.account(key), client.charter());
    // A watcher may hold nothing, and still has a retired model's last answers to check.
    let window_ms = client.genesis().settings.challenge_window_ms;
    let is_closed =
        |it: &&Retirement| side == Side::Server || it.closes_at.after(window_ms) < client.now();
    let closed = charter.retired.iter().filter(is_closed).map(|it| it.model).collect();
    let market = Market { models, held: account.as_ref().map(held_by).unwrap_or_default(), closed };
    let search = move || {
        let catalog = Catalog::from_env();
        let tokenizer = |name: &ModelName| Some(catalog.tokenizer(name).ok()?.digest());
        let import = |name: &ModelName| catalog.model(name).map(|model| (model.root(), model));
        market.find(&name, tokenizer, import)
    };
    Ok(spawn_blocking(search).await??.into())
}

async fn import(name: ModelName) -> anyhow::Result<Arc<Model>> {
    // It can take minutes, and must not keep a request to stop waiting.
    Ok(spawn_blocking(move || Catalog::from_env().model(&name)).await??.into())
}

/// The judge's manifest of `model`.
pub async fn registered(client: &Client, model: &Model) -> anyhow::Result<Manifest> {
    let root = model.root();
    let manifest = client.models().await.into_iter().find(|manifest| manifest.root() == root);
    manifest.with_context(|| {
        format!("model {root} is unknown to the judge; ask the operator to register it")
    })
}

/// Takes a `mismatch` between a role's flags and what the operator has registered. In a market that has never gone
/// back the flags are wrong, so this fails. In any other the operator may have yet to repeat a decision, and no
/// supervisor need be there to start the role again, so this only logs it.
pub async fn excuse_after_restore(client: &Client, mismatch: anyhow::Error) -> anyhow::Result<()> {
    if client.charter().await.epoch == 0 {
        return Err(mismatch);
    }
    tracing::warn!("waiting, since a restore may have undone a registration: {mismatch:#}");
    Ok(())
}

/// Waits until this machine is fit to play, and says how many times the floor speed it has.
pub async fn fitness(
    model: &Arc<Model>,
    manifest: &Manifest,
    probes: &Probes,
) -> Result<f64, Unfit> {
    loop {
        let (model, manifest) = (model.clone(), manifest.clone());
        let check = spawn_blocking(move || check_fitness(&model, &manifest));
        match check.await.expect("the check does not panic") {
            Err(slow @ Unfit::TooSlow { .. }) => wait(probes, slow.to_string()).await,
            result => return result,
        }
    }
}

/// Stakes what it may, once that is enough to be bonded. As many credits stay in its balance as it has
/// ever unstaked. Without a `limit`, so do `kept_percent` of all its credits.
pub async fn stake(party: &Party, limit: Option<Credits>, kept_percent: u8, probes: &Probes) {
    let (client, key) = (party.client(), party.key());
    loop {
        let (overview, account) = tokio::join!(client.overview(), client.account(key));
        let min_stake = overview.terms.min_stake;
        let (funds, is_bonded) = account.map(|it| (it.funds, it.is_bonded)).unwrap_or_default();
        let credits = funds.balance + funds.escrowed + funds.stake + funds.locked;
        let kept = credits.percent(kept_percent).min(credits - min_stake.min(credits));
        let all_but = |kept: Credits| funds.total_staked + funds.balance - kept.min(funds.balance);
        let total = match limit {
            Some(limit) => all_but(funds.total_unstaked).min(limit),
            None => all_but(funds.total_unstaked + kept),
        };
        let more = total.max(funds.total_staked) - funds.total_staked;
        let is_enough = is_bonded || funds.stake + funds.locked + more >= min_stake;
        if is_enough && party.stake(total).await.is_ok() {
            return;
        }
        let why = format!(
            "{key} cannot stake {min_stake} credits; add credits, raise --stake, or put \
             back what was unstaked with `tollgate stake`"
        );
        wait(probes, why).await;
    }
}

/// Waits until the party may read every answer, and says once that it does.
pub async fn admitted(party: &Party, probes: &Probes) {
    let key = party.key();
    let is_admitted = async || party.client().access(key).await.reads_all();
    if is_admitted().await {
        return;
    }
    wait(probes, not_admitted(key)).await;
    while !is_admitted().await {
        sleep(RETRY).await;
    }
}

/// Why a watcher with this `key` cannot work, and what to do about it.
pub(crate) fn not_admitted(key: PartyKey) -> String {
    format!(
        "this market is private, and this key is not admitted; ask the operator to run \
         `tollgate operator admit {key}`"
    )
}

/// Says `why` the role is not ready, and pauses.
pub async fn wait(probes: &Probes, why: String) {
    tracing::warn!("not ready yet: {why}");
    probes.ready_when(move || Err(why.clone()));
    sleep(RETRY).await;
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{Funds, Transaction};

    use super::*;
    use crate::far_judge::FarJudge;

    #[tokio::test(start_paused = true)]
    async fn a_start_with_no_limit_stakes_new_credits_and_none_that_were_unstaked() {
        // It has staked 900 of 1000, and unstaked 800. The second has been issued 1000 more.
        for (balance, total) in [(900, 900), (1900, 1800)] {
            let judge = FarJudge::new(Duration::from_millis(1));
            judge.account.lock().unwrap().funds = Funds {
                balance: Credits(balance * 1000),
                stake: Credits(100_000),
                total_staked: Credits(900_000),
                total_unstaked: Credits(800_000),
                ..Funds::default()
            };
            let party = judge.client().party(tollgate_wire::new_identity());
            stake(&party, None, 10, &Probes::default()).await;
            let (sent, _) = judge.transactions.lock().unwrap().pop().unwrap();
            assert_eq!(sent, Transaction::Stake { total: Credits(total * 1000) });
        }
    }
}
