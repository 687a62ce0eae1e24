//! Seats: who can be drawn for a model's audits.
//!
//! A seat has one bond, which backs all its audits and the games that come of them. They lock nothing
//! more and pay no fees, so no number of stalled lies can drain an auditor. It also backs the defences that
//! its party has no stake for, so no number of decoys can keep it from saving a right answer.
//!
//! A seat that is left is drawn no more, but must finish the audits that it has. A seat that is lost ends
//! at a stroke: its audits name its *tenure*, which then no longer exists. Ticks have them drawn again.
//!
//! A seat that is taken owes [reports](crate::answers::reports), and is left if it misses one. So does a seat that is
//! *suspended*: that is drawn no more, but keeps its bond and its place. A watcher can thus stop with no risk of
//! missing a new audit, and lies still wait for its return.
//!
//! A seat that the operator bars ends the same way. Its bond is *withheld* until its games are over, or to
//! be barred would make false challenges free.

use tollgate_meter::{Unit, charge};
use tollgate_protocol::{
    Credits, Fund, LogTime, MOST_SEAT_LOAD_MS, MOST_SEATS, PartyKey, Permit, Reach, Refusal, Root,
    SeatView, SequenceNo, Staffing,
};

use crate::answers::answer::Answer;
use crate::answers::reports::SeatId;
use crate::audit::auditor::{Awaited, List, Seat, Tenure};
use crate::rows::numbers::{AccountNo, ModelNo, TenureNo};
use crate::state::State;

impl State {
    pub fn take_or_leave_seat(
        &mut self,
        signer: Option<AccountNo>,
        version: u64,
        model: Root,
        is_taken: bool,
    ) -> Result<(), Refusal> {
        let (model, party) = self.seat_to_change(signer, version, model)?;
        if !is_taken {
            self.end_reports(party, model);
        }
        self.set_in_draws((model, party), version, is_taken)
    }

    pub fn suspend_seat(
        &mut self,
        signer: Option<AccountNo>,
        version: u64,
        model: Root,
    ) -> Result<(), Refusal> {
        self.set_in_draws(self.seat_to_change(signer, version, model)?, version, false)
    }

    fn seat_to_change(
        &self,
        signer: Option<AccountNo>,
        version: u64,
        model: Root,
    ) -> Result<SeatId, Refusal> {
        let party = self.account_of(signer)?;
        let model = self.find_model(model)?;
        let is_new = version > self.seat(party, model).version;
        if is_new { Ok((model, party)) } else { Err(Refusal::Repeated) }
    }

    /// Only to take a seat can be refused.
    fn set_in_draws(
        &mut self,
        (model, party): SeatId,
        version: u64,
        is_taken: bool,
    ) -> Result<(), Refusal> {
        let mut seat = self.seat(party, model);
        if is_taken && !seat.is_taken() {
            self.check_may_sit(party, model)?;
        }
        if is_taken && seat.tenure.is_none() {
            let bond = self.head.terms.seat_bond(self.manifest(model));
            self.ledger.covering(Some(party), Fund::Stake, bond)?;
            self.ledger.lock(party, bond);
            self.head.last_tenure.0 += 1;
            let no = self.head.last_tenure;
            seat.tenure = Some(Tenure { no, bond, audits: 0, is_leaving: false });
        }
        let tenure = seat.tenure.map(|tenure| Tenure { is_leaving: !is_taken, ..tenure });
        let awaited = match seat.awaited {
            // To sit and to leave between two draws is not to have come back.
            Awaited::Elsewhere if self.open_audits.has_any_for(model, seat.tried) => seat.awaited,
            Awaited::Elsewhere if seat.is_taken() => Awaited::No,
            _ if is_taken => Awaited::No,
            Awaited::No | Awaited::Swamped | Awaited::Until(_) | Awaited::Elsewhere => seat.awaited,
        };
        self.set_seat(party, model, Seat { version, tenure, awaited, ..seat });
        Ok(())
    }

    /// Whether `party` has taken a seat for `model`, and has not left it.
    pub fn has_seat(&self, party: AccountNo, model: ModelNo) -> bool {
        self.seat(party, model).is_held()
    }

    pub fn report(
        &mut self,
        signer: Option<AccountNo>,
        model: Root,
        reach: Reach,
    ) -> Result<(), Refusal> {
        let model = self.find_model(model)?;
        let party = signer.ok_or(Refusal::OutOfTurn)?;
        let mut reports = self.seat(party, model).reports;
        let State { genesis, head, finality, .. } = self;
        finality.frontiers.report(
            &genesis.settings,
            head.now,
            (model, party),
            &mut reports,
            reach,
        )?;
        self.seat_mut(party, model).reports = reports;
        Ok(())
    }

    /// Has one seat leave that has missed the deadline for a report, and says whether there was one. It keeps
    /// its bond, since it has delayed no answer by more than its allowance.
    pub fn unseat_next_overdue(&mut self) -> bool {
        let overdue = self.finality.frontiers.first_overdue(self.head.now);
        overdue.map(|(model, party)| self.leave_seat(party, model)).is_some()
    }

    /// Has every seat owe reports on all the answers whose windows are still open. A watcher of those releases
    /// left its seat whenever it was stopped, so one that could be taken again counts as suspended.
    pub fn start_reports(&mut self) {
        let window_ms = self.genesis.settings.challenge_window_ms;
        let since = LogTime(self.head.now.0.saturating_sub(window_ms));
        for party in Vec::from_iter(self.ledger.numbers()) {
            for (model, old) in self.seats(party) {
                if !old.is_taken() && self.set_in_draws((model, party), old.version, true).is_err()
                {
                    continue;
                }
                let mut seat = self.seat(party, model);
                seat.tenure = seat.tenure.map(|it| Tenure { is_leaving: !old.is_taken(), ..it });
                self.set_reporting((model, party), &mut seat, false);
                let settings = &self.genesis.settings;
                self.finality.frontiers.set_taken(
                    settings,
                    since,
                    (model, party),
                    &mut seat.reports,
                    true,
                );
                self.set_seat(party, model, Seat { awaited: old.awaited, ..seat });
            }
        }
    }

    /// Has every open window wait for each seat that has not reported past it. Earlier rules did not record
    /// how a seat had ended, so any may have been lost just now.
    pub fn reopen_reports(&mut self) {
        for party in Vec::from_iter(self.ledger.numbers()) {
            for (model, Seat { mut reports, .. }) in self.seats(party) {
                let State { genesis, head, finality, .. } = self;
                finality.seat_lost_at.insert(model, head.now);
                finality.frontiers.reopen(
                    &genesis.settings,
                    head.now,
                    (model, party),
                    &mut reports,
                );
                self.seat_mut(party, model).reports = reports;
            }
        }
    }

    fn end_reports(&mut self, party: AccountNo, model: ModelNo) {
        let mut seat = self.seat(party, model);
        if seat.is_held() {
            self.set_reporting((model, party), &mut seat, false);
            self.seat_mut(party, model).reports = seat.reports;
        }
    }

    fn set_reporting(&mut self, id: SeatId, seat: &mut Seat, is_held: bool) {
        let State { genesis, head, finality, .. } = self;
        finality.frontiers.set_taken(&genesis.settings, head.now, id, &mut seat.reports, is_held);
    }

    /// Has `party` leave every seat that it has taken or suspended. It still owes the audits that it has.
    pub fn leave_seats(&mut self, party: AccountNo) {
        for (model, _) in self.seats(party).into_iter().filter(|(_, seat)| seat.is_held()) {
            charge(Unit::Step, 1);
            self.leave_seat(party, model);
        }
    }

    fn leave_seat(&mut self, party: AccountNo, model: ModelNo) {
        self.finality.seat_lost_at.insert(model, self.head.now);
        self.end_reports(party, model);
        let seat = self.seat(party, model);
        let tenure = seat.tenure.map(|tenure| Tenure { is_leaving: true, ..tenure });
        self.set_seat(party, model, Seat { tenure, ..seat });
    }

    /// Whether an audit of `answer` may find a seat: one is held or still at work, or was lost so lately that
    /// its party may come back.
    pub(super) fn expects_a_seat(&self, answer: &Answer) -> bool {
        let model = answer.model;
        let wait_ms =
            self.terms_of(answer).audit_wait_ms.max(self.genesis.settings.challenge_window_ms);
        let lost_at = self.finality.seat_lost_at.get(&model);
        let has_any = |list| self.rosters.first(list, model, SequenceNo(u64::MAX)).is_some();
        self.finality.frontiers.seats_held(model) > 0
            || [List::Finishing, List::Awaited].into_iter().any(has_any)
            || lost_at.is_some_and(|&at| self.head.now.since(at) <= wait_ms)
    }

    /// Whether a seat that is in no draw, and could take the audit whose `turn` this is, is still at work
    /// and so may be taken again. It looks at one seat that has ended, and forgets it if its time is up.
    pub(super) fn awaits_a_seat(&mut self, model: ModelNo, turn: SequenceNo) -> bool {
        if self.rosters.first(List::Finishing, model, turn).is_some() {
            return true;
        }
        let Some(party) = self.rosters.first(List::Awaited, model, turn) else { return false };
        let (seat, now, settings) =
            (self.seat(party, model), self.head.now, &self.genesis.settings);
        let awaited = match seat.awaited {
            // A seller gets no seat, and its own answers would keep it swamped while they waited.
            Awaited::Swamped | Awaited::Until(_)
                if self.ledger[party].obligations.has_answers() =>
            {
                Awaited::No
            }
            Awaited::Until(_) if self.is_swamped(party) => Awaited::Swamped,
            Awaited::Swamped if !self.is_swamped(party) => {
                Awaited::Until(now.after(settings.response_window_ms).after(settings.allowance_ms))
            }
            Awaited::Until(until) if now > until => Awaited::No,
            Awaited::No | Awaited::Swamped | Awaited::Until(_) | Awaited::Elsewhere => return true,
        };
        self.set_seat(party, model, Seat { awaited, ..seat });
        self.rosters.first(List::Awaited, model, turn).is_some()
    }

    fn check_may_sit(&self, party: AccountNo, model: ModelNo) -> Result<(), Refusal> {
        let account = &self.ledger[self.bonded(Some(party))?];
        if self.manifest(model).image.depths.cache == 0 {
            return Err(Refusal::malformed(
                "this model's cache is one leaf, which no pass can open",
            ));
        }
        if account.offer.is_some() || account.obligations.has_answers() {
            return Err(Refusal::SellerAndAuditor);
        }
        if !self.access(account.key).reads_all() {
            return Err(Refusal::NotAdmitted);
        }
        let ration = match account.auditor.as_ref().and_then(|auditor| auditor.permit) {
            Some(Permit { is_granted: true, .. }) => MOST_SEATS,
            Some(Permit { is_granted: false, .. }) => 0,
            None => self.head.terms.seat_ration(),
        };
        let others =
            self.finality.frontiers.seats_held(model) - usize::from(self.has_seat(party, model));
        let is_free = others < ration as usize;
        if is_free && !self.is_swamped(party) { Ok(()) } else { Err(Refusal::NoSeat) }
    }

    fn is_swamped(&self, party: AccountNo) -> bool {
        let account = &self.ledger[party];
        account.clock.speed.time_for(account.load()).ms() > MOST_SEAT_LOAD_MS
    }

    /// Audits cost a seat nothing to owe, so one that declared a low speed and sat on them could hold
    /// answers for years. The limit is on the work that it is given: a limit on its deadlines would make
    /// an honest seat late, behind the games that it plays with bonds of their own.
    ///
    /// It leaves all its seats, so that an honest party is in all its draws or in none.
    pub(super) fn leave_if_swamped(&mut self, party: AccountNo) {
        if !self.is_swamped(party) {
            return;
        }
        for (model, _) in self.seats(party).into_iter().filter(|(_, seat)| seat.is_taken()) {
            self.leave_seat(party, model);
        }
    }

    /// Refuses a party that would sell while it has a seat, since it could be drawn for its own answers.
    pub fn check_may_sell(&self, party: AccountNo) -> Result<(), Refusal> {
        let is_seated = self.ledger[party].auditor.as_ref().is_some_and(|it| it.is_seated());
        if is_seated { Err(Refusal::SellerAndAuditor) } else { Ok(()) }
    }

    pub fn permit(
        &mut self,
        signer: PartyKey,
        to: PartyKey,
        permit: Permit,
    ) -> Result<(), Refusal> {
        self.require_operator(signer)?;
        let unknown = || Refusal::malformed("this key has no account; issue it credits first");
        let party = self.ledger.find(to).ok_or_else(unknown)?;
        let last = self.ledger[party].auditor.as_ref().and_then(|auditor| auditor.permit);
        if permit.version <= last.map_or(0, |last| last.version) {
            return Err(Refusal::Repeated);
        }
        let had_permit = last.is_some_and(|last| last.is_granted);
        if permit.is_granted {
            self.admit_auditor(to, had_permit)?;
        } else if had_permit {
            self.remove_auditor(to)?;
        }
        let auditor = self.ledger[party].auditor.get_or_insert_default();
        auditor.permit = Some(permit);
        if !permit.is_granted {
            for model in Vec::from_iter(auditor.seats.keys().copied()) {
                charge(Unit::Step, 1);
                let bond = self.end_tenure(party, model);
                let seat = self.seat(party, model);
                let (withheld, awaited) = (seat.withheld + bond, Awaited::No);
                self.set_seat(party, model, Seat { withheld, awaited, ..seat });
                self.release_withheld(party, model);
            }
        }
        Ok(())
    }

    /// The auditor of `answer` has lost its game or missed its audit.
    pub fn forfeit_seat(&mut self, auditor: AccountNo, answer: &Answer, damages: Credits) {
        let bond = self.end_tenure(auditor, answer.model);
        self.forfeit_bond(auditor, answer, bond, damages);
    }

    /// A game that `auditor` started for an audit is lost, and takes any withheld bond with it.
    pub fn lose_seat_game(&mut self, auditor: AccountNo, answer: &Answer, damages: Credits) {
        let bond = self.end_seat_game(auditor, answer.model);
        if bond > Credits::ZERO {
            self.forfeit_bond(auditor, answer, bond, damages);
        }
    }

    /// A defence that `party` made on its seat's bond is lost, and so is that bond. Gives the `damages` that
    /// stay locked for the winner.
    pub fn lose_seat_defence(
        &mut self,
        party: AccountNo,
        answer: &Answer,
        damages: Credits,
    ) -> Credits {
        let held = self.end_tenure(party, answer.model);
        let bond = held + self.end_seat_game(party, answer.model);
        if bond == Credits::ZERO { bond } else { self.burn_seat_bond(party, answer, bond, damages) }
    }

    /// Gives the bond that was withheld for the game.
    fn end_seat_game(&mut self, party: AccountNo, model: ModelNo) -> Credits {
        let seat = self.seat_mut(party, model);
        seat.games -= 1;
        std::mem::take(&mut seat.withheld)
    }

    /// A game that a seat's bond backed has ended, and was not lost.
    pub fn win_seat_game(&mut self, auditor: AccountNo, model: ModelNo) {
        self.seat_mut(auditor, model).games -= 1;
        self.release_withheld(auditor, model);
    }

    pub fn start_seat_game(&mut self, auditor: AccountNo, model: ModelNo) {
        self.seat_mut(auditor, model).games += 1;
    }

    fn release_withheld(&mut self, party: AccountNo, model: ModelNo) {
        let seat = self.seat_mut(party, model);
        if seat.games == 0 {
            let bond = std::mem::take(&mut seat.withheld);
            self.ledger.unlock(party, bond);
        }
    }

    fn forfeit_bond(
        &mut self,
        auditor: AccountNo,
        answer: &Answer,
        bond: Credits,
        damages: Credits,
    ) {
        let damages = self.burn_seat_bond(auditor, answer, bond, damages);
        self.ledger.award(auditor, answer.server, damages);
    }

    /// Burns all of a bond but the winner's `damages`, which it gives: a greater prize would pay for attacks
    /// on auditors.
    fn burn_seat_bond(
        &mut self,
        party: AccountNo,
        answer: &Answer,
        bond: Credits,
        damages: Credits,
    ) -> Credits {
        let damages = damages.min(bond - bond.percent(self.terms_of(answer).burn_percent));
        self.ledger.burn(party, bond - damages);
        self.ledger[party].record.seats_lost += 1;
        self.head.counts.seats_lost += 1;
        damages
    }

    pub fn seat_views(&self, party: AccountNo) -> Vec<SeatView> {
        let view = |(model, seat): (_, Seat)| SeatView {
            model: self.manifest(model).root(),
            version: seat.version,
            is_taken: seat.is_taken(),
            bond: seat.tenure.map_or(Credits::ZERO, |tenure| tenure.bond) + seat.withheld,
            audits: seat.tenure.map_or(0, |tenure| tenure.audits),
            reports: self.finality.frontiers.view(model, seat.reports, self.head.now),
        };
        self.seats(party).into_iter().map(view).collect()
    }

    pub fn staffing(&self) -> Vec<Staffing> {
        let staffing = |model| Staffing {
            model: self.manifest(model).root(),
            seats: self.rosters.of(model).len() as u32,
            waiting: self.open_audits.count_waiting(model),
            seat_bond: self.head.terms.seat_bond(self.manifest(model)),
            frontier: self.finality.frontiers.position(model, self.head.now),
            only_seat: self.finality.frontiers.only_seat(model).map(|party| self.ledger[party].key),
        };
        self.models().map(staffing).collect()
    }

    pub(super) fn tenure_of(&self, party: AccountNo, model: ModelNo) -> Option<TenureNo> {
        self.seat(party, model).tenure.map(|tenure| tenure.no)
    }

    pub(super) fn tried(&self, party: AccountNo, model: ModelNo) -> SequenceNo {
        self.seat(party, model).tried
    }

    pub(super) fn set_tried(&mut self, party: AccountNo, model: ModelNo, tried: SequenceNo) {
        self.set_seat(party, model, Seat { tried, ..self.seat(party, model) });
    }

    /// Counts a new audit on a seat. The audits of the party's other models wait for it only if they had
    /// their chance of being drawn instead.
    pub(super) fn burden_seat(&mut self, party: AccountNo, model: ModelNo) -> TenureNo {
        for (model, seat) in self.seats(party) {
            let awaited = if seat.is_taken() { Awaited::No } else { Awaited::Elsewhere };
            if seat.awaited != awaited {
                self.set_seat(party, model, Seat { awaited, ..seat });
            }
        }
        let tenure = self.tenure_mut(party, model);
        tenure.audits += 1;
        tenure.no
    }

    /// One of a seat's audits is over.
    pub(super) fn relieve_seat(&mut self, party: AccountNo, model: ModelNo) {
        let tenure = self.tenure_mut(party, model);
        let relieved = Tenure { audits: tenure.audits - 1, ..*tenure };
        if tenure.is_leaving {
            self.set_seat(party, model, Seat { tenure: Some(relieved), ..self.seat(party, model) });
        } else {
            *tenure = relieved;
        }
    }

    /// Ends a seat whatever it holds, and gives its bond, which is still locked.
    fn end_tenure(&mut self, party: AccountNo, model: ModelNo) -> Credits {
        let seat = self.seat(party, model);
        let Some(tenure) = seat.tenure else { return Credits::ZERO };
        self.head.ended_tenures.insert(tenure.no);
        self.finality.seat_lost_at.insert(model, self.head.now);
        self.set_seat(party, model, Seat { tenure: None, awaited: Awaited::No, ..seat });
        tenure.bond
    }

    fn seats(&self, party: AccountNo) -> Vec<(ModelNo, Seat)> {
        let seats = self.ledger[party].auditor.iter().flat_map(|auditor| &auditor.seats);
        let seats = Vec::from_iter(seats.map(|(&model, &seat)| (model, seat)));
        charge(Unit::CopiedByte, size_of_val(&seats[..]));
        seats
    }

    fn seat(&self, party: AccountNo, model: ModelNo) -> Seat {
        let auditor = self.ledger[party].auditor.as_ref();
        auditor.and_then(|auditor| auditor.seats.get(&model).copied()).unwrap_or_default()
    }

    /// Also gives its bond back to a seat that has been left, and has no audits or games.
    fn set_seat(&mut self, party: AccountNo, model: ModelNo, mut seat: Seat) {
        let is_leaving = seat.tenure.is_some_and(|tenure| tenure.is_leaving);
        if is_leaving && seat.awaited != Awaited::Elsewhere && self.is_swamped(party) {
            seat.awaited = Awaited::Swamped;
        }
        let is_left = is_leaving && !seat.is_held();
        if let Some(done) = seat.tenure.take_if(|tenure| is_left && tenure.audits == 0) {
            match seat.games {
                0 => self.ledger.unlock(party, done.bond),
                _ => seat.withheld += done.bond,
            }
        }
        if !is_leaving {
            let is_taken = seat.is_taken();
            self.set_reporting((model, party), &mut seat, is_taken);
        }
        self.rosters.set(model, party, &self.seat(party, model), &seat);
        self.ledger[party].auditor.get_or_insert_default().seats.insert(model, seat);
    }

    fn seat_mut(&mut self, party: AccountNo, model: ModelNo) -> &mut Seat {
        let seat = self.ledger[party].auditor.as_mut().and_then(|it| it.seats.get_mut(&model));
        seat.expect("a seat that has been taken is never forgotten")
    }

    fn tenure_mut(&mut self, party: AccountNo, model: ModelNo) -> &mut Tenure {
        self.seat_mut(party, model).tenure.as_mut().expect("only a seat that is held has audits")
    }
}
