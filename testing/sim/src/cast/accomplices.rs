//! False volunteers and false seats, and a cheater that is contradicted after finality.

use tollgate_client::Party;
use tollgate_protocol::{
    AnswerNo, AnswerRef, ClusterId, Equivocation, Identity, Receipt, SignedTokens, Status,
    Transaction,
};

use super::{Actor, sleep_ms};
use crate::checks::require;
use crate::world::Node;

const POLL_MS: u64 = 500;

impl Actor {
    pub(super) async fn abet(&self) {
        let (client, parties) = self.connect();
        let scenario = &self.world.scenario;
        for (party, accomplice) in parties.into_iter().zip(&scenario.accomplices) {
            tokio::spawn(accomplice.run(party, scenario.cheat(), self.setup(&client).await));
        }
    }

    /// Shows the judge, twice, that the cheater signed a token past the end of each of its final answers.
    /// It returns once trade is over.
    pub(super) async fn contradict_final_answers(&self, sender: &Party) {
        let client = sender.client();
        let cheater = self.world.scenario.identities(Node::CHEATER).remove(0);
        let mut no = AnswerNo(0);
        loop {
            let view = client.answer(AnswerRef::No(no)).await;
            if view.is_none() && self.is_trade_over() {
                return;
            }
            let Some(view) = view.filter(|view| view.status != Status::Pending) else {
                sleep_ms(POLL_MS).await;
                continue;
            };
            if (view.server, view.status) == (cheater.key(), Status::Final) {
                for _ in 0..2 {
                    _ = sender
                        .transact(contradiction(client.cluster(), &cheater, &view.receipt))
                        .await;
                }
                let after = client.answer(AnswerRef::No(no)).await.unwrap_or(view);
                let retention_ms = client.genesis().settings.retention_ms;
                let is_kept = after.now < after.receipt.window_closes_at.after(retention_ms);
                let story = &mut self.world.history.lock().story;
                require!(
                    story,
                    Conservation,
                    after.is_refunded() || !is_kept,
                    "{no} is contradicted, and not refunded"
                );
            }
            no = no.next();
        }
    }
}

/// Shows that `server` has signed a token past the end of its answer.
pub(super) fn contradiction(
    cluster: ClusterId,
    server: &Identity,
    receipt: &Receipt,
) -> Transaction {
    let excerpt = SignedTokens { id: receipt.id, start: receipt.output_len, tokens: vec![0] };
    let excerpt = server.sign(cluster, excerpt);
    Transaction::Contradict(Equivocation { answer: receipt.answer, excerpt, leaf: None }.into())
}
