//! How parties come into a dispute: as challengers, or as volunteers.

use tollgate_game_tree::{Allowance, Entrant, PlayerId, Standing};
use tollgate_protocol::{
    AnswerNo, AssertionNo, By, Credits, Effect, FIRST_CHALLENGERS, Fund, Insider, NodeIndex,
    PartyKey, Refusal, Side, Span, Speed, Work,
};

use crate::Quote;
use crate::accounts::obligations::Burden;
use crate::answers::answer::Answer;
use crate::clock::AnswerAllowance;
use crate::disputes::backups::Backups;
use crate::disputes::dispute::Dispute;
use crate::disputes::players::{
    Challenge, Defence, Deposit, Risk, account, challenger_id, defender_id, loss, standby_id,
};
use crate::prices::quote::VOLUNTEER_HORIZONS;
use crate::rows::numbers::AccountNo;
use crate::state::State;

/// What is looked up once for all the challenges of a transaction.
#[derive(Clone, Copy)]
pub(crate) struct Challenger {
    pub account: Option<AccountNo>,
    pub reads_all: bool,
}

impl State {
    pub fn challenger(&self, account: Option<AccountNo>) -> Challenger {
        let reads_all = account.is_some_and(|it| self.access(self.ledger[it].key).reads_all());
        Challenger { account, reads_all }
    }

    /// Starts the signer's game that has this `serial`. A new key could start it too, so a second game
    /// buys no delay that was not for sale. It ranks behind every game that has started so far.
    pub fn challenge(
        &mut self,
        dispute: &mut Dispute,
        Challenger { account: signer, reads_all }: Challenger,
        refunds: bool,
        serial: u32,
    ) -> Result<Effect, Refusal> {
        check_serial(dispute, signer, serial)?;
        let answer = &dispute.answer;
        let audit = signer.and_then(|it| Some((it, self.audit_owed_by(answer, it)?.0)));
        let challenger = match audit {
            Some((auditor, debt)) if self.head.now <= debt.deadline => auditor,
            None if self.is_open_to(signer, answer) => self.bonded(signer)?,
            Some(_) | None => return Err(Refusal::Late),
        };
        if audit.is_none() && !reads_all {
            self.check_may_read(self.ledger[challenger].key, answer)?;
        }
        let current = dispute.deposit_for_newcomers();
        let deposit = current.unwrap_or_else(|| self.new_deposit(answer));
        let at_risk = if audit.is_some() { Credits::ZERO } else { deposit.locked() };
        self.ledger.covering(signer, Fund::Stake, at_risk)?;
        let challenge = Challenge {
            deposit: 0,
            rank: dispute.challenges,
            // The cap refuses no challenge, or a flood could shut every watcher out. One that goes past
            // it pushes the challenger's deadlines beyond the horizon, and so has more to lose. But it
            // locks no more, or decoys could price a poor watcher out of a lie.
            is_over_cap: self.check_cap(challenger, Side::Challenger, answer).is_err(),
            is_backed_by_seat: audit.is_some(),
        };
        let id = challenger_id(challenger, serial);
        let effect = self.enter(dispute, id, challenge, deposit.fees - 1)?;

        dispute.deposits.extend(current.is_none().then_some(deposit));
        dispute.challenges += 1;
        let fee = dispute.deposit(challenge, deposit.fees).fee;
        self.start_games(challenger, at_risk, fee, Burden::of(Side::Challenger, &dispute.answer));
        dispute.fees_advanced += fee;
        if refunds {
            self.refund(&mut dispute.answer, challenger);
        }
        if let Some((auditor, debt)) = audit {
            if refunds {
                self.refund_audit(&mut dispute.answer, auditor);
            }
            self.audit_is_challenged(&mut dispute.answer, auditor, debt);
        }
        Ok(effect)
    }

    /// Locks the bonds and reserves of a party's new games, burns their first fees, and counts them.
    pub fn start_games(
        &mut self,
        party: AccountNo,
        at_risk: Credits,
        fees: Credits,
        burden: Burden,
    ) {
        self.ledger.lock(party, at_risk);
        self.ledger.charge_fee(party, fees);
        self.ledger[party].obligations.open_all(Side::Challenger, burden);
        self.head.counts.games += burden.count;
        self.head.counts.open_games += burden.count;
    }

    /// Anyone may challenge an answer in its window, and a seat for as long as it waits for reports.
    fn is_open_to(&self, signer: Option<AccountNo>, answer: &Answer) -> bool {
        let is_seat = || signer.is_some_and(|party| self.has_seat(party, answer.model));
        self.head.now < answer.window_closes_at || (self.awaits_reports(answer) && is_seat())
    }

    /// Puts a challenger in the tree, or among the backups. Only the tree changes.
    pub fn enter(
        &mut self,
        dispute: &mut Dispute,
        id: PlayerId,
        challenge: Challenge,
        fees: u8,
    ) -> Result<Effect, Refusal> {
        let entrant = Entrant { id, fees, deposit: Risk::Challenge(challenge) };
        let ahead = dispute.open_games();
        let Some(contest) = dispute.tree.contest() else {
            return self.open_contest(dispute, entrant);
        };
        if let Some(effect) = self.follow(dispute, id, challenge) {
            return Ok(effect);
        }
        self.ask_tree(dispute, |tree, host| tree.challenge(host, entrant))?;
        self.keep_informed(dispute, id);
        Ok(Effect::Backed { assertion: contest.challenge(), ahead })
    }

    /// Puts a challenger among the backups, if it can be one and is not yet.
    fn follow(
        &mut self,
        dispute: &mut Dispute,
        id: PlayerId,
        challenge: Challenge,
    ) -> Option<Effect> {
        let contest = dispute.tree.contest()?;
        let has_room = !self.takes_no_backups && dispute.backups.has_room_for(id, challenge);
        if !(has_room && dispute.tree.add_backup()) {
            return None;
        }
        dispute.backups.insert(account(id), challenge);
        if contest.challengers < FIRST_CHALLENGERS {
            self.keep_informed(dispute, id);
        }
        Some(Effect::Following { challenge: contest.challenge(), ahead: contest.challengers })
    }

    /// What a challenge of `answer` disputes.
    pub fn whole_run(&self, answer: &Answer) -> Span {
        let nodes =
            answer.lengths.positions() * self.manifest(answer.model).graph.nodes_per_position();
        Span::of_run(NodeIndex(nodes), answer.start_root, answer.root)
    }

    fn open_contest(
        &mut self,
        dispute: &mut Dispute,
        lead: Entrant<Risk>,
    ) -> Result<Effect, Refusal> {
        let answer = &dispute.answer;
        let whole = self.whole_run(answer);
        let claim = dispute.tree.next_assertion();
        let id = defender_id(answer.server, claim);
        let server = Entrant { id, fees: 0, deposit: Risk::Defence(Defence::default()) };
        self.ask_tree(dispute, |tree, host| tree.open(host, whole, server, lead))?;

        dispute.backups = Backups::behind(lead.player(claim, Standing::Playing));
        dispute.is_server_late = false;
        self.ledger[dispute.answer.server].recent.challenge(dispute.answer.no);
        self.keep_informed(dispute, lead.id);
        Ok(Effect::Backed { assertion: AssertionNo(claim.0 + 1), ahead: 0 })
    }

    /// `party` will defend the answer if its server misses a deadline in this `contest`.
    ///
    /// A volunteer's bond follows from its own speed, since that sets how long it can stall. It is
    /// refused past its cap, as a server's claim is. A standby plays on its server's clock and collateral.
    ///
    /// A volunteer must keep as much stake free as all such bonds lock. To be late on right answers costs a
    /// cheater far less than those bonds, so it could otherwise leave every watcher unable to challenge.
    /// A seat that lacks the stake plays on its seat's bond.
    fn enrol(
        &mut self,
        dispute: &mut Dispute,
        party: AccountNo,
        contest: AssertionNo,
        is_standby: bool,
    ) -> Result<(), Refusal> {
        let answer = &dispute.answer;
        if party == answer.server || contest >= dispute.tree.next_assertion() {
            return Err(Refusal::OutOfTurn);
        }
        let id = if is_standby {
            standby_id(answer.server, contest)
        } else {
            defender_id(party, contest)
        };
        if dispute.player(id)?.is_some_and(|player| player.contest == contest) {
            return Err(Refusal::Repeated);
        }
        if dispute.tree.contest().is_none_or(|open| open.claim != contest) {
            return Err(Refusal::Moot);
        }
        self.check_may_read(self.ledger[party].key, answer)?;
        let allowance =
            AnswerAllowance::new(Allowance::half(&self.genesis.settings, self.head.now));
        let deposit = match is_standby {
            true => Risk::Defence(Defence { allowance, bond: Credits::ZERO }),
            false => self.volunteers_deposit(self.bonded(Some(party))?, answer, allowance)?,
        };
        let entrant = Entrant { id, fees: 0, deposit };
        self.ask_tree(dispute, |tree, host| tree.volunteer(host, entrant))?;

        if let Some(Defence { bond, .. }) = deposit.defence().filter(|_| !is_standby) {
            if matches!(deposit, Risk::SeatDefence(_)) {
                self.start_seat_game(party, dispute.answer.model);
            } else {
                self.ledger.lock(party, bond);
            }
            self.ledger[party].volunteer_bonds += bond;
            self.ledger[party].obligations.open(Side::Challenger, &dispute.answer);
        }
        Ok(())
    }

    fn volunteers_deposit(
        &self,
        party: AccountNo,
        answer: &Answer,
        allowance: AnswerAllowance,
    ) -> Result<Risk, Refusal> {
        self.check_volunteers_cap(party, answer)?;
        let bond = self.quote(answer, self.ledger[party].clock.speed, Work(0)).volunteer_bond();
        let kept_free = self.ledger[party].volunteer_bonds + bond;
        match self.ledger.covering(Some(party), Fund::Stake, bond + kept_free) {
            Ok(_) => Ok(Risk::Defence(Defence { allowance, bond })),
            // No stake bounds these bonds, and their sum must not saturate.
            Err(_) if self.has_seat(party, answer.model) && kept_free <= Credits::SUPPLY => {
                Ok(Risk::SeatDefence(Defence { allowance, bond }))
            }
            Err(unfunded) => Err(unfunded),
        }
    }

    /// [Enrols](Self::enrol) the signer as the server's standby.
    pub fn stand_by(
        &mut self,
        dispute: &mut Dispute,
        signer: Option<AccountNo>,
        contest: AssertionNo,
    ) -> Result<(), Refusal> {
        let party = self.account_of(signer)?;
        if !self.is_standby(&dispute.answer, party) {
            return Err(Refusal::NotStandby);
        }
        self.enrol(dispute, party, contest, true)
    }

    /// [Enrols](Self::enrol) the signer as a volunteer, with a game of its own.
    pub fn defend(
        &mut self,
        dispute: &mut Dispute,
        signer: Option<AccountNo>,
        contest: AssertionNo,
    ) -> Result<(), Refusal> {
        self.enrol(dispute, self.account_of(signer)?, contest, false)
    }

    /// A volunteer has room for [more horizons](VOLUNTEER_HORIZONS) than a server.
    fn check_volunteers_cap(&self, party: AccountNo, answer: &Answer) -> Result<(), Refusal> {
        let Err(Refusal::OverCap { needed }) = self.check_cap(party, Side::Challenger, answer)
        else {
            return Ok(());
        };
        let needed = Speed::new(needed.floors().div_ceil(VOLUNTEER_HORIZONS));
        let has_room = needed <= self.ledger[party].clock.speed;
        if has_room { Ok(()) } else { Err(Refusal::OverCap { needed }) }
    }

    pub fn is_standby(&self, answer: &Answer, party: AccountNo) -> bool {
        self.ledger[answer.server].standby == Some(self.ledger[party].key)
    }

    /// It takes no stake, and holds at once in open games.
    pub fn name_standby(
        &mut self,
        signer: Option<AccountNo>,
        version: u64,
        standby: Option<PartyKey>,
    ) -> Result<(), Refusal> {
        let server = self.account_of(signer)?;
        if version <= self.ledger[server].standby_version {
            return Err(Refusal::Repeated);
        }
        let account = &mut self.ledger[server];
        account.standby_version = version;
        account.standby = standby;
        Ok(())
    }

    /// Has the feed tell a challenger of each assertion at once. After a call it tells everybody.
    pub fn keep_informed(&mut self, dispute: &Dispute, id: PlayerId) {
        if let Some(lead) = dispute.tree.contest().and_then(|contest| contest.lead) {
            self.inform(dispute.answer.no, account(id), id == lead);
        }
    }

    pub fn inform(&mut self, answer: AnswerNo, challenger: AccountNo, is_leader: bool) {
        let challenger = self.ledger[challenger].key;
        self.events.push_insider(Insider { answer, challenger, is_leader });
    }

    fn quote(&self, answer: &Answer, speed: Speed, least_move: Work) -> Quote {
        let (settings, manifest) = (&self.genesis.settings, self.manifest(answer.model));
        Quote::with_least_move(
            settings,
            self.terms_of(answer),
            manifest,
            answer.lengths,
            speed,
            least_move,
        )
    }

    /// The least time that the server's further moves on `answer` are given.
    pub fn least_move(&self, answer: &Answer) -> Work {
        self.ledger[answer.server].least_move.of(answer.no, self.manifest(answer.model))
    }

    pub fn new_deposit(&self, answer: &Answer) -> Deposit {
        let speed = answer.flags.speed.unwrap_or(self.ledger[answer.server].clock.speed);
        let Quote { fee, reserve, bond, .. } = self.quote(answer, speed, self.least_move(answer));
        let fees = self.bisection(answer.model).defender_move_bound(answer.lengths);
        Deposit { unused: 0, bond, fee, reserve, fees }
    }
}

/// A party has one game at a time, and another only after a timeout.
fn check_serial(dispute: &Dispute, signer: Option<AccountNo>, serial: u32) -> Result<(), Refusal> {
    let Some(last) = signer.map(|party| dispute.last_challenge(party)).transpose()?.flatten()
    else {
        return if serial == 0 { Ok(()) } else { Err(Refusal::OutOfTurn) };
    };
    let next_serial = last.id.serial + 1;
    match loss(&last) {
        None if serial < next_serial => Err(Refusal::Repeated),
        Some(By::Timeout) if serial == next_serial => Ok(()),
        Some(By::Timeout) if serial < next_serial => Err(Refusal::TimedOut { next_serial }),
        None | Some(By::Timeout) => Err(Refusal::OutOfTurn),
        Some(By::Step | By::Contradiction | By::Loss) => Err(Refusal::GameOver),
    }
}
