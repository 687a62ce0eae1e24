//! Reading the state, a bounded page at a time.

mod games;
mod tree;

use std::iter;

use tollgate_protocol::{
    AccountView, AnswerNo, AnswerRef, AnswerView, ClaimNote, Credits, KeptClaim, Overview, Page,
    PurchaseView, Query, Reader, Refunds, Refusal, Reply, Scope, Status,
};

pub use self::tree::{AssertionCopy, NextMove};
use crate::answers::answer::Answer;
use crate::rows::numbers::AccountNo;
use crate::{LiveAnswers, Rules, Store};

/// What one page may cost, in units of about one row read or 100 bytes sent.
const PAGE_UNITS: usize = 2048;

/// The least that a transcript costs.
const TRANSCRIPT_UNITS: usize = 4;

impl<S: Store> Rules<S> {
    /// Answers a question about the state as it is now. It withholds nothing: see [`query_as`](Self::query_as).
    ///
    /// The rules hold no tokens, so whoever has the
    /// payloads must answer [`Query::Transcripts`] from [`kept_claims`](Self::kept_claims) instead.
    pub fn query(&self, query: &Query) -> Reply {
        let ledger = &self.state.ledger;
        match query {
            Query::Overview => Reply::Overview(self.overview()),
            Query::Models => Reply::Models(self.state.head.models.clone()),
            Query::Staffing => Reply::Staffing(self.state.staffing()),
            Query::Charter => Reply::Charter(self.state.charter.clone()),
            Query::Redemptions { from } => {
                let places = (*from..self.state.charter.redemptions).map(|place| (place, place));
                Reply::Redemptions(page(places, |place| {
                    (4, self.read(&(), || self.state.redemption(place)))
                }))
            }
            Query::Readers { from } => {
                let decisions = (0..).zip(&self.state.readers.admissions).skip(*from as usize);
                Reply::Readers(page(decisions, |(&key, &admission)| {
                    (1, [Reader { key, admission }])
                }))
            }
            Query::Account(key) => Reply::Account(ledger.find(*key).map(|no| self.account(no))),
            Query::Offers { from } => {
                let sellers = ledger.sellers.range(account_from(*from)..);
                let sellers = sellers.map(|&no| (no.0.into(), no));
                Reply::Offers(page(sellers, |no| {
                    let listed = self.state.is_listed(no).then(|| self.account(no));
                    (listed.as_ref().map_or(1, |account| 4 + account.obligations.len()), listed)
                }))
            }
            Query::Answer { answer, games_from } => {
                Reply::Answer(self.answer(*answer, *games_from))
            }
            Query::Purchase { user, id } => Reply::Purchase(PurchaseView {
                balance: ledger.find(*user).map(|no| ledger[no].funds().balance),
                spent_on: self.read(&(), || self.state.purchased(*id)).flatten().map(|it| it.id),
            }),
            Query::GameHistory { answer, challenger } => {
                Reply::GameHistory(self.game_history(*answer, *challenger))
            }
            Query::StepProof { answer, assertion } => {
                Reply::StepProof(self.step_proof(*answer, *assertion))
            }
            Query::Transcripts(_) => Reply::Transcripts(Page { items: Vec::new(), next: None }),
            Query::ClaimNotes(from) => Reply::ClaimNotes(self.claim_notes(*from)),
            Query::SignedRead(_) => {
                Reply::Refused(Refusal::malformed("only a replica takes a signed read"))
            }
            Query::Access(key) => Reply::Access(self.state.access(*key)),
            Query::Overturned(from) => Reply::Overturned(self.overturned(*from)),
            Query::Refunds(from) => Reply::Refunds(self.refunds(*from)),
            Query::LateServers(from) => Reply::LateServers(self.late_servers(*from)),
            Query::PendingMoves { party, scope } => {
                Reply::PendingMoves(self.pending_moves(*party, scope))
            }
            &Query::OwedMoves { party, debtor, from, before } => {
                Reply::OwedMoves(self.owed_moves(party, debtor, from..before))
            }
        }
    }

    /// Up to `most` of the accounts that have changed since this last gave them. After
    /// [`open`](Self::open) that is all of them. It changes nothing that the rules can see.
    pub fn changed_accounts(&mut self, most: usize) -> Vec<AccountView> {
        let changed = iter::from_fn(|| self.state.ledger.take_unreported());
        Vec::from_iter(changed.take(most)).into_iter().map(|no| self.account(no)).collect()
    }

    fn overview(&self) -> Overview {
        let (head, ledger) = (&self.state.head, &self.state.ledger);
        Overview {
            now: head.now,
            settings: self.state.genesis.settings,
            terms: head.terms.of(self.next_answer()),
            terms_version: head.terms.version(),
            counts: head.counts,
            first_open: self.state.first_open(),
            pruned_before: head.pruned_before,
            prunable_before: self.prunable_before(),
            issued: ledger.issued,
            burned: ledger.burned,
            redeemed: ledger.redeemed,
            claims_hash: head.claims_hash,
        }
    }

    fn account(&self, no: AccountNo) -> AccountView {
        let account = &self.state.ledger[no];
        let auditor = account.auditor.as_deref();
        AccountView {
            key: account.key,
            funds: account.funds(),
            is_bonded: self.state.bonded(Some(no)).is_ok(),
            record: account.record,
            allowance_ms: account.clock.allowance.left_ms(&self.state.genesis.settings, self.now()),
            owed_moves: account.clock.owed_moves,
            owed_work: account.clock.owed_work(),
            speed: account.clock.speed,
            least_move: account.least_move,
            speed_version: account.clock.speed_version,
            load: account.load(),
            timed_load: account.obligations.timed_load(),
            is_listed: self.state.is_listed(no),
            obligations: account.obligations.view(|model| self.state.manifest(model).root()),
            offer_version: account.offer_version,
            offer: account.offer.as_deref().cloned(),
            offer_expires_at: account.offer_expires_at,
            owns_name: self.state.ledger.owns_name(no),
            recent: account.recent.sales(),
            standby: account.standby,
            standby_version: account.standby_version,
            held_for_refunds: account.held_for_refunds,
            processes: account.processes,
            seats: self.state.seat_views(no),
            permit: auditor.and_then(|auditor| auditor.permit),
            net_transfers: account.net_transfers,
            liability: account.held_for_refunds,
        }
    }

    fn answer(&self, name: AnswerRef, games_from: u64) -> Option<AnswerView> {
        let state = &self.state;
        let answer = match name {
            AnswerRef::Id(id) => {
                self.read(&(), || state.purchased(id))?.filter(|answer| answer.id == id)?
            }
            AnswerRef::No(no) => self.read(&(), || state.answer(no))?,
        };
        let disputed = self.unpruned(answer.no, |dispute| {
            let games = self.games(dispute, games_from);
            (dispute.status(state), dispute.answer.clone(), games, dispute.deposit_for_newcomers())
        });
        let refunded_by = answer.refunded_by;
        let no_games = Page { items: Vec::new(), next: None };
        let (status, answer, games, first_deposit) =
            disputed.unwrap_or((state.undisputed_status(&answer), answer, no_games, None));
        Some(AnswerView {
            receipt: answer.receipt(),
            status,
            user: state.ledger[answer.user].key,
            server: state.ledger[answer.server].key,
            model: state.manifest(answer.model).root(),
            lengths: answer.lengths,
            cached_tokens: answer.flags.cached_tokens.unwrap_or(0),
            collateral: answer.collateral,
            challenge_locks: match status {
                Status::Pending => {
                    first_deposit.unwrap_or_else(|| state.new_deposit(&answer)).locked()
                }
                Status::Final | Status::Overturned(_) => Credits::ZERO,
            },
            refunded_by: refunded_by.or(answer.refunded_by).map(|payer| state.ledger[payer].key),
            audit: state.audit_view(&answer),
            now: self.now(),
            games,
            is_pruned: self.is_pruned(answer.no),
            is_public: self.read(&(), || state.is_public(answer.no))?,
            signature: None,
        })
    }

    /// The number that the next claim will get.
    pub fn next_answer(&self) -> AnswerNo {
        AnswerNo(self.state.head.counts.claimed)
    }

    /// How many answers have been neither paid for nor overturned.
    pub fn pending_answers(&self) -> u64 {
        let counts = &self.state.head.counts;
        counts.claimed - counts.paid - counts.overturned
    }

    /// Whose tokens are still needed. It follows from the saved rows alone.
    pub fn live_answers(&self) -> LiveAnswers {
        self.state.live_answers()
    }

    /// None once the answer's tokens may go.
    pub fn kept_claim(&self, no: AnswerNo) -> Option<KeptClaim> {
        self.state.keeps_tokens(no).then(|| self.claim_of(no))?
    }

    /// The same, even if the answer's tokens may have gone.
    pub fn claim_of(&self, no: AnswerNo) -> Option<KeptClaim> {
        let state = &self.state;
        let answer = self.read(&(), || state.answer(no))?;
        Some(KeptClaim { summary: state.summary(&answer), payload_id: state.payload_id(&answer) })
    }

    /// The claims whose transcripts make up one page.
    pub fn kept_claims(&self, scope: &Scope) -> Page<KeptClaim> {
        let read = |no: AnswerNo| {
            let found = self.kept_claim(no);
            let lengths = found.map(|found| found.summary.lengths);
            let tokens = lengths.map_or(0, |it| it.prompt + it.steering + it.output);
            (TRANSCRIPT_UNITS + tokens as usize / 32, found)
        };
        match scope {
            Scope::Only(answers) => page((0..).zip(answers.iter().copied()), read),
            Scope::From(from) => page(self.listed(*from), read),
        }
    }

    fn claim_notes(&self, from: AnswerNo) -> Page<ClaimNote> {
        let state = &self.state;
        page(self.listed(from), |no| {
            (1, self.read(&(), || state.answer(no)).map(|answer| state.summary(&answer).note()))
        })
    }

    /// The answers from `from` on that may need a check, each with its cursor.
    fn listed(&self, from: AnswerNo) -> impl Iterator<Item = (u64, AnswerNo)> {
        let kept = self.first_listed().max(from);
        let disputed =
            self.dispute_cache.live(from).take_while(move |&no| no < kept).map(|no| no.0);
        disputed.chain(kept.0..self.state.head.counts.claimed).map(|no| (no, AnswerNo(no)))
    }

    /// Before this answer, only those that are still in dispute may need a check.
    fn first_listed(&self) -> AnswerNo {
        self.state.head.pruning_cursor.min(self.state.first_open())
    }

    fn refunds(&self, from: AnswerNo) -> Refunds {
        let state = &self.state;
        let has_refund = |status: Status, answer: &Answer| {
            matches!(status, Status::Overturned(_))
                || answer.refunded_by.is_some()
                || state.audit_view(answer).is_some_and(|it| it.refunded_by.is_some())
        };
        let numbers = from.0..state.head.counts.claimed;
        let page = page(numbers.map(|no| (no, AnswerNo(no))), |no| {
            let row = self.read(&(), || state.answer(no));
            let is_refunded = row.is_some_and(|it| has_refund(it.settled, &it))
                || self.unpruned(no, |it| has_refund(it.status(state), &it.answer)) == Some(true);
            (1, is_refunded.then_some(no))
        });
        let cursor = state.head.pruning_cursor;
        Refunds { page, closed_below: state.spared.first().map_or(cursor, |&it| it.min(cursor)) }
    }

    /// Answers before the [first listed](Self::first_listed) are left out, since nobody can be about to check them.
    fn overturned(&self, from: AnswerNo) -> Page<AnswerNo> {
        let state = &self.state;
        let numbers = self.first_listed().max(from).0..state.head.counts.claimed;
        page(numbers.map(|no| (no, AnswerNo(no))), |no| {
            let status = self.unpruned(no, |dispute| dispute.status(state));
            let of_row = || Some(self.read(&(), || state.answer(no))?.settled);
            let is_overturned = matches!(status.or_else(of_row), Some(Status::Overturned(_)));
            (1, is_overturned.then_some(no))
        })
    }
}

fn account_from(cursor: u64) -> AccountNo {
    AccountNo(cursor.try_into().unwrap_or(u32::MAX))
}

/// Reads `places`, each with the cursor that resumes at it, until their costs fill a page.
fn page<P, T, I: IntoIterator<Item = T>>(
    places: impl Iterator<Item = (u64, P)>,
    read: impl Fn(P) -> (usize, I),
) -> Page<T> {
    let (mut items, mut spent) = (Vec::new(), 0);
    for (cursor, place) in places {
        if spent >= PAGE_UNITS {
            return Page { items, next: Some(cursor) };
        }
        let (cost, found) = read(place);
        spent += cost;
        items.extend(found);
    }
    Page { items, next: None }
}
