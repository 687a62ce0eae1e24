//! Checking what one server sends for one order.

use tollgate_protocol::{
    CachedPrefix, CertifiedReceipt, Lengths, Logprob, Order, OutputKey, PartyKey, Signed,
    SignedTokens, Token, WantedLogprobs,
};

use super::Plan;

/// The tokens that a server has signed so far, from the first on.
pub struct Received {
    server: PartyKey,
    pub output: Vec<Token>,
    logprobs: Vec<Vec<Logprob>>,
    cached: Option<CachedPrefix>,
    /// A sale that began with an earlier order sends the log-probabilities which that one asked for.
    pub has_joined: bool,
    /// The most tokens that it takes.
    pub limit: u32,
}

impl Received {
    pub fn new(order: &Order) -> Self {
        let Order { server, ref task, .. } = *order;
        Self {
            server,
            output: vec![],
            logprobs: vec![],
            cached: None,
            has_joined: false,
            limit: task.max_tokens,
        }
    }

    /// Takes the tokens if they come next and the judge would hold them against this server. A
    /// token that could not serve as evidence must never reach the user.
    pub fn accept(&mut self, plan: &Plan, signed: &Signed<SignedTokens>) -> bool {
        let excerpt = &signed.body;
        let is_sound = excerpt.id == plan.id
            && excerpt.is_well_formed()
            && excerpt.start as usize == self.output.len()
            && self.output.len() + excerpt.tokens.len() <= self.limit as usize
            && plan.manifest.admits_tokens(&excerpt.tokens).is_ok()
            && signed.signer == self.server
            && signed.verify(plan.genesis.cluster).is_ok();
        if is_sound {
            self.output.extend(&excerpt.tokens);
        }
        is_sound
    }

    /// Takes log-probabilities if they are well formed, and no more than there are tokens.
    pub fn accept_logprobs(&mut self, plan: &Plan, lists: &[Vec<Logprob>]) -> bool {
        let is_sound = |list: &Vec<Logprob>| {
            (1..=1 + WantedLogprobs::MAX_RIVALS as usize).contains(&list.len())
                && list.iter().all(|it| it.token < plan.manifest.vocabulary)
        };
        let room = plan.task.prompt_len as usize + self.output.len() - self.logprobs.len();
        let is_sound = (plan.logprobs.is_some() || self.has_joined)
            && (1..=room).contains(&lists.len())
            && lists.iter().all(is_sound);
        if is_sound {
            self.logprobs.extend_from_slice(lists);
        }
        is_sound
    }

    /// The log-probabilities, if they are of exactly the tokens that were wanted.
    pub fn take_logprobs(&mut self, plan: &Plan) -> Vec<Vec<Logprob>> {
        let Some(wanted) = plan.logprobs else { return Vec::new() };
        let mut lists = std::mem::take(&mut self.logprobs);
        let prompt = if wanted.with_prompt { &plan.prompt[1..] } else { &[] };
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

    /// Takes the server's word of what it had cached, if that is possible and has not come before.
    pub fn accept_cached(&mut self, plan: &Plan, prefix: CachedPrefix) -> bool {
        prefix.fits(plan.task.prompt_len) && self.cached.replace(prefix).is_none()
    }

    /// How many tokens were billed as cached. The server's word counts only if the price that was `signed` bears it out.
    pub fn cached_tokens(&self, order: &Order, signed: &CertifiedReceipt) -> u32 {
        let lengths = Lengths::of(&order.task, signed.body.output_len);
        let is_billed = signed.body.price <= order.tariff.price_with(lengths, self.cached);
        self.cached.filter(|_| is_billed).map_or(0, |it| it.tokens)
    }

    /// Whether the judge has signed this receipt, for this server's claim of exactly the tokens heard.
    pub fn is_confirmed_by(&self, plan: &Plan, signed: &CertifiedReceipt) -> bool {
        let receipt = &signed.body;
        receipt.id == plan.id
            && receipt.output_len as usize == self.output.len()
            && receipt.output_root == OutputKey::of(plan.task.salt).root(&self.output)
            && signed.server == self.server
            && (plan.is_certified)(signed)
    }
}
