//! Checking the signatures of a receipt, and getting them for a claim whose receipt was lost.

use tollgate_protocol::{
    AnswerRef, CertifiedReceipt, PartyKey, Query, REPLICAS, Receipt, ReceiptRoot, Reply,
    RootSignature,
};

use crate::{Client, lock};

/// The receipts of one entry reach a buyer within a moment of each other.
const REMEMBERED_SIGNATURES: usize = 256;

impl Client {
    /// Whether three replicas have signed `receipt`. A signature that several receipts share is checked once.
    pub fn is_certified(&self, receipt: &CertifiedReceipt) -> bool {
        let checked = &self.0.checked_signatures;
        receipt.holds_by(|root, signature| {
            if lock(checked).contains(&(root, signature)) {
                return true;
            }
            let holds = signature.holds(root, self.genesis());
            if holds {
                let mut checked = lock(checked);
                checked.truncate(REMEMBERED_SIGNATURES - 1);
                checked.push_front((root, signature));
            }
            holds
        })
    }

    /// Asks one replica after another to sign that `server` got this `receipt`, until three have. None if
    /// all have answered, and fewer have signed.
    pub async fn certify(&self, receipt: &Receipt, server: PartyKey) -> Option<CertifiedReceipt> {
        let root = ReceiptRoot::alone(receipt, server);
        let query =
            Query::Answer { answer: AnswerRef::Id(receipt.id), games_from: Query::NO_GAMES };
        let mut asked = vec![];
        let mut signatures = vec![];
        while asked.len() < REPLICAS {
            let (connection, reply) = self.query_apart_from(&asked, query.clone()).await;
            asked.push(connection.replica);
            let Reply::Answer(Some(view)) = reply else { continue };
            let replica = connection.replica as u8;
            let signature = view.signature.map(|signature| RootSignature { replica, signature });
            signatures.extend(signature.filter(|it| it.holds(root, self.genesis())));
            signatures.sort_by_key(|it| it.replica);
            if let Ok(certificate) = signatures[..].try_into().map(Box::new) {
                let (body, entry) = (receipt.clone(), root.entry);
                return Some(CertifiedReceipt { body, server, entry, path: vec![], certificate });
            }
        }
        None
    }
}
