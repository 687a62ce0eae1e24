//! The moves: challenge, dissect, pick, prove.
//!
//! Every subgame has an agreed start and a disputed end. The first subgame's are the state that the
//! order implies and the claimed root; every other's come from its parent's and the server's
//! dissection. No player ever supplies an end, or the length of an interval.

use std::sync::Arc;

use tollgate_protocol::{
    AnswerNo, Answers, By, Credits, Effect, Event, FIRST_CHALLENGERS, Fund, Interval, LogTime,
    NodeIndex, Refusal, Root, SequenceNo, Side, Status, StepIndex,
};
use tollgate_vm::{entry_root, halted_root};

use crate::answer::Answer;
use crate::clock::{Clock, Debt};
use crate::dispute::{Deposit, Dispute, Game, Standing};
use crate::effort::Effort;
use crate::inline_vec::InlineVec;
use crate::ledger::AccountNo;
use crate::paging::Item;
use crate::state::State;
use crate::subgame::{Branch, Queue, Subgame, SubgameNo, SubgameState};
use crate::tick::Budget;
use crate::{Observer, Quote, Rules, Store};

impl<S: Store> Rules<S> {
    /// Makes a move in the dispute over answer `no`, and then does the first deferred steps that it
    /// leaves.
    pub(crate) fn play<T>(
        &mut self,
        no: AnswerNo,
        observer: &mut impl Observer,
        mut make: impl FnMut(&mut State, &mut Dispute) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        self.change(no, observer, |pager, state, dispute| {
            pending(dispute.status(state.head.now))?;
            let made = pager.run(state, dispute, &mut make)?;
            if !dispute.is_empty() {
                state.attend(dispute, &mut Budget::for_transaction(dispute), pager);
            }
            Ok(made)
        })
    }

    /// Challenges each of `answers` in a check of its own.
    pub(crate) fn challenge_many(
        &mut self,
        signer: Option<AccountNo>,
        answers: &Answers,
        refunds: bool,
        observer: &mut impl Observer,
    ) -> Effect {
        let mut outcomes = Vec::with_capacity(answers.count());
        let mut ahead = answers.iter();
        for answer in answers.iter() {
            if !outcomes.is_empty() {
                observer.checked();
            }
            self.prefetch_challenges(outcomes.len(), &mut ahead);
            let outcome =
                self.play(answer, observer, |state, it| state.challenge(it, signer, refunds));
            outcomes.push(outcome);
        }
        Effect::Each(outcomes)
    }
}

pub(crate) fn pending(status: Status) -> Result<(), Refusal> {
    if status == Status::Pending { Ok(()) } else { Err(Refusal::Settled(status)) }
}

impl State {
    pub fn challenge(
        &mut self,
        dispute: &mut Dispute,
        signer: Option<AccountNo>,
        refunds: bool,
    ) -> Result<Effect, Refusal> {
        if let Some(signer) = signer
            && let Some(game) = dispute.find_game(signer)?
        {
            return Err(if game.lost().is_some() { Refusal::GameOver } else { Refusal::Repeated });
        }
        let game = self.deposit(dispute, signer, refunds)?;
        self.ledger.charge_fee(game.challenger, dispute.deposit(game).fee);
        self.head.counts.games += 1;
        let follows = dispute.followers.enrol(game);
        if !follows || game.earlier_games < FIRST_CHALLENGERS {
            self.keep_informed(dispute, game);
        }
        if follows {
            return Ok(Effect::Following { ahead: game.earlier_games });
        }
        dispute[SubgameNo::TOP].arrivals = game.earlier_games;
        Ok(self.arrive(dispute, game))
    }

    /// A new key could start the same game afresh, so this buys no delay that was not for sale. It pays no
    /// fee, since it demands nothing, and it ranks behind every game that has started so far.
    pub fn resume(
        &mut self,
        dispute: &mut Dispute,
        signer: Option<AccountNo>,
        refunds: bool,
        at: LogTime,
    ) -> Result<Effect, Refusal> {
        let lost = dispute.game(signer.ok_or(Refusal::OutOfTurn)?)?;
        let state = dispute[lost.subgame].state;
        let lost_at = lost.lost_at().ok_or(Refusal::Repeated)?;
        if lost.is_beaten() || matches!(state, SubgameState::Upheld) {
            return Err(Refusal::GameOver);
        }
        if at < lost_at {
            return Err(Refusal::Repeated);
        }
        if at > self.head.now {
            return Err(Refusal::OutOfTurn);
        }

        let entered = self.deposit(dispute, signer, refunds)?;
        let mut game = dispute.reenter(entered, lost);
        self.keep_informed(dispute, game);
        game.set_own_sequence(Some(self.next_sequence()));
        // It timed out at a dissection, or else at a step, whose queue it has never left.
        let is_queued = matches!(state, SubgameState::Unproven);
        game.standing = if is_queued { Standing::Queued } else { Standing::Playing };
        self.start_clock(dispute, &mut game);
        dispute.games.put(game);
        Ok(Effect::Accepted)
    }

    /// Takes what `signer` must put at risk to play, and gives a game at the top that is in no roll yet.
    fn deposit(
        &mut self,
        dispute: &mut Dispute,
        signer: Option<AccountNo>,
        refunds: bool,
    ) -> Result<Game, Refusal> {
        let answer = &dispute.answer;
        let audit = signer.and_then(|it| Some((it, self.audit_owed_by(answer, it)?.0)));
        let challenger = match audit {
            Some((auditor, debt)) if self.head.now <= debt.deadline => auditor,
            None if self.head.now < answer.window_closes_at => self.bonded(signer)?,
            Some(_) | None => return Err(Refusal::Late),
        };
        let terms_version = self.head.terms_version;
        let deposit = dispute.current_deposit(terms_version).unwrap_or_else(|| {
            let (settings, manifest) = (&self.genesis.settings, self.manifest(answer.model));
            let speed = self.ledger[answer.server].clock.speed;
            let Quote { fee, reserve, bond, .. } =
                Quote::new(settings, self.head.terms, manifest, answer.lengths, speed);
            Deposit { terms_version, bond, fee, reserve }
        });
        let is_over_cap = self.is_over_cap(challenger, answer);
        let at_risk = if audit.is_some() { Credits::ZERO } else { deposit.bond + deposit.reserve };
        self.ledger.covering(signer, Fund::Stake, at_risk)?;
        dispute.subgames.page_with(SubgameNo::TOP.0)?;

        self.ledger.lock(challenger, at_risk);
        if !dispute.was_challenged() {
            let whole = self.bisection(answer.model).whole(answer.lengths);
            let ends = (answer.start_root, answer.root);
            self.reach(dispute, None, whole, ends);
        }
        if dispute.open_games == 0 {
            self.ledger[dispute.answer.server].recent.challenge(dispute.answer.no);
        }
        if refunds {
            self.refund(&mut dispute.answer, challenger);
        }
        if let Some((auditor, debt)) = audit {
            if refunds {
                self.refund_audit(&mut dispute.answer, auditor);
            }
            self.audit_is_challenged(&mut dispute.answer, auditor, debt);
        }
        self.ledger[challenger].obligations.open(Side::Challenger, &dispute.answer);
        self.head.counts.open_games += 1;
        Ok(dispute.enter(challenger, deposit, is_over_cap, audit.is_some()))
    }

    /// The cap refuses no challenge, or a flood could shut every watcher out. One that goes past it
    /// pushes the challenger's deadlines beyond the horizon, and so has more to lose. But it locks no
    /// more, or decoys could price a poor watcher out of a lie.
    fn is_over_cap(&self, challenger: AccountNo, answer: &Answer) -> bool {
        let account = &self.ledger[challenger];
        let speed = account.clock.speed;
        let load =
            account.obligations.load().0.saturating_add(answer.worst_move(Side::Challenger).0);
        load > self.genesis.settings.cap(speed).0
    }

    pub fn dissect(
        &mut self,
        dispute: &mut Dispute,
        signer: Option<AccountNo>,
        interval: Interval,
        roots: &Arc<[Root]>,
    ) -> Result<Effect, Refusal> {
        let (now, server) = (self.head.now, dispute.answer.server);
        let standby = signer.filter(|&it| self.ledger[server].standby == Some(self.ledger[it].key));
        if signer != Some(server) && standby.is_none() {
            return Err(Refusal::OutOfTurn);
        }
        let subgame = self.locate(dispute, interval)?;
        let mut debt = match dispute[subgame].state {
            SubgameState::Demanded(debt)
                if now > debt.deadline.after(self.grace_ms(dispute, subgame)) =>
            {
                return Err(Refusal::Late);
            }
            SubgameState::Demanded(debt) => debt,
            SubgameState::Dissected if self.roots(dispute, subgame)? == *roots => {
                return Err(Refusal::Repeated);
            }
            SubgameState::Dissected | SubgameState::Unproven | SubgameState::Upheld => {
                return Err(Refusal::OutOfTurn);
            }
        };
        if roots.len() + 1 != usize::from(self.bisection(dispute.answer.model).segments(interval)) {
            return Err(Refusal::malformed("a dissection has one root for each cut"));
        }
        // The ticks are behind, and have yet to add its grace.
        if now > debt.deadline {
            self.ledger[server].clock.allowance.spend(&self.genesis.settings, now, debt.deadline);
            debt = self.add_grace(dispute, subgame).expect("it is not late");
        }
        if let Some(standby) = standby.filter(|_| !dispute.cover.is_taken_over()) {
            return self.lodge(dispute, subgame, standby, roots);
        }

        self.ledger[server].clock.discharge(&self.genesis.settings, now, debt);
        self.drop_lodged(dispute, subgame);
        self.post(dispute, subgame, roots.clone());
        self.count_dissection(dispute, subgame, debt, roots.clone());
        Ok(Effect::Accepted)
    }

    /// Puts the roots that have been posted at `subgame` in force, and has its games pick among
    /// them.
    pub fn count_dissection(
        &mut self,
        dispute: &mut Dispute,
        subgame: SubgameNo,
        debt: Debt,
        roots: Arc<[Root]>,
    ) {
        if let Some(deadline) =
            dispute.spends_against(&self.genesis.settings, subgame, debt.deadline)
        {
            let (server, settings) = (&self.ledger[dispute.answer.server], &self.genesis.settings);
            let (slack, has_standby) = (&mut dispute.slack, server.standby.is_some());
            server.clock.spend_slack(settings, self.head.now, deadline, slack, has_standby);
        }
        let sequence = self.next_sequence();
        dispute[subgame].state = SubgameState::Dissected;
        dispute[subgame].sequence = sequence;
        // Or a server's pending moves would be looked for on every page where it has ever had one.
        dispute.subgames.tighten(subgame.0);
        dispute.wake(subgame);
        self.events.push(Event::Dissected {
            answer: dispute.answer.no,
            server: self.ledger[dispute.answer.server].key,
            interval: dispute[subgame].interval,
            roots,
            sequence,
        });
    }

    pub fn pick(
        &mut self,
        dispute: &mut Dispute,
        signer: Option<AccountNo>,
        round: u8,
        segment: u8,
    ) -> Result<Effect, Refusal> {
        let challenger = signer.ok_or(Refusal::OutOfTurn)?;
        let mut game = dispute.game(challenger)?;
        let from = game.subgame;
        if game.lost().is_some() {
            return Err(Refusal::GameOver);
        }
        if round != dispute[from].round || !matches!(dispute[from].state, SubgameState::Dissected) {
            let was_made = dispute[from].came_through(self.genesis.settings.arity, round, segment);
            return Err(if was_made { Refusal::Repeated } else { Refusal::OutOfTurn });
        }
        if game.deadline().is_some_and(|deadline| self.head.now > deadline) {
            return Err(Refusal::Late);
        }
        let to = match dispute[from].child(segment) {
            Some(to) => dispute.subgames.fetch(to.0)?.no,
            None => self.descend(dispute, &mut game, segment)?,
        };
        if let Some(debt) = dispute.leave(&mut game) {
            self.ledger[challenger].clock.discharge(&self.genesis.settings, self.head.now, debt);
        }
        if game.standing == Standing::Following {
            dispute.followers.remove(challenger);
            self.keep_informed(dispute, game);
        }
        game.subgame = to;
        Ok(self.arrive(dispute, game))
    }

    /// The outcome is objective and a bad proof changes nothing, so it does not matter who sent it.
    pub fn prove(
        &mut self,
        dispute: &mut Dispute,
        node: NodeIndex,
        step: StepIndex,
        proof: &Arc<[u8]>,
    ) -> Result<(), Refusal> {
        let subgame = self.locate(dispute, Interval::of_step(node, step))?;
        if matches!(dispute[subgame].state, SubgameState::Upheld) {
            return Err(Refusal::Repeated);
        }
        let image = &self.manifest(dispute.answer.model).image;
        let after =
            image.check_step(dispute[subgame].agreed, proof).map_err(|_| Refusal::BadProof)?;

        self.keep_proof(dispute, subgame, proof);
        if after == dispute[subgame].disputed {
            dispute[subgame].state = SubgameState::Upheld;
            dispute.wake(subgame);
        } else {
            self.defeat(dispute, By::Step);
        }
        Ok(())
    }

    /// Makes the subgame for a segment that no game has picked before.
    fn descend(
        &mut self,
        dispute: &mut Dispute,
        game: &mut Game,
        segment: u8,
    ) -> Result<SubgameNo, Refusal> {
        let (from, parent) = (game.subgame, &dispute[game.subgame]);
        let interval = self.bisection(dispute.answer.model).segment(parent.interval, segment);
        let interval = interval.ok_or_else(|| Refusal::malformed("there is no such segment"))?;
        let roots = self.roots(dispute, from)?;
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
        dispute.subgames.page_with(dispute.subgames.len())?;

        let to = self.reach(dispute, Some((from, segment)), interval, ends);
        dispute[from].branches.push(Branch { segment, to });
        if interval.lone_step().is_none() {
            let fee = dispute.deposit(*game).fee;
            game.fees_paid += 1;
            dispute.fees_advanced += fee;
            self.ledger.charge_fee(game.challenger, fee);
        }
        Ok(to)
    }

    /// Adds a subgame, and demands its dissection unless it is a single step.
    fn reach(
        &mut self,
        dispute: &mut Dispute,
        pick: Option<(SubgameNo, u8)>,
        interval: Interval,
        (agreed, disputed): (Root, Root),
    ) -> SubgameNo {
        let sequence = interval.lone_step().map_or_else(|| self.next_sequence(), |_| SequenceNo(0));
        let (no, answer) = (SubgameNo(dispute.subgames.len()), &dispute.answer);
        let (settings, manifest) = (&self.genesis.settings, self.manifest(answer.model));
        let [dissection, effort] = [Side::Server, Side::Challenger]
            .map(|side| Effort::of_move(settings, manifest, answer.lengths, side, interval));
        let grace = dispute.grace(settings, self.head.now);
        let state = if interval.lone_step().is_some() {
            SubgameState::Unproven
        } else {
            let stretch = self.stretch(answer.model);
            let server = &mut self.ledger[answer.server];
            let debt = server.clock.owe_dissection(
                settings,
                self.head.now,
                dissection,
                stretch,
                dispute.slack,
            );
            let standby_at = dispute.standby_at(settings, self.head.now, &server.clock);
            let (answer, server, deadline) = (answer.no, server.key, debt.deadline);
            self.events.push(Event::Demanded {
                answer,
                server,
                interval,
                deadline,
                standby_at,
                grace_ms: grace.unused_ms(),
                sequence,
            });
            SubgameState::Demanded(debt)
        };
        let (round, picks) = pick.map_or_else(Default::default, |(from, segment)| {
            (dispute[from].round + 1, dispute[from].picks.then(settings.arity, segment))
        });
        let subgame = Subgame {
            no,
            interval,
            agreed,
            disputed,
            state,
            lodged_by: None,
            grace,
            sequence,
            parent: pick.map(|(from, _)| from),
            branches: InlineVec::default(),
            round,
            picks,
            effort,
            arrivals: 0,
            queue: Queue::default(),
        };
        self.add_subgame(dispute, subgame);
        no
    }

    fn arrive(&mut self, dispute: &mut Dispute, mut game: Game) -> Effect {
        let subgame = &mut dispute[game.subgame];
        let ahead = subgame.arrivals;
        subgame.arrivals += 1;
        let sequence = subgame.state.is_challengers_turn().then(|| self.next_sequence());
        game.set_own_sequence(sequence);
        match game.standing {
            Standing::Queued => dispute.games.put(game),
            Standing::Following | Standing::Playing | Standing::Lost(_) => {
                self.prompt(dispute, game)
            }
        }
        Effect::Arrived { ahead, sequence }
    }

    /// Brings a game that is in no queue up to date with the subgame that it is at.
    pub fn prompt(&mut self, dispute: &mut Dispute, mut game: Game) {
        let Subgame { state, effort, .. } = dispute[game.subgame];
        game.standing = Standing::Playing;
        self.pace_leader(dispute, game, state.is_challengers_turn().then_some(effort));
        if matches!(state, SubgameState::Demanded(_) | SubgameState::Unproven) {
            dispute.enqueue(&mut game);
        }
        match state {
            SubgameState::Demanded(_) => {}
            SubgameState::Dissected | SubgameState::Unproven => {
                self.start_clock(dispute, &mut game)
            }
            SubgameState::Upheld => return self.dismiss(dispute, game, By::Step),
        }
        dispute.games.put(game);
    }

    /// Has `game` owe the move at its subgame.
    fn start_clock(&mut self, dispute: &Dispute, game: &mut Game) {
        let (effort, stretch) = (dispute[game.subgame].effort, self.stretch(dispute.answer.model));
        let clock = &mut self.ledger[game.challenger].clock;
        // A cheater that challenges its own lie wins that game, and so pays nothing for it.
        let is_own = game.challenger == dispute.answer.server;
        let owe = if is_own { Clock::owe_unscheduled } else { Clock::owe };
        let (settings, allowance) = (&self.genesis.settings, clock.allowance);
        let debt = owe(clock, settings, self.head.now, effort, stretch, allowance);
        game.start_clock(debt.deadline.after(self.unclocked_work.ms()));
    }
}
