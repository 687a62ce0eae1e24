//! Watchers and false challengers.
//!
//! The plan tells a watcher only when to challenge. It checks answers that the feed tells of, and
//! challenges none that it has not found wrong itself. Its audits, its reports and its volunteering
//! are not planned at all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use rand::RngExt;
use tokio::task::block_in_place;
use tollgate_adversary::Mob;
use tollgate_player_runtime::{Challenger, PartyNo, PlayerRuntime, Setup, Speeds};
use tollgate_protocol::{ClaimNote, Side, Transcript};
use tollgate_vm::tokens_root;
use tollgate_watcher::{Checked, Config, Watcher, secret_share};

use super::targets::Targets;
use super::{PartyGroup, Stage};
use crate::control::Note;
use crate::plan::{Contest, MADE_UP_SEED, Member};

pub async fn start_watchers(stage: &Arc<Stage>) -> PartyGroup {
    let places: BTreeMap<_, _> = stage.members.iter().copied().zip((0..).map(PartyNo)).collect();
    let targets = honest_targets(stage);
    let player_runtime = targets.prosecute(with_lot(stage, stage.honest_setup()));
    if stage.is_capped() {
        declare_speeds(stage, &player_runtime).await;
    }
    let accuse = {
        let (targets, player_runtime) = (targets.clone(), player_runtime.clone());
        move |transcript: Arc<Transcript>| {
            let watchers = targets.contests[&transcript.id].watchers.iter();
            let own = watchers.filter_map(|it| places.get(&Member::Watcher(*it)).copied());
            player_runtime.challenge(transcript, own.collect());
        }
    };
    let identity = stage.briefing.cast.identity(stage.members[0]);
    let is_in_share = secret_share(&identity, stage.briefing.conduct.checked_share);
    let config = config(stage, move |note| is_in_share(note.answer), accuse);
    let has_seats = stage.plan.workload.audit_share_ppm() > 0;
    let config = Config { seats: if has_seats { stage.parties() } else { vec![] }, ..config };
    let config = on_schedule(&targets, player_runtime.clone(), config);
    watch(stage, player_runtime, config).await
}

/// `setup`, with the lot by which the share's watchers volunteer for late servers.
pub fn with_lot(stage: &Stage, setup: Setup) -> Setup {
    let lot = stage.plan.generator("lot", stage.members[0]).random();
    Setup { lot: stage.briefing.conduct.volunteers.then_some(lot), ..setup }
}

/// The watchers share their replays, so each opens at what `tollgate watcher` would on this machine.
async fn declare_speeds(stage: &Stage, player_runtime: &PlayerRuntime<Challenger>) {
    let speeds =
        block_in_place(|| Speeds::measure(&stage.engine, player_runtime.setup(), Side::Challenger));
    // After a restart the judge may refuse to lower a speed, and the old one then stands.
    join_all(stage.parties().iter().map(|party| player_runtime.declare(party, speeds.opening)))
        .await;
}

/// The answers that the share's watchers are to challenge.
pub fn honest_targets(stage: &Arc<Stage>) -> Arc<Targets> {
    let own = BTreeSet::from_iter(&stage.members);
    let is_own = |it: &Contest| it.watchers.iter().any(|it| own.contains(&Member::Watcher(*it)));
    Targets::new(stage, true, stage.contests(is_own))
}

/// `config`, but it checks all `targets`, and accuses only those, each when it falls due.
/// It waives every other lie that it finds, or its seats' reports would stop there.
pub fn on_schedule(
    targets: &Arc<Targets>,
    player_runtime: PlayerRuntime<Challenger>,
    config: Config,
) -> Config {
    let Config { identity, seats, checked, mirror, select, accuse, .. } = config;
    let from = targets.stage.briefing.first_answer;
    let select = {
        let targets = targets.clone();
        move |note: &ClaimNote| targets.meet(note) || select(note)
    };
    let stage = targets.stage.clone();
    let (targets, runtime) = (targets.clone(), tokio::runtime::Handle::current());
    let accuse = move |transcript: Arc<Transcript>| {
        let id = transcript.id;
        if targets.confirm_wrong(id) && targets.contests.contains_key(&id) {
            let (targets, accuse) = (targets.clone(), accuse.clone());
            runtime.spawn(async move {
                targets.until_due(id).await;
                accuse(transcript);
            });
        } else {
            player_runtime.waive_challenge(transcript.answer);
        }
    };
    Config {
        identity,
        seats,
        from,
        first_unseen: from,
        checked,
        mirror,
        select: Arc::new(select),
        replays: Arc::new(move |transcript| !is_made_up(&stage, transcript)),
        accuse: Arc::new(accuse),
    }
}

/// Whether a claim is a surge's, with nothing to replay. Its tokens are then held against its roots instead.
fn is_made_up(stage: &Stage, transcript: &Transcript) -> bool {
    let Transcript { id, task, prompt, output, root, .. } = transcript;
    if task.sampling.seed != MADE_UP_SEED {
        return false;
    }
    let image = &stage.manifest.image;
    if image.final_root(task, output.len() as u32, tokens_root(output), tokens_root(prompt))
        != *root
    {
        let violation = format!("a watcher got other tokens than answer {id} claims");
        stage.recorder.note(Note::Violation(violation));
    }
    true
}

pub async fn start_mob(stage: &Arc<Stage>, storm: u32) -> PartyGroup {
    let (mob, parties) = (Mob::new(stage.cheat(storm)), stage.parties());
    let targets = Targets::new(stage, false, stage.contests(|contest| contest.storm == storm));
    let setup = mob.setup(stage.honest_setup());
    let player_runtime = targets.prosecute(setup.clone());
    // They follow the claims as a watcher does, but have no need to check any.
    let challenge = {
        let (targets, player_runtime) = (targets.clone(), player_runtime.clone());
        move |transcript: &Arc<Transcript>| {
            if let Some(contest) = targets.contests.get(&transcript.id) {
                for (party, play) in parties.iter().zip(&contest.false_plays) {
                    mob.enrol(party.key(), transcript.answer, *play);
                }
                let everyone = (0..parties.len() as u32).map(PartyNo).collect();
                let transcript = transcript.clone();
                let (targets, player_runtime) = (targets.clone(), player_runtime.clone());
                tokio::spawn(async move {
                    targets.until_due(transcript.id).await;
                    player_runtime.challenge(transcript, everyone);
                });
            }
            false
        }
    };
    let config = config(stage, move |note| targets.meet(note), drop);
    watch(stage, player_runtime, Config { replays: Arc::new(challenge), ..config }).await
}

pub fn start_accomplices(stage: &Stage, storm: u32) -> PartyGroup {
    let cheat = stage.cheat(storm);
    let accomplices = &stage.plan.workload.storms[storm as usize].accomplices;
    for (party, accomplice) in stage.parties().into_iter().zip(accomplices) {
        tokio::spawn(accomplice.run(party, cheat.clone(), stage.honest_setup()));
    }
    // Only honest parties' replays are reported.
    Box::new(|| 0)
}

fn config(
    stage: &Stage,
    select: impl Fn(&ClaimNote) -> bool + Send + Sync + 'static,
    accuse: impl Fn(Arc<Transcript>) + Send + Sync + 'static,
) -> Config {
    Config {
        identity: stage.briefing.cast.identity(stage.members[0]),
        seats: Vec::new(),
        from: stage.briefing.first_answer,
        first_unseen: stage.briefing.first_answer,
        checked: Checked::default(),
        mirror: None,
        select: Arc::new(select),
        replays: Arc::new(|_| true),
        accuse: Arc::new(accuse),
    }
}

async fn watch(
    stage: &Stage,
    player_runtime: PlayerRuntime<Challenger>,
    config: Config,
) -> PartyGroup {
    let watcher = Watcher::start(&stage.client, player_runtime.clone(), config);
    _ = watcher.progress().wait_for(|progress| progress.is_following).await;
    Box::new(move || watcher.progress().borrow().checked + player_runtime.stats().replays)
}
