//! What a watcher does with news of its games: it counts it, keeps its bookmark right, and stops trusting
//! a machine that has lost a step.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use tokio::task::spawn_blocking;
use tollgate_client::Client;
use tollgate_party::account::Account;
use tollgate_party::soundness::Soundness;
use tollgate_player_runtime::Notice;
use tollgate_protocol::{AnswerNo, AnswerRef, By, Refusal, Retry, Staffing, Status};
use tollgate_service::Probes;

use super::bookmark::{Bookmark, Find};
use super::seat::Seat;

/// A game on an answer before `first_new` is an earlier process's, if it was open at the start, is on one of that
/// one's finds, or this process has not accused the answer. That one's weights may have been bad, so to lose it
/// says nothing of this one.
pub fn listener(
    bookmark: Arc<Bookmark>,
    first_new: AnswerNo,
    seat: Arc<Seat>,
    soundness: Arc<Soundness>,
    probes: &Probes,
) -> impl Fn(Notice) + use<> {
    let won = counter(probes, "watcher_overturned", "Answers overturned that it accused");
    let refused = counter(probes, "watcher_refusals", "Challenges and moves that were refused");
    let passed = counter(probes, "watcher_audits_passed", "Audits that found a right answer");
    let failed = counter(probes, "watcher_audits_failed", "Audits that found a wrong one");
    let orphans =
        counter(probes, "watcher_orphans", "Answers replayed since their server was late");
    let volunteered = counter(probes, "watcher_volunteered", "Those that it has bonded to defend");
    let defences_lost = counter(probes, "watcher_defences_lost", "Games lost as a volunteer");
    let held = seat.clone();
    probes
        .gauge("watcher_seated", "1 while it has a seat", move || u8::from(held.is_taken()).into());
    let inherited = Mutex::new(BTreeSet::new());
    // The answers before `first_new` for which this process has volunteered, before any move was due.
    let adopted = Mutex::new(BTreeSet::new());
    move |notice| {
        let mut adopted = adopted.lock().expect("no holder panics");
        let mut inherited = inherited.lock().expect("no holder panics");
        let is_own = |answer| {
            answer >= first_new || (bookmark.holds(answer) && !inherited.contains(&answer))
        };
        match notice {
            Notice::Inherited(answer) => {
                inherited.insert(answer);
                bookmark.hold(answer);
            }
            Notice::Audited { transcript, is_right: true } => {
                passed.fetch_add(1, Ordering::Relaxed);
                bookmark.checked().insert(transcript.answer);
            }
            Notice::Audited { transcript, is_right: false } => {
                tracing::info!(id = %transcript.id, answer = %transcript.answer, "fails its audit");
                failed.fetch_add(1, Ordering::Relaxed);
                bookmark.hold(transcript.answer);
                bookmark
                    .hand_on(transcript.answer, Find::of(&transcript), || soundness.is_trusted());
            }
            Notice::OrphanReplayed { answer, is_right } => {
                orphans.fetch_add(1, Ordering::Relaxed);
                if is_right {
                    tracing::info!(%answer, "right, and its server is late; volunteering");
                    adopted.extend((answer < first_new).then_some(answer));
                } else {
                    tracing::info!(%answer, "wrong, and its server is late; challenging");
                    bookmark.hold(answer);
                }
            }
            Notice::Enrolled(_) => _ = volunteered.fetch_add(1, Ordering::Relaxed),
            Notice::DefenceLost(answer, by) => {
                defences_lost.fetch_add(1, Ordering::Relaxed);
                if by == By::Step && (answer >= first_new || adopted.contains(&answer)) {
                    seat.handle_lost_step();
                    soundness.condemn("it has lost a game on a step");
                }
                doubt(&soundness, &bookmark);
                tracing::error!(%answer, "lost a defence by {by}; check this machine and its model file");
            }
            Notice::Settled(answer, status) => {
                if bookmark.release(answer) | inherited.remove(&answer) {
                    won.fetch_add(u64::from(status != Status::Final), Ordering::Relaxed);
                    tracing::info!(%answer, "{status}");
                }
            }
            Notice::Dismissed(answer, _, by) => {
                if by == By::Step && is_own(answer) {
                    seat.handle_lost_step();
                    soundness.condemn("it has lost a game on a step");
                }
                doubt(&soundness, &bookmark);
                // A game that has timed out is resumed, by the next start if not by this one.
                if by != By::Timeout {
                    bookmark.release(answer);
                    inherited.remove(&answer);
                }
                tracing::error!(%answer, "lost a game by {by}; check this machine and its model file");
            }
            Notice::Refused(answer, _, refusal) => {
                if refusal == Refusal::Late {
                    tokio::spawn(release_if_closed(
                        seat.client().clone(),
                        bookmark.clone(),
                        answer,
                    ));
                }
                // If its replays are wrong, the stake is all that bounds these, so they are not handed on.
                if refusal.retry() == Retry::Later {
                    bookmark.put_back(answer);
                }
                if refusal == Refusal::BadProof {
                    if is_own(answer) {
                        seat.handle_lost_step();
                        soundness.condemn("the judge has refused its proof of a step");
                    }
                    doubt(&soundness, &bookmark);
                }
                // A watcher that is short of stake is refused again and again.
                if (refused.fetch_add(1, Ordering::Relaxed) + 1).is_power_of_two() {
                    tracing::warn!(%answer, "refused: {refusal}");
                }
            }
        }
    }
}

/// `listener`, which also tells `account` of each enrolment that the judge takes, and raises `was_over_cap`
/// for each that it refuses at the cap.
pub fn noting_enrolments(
    account: Account,
    was_over_cap: Arc<AtomicBool>,
    listener: impl Fn(Notice),
) -> impl Fn(Notice) {
    move |notice| {
        match notice {
            Notice::Enrolled(_) => account.handle_enrolment(),
            Notice::Refused(_, _, Refusal::OverCap { .. }) => {
                was_over_cap.store(true, Ordering::Relaxed)
            }
            _ => {}
        }
        listener(notice);
    }
}

/// A late move or a late audit is refused just as a late challenge is. But while the answer can be
/// challenged again, the next process must know of the lie.
pub async fn release_if_closed(client: Client, bookmark: Arc<Bookmark>, answer: AnswerNo) {
    let Some(view) = client.answer(AnswerRef::No(answer)).await else { return };
    let holds_it = |it: &Staffing| it.model == view.model && it.frontier <= view.receipt.claimed_at;
    if view.now >= view.receipt.window_closes_at && !client.staffing().await.iter().any(holds_it) {
        bookmark.release(answer);
    }
}

/// After a loss that wrong replays would explain, no later life may challenge on their word.
fn doubt(soundness: &Soundness, bookmark: &Arc<Bookmark>) {
    soundness.doubt();
    if bookmark.forget_finds() {
        // Games must not wait for the disk.
        let bookmark = bookmark.clone();
        spawn_blocking(move || bookmark.erase_forgotten_finds());
    }
}

/// Publishes a new counter.
pub fn counter(probes: &Probes, name: &'static str, help: &'static str) -> Arc<AtomicU64> {
    let count = Arc::new(AtomicU64::new(0));
    let published = count.clone();
    probes.counter(name, help, move || published.load(Ordering::Relaxed));
    count
}
