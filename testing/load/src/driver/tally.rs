//! What the shares have told the driver.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tollgate_protocol::{AnswerId, AnswerNo, AuditStatus};

use super::figures::{Spread, Wait};
use super::monitor::Usage;
use super::storm_log::StormLog;
use super::tokens::Unread;
use super::transfer::Transfers;
use super::violations::{Broken, Violations};
use crate::clock::Moment;
use crate::control::{Ending, Filed, Note, Purchased, Spent, Stub};
use crate::plan::{Contest, Plan, Share, Split, Ticket};

#[derive(Default)]
pub struct Tally {
    pub transfers: Transfers,
    pub shares: BTreeSet<Share>,
    pub ready: BTreeSet<Share>,
    pub lives: Vec<Life>,
    pub done_buying: u32,
    /// How many of the surge's claims have been handed to their clients.
    pub surged: u64,
    /// Each of those that has a receipt, by its number: from falling due until then.
    pub surge_receipts: BTreeMap<u64, Wait>,
    pub timeline: Vec<Beat>,
    latest_receipts_ms: Vec<f64>,
    pub purchases: BTreeMap<Ticket, Purchased>,
    /// The purchases that have gone on for long, each with the reason for its latest retry.
    pub overdue: BTreeMap<Ticket, Option<String>>,
    pub filings: BTreeMap<AnswerId, Filed>,
    /// Every receipt that a user or a server has got, in the order heard.
    pub acknowledged: Vec<AnswerId>,
    pub stubs: BTreeMap<AnswerId, Stub>,
    pub unread: Unread,
    /// How many answers' tokens have been read back.
    pub read_back: u64,
    pub fights: BTreeMap<Ticket, Fight>,
    pub unsettled: BTreeSet<Ticket>,
    /// The contested answer whose games ended last.
    pub last_settled: Option<AnswerId>,
    /// When servers that held back first moved.
    pub released: Option<Moment>,
    /// What the run waits for, once its purchases, storms and faults are over.
    pub last_wait: Option<String>,
    pub violations: Violations,
}

/// How a run stood at one moment.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Beat {
    pub at_s: f64,
    pub log_time_s: f64,
    pub surged: u64,
    pub acknowledged: usize,
    pub unsettled: usize,
    pub cut_off: usize,
    /// Of the claims that servers have had acknowledged since the last beat.
    pub receipt_ms: Spread,
    #[serde(flatten)]
    pub usage: Usage,
}

/// A share's process, from its start to its end.
pub struct Life {
    pub share: Share,
    pub spent: Spent,
    pub is_over: bool,
    /// When its last note came.
    pub heard: Moment,
    /// Each time that it had no replica to turn to.
    pub cutoffs: Vec<Wait>,
    pub storm_log: StormLog,
}

/// How one of a storm's answers has fared.
pub struct Fight {
    pub contest: Contest,
    /// When a watcher first learned that it was settled, and whether it was overturned.
    pub verdict: Option<(Moment, bool)>,
    /// When its user learned that a challenger had refunded it.
    pub refunded: Option<Moment>,
    /// When the false challengers learned that their games were over.
    pub cleared: Option<Moment>,
    /// When the driver heard that it is drawn for an audit, if it is wrong.
    pub drawn: Option<Moment>,
    /// And that the audit is over.
    pub audited: Option<(Moment, AuditStatus)>,
}

impl Tally {
    pub fn new(plan: &Plan, split: Split) -> Self {
        let fight = |contest: Contest| {
            let (verdict, refunded, cleared, drawn, audited) = Default::default();
            (contest.ticket, Fight { contest, verdict, refunded, cleared, drawn, audited })
        };
        let fights: BTreeMap<_, _> = plan.contests().map(fight).collect();
        let (shares, unsettled) =
            (plan.shares(split).into_keys().collect(), fights.keys().copied().collect());
        Self { shares, fights, unsettled, ..Self::default() }
    }

    pub fn begin_life(&mut self, share: Share, now: Moment) -> usize {
        self.lives.push(Life {
            share,
            spent: Spent::default(),
            is_over: false,
            heard: now,
            cutoffs: vec![],
            storm_log: StormLog::default(),
        });
        self.lives.len() - 1
    }

    pub fn end_life(&mut self, life: usize) {
        self.lives[life].is_over = true;
    }

    pub fn handle_note(&mut self, life: usize, note: Note, now: Moment) {
        let Life { heard, storm_log, spent, .. } = &mut self.lives[life];
        *heard = now;
        storm_log.handle_note(&note, spent);
        match note {
            Note::WhatTime | Note::Hello { .. } | Note::Found { .. } | Note::Exchanged(_) => {}
            Note::Ready => _ = self.ready.insert(self.lives[life].share),
            Note::CutOff(from) => self.lives[life].cutoffs.push(Wait { from, until: None }),
            Note::Back(at) => {
                self.lives[life].cutoffs.last_mut().into_iter().for_each(|it| it.until = Some(at))
            }
            Note::Goodbye => self.end_life(life),
            Note::Spent(spent) => self.lives[life].spent = spent,
            Note::Released(at) => _ = self.released.get_or_insert(at),
            Note::DoneBuying => self.done_buying += 1,
            Note::Violation(what) => self.violations.add(Broken::Party, what),
            Note::Filed(filed) => {
                filed.stub.into_iter().for_each(|stub| self.acknowledge(filed.id, stub));
                let waited_ms = filed.answered.since(filed.ready).as_secs_f64() * 1e3;
                self.latest_receipts_ms.extend(filed.stub.map(|_| waited_ms));
                // A claim may be filed again, after a restart or by another server.
                let first = self.filings.entry(filed.id).or_insert(filed);
                if first.stub.is_none() {
                    *first = Filed { ready: first.ready.min(filed.ready), ..filed };
                }
            }
            Note::Overdue { ticket, why } => _ = self.overdue.insert(ticket, why),
            Note::Purchased(purchase) => {
                self.overdue.remove(&purchase.ticket);
                if let Ending::Bought(stub) = purchase.ending {
                    self.acknowledge(purchase.id, stub);
                    self.unread.insert(stub.answer, (purchase.ticket, stub));
                }
                let ticket = purchase.ticket;
                self.purchases.insert(ticket, purchase);
                self.update(ticket, |_| {});
            }
            Note::Verdict { ticket, at, is_overturned } => self.update(ticket, |fight| {
                let heard = (at, is_overturned);
                fight.verdict = Some(fight.verdict.map_or(heard, |earlier| earlier.min(heard)));
            }),
            Note::Refunded { ticket, at } => self.update(ticket, |fight| fight.refunded = Some(at)),
            Note::Cleared { ticket, at } => {
                self.update(ticket, |fight| _ = fight.cleared.get_or_insert(at))
            }
        }
    }

    pub fn handle_audit(&mut self, ticket: Ticket, status: AuditStatus, now: Moment) {
        self.unsettled.insert(ticket);
        self.update(ticket, |fight| {
            fight.drawn.get_or_insert(now);
            fight.audited = fight.audited.or((!status.is_open()).then_some((now, status)));
        });
    }

    pub fn acknowledge(&mut self, id: AnswerId, stub: Stub) {
        match self.stubs.insert(id, stub) {
            None => self.acknowledged.push(id),
            Some(earlier) if earlier != stub => {
                self.violations.add(Broken::Rollback, format!("answer {id} has had two receipts"));
            }
            Some(_) => {}
        }
    }

    fn update(&mut self, ticket: Ticket, change: impl FnOnce(&mut Fight)) {
        let Some(fight) = self.fights.get_mut(&ticket) else { return };
        change(fight);
        if self.settled_at(ticket).is_some() && self.unsettled.remove(&ticket) {
            self.last_settled = Some(self.purchases[&ticket].id);
        }
    }

    /// When all the games on one of a storm's answers were known to have ended.
    pub fn settled_at(&self, ticket: Ticket) -> Option<Moment> {
        let (Fight { contest, verdict, cleared, drawn, audited, .. }, purchase) =
            (&self.fights[&ticket], self.purchases.get(&ticket)?);
        let games_ended = match purchase.ending {
            Ending::Bought(_) if !contest.watchers.is_empty() => verdict.map(|(at, _)| at)?,
            Ending::Bought(_) if !contest.false_plays.is_empty() => (*cleared)?,
            _ => purchase.ended,
        };
        let audit_ended = if drawn.is_some() { audited.map(|(at, _)| at)? } else { games_ended };
        Some(games_ended.max(audit_ended).max(purchase.ended))
    }

    pub fn storms_are_settled(&self) -> bool {
        self.unsettled.is_empty()
    }

    pub fn last_answer(&self) -> Option<AnswerNo> {
        self.stubs.values().map(|stub| stub.answer).max()
    }

    /// What each share spent, over all its restarts.
    pub fn spending(&self) -> BTreeMap<Share, Spent> {
        let mut shares = BTreeMap::<_, Spent>::new();
        for life in &self.lives {
            let (total, spent) = (shares.entry(life.share).or_default(), life.spent);
            total.cpu_s += spent.cpu_s;
            total.replays += spent.replays;
            total.replayed_positions += spent.replayed_positions;
            total.received_bytes += spent.received_bytes;
            total.batches += spent.batches;
            total.resent_batches += spent.resent_batches;
            total.busy_claims += spent.busy_claims;
            total.busy_challenges += spent.busy_challenges;
            total.busy_moves += spent.busy_moves;
        }
        shares
    }

    /// Adds a beat to the timeline, and puts it into words.
    pub fn beat(&mut self, at_s: f64, log_time_s: f64, usage: Usage) -> String {
        let (acknowledged, unsettled) = (self.acknowledged.len(), self.unsettled.len());
        let (surged, all) = (self.surged, self.fights.len());
        let is_cut_off = |life: &&Life| life.cutoffs.last().is_some_and(|it| it.until.is_none());
        let cut_off = self.lives.iter().filter(|life| !life.is_over).filter(is_cut_off).count();
        self.timeline.push(Beat {
            at_s,
            log_time_s,
            surged,
            acknowledged,
            unsettled,
            cut_off,
            receipt_ms: Spread::of(self.latest_receipts_ms.drain(..)),
            usage,
        });
        let away = if cut_off > 0 { format!(", {cut_off} cut off") } else { String::new() };
        format!(
            "{at_s:>5.0} s  {acknowledged} receipts, {} of {all} contested answers settled, \
             log time {log_time_s:.1} s, {usage}{away}",
            all - unsettled
        )
    }
}
