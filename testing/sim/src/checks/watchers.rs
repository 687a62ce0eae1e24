//! What is asked of an honest watcher that may be short of time and of stake.

use tollgate_protocol::{AccountView, AnswerNo, Funds, LogTime, PartyKey, Transcript};

use super::watch::{Finding, Shortage};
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
            shortage: Shortage::None,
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
        let Funds { stake, locked, .. } = account.funds;
        let in_games = locked - account.seats.iter().map(|seat| seat.bond).sum();
        for finding in watch.findings.values_mut() {
            let is_affordable = stake >= finding.deposit && now < finding.window_closes_at;
            let for_ms = extend(&mut finding.affordable_since, is_affordable, now);
            finding.affordable_ms = finding.affordable_ms.max(for_ms);
            if stake < finding.deposit && now < finding.window_closes_at {
                // Its games have advanced fees too, which come to no more than their bonds.
                let is_locked =
                    stake + in_games.times(2) >= finding.deposit && !account.obligations.is_empty();
                let shortage = if is_locked { Shortage::LockedInGames } else { Shortage::Drained };
                finding.shortage = finding.shortage.max(shortage);
            }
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

    /// Whether `no` is a schemer's last lie, which `watcher` must find. It must have the stake for it too,
    /// unless it was seen to be short, and only by what games of its own had taken.
    pub(super) fn has_no_excuse(&self, watcher: Node, no: AnswerNo) -> bool {
        let own = self.watches.iter().filter(|(key, _)| self.hosts[key] == watcher);
        let mut findings = own.filter_map(|(_, watch)| watch.findings.get(&no));
        self.last_lie == Some(no) && !findings.any(|it| it.shortage == Shortage::LockedInGames)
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
