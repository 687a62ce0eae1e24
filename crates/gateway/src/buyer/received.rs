//! Checking what one server sends for one order.

use tollgate_protocol::{AnswerId, Excerpt, Genesis, Manifest, Order, Receipt, Signed, Token};
use tollgate_vm::tokens_root;

/// The tokens that a server has signed so far, from the first on.
pub struct Received<'a> {
    genesis: &'a Genesis,
    manifest: &'a Manifest,
    order: &'a Order,
    id: AnswerId,
    pub output: Vec<Token>,
}

impl<'a> Received<'a> {
    pub fn new(
        genesis: &'a Genesis,
        manifest: &'a Manifest,
        order: &'a Order,
        id: AnswerId,
    ) -> Self {
        Self { genesis, manifest, order, id, output: vec![] }
    }

    /// Takes the tokens if they come next and the judge would hold them against this server. A
    /// token that could not serve as evidence must never reach the user.
    pub fn accept(&mut self, signed: &Signed<Excerpt>) -> bool {
        let excerpt = &signed.body;
        let is_sound = excerpt.id == self.id
            && excerpt.is_well_formed()
            && excerpt.start as usize == self.output.len()
            && self.output.len() + excerpt.tokens.len() <= self.order.task.max_tokens as usize
            && self.manifest.admits_tokens(&excerpt.tokens).is_ok()
            && signed.signer == self.order.server
            && signed.verify(self.genesis.cluster).is_ok();
        if is_sound {
            self.output.extend(&excerpt.tokens);
        }
        is_sound
    }

    /// Whether this is the judge's receipt for exactly the tokens heard.
    pub fn is_confirmed_by(&self, signed: &Signed<Receipt>) -> bool {
        let receipt = &signed.body;
        receipt.id == self.id
            && receipt.output_len as usize == self.output.len()
            && receipt.output_root == tokens_root(&self.output)
            && self.genesis.replica_that_signed(signed).is_some()
    }
}
