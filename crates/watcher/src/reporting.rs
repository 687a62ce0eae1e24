//! The task that finds out how far a watcher has got in log time, and sends the [reports](crate::reports).

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::Notify;
use tollgate_client::{Client, Party};
use tollgate_player_runtime::{Challenger, PlayerRuntime};
use tollgate_protocol::{AnswerNo, AnswerRef, LogTime, Reach, ReportView, Root, Transaction};

use crate::reports::ReportPlanner;

/// What the checks and the reports tell each other.
#[derive(Default)]
pub(crate) struct Marks {
    first_unchecked: AtomicU64,
    passed_before: AtomicU64,
    first_open: AtomicU64,
    seats_frontier: AtomicU64,
    seatings: Notify,
}

impl Marks {
    /// Every earlier answer has been replayed, passed over, or left to an audit.
    pub fn set_first_unchecked(&self, answer: AnswerNo) {
        self.first_unchecked.store(answer.0, SeqCst);
    }

    /// Answers that were claimed from this time on may be challenged even after their windows.
    pub fn passed_before(&self) -> LogTime {
        LogTime(self.passed_before.load(SeqCst))
    }

    /// The judge's first open answer, when it was last asked.
    pub fn first_open(&self) -> AnswerNo {
        AnswerNo(self.first_open.load(SeqCst))
    }

    pub fn set_first_open(&self, answer: AnswerNo) {
        self.first_open.store(answer.0, SeqCst);
    }

    /// The model's frontier, when a seat was last told it.
    pub fn seats_frontier(&self) -> LogTime {
        LogTime(self.seats_frontier.load(SeqCst))
    }

    /// Returns once a party that had no seat has taken one.
    pub async fn newly_seated(&self) {
        self.seatings.notified().await;
    }

    pub fn set_passed_before(&self, time: LogTime) {
        self.passed_before.store(time.0, SeqCst);
    }
}

/// Reports for each of `parties` whenever it has a seat. It returns only if there are no parties.
pub(crate) async fn run(
    client: &Client,
    player_runtime: &PlayerRuntime<Challenger>,
    parties: &[Party],
    marks: &Marks,
) {
    let model = player_runtime.setup().manifest.root();
    let new_planner = |_| ReportPlanner::new(client.genesis().settings);
    let mut planners = Vec::from_iter(parties.iter().map(new_planner));
    let mut seats_held = parties.len();
    while !parties.is_empty() {
        let ((now, checked_before), seats) = tokio::join!(
            position(client, player_runtime, marks),
            join_all(parties.iter().map(|party| seat_of(party, model))),
        );
        let answered_before = player_runtime.answered_calls_before().await.min(now);
        let held_before = std::mem::replace(&mut seats_held, seats.iter().flatten().count());
        // With a new seat, the checks are about to go back.
        let checked_before = if seats_held > held_before { LogTime(0) } else { checked_before };
        for seat in seats.iter().flatten() {
            marks.seats_frontier.fetch_max(seat.frontier.0, SeqCst);
        }
        let mut plans = vec![];
        let mut reports = vec![];
        for ((party, planner), seat) in parties.iter().zip(&mut planners).zip(seats) {
            let plan = planner.plan(now, Reach { checked_before, answered_before }, seat);
            if let Some(reach) = plan.report {
                reports.push(party.transact(Transaction::Report { model, reach }));
            }
            plans.push(plan);
        }
        marks.set_passed_before(plans.iter().map(|it| it.passed_before).fold(now, Ord::min));
        if seats_held > held_before {
            marks.seatings.notify_one();
        }
        // A refusal means that the seat is gone, or has said as much before. The next plan will know.
        join_all(reports).await;
        let wait_ms = plans.iter().map(|it| it.wait_ms).min().unwrap_or_default();
        let wait_ms = now.after(wait_ms).since(client.now().max(now));
        tokio::time::sleep(Duration::from_millis(wait_ms)).await;
    }
}

async fn seat_of(party: &Party, model: Root) -> Option<ReportView> {
    let account = party.client().account(party.key()).await?;
    account.seats.iter().find(|seat| seat.model == model)?.reports
}

/// The log time, and the time before which every claim has been dealt with.
async fn position(
    client: &Client,
    player_runtime: &PlayerRuntime<Challenger>,
    marks: &Marks,
) -> (LogTime, LogTime) {
    let overview = client.overview().await;
    marks.set_first_open(overview.first_open);
    // In this order, since a lie goes from the checks to the player runtime.
    let unchecked = AnswerNo(marks.first_unchecked.load(SeqCst)).max(overview.first_open);
    let unchallenged = player_runtime.first_unchallenged(overview.first_open).await;
    let first = unchallenged.map_or(unchecked, |it| it.min(unchecked));
    if first.0 >= overview.counts.claimed {
        return (overview.now, overview.now);
    }
    let view = client.answer(AnswerRef::No(first)).await;
    (overview.now, view.map_or(LogTime(0), |it| it.receipt.claimed_at))
}
