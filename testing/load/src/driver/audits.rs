//! Setting the judge's audits up, and following those of the storms' wrong answers.
//!
//! The plan cannot say which answers are drawn. So a wrong answer becomes one that must fall when the
//! driver hears of its draw.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::{ready, try_join_all};
use futures::{StreamExt, stream};
use serde_json::json;
use tokio::time::sleep;
use tollgate_adversary::Accomplice;
use tollgate_client::{News, Party};
use tollgate_protocol::{
    AnswerId, AnswerNo, AnswerRef, AuditStatus, AuditView, Economics, Event, MOST_SEATS, Topics,
};

use super::READS_AT_ONCE;
use super::{POLL, Run};
use crate::plan::{Member, Ticket};

impl Run {
    fn has_audits(&self) -> bool {
        self.plan.workload.audit_share_ppm() > 0
    }

    fn watchers(&self) -> impl Iterator<Item = Member> + use<> {
        (0..self.plan.workload.watchers).map(Member::Watcher)
    }

    fn seat_holders(&self) -> Vec<Member> {
        let false_seats =
            self.plan.accomplices().filter(|(_, it)| matches!(it, Accomplice::Seat(_)));
        self.watchers().chain(false_seats.map(|(member, _)| member)).collect()
    }

    /// Gives every watcher a seat, and has the workload's share drawn from now on.
    pub(super) async fn start_audits(&self, operator: &Party) -> Result<()> {
        if !self.has_audits() {
            return Ok(());
        }
        let audit_share_ppm = self.plan.workload.audit_share_ppm();
        let amend = |terms| Economics { audit_share_ppm, seat_ration: MOST_SEATS, ..terms };
        operator.amend(amend).await.context("cannot set the audit share")?;
        let sit = async |watcher| {
            let watcher = operator.client().party(self.cast.identity(watcher));
            watcher.seat(self.manifest.root(), true).await
        };
        try_join_all(self.seat_holders().into_iter().map(sit))
            .await
            .context("cannot seat the watchers")?;
        let now = operator.client().overview().await.now;
        for key in self.seat_holders().into_iter().map(|watcher| self.cast.identity(watcher).key())
        {
            self.recorder.record(move || json!({ "kind": "seat", "key": key, "taken_by_ms": now }));
        }
        Ok(())
    }

    pub(super) async fn follow_audits(self: Arc<Self>) {
        if !self.has_audits() {
            return;
        }
        let wrong = self.wrong_answers();
        let mut feed = self.client.feed(Topics { audits: true, ..Topics::default() });
        loop {
            let News::Events { events, .. } = feed.next().await else {
                self.read_audits(&wrong).await;
                continue;
            };
            for event in events {
                if let Event::Audit { id, audit, .. } = event
                    && let Some(&ticket) = wrong.get(&id)
                {
                    self.tally.lock().handle_audit(ticket, audit.status, self.clock.now());
                }
            }
        }
    }

    /// Returns once the driver knows of every draw among the wrong answers that have been bought.
    pub(super) async fn until_lies_are_drawn(&self) {
        if self.has_audits() {
            self.read_audits(&self.wrong_answers()).await;
        }
    }

    /// Returns once every answer has had its draw, and no seat holds an audit.
    pub(super) async fn until_audits_end(&self) {
        let last = self.tally.lock().last_answer();
        // Shipped watchers take seats by themselves, and a challenger's timeout then forces an audit.
        let Some(last) = last.filter(|_| self.has_audits() || self.split.shipped) else { return };
        self.drawn_audit(last).await;
        // An audit that moves from one seat to another could be missed, if it moved during the reads.
        loop {
            let before = self.client.overview().await.counts;
            if !self.is_any_audit_open().await && self.client.overview().await.counts == before {
                return;
            }
            sleep(POLL).await;
        }
    }

    async fn is_any_audit_open(&self) -> bool {
        let staffing = self.client.staffing().await;
        let own = staffing.iter().find(|it| it.model == self.manifest.root());
        let holds_any = |watcher| async move {
            let account = self.client.account(self.cast.identity(watcher).key()).await;
            account.is_some_and(|account| account.seats.iter().any(|seat| seat.audits > 0))
        };
        own.is_some_and(|it| it.waiting > 0 && it.seats > 0)
            || stream::iter(self.watchers())
                .map(holds_any)
                .buffer_unordered(READS_AT_ONCE)
                .any(ready)
                .await
    }

    fn wrong_answers(&self) -> BTreeMap<AnswerId, Ticket> {
        let id = |ticket| {
            let wish = self.plan.wish(ticket, self.manifest.vocabulary);
            self.cast.id(self.cluster.genesis.cluster, self.manifest.root(), &wish)
        };
        let wrong = self.plan.contests().filter(|contest| contest.cheat.is_some());
        wrong.map(|contest| (id(contest.ticket), contest.ticket)).collect()
    }

    /// Asks the judge what the feed may have skipped, or has yet to bring.
    async fn read_audits(&self, wrong: &BTreeMap<AnswerId, Ticket>) {
        let read = async |(id, &ticket): (&AnswerId, _)| {
            let answer = self.tally.lock().stubs.get(id).map(|stub| stub.answer);
            if let Some(answer) = answer
                && let Some(audit) = self.drawn_audit(answer).await
            {
                self.tally.lock().handle_audit(ticket, audit.status, self.clock.now());
            }
        };
        stream::iter(wrong).for_each_concurrent(READS_AT_ONCE, read).await;
    }

    /// Waits for the answer's draw, and gives its audit if it has one.
    async fn drawn_audit(&self, answer: AnswerNo) -> Option<AuditView> {
        loop {
            let audit = self.client.answer(AnswerRef::No(answer)).await?.audit?;
            if audit.status != AuditStatus::Undrawn {
                return Some(audit);
            }
            sleep(POLL).await;
        }
    }
}
