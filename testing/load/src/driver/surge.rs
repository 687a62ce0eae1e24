//! Claims that come faster than any judge could take them.
//!
//! A purchase costs its parties several times what it costs the judge, and a server sheds orders
//! when the judge is slow, so buying cannot bury a judge from one machine. These claims go straight
//! to it. They are right, since all are for the same question, which is run once.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::task::JoinSet;
use tollgate_client::{Client, Party};
use tollgate_model::{Engine, Kernels};
use tollgate_protocol::{Claim, Identity, Root, Token};

use super::Run;
use crate::clock::Moment;
use crate::control::Stub;
use crate::history::Tap;
use crate::plan::{Member, Ticket, Wish};

/// The judge is fair between connections, so one alone would not crowd anyone.
const CLIENTS: u32 = 16;

/// One server's part in the surge.
struct Seller {
    party: Party,
    user: Identity,
}

/// What every claim asks and answers.
struct Sale {
    wish: Wish,
    output: Vec<Token>,
    cache_root: Root,
}

impl Run {
    /// Returns when every claim has had its answer.
    pub(super) async fn surge(self: &Arc<Self>, zero: Moment) -> Result<()> {
        let Some(surge) = self.plan.workload.surge else { return Ok(()) };
        let tap = |number| {
            let name = format!("surge-{number}");
            Tap::new(self.tap.cluster(), &name, self.recorder.clone(), self.clock.clone())
        };
        let taps = Vec::from_iter((0..CLIENTS).map(tap));
        let (sale, sellers) = (Arc::new(self.run_once()?), self.sellers(&taps));
        let mut claims = JoinSet::new();
        for (index, seller) in (0..surge.claims).zip(sellers.iter().cycle()) {
            self.clock.sleep_until(zero + surge.due(index)).await;
            // When this falls behind it never sleeps, and the driver's task has more to do.
            tokio::task::coop::consume_budget().await;
            claims.spawn(self.clone().claim(index, seller.clone(), sale.clone()));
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
        Ok(Sale { wish, output: run.output().to_vec(), cache_root: engine.commit(&run).cache_root })
    }

    fn sellers(&self, taps: &[Tap]) -> Vec<Arc<Seller>> {
        let connect = |(tap, number): (&Tap, u32)| {
            let owner = self.cast.identity(Member::Server(number % self.plan.workload.servers));
            Client::new(self.cluster.genesis.clone(), tap.as_party(&owner), number.into())
        };
        let (clients, workload) =
            (Vec::from_iter(taps.iter().zip(0..).map(connect)), &self.plan.workload);
        let seller = |(server, client): (u32, &Client)| {
            let party = client.party(self.cast.identity(Member::Server(server)));
            let user = self.cast.identity(Member::User(server % workload.users));
            Arc::new(Seller { party, user })
        };
        (0..workload.servers).zip(clients.iter().cycle()).map(seller).collect()
    }

    async fn claim(
        self: Arc<Self>,
        index: u64,
        seller: Arc<Seller>,
        sale: Arc<Sale>,
    ) -> Result<()> {
        let Sale { ref wish, ref output, cache_root } = *sale;
        let order = wish.order(
            Ticket::Surge(index),
            seller.party.key(),
            self.manifest.root(),
            self.tariff(),
        );
        let order = seller.user.sign(self.client.cluster(), order);
        let claim = Claim::new(order, &self.manifest.image, output, cache_root);
        self.tally.lock().surged += 1;
        let receipt = seller.party.claim(&claim, &wish.prompt, output).await;
        let receipt = receipt.context("the judge refused a claim of the surge")?.body;
        self.tally.lock().acknowledge(receipt.id, Stub::of(&receipt));
        Ok(())
    }
}
