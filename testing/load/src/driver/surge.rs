//! Claims that come faster than any judge could take them.
//!
//! A purchase costs its parties several times what it costs the judge, and a server sheds orders
//! when the judge is slow, so buying cannot bury a judge from one machine. These claims go straight
//! to it. They are right, since all are for the same question, which is run once. Or else each has tokens
//! of its own and a made-up final state, and watchers know to replay none.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::task::JoinSet;
use tollgate_client::{Client, Party};
use tollgate_model::{Engine, Kernels};
use tollgate_protocol::{Filing, Identity, Root, Token};

use super::Run;
use super::figures::Wait;
use crate::clock::Moment;
use crate::control::Stub;
use crate::history::Tap;
use crate::plan::{Member, Ticket, Wish};
use crate::site::Site;

/// The judge is fair between connections, so one alone would not crowd anyone.
const CLIENTS: u32 = 16;

/// What every claim asks and answers.
struct Sale {
    /// One for each server.
    users: Vec<Identity>,
    wish: Wish,
    output: Vec<Token>,
    cache_root: Root,
}

impl Run {
    /// Returns when every claim has had its answer.
    pub(super) async fn surge(self: &Arc<Self>, zero: Moment) -> Result<()> {
        let Some(surge) = &self.plan.workload.surge else { return Ok(()) };
        let distant = self.on_site(Site::distant_view).transpose()?;
        let cluster = distant.unwrap_or_else(|| self.tap.cluster());
        let tap = |number| {
            let name = format!("surge-{number}");
            Tap::new(cluster.clone(), &name, self.recorder.clone(), self.clock.clone())
        };
        let taps = Vec::from_iter((0..surge.clients.map_or(CLIENTS, u32::from)).map(tap));
        let is_real = !self.plan.workload.has_made_up_surge();
        let sale = is_real.then(|| self.run_once()).transpose()?.map(Arc::new);
        let servers = self.servers(&taps);
        let mut claims = JoinSet::new();
        for index in 0..surge.claims() {
            let due = zero + surge.due(index);
            self.clock.sleep_until(due).await;
            // When this falls behind it never sleeps, and the driver's task has more to do.
            tokio::task::coop::consume_budget().await;
            claims.spawn(self.clone().claim(index, due, servers.clone(), sale.clone()));
        }
        while let Some(claimed) = claims.join_next().await {
            claimed??;
        }
        join_all(taps.iter().map(Tap::close)).await;
        Ok(())
    }

    fn run_once(&self) -> Result<Sale> {
        let wish = self.plan.wish(Ticket::Surge(0), self.manifest.vocabulary);
        let mut run =
            tollgate_model::Run::new(&self.model, wish.task.clone(), wish.prompt.clone())?;
        let engine = Engine::new(self.model.clone(), Kernels::best(), 1);
        engine.finish(&mut run);
        let user = |server| self.cast.identity(Member::User(server % self.plan.workload.users));
        let users = (0..self.plan.workload.servers).map(user).collect();
        Ok(Sale {
            users,
            wish,
            output: run.output().to_vec(),
            cache_root: engine.commit(&run).cache_root,
        })
    }

    fn servers(&self, taps: &[Tap]) -> Arc<[Party]> {
        let connect = |(tap, number): (&Tap, u32)| {
            let owner = self.cast.identity(Member::Server(number % self.plan.workload.servers));
            Client::new(self.cluster.genesis.clone(), tap.as_party(&owner), number.into())
        };
        let (clients, workload) =
            (Vec::from_iter(taps.iter().zip(0..).map(connect)), &self.plan.workload);
        let party = |(server, client): (u32, &Client)| {
            client.party(self.cast.identity(Member::Server(server)))
        };
        (0..workload.servers).zip(clients.iter().cycle()).map(party).collect()
    }

    async fn claim(
        self: Arc<Self>,
        index: u64,
        due: Moment,
        servers: Arc<[Party]>,
        sale: Option<Arc<Sale>>,
    ) -> Result<()> {
        let ticket = Ticket::Surge(index);
        self.tally.lock().surged += 1;
        let receipt = if let Some(Sale { users, wish, output, cache_root }) = sale.as_deref() {
            let turn = index as usize % servers.len();
            let order =
                wish.order(ticket, servers[turn].key(), self.manifest.root(), self.tariff());
            let cluster = self.client.cluster();
            let order = super::backlog::salt_and_sign(&users[turn], cluster, order);
            let claim =
                Filing::new(cluster, &order, &self.manifest, &wish.prompt, output, *cache_root);
            servers[turn].claim(&claim).await
        } else {
            let (server, claim) = self.make_up(ticket, &servers);
            server.claim(&claim).await
        };
        let receipt = receipt.context("the judge refused a claim of the surge")?.body;
        let stub = Stub::of(&receipt);
        let question = if sale.is_some() { Ticket::Surge(0) } else { ticket };
        let mut tally = self.tally.lock();
        tally.acknowledge(receipt.id, stub);
        tally.unread.insert(stub.answer, (question, stub));
        tally.surge_receipts.insert(index, Wait { from: due, until: Some(self.clock.now()) });
        Ok(())
    }
}
