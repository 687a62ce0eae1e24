//! Reading the state, a bounded page at a time.

use tollgate_protocol::{
    AccountView, AnswerNo, AnswerRef, AnswerView, Duty, GameNo, GameView, Overview, Page, PartyKey,
    Query, Reply, Scope, Side, Status, Story, StoryRound, Transcript, Turn, Verdict,
};

use crate::Rules;
use crate::dispute::{Board, Dispute, Game, Owed};
use crate::ledger::AccountNo;
use crate::store::{Rows, Store, Table};

/// What one page may cost, in units of about one row read or 100 bytes sent.
const PAGE_UNITS: usize = 2048;

impl<S: Store> Rules<S> {
    /// Answers a question about the state as it is now.
    pub fn query(&self, query: &Query) -> Reply {
        let ledger = &self.court.ledger;
        match query {
            Query::Overview => Reply::Overview(self.overview()),
            Query::Models => Reply::Models(self.court.head.models.clone()),
            Query::Account(key) => Reply::Account(ledger.find(*key).map(|no| self.account(no))),
            Query::Offers { from } => {
                let sellers = ledger.sellers.range(account_from(*from)..);
                let sellers = sellers.map(|&no| (no.0.into(), no));
                Reply::Offers(page(sellers, |no| (4, [self.account(no)])))
            }
            Query::Answer { answer, games_from } => {
                Reply::Answer(self.answer(*answer, *games_from))
            }
            Query::Story { answer, challenger } => Reply::Story(self.story(*answer, *challenger)),
            Query::Transcripts(scope) => Reply::Transcripts(self.transcripts(scope)),
            Query::Duties { party, scope } => Reply::Duties(self.duties(*party, scope)),
        }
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
            issued: ledger.issued,
            burned: ledger.burned,
        }
    }

    fn account(&self, no: AccountNo) -> AccountView {
        let account = &self.court.ledger[no];
        AccountView {
            key: account.key,
            funds: account.funds,
            record: account.record,
            allowance_ms: account.clock.allowance.left_ms(&self.court.genesis.settings, self.now()),
            owed_moves: account.clock.owed_moves,
            owed_work: account.clock.owed_work,
            offer_version: account.offer_version,
            offer: account.offer.as_deref().cloned(),
        }
    }

    fn answer(&self, name: AnswerRef, games_from: u64) -> Option<AnswerView> {
        let court = &self.court;
        let answer = match name {
            AnswerRef::Id(id) => court.purchased(id).filter(|answer| answer.id == id)?,
            AnswerRef::No(no) => court.answer(no).ok()?,
        };
        let games = self.with_dispute(answer.no, |dispute| {
            let games = dispute.games.range(account_from(games_from)..);
            let games = games.map(|(&no, game)| (no.0.into(), (no, game)));
            page(games, |(no, game)| (1, [self.game(dispute, no, game)]))
        });
        Some(AnswerView {
            receipt: answer.receipt(),
            status: self.status(answer.no).ok()?,
            user: court.ledger[answer.user].key,
            server: court.ledger[answer.server].key,
            model: court.manifest(answer.model).root(),
            lengths: answer.lengths,
            collateral: answer.collateral,
            now: self.now(),
            games: games.unwrap_or(Page { items: Vec::new(), next: None }),
        })
    }

    fn game(&self, dispute: &Dispute, challenger: AccountNo, game: &Game) -> GameView {
        let verdict = match (game.lost, dispute.answer.settled) {
            (Some(by), _) => Some(Verdict { winner: Side::Server, by }),
            (None, Status::Overturned(by)) => Some(Verdict { winner: Side::Challenger, by }),
            (None, _) => None,
        };
        let challenger = self.court.ledger[challenger].key;
        GameView { challenger, rounds: game.round, interval: game.interval, verdict }
    }

    fn story(&self, no: AnswerNo, challenger: PartyKey) -> Option<Story> {
        let challenger = self.court.ledger.find(challenger)?;
        self.with_dispute(no, |dispute| {
            let game = dispute.games.get(&challenger)?;
            // A game keeps no past.
            let round = |&Board { agreed, disputed, .. }: &Board| StoryRound {
                interval: game.interval,
                agreed,
                disputed,
            };
            let rounds = Vec::from_iter(game.board.as_deref().map(round));
            let proof = self.court.store.read(Table::Proofs, &dispute.key(challenger));
            Some(Story { game: self.game(dispute, challenger, game), rounds, proof })
        })?
    }

    fn with_dispute<T>(&self, no: AnswerNo, read: impl FnOnce(&Dispute) -> T) -> Option<T> {
        match self.disputes.get(&no) {
            Some(dispute) => Some(read(dispute)),
            None => Some(read(&self.court.store.read(Table::Stories, &no.0.to_be_bytes())?)),
        }
    }

    fn transcripts(&self, scope: &Scope) -> Page<Transcript> {
        let court = &self.court;
        let read = |no: AnswerNo| {
            let tokens = court.store.read(Table::Tokens, &no.0.to_be_bytes());
            let found = tokens.and_then(|t| Some(court.transcript(&court.answer(no).ok()?, t)));
            let tokens = found.as_ref().map_or(0, |found| found.prompt.len() + found.output.len());
            (4 + tokens / 32, found)
        };
        match scope {
            Scope::Only(answers) => page((0..).zip(answers.iter().copied()), read),
            Scope::From(from) => {
                // Behind the pruning cursor, only answers that are still in dispute have tokens.
                let kept = court.head.pruning_cursor.max(*from);
                let disputed = self.disputes.range(*from..kept).map(|(no, _)| no.0);
                let numbers = disputed.chain(kept.0..court.head.counts.claimed);
                page(numbers.map(|no| (no, AnswerNo(no))), read)
            }
        }
    }

    fn duties(&self, party: PartyKey, scope: &Scope) -> Page<Duty> {
        let party = self.court.ledger.find(party);
        let read = |no| {
            let open = self.disputes.get(&no).filter(|dispute| dispute.open_games > 0);
            let duties = open.zip(party).map(|(dispute, party)| self.duties_in(dispute, party));
            let duties = duties.unwrap_or_default();
            let roots = duties.iter().filter(|duty| matches!(duty.turn, Turn::Pick(_))).count();
            // A server's moves are found by looking through its challengers' too.
            let defended = open.filter(|dispute| Some(dispute.answer.server) == party);
            let passed_over = defended.map_or(0, |dispute| dispute.deadlines.len());
            (1 + duties.len() + 8 * roots + passed_over / 64, duties)
        };
        match scope {
            Scope::Only(answers) => page((0..).zip(answers.iter().copied()), read),
            Scope::From(from) => page(self.disputes.range(from..).map(|(&no, _)| (no.0, no)), read),
        }
    }

    fn duties_in(&self, dispute: &Dispute, party: AccountNo) -> Vec<Duty> {
        let duty = |challenger: AccountNo, side| {
            let Game { interval, round, ref board, .. } = *dispute.games.get(&challenger)?;
            let board = board.as_ref()?;
            let turn = match (&board.owed, side) {
                (Owed::Dissection, Side::Server) => Turn::Dissect,
                (_, Side::Server) => return None,
                (Owed::Dissection, Side::Challenger) => Turn::Wait,
                (Owed::Pick(roots), Side::Challenger) => Turn::Pick(roots.clone()),
                (Owed::Proof, Side::Challenger) => Turn::Prove,
            };
            let deadline = (turn != Turn::Wait).then_some(board.debt.deadline);
            let (answer, game) = (dispute.answer.no, GameNo(challenger.0));
            Some(Duty { answer, game, interval, round, turn, deadline })
        };
        let defended = dispute.deadlines.iter().take_while(|_| party == dispute.answer.server);
        let owed = defended.filter_map(|&(_, challenger)| duty(challenger, Side::Server));
        owed.chain(duty(party, Side::Challenger)).collect()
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
