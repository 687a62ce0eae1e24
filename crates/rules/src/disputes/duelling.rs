//! The acts that a [duel](crate::disputes::duel) takes: a challenge, the move that is owed, and a proof that fells
//! the answer. Each does what the tree and its host would, with the same clocks, money and events, or else declines
//! and changes nothing. None refuses, so the long form alone says what is legal.

use std::iter;
use std::sync::Arc;

use tollgate_game_tree::{Entrant, Path, Settlement, Standing};
use tollgate_meter::{Unit, charge};
use tollgate_protocol::{
    AssertionNo, By, Credits, Dissection, Effect, FIRST_CHALLENGERS, Fingerprint, LogTime, Move,
    Side, StepProof,
};

use crate::accounts::obligations::Burden;
use crate::answers::answer::Answer;
use crate::disputes::backups::Backups;
use crate::disputes::dispute::Payout;
use crate::disputes::duel::{CHALLENGE, Duel, Posted, Saving, Terms};
use crate::disputes::entry::Challenger;
use crate::disputes::players::{
    Challenge, Defence, Owed, Risk, account, challenger_id, defender_id,
};
use crate::rows::NEVER;
use crate::rows::numbers::AccountNo;
use crate::state::State;

const CLAIM: AssertionNo = AssertionNo(0);

/// With so many backups, the long form too ends its payout within the proof's own [budget](crate::budget). With more,
/// it may leave a part to ticks.
const MOST_RELEASED: u32 = 64;

/// The games that one challenger starts in duels, summed until they are [booked](State::book) to its account.
/// No rule that reads the account's stake or load may run in between.
pub(crate) struct Tab {
    pub party: AccountNo,
    /// Whether it offers to buy each purchase.
    refunds: bool,
    /// Its free stake before these games.
    stake: Credits,
    /// The load that would take it past its cap.
    over_cap_us: u128,
    at_risk: Credits,
    fees: Credits,
    /// The games are all on one model.
    burden: Option<Burden>,
}

impl State {
    /// An empty tab, if the challenger may challenge any answer. Neither bonds nor fees change that.
    pub fn open_tab(&self, challenger: Challenger, refunds: bool) -> Option<Tab> {
        let party = self.bonded(challenger.account).ok().filter(|_| challenger.reads_all)?;
        Some(self.empty_tab(party, refunds))
    }

    fn empty_tab(&self, party: AccountNo, refunds: bool) -> Tab {
        Tab {
            party,
            refunds,
            stake: self.ledger[party].funds().stake,
            over_cap_us: self.load_past_cap(party),
            at_risk: Credits::ZERO,
            fees: Credits::ZERO,
            burden: None,
        }
    }

    /// Moves the money for the games on a tab, and empties it.
    pub fn book(&mut self, tab: &mut Tab) {
        if let Some(burden) = tab.burden {
            self.start_games(tab.party, tab.at_risk, tab.fees, burden);
            *tab = self.empty_tab(tab.party, tab.refunds);
        }
    }

    /// Puts a game of this `rank` on a tab, if its window is open and the stake covers it.
    #[inline(always)]
    fn take_on(&mut self, tab: &mut Tab, terms: &Terms, rank: u32) -> Option<Challenge> {
        let Terms { deposit, window_closes_at, worst_move, model, .. } = *terms;
        let at_risk = deposit.locked();
        if self.head.now >= window_closes_at || tab.at_risk + at_risk > tab.stake {
            return None;
        }
        let own = Burden::of_one(model, worst_move, window_closes_at);
        let burden =
            tab.burden.map_or(Some(own), |earlier| earlier.and(own)).unwrap_or_else(|| {
                self.book(tab);
                own
            });
        tab.at_risk += at_risk;
        tab.fees += deposit.fee;
        tab.burden = Some(burden);
        let is_over_cap = burden.load_us >= tab.over_cap_us;
        Some(Challenge { deposit: 0, rank, is_over_cap, is_backed_by_seat: false })
    }

    /// The first challenge of an answer that has had no dispute.
    pub fn open_duel(&mut self, answer: &Answer, tab: &mut Tab) -> Option<Box<Duel>> {
        if tab.party == answer.server {
            return None;
        }
        let terms = Terms {
            deposit: self.new_deposit(answer),
            window_closes_at: answer.window_closes_at,
            worst_move: answer.worst_move(Side::Challenger),
            model: answer.model,
            lead: tab.party,
        };
        let deposit = Risk::Challenge(self.take_on(tab, &terms, 0)?);

        let lead =
            Entrant { id: challenger_id(tab.party, 0), fees: terms.deposit.fees - 1, deposit };
        let lead = lead.player(CLAIM, Standing::Playing);
        let deposit = Risk::Defence(Defence::default());
        let server = Entrant { id: defender_id(answer.server, CLAIM), fees: 0, deposit };
        let server = server.player(CLAIM, Standing::Playing);
        let mut duel = Box::new(Duel {
            terms,
            alarm: None,
            own_bytes: 0,
            is_refunded: false,
            saving: Saving::default(),
            backups: Backups::behind(lead),
            path: Path::open(self.whole_run(answer), server.id, lead.id),
            posted: Posted::default(),
            arities: self.bisection_of(answer).arities(),
            owed: Owed { demand: None, alarm: NEVER },
            earliest: NEVER,
            server,
            lead,
            answer: answer.clone(),
            payout: None,
        });
        self.pass_turn(&mut duel, Arc::default());
        self.ledger[answer.server].recent.challenge(answer.no);
        self.inform(answer.no, tab.party, true);
        self.refund_in_duel(&mut duel, tab);
        Some(duel)
    }

    /// A party that is no challenger yet becomes a backup. Most of a storm's checks are this.
    #[inline(always)]
    pub fn follow_in_duel(&mut self, duel: &mut Duel, tab: &mut Tab) -> Option<Effect> {
        let rank = duel.challengers();
        let is_plain =
            !self.takes_no_backups && Backups::takes_rank(rank) && !duel.is_due(self.head.now);
        let challenge = is_plain.then(|| self.take_on(tab, &duel.terms, rank))??;

        duel.backups.insert(tab.party, challenge);
        if rank < FIRST_CHALLENGERS {
            self.inform(duel.answer.no, tab.party, false);
        }
        self.refund_in_duel(duel, tab);
        Some(Effect::Following { challenge: CHALLENGE, ahead: rank })
    }

    #[inline(always)]
    fn refund_in_duel(&mut self, duel: &mut Duel, tab: &Tab) {
        if tab.refunds && !duel.is_refunded {
            self.refund(&mut duel.answer, tab.party);
            duel.is_refunded = duel.answer.refunded_by.is_some();
        }
    }

    /// The move that is owed, from the party that owes it, with its dissection in full. Gives the new assertion.
    pub fn move_in_duel(
        &mut self,
        duel: &mut Duel,
        signer: AccountNo,
        made: &Move,
    ) -> Option<AssertionNo> {
        let Dissection::Stated(dissection) = &made.dissection else { return None };
        let mover = duel.path.owing();
        let is_plain = signer == account(mover)
            && made.reply_to == duel.path.tip().no
            && duel.posted.has_room_for(dissection)
            && !duel.is_due(self.head.now);
        let bisection = self.bisection(duel.answer.model).with_arities(duel.arities);
        let reply =
            || duel.path.reply(bisection, duel.posted.newest(), made.segment, dissection.len());
        let link = is_plain.then(reply)??;

        let (player, followers) = match mover.side {
            Side::Server => (&mut duel.server, None),
            Side::Challenger => (&mut duel.lead, Some(&mut duel.backups)),
        };
        self.end_debt(&duel.answer, followers, player, duel.owed, Settlement::Met);
        if mover.side == Side::Server {
            duel.earliest = NEVER;
        }
        duel.path.push(link);
        if !dissection.is_empty() {
            duel.posted.push(dissection.clone());
        }
        if duel.path.owing() != mover {
            self.note_pending(&mut duel.answer);
            if mover.side == Side::Challenger && duel.lead.fees_left > 0 {
                duel.lead.fees_left -= 1;
                self.ledger.charge_fee(signer, duel.terms.deposit.fee);
            }
        }
        self.pass_turn(duel, dissection.clone());
        Some(AssertionNo(made.reply_to.0 + 1))
    }

    /// Tells of a new tip, which has this `dissection`, and starts the clock of the move that is owed there.
    fn pass_turn(&mut self, duel: &mut Duel, dissection: Arc<[Fingerprint]>) {
        duel.measure();
        let tip = duel.path.tip();
        self.announce(&duel.answer, &tip, dissection);
        let (player, followers) = match duel.path.owing().side {
            Side::Server => (&duel.server, None),
            Side::Challenger => (&duel.lead, Some(&mut duel.backups)),
        };
        let bisection = self.bisection(duel.answer.model).with_arities(duel.arities);
        let effort = self.effort(&duel.answer, bisection, player, &tip);
        duel.owed = self.owe(&duel.answer, followers, player, &tip, effort);
        duel.earliest = duel.earliest.min(duel.owed.alarm);
        // An alarm that rings early does no harm, so most moves leave the agenda alone. Work that is due at once is
        // the caller's to do.
        let next = self.next_alarm(duel);
        if duel.alarm.is_none_or(|alarm| self.head.now < next && next < alarm) {
            self.move_alarm(duel.answer.no, &mut duel.alarm, Some(next));
        }
    }

    fn next_alarm(&self, duel: &Duel) -> LogTime {
        duel.quiet_until().after(1).max(self.head.now)
    }

    /// An alarm has rung for a move that has been made since.
    pub fn ring_early(&mut self, duel: &mut Duel) -> Option<()> {
        let next = (!duel.is_due(self.head.now)).then(|| self.next_alarm(duel))?;
        self.move_alarm(duel.answer.no, &mut duel.alarm, Some(next));
        Some(())
    }

    /// A proof of the last step that refutes the server. The whole payout follows in the same check.
    pub fn prove_in_duel(
        &mut self,
        duel: &mut Duel,
        no: AssertionNo,
        proof: &StepProof,
    ) -> Option<()> {
        let (step, answer) = (duel.path.tip(), duel.answer.no);
        // An audit that awaits its draw has a part in the payout.
        let is_plain = no == step.no
            && duel.backups.len() <= MOST_RELEASED
            && !duel.is_due(self.head.now)
            && !self.head.undrawn.contains_key(&answer);
        let reaches_end = is_plain.then(|| self.reaches_end(&duel.answer, &step, proof))??;
        duel.path.fell(reaches_end).then_some(())?;

        self.announce_loss(&duel.answer, duel.server.id, By::Step);
        let reward = self.overturn(&mut duel.answer, By::Step);
        self.end_games(&duel.answer, duel.challengers());
        self.keep_proof(answer, no, proof.bytes.stored());
        self.end_debt(&duel.answer, None, &mut duel.lead, duel.owed, Settlement::Waived);

        let stakes = (duel.terms.deposit, duel.fees_advanced());
        let mut payout = Payout::new(reward, stakes.0.reserve, None);
        let lead = iter::once((0, duel.terms.lead));
        self.release_challengers(&duel.answer, &mut payout, stakes, &duel.lead, lead);
        if let count @ 1.. = duel.backups.len() {
            charge(Unit::Step, count as usize);
            let (like, backups) = duel.backups.alike(0..count);
            self.release_challengers(&duel.answer, &mut payout, stakes, &like, backups);
            payout.backups_done = count;
        }
        self.reward_finder(duel.answer.server, &payout);
        duel.payout = Some(Payout { assertions_done: no.0 + 1, ..payout });
        duel.posted = Posted::default();
        self.move_alarm(answer, &mut duel.alarm, None);
        Some(())
    }
}
