//! The rules of one dispute that has no volunteers, said again as plainly as they can be: no pages,
//! lists or deferred steps.
//!
//! The judge may put off what follows from a move, so this does not say when a game is dismissed, or
//! when a clock starts. It says that none is dismissed without cause, and that none is left without a
//! clock once the deferred steps are done.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tollgate_protocol::{
    AssertionNo, Bisection, By, Credits, Dissection, Effect, Event, Fingerprint, GameParams,
    LogTime, Move, NodeIndex, PartyKey, Refusal, Root, Side, Span, Status, StepProof, Transaction,
};
use tollgate_rules::Quote;

use crate::harness::{PRICE, SERVER, USER};
use crate::toy::{NODES, TOY, task};

/// What the judge's clock and terms are at the moment.
#[derive(Clone, Copy)]
pub struct Day {
    pub now: LogTime,
    pub quote: Quote,
    pub burn_percent: u8,
    pub takes_followers: bool,
}

pub struct Reference {
    bisection: Bisection<'static>,
    response_window_ms: u64,
    retention_ms: u64,
    whole: Span,
    window_closes_at: LogTime,
    collateral: Credits,
    /// The terms of the claim, which no later ones replace.
    quote: Quote,
    burn_percent: u8,
    is_fined: bool,
    settled: Status,
    /// The settlement that a transaction has just called for.
    due: Option<By>,
    pub assertions: Vec<Assertion>,
    /// The challenge of the contest that is under way.
    contest: Option<usize>,
    pub games: BTreeMap<PartyKey, Game>,
    /// When each move that has been demanded, and not made, was demanded and is due.
    pub clocks: BTreeMap<(PartyKey, Side, usize), (LogTime, LogTime)>,
    pub gains: BTreeMap<PartyKey, i64>,
    fees: BTreeMap<PartyKey, Credits>,
    /// What each challenger that has timed out loses if the answer becomes final, and the server's share of it.
    timeouts: Vec<(PartyKey, Credits, Credits)>,
    /// In the order in which they came.
    challengers: Vec<PartyKey>,
    lead: Option<PartyKey>,
    /// Whether the lead has taken more than a window over a move that it has made.
    was_lead_slow: bool,
    /// Whose escrow holds the price.
    payer: PartyKey,
}

#[derive(Clone)]
pub struct Assertion {
    parent: usize,
    segment: u8,
    pub side: Side,
    pub span: Span,
    end_asserted_by: Side,
    pub dissection: Arc<[Fingerprint]>,
    backers: BTreeSet<PartyKey>,
    is_proven: bool,
    pub is_refuted: bool,
}

pub struct Game {
    /// The last assertion that it has backed.
    pub at: usize,
    quote: Quote,
    pub is_lost: bool,
    has_timed_out: bool,
    pub is_following: bool,
}

fn start_root() -> Root {
    TOY.manifest.image.start_root(&task())
}

impl Assertion {
    fn new(parent: usize, side: Side, span: Span) -> Self {
        Self {
            parent,
            segment: 0,
            side,
            span,
            end_asserted_by: Side::Server,
            dissection: Arc::default(),
            backers: BTreeSet::new(),
            is_proven: false,
            is_refuted: false,
        }
    }
}

impl Reference {
    pub fn new(settings: &GameParams, claimed: Root, day: Day) -> Self {
        Self {
            bisection: Bisection::new(&TOY.manifest.graph, settings.arity),
            response_window_ms: settings.response_window_ms,
            retention_ms: settings.retention_ms,
            whole: Span::of_run(NodeIndex(NODES), start_root(), claimed),
            window_closes_at: day.now.after(settings.challenge_window_ms),
            collateral: day.quote.collateral(PRICE),
            quote: day.quote,
            burn_percent: day.burn_percent,
            is_fined: false,
            settled: Status::Pending,
            due: None,
            assertions: vec![],
            contest: None,
            games: BTreeMap::new(),
            clocks: BTreeMap::new(),
            gains: BTreeMap::new(),
            fees: BTreeMap::new(),
            timeouts: vec![],
            challengers: vec![],
            lead: None,
            was_lead_slow: false,
            payer: USER.key(),
        }
    }

    /// The judge may call an answer pending for longer, while it has deferred steps left.
    pub fn status(&self, now: LogTime) -> Status {
        let is_over = now >= self.window_closes_at && self.contest.is_none();
        if self.settled == Status::Pending && is_over { Status::Final } else { self.settled }
    }

    fn children(&self, no: usize) -> impl Iterator<Item = (usize, &Assertion)> {
        self.assertions.iter().enumerate().skip(no + 1).filter(move |it| it.1.parent == no)
    }

    /// Where a challenger's next move is: at the server's reply, or else at its own last assertion.
    pub fn place_of(&self, game: &Game) -> usize {
        self.children(game.at).next().map_or(game.at, |(no, _)| no)
    }

    /// Checks the judge's `outcome` of a transaction, and follows it.
    pub fn check(
        &mut self,
        day: Day,
        by: PartyKey,
        transaction: &Transaction,
        outcome: &Result<Effect, Refusal>,
    ) {
        let status = self.status(day.now);
        let is_pending = status == Status::Pending
            || (self.settled == Status::Pending && *outcome != Err(Refusal::Settled(status)));
        let expected = match transaction {
            Transaction::Contradict(_) if !is_pending && status == Status::Final => {
                self.contradict_late(day, outcome.is_ok())
            }
            _ if !is_pending => Err(Refusal::Settled(status)),
            &Transaction::Challenge { refunds, .. } => self.challenge(day, by, refunds),
            Transaction::Move(made) => self.reply(day, by, made, outcome),
            Transaction::Prove { assertion, proof, .. } => {
                self.prove(assertion.0 as usize, proof, outcome)
            }
            _ => {
                self.due = Some(By::Contradiction);
                Ok(Effect::Accepted)
            }
        };
        assert_eq!(*outcome, expected, "{transaction:?}");
    }

    /// A game may have kept the tokens for longer than the window and the retention.
    fn contradict_late(&mut self, day: Day, is_taken: bool) -> Result<Effect, Refusal> {
        if self.settled == Status::Pending {
            return Err(Refusal::Busy { retry_after_ms: 100 });
        }
        if self.is_fined {
            return Err(Refusal::Repeated);
        }
        let is_spared = is_taken && !self.games.is_empty();
        if day.now >= self.window_closes_at.after(self.retention_ms) && !is_spared {
            return Err(Refusal::Settled(Status::Final));
        }
        self.is_fined = true;
        *self.gains.entry(self.payer).or_default() += PRICE.0 as i64;
        self.lose(SERVER.key(), PRICE + self.collateral.percent(self.burn_percent));
        Ok(Effect::Accepted)
    }

    /// Whoever offers a refund must be able to pay it.
    fn challenge(&mut self, day: Day, by: PartyKey, refunds: bool) -> Result<Effect, Refusal> {
        match self.games.get(&by) {
            Some(game) if game.has_timed_out => return Err(Refusal::TimedOut { next_serial: 1 }),
            Some(game) if game.is_lost => return Err(Refusal::GameOver),
            Some(_) => return Err(Refusal::Repeated),
            None if day.now >= self.window_closes_at => return Err(Refusal::Late),
            None => {}
        }
        let ahead = self.games.values().filter(|game| !game.is_lost).count() as u32;
        let follows = self.lead.is_some() && day.takes_followers;
        let is_following = follows && self.challengers.len() < 512;
        if ahead == 0 {
            let claim = self.assertions.len();
            let sides = [Side::Server, Side::Challenger];
            self.assertions.extend(sides.map(|side| Assertion::new(claim, side, self.whole)));
            self.contest = Some(claim + 1);
            self.lead = Some(by);
            self.was_lead_slow = false;
        }
        let at = self.contest.unwrap();
        self.games.insert(
            by,
            Game { at, quote: self.quote, is_lost: false, has_timed_out: false, is_following },
        );
        self.charge(by, self.quote.fee);
        self.challengers.push(by);
        if refunds && self.payer == USER.key() {
            self.payer = by;
        }
        let backed = Effect::Backed { assertion: AssertionNo(at as u32), ahead };
        Ok(if is_following {
            Effect::Following { challenge: AssertionNo(at as u32), ahead }
        } else {
            backed
        })
    }

    fn reply(
        &mut self,
        day: Day,
        by: PartyKey,
        made: &Move,
        outcome: &Result<Effect, Refusal>,
    ) -> Result<Effect, Refusal> {
        let to = made.reply_to.0 as usize;
        let target = self.assertions.get(to).ok_or(Refusal::OutOfTurn)?.clone();
        let side = if target.side == Side::Server { Side::Challenger } else { Side::Server };
        self.check_turn(by, side, to)?;
        let Dissection::Stated(dissection) = made.dissection.clone() else { unreachable!() };
        let span = target.span.segment(self.bisection, &target.dissection, made.segment);
        let span = span.ok_or_else(|| Refusal::malformed("there is no such segment"))?;
        let is_same = |it: &Assertion| (it.segment, &it.dissection) == (made.segment, &dissection);
        if let Some((_, earlier)) = self.children(to).find(|it| it.1.backers.contains(&by)) {
            return Err(if is_same(earlier) { Refusal::Repeated } else { Refusal::OutOfTurn });
        }
        if self.clocks.get(&(by, side, to)).is_some_and(|&(_, deadline)| deadline < day.now) {
            return Err(Refusal::Late);
        }

        // Those that have lost may still count, until the deferred steps have withdrawn them.
        let &Ok(Effect::Backed { assertion, ahead }) = outcome else { panic!("{outcome:?}") };
        let twin =
            self.children(to).filter(|it| is_same(it.1)).last().filter(|it| !it.1.is_refuted);
        let backers = twin.iter().flat_map(|it| &it.1.backers);
        let in_play = backers.clone().filter(|backer| !self.games[backer].is_lost).count();
        assert!((in_play..=backers.count()).contains(&(ahead as usize)));
        let no = twin.filter(|_| ahead > 0).map_or(self.assertions.len(), |it| it.0);
        assert_eq!(assertion.0 as usize, no);
        if ahead == 0 {
            let is_last = usize::from(made.segment) == target.dissection.len();
            self.assertions.push(Assertion {
                segment: made.segment,
                end_asserted_by: if is_last { target.end_asserted_by } else { target.side },
                dissection,
                ..Assertion::new(to, side, span)
            });
        }
        self.assertions[no].backers.insert(by);
        self.was_lead_slow |= self.lead_owed_ms(day) > self.response_window_ms
            && (self.lead, side) == (Some(by), Side::Challenger);
        self.clocks.remove(&(by, side, to));
        if let Some(game) = self.games.get_mut(&by).filter(|_| side == Side::Challenger) {
            (game.at, game.is_following) = (no, false);
            let fee = game.quote.fee;
            if ahead == 0 && span.interval.lone_step().is_none() {
                self.charge(by, fee);
            }
        }
        outcome.clone()
    }

    fn check_turn(&self, by: PartyKey, side: Side, to: usize) -> Result<(), Refusal> {
        if side == Side::Server {
            self.contest.ok_or(Refusal::Moot)?;
            if by != SERVER.key() {
                return Err(Refusal::OutOfTurn);
            }
        } else if self.games.get(&by).ok_or(Refusal::OutOfTurn)?.is_lost {
            return Err(Refusal::GameOver);
        }
        let challenge = self.contest.unwrap();
        if to + 1 < challenge {
            return Err(Refusal::Moot);
        }
        let Assertion { parent, span, .. } = self.assertions[to];
        let backs_parent = side == Side::Server
            || parent == challenge
            || self.assertions[parent].backers.contains(&by);
        let may = backs_parent && to >= challenge && span.interval.lone_step().is_none();
        if may { Ok(()) } else { Err(Refusal::OutOfTurn) }
    }

    fn prove(
        &mut self,
        no: usize,
        proof: &StepProof,
        outcome: &Result<Effect, Refusal>,
    ) -> Result<Effect, Refusal> {
        let step = self.assertions.get(no).ok_or(Refusal::OutOfTurn)?.clone();
        if self.contest.is_none_or(|challenge| no + 1 < challenge) {
            return Err(Refusal::Moot);
        }
        step.span.interval.lone_step().ok_or(Refusal::OutOfTurn)?;
        if step.is_proven {
            return Err(Refusal::Repeated);
        }
        let challengers = if step.side == Side::Challenger { no } else { step.parent };
        let backers = &self.assertions[challengers].backers;
        if backers.iter().all(|it| self.games[it].is_lost) && *outcome == Err(Refusal::Moot) {
            return Err(Refusal::Moot);
        }
        let reaches_end = step.span.check_step(&TOY.manifest, start_root(), proof.bytes.stored());
        if reaches_end.map_err(|_| Refusal::BadProof)? == (step.end_asserted_by == Side::Server) {
            self.assertions[challengers].is_refuted = true;
        } else {
            self.due = Some(By::Step);
        }
        self.assertions[no].is_proven = true;
        Ok(Effect::Accepted)
    }

    /// Checks that the judge had cause for `event`, and moves the credits that it calls for.
    pub fn hear(&mut self, day: Day, event: &Event) {
        match *event {
            Event::Demanded { party, side, assertion, deadline, .. } => {
                assert!(deadline.since(day.now) >= self.response_window_ms);
                let clock = (party, side, assertion.0 as usize);
                assert_eq!(self.clocks.insert(clock, (day.now, deadline)), None);
            }
            Event::Called { .. } => {
                let is_slow =
                    self.was_lead_slow || self.lead_owed_ms(day) > self.response_window_ms;
                let lead = self.lead.take().expect("backups are called once");
                assert!(self.games[&lead].is_lost || is_slow);
                self.games.values_mut().for_each(|game| game.is_following = false);
            }
            Event::Dismissed { party, side: Side::Challenger, by, .. } => {
                self.dismiss(day, party, by)
            }
            Event::Cleared { .. } => {
                assert!(self.games.values().all(|game| game.is_lost));
                (self.contest, self.lead) = (None, None);
                self.clocks.clear();
            }
            Event::Settled { status, .. } => {
                assert_eq!(self.settled, Status::Pending);
                match status {
                    Status::Overturned(by) => self.overturn(day, by),
                    _ => {
                        assert_eq!(self.status(day.now), status);
                        self.lose(self.payer, PRICE);
                        self.win(SERVER.key(), PRICE);
                        for (challenger, bond, award) in std::mem::take(&mut self.timeouts) {
                            self.lose(challenger, bond);
                            self.win(SERVER.key(), award);
                        }
                    }
                }
                self.settled = status;
            }
            _ => {}
        }
    }

    /// When the move that a challenger owes was demanded, and is due.
    fn clock_of(&self, party: PartyKey) -> Option<(LogTime, LogTime)> {
        let all = (party, Side::Challenger, 0)..(party, Side::Challenger, usize::MAX);
        self.clocks.range(all).next().map(|(_, &clock)| clock)
    }

    /// The deadline that a challenger's game waits for: its own, or else the server's.
    pub fn deadline_for(&self, party: PartyKey) -> Option<LogTime> {
        let servers = self.clocks.get(&(SERVER.key(), Side::Server, self.games[&party].at));
        self.clock_of(party).or(servers.copied()).map(|(_, deadline)| deadline)
    }

    fn lead_owed_ms(&self, day: Day) -> u64 {
        let clock = self.lead.and_then(|lead| self.clock_of(lead));
        clock.map_or(0, |(since, _)| day.now.since(since))
    }

    /// Whether anyone may still be following, once the deferred steps are done.
    pub fn is_lead_brisk(&self, day: Day) -> bool {
        // A move on the toy model takes far less than the tenth.
        self.lead.is_some_and(|lead| !self.games[&lead].is_lost)
            && self.lead_owed_ms(day) <= self.response_window_ms / 10 * 11
    }

    fn dismiss(&mut self, day: Day, challenger: PartyKey, by: By) {
        let game = &self.games[&challenger];
        assert!(!game.is_following, "a backup cannot lose");
        assert!(self.settled == Status::Pending && !game.is_lost);
        let is_late = self.clock_of(challenger).is_some_and(|(_, deadline)| deadline < day.now);
        assert!(if by == By::Step { self.assertions[game.at].is_refuted } else { is_late });
        let bond = game.quote.bond;
        let game = self.games.get_mut(&challenger).unwrap();
        (game.is_lost, game.has_timed_out) = (true, by == By::Timeout);
        self.fees.remove(&challenger);
        let award = bond - bond.percent(self.burn_percent);
        if by == By::Timeout {
            self.timeouts.push((challenger, bond, award));
        } else {
            self.lose(challenger, bond);
            self.win(SERVER.key(), award);
        }
    }

    fn overturn(&mut self, day: Day, by: By) {
        let cause = self.due.take().unwrap_or_else(|| {
            let mut servers = self.clocks.iter().filter(|((_, side, _), _)| *side == Side::Server);
            assert!(servers.any(|(_, &(_, deadline))| deadline < day.now));
            By::Timeout
        });
        assert_eq!(by, cause);
        self.lose(SERVER.key(), self.collateral);
        let rest = self.repay_fees(self.collateral - self.collateral.percent(self.burn_percent));
        match self.challengers.iter().find(|challenger| !self.games[challenger].is_lost) {
            Some(&finder) => self.win(finder, rest),
            None if by == By::Contradiction => self.win(USER.key(), rest),
            None => {}
        }
    }

    /// Gives what is left of `reward`.
    fn repay_fees(&mut self, reward: Credits) -> Credits {
        let total: Credits = self.fees.values().copied().sum();
        let reserve = self.challengers.first().map_or(0, |first| self.games[first].quote.reserve.0);
        let for_fees = reward.0 - reward.0.saturating_sub(4 * reserve) / 2;
        let mut rest = reward;
        for (party, fees) in std::mem::take(&mut self.fees) {
            let repaid = Credits(fees.0 * for_fees.min(total.0) / total.0.max(1));
            self.win(party, repaid);
            rest -= repaid;
        }
        rest
    }

    fn charge(&mut self, party: PartyKey, fee: Credits) {
        self.lose(party, fee);
        *self.fees.entry(party).or_default() += fee;
    }

    fn win(&mut self, party: PartyKey, amount: Credits) {
        *self.gains.entry(party).or_default() += amount.0 as i64;
    }

    fn lose(&mut self, party: PartyKey, amount: Credits) {
        *self.gains.entry(party).or_default() -= amount.0 as i64;
    }
}
