//! A purchase that ends only once its audit has passed.
//!
//! An answer is bought again, from another server and under the next nonce of a chain, only once it has fallen,
//! or can cost its user nothing. A challenge alone proves nothing. Neither is ever taken back, so a retry of the
//! whole purchase follows the same chain, and pays for nothing twice.

use std::iter::successors;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::broadcast;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};
use tollgate_client::{Client, News};
use tollgate_protocol::{
    AnswerId, AnswerNo, AnswerRef, AnswerView, AuditStatus, AuditView, GameView, Identity, Page,
    PartyKey, Side, Staffing, Status, Topics, encode,
};

use super::silence::JUDGE_PATIENCE;
use super::{Bought, Buyer, Failure, HeldCredits, Purchase, Route, audit_price, driver};

/// The most answers that one purchase buys in search of a right one.
const MOST_ANSWERS: usize = 16;
/// A purchase that falls further behind the feed than this reads its answer again.
const UNREAD_CHANGES: usize = 1024;
/// The feed of audits does not say when a game ends, or when a challenger refunds the price.
const BETWEEN_LOOKS: Duration = Duration::from_millis(250);

/// The feed of audits, which runs only while some purchase listens.
#[derive(Default)]
pub(super) struct AuditFeed(Mutex<Weak<Following>>);

struct Following {
    /// Each answer whose audit changes. None stands for any.
    changes: broadcast::Sender<Option<AnswerNo>>,
    task: AbortHandle,
}

impl AuditFeed {
    fn follow(&self, client: &Client) -> Arc<Following> {
        let mut current = self.0.lock();
        let following = current.upgrade().unwrap_or_else(|| Arc::new(Following::start(client)));
        *current = Arc::downgrade(&following);
        following
    }
}

impl Following {
    fn start(client: &Client) -> Self {
        let mut feed = client.feed(Topics { audits: true, ..Topics::default() });
        let changes = broadcast::Sender::new(UNREAD_CHANGES);
        let sender = changes.clone();
        let task = tokio::spawn(async move {
            loop {
                match feed.next().await {
                    News::Gap { .. } => _ = sender.send(None),
                    News::Events { events, .. } => {
                        events.iter().for_each(|event| _ = sender.send(Some(event.answer())));
                    }
                }
            }
        });
        Self { changes, task: task.abort_handle() }
    }
}

impl Drop for Following {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Buyer {
    /// Waits up to `patience` for the audit of each answer that it buys. Leaves the last one's id in `ended_on`.
    pub(super) async fn buy_audited(
        &self,
        mut purchase: Purchase<impl Route>,
        is_retry: bool,
        patience: Duration,
        is_awaited: impl Fn() -> bool + Sync,
        ended_on: &mut AnswerId,
    ) -> Result<Bought, Failure> {
        let following = self.audits.follow(&self.client);
        let mut last_lie = None;
        let mut has_servers = true;
        let this_try = self.audited_tries.open(self.id(&purchase));
        for nonce in Vec::from_iter(purchase.nonces()) {
            purchase.nonce = nonce;
            let previous = std::mem::replace(ended_on, self.id(&purchase));
            // A lie would end the purchase, and the next request would pay beside an order that another try has
            // made, or is about to. This is asked before the judge is, so that no claim can fall between the two.
            let may_end = !has_servers
                && !this_try.is_shared()
                && !self.may_be_claimed(self.id(&purchase)).await;
            let (lie, server) = match driver::run(self, &purchase, is_retry, &is_awaited).await {
                Ok(bought) => {
                    let (id, server) = (bought.receipt.id, bought.server);
                    let held = purchase.early_end.credits.as_deref();
                    let audited =
                        timeout(patience, self.await_audit(bought, held, &following, patience))
                            .await;
                    match audited.unwrap_or(Err(Failure::AuditOverdue { id })) {
                        Err(lie @ Failure::Challenged { .. }) => (lie, Some(server)),
                        ended => return ended,
                    }
                }
                Err(lie @ (Failure::Contradicted | Failure::Overturned)) => {
                    (lie, self.view_of(self.id(&purchase)).await?.map(|view| view.server))
                }
                Err(Failure::Spent { by })
                    if [self.id(&purchase), self.unsalted_id(&purchase)].contains(&by) =>
                {
                    self.pruned_lie(by).await.map(|(lie, server)| (lie, Some(server)))?
                }
                Err(Failure::Unserved) if may_end => {
                    *ended_on = previous;
                    break;
                }
                Err(failure) => return Err(failure),
            };
            has_servers = server.map_or(has_servers, |server| purchase.servers.shun(server));
            // A retry looks on, since the next answer may have been bought already.
            if !has_servers && !is_retry {
                return Err(lie);
            }
            // Tokens that have been streamed cannot be taken back. And a client that has left may have
            // retried at a peer gateway, which would not know that this try goes on.
            if purchase.stream.is_some() || !is_awaited() {
                return Err(lie);
            }
            last_lie = Some(lie);
        }
        Err(last_lie.unwrap_or(Failure::Unserved))
    }

    /// Whether another try, here or at a buyer that shares the store, may have an order open for answer `id`.
    async fn may_be_claimed(&self, id: AnswerId) -> bool {
        if self.audited_tries.includes(id) {
            return true;
        }
        let Some(store) = &self.store else { return false };
        let open_until = store.open_until(id).await;
        !open_until.is_ok_and(|expiry| expiry.is_none_or(|expiry| expiry < self.client.now()))
    }

    async fn view_of(&self, id: AnswerId) -> Result<Option<AnswerView>, Failure> {
        let view = self.client.agreed_answer(AnswerRef::Id(id));
        self.client.patiently(JUDGE_PATIENCE, view).await.ok_or(Failure::JudgeAway)
    }

    /// Why an answer whose tokens are gone was given up, and its server. The chain goes on past it as it did
    /// before, since the next answer may be paid for. Any other such answer has used its purchase up.
    async fn pruned_lie(&self, id: AnswerId) -> Result<(Failure, PartyKey), Failure> {
        match self.view_of(id).await? {
            Some(view) if matches!(view.status, Status::Overturned(_)) => {
                Ok((Failure::Overturned, view.server))
            }
            Some(view) if costs_nothing(&view) => Ok((Failure::Challenged { id }, view.server)),
            _ => Err(Failure::Spent { by: id }),
        }
    }

    /// Whether the seats beside the auditor have had their chance to challenge an answer. An accomplice needs
    /// no replay, so its pass would otherwise come first.
    async fn is_past_other_seats(&self, view: &AnswerView) -> bool {
        let claimed_at = view.receipt.claimed_at;
        let replay_ms = self.manifest.floor.work(Side::Challenger, view.lengths, 0).ms();
        let needed_ms = self.client.genesis().settings.response_window_ms.saturating_add(replay_ms);
        // To count the seats would not do: an accomplice can leave its own, and still pass.
        let auditor = view.audit.and_then(|audit| audit.auditor);
        let is_awaited = |it: &Staffing| {
            it.model == view.model && it.only_seat != auditor && it.frontier <= claimed_at
        };
        view.now.since(claimed_at) >= needed_ms
            || !self.client.staffing().await.iter().any(is_awaited)
    }

    async fn await_audit(
        &self,
        bought: Bought,
        held: Option<&dyn HeldCredits>,
        feed: &Following,
        patience: Duration,
    ) -> Result<Bought, Failure> {
        let (id, answer) = (bought.receipt.id, bought.receipt.answer);
        // A judge that has been restored gives the number to another claim. A retry finds out what is left.
        let is_ours =
            |view: &AnswerView| view.receipt.id == id && view.receipt.root == bought.receipt.root;
        let began = Instant::now();
        let mut is_past_other_seats = false;
        loop {
            let mut changes = feed.changes.subscribe();
            let view = self.client.agreed_answer(AnswerRef::No(answer)).await;
            let view = view.filter(is_ours).ok_or(Failure::Unserved)?;
            held.inspect(|it| it.note_claim(id, view.receipt.price + audit_price(view.audit)));
            let status = view.audit.map(|audit| audit.status);
            // This comes first, so that a retry goes the same way even if the answer has since won its games.
            if matches!(view.status, Status::Overturned(_)) || costs_nothing(&view) {
                held.inspect(|it| it.note_refund(id));
                return Err(Failure::Challenged { id });
            }
            if has_passed(&view) && !is_past_other_seats {
                // Neither an absent seat nor a pause of log time must fail the purchase.
                is_past_other_seats =
                    began.elapsed() >= patience / 2 || self.is_past_other_seats(&view).await;
                if !is_past_other_seats {
                    sleep(BETWEEN_LOOKS).await;
                }
                // A seat challenges before it reports, so only a later read shows its game.
                continue;
            }
            // One replica's word is worth no more than its key file.
            if has_passed(&view)
                && self.client.two_show(answer, |it| is_ours(it) && has_passed(it)).await
            {
                return Ok(Bought { audit: view.audit, ..bought });
            }
            match status.ok_or(Failure::Unaudited { id })? {
                // An auditor that passes may be the server's accomplice, and one that challenges may be
                // lying. Short of a whole refund, the game decides.
                AuditStatus::Passed | AuditStatus::Challenged | AuditStatus::Failed => {
                    sleep(BETWEEN_LOOKS).await;
                    continue;
                }
                AuditStatus::Unaudited => return Err(Failure::Unaudited { id }),
                // A draw that was not ordered may come to nothing, and the feed does not say so.
                AuditStatus::Undrawn if view.audit.is_some_and(|it| !it.is_ordered) => {
                    return Err(Failure::Unaudited { id });
                }
                AuditStatus::Undrawn | AuditStatus::Waiting | AuditStatus::Owed => {}
            }
            while matches!(changes.recv().await, Ok(Some(other)) if other != answer) {}
        }
    }
}

/// Whether the price has come back, and the user cannot be charged for the audit either.
pub fn costs_nothing(view: &AnswerView) -> bool {
    let is_free = |audit: AuditView| {
        !audit.is_ordered || audit.refunded_by.is_some() || audit.status == AuditStatus::Unaudited
    };
    view.is_refunded() && view.audit.is_none_or(is_free)
}

fn has_passed(view: &AnswerView) -> bool {
    view.audit.is_some_and(|audit| audit.status == AuditStatus::Passed)
        && !has_open_game(view.status, &view.games)
        && !matches!(view.status, Status::Overturned(_))
}

/// A crowd that fills more than a page is taken to have one, until the answer is settled.
fn has_open_game(status: Status, games: &Page<GameView>) -> bool {
    let may_have_more = status == Status::Pending && games.next.is_some();
    may_have_more || games.items.iter().any(|game| game.verdict.is_none())
}

impl<R> Purchase<R> {
    /// Every nonce that it may use, in order. Only the user can foresee those after the first.
    pub fn nonces(&self) -> impl Iterator<Item = [u8; 16]> {
        let count = if self.audit.is_some() { MOST_ANSWERS } else { 1 };
        successors(Some(self.nonce), |&nonce| Some(next_audited_nonce(&self.user, nonce)))
            .take(count)
    }
}

/// The nonce that replaces `nonce` once its answer has failed its audit.
pub fn next_audited_nonce(user: &Identity, nonce: [u8; 16]) -> [u8; 16] {
    let material = encode(&(user.secret(), nonce));
    let hash = blake3::derive_key("tollgate 1 nonce after a failed audit", &material);
    std::array::from_fn(|at| hash[at])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its user has paid for it.
    #[test]
    fn a_crowd_that_has_lost_does_not_withhold_a_final_answer() {
        let crowd = Page { items: vec![], next: Some(2048) };
        assert!(has_open_game(Status::Pending, &crowd));
        assert!(!has_open_game(Status::Final, &crowd));
    }
}
