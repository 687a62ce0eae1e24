//! A client sends an act again if its outcome is late, as it can be on a busy machine.

use tollgate_client::Party;
use tollgate_protocol::{Act, Done, Receipt, Refusal, Signed};

pub trait ActOnce {
    /// Like [`Party::act`], but gives `None` if the act was sent again and an earlier copy had taken effect.
    async fn act_once(&self, act: Act) -> Result<Option<Done<Signed<Receipt>>>, Refusal>;
}

impl ActOnce for Party {
    async fn act_once(&self, act: Act) -> Result<Option<Done<Signed<Receipt>>>, Refusal> {
        let batches = || self.client().stats().batches;
        let batches_before = batches();
        match self.act(act).await {
            Err(Refusal::Repeated) if batches() - batches_before > 1 => Ok(None),
            outcome => outcome.map(Some),
        }
    }
}
