//! What must hold of any audit that anyone reads or hears of, and of the seats at the end.

use tollgate_adversary::Shirk;
use tollgate_protocol::{
    AccountView, AnswerNo, AnswerView, AuditStatus, AuditView, Credits, MILLION, Status,
};

use super::record::Moment;
use super::{History, require};
use crate::scenario::Scenario;
use crate::world::Node;

impl History {
    /// An audit ends once, and a sequence number belongs to one auditor and one deadline.
    pub(super) fn learn_audit(&mut self, no: AnswerNo, audit: &AuditView) {
        let moment = self.moment();
        let (known, story) = (self.answers.entry(no).or_default(), &mut self.story);
        if let Some(sequence) = audit.sequence {
            if !known.draws.contains_key(&sequence) {
                let auditor = audit.auditor.map(|key| self.hosts[&key]);
                story.tell(format_args!(
                    "{no} is drawn for {auditor:?}, until {:?}",
                    audit.deadline
                ));
                story.count(if known.draws.is_empty() {
                    "audits owed"
                } else {
                    "audits drawn again"
                });
            }
            let first = known.draws.entry(sequence).or_insert(*audit);
            require!(story, Durability, first == audit, "{no} had {first:?}, and has {audit:?}");
        }
        if !audit.status.is_open() {
            let (end, _) = known.audit_end.get_or_insert((*audit, moment));
            require!(story, Durability, end == audit, "{no} had {end:?}, and has {audit:?}");
        }
    }

    pub(super) fn check_audit(&mut self, scenario: &Scenario, asked: Moment, view: &AnswerView) {
        let (no, terms) = (view.receipt.answer, scenario.genesis.terms);
        let known = &self.answers[&no];
        let Some(audit) = view.audit else {
            let is_due = !known.draws.is_empty()
                || known.audit_end.is_some()
                || terms.audit_share_ppm == MILLION;
            let is_final = view.status == Status::Final;
            require!(self.story, Audits, !(is_due && is_final), "{no} is final with no audit");
            return;
        };
        let had_ended = known.audit_end.is_some_and(|(_, learned)| learned <= asked);
        self.learn_audit(no, &audit);
        let is_right = self.is_right(&view.receipt);
        let story = &mut self.story;
        let is_open = audit.status.is_open();
        require!(story, Linearizability, !(is_open && had_ended), "{no}'s audit is open again");
        require!(story, Finality, !is_open || view.status == Status::Pending, "{view:?}");
        // If nobody checks unasked, only these two keep a drawn lie from becoming final.
        let may_pass =
            is_right || scenario.accomplice().is_some_and(|it| audit.auditor == Some(it));
        let is_passed = audit.status == AuditStatus::Passed;
        require!(story, Audits, may_pass || !is_passed, "{no} is wrong, and passed");
        let is_overturned = matches!(view.status, Status::Overturned(_));
        let has_failed = audit.status == AuditStatus::Failed;
        require!(story, Audits, is_overturned || !has_failed, "{no} failed its audit, and stands");
        let lapses_at = view.receipt.claimed_at.after(terms.audit_wait_ms);
        let has_waited = view.now >= lapses_at.max(view.receipt.window_closes_at);
        let is_given_up = audit.status == AuditStatus::Unaudited;
        require!(story, Audits, has_waited || !is_given_up, "{no}'s audit is given up early");
    }

    /// Holds the seats against the audits, once every answer is settled.
    pub(super) fn check_seats(
        &mut self,
        scenario: &Scenario,
        answers: &[AnswerView],
        accounts: &[AccountView],
    ) {
        let audits = || answers.iter().filter_map(|answer| answer.audit);
        let mut has_kept_a_seat = false;
        for account in accounts {
            let (node, record) = (self.hosts[&account.key], account.record);
            let is_excused = !self.is_within_allowance(scenario, node);
            let is_honest = Node::WATCHERS.contains(&node);
            let story = &mut self.story;
            let is_fair = !is_honest || is_excused || record.seats_lost == 0;
            require!(story, Fairness, is_fair, "{node} has lost a seat within its allowance");
            story.count_many("seats lost", record.seats_lost);
            let is_free = account.seats.iter().all(|seat| seat.audits == 0);
            require!(story, Audits, is_free, "{node} still holds audits: {:?}", account.seats);
            has_kept_a_seat |=
                is_honest && !is_excused && account.seats.iter().any(|seat| seat.is_taken);
            if is_honest {
                self.check_earnings(scenario, answers, account);
            }
        }
        if let Some(Shirk::Lazy) = scenario.auditing.and_then(|auditing| auditing.shirk) {
            let lazy = scenario.identities(Node::MOB).pop().map(|identity| identity.key());
            let passes =
                audits().filter(|it| (it.status, it.auditor) == (AuditStatus::Passed, lazy));
            require!(self.story, Audits, passes.count() == 0, "a guess has passed an answer");
        }
        for audit in audits() {
            self.story.count_many("forced audits", audit.forced_by.is_some().into());
            self.story.count(match audit.status {
                AuditStatus::Passed => "audits passed",
                AuditStatus::Unaudited => "answers unaudited",
                _ => "audits failed",
            });
            let is_given_up = audit.status == AuditStatus::Unaudited;
            require!(
                self.story,
                Audits,
                !(is_given_up && has_kept_a_seat),
                "{audit:?} beside a seat"
            );
        }
    }

    /// An auditor that has played no game and kept its seat has the price of each of its passes. It also
    /// has the reward for each answer that fell in its hands, less the fees of others' games.
    fn check_earnings(
        &mut self,
        scenario: &Scenario,
        answers: &[AnswerView],
        auditor: &AccountView,
    ) {
        let AccountView { key, funds, record, .. } = *auditor;
        if (record.challenges_won, record.challenges_lost, record.seats_lost) != (0, 0, 0) {
            return;
        }
        let (mut least, mut most) = (funds.total_issued, funds.total_issued);
        for answer in answers {
            // A volunteer that is called wins or loses bonds. One that is not gets its own back.
            if answer.games.items.iter().any(|it| {
                it.party == key
                    && (it.moves > 0 || it.verdict.is_some_and(|end| end.winner != it.side))
            }) {
                return;
            }
            let Some(audit) = answer.audit.filter(|it| it.auditor == Some(key)) else { continue };
            let burned = answer.collateral.percent(self.terms_of(scenario, answer).burn_percent);
            let fees: Credits = answer.games.items.iter().map(|game| game.fees).sum();
            let (earned, shared) = match audit.status {
                AuditStatus::Passed => (audit.price, Credits::ZERO),
                _ => (answer.collateral - burned, fees),
            };
            least += earned - shared.min(earned);
            most += earned;
        }
        let is_paid = (least..=most).contains(&(funds.balance + funds.stake + funds.locked));
        require!(
            self.story,
            Conservation,
            is_paid,
            "an auditor is due {least} to {most}: {funds:?}"
        );
    }
}
