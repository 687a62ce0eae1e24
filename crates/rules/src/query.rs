//! Reading the state, a bounded page at a time.

use std::iter;

use itertools::Itertools;
use tollgate_protocol::{
    AccountView, AnswerNo, AnswerRef, AnswerView, Duty, GameView, Overview, Page, PartyKey,
    PurchaseView, Query, Reply, Scope, Side, Status, Story, StoryRound, Transcript, Turn, Verdict,
};

use crate::dispute::{Dispute, Game, Standing};
use crate::ledger::AccountNo;
use crate::paging::Item;
use crate::spot::{Spot, SpotNo, SpotState};
use crate::{Rules, Store};

/// What one page may cost, in units of about one row read or 100 bytes sent.
const PAGE_UNITS: usize = 2048;

/// The least that a transcript costs.
const TRANSCRIPT_UNITS: usize = 4;

impl<S: Store> Rules<S> {
    /// Answers a question about the state as it is now.
    pub fn query(&self, query: &Query) -> Reply {
        let ledger = &self.court.ledger;
        match query {
            Query::Overview => Reply::Overview(self.overview()),
            Query::Models => Reply::Models(self.court.head.models.clone()),
            Query::Staffing => Reply::Staffing(self.court.staffing()),
            Query::Account(key) => Reply::Account(ledger.find(*key).map(|no| self.account(no))),
            Query::Offers { from } => {
                let sellers = ledger.sellers.range(account_from(*from)..);
                let sellers = sellers.map(|&no| (no.0.into(), no));
                Reply::Offers(page(sellers, |no| {
                    let listed = self.court.is_listed(no).then(|| self.account(no));
                    (listed.as_ref().map_or(1, |account| 4 + account.obligations.len()), listed)
                }))
            }
            Query::Answer { answer, games_from } => {
                Reply::Answer(self.answer(*answer, *games_from))
            }
            Query::Purchase { user, id } => Reply::Purchase(PurchaseView {
                balance: ledger.find(*user).map(|no| ledger[no].funds().balance),
                spent_on: self.read(&(), || self.court.purchased(*id)).flatten().map(|it| it.id),
            }),
            Query::Story { answer, challenger } => Reply::Story(self.story(*answer, *challenger)),
            Query::Transcripts(scope) => Reply::Transcripts(self.transcripts(scope)),
            Query::Overturned(from) => Reply::Overturned(self.overturned(*from)),
            Query::Duties { party, scope } => Reply::Duties(self.duties(*party, scope)),
        }
    }

    /// Up to `most` of the accounts that have changed since this last gave them. After
    /// [`open`](Self::open) that is all of them. It changes nothing that the rules can see.
    pub fn changed_accounts(&mut self, most: usize) -> Vec<AccountView> {
        let changed = iter::from_fn(|| self.court.ledger.take_unreported());
        Vec::from_iter(changed.take(most)).into_iter().map(|no| self.account(no)).collect()
    }

    fn overview(&self) -> Overview {
        let (head, ledger) = (&self.court.head, &self.court.ledger);
        Overview {
            now: head.now,
            settings: self.court.genesis.settings,
            terms: head.terms,
            terms_version: head.terms_version,
            counts: head.counts,
            first_open: head.payment_cursor,
            pruned_before: head.pruned_before,
            prunable_before: self.prunable_before(),
            issued: ledger.issued,
            burned: ledger.burned,
            claims_hash: head.claims_hash,
        }
    }

    fn account(&self, no: AccountNo) -> AccountView {
        let account = &self.court.ledger[no];
        let auditor = account.auditor.as_deref();
        AccountView {
            key: account.key,
            funds: account.funds(),
            is_bonded: self.court.bonded(Some(no)).is_ok(),
            record: account.record,
            allowance_ms: account.clock.allowance.left_ms(&self.court.genesis.settings, self.now()),
            owed_moves: account.clock.owed_moves,
            owed_work: account.clock.owed_work(),
            speed: account.clock.speed,
            speed_version: account.clock.speed_version,
            load: account.obligations.load(),
            obligations: account.obligations.view(|model| self.court.manifest(model).root()),
            offer_version: account.offer_version,
            offer: account.offer.as_deref().cloned(),
            offer_expires_at: account.offer_expires_at,
            recent: account.recent.sales(),
            standby: account.standby,
            standby_version: account.standby_version,
            seats: auditor
                .map(|it| it.view(|model| self.court.manifest(model).root()))
                .unwrap_or_default(),
            permit: auditor.and_then(|auditor| auditor.permit),
        }
    }

    fn answer(&self, name: AnswerRef, games_from: u64) -> Option<AnswerView> {
        let court = &self.court;
        let answer = match name {
            AnswerRef::Id(id) => {
                self.read(&(), || court.purchased(id))?.filter(|answer| answer.id == id)?
            }
            AnswerRef::No(no) => self.read(&(), || court.answer(no))?,
        };
        let disputed = self.unpruned(answer.no, |dispute| {
            let from = account_from(games_from);
            let games = dispute.games.iter_from(&self.store, from.0).copied();
            let games = games.merge_by(dispute.followers.iter_from(from), |game, follower| {
                game.challenger < follower.challenger
            });
            let games = games.map(|game| (game.challenger.0.into(), game));
            let games = page(games, |game| (1, self.game(dispute, game)));
            (dispute.status(self.now()), dispute.answer.clone(), games)
        });
        let no_games = Page { items: Vec::new(), next: None };
        let (status, answer, games) =
            disputed.unwrap_or((answer.undisputed_status(self.now()), answer, no_games));
        Some(AnswerView {
            receipt: answer.receipt(),
            status,
            user: court.ledger[answer.user].key,
            server: court.ledger[answer.server].key,
            model: court.manifest(answer.model).root(),
            lengths: answer.lengths,
            collateral: answer.collateral,
            refunded_by: answer.refunded_by.map(|challenger| court.ledger[challenger].key),
            audit: court.audit_view(&answer),
            now: self.now(),
            games,
            is_pruned: self.is_pruned(answer.no),
            signature: None,
        })
    }

    fn game(&self, dispute: &Dispute, game: Game) -> Option<GameView> {
        let verdict = match (game.lost(), dispute.answer.settled) {
            (Some(by), _) => Some(Verdict { winner: Side::Server, by }),
            (None, Status::Overturned(by)) => Some(Verdict { winner: Side::Challenger, by }),
            (None, _) => None,
        };
        let spot = self.read(dispute, || dispute.spots.fetch(game.spot.0))?;
        let challenger = self.court.ledger[game.challenger].key;
        let (fees, resumptions) = (dispute.fees_of(game), game.resumptions);
        Some(GameView {
            challenger,
            rounds: spot.round,
            interval: spot.interval,
            verdict,
            fees,
            resumptions,
        })
    }

    fn story(&self, no: AnswerNo, challenger: PartyKey) -> Option<Story> {
        let challenger = self.court.ledger.find(challenger)?;
        self.unpruned(no, |dispute| {
            let game = self.read(dispute, || dispute.game(challenger))?;
            let round = |&Spot { interval, agreed, disputed, .. }| StoryRound {
                interval,
                agreed,
                disputed,
            };
            let fetch = |spot: SpotNo| self.read(dispute, || dispute.spots.fetch(spot.0));
            let path = iter::successors(fetch(game.spot), |spot| fetch(spot.parent?));
            let mut rounds: Vec<_> = path.map(round).collect();
            rounds.reverse();
            let proof = self.read(dispute, || self.court.proof(dispute, game.spot))?;
            Some(Story { game: self.game(dispute, game)?, rounds, proof })
        })?
    }

    fn transcripts(&self, scope: &Scope) -> Page<Transcript> {
        let court = &self.court;
        let read = |no: AnswerNo| {
            let tokens = self.read(&(), || court.tokens(no)).flatten();
            let answer = || self.read(&(), || court.answer(no));
            let found = tokens.and_then(|tokens| Some(court.transcript(&answer()?, tokens)));
            let tokens = found.as_ref().map_or(0, |found| found.prompt.len() + found.output.len());
            (TRANSCRIPT_UNITS + tokens / 32, found)
        };
        match scope {
            Scope::Only(answers) => page((0..).zip(answers.iter().copied()), read),
            Scope::From(from) => {
                // Behind the pruning cursor, only answers that are still in dispute may need a check.
                let kept = court.head.pruning_cursor.max(*from);
                let disputed = self.shelf.live(*from..kept).map(|no| no.0);
                let numbers = disputed.chain(kept.0..court.head.counts.claimed);
                page(numbers.map(|no| (no, AnswerNo(no))), read)
            }
        }
    }

    /// Answers behind the pruning cursor are left out, since nobody can be about to check them.
    fn overturned(&self, from: AnswerNo) -> Page<AnswerNo> {
        let court = &self.court;
        let numbers = court.head.pruning_cursor.max(from).0..court.head.counts.claimed;
        page(numbers.map(|no| (no, AnswerNo(no))), |no| {
            let status = self.unpruned(no, |dispute| dispute.status(self.now()));
            let of_row = || Some(self.read(&(), || court.answer(no))?.settled);
            let is_overturned = matches!(status.or_else(of_row), Some(Status::Overturned(_)));
            (TRANSCRIPT_UNITS, is_overturned.then_some(no))
        })
    }

    fn duties(&self, party: PartyKey, scope: &Scope) -> Page<Duty> {
        let party = self.court.ledger.find(party);
        let read = |no| {
            let party = party.filter(|_| self.shelf.is_live(no));
            let read = |party| self.shelf.read(&self.store, no, |it| self.duties_in(it, party));
            let (passed_over, duties) = party.and_then(read).unwrap_or_default();
            let roots = duties.iter().filter(|duty| matches!(duty.turn, Turn::Pick(_))).count();
            (1 + duties.len() + 8 * roots + passed_over / Spot::PER_PAGE, duties)
        };
        match scope {
            Scope::Only(answers) => page((0..).zip(answers.iter().copied()), read),
            Scope::From(from) => page(self.shelf.live(*from..).map(|no| (no.0, no)), read),
        }
    }

    /// Also says among how many spots they were looked for.
    fn duties_in(&self, dispute: &Dispute, party: AccountNo) -> (usize, Vec<Duty>) {
        let ledger = &self.court.ledger;
        let is_standby = |by: AccountNo| ledger[party].standby == Some(ledger[by].key);
        let duty =
            |&Spot { interval, round, lodged_by, grace, .. }, turn, deadline, sequence| Duty {
                grace_ms: if turn == Turn::Dissect { grace.unused_ms() } else { 0 },
                is_lodged: turn == Turn::Dissect && lodged_by.is_some_and(is_standby),
                is_following: false,
                answer: dispute.answer.no,
                interval,
                round,
                turn,
                deadline,
                sequence,
            };
        let (mut passed_over, mut duties) = (0, Vec::new());
        if party == dispute.answer.server && dispute.open_games > 0 {
            let owed =
                dispute.spots.iter_owing(&self.store).filter(|spot| spot.deadline().is_some());
            duties.extend(
                owed.map(|spot| duty(spot, Turn::Dissect, spot.deadline(), Some(spot.sequence))),
            );
            passed_over = dispute.spots.len() as usize;
        }
        if dispute.open_games > 0
            && let Some(game) = self.read(dispute, || dispute.game(party))
            && game.lost().is_none()
        {
            let turn = match dispute[game.spot].state {
                SpotState::Demanded(_) | SpotState::Upheld => Turn::Wait,
                SpotState::Dissected => {
                    let roots = self.read(dispute, || self.court.roots(dispute, game.spot));
                    roots.map_or(Turn::Wait, Turn::Pick)
                }
                SpotState::Unproven => Turn::Prove,
            };
            let sequence = dispute.sequence(game);
            let is_following = game.standing == Standing::Following && sequence.is_none();
            let duty = duty(&dispute[game.spot], turn, game.deadline(), sequence);
            duties.push(Duty { is_following, ..duty });
        }
        let answer = &dispute.answer;
        if let Some((debt, sequence)) = self.court.audit_owed_by(answer, party) {
            duties.push(Duty {
                answer: answer.no,
                interval: self.court.course(answer.model).whole(answer.lengths),
                round: 0,
                turn: Turn::Audit,
                deadline: Some(debt.deadline),
                sequence: Some(sequence),
                grace_ms: 0,
                is_lodged: false,
                is_following: false,
            });
        }
        (passed_over, duties)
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
