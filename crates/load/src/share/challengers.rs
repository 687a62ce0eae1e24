//! Watchers and false challengers.
//!
//! The plan tells a watcher only when to challenge. It checks every answer that the feed brings, and
//! challenges none that it has not found wrong itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::{StreamExt, stream};
use tollgate_adversary::Mob;
use tollgate_advocate::{Advocate, Notice, PartyNo, Prosecution, Setup};
use tollgate_protocol::{AnswerId, AnswerNo, AnswerRef, PartyKey, Status, Transcript};
use tollgate_watcher::{Config, Watcher};

use super::{Stage, Troupe};
use crate::control::Note;
use crate::lock;
use crate::plan::{Contest, Member};

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
const STILL_SWEEPS: u32 = 10;
const SWEPT_AT_ONCE: usize = 32;

/// The answers that a share is to challenge, and how their games stand.
struct Targets {
    stage: Arc<Stage>,
    is_honest: bool,
    contests: BTreeMap<AnswerId, Contest>,
    open: Mutex<Open>,
}

struct Open {
    ids: BTreeMap<AnswerNo, AnswerId>,
    /// The answers whose end has yet to be reported, each with the challengers who have lost.
    dismissed: BTreeMap<AnswerId, BTreeSet<PartyKey>>,
}

pub async fn start_watchers(stage: &Arc<Stage>) -> Troupe {
    let places: BTreeMap<_, _> = stage.members.iter().copied().zip((0..).map(PartyNo)).collect();
    let own = move |contest: &Contest| -> Vec<_> {
        contest
            .watchers
            .iter()
            .filter_map(|it| places.get(&Member::Watcher(*it)).copied())
            .collect()
    };
    let wrong: BTreeSet<_> =
        stage.contests(|contest| contest.cheat.is_some()).into_keys().collect();
    let targets = Targets::new(stage, true, stage.contests(|contest| !own(contest).is_empty()));
    let setup = stage.honest_setup();
    let advocate = targets.prosecute(setup.clone());
    let accuse = {
        let (targets, advocate) = (targets.clone(), advocate.clone());
        let runtime = tokio::runtime::Handle::current();
        move |transcript: Arc<Transcript>| {
            if !wrong.contains(&transcript.id) {
                let violation =
                    format!("a watcher's replay differs from right answer {}", transcript.id);
                targets.stage.scribe.note(Note::Violation(violation));
            } else if let Some(contest) = targets.contests.get(&transcript.id) {
                runtime.spawn(targets.clone().challenge(
                    advocate.clone(),
                    transcript,
                    own(contest),
                ));
            }
        }
    };
    let select = move |transcript: &Transcript| {
        targets.meet(transcript);
        true
    };
    watch(stage, advocate, &setup, select, accuse).await
}

pub async fn start_mob(stage: &Arc<Stage>, storm: u32) -> Troupe {
    let (mob, parties) = (Mob::new(stage.cheat(storm)), stage.parties());
    let targets = Targets::new(stage, false, stage.contests(|contest| contest.storm == storm));
    let setup = mob.setup(stage.honest_setup());
    let advocate = targets.prosecute(setup.clone());
    // They follow the claims as a watcher does, but have no need to check any.
    let select = {
        let advocate = advocate.clone();
        move |transcript: &Transcript| {
            if let Some(contest) = targets.meet(transcript) {
                for (party, play) in parties.iter().zip(&contest.false_plays) {
                    mob.enrol(party.key(), transcript.answer, *play);
                }
                let everyone = (0..parties.len() as u32).map(PartyNo).collect();
                let transcript = Arc::new(transcript.clone());
                tokio::spawn(targets.clone().challenge(advocate.clone(), transcript, everyone));
            }
            false
        }
    };
    watch(stage, advocate, &setup, select, drop).await
}

async fn watch(
    stage: &Stage,
    advocate: Advocate<Prosecution>,
    setup: &Setup,
    select: impl Fn(&Transcript) -> bool + Send + Sync + 'static,
    accuse: impl Fn(Arc<Transcript>) + Send + Sync + 'static,
) -> Troupe {
    let config = Config {
        model: stage.model.clone(),
        identity: stage.briefing.cast.identity(stage.members[0]),
        workers: setup.workers.clone(),
        from: stage.briefing.first_answer,
        select: Arc::new(select),
        accuse: Arc::new(accuse),
    };
    let watcher = Watcher::start(&stage.client, advocate.clone(), config);
    _ = watcher.progress().wait_for(|progress| progress.is_following).await;
    Box::new(move || watcher.progress().borrow().checked + advocate.stats().replays)
}

impl Targets {
    fn new(
        stage: &Arc<Stage>,
        is_honest: bool,
        contests: BTreeMap<AnswerId, Contest>,
    ) -> Arc<Self> {
        let dismissed = contests.keys().map(|id| (*id, BTreeSet::new())).collect();
        let open = Mutex::new(Open { ids: BTreeMap::new(), dismissed });
        Arc::new(Self { stage: stage.clone(), is_honest, contests, open })
    }

    fn prosecute(self: &Arc<Self>, setup: Setup) -> Advocate<Prosecution> {
        let targets = self.clone();
        let setup =
            Setup { notify: Arc::new(move |notice| targets.handle_notice(notice)), ..setup };
        let advocate = Advocate::prosecute(&self.stage.client, self.stage.parties(), setup);
        tokio::spawn(self.clone().sweep(advocate.clone()));
        advocate
    }

    /// The contest over this answer, if the share has a part in one.
    fn meet(&self, transcript: &Transcript) -> Option<&Contest> {
        let contest = self.contests.get(&transcript.id)?;
        lock(&self.open).ids.insert(transcript.answer, transcript.id);
        Some(contest)
    }

    fn due(&self, id: AnswerId) -> Duration {
        let contest = &self.contests[&id];
        if self.is_honest { contest.honest_challenges_at } else { contest.false_challenges_at }
    }

    async fn challenge(
        self: Arc<Self>,
        advocate: Advocate<Prosecution>,
        transcript: Arc<Transcript>,
        challengers: Vec<PartyNo>,
    ) {
        let due = self.stage.moment(self.due(transcript.id)).await;
        self.stage.clock.sleep_until(due).await;
        advocate.challenge(transcript, challengers);
    }

    fn handle_notice(&self, notice: Notice) {
        let id = |answer| lock(&self.open).ids.get(&answer).copied();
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
            Notice::Refused(..) => {}
        }
    }

    fn dismiss(&self, id: AnswerId, challenger: PartyKey) {
        let count = lock(&self.open).dismissed.get_mut(&id).map(|dismissed| {
            dismissed.insert(challenger);
            dismissed.len()
        });
        if !self.is_honest && count == Some(self.stage.members.len()) {
            self.end(id, Status::Pending);
        }
    }

    fn end(&self, id: AnswerId, status: Status) {
        if lock(&self.open).dismissed.remove(&id).is_none() {
            return;
        }
        let (ticket, at) = (self.contests[&id].ticket, self.stage.clock.now());
        self.stage.scribe.note(if self.is_honest {
            Note::Verdict { ticket, at, is_overturned: matches!(status, Status::Overturned(_)) }
        } else {
            Note::Cleared { ticket, at }
        });
    }

    /// Asks after overdue answers, whose end may have come while the share was down or cut off. So
    /// that it takes nothing from the games, it does so only when none is in play. A challenger that
    /// plays garbage may never notice that its game is over, so for false ones it is enough that all
    /// stand still. A watcher gets no such help.
    async fn sweep(self: Arc<Self>, advocate: Advocate<Prosecution>) {
        let zero = self.stage.moment(Duration::ZERO).await;
        let (mut last_open, mut still_sweeps) = (0, 0);
        while !self.stage.phase.borrow().storms_are_settled {
            tokio::time::sleep(SWEEP_INTERVAL).await;
            let open = advocate.stats().open_answers;
            (last_open, still_sweeps) =
                (open, if open == last_open { still_sweeps + 1 } else { 0 });
            if open > 0 && (self.is_honest || still_sweeps < STILL_SWEEPS) {
                continue;
            }
            still_sweeps = 0;
            let now = self.stage.clock.now();
            let mut overdue: Vec<_> = lock(&self.open).dismissed.keys().copied().collect();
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
        lost.filter(|game| own.contains(&game.challenger))
            .for_each(|it| self.dismiss(id, it.challenger));
    }
}
