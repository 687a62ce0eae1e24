//! What servers last told each purchase. A buyer retries by itself, and would say that only at its end.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;
use tollgate_protocol::{Delivery, EndPermit, PartyKey, PlacedOrder, Signed, Token};
use tollgate_wire::market::{Seller, Sellers};

/// The latest news of one purchase.
pub type LastWord = Arc<Mutex<Option<String>>>;

/// That of each purchase under way, by its nonce.
pub type LastWords = Arc<Mutex<BTreeMap<[u8; 16], LastWord>>>;

/// One server, or the way to all of them.
pub struct Overheard<S>(pub S, pub LastWords);

impl<S: Sellers> Sellers for Overheard<S> {
    fn at(&self, server: PartyKey, endpoint: &str) -> Arc<dyn Seller> {
        Arc::new(Overheard(self.0.at(server, endpoint), self.1.clone()))
    }
}

impl Seller for Overheard<Arc<dyn Seller>> {
    fn sell(&self, order: PlacedOrder, prompt: Vec<Token>) -> BoxStream<'static, Delivery> {
        let word = self.1.lock().get(&order.order.body.nonce).cloned().unwrap_or_default();
        word.lock().get_or_insert_with(|| "its first order has had no reply".into());
        let mut is_over = false;
        let note = move |delivery: Option<Delivery>| {
            if !is_over {
                *word.lock() = Some(describe(delivery.as_ref()));
            }
            is_over |= matches!(delivery, Some(Delivery::Declined(_) | Delivery::Receipt(_)));
            ready(delivery)
        };
        self.0.sell(order, prompt).map(Some).chain(stream::iter([None])).filter_map(note).boxed()
    }

    fn shorten(&self, permit: Signed<EndPermit>) -> BoxFuture<'static, bool> {
        self.0.shorten(permit)
    }
}

fn describe(delivery: Option<&Delivery>) -> String {
    match delivery {
        Some(Delivery::Declined(decline)) => decline.to_string(),
        Some(Delivery::Joined(_)) => "it has joined a sale under way".into(),
        Some(Delivery::Excerpt(_) | Delivery::Logprobs(_) | Delivery::Cached(_)) => {
            "it has tokens, and no receipt".into()
        }
        Some(Delivery::Receipt(_)) => "it has a receipt".into(),
        None => "the server was out of reach, or hung up".into(),
    }
}

#[tokio::test]
async fn a_decline_is_the_last_word_until_the_next_order_has_had_a_reply() {
    use tollgate_protocol::{ClusterId, Credits, Decline, Root, Tariff};

    struct Saying(Vec<Delivery>);
    impl Seller for Saying {
        fn sell(&self, _: PlacedOrder, _: Vec<Token>) -> BoxStream<'static, Delivery> {
            stream::iter(self.0.clone()).boxed()
        }
    }

    let word = LastWord::default();
    let words = LastWords::new(BTreeMap::from([([1; 16], word.clone())]).into());
    let tariff = Tariff { prompt_token: Credits(1), output_token: Credits(1) };
    let (order, _) =
        PlacedOrder::probe(ClusterId([0; 32]), [1; 16], PartyKey([0; 32]), Root::default(), tariff);
    for (sent, expected) in
        [(vec![Delivery::Declined(Decline::NotOffered)], "does not sell"), (vec![], "hung up")]
    {
        let server: Arc<dyn Seller> = Arc::new(Saying(sent.clone()));
        let heard: Vec<_> =
            Overheard(server, words.clone()).sell(order.clone(), vec![]).collect().await;
        assert_eq!(heard, sent);
        assert!(word.lock().as_ref().unwrap().contains(expected));
    }
}
