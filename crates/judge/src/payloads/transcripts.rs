//! Joins the rules' headers with their payloads.

use std::io;

use tollgate_judge_state::payloads::{read_transcript, unpack};
use tollgate_protocol::{AnswerNo, AnswerRef, By, KeptClaim, Query, Reply, Status, Transcript};
use tollgate_rules::{Rules, Store};

use super::disk::PayloadDisk;
use super::fetch::Fetcher;

/// Some claims, each with its transcript if this replica's disk has that.
pub type Own = Vec<(KeptClaim, Option<Transcript>)>;

/// What a search for the tokens of some claims has come to.
pub struct Search {
    pub found: Vec<Transcript>,
    /// The answers whose tokens were not found.
    pub missing: Vec<AnswerNo>,
    /// Whether every replica has said that it lacks those. They are then lost, or have been deleted meanwhile.
    is_final: bool,
}

/// The job that reads the disk calls `begin` as it starts, and keeps it until it has run.
pub async fn read_own(
    disk: &PayloadDisk,
    claims: Vec<KeptClaim>,
    mut begin: impl FnMut() + Send + 'static,
) -> io::Result<Own> {
    let reading = disk.with_store(move |store| {
        begin();
        claims.into_iter().map(|claim| Ok((claim, read_transcript(store, &claim)?))).collect()
    });
    reading.await
}

/// Like [`search`], but a settled answer that no replica has does not count as missing. A watcher reports past
/// such an answer. A pending one stays missing until the leader has had it voided.
pub async fn complete(disk: &PayloadDisk, fetcher: &Fetcher, own: Own) -> io::Result<Search> {
    let search = search(disk, fetcher, own).await?;
    if search.missing.is_empty() || !search.is_final {
        return Ok(search);
    }
    let pending = disk.machine.with_rules(|rules| pending_claims(rules, search.missing)).await?;
    let missing = Vec::from_iter(pending.iter().map(|claim| claim.summary.answer));
    missing.iter().for_each(|&answer| disk.misses.note(answer));
    Ok(Search { missing, ..search })
}

/// Those of `answers` that are pending, and whose payloads no replica has. Fails if a silent peer may have one.
pub async fn lost_and_pending(
    disk: &PayloadDisk,
    fetcher: &Fetcher,
    answers: Vec<AnswerNo>,
) -> io::Result<Vec<AnswerNo>> {
    let claims = disk.machine.with_rules(|rules| pending_claims(rules, answers)).await?;
    if claims.is_empty() {
        return Ok(vec![]);
    }
    let own = read_own(disk, claims, || {}).await?;
    let Search { missing, is_final, .. } = search(disk, fetcher, own).await?;
    if is_final { Ok(missing) } else { Err(io::Error::other("no peer that answers has a payload")) }
}

fn pending_claims(rules: &Rules<impl Store>, answers: Vec<AnswerNo>) -> Vec<KeptClaim> {
    let is_pending = |&no: &AnswerNo| has_status(rules, no, Status::Pending);
    answers.into_iter().filter(is_pending).filter_map(|no| rules.kept_claim(no)).collect()
}

fn has_status(rules: &Rules<impl Store>, answer: AnswerNo, status: Status) -> bool {
    let query = Query::Answer { answer: AnswerRef::No(answer), games_from: Query::NO_GAMES };
    matches!(rules.query(&query), Reply::Answer(Some(view)) if view.status == status)
}

/// Fetches from this replica's peers what it lacks of its `own`. Void answers are left out.
async fn search(disk: &PayloadDisk, fetcher: &Fetcher, own: Own) -> io::Result<Search> {
    let lacking = own.iter().filter(|(_, found)| found.is_none()).map(|(claim, _)| claim);
    let mut lacking = Vec::from_iter(lacking.copied());
    if !lacking.is_empty() {
        // Every replica has said that it lacks a void answer's payload, so a silent one is not waited for.
        let dropping_void = disk.machine.with_rules(|rules| {
            lacking
                .retain(|it| !has_status(rules, it.summary.answer, Status::Overturned(By::Loss)));
            lacking
        });
        lacking = dropping_void.await?;
    }
    let wanted = lacking.iter().map(|it| (it.payload_id.0, Some(it.summary.answer.0)));
    let wanted = Vec::from_iter(wanted);
    wanted.iter().filter_map(|&(_, answer)| answer).for_each(|it| disk.bindings.suspect(it));
    let (fetched, is_final) = fetcher.fetch_answers(wanted).await;
    let join_fetched = |claim: KeptClaim| {
        let (_, payload) = fetched.iter().find(|(answer, _)| *answer == claim.summary.answer.0)?;
        Some(claim.join(unpack(payload.packed())?))
    };
    let read = own.into_iter().filter_map(|(claim, own)| own.or_else(|| join_fetched(claim)));
    let found = Vec::from_iter(read);
    let mut missing = Vec::from_iter(lacking.iter().map(|claim| claim.summary.answer));
    missing.retain(|&answer| found.iter().all(|it| it.answer != answer));
    Ok(Search { found, missing, is_final })
}
