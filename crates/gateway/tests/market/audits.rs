//! Audits that are turned against the buyer, or against the server.

use std::time::Duration;

use futures::StreamExt;
use tollgate_advocate::Advocate;
use tollgate_client::Party;
use tollgate_gateway::buyer::{Bought, Failure, Listing, Purchase};
use tollgate_player::Honest;
use tollgate_protocol::{
    Act, AnswerNo, AnswerRef, AuditStatus, Credits, Decline, Delivery, Identity, Settings,
};

use crate::square::{PLENTY, PROMPT, Square, eventually, purchase};

const FIRST: AnswerNo = AnswerNo(0);

impl Square {
    async fn bonded(&self) -> Party {
        let party = self.client.party(self.party(PLENTY).await);
        party.stake(Credits(PLENTY.0 / 2)).await.unwrap();
        party
    }

    async fn auditor(&self) -> Party {
        let party = self.bonded().await;
        party.seat(self.manifest.root(), true).await.unwrap();
        party
    }

    /// It claims false tokens over the true cache, so the true children would pass its answers.
    async fn liar(&self) -> Listing {
        self.rogue("liar", async |deal| {
            let lie = deal.falsehood();
            vec![deal.says(&lie), Delivery::Receipt(deal.claim(&lie).await.unwrap())]
        })
        .await
    }
}

fn audited(user: &Identity, servers: &[&Listing]) -> Purchase {
    Purchase { audit: Some(Duration::from_secs(120)), ..purchase(user, servers) }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_honest_auditor_does_not_pass_false_tokens_over_a_true_cache() {
    let square = Square::open().await;
    let (user, liar) = (square.party(PLENTY).await, square.liar().await);
    let _auditor =
        Advocate::prosecute(&square.client, vec![square.auditor().await], square.setup());
    let bought = square.buyer.buy(audited(&user, &[&liar])).await;
    assert!(matches!(bought, Err(Failure::Challenged { .. })), "{bought:?}");
}

/// A watcher challenges a lie, its auditor then passes it, and the server never moves.
async fn buy_a_challenged_lie(refunds: bool) -> Result<Bought, Failure> {
    // With no refund, the buyer waits for the server to time out.
    let response_window_ms = if refunds { 600_000 } else { 2000 };
    let settings = Settings { response_window_ms, allowance_ms: 0, ..Settings::default() };
    let square = Square::open_with(settings).await;
    let (user, liar) = (square.party(PLENTY).await, square.liar().await);
    let (accomplice, watcher) = (square.auditor().await, square.bonded().await);
    let plot = async {
        eventually("the audit is owed", async || {
            let view = square.client.answer(AnswerRef::No(FIRST)).await;
            view.and_then(|it| it.audit).is_some_and(|it| it.status == AuditStatus::Owed)
        })
        .await;
        let transcript = square.client.transcripts_of(vec![FIRST]).await.remove(0);
        let mut replay = Honest::single_threaded(square.model.clone()).replay(&transcript);
        let children = replay.cache_children().into();
        watcher.act(Act::Challenge { answer: FIRST, refunds }).await.unwrap();
        // On a busy machine it may be late, and the purchase must fail all the same.
        _ = accomplice.act(Act::Pass { answer: FIRST, children }).await;
    };
    tokio::join!(square.buyer.buy(audited(&user, &[&liar])), plot).0
}

#[tokio::test(flavor = "multi_thread")]
async fn an_accomplices_pass_does_not_deliver_an_answer_that_a_watcher_has_challenged() {
    for refunds in [true, false] {
        let bought = buy_a_challenged_lie(refunds).await;
        assert!(matches!(bought, Err(Failure::Challenged { .. })), "{bought:?}");
    }
}

/// Its collateral and its room under the cap would be held for a week, and the buyer would pay nothing for that.
#[tokio::test(flavor = "multi_thread")]
async fn a_server_declines_an_audited_order_while_its_model_has_no_seat() {
    let square = Square::open().await;
    let (user, server) = (square.party(PLENTY).await, square.server("honest", |_| {}).await);
    let last_word = async || {
        let order = square.order(&user, &server, |order| order.audit = true);
        square.seller(&server).sell(order, PROMPT.to_vec()).collect::<Vec<_>>().await.pop().unwrap()
    };
    let declined = last_word().await;
    assert!(matches!(declined, Delivery::Declined(Decline::Refused(_))), "{declined:?}");
    square.auditor().await;
    assert!(matches!(last_word().await, Delivery::Receipt(_)));
}
