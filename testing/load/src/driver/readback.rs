//! Reading every acknowledged answer back, and holding it against what the driver knows to be true.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::Serialize;
use serde_json::json;
use tokio::time::timeout;
use tollgate_adversary::{Assignment, Lie};
use tollgate_model::Engine;
use tollgate_protocol::{
    AnswerId, AnswerNo, AnswerRef, AnswerView, AuditStatus, Bisection, By, Funds, GameView,
    OutputKey, PartyKey, Root, Status,
};

use super::READS_AT_ONCE;
use super::Run;
use super::backlog::Backlog;
use super::census::Census;
use super::violations::Broken;
use crate::control::{Purchased, Stub};
use crate::plan::{Contest, Member, Ticket, Wish};

/// The judge is given up on if it answers no read for this long.
const TIMEOUT: Duration = Duration::from_secs(30);
const BULK_PATIENCE: Duration = Duration::from_secs(600);

/// What became of the answers that were acknowledged from time 0 on.
#[derive(Clone, Copy, Debug, Default)]
pub struct Findings {
    pub overturned: u64,
    pub finals: u64,
    pub games: u64,
    /// All the claims that the judge holds, the backlog's too.
    pub claimed: u64,
    pub audits: Audits,
    pub gains: Gains,
}

/// The answers that were drawn for an audit.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Audits {
    pub drawn: u64,
    pub passed: u64,
    pub wrong: u64,
    pub overturned: u64,
}

/// What the ledger holds for each side at the end, less what that side was issued.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Gains {
    pub watchers: i64,
    /// The servers of storms that have wrong answers.
    pub cheaters: i64,
}

/// What the plan says of one answer.
#[derive(Clone, Copy, Default)]
struct Truth {
    is_wrong: bool,
    /// A watcher that is promised to win was to challenge it.
    is_watched: bool,
}

/// A violation, and what to say of the answer that shows it.
type Flaw = (Broken, &'static str);

struct Examiner<'a> {
    run: &'a Run,
    /// The watchers and servers that are away for no longer than they are promised to survive.
    protected: BTreeSet<PartyKey>,
    watchers: BTreeSet<PartyKey>,
    /// Some watcher is hit by no fault, and so must defend every right answer whose server is away.
    has_steady_watcher: bool,
    truths: BTreeMap<AnswerId, Truth>,
    /// The `output` lies that their users accepted, with the root of the tokens that they got.
    misdeliveries: BTreeMap<AnswerId, (Ticket, Root)>,
}

impl Run {
    pub(super) async fn read_back(self: &Arc<Self>, backlog: &Backlog) -> Findings {
        let (mut examiner, mut findings) = (Examiner::new(self), Findings::default());
        let bought =
            Vec::from_iter(self.tally.lock().stubs.iter().map(|(id, stub)| (*id, *stub, true)));
        let made_up = backlog.sample.iter().map(|&(id, stub)| (id, stub, false));
        let read = |(id, stub, is_bought)| {
            let client = self.client.clone();
            tokio::spawn(async move {
                (id, stub, is_bought, client.answer_in_full(AnswerRef::Id(id)).await)
            })
        };
        let mut reads = stream::iter(bought.into_iter().chain(made_up))
            .map(read)
            .buffer_unordered(READS_AT_ONCE);
        while let Some(read) = timeout(TIMEOUT, reads.next()).await.transpose() {
            let Ok(Ok((id, stub, is_bought, view))) = read else {
                self.violate(Broken::Run, "the judge stopped answering");
                return findings;
            };
            if let Some(view) = &view {
                examiner.forgive_if_undelivered(id, view);
            }
            for (kind, what) in examiner.check(id, stub, view.as_ref()) {
                self.violate(kind, format!("answer {id} {what}"));
            }
            if let Some(view) = view.filter(|_| is_bought) {
                findings.overturned += u64::from(matches!(view.status, Status::Overturned(_)));
                findings.finals += u64::from(view.status == Status::Final);
                findings.games += view.games.items.len() as u64;
                if let Some(audit) = view.audit.filter(|it| it.status != AuditStatus::Undrawn) {
                    let audits = &mut findings.audits;
                    audits.drawn += 1;
                    audits.passed += u64::from(audit.status == AuditStatus::Passed);
                    audits.wrong += u64::from(examiner.truth(id).is_wrong);
                    audits.overturned += u64::from(matches!(view.status, Status::Overturned(_)));
                }
            }
        }
        // The history accounts for all but the sample by their prices, so it must not see them read.
        let untapped = self.reader();
        let census = Census::take(&backlog.answers, |query| untapped.query(query));
        let ledger = async {
            self.read_unacknowledged().await;
            self.record_ledger(backlog).await;
            eprintln!("reading back their tokens");
            self.read_tokens_back().await;
            untapped.overview().await.counts.claimed
        };
        let rest = async { tokio::join!(census, ledger, self.read_gains()) };
        match timeout(BULK_PATIENCE, rest).await {
            Ok((census, claimed, gains)) => {
                findings.claimed = claimed;
                self.record_census(census);
                findings.gains = gains;
            }
            Err(_) => {
                let read = self.tally.lock().read_back;
                let what = format!(
                    "the ledger and the tokens were not read back in {BULK_PATIENCE:?}, \
                     but only the tokens of {read} answers"
                );
                self.violate(Broken::Run, what);
            }
        }
        findings
    }

    /// A claim can take effect though its receipt reaches nobody, as when a run ends during an
    /// election. Its user has paid for it, so the history must have it.
    async fn read_unacknowledged(&self) {
        let known = BTreeSet::from_iter(self.tally.lock().stubs.values().map(|stub| stub.answer));
        let numbers = self.plan.workload.backlog..self.client.overview().await.counts.claimed;
        let unknown = numbers.map(AnswerNo).filter(|answer| !known.contains(answer));
        let read = async |answer| drop(self.client.answer_in_full(AnswerRef::No(answer)).await);
        stream::iter(unknown).for_each_concurrent(READS_AT_ONCE, read).await;
    }

    /// It also finds the seats that watchers should not have lost.
    async fn read_gains(&self) -> Gains {
        let (plan, mut gains) = (&self.plan, Gains::default());
        for member in plan.bonded() {
            let side = match member {
                Member::Watcher(_) => &mut gains.watchers,
                Member::Server(it) if plan.storm_of(it).is_some_and(|it| plan.has_lies(it)) => {
                    &mut gains.cheaters
                }
                _ => continue,
            };
            let key = self.cast.identity(member).key();
            let Some(account) = self.client.account(key).await else { continue };
            let Funds { balance, escrowed, stake, locked, total_issued, .. } = account.funds;
            *side += (balance + escrowed + stake + locked).0.wrapping_sub(total_issued.0) as i64;
            if account.record.seats_lost > 0 && !plan.is_away_too_long(member) {
                self.violate(Broken::HonestForfeit, format!("watcher {key} lost its seat"));
            }
        }
        gains
    }

    fn record_census(&self, Census { pruned, lost }: Census) {
        if pruned > 0 {
            eprintln!("backlog: {pruned} answers have outlasted their tokens");
        }
        if lost > 0 {
            let what = format!("{lost} answers of the backlog are gone");
            self.violate(Broken::Rollback, what);
        }
    }
}

impl<'a> Examiner<'a> {
    fn new(run: &'a Run) -> Self {
        let (plan, tally) = (&run.plan, run.tally.lock());
        let key = |member| run.cast.identity(member).key();
        // A purchase that has not ended has told the driver nothing, so the ids are the planned ones.
        let truth = |contest: Contest| {
            let wish = plan.wish(contest.ticket, run.manifest.vocabulary);
            let id = run.cast.id(run.cluster.genesis.cluster, run.manifest.root(), &wish);
            let is_watched =
                contest.watchers.iter().any(|&it| !plan.is_away_too_long(Member::Watcher(it)));
            (id, Truth { is_wrong: contest.cheat.is_some(), is_watched })
        };
        let misdelivery = |purchase: &Purchased| {
            let (lie, _) = tally.fights.get(&purchase.ticket)?.contest.cheat?;
            let delivered = purchase.delivered_root.filter(|_| lie == Lie::Output)?;
            Some((purchase.id, (purchase.ticket, delivered.into())))
        };
        Self {
            run,
            protected: plan
                .bonded()
                .filter(|member| !plan.is_away_too_long(*member))
                .map(key)
                .collect(),
            watchers: (0..plan.workload.watchers).map(Member::Watcher).map(key).collect(),
            has_steady_watcher: (0..plan.workload.watchers)
                .any(|watcher| plan.faults_on(Member::Watcher(watcher)).is_empty()),
            truths: plan.contests().map(truth).collect(),
            misdeliveries: tally.purchases.values().filter_map(misdelivery).collect(),
        }
    }

    /// An `output` lie may claim the right tokens and stream others. If that stream never arrived,
    /// its user took the right tokens from the judge, and the answer is right after all.
    fn forgive_if_undelivered(&mut self, id: AnswerId, view: &AnswerView) {
        let Some(&(ticket, delivered)) = self.misdeliveries.get(&id) else { return };
        if matches!(view.status, Status::Overturned(_)) {
            return;
        }
        let wish @ Wish { task, prompt, .. } =
            &self.run.plan.wish(ticket, self.run.manifest.vocabulary);
        let engine = &Engine::single_threaded(self.run.model.clone());
        let key = OutputKey::of(self.run.cast.salt(self.run.cluster.genesis.cluster, wish));
        let root = key.root(&Assignment { engine, task, prompt }.truth().output);
        let line = json!({ "kind": "truth", "id": id, "output_root": root.to_string() });
        self.run.recorder.record(|| line);
        if delivered == root && view.receipt.output_root == root {
            self.truths.remove(&id);
        }
    }

    /// All that is wrong with an answer that should be as `stub` has it.
    fn check(&self, id: AnswerId, stub: Stub, view: Option<&AnswerView>) -> Vec<Flaw> {
        let Some(view) = view.filter(|view| Stub::of(&view.receipt) == stub) else {
            return vec![(Broken::Rollback, "is not as its receipt has it")];
        };
        let bisection =
            Bisection::new(&self.run.manifest.graph, self.run.cluster.genesis.settings.arity);
        let mut flaws = Vec::from_iter(self.check_status(id, view));
        for game in &view.games.items {
            // Each round is one move, and the pick of the last step is another.
            if game.moves > bisection.round_bound(view.lengths) + 1 {
                flaws.push((Broken::Rounds, "has a game that went on past the bound"));
            }
            flaws.extend(self.check_verdict(view, game));
        }
        flaws
    }

    fn truth(&self, id: AnswerId) -> Truth {
        self.truths.get(&id).copied().unwrap_or_default()
    }

    fn check_status(&self, id: AnswerId, view: &AnswerView) -> Option<Flaw> {
        let Truth { is_wrong, is_watched } = self.truth(id);
        let audit = view.audit.map(|audit| audit.status);
        let is_watched = is_watched || (is_wrong && audit.is_some());
        Some(match view.status {
            // The claim can be right, and so pass, while its user was sent other tokens.
            Status::Overturned(By::Contradiction) if is_wrong => return None,
            _ if is_wrong && audit == Some(AuditStatus::Passed) => {
                (Broken::WrongVerdict, "is wrong, and passed its audit")
            }
            Status::Final if audit.is_some_and(AuditStatus::is_open) => {
                (Broken::Status, "is final, and its audit is open")
            }
            Status::Overturned(_) if is_wrong => return None,
            Status::Overturned(By::Timeout) if !self.protected.contains(&view.server) => {
                let flaw = (Broken::WrongVerdict, "is right, and fell while a watcher was up");
                return self.has_steady_watcher.then_some(flaw);
            }
            Status::Overturned(By::Timeout) => (Broken::HonestForfeit, "is right, and timed out"),
            Status::Overturned(_) => (Broken::WrongVerdict, "is right, and was overturned"),
            Status::Final if is_watched => (Broken::WrongVerdict, "is wrong, and became final"),
            Status::Final if view.now < view.receipt.window_closes_at => {
                (Broken::Status, "is final, and its window is open")
            }
            Status::Pending if is_watched => (Broken::Unfinished, "is wrong, and still pending"),
            Status::Pending if self.run.plan.workload.outlasts_windows() => {
                (Broken::Unfinished, "is still pending")
            }
            Status::Final | Status::Pending => return None,
        })
    }

    fn check_verdict(&self, view: &AnswerView, game: &GameView) -> Option<Flaw> {
        // The only game that is listed under the server's key is its standby's.
        let is_honest = self.watchers.contains(&game.party) || game.party == view.server;
        let Some(verdict) = game.verdict else {
            return match view.status {
                Status::Overturned(_) if game.is_excused => None,
                Status::Pending => Some((Broken::Unfinished, "has an open game")),
                _ => Some((Broken::Status, "is settled, and has an open game")),
            };
        };
        match verdict.by {
            _ if !is_honest || verdict.winner == game.side => None,
            By::Timeout => {
                let is_protected = self.protected.contains(&game.party);
                is_protected.then_some((Broken::HonestForfeit, "had an honest party time out"))
            }
            _ => Some((Broken::WrongVerdict, "had an honest party lose")),
        }
    }
}
