//! The moves: challenge, dissect, pick, prove.
//!
//! Every game has an agreed start and a disputed end. At first they are the state that the order
//! implies and the claimed root; later they come from the server's dissection in that game. No
//! player ever supplies an end, or the length of an interval.

use std::sync::Arc;

use tollgate_protocol::{
    AnswerNo, By, Done, Event, Fund, GameNo, Interval, NodeIndex, Refusal, Root, Side, Status,
    StepIndex,
};
use tollgate_vm::{entry_root, halted_root};

use crate::clock::Debt;
use crate::court::Court;
use crate::dispute::{Board, Dispute, Game, Owed, Wager};
use crate::ledger::AccountNo;
use crate::store::{Rows, Store, Table};
use crate::tick::Budget;
use crate::{Quote, Rules, quote};

impl<S: Store> Rules<S> {
    pub(crate) fn challenge(
        &mut self,
        signer: Option<AccountNo>,
        no: AnswerNo,
    ) -> Result<Done, Refusal> {
        if let Some(dispute) = self.disputes.get_mut(&no) {
            return self.court.play(dispute, |court, dispute| court.challenge(dispute, signer));
        }
        let mut dispute = Box::new(Dispute::new(self.court.answer(no)?));
        let done = self.court.play(&mut dispute, |court, new| court.challenge(new, signer))?;
        self.disputes.insert(no, dispute);
        Ok(done)
    }

    /// Makes a move in the dispute over answer `no`.
    pub(crate) fn play<T>(
        &mut self,
        no: AnswerNo,
        make: impl FnOnce(&mut Court<S>, &mut Dispute) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        match self.disputes.get_mut(&no) {
            Some(dispute) => self.court.play(dispute, make),
            None => pending(self.status(no)?).and(Err(Refusal::OutOfTurn)),
        }
    }
}

pub(crate) fn pending(status: Status) -> Result<(), Refusal> {
    if status == Status::Pending { Ok(()) } else { Err(Refusal::Settled(status)) }
}

impl<S: Store> Court<S> {
    fn play<T>(
        &mut self,
        dispute: &mut Dispute,
        make: impl FnOnce(&mut Self, &mut Dispute) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        pending(dispute.status(self.head.now))?;
        let made = make(self, dispute)?;
        self.attend(dispute, &mut Budget::for_act());
        Ok(made)
    }

    fn challenge(
        &mut self,
        dispute: &mut Dispute,
        signer: Option<AccountNo>,
    ) -> Result<Done, Refusal> {
        if let Some(game) = signer.and_then(|signer| dispute.games.get(&signer)) {
            return Err(if game.lost.is_some() { Refusal::GameOver } else { Refusal::Repeated });
        }
        let answer = &dispute.answer;
        if self.head.now >= answer.window_closes_at {
            return Err(Refusal::Late);
        }
        let challenger = self.bonded(signer)?;
        let terms_version = self.head.terms_version;
        let wager =
            dispute.wager.filter(|it| it.terms_version == terms_version).unwrap_or_else(|| {
                let (settings, manifest) = (&self.genesis.settings, self.manifest(answer.model));
                let Quote { fee, reserve, bond, .. } =
                    Quote::new(settings, self.head.terms, manifest, answer.lengths);
                Wager { terms_version, bond, fee, reserve }
            });
        self.ledger.covering(signer, Fund::Stake, wager.bond + wager.reserve)?;

        let Wager { bond, fee, reserve, .. } = wager;
        self.ledger.lock(challenger, bond + reserve);
        let (agreed, disputed) = (answer.start_root, answer.root);
        let interval = self.course(answer.model).whole(answer.lengths);
        dispute.wager = Some(wager);
        dispute.games.insert(challenger, Game { interval, round: 0, lost: None, board: None });
        dispute.open_games += 1;
        self.head.counts.games += 1;
        self.head.counts.open_games += 1;
        let (owed, debt) = self.begin_round(dispute, interval, challenger);
        let board = Board { agreed, disputed, owed, debt, ahead: 0, bond, fee, reserve };
        Ok(self.arrive(dispute, challenger, Box::new(board)))
    }

    pub fn dissect(
        &mut self,
        dispute: &mut Dispute,
        signer: Option<AccountNo>,
        (game, interval): (GameNo, Interval),
        roots: &Arc<[Root]>,
    ) -> Result<(), Refusal> {
        let (challenger, server) = (AccountNo(game.0), dispute.answer.server);
        let game = dispute.games.get(&challenger).filter(|game| game.interval == interval);
        let game = game.filter(|_| signer == Some(server)).ok_or(Refusal::OutOfTurn)?;
        let (round, board) = (game.round, game.board.as_ref().ok_or(Refusal::OutOfTurn)?);
        match &board.owed {
            Owed::Dissection if self.head.now > board.debt.deadline => return Err(Refusal::Late),
            Owed::Dissection => {}
            Owed::Pick(stated) if stated == roots => return Err(Refusal::Repeated),
            Owed::Pick(_) | Owed::Proof => return Err(Refusal::OutOfTurn),
        }
        if roots.len() + 1 != self.course(dispute.answer.model).segments(interval).into() {
            return Err(Refusal::malformed("a dissection has one root for each cut"));
        }

        let mut board = dispute.take_board(challenger);
        self.ledger[server].clock.discharge(&self.genesis.settings, self.head.now, board.debt);
        dispute.allowance.spend(&self.genesis.settings, self.head.now, board.debt.deadline);
        board.owed = Owed::Pick(roots.clone());
        board.debt = self.owe(dispute, (Side::Challenger, challenger), interval);
        self.events.push(Event::Dissected {
            answer: dispute.answer.no,
            challenger: self.ledger[challenger].key,
            interval,
            round,
            ahead: board.ahead,
            roots: roots.clone(),
        });
        dispute.set_board(challenger, board);
        Ok(())
    }

    pub fn pick(
        &mut self,
        dispute: &mut Dispute,
        signer: Option<AccountNo>,
        round: u8,
        segment: u8,
    ) -> Result<Done, Refusal> {
        let challenger = signer.ok_or(Refusal::OutOfTurn)?;
        let game = dispute.games.get(&challenger).ok_or(Refusal::OutOfTurn)?;
        let board = game.board.as_ref().ok_or(Refusal::GameOver)?;
        let roots = match &board.owed {
            _ if round < game.round => return Err(Refusal::Repeated),
            Owed::Pick(roots) if round == game.round => roots,
            _ => return Err(Refusal::OutOfTurn),
        };
        if self.head.now > board.debt.deadline {
            return Err(Refusal::Late);
        }
        let interval = self.course(dispute.answer.model).segment(game.interval, segment);
        let interval = interval.ok_or_else(|| Refusal::malformed("there is no such segment"))?;
        let index = usize::from(segment);
        let agreed = index.checked_sub(1).map_or(board.agreed, |before| roots[before]);
        let disputed = roots.get(index).copied().unwrap_or(board.disputed);
        let ends = match (game.interval, interval) {
            // The hand-over: the node's routine must take the one memory to the other, and halt.
            (Interval::Nodes { .. }, Interval::Steps { node, .. }) => {
                (entry_root(node, agreed), halted_root(disputed))
            }
            _ => (agreed, disputed),
        };

        let mut board = dispute.take_board(challenger);
        self.ledger[challenger].clock.discharge(&self.genesis.settings, self.head.now, board.debt);
        let game = dispute.game(challenger);
        (game.interval, game.round) = (interval, round + 1);
        (board.agreed, board.disputed) = ends;
        (board.owed, board.debt) = self.begin_round(dispute, interval, challenger);
        Ok(self.arrive(dispute, challenger, board))
    }

    /// A bad proof changes nothing.
    pub fn prove(
        &mut self,
        dispute: &mut Dispute,
        signer: Option<AccountNo>,
        (node, step): (NodeIndex, StepIndex),
        proof: &Arc<[u8]>,
    ) -> Result<(), Refusal> {
        let challenger = signer.ok_or(Refusal::OutOfTurn)?;
        let game = dispute.games.get(&challenger);
        let game = game.filter(|game| game.interval == Interval::of_step(node, step));
        let board = game.ok_or(Refusal::OutOfTurn)?.board.as_ref().ok_or(Refusal::GameOver)?;
        let image = &self.manifest(dispute.answer.model).image;
        let after = image.check_step(board.agreed, proof).map_err(|_| Refusal::BadProof)?;

        self.store.write(Table::Proofs, &dispute.key(challenger), proof);
        if after == board.disputed {
            self.dismiss(dispute, challenger, By::Step);
        } else {
            self.overturn_in(dispute, challenger, By::Step);
        }
        Ok(())
    }

    /// The first move at `interval`: its dissection, unless it is a single step.
    fn begin_round(
        &mut self,
        dispute: &Dispute,
        interval: Interval,
        challenger: AccountNo,
    ) -> (Owed, Debt) {
        match interval.lone_step() {
            Some(_) => (Owed::Proof, self.owe(dispute, (Side::Challenger, challenger), interval)),
            None => {
                let server = (Side::Server, dispute.answer.server);
                (Owed::Dissection, self.owe(dispute, server, interval))
            }
        }
    }

    fn owe(&mut self, dispute: &Dispute, (side, party): (Side, AccountNo), at: Interval) -> Debt {
        let (settings, answer) = (&self.genesis.settings, &dispute.answer);
        let work = quote::work(settings, self.manifest(answer.model), answer.lengths, side, at);
        let clock = &mut self.ledger[party].clock;
        let allowance = if side == Side::Server { dispute.allowance } else { clock.allowance };
        clock.owe(settings, self.head.now, work, allowance)
    }

    /// Puts a game in its new round. A dissection that this demands costs a fee.
    fn arrive(
        &mut self,
        dispute: &mut Dispute,
        challenger: AccountNo,
        mut board: Box<Board>,
    ) -> Done {
        let interval = dispute.game(challenger).interval;
        let ahead = dispute.arrive(interval);
        board.ahead = ahead;
        if matches!(board.owed, Owed::Dissection) {
            self.ledger.burn(challenger, board.fee);
            board.reserve -= board.fee;
            self.events.push(Event::Demanded {
                answer: dispute.answer.no,
                server: self.ledger[dispute.answer.server].key,
                game: GameNo(challenger.0),
                interval,
                ahead,
                deadline: board.debt.deadline,
            });
        }
        dispute.set_board(challenger, board);
        Done::Arrived { ahead }
    }
}
