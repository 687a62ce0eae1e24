//! A hostile customer's requests, which the gateway's real books hold to their rules.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::{mpsc, watch};
use tollgate_client::Client;
use tollgate_gateway::books::orders::{self, Backing};
use tollgate_gateway::books::{Books, Nonce, Order, Origin, Spender, visits};
use tollgate_gateway::buyer::{Buyer, Intent, OrderBook, Purchase, Recorded, Unrecorded};
use tollgate_protocol::{AnswerRef, Credits, Token};

use super::{Actor, sleep_ms};
use crate::checks::require;

/// How many seconds a run that has streamed tokens may take to be claimed.
const CLAIM_PATIENCE_S: usize = 60;

/// One request's part of the books.
struct KeyBook {
    books: Books,
    origin: Origin,
    nonce: Nonce,
    limit: Option<Credits>,
}

impl OrderBook for KeyBook {
    fn record(&self, intent: Intent) -> BoxFuture<'_, Result<Recorded, Unrecorded>> {
        let Intent { id, most, expires_at, .. } = intent;
        let order = Order { id, nonce: self.nonce, most, expires_at, epoch: 0, tag: [0; 8] };
        let gateway = self.books.gateway();
        let origin = self.origin.clone();
        let backing = Backing { limit: self.limit, ..Backing::default() };
        let recording = self
            .books
            .write(move |db| orders::record(db, gateway, (order, intent), &origin, backing));
        let recorded = |sent_elsewhere| Recorded { sent_elsewhere, on_unsent: Box::new(|| {}) };
        recording.map(move |it| it.unwrap_or(Err(Unrecorded::Unavailable)).map(recorded)).boxed()
    }

    fn end_visit(&self, intent: Intent, has_failed: bool) {
        self.books.write_eventually(move |db| visits::end(db, &intent, has_failed));
    }
}

impl Actor {
    /// Makes errand `number`, and holds what the judge has taken against what it was sent.
    pub(super) async fn race(
        &self,
        (client, buyer, books): (&Client, &Buyer, Books),
        number: usize,
        hangs_up_after_ms: Option<u64>,
    ) {
        let scenario = &self.world.scenario;
        let mut purchase = scenario.errands[number].purchase.clone();
        let user = purchase.user.key();
        let id = buyer.id(&purchase);
        let origin = Origin {
            spender: Spender { user, key_name: "hostile".into() },
            request_id: number.to_string(),
            created: 0,
            model: scenario.manifest.name.clone(),
            shape: None,
            request_hash: Some(id.0),
        };
        let book = KeyBook { books, origin, nonce: purchase.nonce, limit: scenario.customer_limit };
        let (stream, mut streamed) = mpsc::unbounded_channel::<Vec<Token>>();
        let (abandon, is_abandoned) = watch::channel(false);
        purchase.early_end.is_abandoned = Some(is_abandoned);
        let reading = async {
            let mut tokens = streamed.recv().await.unwrap_or_default();
            if let Some(ms) = hangs_up_after_ms.filter(|_| !tokens.is_empty()) {
                sleep_ms(ms).await;
                abandon.send_replace(true);
            }
            while let Some(more) = streamed.recv().await {
                tokens.extend(more);
            }
            tokens
        };
        let buyer = buyer.clone().with_order_book(Arc::new(book));
        let buying = buyer.buy_again(Purchase { stream: Some(stream), ..purchase });
        let (result, tokens) = tokio::join!(biased; buying, reading);

        let mut spent_on = client.agreed_spending(user, id).await;
        for _ in 0..CLAIM_PATIENCE_S {
            if spent_on.is_none() && !tokens.is_empty() {
                sleep_ms(1000).await;
                spent_on = client.agreed_spending(user, id).await;
            }
        }
        let receipt = match spent_on {
            Some(id) => client.agreed_answer(AnswerRef::Id(id)).await.map(|view| view.receipt),
            None => None,
        };
        let spent: Credits = {
            let prices = &mut self.milestones.lock().customers_prices;
            prices.extend(receipt.iter().map(|it| (it.id, it.price)));
            prices.values().copied().sum()
        };
        let paid_len = receipt.filter(|it| it.id == id).map_or(0, |it| it.output_len as usize);
        let story = &mut self.world.history.lock().story;
        story.tell(format_args!("request {number} has read {} tokens of {id}", tokens.len()));
        story.count(match result {
            Ok(_) if paid_len < scenario.errands[number].purchase.max_tokens as usize => {
                "races that ended early"
            }
            Ok(_) => "races that were served whole",
            Err(_) => "races that were refused",
        });
        let read = tokens.len();
        require!(
            story,
            Delivery,
            read <= paid_len,
            "{id}: {read} tokens sent, {paid_len} paid for"
        );
        let is_within_limit = Some(spent) <= scenario.customer_limit;
        require!(story, Conservation, is_within_limit, "the customer has spent {spent}");
    }
}
