//! Reading the state, a bounded page at a time.

use std::iter;

use itertools::Itertools;
use tollgate_protocol::{
    AccountView, AnswerNo, AnswerRef, AnswerView, GameHistory, GameView, HistoryRound, Overview,
    Page, PartyKey, PendingMove, PurchaseView, Query, Reply, Scope, Side, Status, Transcript, Turn,
    Verdict,
};

use crate::dispute::{Dispute, Game, Standing};
use crate::ledger::AccountNo;
use crate::paging::Item;
use crate::subgame::{Subgame, SubgameNo, SubgameState};
use crate::{Rules, Store};

/// What one page may cost, in units of about one row read or 100 bytes sent.
const PAGE_UNITS: usize = 2048;

/// The least that a transcript costs.
const TRANSCRIPT_UNITS: usize = 4;

impl<S: Store> Rules<S> {
    /// Answers a question about the state as it is now.
    pub fn query(&self, query: &Query) -> Reply {
        let ledger = &self.state.ledger;
        match query {
            Query::Overview => Reply::Overview(self.overview()),
            Query::Models => Reply::Models(self.state.head.models.clone()),
            Query::Staffing => Reply::Staffing(self.state.staffing()),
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
                Reply::GameHistory(self.story(*answer, *challenger))
            }
            Query::Transcripts(scope) => Reply::Transcripts(self.transcripts(scope)),
            Query::Overturned(from) => Reply::Overturned(self.overturned(*from)),
            Query::PendingMoves { party, scope } => {
                Reply::PendingMoves(self.pending_moves(*party, scope))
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
            speed_version: account.clock.speed_version,
            load: account.obligations.load(),
            obligations: account.obligations.view(|model| self.state.manifest(model).root()),
            offer_version: account.offer_version,
            offer: account.offer.as_deref().cloned(),
            offer_expires_at: account.offer_expires_at,
            recent: account.recent.sales(),
            standby: account.standby,
            standby_version: account.standby_version,
            seats: auditor
                .map(|it| it.view(|model| self.state.manifest(model).root()))
                .unwrap_or_default(),
            permit: auditor.and_then(|auditor| auditor.permit),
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
            user: state.ledger[answer.user].key,
            server: state.ledger[answer.server].key,
            model: state.manifest(answer.model).root(),
            lengths: answer.lengths,
            collateral: answer.collateral,
            refunded_by: answer.refunded_by.map(|challenger| state.ledger[challenger].key),
            audit: state.audit_view(&answer),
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
        let subgame = self.read(dispute, || dispute.subgames.fetch(game.subgame.0))?;
        let challenger = self.state.ledger[game.challenger].key;
        let (fees, resumptions) = (dispute.fees_of(game), game.resumptions);
        Some(GameView {
            challenger,
            rounds: subgame.round,
            interval: subgame.interval,
            verdict,
            fees,
            resumptions,
        })
    }

    fn story(&self, no: AnswerNo, challenger: PartyKey) -> Option<GameHistory> {
        let challenger = self.state.ledger.find(challenger)?;
        self.unpruned(no, |dispute| {
            let game = self.read(dispute, || dispute.game(challenger))?;
            let round = |&Subgame { interval, agreed, disputed, .. }| HistoryRound {
                interval,
                agreed,
                disputed,
            };
            let fetch =
                |subgame: SubgameNo| self.read(dispute, || dispute.subgames.fetch(subgame.0));
            let path = iter::successors(fetch(game.subgame), |subgame| fetch(subgame.parent?));
            let mut rounds: Vec<_> = path.map(round).collect();
            rounds.reverse();
            let proof = self.read(dispute, || self.state.proof(dispute, game.subgame))?;
            Some(GameHistory { game: self.game(dispute, game)?, rounds, proof })
        })?
    }

    fn transcripts(&self, scope: &Scope) -> Page<Transcript> {
        let state = &self.state;
        let read = |no: AnswerNo| {
            let tokens = self.read(&(), || state.tokens(no)).flatten();
            let answer = || self.read(&(), || state.answer(no));
            let found = tokens.and_then(|tokens| Some(state.transcript(&answer()?, tokens)));
            let tokens = found.as_ref().map_or(0, |found| found.prompt.len() + found.output.len());
            (TRANSCRIPT_UNITS + tokens / 32, found)
        };
        match scope {
            Scope::Only(answers) => page((0..).zip(answers.iter().copied()), read),
            Scope::From(from) => {
                // Behind the pruning cursor, only answers that are still in dispute may need a check.
                let kept = state.head.pruning_cursor.max(*from);
                let disputed = self.dispute_cache.live(*from..kept).map(|no| no.0);
                let numbers = disputed.chain(kept.0..state.head.counts.claimed);
                page(numbers.map(|no| (no, AnswerNo(no))), read)
            }
        }
    }

    /// Answers behind the pruning cursor are left out, since nobody can be about to check them.
    fn overturned(&self, from: AnswerNo) -> Page<AnswerNo> {
        let state = &self.state;
        let numbers = state.head.pruning_cursor.max(from).0..state.head.counts.claimed;
        page(numbers.map(|no| (no, AnswerNo(no))), |no| {
            let status = self.unpruned(no, |dispute| dispute.status(self.now()));
            let of_row = || Some(self.read(&(), || state.answer(no))?.settled);
            let is_overturned = matches!(status.or_else(of_row), Some(Status::Overturned(_)));
            (TRANSCRIPT_UNITS, is_overturned.then_some(no))
        })
    }

    fn pending_moves(&self, party: PartyKey, scope: &Scope) -> Page<PendingMove> {
        let party = self.state.ledger.find(party);
        let read = |no| {
            let party = party.filter(|_| self.dispute_cache.is_live(no));
            let read = |party| {
                self.dispute_cache.read(&self.store, no, |it| self.pending_moves_in(it, party))
            };
            let (passed_over, pending_moves) = party.and_then(read).unwrap_or_default();
            let roots = pending_moves
                .iter()
                .filter(|pending_move| matches!(pending_move.turn, Turn::Pick(_)))
                .count();
            (1 + pending_moves.len() + 8 * roots + passed_over / Subgame::PER_PAGE, pending_moves)
        };
        match scope {
            Scope::Only(answers) => page((0..).zip(answers.iter().copied()), read),
            Scope::From(from) => page(self.dispute_cache.live(*from..).map(|no| (no.0, no)), read),
        }
    }

    /// Also says among how many subgames they were looked for.
    fn pending_moves_in(&self, dispute: &Dispute, party: AccountNo) -> (usize, Vec<PendingMove>) {
        let ledger = &self.state.ledger;
        let is_standby = |by: AccountNo| ledger[party].standby == Some(ledger[by].key);
        let pending_move = |&Subgame { interval, round, lodged_by, grace, .. },
                            turn,
                            deadline,
                            sequence| PendingMove {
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
        let (mut passed_over, mut pending_moves) = (0, Vec::new());
        if party == dispute.answer.server && dispute.open_games > 0 {
            let owed = dispute
                .subgames
                .iter_owing(&self.store)
                .filter(|subgame| subgame.deadline().is_some());
            pending_moves.extend(owed.map(|subgame| {
                pending_move(subgame, Turn::Dissect, subgame.deadline(), Some(subgame.sequence))
            }));
            passed_over = dispute.subgames.len() as usize;
        }
        if dispute.open_games > 0
            && let Some(game) = self.read(dispute, || dispute.game(party))
            && game.lost().is_none()
        {
            let turn = match dispute[game.subgame].state {
                SubgameState::Demanded(_) | SubgameState::Upheld => Turn::Wait,
                SubgameState::Dissected => {
                    let roots = self.read(dispute, || self.state.roots(dispute, game.subgame));
                    roots.map_or(Turn::Wait, Turn::Pick)
                }
                SubgameState::Unproven => Turn::Prove,
            };
            let sequence = dispute.sequence(game);
            let is_following = game.standing == Standing::Following && sequence.is_none();
            let pending_move =
                pending_move(&dispute[game.subgame], turn, game.deadline(), sequence);
            pending_moves.push(PendingMove { is_following, ..pending_move });
        }
        let answer = &dispute.answer;
        if let Some((debt, sequence)) = self.state.audit_owed_by(answer, party) {
            pending_moves.push(PendingMove {
                answer: answer.no,
                interval: self.state.bisection(answer.model).whole(answer.lengths),
                round: 0,
                turn: Turn::Audit,
                deadline: Some(debt.deadline),
                sequence: Some(sequence),
                grace_ms: 0,
                is_lodged: false,
                is_following: false,
            });
        }
        (passed_over, pending_moves)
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
