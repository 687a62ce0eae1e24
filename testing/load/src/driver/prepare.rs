//! All that the judge must hold before time 0.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tollgate_client::Client;
use tollgate_protocol::{
    Bisection, Credits, Economics, Identity, Lengths, PartyKey, Speed, Tariff,
};
use tollgate_rules::{audit_price, default_tariff};

use super::Run;
use super::backlog::Backlog;
use crate::history::describe;
use crate::plan::{Member, STAKE};

/// More than the busiest user of a long run can spend.
const BALANCE: Credits = Credits(1 << 34);
const FUNDED_AT_ONCE: usize = 4096;

impl Run {
    pub(super) async fn prepare(self: &Arc<Self>, operator: Identity) -> Result<Backlog> {
        self.record_plan();
        // None of this belongs in the history.
        let client = Client::connect(&self.cluster);
        let operator = client.party(operator);
        operator.register(self.manifest.clone()).await.context("cannot register the model")?;
        operator.admit(operator.key(), true).await.context("cannot admit the driver")?;
        let fund = async |member| {
            let identity = self.cast.identity(member);
            if let Member::User(_) = member {
                return operator.issue(identity.key(), BALANCE).await;
            }
            let for_refunds = if let Member::Watcher(_) = member { BALANCE } else { Credits::ZERO };
            operator.issue(identity.key(), STAKE + for_refunds).await?;
            // Servers too, since those of one share read on the connection of the first.
            if !matches!(member, Member::Gateway(_) | Member::Retired(_)) {
                operator.admit(identity.key(), true).await?;
            }
            let party = client.party(identity);
            if let Some(standby) = self.standby_key(member) {
                party.name_standby(Some(standby)).await?;
            }
            party.stake(STAKE).await?;
            if let Member::Retired(_) = member {
                party.declare(Speed::new(u64::MAX)).await?;
            }
            Ok(())
        };
        let members = stream::iter(self.members());
        let funded = members.map(Ok).try_for_each_concurrent(FUNDED_AT_ONCE, fund).await;
        funded.context("cannot fund the parties")?;
        let unaudited = operator.amend(|terms| Economics { audit_share_ppm: 0, ..terms }).await;
        unaudited.context("cannot stop audits for the backlog")?;
        let backlog = self.load_backlog(&client).await?;
        self.start_audits(&operator).await?;
        Ok(backlog)
    }

    fn members(&self) -> impl Iterator<Item = Member> + use<> {
        self.plan
            .shares(self.split)
            .into_values()
            .flatten()
            .chain(self.plan.retired())
            .chain(self.plan.users())
    }

    fn standby_key(&self, member: Member) -> Option<PartyKey> {
        self.plan.standby_of(member).map(|standby| self.cast.identity(standby).key())
    }

    /// What every server asks.
    pub(super) fn tariff(&self) -> Tariff {
        default_tariff(self.cluster.genesis.terms, &self.manifest)
    }

    /// What the driver knows and no client does: who is honest, and which answers are wrong.
    fn record_plan(&self) {
        if !self.recorder.keeps_history() {
            return;
        }
        let run = json!({
            "kind": "run",
            "version": 2,
            "workload": self.plan.workload,
            "genesis": self.cluster.genesis,
            "nodes_per_position": self.manifest.graph.nodes_per_position(),
        });
        self.recorder.record(|| run);
        self.record_parties();
        self.record_contests();
    }

    fn record_parties(&self) {
        let shares = self.plan.shares(self.split).into_iter();
        let hosts = shares.map(|(share, members)| (share.to_string(), members));
        for (client, members) in hosts.chain([("driver".to_owned(), self.plan.retired())]) {
            for member in members {
                let role = match member {
                    Member::User(_) => "user",
                    Member::Server(_) | Member::Retired(_) => "server",
                    Member::Standby(_) => "standby",
                    Member::Watcher(_) => "watcher",
                    Member::Gateway(_) => "gateway",
                    Member::Accomplice { .. } => "accomplice",
                    Member::FalseChallenger { .. } => "false_challenger",
                };
                let key = self.cast.identity(member).key();
                let line = json!({
                    "kind": "party", "key": key, "role": role, "client": client,
                    "standby": self.standby_key(member),
                });
                self.recorder.record(|| line);
            }
        }
    }

    fn record_contests(&self) {
        let (genesis, graph) = (&self.cluster.genesis, &self.manifest.graph);
        let key = |watcher| self.cast.identity(Member::Watcher(watcher)).key();
        let watchers: Vec<_> = (0..self.plan.workload.watchers).map(key).collect();
        for contest in self.plan.contests() {
            let wish = self.plan.wish(contest.ticket, self.manifest.vocabulary);
            let lengths = Lengths::plain(wish.task.prompt_len, wish.task.max_tokens);
            let line = json!({
                "kind": "contest",
                "id": self.cast.id(genesis.cluster, self.manifest.root(), &wish),
                "storm": contest.storm,
                "lie": contest.cheat.map(|cheat| cheat.0),
                "server_play": contest.cheat.map(|cheat| cheat.1),
                "watchers": Vec::from_iter(contest.watchers.iter().map(|&it| watchers[it as usize])),
                "honest_due_s": contest.honest_challenges_at.as_secs_f64(),
                "false_due_s": contest.false_challenges_at.as_secs_f64(),
                "replay_price": audit_price(genesis.terms, &self.manifest, lengths),
                "positions": lengths.positions(),
                "most_steps": Bisection::new(graph, genesis.settings.arity).most_steps(lengths),
            });
            self.recorder.record(|| line);
        }
    }

    /// The judge's totals and every party's account, for the history.
    pub(super) async fn record_ledger(&self, backlog: &Backlog) {
        if !self.recorder.keeps_history() {
            return;
        }
        let record_overview = async || {
            let (overview, at) = (self.client.overview().await, self.clock.now());
            self.recorder.record(move || describe::overview(at, &overview));
        };
        let record_account = async |member| {
            if let Some(account) = self.client.account(self.cast.identity(member).key()).await {
                let price = backlog.unsampled_prices.get(&account.key).copied().unwrap_or(0);
                let unread = json!({ "unread_price": price });
                self.recorder.record(move || describe::merge(describe::account(&account), unread));
            }
        };
        record_overview().await;
        let members = stream::iter(self.members());
        members.for_each_concurrent(super::READS_AT_ONCE, record_account).await;
        record_overview().await;
    }
}
