//! What is asked of an honest watcher that may be short of time and of stake.

use tollgate_protocol::{AccountView, AnswerNo, Funds, LogTime, PartyKey, Transcript};

use super::watch::Finding;
use super::{History, require};
use crate::scenario::Scenario;
use crate::world::Node;

impl History {
    pub fn handle_finding(&mut self, scenario: &Scenario, watcher: PartyKey, wrong: &Transcript) {
        self.watches.entry(watcher).or_default().findings.entry(wrong.answer).or_insert(Finding {
            deposit: scenario.deposit(wrong.lengths()),
            window_closes_at: wrong.window_closes_at,
            affordable_since: None,
            affordable_ms: 0,
        });
    }

    pub fn forget_findings(&mut self, node: Node) {
        let own = self.watches.iter_mut().filter(|(key, _)| self.hosts[key] == node);
        own.for_each(|(_, watch)| watch.findings.clear());
    }

    /// `account` is a watcher's, as it was at `now`.
    pub fn check_watcher(&mut self, scenario: &Scenario, now: LogTime, account: &AccountView) {
        let node = self.hosts[&account.key];
        let patience_ms = self.patience_ms(scenario, node);
        let watch = self.watches.entry(account.key).or_default();
        let Funds { stake, .. } = account.funds;
        for finding in watch.findings.values_mut() {
            let is_affordable = stake >= finding.deposit && now < finding.window_closes_at;
            let for_ms = extend(&mut finding.affordable_since, is_affordable, now);
            finding.affordable_ms = finding.affordable_ms.max(for_ms);
            self.story.count_many("waits for stake", u64::from(stake < finding.deposit));
        }
        let unbonded_ms = extend(&mut watch.unbonded_since, !account.is_bonded, now);
        require!(
            self.story,
            Vigilance,
            unbonded_ms <= patience_ms
                || account.record.challenges_lost + account.record.seats_lost > 0,
            "{node} has lost no game, and has not been bonded for {unbonded_ms} ms: {:?}",
            account.funds
        );
    }

    pub fn handle_last_lie(&mut self, no: AnswerNo) {
        let open = self.answers.values().filter(|it| it.settled.is_none());
        let mut receipts = open.filter_map(|it| it.receipt.as_ref());
        let has_rival = receipts.any(|(it, _)| it.answer != no && !self.is_right(it));
        self.last_lie = Some((no, has_rival));
    }

    /// Whether `no` is a schemer's last lie, which `watcher` must find. It must have the stake for it too,
    /// unless the game of a cheater's lie may have locked that.
    pub(super) fn has_no_excuse(&self, watcher: Node, no: AnswerNo) -> bool {
        let mut own = self.watches.iter().filter(|(key, _)| self.hosts[key] == watcher);
        let is_found = own.any(|(_, watch)| watch.findings.contains_key(&no));
        self.last_lie.is_some_and(|(last, has_rival)| last == no && !(has_rival && is_found))
    }

    /// Whether `watcher` knew that answer `no` was wrong, and had the time and the stake to say so.
    pub(super) fn could_challenge(&self, scenario: &Scenario, watcher: Node, no: AnswerNo) -> bool {
        let own = self.watches.iter().filter(|(key, _)| self.hosts[key] == watcher);
        let mut findings = own.filter_map(|(_, watch)| watch.findings.get(&no));
        findings.any(|finding| finding.affordable_ms > self.patience_ms(scenario, watcher))
    }

    /// How long a party may take over a transaction that needs no work.
    fn patience_ms(&self, scenario: &Scenario, node: Node) -> u64 {
        scenario.genesis.settings.response_window_ms + self.cut_off_ms[node.index()]
    }
}

/// Follows a condition, and says for how long it has held without a break.
fn extend(since: &mut Option<LogTime>, holds: bool, now: LogTime) -> u64 {
    *since = holds.then(|| since.unwrap_or(now));
    since.map_or(0, |since| now.since(since))
}
