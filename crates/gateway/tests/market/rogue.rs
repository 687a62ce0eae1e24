//! A bonded server that does whatever a test's script says.

use std::sync::Arc;

use futures::channel::mpsc;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tokio::sync::watch;
use tollgate_client::Party;
use tollgate_gateway::buyer::Listing;
use tollgate_model::Model;
use tollgate_protocol::{
    CHUNK_TOKENS, CertifiedReceipt, Decline, Delivery, EndPermit, Filing, LogTime, Manifest, Offer,
    Order, PlacedOrder, Refusal, Signed, SignedTokens, StopRule, Task, Token,
};
use tollgate_wire::market::Seller;

use crate::square::{PLENTY, Square, TARIFF, run};

/// An order in a rogue's hands.
pub struct Deal {
    pub party: Party,
    pub order: Signed<Order>,
    pub prompt: Vec<Token>,
    /// What an honest server would answer.
    pub truth: Vec<Token>,
    pub wants_logprobs: bool,
    stop_rule: Option<Arc<StopRule>>,
    sender: mpsc::UnboundedSender<Delivery>,
    permit: watch::Receiver<Option<Signed<EndPermit>>>,
    model: Arc<Model>,
    manifest: Manifest,
}

struct Rogue<F> {
    party: Party,
    model: Arc<Model>,
    manifest: Manifest,
    script: F,
    permit: watch::Sender<Option<Signed<EndPermit>>>,
}

impl Square {
    /// Lists a server that sends what `script` returns, and then hangs up.
    pub async fn rogue<F, Sent>(&self, name: &str, script: F) -> Listing
    where
        F: Fn(Deal) -> Sent + Send + Sync + 'static,
        Sent: Future<Output = Vec<Delivery>> + Send + 'static,
    {
        let identity = self.party(PLENTY).await;
        let party = self.client.party(identity.clone());
        party.stake(PLENTY).await.unwrap();
        let (name, model) = (name.to_owned(), self.manifest.root());
        let offer = Offer {
            endpoint: name.clone(),
            name: name.clone(),
            model,
            tariff: TARIFF,
            cache_discount: 0,
        };
        // A running gateway probes it as soon as it has an offer.
        let listing = self.list(
            &name,
            &identity,
            Rogue {
                party: party.clone(),
                model: self.model.clone(),
                manifest: self.manifest.clone(),
                script,
                permit: <_>::default(),
            },
        );
        party.offer(Some(offer)).await.unwrap();
        listing
    }

    /// Lists an honest server that never declines. A real one does, whenever the judge is slow.
    pub async fn plain_server(&self, name: &str) -> Listing {
        self.rogue(name, async |deal| {
            let sent = [deal.says(&deal.truth)].into_iter();
            sent.chain(deal.claim(&deal.truth).await.map(Delivery::Receipt)).collect()
        })
        .await
    }
}

/// The orders that have reached servers which do nothing by themselves.
pub struct Counter {
    keep: tokio::sync::mpsc::UnboundedSender<Deal>,
    deals: tokio::sync::mpsc::UnboundedReceiver<Deal>,
}

impl Counter {
    /// Lists a server under each of `names`.
    pub async fn open(square: &Square, names: &[&str]) -> Self {
        let (keep, deals) = tokio::sync::mpsc::unbounded_channel();
        let counter = Self { keep, deals };
        for name in names {
            let keep = counter.keep.clone();
            let script = move |deal| {
                _ = keep.send(deal);
                std::future::pending()
            };
            square.rogue(name, script).await;
        }
        counter
    }

    /// Waits for the next order.
    pub async fn next(&mut self) -> Deal {
        self.deals.recv().await.unwrap()
    }

    /// Does `work`, and fails if an order comes meanwhile.
    pub async fn with_no_order<T>(&mut self, work: impl Future<Output = T>) -> T {
        tokio::select! {
            biased;
            _ = self.deals.recv() => panic!("another order has gone out"),
            done = work => done,
        }
    }
}

impl<F, Sent> Seller for Rogue<F>
where
    F: Fn(Deal) -> Sent + Send + Sync,
    Sent: Future<Output = Vec<Delivery>> + Send + 'static,
{
    fn sell(&self, placed: PlacedOrder, prompt: Vec<Token>) -> BoxStream<'static, Delivery> {
        let PlacedOrder { order, logprobs, stop_rule, .. } = placed;
        if order.body.expires_at == LogTime(0) {
            // It answers probes as an honest server would.
            return stream::iter([Delivery::Declined(Decline::Expiring { needed_ms: 1 })]).boxed();
        }
        let truth = run(&self.model, &order.body.task, &prompt).1.output().to_vec();
        let (sender, sent) = mpsc::unbounded();
        let deal = Deal {
            sender,
            permit: self.permit.subscribe(),
            party: self.party.clone(),
            order,
            prompt,
            truth,
            stop_rule,
            wants_logprobs: logprobs.is_some(),
            model: self.model.clone(),
            manifest: self.manifest.clone(),
        };
        let returned = (self.script)(deal).shared();
        sent.take_until(returned.clone()).chain(returned.map(stream::iter).flatten_stream()).boxed()
    }

    fn shorten(&self, permit: Signed<EndPermit>) -> BoxFuture<'static, bool> {
        self.permit.send_replace(Some(permit));
        async { true }.boxed()
    }
}

impl Deal {
    /// The truth, but for its second token.
    pub fn falsehood(&self) -> Vec<Token> {
        let mut tokens = self.truth.clone();
        tokens[1] ^= 1;
        tokens
    }

    pub fn excerpt(&self, start: u32, tokens: &[Token]) -> Signed<SignedTokens> {
        let cluster = self.party.client().cluster();
        let excerpt = SignedTokens { id: self.order.id(cluster), start, tokens: tokens.to_vec() };
        self.party.identity().sign(cluster, excerpt)
    }

    pub fn says(&self, tokens: &[Token]) -> Delivery {
        Delivery::Excerpt(self.excerpt(0, tokens))
    }

    /// A claim whose root opens to `output`.
    pub fn claim_of(&self, output: &[Token]) -> Filing {
        let (engine, run) = run(&self.model, &self.order.body.task, &self.prompt);
        let (cluster, cache_root) = (self.party.client().cluster(), engine.commit(&run).cache_root);
        Filing::new(cluster, &self.order, &self.manifest, &self.prompt, output, cache_root)
            .with_stop_rule(self.stop_rule.as_deref())
    }

    /// Sends a message while the script goes on. Its buyer may have left.
    pub fn send(&self, delivery: Delivery) {
        _ = self.sender.unbounded_send(delivery);
    }

    /// Claims the truth, and sends it from the token at `start` on, with the receipt.
    pub async fn sell_from(&self, start: usize) {
        let starts = (start as u32..).step_by(CHUNK_TOKENS as usize);
        for (start, tokens) in starts.zip(self.truth[start..].chunks(CHUNK_TOKENS as usize)) {
            self.send(Delivery::Excerpt(self.excerpt(start, tokens)));
        }
        self.send(Delivery::Receipt(self.claim(&self.truth).await.unwrap()));
    }

    /// Waits for a permit to end, and gives the length that it allows.
    pub async fn permitted_len(&mut self) -> u32 {
        self.permit.wait_for(Option::is_some).await.unwrap().as_ref().unwrap().body.least
    }

    /// Sends `output`, and claims as much of it as the buyer then asks for.
    pub async fn run_until_permit(
        &mut self,
        output: &[Token],
    ) -> Result<CertifiedReceipt, Refusal> {
        self.sender.unbounded_send(self.says(output)).unwrap();
        let permit = self.permit.wait_for(Option::is_some).await.unwrap().clone().unwrap();
        self.claim_under(&permit, &output[..permit.body.least as usize]).await
    }

    /// Claims `output`, the start of the truth, as if it ended in a stop string.
    pub async fn claim_as_stopped(&self, output: &[Token]) -> Result<CertifiedReceipt, Refusal> {
        self.claim_under(&self.order.stop_permit(), output).await
    }

    async fn claim_under(
        &self,
        permit: &Signed<EndPermit>,
        output: &[Token],
    ) -> Result<CertifiedReceipt, Refusal> {
        let task = Task { max_tokens: output.len() as u32, ..self.order.body.task.clone() };
        let (engine, run) = run(&self.model, &task, &self.prompt);
        let cache_root = engine.commit(&run).cache_root;
        let cluster = self.party.client().cluster();
        let filing =
            Filing::ended_early(cluster, permit, &self.manifest, &self.prompt, output, cache_root);
        self.party.claim(&filing.with_stop_rule(self.stop_rule.as_deref())).await
    }

    /// As much of `output` as the order's stop strings allow.
    pub fn up_to_stop<'a>(&self, output: &'a [Token]) -> &'a [Token] {
        &output[..self.stop_in(output).unwrap_or(output.len())]
    }

    fn stop_in(&self, output: &[Token]) -> Option<usize> {
        self.stop_rule.as_ref()?.stop_in(output)
    }

    pub async fn claim(&self, output: &[Token]) -> Result<CertifiedReceipt, Refusal> {
        let has_stop_token = output.last().is_some_and(|it| self.order.body.task.stop.contains(it));
        if self.stop_in(output) == Some(output.len()) && !has_stop_token {
            return self.claim_as_stopped(output).await;
        }
        self.party.claim(&self.claim_of(output)).await
    }
}
