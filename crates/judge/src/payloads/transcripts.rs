//! Joins the rules' headers with their payloads.

use std::io;

use tollgate_judge_state::payloads::{read_transcript, unpack};
use tollgate_protocol::{AnswerNo, AnswerRef, By, KeptClaim, Query, Reply, Status, Transcript};
use tollgate_rules::{Rules, Store};

use super::disk::PayloadDisk;
use super::fetch::Fetcher;

/// Like [`search`], but it leaves out only answers that are settled. A watcher reports past what is left out. So
/// if the tokens of a pending answer are lost, it fails until the leader has had that answer voided.
pub async fn read(
    disk: &PayloadDisk,
    fetcher: &Fetcher,
    claims: Vec<KeptClaim>,
    begin: impl FnMut() + Send + 'static,
) -> io::Result<Vec<Transcript>> {
    let (found, lost) = search(disk, fetcher, claims, begin).await?;
    if lost.is_empty() {
        return Ok(found);
    }
    let pending = disk.machine.with_rules(|rules| pending_claims(rules, lost)).await?;
    if pending.is_empty() {
        return Ok(found);
    }
    pending.iter().for_each(|claim| disk.misses.note(claim.summary.answer));
    Err(io::Error::other("the payload of a pending answer is lost"))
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
    Ok(search(disk, fetcher, claims, || {}).await?.1)
}

fn pending_claims(rules: &Rules<impl Store>, answers: Vec<AnswerNo>) -> Vec<KeptClaim> {
    let is_pending = |&no: &AnswerNo| has_status(rules, no, Status::Pending);
    answers.into_iter().filter(is_pending).filter_map(|no| rules.kept_claim(no)).collect()
}

fn has_status(rules: &Rules<impl Store>, answer: AnswerNo, status: Status) -> bool {
    let query = Query::Answer { answer: AnswerRef::No(answer), games_from: Query::NO_GAMES };
    matches!(rules.query(&query), Reply::Answer(Some(view)) if view.status == status)
}

/// The transcripts of `claims`, with what this replica lacks fetched from its peers, and the answers that every
/// replica lacks. Those are lost, or have been deleted meanwhile. Fails if a silent peer may have one.
///
/// The job that reads the disk calls `begin` as it starts, and keeps it until it has run.
async fn search(
    disk: &PayloadDisk,
    fetcher: &Fetcher,
    claims: Vec<KeptClaim>,
    mut begin: impl FnMut() + Send + 'static,
) -> io::Result<(Vec<Transcript>, Vec<AnswerNo>)> {
    let reading = disk.with_store(move |store| {
        begin();
        claims.into_iter().map(|claim| Ok((claim, read_transcript(store, &claim)?))).collect()
    });
    let own: Vec<(KeptClaim, Option<Transcript>)> = reading.await?;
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
    if !is_final {
        return Err(io::Error::other("no peer that answers has a payload"));
    }
    let join_fetched = |claim: KeptClaim| {
        let (_, payload) = fetched.iter().find(|(answer, _)| *answer == claim.summary.answer.0)?;
        Some(claim.join(unpack(payload.packed())?))
    };
    let mut transcripts = Vec::with_capacity(own.len());
    let mut lost = vec![];
    for (claim, found) in own {
        match found.or_else(|| join_fetched(claim)) {
            Some(transcript) => transcripts.push(transcript),
            None => lost.push(claim.summary.answer),
        }
    }
    Ok((transcripts, lost))
}
