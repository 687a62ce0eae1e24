//! Challenging on schedule, and telling the driver when each answer's games have ended.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tollgate_player_runtime::{Challenger, Notice, PlayerRuntime, Setup};
use tollgate_protocol::{AnswerId, AnswerNo, AnswerRef, ClaimNote, PartyKey, Side, Status};

use super::Stage;
use crate::control::Note;
use crate::plan::{Contest, Ticket};

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
const STILL_SWEEPS: u32 = 10;
const SWEPT_AT_ONCE: usize = 32;

/// The answers that a share is to challenge, and how their games stand.
pub struct Targets {
    pub stage: Arc<Stage>,
    is_honest: bool,
    pub contests: BTreeMap<AnswerId, Contest>,
    /// Every wrong answer, for any of which an honest share may be drawn.
    wrong: BTreeMap<AnswerId, Ticket>,
    open: Mutex<Open>,
}

struct Open {
    ids: BTreeMap<AnswerNo, AnswerId>,
    /// The answers whose end has yet to be reported, each with the challengers who have lost.
    dismissed: BTreeMap<AnswerId, BTreeSet<PartyKey>>,
}

impl Targets {
    pub fn new(
        stage: &Arc<Stage>,
        is_honest: bool,
        contests: BTreeMap<AnswerId, Contest>,
    ) -> Arc<Self> {
        let dismissed = contests.keys().map(|id| (*id, BTreeSet::new())).collect();
        let open = Mutex::new(Open { ids: BTreeMap::new(), dismissed });
        let wrong = stage.contests(|contest| is_honest && contest.cheat.is_some());
        let wrong = wrong.into_iter().map(|(id, contest)| (id, contest.ticket)).collect();
        Arc::new(Self { stage: stage.clone(), is_honest, contests, wrong, open })
    }

    pub fn prosecute(self: &Arc<Self>, setup: Setup) -> PlayerRuntime<Challenger> {
        let player_runtime = PlayerRuntime::prosecute(
            &self.stage.client,
            self.stage.parties(),
            self.overhear(setup),
        );
        tokio::spawn(self.clone().sweep(player_runtime.clone()));
        player_runtime
    }

    /// `setup`, whose notices come here too.
    pub fn overhear(self: &Arc<Self>, setup: Setup) -> Setup {
        let (targets, others) = (self.clone(), setup.notify.clone());
        let notify = move |notice: Notice| {
            targets.handle_notice(notice.clone());
            others(notice);
        };
        Setup { notify: Arc::new(notify), ..setup }
    }

    /// Whether the share has a part in a contest over this answer.
    pub fn meet(&self, note: &ClaimNote) -> bool {
        let mut least = AnswerId([0; 32]);
        least.0[..8].copy_from_slice(&note.id.0.to_be_bytes());
        let next = self.contests.range(least..).next().map(|(&id, _)| id);
        let Some(id) = next.filter(|&id| note.id == id.into()) else { return false };
        self.open.lock().ids.insert(note.answer, id);
        true
    }

    /// Whether a watcher's replay is right to have found this answer wrong. If not, the driver is told.
    pub fn confirm_wrong(&self, id: AnswerId) -> bool {
        let ticket = self.wrong.get(&id);
        self.stage.recorder.note(match ticket {
            Some(&ticket) => Note::Found { ticket, at: self.stage.clock.now() },
            None => Note::Violation(format!("a watcher's replay differs from right answer {id}")),
        });
        ticket.is_some()
    }

    fn due(&self, id: AnswerId) -> Duration {
        // An audit is due at once.
        let Some(contest) = self.contests.get(&id) else { return Duration::ZERO };
        if self.is_honest { contest.honest_challenges_at } else { contest.false_challenges_at }
    }

    /// Waits until its challenges of this answer fall due.
    pub async fn until_due(&self, id: AnswerId) {
        let due = self.stage.moment(self.due(id)).await;
        self.stage.clock.sleep_until(due).await;
    }

    fn handle_notice(&self, notice: Notice) {
        let id = |answer| self.open.lock().ids.get(&answer).copied();
        match notice {
            Notice::Settled(answer, status) => {
                id(answer).into_iter().for_each(|id| self.end(id, status))
            }
            Notice::Dismissed(answer, challenger, _) => {
                id(answer).into_iter().for_each(|id| self.dismiss(id, challenger));
            }
            Notice::Refused(answer, _, refusal) if self.is_honest => {
                tracing::warn!(%answer, %refusal, "an honest challenger was refused");
            }
            Notice::Audited { transcript, is_right: false }
                if self.confirm_wrong(transcript.id) =>
            {
                let open = &mut self.open.lock();
                open.ids.insert(transcript.answer, transcript.id);
                open.dismissed.entry(transcript.id).or_default();
            }
            Notice::Refused(..)
            | Notice::Audited { .. }
            | Notice::Inherited(_)
            | Notice::OrphanReplayed { .. }
            | Notice::Enrolled(_)
            | Notice::DefenceLost(..) => {}
        }
    }

    fn dismiss(&self, id: AnswerId, challenger: PartyKey) {
        let count = self.open.lock().dismissed.get_mut(&id).map(|dismissed| {
            dismissed.insert(challenger);
            dismissed.len()
        });
        if !self.is_honest && count == Some(self.stage.members.len()) {
            self.end(id, Status::Pending);
        }
    }

    fn end(&self, id: AnswerId, status: Status) {
        if self.open.lock().dismissed.remove(&id).is_none() {
            return;
        }
        let ticket = self.contests.get(&id).map_or_else(|| self.wrong[&id], |it| it.ticket);
        let at = self.stage.clock.now();
        self.stage.recorder.note(if self.is_honest {
            Note::Verdict { ticket, at, is_overturned: matches!(status, Status::Overturned(_)) }
        } else {
            Note::Cleared { ticket, at }
        });
    }

    /// Asks after overdue answers, whose end may have come while the share was down or cut off. So
    /// that it takes nothing from the games, it does so only when none is in play. A challenger that
    /// plays garbage may never notice that its game is over, so for false ones it is enough that all
    /// stand still. A watcher gets no such help.
    pub async fn sweep(self: Arc<Self>, player_runtime: PlayerRuntime<Challenger>) {
        let zero = self.stage.moment(Duration::ZERO).await;
        let (mut last_open, mut still_sweeps) = (0, 0);
        while !self.stage.phase.borrow().storms_are_settled {
            tokio::time::sleep(SWEEP_INTERVAL).await;
            let open = player_runtime.stats().open_answers;
            (last_open, still_sweeps) =
                (open, if open == last_open { still_sweeps + 1 } else { 0 });
            if open > 0 && (self.is_honest || still_sweeps < STILL_SWEEPS) {
                continue;
            }
            still_sweeps = 0;
            let now = self.stage.clock.now();
            let mut overdue: Vec<_> = self.open.lock().dismissed.keys().copied().collect();
            overdue.retain(|&id| zero + self.due(id) + SWEEP_INTERVAL < now);
            stream::iter(overdue).for_each_concurrent(SWEPT_AT_ONCE, |id| self.ask_after(id)).await;
        }
    }

    async fn ask_after(&self, id: AnswerId) {
        let Some(view) = self.stage.client.answer_in_full(AnswerRef::Id(id)).await else { return };
        if view.status != Status::Pending {
            return self.end(id, view.status);
        }
        let own: BTreeSet<_> = self.stage.parties().iter().map(|party| party.key()).collect();
        let lost = view.games.items.iter().filter(|game| game.verdict.is_some());
        lost.filter(|game| game.side == Side::Challenger && own.contains(&game.party))
            .for_each(|game| self.dismiss(id, game.party));
    }
}
