//! A client sends a transaction again if its outcome is late, as it can be on a busy machine.

use tollgate_client::Party;
use tollgate_protocol::{CertifiedReceipt, Effect, Refusal, Transaction};

pub trait TransactOnce {
    /// Like [`Party::transact`], but gives `None` if the transaction was sent again and an
    /// earlier copy had taken effect.
    async fn transact_once(
        &self,
        transaction: Transaction,
    ) -> Result<Option<Effect<CertifiedReceipt>>, Refusal>;
}

impl TransactOnce for Party {
    async fn transact_once(
        &self,
        transaction: Transaction,
    ) -> Result<Option<Effect<CertifiedReceipt>>, Refusal> {
        let batches = || self.client().stats().batches;
        let batches_before = batches();
        match self.transact(transaction).await {
            Err(Refusal::Repeated) if batches() - batches_before > 1 => Ok(None),
            outcome => outcome.map(Some),
        }
    }
}
