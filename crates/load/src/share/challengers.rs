//! Watchers and false challengers.
//!
//! The plan tells a watcher only when to challenge. It checks every answer that the feed brings, and
//! challenges none that it has not found wrong itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tollgate_adversary::Mob;
use tollgate_advocate::{Advocate, PartyNo, Prosecution};
use tollgate_protocol::Transcript;
use tollgate_watcher::{Config, Watcher};

use super::targets::Targets;
use super::{Stage, Troupe};
use crate::control::Note;
use crate::plan::{Contest, Member};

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
    watch(stage, advocate, select, accuse).await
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
    watch(stage, advocate, select, drop).await
}

async fn watch(
    stage: &Stage,
    advocate: Advocate<Prosecution>,
    select: impl Fn(&Transcript) -> bool + Send + Sync + 'static,
    accuse: impl Fn(Arc<Transcript>) + Send + Sync + 'static,
) -> Troupe {
    let config = Config {
        identity: stage.briefing.cast.identity(stage.members[0]),
        from: stage.briefing.first_answer,
        select: Arc::new(select),
        accuse: Arc::new(accuse),
    };
    let watcher = Watcher::start(&stage.client, advocate.clone(), config);
    _ = watcher.progress().wait_for(|progress| progress.is_following).await;
    Box::new(move || watcher.progress().borrow().checked + advocate.stats().replays)
}
