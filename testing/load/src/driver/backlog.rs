//! The answers that the judge holds before time 0. They are real claims of real orders, of the
//! workload's lengths, but no model has been run for them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use serde_json::json;
use tokio::time::Instant;
use tollgate_client::{Client, Party};
use tollgate_protocol::{AnswerId, ClusterId, Filing, Identity, Order, PartyKey, Receipt, Signed};

use super::census::Fingerprint;
use super::{PROGRESS_INTERVAL, Run};
use crate::control::Stub;
use crate::history::describe;
use crate::plan::{Member, Ticket};

const GROUP: u64 = 64;
const GROUPS_AT_ONCE: usize = 48;
/// How many of them are read back by id, into the history. All are in the [census](super::census).
const SAMPLE: u64 = 10_000;

#[derive(Default)]
pub struct Backlog {
    /// Every answer, in the order of their numbers.
    pub answers: Vec<Fingerprint>,
    pub sample: Vec<(AnswerId, Stub)>,
    /// What each user was charged for the answers that are not in the sample.
    pub unsampled_prices: BTreeMap<PartyKey, u64>,
}

impl Run {
    pub(super) async fn load_backlog(self: &Arc<Self>, client: &Client) -> Result<Backlog> {
        let total = self.plan.workload.backlog;
        let party = |server| client.party(self.cast.identity(self.plan.backlog_seller(server)));
        let servers: Arc<[Party]> = (0..self.plan.workload.servers).map(party).collect();
        let group = |first: u64| {
            tokio::spawn(self.clone().claim_group(first..total.min(first + GROUP), servers.clone()))
        };
        let firsts = stream::iter((0..total).step_by(GROUP as usize));
        let mut groups = firsts.map(group).buffer_unordered(GROUPS_AT_ONCE);
        let (mut backlog, started, mut shown) =
            (Backlog::default(), Instant::now(), Instant::now());
        while let Some(receipts) = groups.next().await {
            for (user, receipt) in receipts?? {
                backlog.answers.push(Fingerprint::of(&receipt));
                if receipt.answer.0 % total.div_ceil(SAMPLE) == 0 {
                    backlog.sample.push((receipt.id, Stub::of(&receipt)));
                    let line = move || json!({ "kind": "backlog", "receipt": describe::receipt(&receipt) });
                    self.recorder.record(line);
                } else {
                    *backlog.unsampled_prices.entry(user).or_default() += receipt.price.0;
                }
            }
            let loaded = backlog.answers.len() as u64;
            if shown.elapsed() > 5 * PROGRESS_INTERVAL || loaded == total {
                eprintln!("backlog: {loaded} of {total} answers in {:.1?}", started.elapsed());
                shown = Instant::now();
            }
        }
        backlog.answers.sort_unstable_by_key(Fingerprint::answer);
        Ok(backlog)
    }

    async fn claim_group(
        self: Arc<Self>,
        group: Range<u64>,
        servers: Arc<[Party]>,
    ) -> Result<Vec<(PartyKey, Receipt)>> {
        let made: Vec<_> =
            group.map(|index| self.make_up(Ticket::Backlog(index), &servers)).collect();
        let claims = made.iter().map(|(server, filing)| server.claim(filing));
        let receipts =
            try_join_all(claims).await.context("the judge refused a claim of the backlog")?;
        let users = made.iter().map(|(_, filing)| filing.claim.order.signer);
        Ok(users.zip(receipts.into_iter().map(|receipt| receipt.body)).collect())
    }

    /// The prompt's root stands in for the cache's, so that a watcher can hold the tokens against the claim.
    pub(super) fn make_up<'a>(&self, ticket: Ticket, servers: &'a [Party]) -> (&'a Party, Filing) {
        let manifest = &self.manifest;
        let wish = self.plan.wish(ticket, manifest.vocabulary);
        let server = &servers[wish.server as usize];
        let output = self.plan.made_up_output(&wish, manifest.vocabulary);
        let cache_root = wish.task.prompt_root;
        let cluster = self.client.cluster();
        let user = self.cast.identity(Member::User(wish.user));
        let order = wish.order(ticket, server.key(), manifest.root(), self.tariff());
        let order = salt_and_sign(&user, cluster, order);
        (server, Filing::new(cluster, &order, manifest, &wish.prompt, &output, cache_root))
    }
}

/// Does to `order` what a gateway would.
pub(super) fn salt_and_sign(
    user: &Identity,
    cluster: ClusterId,
    mut order: Order,
) -> Signed<Order> {
    order.task.salt = user.salt(cluster, order.nonce);
    user.sign(cluster, order)
}
