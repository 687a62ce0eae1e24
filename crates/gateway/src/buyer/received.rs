//! Checking what one server sends for one order.

use tollgate_protocol::{
    AnswerId, CertifiedReceipt, Genesis, Logprob, Manifest, Order, OutputKey, Signed, SignedTokens,
    Token, WantedLogprobs,
};

/// The tokens that a server has signed so far, from the first on.
pub struct Received<'a> {
    genesis: &'a Genesis,
    manifest: &'a Manifest,
    order: &'a Order,
    id: AnswerId,
    pub output: Vec<Token>,
    logprobs: Vec<Vec<Logprob>>,
    /// A sale that began with an earlier order sends the log-probabilities which that one asked for.
    pub has_joined: bool,
    /// The most tokens that it takes.
    pub limit: u32,
}

impl<'a> Received<'a> {
    pub fn new(
        genesis: &'a Genesis,
        manifest: &'a Manifest,
        order: &'a Order,
        id: AnswerId,
    ) -> Self {
        let limit = order.task.max_tokens;
        Self {
            genesis,
            manifest,
            order,
            id,
            output: vec![],
            logprobs: vec![],
            has_joined: false,
            limit,
        }
    }

    /// Takes the tokens if they come next and the judge would hold them against this server. A
    /// token that could not serve as evidence must never reach the user.
    pub fn accept(&mut self, signed: &Signed<SignedTokens>) -> bool {
        let excerpt = &signed.body;
        let is_sound = excerpt.id == self.id
            && excerpt.is_well_formed()
            && excerpt.start as usize == self.output.len()
            && self.output.len() + excerpt.tokens.len() <= self.limit as usize
            && self.manifest.admits_tokens(&excerpt.tokens).is_ok()
            && signed.signer == self.order.server
            && signed.verify(self.genesis.cluster).is_ok();
        if is_sound {
            self.output.extend(&excerpt.tokens);
        }
        is_sound
    }

    /// Takes log-probabilities if they are well formed, and no more than there are tokens.
    pub fn accept_logprobs(
        &mut self,
        wanted: Option<WantedLogprobs>,
        lists: &[Vec<Logprob>],
    ) -> bool {
        let is_sound = |list: &Vec<Logprob>| {
            (1..=1 + WantedLogprobs::MAX_RIVALS as usize).contains(&list.len())
                && list.iter().all(|it| it.token < self.manifest.vocabulary)
        };
        let room = self.order.task.prompt_len as usize + self.output.len() - self.logprobs.len();
        let is_sound = (wanted.is_some() || self.has_joined)
            && (1..=room).contains(&lists.len())
            && lists.iter().all(is_sound);
        if is_sound {
            self.logprobs.extend_from_slice(lists);
        }
        is_sound
    }

    /// The log-probabilities, if they are of exactly the tokens that were `wanted`.
    pub fn take_logprobs(
        &mut self,
        wanted: Option<WantedLogprobs>,
        prompt: &[Token],
    ) -> Vec<Vec<Logprob>> {
        let Some(wanted) = wanted else { return Vec::new() };
        let mut lists = std::mem::take(&mut self.logprobs);
        let prompt = if wanted.with_prompt { &prompt[1..] } else { &[] };
        let has_fewer =
            self.has_joined && lists.iter().any(|it| it.len() <= wanted.rivals as usize);
        if has_fewer
            || !lists.iter().map(|list| &list[0].token).eq(prompt.iter().chain(&self.output))
        {
            return Vec::new();
        }
        lists.iter_mut().for_each(|list| list.truncate(1 + wanted.rivals as usize));
        lists
    }

    /// Whether the receipt is for this server's claim of exactly the tokens heard. Its signatures are not checked.
    pub fn is_confirmed_by(&self, signed: &CertifiedReceipt) -> bool {
        let receipt = &signed.body;
        receipt.id == self.id
            && receipt.output_len as usize == self.output.len()
            && receipt.output_root == OutputKey::of(self.order.task.salt).root(&self.output)
            && signed.server == self.order.server
    }
}
