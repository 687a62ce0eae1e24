//! The moves: challenge, dissect, pick, prove.
//!
//! Every spot has an agreed start and a disputed end. The first spot's are the state that the order
//! implies and the claimed root; every other's come from its parent's and the server's dissection.
//! No player ever supplies an end, or the length of an interval.

use std::sync::Arc;

use tollgate_protocol::{
    AnswerNo, By, Done, Event, Fund, Interval, NodeIndex, Refusal, Root, Side, Status, StepIndex,
};
use tollgate_vm::{entry_root, halted_root};

use crate::court::Court;
use crate::dispute::{Debtor, Dispute, Spot, SpotNo, SpotState, Wager};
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
        let wager = dispute.current_wager(terms_version).unwrap_or_else(|| {
            let (settings, manifest) = (&self.genesis.settings, self.manifest(answer.model));
            let Quote { fee, reserve, bond, .. } =
                Quote::new(settings, self.head.terms, manifest, answer.lengths);
            Wager { terms_version, bond, fee, reserve }
        });
        self.ledger.covering(signer, Fund::Stake, wager.bond + wager.reserve)?;

        self.ledger.lock(challenger, wager.bond + wager.reserve);
        self.ledger.burn(challenger, wager.fee);
        if dispute.games.is_empty() {
            let whole = self.course(answer.model).whole(answer.lengths);
            let ends = (answer.start_root, answer.root);
            self.reach(dispute, None, whole, ends, challenger);
        }
        dispute.enter(challenger, wager);
        self.head.counts.games += 1;
        self.head.counts.open_games += 1;
        Ok(self.arrive(dispute, challenger, SpotNo::TOP))
    }

    pub fn dissect(
        &mut self,
        dispute: &mut Dispute,
        signer: Option<AccountNo>,
        interval: Interval,
        roots: &Arc<[Root]>,
    ) -> Result<(), Refusal> {
        let (now, server) = (self.head.now, dispute.answer.server);
        let spot = dispute.by_interval.get(&interval).filter(|_| signer == Some(server));
        let spot = *spot.ok_or(Refusal::OutOfTurn)?;
        let debt = match dispute[spot].state {
            SpotState::Demanded(debt) if now > debt.deadline => return Err(Refusal::Late),
            SpotState::Demanded(debt) => debt,
            SpotState::Dissected if self.roots(dispute, spot).as_ref() == Some(roots) => {
                return Err(Refusal::Repeated);
            }
            _ => return Err(Refusal::OutOfTurn),
        };
        if roots.len() + 1 != self.course(dispute.answer.model).segments(interval).into() {
            return Err(Refusal::malformed("a dissection has one root for each cut"));
        }

        self.ledger[server].clock.discharge(&self.genesis.settings, now, debt);
        dispute.allowance.spend(&self.genesis.settings, now, debt.deadline);
        dispute.deadlines.remove(&(debt.deadline, Debtor::Server(spot)));
        dispute[spot].state = SpotState::Dissected;
        dispute.stirred.push(spot);
        self.store.write(Table::Dissections, &dispute.key(spot), roots);
        let (answer, roots) = (dispute.answer.no, roots.clone());
        self.events.push(Event::Dissected { answer, interval, roots });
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
        let from = game.spot;
        if game.lost.is_some() {
            return Err(Refusal::GameOver);
        }
        if round != dispute[from].round || !matches!(dispute[from].state, SpotState::Dissected) {
            let was_made = dispute.was_picked(from, round, segment);
            return Err(if was_made { Refusal::Repeated } else { Refusal::OutOfTurn });
        }
        if game.deadline().is_some_and(|deadline| self.head.now > deadline) {
            return Err(Refusal::Late);
        }
        let to = match dispute.child(from, segment) {
            Some(to) => to,
            None => self.descend(dispute, from, segment, challenger)?,
        };
        if let Some(debt) = dispute.leave(challenger) {
            self.ledger[challenger].clock.discharge(&self.genesis.settings, self.head.now, debt);
        }
        dispute.game(challenger).spot = to;
        Ok(self.arrive(dispute, challenger, to))
    }

    /// The outcome is objective and a bad proof changes nothing, so it does not matter who sent it.
    pub fn prove(
        &mut self,
        dispute: &mut Dispute,
        node: NodeIndex,
        step: StepIndex,
        proof: &Arc<[u8]>,
    ) -> Result<(), Refusal> {
        let spot = dispute.by_interval.get(&Interval::of_step(node, step));
        let spot = *spot.ok_or(Refusal::OutOfTurn)?;
        if matches!(dispute[spot].state, SpotState::Upheld) {
            return Err(Refusal::Repeated);
        }
        let image = &self.manifest(dispute.answer.model).image;
        let after = image.check_step(dispute[spot].agreed, proof).map_err(|_| Refusal::BadProof)?;

        self.store.write(Table::Proofs, &dispute.key(spot), proof);
        if after == dispute[spot].disputed {
            dispute[spot].state = SpotState::Upheld;
            dispute.stirred.push(spot);
        } else {
            self.overturn_at(dispute, spot, By::Step);
        }
        Ok(())
    }

    /// Makes the spot for a segment that no game has picked before.
    fn descend(
        &mut self,
        dispute: &mut Dispute,
        from: SpotNo,
        segment: u8,
        challenger: AccountNo,
    ) -> Result<SpotNo, Refusal> {
        let parent = &dispute[from];
        let interval = self.course(dispute.answer.model).segment(parent.interval, segment);
        let interval = interval.ok_or_else(|| Refusal::malformed("there is no such segment"))?;
        let roots = self.roots(dispute, from).ok_or(Refusal::OutOfTurn)?;
        let index = usize::from(segment);
        let agreed = index.checked_sub(1).map_or(parent.agreed, |before| roots[before]);
        let disputed = roots.get(index).copied().unwrap_or(parent.disputed);
        let ends = match (parent.interval, interval) {
            // The hand-over: the node's routine must take the one memory to the other, and halt.
            (Interval::Nodes { .. }, Interval::Steps { node, .. }) => {
                (entry_root(node, agreed), halted_root(disputed))
            }
            _ => (agreed, disputed),
        };
        let to = self.reach(dispute, Some(from), interval, ends, challenger);
        dispute[from].children.push((segment, to));
        if interval.lone_step().is_none() {
            self.charge_fee(dispute, challenger);
        }
        Ok(to)
    }

    /// Adds a spot, and demands its dissection unless it is a single step.
    fn reach(
        &mut self,
        dispute: &mut Dispute,
        parent: Option<SpotNo>,
        interval: Interval,
        (agreed, disputed): (Root, Root),
        first: AccountNo,
    ) -> SpotNo {
        let (spot, answer) = (SpotNo(dispute.spots.len()), &dispute.answer);
        let (settings, manifest) = (&self.genesis.settings, self.manifest(answer.model));
        let [server_work, work] = [Side::Server, Side::Challenger]
            .map(|side| quote::work(settings, manifest, answer.lengths, side, interval));
        let state = if interval.lone_step().is_some() {
            SpotState::Unproven
        } else {
            let server = &mut self.ledger[answer.server];
            let debt = server.clock.owe(settings, self.head.now, server_work, dispute.allowance);
            let (answer, server, deadline) = (answer.no, server.key, debt.deadline);
            self.events.push(Event::Demanded { answer, server, interval, deadline });
            dispute.deadlines.insert((deadline, Debtor::Server(spot)));
            SpotState::Demanded(debt)
        };
        dispute.by_interval.insert(interval, spot);
        dispute.spots.push(Spot {
            interval,
            agreed,
            disputed,
            state,
            parent,
            children: Vec::new(),
            round: parent.map_or(0, |parent| dispute[parent].round + 1),
            work,
            first,
            arrivals: 0,
            present: 0,
            waiting: Vec::new(),
        });
        spot
    }

    fn arrive(&mut self, dispute: &mut Dispute, challenger: AccountNo, spot: SpotNo) -> Done {
        let ahead = dispute[spot].arrivals;
        dispute[spot].arrivals += 1;
        dispute[spot].present += 1;
        self.prompt(dispute, challenger, spot);
        Done::Arrived { ahead }
    }

    /// Brings a game up to date with the spot that it is at.
    pub fn prompt(&mut self, dispute: &mut Dispute, challenger: AccountNo, spot: SpotNo) {
        let state = dispute[spot].state;
        if matches!(state, SpotState::Demanded(_) | SpotState::Unproven) {
            dispute[spot].waiting.push(challenger);
        }
        match state {
            SpotState::Demanded(_) => {}
            SpotState::Dissected | SpotState::Unproven => {
                let (clock, work) = (&mut self.ledger[challenger].clock, dispute[spot].work);
                let debt = clock.owe(&self.genesis.settings, self.head.now, work, clock.allowance);
                dispute.start_clock(challenger, debt.deadline);
            }
            SpotState::Upheld => self.dismiss(dispute, challenger, By::Step),
        }
    }

    fn charge_fee(&mut self, dispute: &mut Dispute, challenger: AccountNo) {
        let game = dispute.game(challenger);
        game.fees_paid += 1;
        let game = *game;
        self.ledger.burn(challenger, dispute.wager(game).fee);
    }

    /// The server's roots at a spot that it has dissected, which are kept until the answer is settled.
    pub fn roots(&self, dispute: &Dispute, spot: SpotNo) -> Option<Arc<[Root]>> {
        self.store.read_kept(Table::Dissections, &dispute.key(spot))
    }
}
