//! The users, who go on asking for what they have not been given when their gateway restarts.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tollgate_client::Client;
use tollgate_gateway::books::Books;
use tollgate_gateway::buyer::Failure::{Challenged, Contradicted, Overturned};
use tollgate_gateway::buyer::{Bought, Buyer, Failure, Purchase};
use tollgate_protocol::{AuditStatus, CachedPrefix, Credits, Economics, Lengths, Token};
use tollgate_rules::audit_price;

use super::thief::WithThief;
use super::{Actor, sleep_ms};
use crate::checks::require;
use crate::scenario::{QUEUE_WAIT, Scenario, Shortening};

/// The price at a server's full discount, or else the lowest that pays for the answer's audits under these `terms`.
fn cached_price(
    scenario: &Scenario,
    terms: Economics,
    lengths: Lengths,
    tokens: u32,
) -> Option<Credits> {
    let price =
        |discount| scenario.tariff().price_with(lengths, Some(CachedPrefix { tokens, discount }));
    let audits = |prompt| {
        terms.expected_cost_of(audit_price(
            terms,
            &scenario.manifest,
            Lengths { prompt, ..lengths },
        ))
    };
    let whole = audits(lengths.prompt);
    let of_cached = whole - audits((lengths.prompt - tokens).max(1)).min(whole);
    let prices = (1..=super::server::CACHE_DISCOUNT).map(price);
    prices.filter(|&it| it >= whole && it >= price(100) + of_cached).min()
}

impl Actor {
    pub(super) async fn buy(self) {
        let (client, scenario) = (self.connect().0, &self.world.scenario);
        let sellers = WithThief { sellers: self.interface(), world: self.world.clone() };
        let buyer = Buyer::new(client.clone(), Arc::new(sellers), scenario.manifest.clone());
        let books = self.world.disks[self.node.index()].lock().books.open();
        let users = Vec::from_iter(scenario.identities(self.node));
        let buyer = buyer.with_store(books.order_store(), move || users.clone());
        let wait = Duration::from_secs(if scenario.is_crowded() { 20 } else { 0 });
        let buyer = buyer.with_queue(scenario.shortages.map_or(wait, |_| QUEUE_WAIT));
        if let Some(kept) = scenario.shortages.and_then(|it| it.balance) {
            let user = client.party(scenario.errands[0].purchase.user.clone());
            let funds = client.account(user.key()).await.expect("users have accounts").funds;
            user.stake(funds.total_issued - kept).await.expect("it has bought nothing yet");
        }
        if let count @ 1.. = scenario.transfers.len() as u64 {
            tokio::spawn(self.clone().transfer_all(client.clone(), scenario.trouble_ms / count));
            tokio::spawn(self.clone().redeem(client.clone()));
        }
        for errand in 0..scenario.errands.len() {
            tokio::spawn(self.clone().run_errand(
                client.clone(),
                buyer.clone(),
                books.clone(),
                errand,
            ));
        }
    }

    async fn run_errand(self, client: Client, buyer: Buyer, books: Books, number: usize) {
        let (world, errand) = (&self.world, &self.world.scenario.errands[number]);
        let opened_at_ms = self.milestones.lock().opened_at_ms.expect("the market is open");
        sleep_ms((opened_at_ms + errand.at_ms).saturating_sub(world.now_ms())).await;

        if let Some(Shortening::Race { hangs_up_after_ms }) = errand.shortening {
            self.race((&client, &buyer, books), number, hangs_up_after_ms).await;
            self.milestones.lock().errands.insert(number, true);
            return;
        }

        let (stream, reader) = self.read_stream();
        // A retry is the same request.
        let wants_stream = world.rng.one_in(2);
        let wants_stream = *self.milestones.lock().streams.entry(number).or_insert(wants_stream);
        let stream = wants_stream.then_some(stream);
        let (is_streamed, purchase) =
            (stream.is_some(), Purchase { stream, ..errand.purchase.clone() });
        let earlier = self.milestones.lock().errands.get(&number).copied();
        self.milestones.lock().errands.entry(number).or_insert(false);
        let result = match earlier {
            None | Some(false) if errand.shortening == Some(Shortening::Fraud) => {
                self.freeload(&client, &purchase).await;
                self.milestones.lock().errands.insert(number, true);
                return;
            }
            None if errand.shortening == Some(Shortening::HangUp) => {
                self.hang_up_and_retry(&buyer, purchase).await
            }
            None => buyer.buy(purchase).await,
            Some(false) => buyer.buy_again(purchase).await,
            Some(true) => return,
        };
        self.milestones.lock().errands.insert(number, true);
        let tokens = reader.await.expect("the reader does not panic");

        let history = &mut *world.history.lock();
        match result {
            Ok(bought) => {
                history.learn_receipt(&bought.receipt);
                let ids = world.scenario.ids(&errand.purchase);
                let is_audited = errand.purchase.audit.is_some();
                let is_passed = bought.audit.is_some_and(|it| it.status == AuditStatus::Passed);
                history.story.count_many("audited purchases", is_audited.into());
                history.story.count_many(
                    "purchases with nothing left to pay",
                    (bought.receipt.price.0 == 0).into(),
                );
                if let tokens @ 1.. = bought.cached_tokens {
                    history.story.count("purchases billed as cached");
                    let lengths = Lengths {
                        prompt: errand.purchase.prompt.len() as u32,
                        steering: errand.purchase.steering.len() as u32,
                        output: bought.receipt.output_len,
                    };
                    let amended = history.amendments.iter().map(|it| it.terms);
                    let terms = amended.chain([world.scenario.genesis.terms]);
                    let prices = Vec::from_iter(
                        terms.filter_map(|it| cached_price(&world.scenario, it, lengths, tokens)),
                    );
                    let is_discounted = prices.contains(&bought.receipt.price);
                    require!(
                        history.story,
                        Delivery,
                        is_discounted,
                        "{bought:?} is at none of {prices:?}"
                    );
                }
                let is_steered = !errand.purchase.steering.is_empty();
                history.story.count_many("steered purchases", is_steered.into());
                let text = text_of(&errand.purchase, &bought.output);
                let is_cut = text.is_some() && !is_complete(&errand.purchase, &bought.output);
                history.story.count_many("purchases ended at a stop string", is_cut.into());
                let is_overbilled = text.is_some_and(|text| text != bought.output);
                let has_waited = world.scenario.shortages.is_some()
                    && world.now_ms() > opened_at_ms + errand.at_ms + 5000;
                history.story.count_many("purchases that waited for room", has_waited.into());
                require!(
                    history.story,
                    Delivery,
                    !is_overbilled,
                    "{bought:?} runs past a stop string"
                );
                let is_whole = ids[..if is_streamed { 1 } else { ids.len() }]
                    .contains(&bought.receipt.id)
                    && (is_passed || !is_audited)
                    && bought.receipt.output_root == bought.output_key().root(&bought.output)
                    && text.is_some_and(|text| !is_streamed || tokens == text);
                require!(history.story, Delivery, is_whole, "{tokens:?} streamed for {bought:?}");
            }
            Err(why) => {
                if matches!(why, Challenged { .. } | Contradicted | Overturned) {
                    history.refunds_told.insert(number, why.to_string());
                }
                let shortages = world.scenario.shortages;
                require!(history.story, Progress, shortages.is_none(), "{why}, with {shortages:?}");
                history.story.count("purchases that failed");
                history.story.tell(format_args!("a purchase fails: {why}"));
            }
        }
    }

    /// A stream, and a task that gives all its tokens once it has ended.
    fn read_stream(&self) -> (mpsc::UnboundedSender<Vec<Token>>, JoinHandle<Vec<Token>>) {
        let (stream, mut streamed) = mpsc::unbounded_channel();
        let milestones = self.milestones.clone();
        let reader = tokio::spawn(async move {
            let mut tokens = Vec::new();
            while let Some(more) = streamed.recv().await {
                milestones.lock().has_streamed = true;
                tokens.extend(more);
            }
            tokens
        });
        (stream, reader)
    }

    async fn hang_up_and_retry(
        &self,
        buyer: &Buyer,
        purchase: Purchase,
    ) -> Result<Bought, Failure> {
        let (stream, mut streamed) = mpsc::unbounded_channel();
        let (abandon, is_abandoned) = watch::channel(false);
        let mut first = Purchase { stream: Some(stream), ..purchase.clone() };
        first.early_end.is_abandoned = Some(is_abandoned);
        let hang_up = async {
            let delivered = streamed.recv().await;
            self.milestones.lock().has_streamed |= delivered.is_some();
            abandon.send_replace(delivered.is_some());
            delivered.unwrap_or_default()
        };
        if let (Ok(bought), delivered) = tokio::join!(biased; buyer.buy(first), hang_up) {
            let story = &mut self.world.history.lock().story;
            let has_all = bought.output.starts_with(&delivered);
            require!(story, Delivery, has_all, "{delivered:?} streamed for {bought:?}");
            let is_cut = !is_complete(&purchase, &bought.output);
            story.count_many("purchases ended by a hang-up", is_cut.into());
        }
        buyer.buy_again(purchase).await
    }
}

fn is_complete(purchase: &Purchase, output: &[Token]) -> bool {
    output.len() == purchase.max_tokens as usize
        || output.last().is_some_and(|last| purchase.stop.contains(last))
}

/// `output` up to its first stop string. None if it has none and ends too soon.
fn text_of<'a>(purchase: &Purchase, output: &'a [Token]) -> Option<&'a [Token]> {
    let scanner = purchase.early_end.stop_strings.as_ref().map(|it| it.scanner());
    match scanner.and_then(|scanner| output.iter().copied().position(scanner)) {
        Some(last) => Some(&output[..=last]),
        None => is_complete(purchase, output).then_some(output),
    }
}
