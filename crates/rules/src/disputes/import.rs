//! Takes in a dispute from the releases in which only the server dissected and challengers picked.
//!
//! Each interval that its games reached becomes a dead assertion, with its whole roots and its proof
//! beside it, so every move stays readable. Games that were open start one new contest from the top,
//! with the bonds, fees and ranks that they had. Only an upgrade calls this, before the judge serves.

use std::sync::Arc;

use tollgate_game_tree::{Assertion, Ending, Entrant, PlayerId, Reply, Standing, Tree};
use tollgate_protocol::{
    AssertionNo, By, Credits, Cut, Fingerprint, Interval, LogTime, Refusal, Root, Span, Status,
    Work,
};

use crate::clock::Debt;
use crate::clock::effort::Effort;
use crate::disputes::dispute::{Dispute, Payout};
use crate::disputes::players::{
    Challenge, Deposit, Player, Risk, Stance, challenger_id, defender_id,
};
use crate::rows::numbers::AccountNo;
use crate::state::State;
use crate::{Rules, Store};

/// All the games on one answer. Parties are named by the numbers of their accounts.
pub struct EarlierDispute {
    /// The dispute's copy of its answer, as this release encodes an answer's row.
    pub answer: Vec<u8>,
    /// Whether it had anything left to do.
    pub is_live: bool,
    /// The whole run first, and each other interval after the one from which it was picked.
    pub rounds: Vec<EarlierRound>,
    /// Each challenger's latest.
    pub games: Vec<EarlierGame>,
    /// Each is a version of the terms, with the bond, the fee and the reserve under it.
    pub deposits: Vec<(u64, [Credits; 3])>,
    /// What the games that were not lost have paid.
    pub fees_advanced: Credits,
    /// The moves that are still on their parties' clocks: the challenger, or none for the server, and
    /// then the computing and the delivery.
    pub debts: Vec<(Option<u32>, [Work; 2])>,
    /// It has one if the answer is settled.
    pub payout: Option<EarlierPayout>,
}

/// An interval that a game has reached.
pub struct EarlierRound {
    /// The place of the interval from which it was picked, and the segment.
    pub pick: Option<(u32, u8)>,
    /// The interval.
    pub interval: Interval,
    /// The agreed state at its start, and the server's at its end.
    pub roots: [Root; 2],
    /// Of a single step that has been proven.
    pub proof: Option<Arc<[u8]>>,
}

/// One challenger's game.
#[derive(Clone, Copy, Default)]
pub struct EarlierGame {
    /// Whose it is.
    pub challenger: u32,
    /// The place of the interval that it has reached.
    pub round: u32,
    /// How it was lost, if it was.
    pub loss: Option<By>,
    /// Whether it has won, and has had its bond back.
    pub is_released: bool,
    /// How often the challenger has timed out and played on.
    pub timeouts: u8,
    /// The place of its deposit.
    pub deposit: u16,
    /// How many fees it has paid.
    pub fees_paid: u8,
    /// How many games on the answer were started before it.
    pub rank: u32,
    /// Whether it took its challenger past its cap.
    pub is_over_cap: bool,
    /// Whether it is an auditor's.
    pub is_backed_by_seat: bool,
}

/// How far the reward for a settled answer has been handed out.
pub struct EarlierPayout {
    /// All of it, the most of it for fees, and what has gone to fees.
    pub reward: [Credits; 3],
    /// The auditor that gets the rest.
    pub auditor: Option<u32>,
    /// Otherwise the best rank among the games released so far, and its challenger.
    pub finder: Option<(u32, u32)>,
    /// Whether the rest has been handed out too.
    pub is_complete: bool,
}

/// The receipt of the answer in this row of [`Table::Answers`](crate::Table::Answers).
pub fn receipt_in_row(row: &[u8]) -> std::io::Result<tollgate_protocol::Receipt> {
    borsh::from_slice(row).map(|answer: crate::answers::answer::Answer| answer.receipt())
}

/// The claim above the earlier rounds.
const CLAIM: AssertionNo = AssertionNo(0);

fn assertion_no(round: u32) -> AssertionNo {
    AssertionNo(round + 1)
}

impl EarlierGame {
    fn id(&self) -> PlayerId {
        challenger_id(AccountNo(self.challenger), self.timeouts.into())
    }

    fn challenge(&self) -> Challenge {
        let &Self { deposit, rank, is_over_cap, is_backed_by_seat, .. } = self;
        Challenge { deposit, rank, is_over_cap, is_backed_by_seat }
    }

    fn entrant(&self, dispute: &Dispute) -> Entrant<Risk> {
        let fees = dispute.listed_deposit(self.challenge()).fees - self.fees_paid;
        Entrant { id: self.id(), fees, deposit: Risk::Challenge(self.challenge()) }
    }
}

impl EarlierRound {
    /// Its fingerprints only name its roots. A proof of it is checked against the roots themselves.
    fn span(&self, start_root: Root) -> Span {
        let ends = match self.interval {
            Interval::Nodes { start, end } => [start.0, end.0],
            Interval::Steps { start, end, .. } => [start.0, end.0],
        };
        let [start, end] = [0, 1].map(|end| {
            Fingerprint::new(start_root, Cut::inside(self.interval, ends[end]), self.roots[end])
        });
        Span { interval: self.interval, start, end }
    }
}

impl<S: Store> Rules<S> {
    /// Takes in the seats of those releases, which owed no reports. Every answer whose window is open
    /// waits for them, and each has a whole allowance for its first report.
    pub fn import_seats(&mut self) {
        self.state.start_reports();
        self.reopen_reports();
    }

    /// Takes in seats that have owed reports. Every answer whose window is open waits for each that has not
    /// reported past it.
    pub fn reopen_reports(&mut self) {
        self.state.reopen_reports();
    }

    /// Admits every key that has a permit or a seat. In those releases anyone could read every answer.
    pub fn admit_auditors(&mut self) -> Result<(), Refusal> {
        for party in Vec::from_iter(self.state.ledger.numbers()) {
            let account = &self.state.ledger[party];
            let Some(auditor) = &account.auditor else { continue };
            if auditor.is_seated() || auditor.permit.is_some_and(|permit| permit.is_granted) {
                self.state.admit_auditor(account.key, true)?;
            }
        }
        Ok(())
    }

    /// Writes the rows of `earlier` to the store, and takes its debts off the accounts' clocks. No event
    /// tells of it: each party asks for its moves when it starts.
    pub fn import(&mut self, mut earlier: EarlierDispute) -> Result<(), Refusal> {
        let answer = borsh::from_slice(&earlier.answer);
        let mut dispute = Dispute::new(answer.map_err(|it| Refusal::Malformed(it.to_string()))?);
        earlier.games.sort_by_key(|game| game.rank);
        let state = &mut self.state;
        for &(challenger, [computing, delivery]) in &earlier.debts {
            let debt = Debt { deadline: LogTime(0), effort: Effort { computing, delivery } };
            state.ledger[challenger.map_or(dispute.answer.server, AccountNo)].clock.waive(debt);
        }
        state.import_rounds(&mut dispute, &earlier)?;
        state.import_money(&mut dispute, &earlier);
        earlier.games.iter().try_for_each(|game| state.import_game(&mut dispute, game))?;
        dispute.alarm = earlier.is_live.then_some(state.head.now);
        self.events();
        self.save_whole(dispute);
        Ok(())
    }
}

impl State {
    fn import_rounds(
        &mut self,
        dispute: &mut Dispute,
        earlier: &EarlierDispute,
    ) -> Result<(), Refusal> {
        let Some((whole, first)) = earlier.rounds.first().zip(earlier.games.first()) else {
            return Ok(());
        };
        let start_root = dispute.answer.start_root;
        let server = defender_id(dispute.answer.server, CLAIM);
        dispute.assertions.put(Assertion::unbacked(CLAIM, None, 0, whole.span(start_root), server));
        for (no, round) in (0..).map(assertion_no).zip(&earlier.rounds) {
            let (to, segment) = round.pick.map_or((CLAIM, 0), |it| (assertion_no(it.0), it.1));
            let reply = Some(Reply { to, segment, dissection: None });
            // Depth counts moves, and a round took two.
            let depth = dispute.assertion(to)?.depth + if to == CLAIM { 1 } else { 2 };
            let span = round.span(start_root);
            let mut assertion = Assertion::unbacked(no, reply, depth, span, first.id());
            assertion.is_proven = round.proof.is_some();
            dispute.assertions.put(assertion);
            self.keep_roots(dispute, no, round.roots);
            round.proof.iter().for_each(|proof| self.keep_proof(dispute.answer.no, no, proof));
        }
        dispute.imported = AssertionNo(dispute.assertions.len());
        let has_fallen = matches!(dispute.answer.settled, Status::Overturned(_));
        dispute.tree = Tree::starting_at(dispute.imported, has_fallen);
        Ok(())
    }

    fn import_money(&self, dispute: &mut Dispute, earlier: &EarlierDispute) {
        // A reserve held a fee for every round.
        let fees = self.bisection(dispute.answer.model).round_bound(dispute.answer.lengths);
        for &(_, [bond, fee, reserve]) in &earlier.deposits {
            dispute.deposits.push(Deposit { unused: 0, bond, fee, reserve, fees });
        }
        dispute.fees_advanced = earlier.fees_advanced;
        dispute.payout = earlier.payout.as_ref().map(|payout| {
            let [reward, for_fees, repaid] = payout.reward;
            Payout {
                reward,
                for_fees,
                repaid,
                auditor: payout.auditor.map(AccountNo),
                finder: payout.finder.map(|(rank, finder)| (rank, AccountNo(finder))),
                backups_done: 0,
                assertions_done: if payout.is_complete { dispute.assertions.len() } else { 0 },
            }
        });
    }

    fn import_game(&mut self, dispute: &mut Dispute, game: &EarlierGame) -> Result<(), Refusal> {
        dispute.challenges = game.rank + 1;
        for timeouts in 0..game.timeouts {
            let lost = EarlierGame { timeouts, fees_paid: 0, ..*game }.entrant(dispute);
            dispute.players.put(lost.player(CLAIM, Standing::Ended(Ending::Lost(By::Timeout))));
        }
        let ending = match (game.loss, dispute.answer.settled) {
            (Some(by), _) => Some(Ending::Lost(by)),
            (None, Status::Overturned(by)) => Some(Ending::Won(by)),
            (None, Status::Pending | Status::Final) => None,
        };
        if game.round > 0 {
            dispute.stances.put(Stance::new(game.id(), assertion_no(game.round)));
        }
        let Some(ending) = ending else { return self.restart_game(dispute, game) };
        let player = game.entrant(dispute).player(CLAIM, Standing::Ended(ending));
        dispute.players.put(player);
        if game.loss.is_none() && !game.is_released {
            self.release(dispute, &player);
        }
        Ok(())
    }

    fn restart_game(&mut self, dispute: &mut Dispute, game: &EarlierGame) -> Result<(), Refusal> {
        let entrant = game.entrant(dispute);
        // A backup has no count of its own. It has what the lead entered with.
        let fees = EarlierGame { fees_paid: 1, ..*game }.entrant(dispute).fees;
        if dispute.open_games() == 0 {
            self.ledger[dispute.answer.server].recent.clear(dispute.answer.no);
            self.enter(dispute, entrant.id, game.challenge(), fees)?;
            let lead = dispute.player(entrant.id)?.expect("the lead has a row");
            dispute.players.put(Player { fees_left: entrant.fees, ..lead });
        } else if entrant.fees == fees {
            self.enter(dispute, entrant.id, game.challenge(), fees)?;
        } else {
            self.ask_tree(dispute, |tree, host| tree.challenge(host, entrant))?;
        }
        Ok(())
    }
}
