//! Joins the rules' headers with their payloads.

use std::io;

use tollgate_judge_state::payloads::{read_transcript, unpack};
use tollgate_protocol::{KeptClaim, Transcript};

use super::disk::PayloadDisk;
use super::fetch::Fetcher;

/// The transcripts of `claims`, with what this replica lacks fetched from its peers. One that every
/// replica lacks is left out, since it has been deleted meanwhile. Fails if a silent peer may have it.
///
/// The job that reads the disk calls `begin` as it starts, and keeps it until it has run.
pub async fn read(
    disk: &PayloadDisk,
    fetcher: &Fetcher,
    claims: Vec<KeptClaim>,
    mut begin: impl FnMut() + Send + 'static,
) -> io::Result<Vec<Transcript>> {
    let reading = disk.with_store(move |store| {
        begin();
        claims.into_iter().map(|claim| Ok((claim, read_transcript(store, &claim)?))).collect()
    });
    let own: Vec<(KeptClaim, Option<Transcript>)> = reading.await?;
    let lacking = own.iter().filter(|(_, found)| found.is_none()).map(|(claim, _)| claim);
    let wanted = Vec::from_iter(lacking.map(|it| (it.payload_id.0, Some(it.summary.answer.0))));
    wanted.iter().filter_map(|&(_, answer)| answer).for_each(|it| disk.bindings.suspect(it));
    let (fetched, is_final) = fetcher.fetch_answers(wanted).await;
    if !is_final {
        return Err(io::Error::other("no peer that answers has a payload"));
    }
    let join_fetched = |claim: KeptClaim| {
        let (_, payload) = fetched.iter().find(|(answer, _)| *answer == claim.summary.answer.0)?;
        Some(claim.join(unpack(payload.packed())?))
    };
    Ok(own.into_iter().filter_map(|(claim, found)| found.or_else(|| join_fetched(claim))).collect())
}
