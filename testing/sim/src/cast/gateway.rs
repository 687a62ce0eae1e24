//! The users, who go on asking for what they have not been given when their gateway restarts.

use std::sync::Arc;

use tokio::sync::mpsc;
use tollgate_gateway::buyer::Failure::{Challenged, Contradicted, Overturned};
use tollgate_gateway::buyer::{Buyer, Purchase};
use tollgate_protocol::AuditStatus;
use tollgate_vm::tokens_root;

use super::{Actor, sleep_ms};
use crate::checks::require;

impl Actor {
    pub(super) async fn buy(self) {
        let (client, scenario) = (self.connect().0, &self.world.scenario);
        let buyer = Buyer::new(client, Arc::new(self.interface()), scenario.manifest.clone());
        for errand in 0..scenario.errands.len() {
            tokio::spawn(self.clone().run_errand(buyer.clone(), errand));
        }
    }

    async fn run_errand(self, buyer: Buyer, number: usize) {
        let (world, errand) = (&self.world, &self.world.scenario.errands[number]);
        let opened_at_ms = self.milestones.lock().opened_at_ms.expect("the market is open");
        sleep_ms((opened_at_ms + errand.at_ms).saturating_sub(world.now_ms())).await;

        let (stream, mut streamed) = mpsc::unbounded_channel();
        // A retry is the same request.
        let wants_stream = world.rng.one_in(2);
        let wants_stream = *self.milestones.lock().streams.entry(number).or_insert(wants_stream);
        let stream = wants_stream.then_some(stream);
        let (is_streamed, purchase) =
            (stream.is_some(), Purchase { stream, ..errand.purchase.clone() });
        let earlier = self.milestones.lock().errands.get(&number).copied();
        self.milestones.lock().errands.entry(number).or_insert(false);
        let result = match earlier {
            None => buyer.buy(purchase).await,
            Some(false) => buyer.buy_again(purchase).await,
            Some(true) => return,
        };
        self.milestones.lock().errands.insert(number, true);

        let history = &mut *world.history.lock();
        match result {
            Ok(bought) => {
                history.learn_receipt(&bought.receipt);
                let tokens =
                    Vec::from_iter(std::iter::from_fn(|| streamed.try_recv().ok()).flatten());
                let (ids, _) = world.scenario.orders(&errand.purchase);
                let is_audited = errand.purchase.audit.is_some();
                let is_passed = bought.audit.is_some_and(|it| it.status == AuditStatus::Passed);
                history.story.count_many("audited purchases", is_audited.into());
                let is_steered = !errand.purchase.steering.is_empty();
                history.story.count_many("steered purchases", is_steered.into());
                let is_whole = ids[..if is_streamed { 1 } else { ids.len() }]
                    .contains(&bought.receipt.id)
                    && (is_passed || !is_audited)
                    && bought.receipt.output_root == tokens_root(&bought.output)
                    && (!is_streamed || tokens == bought.output);
                require!(history.story, Delivery, is_whole, "{tokens:?} streamed for {bought:?}");
            }
            Err(why) => {
                if matches!(why, Challenged { .. } | Contradicted | Overturned) {
                    history.refunds_told.insert(number, why.to_string());
                }
                history.story.count("purchases that failed");
                history.story.tell(format_args!("a purchase fails: {why}"));
            }
        }
    }
}
