//! The rules of one dispute, said again as plainly as they can be: no pages, queues or deferred
//! steps, and no roots. It knows the step at which the server lies, and so what every proof must
//! show.
//!
//! The judge may put off what follows from a move, so this does not say when a game is dismissed.
//! It says that none is dismissed without cause, and that none is left once the deferred steps are
//! done.

use std::collections::BTreeMap;

use tollgate_protocol::{
    Bisection, By, Credits, Effect, Event, GameParams, Interval, LogTime, PartyKey, Refusal,
    SequenceNo, Status, Transaction,
};
use tollgate_rules::Quote;

use crate::harness::{PRICE, SERVER, USER};
use crate::toy::{LENGTHS, TOY};

/// What the judge's clock and terms are at the moment.
#[derive(Clone, Copy)]
pub struct Day {
    pub now: LogTime,
    pub quote: Quote,
    pub burn_percent: u8,
    pub terms_version: u64,
    /// That of the next move to be counted.
    pub next_sequence: SequenceNo,
}

pub struct Reference {
    bisection: Bisection<'static>,
    response_window_ms: u64,
    lie: Option<Interval>,
    window_closes_at: LogTime,
    collateral: Credits,
    settled: Status,
    /// The settlement that a transaction has just called for.
    due: Option<By>,
    pub subgames: BTreeMap<Interval, Subgame>,
    pub games: BTreeMap<PartyKey, Game>,
    pub gains: BTreeMap<PartyKey, i64>,
    fees: BTreeMap<PartyKey, Credits>,
    /// In the order in which they came.
    challengers: Vec<PartyKey>,
    /// The version of the terms under which a challenger can follow, if one can.
    leaders_terms: Option<u64>,
    /// Whose escrow holds the price.
    payer: PartyKey,
}

pub struct Subgame {
    pub picks: Vec<u8>,
    arrivals: u32,
    /// While the server owes it: its deadline, and then how many subgames are older.
    pub demand: Option<(LogTime, usize)>,
    /// Since when a challenger can move from here.
    open_since: Option<LogTime>,
    pub is_upheld: bool,
}

pub struct Game {
    pub at: Interval,
    arrived_at: LogTime,
    quote: Quote,
    pub is_lost: bool,
    pub is_following: bool,
}

impl Reference {
    pub fn new(settings: &GameParams, lie: Option<Interval>, day: Day) -> Self {
        Self {
            bisection: Bisection::new(&TOY.manifest.graph, settings.arity),
            response_window_ms: settings.response_window_ms,
            lie,
            window_closes_at: day.now.after(settings.challenge_window_ms),
            collateral: day.quote.collateral(PRICE),
            settled: Status::Pending,
            due: None,
            subgames: BTreeMap::new(),
            games: BTreeMap::new(),
            gains: BTreeMap::new(),
            fees: BTreeMap::new(),
            challengers: vec![],
            leaders_terms: None,
            payer: USER.key(),
        }
    }

    pub fn status(&self, now: LogTime) -> Status {
        let is_over = now >= self.window_closes_at && self.games.values().all(|game| game.is_lost);
        if self.settled == Status::Pending && is_over { Status::Final } else { self.settled }
    }

    /// What must become of a transaction whose roots or proof are those of the server's run.
    /// `is_late` says whether the judge has shown its sender a deadline for a pick, and that has
    /// passed.
    pub fn transact(
        &mut self,
        day: Day,
        by: PartyKey,
        transaction: &Transaction,
        is_late: bool,
    ) -> Result<Effect, Refusal> {
        match (self.status(day.now), transaction) {
            (Status::Pending, &Transaction::Challenge { refunds, .. }) => {
                return self.challenge(day, by, refunds);
            }
            (Status::Pending, &Transaction::Pick { round, segment, .. }) => {
                return self.pick(day, by, round.into(), segment, is_late);
            }
            (Status::Pending, &Transaction::Dissect { interval, .. }) => {
                self.dissect(day, by, interval)?
            }
            (Status::Pending, &Transaction::Prove { node, step, .. }) => {
                self.prove(Interval::of_step(node, step))?;
            }
            (Status::Pending, _) => self.due = Some(By::Contradiction),
            (status, _) => return Err(Refusal::Settled(status)),
        }
        Ok(Effect::Accepted)
    }

    /// Whoever offers a refund must be able to pay it.
    fn challenge(&mut self, day: Day, by: PartyKey, refunds: bool) -> Result<Effect, Refusal> {
        match self.games.get(&by) {
            Some(game) if game.is_lost => Err(Refusal::GameOver),
            Some(_) => Err(Refusal::Repeated),
            None if day.now >= self.window_closes_at => Err(Refusal::Late),
            None => {
                self.charge(by, day.quote.fee);
                self.challengers.push(by);
                if refunds && self.payer == USER.key() {
                    self.payer = by;
                }
                let arrived =
                    self.arrive(day, by, day.quote, self.bisection.whole(LENGTHS), vec![]);
                let ahead = self.challengers.len() as u32 - 1;
                if ahead == 0 {
                    self.leaders_terms = Some(day.terms_version);
                } else if ahead < 512 && self.leaders_terms == Some(day.terms_version) {
                    self.games.get_mut(&by).unwrap().is_following = true;
                    return Ok(Effect::Following { ahead });
                }
                Ok(arrived)
            }
        }
    }

    fn dissect(&mut self, day: Day, by: PartyKey, interval: Interval) -> Result<(), Refusal> {
        let may = by == SERVER.key() && interval.lone_step().is_none();
        let subgame = self.subgames.get_mut(&interval).filter(|_| may).ok_or(Refusal::OutOfTurn)?;
        if day.now > subgame.demand.ok_or(Refusal::Repeated)?.0 {
            return Err(Refusal::Late);
        }
        (subgame.demand, subgame.open_since) = (None, Some(day.now));
        Ok(())
    }

    fn pick(
        &mut self,
        day: Day,
        by: PartyKey,
        round: usize,
        segment: u8,
        is_late: bool,
    ) -> Result<Effect, Refusal> {
        let &Game { at, quote, is_lost, .. } = self.games.get(&by).ok_or(Refusal::OutOfTurn)?;
        let Subgame { picks, demand, .. } = &self.subgames[&at];
        if is_lost {
            return Err(Refusal::GameOver);
        } else if picks.get(round) == Some(&segment) {
            return Err(Refusal::Repeated);
        } else if round != picks.len() || demand.is_some() || at.lone_step().is_some() {
            return Err(Refusal::OutOfTurn);
        } else if is_late {
            return Err(Refusal::Late);
        }
        let to = self.bisection.segment(at, segment);
        let to = to.ok_or_else(|| Refusal::malformed("there is no such segment"))?;
        let picks = [&picks[..], &[segment]].concat();
        if !self.subgames.contains_key(&to) && to.lone_step().is_none() {
            self.charge(by, quote.fee);
        }
        Ok(self.arrive(day, by, quote, to, picks))
    }

    fn prove(&mut self, step: Interval) -> Result<(), Refusal> {
        let subgame = self.subgames.get_mut(&step).ok_or(Refusal::OutOfTurn)?;
        if self.lie == Some(step) {
            self.due = Some(By::Step);
        } else if std::mem::replace(&mut subgame.is_upheld, true) {
            return Err(Refusal::Repeated);
        }
        Ok(())
    }

    fn arrive(
        &mut self,
        day: Day,
        by: PartyKey,
        quote: Quote,
        at: Interval,
        picks: Vec<u8>,
    ) -> Effect {
        self.games.insert(
            by,
            Game { at, arrived_at: day.now, quote, is_lost: false, is_following: false },
        );
        let open_since = at.lone_step().map(|_| day.now);
        let new = Subgame { picks, arrivals: 0, demand: None, open_since, is_upheld: false };
        let subgame = self.subgames.entry(at).or_insert(new);
        subgame.arrivals += 1;
        let is_owed = subgame.open_since.is_some() && !subgame.is_upheld;
        Effect::Arrived {
            ahead: subgame.arrivals - 1,
            sequence: is_owed.then_some(day.next_sequence),
        }
    }

    /// Checks that the judge had cause for `event`, and moves the credits that it calls for.
    pub fn hear(&mut self, day: Day, event: &Event) {
        match *event {
            Event::Demanded { interval, deadline, .. } => {
                assert!(deadline.since(day.now) >= self.response_window_ms);
                let demand = Some((deadline, self.subgames.len()));
                self.subgames.get_mut(&interval).unwrap().demand = demand;
            }
            Event::Called { .. } => {
                assert!(self.leaders_terms.take().is_some(), "followers are called once");
                let leader = &self.games[&self.challengers[0]];
                assert!(leader.is_lost || self.owed_ms(day, leader) > self.response_window_ms);
                for game in self.games.values_mut().filter(|game| game.is_following) {
                    (game.is_following, game.arrived_at) = (false, day.now);
                }
            }
            Event::Dismissed { challenger, by, .. } => self.dismiss(day, challenger, by),
            Event::Settled { status, .. } => {
                assert_eq!(self.settled, Status::Pending);
                match status {
                    Status::Overturned(by) => self.overturn(day, by),
                    _ => {
                        assert_eq!(self.status(day.now), status);
                        self.lose(self.payer, PRICE);
                        self.win(SERVER.key(), PRICE);
                    }
                }
                self.settled = status;
            }
            _ => {}
        }
    }

    /// For how long a game has had a move to make.
    fn owed_ms(&self, day: Day, game: &Game) -> u64 {
        self.subgames[&game.at]
            .open_since
            .map_or(0, |since| day.now.since(since.max(game.arrived_at)))
    }

    /// Whether anyone may still be following, if all clocks had been started on the `earlier` day.
    pub fn is_lead_brisk(&self, earlier: Day, day: Day) -> bool {
        let leader = &self.games[&self.challengers[0]];
        // A move on the toy model takes far less than the tenth.
        let is_long_ago = day.now.since(earlier.now) > self.response_window_ms / 10 * 11;
        !leader.is_lost && (!is_long_ago || self.owed_ms(earlier, leader) == 0)
    }

    fn dismiss(&mut self, day: Day, challenger: PartyKey, by: By) {
        assert!(!self.games[&challenger].is_following, "a follower cannot lose");
        let owed_ms = self.owed_ms(day, &self.games[&challenger]);
        let game = self.games.get_mut(&challenger).unwrap();
        assert!(self.settled == Status::Pending && !std::mem::replace(&mut game.is_lost, true));
        let (subgame, bond) = (&self.subgames[&game.at], game.quote.bond);
        assert!(if by == By::Step { subgame.is_upheld } else { owed_ms > self.response_window_ms });
        self.lose(challenger, bond);
        self.fees.remove(&challenger);
        self.win(SERVER.key(), bond - bond.percent(day.burn_percent));
    }

    fn overturn(&mut self, day: Day, by: By) {
        let cause = self.due.take().unwrap_or_else(|| {
            let (deadline, _) =
                self.subgames.values().filter_map(|subgame| subgame.demand).min().unwrap();
            assert!(deadline < day.now);
            By::Timeout
        });
        assert_eq!(by, cause);
        self.lose(SERVER.key(), self.collateral);
        let rest = self.repay_fees(self.collateral - self.collateral.percent(day.burn_percent));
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
