//! Running the log, and holding every signature against what comes of it.

use std::io;
use std::pin::pin;
use std::time::Duration;

use futures::{Stream, TryStreamExt, stream};
use tokio::time::sleep;
use tollgate_judge_state::CheckedEntry;
use tollgate_judge_state::host::Pool;
use tollgate_protocol::{Genesis, Refusal};

use crate::log::{Signatures, Stored};
use crate::parts::Parts;
use crate::quorum::QUORUM;
use crate::{accusing, base};

/// How many groups of entries have their signatures checked while an earlier one is applied.
const GROUPS_AHEAD: usize = 4;
/// Signatures that come after their entries have been run are gathered for this long.
const LATE_SIGNATURES_PAUSE: Duration = Duration::from_millis(50);
/// The archive is written this often even with no entries, which shows its readers that the mirror lives.
const IDLE_PAUSE: Duration = Duration::from_secs(1);

/// Entries that are applied together. They end with a stretch, or before it does.
#[derive(Default)]
struct Group {
    entries: Vec<CheckedEntry>,
    signatures: Signatures,
    /// The index of the next entry, if that fails a check that needs no state, and why it does.
    forgery: Option<(u64, Refusal)>,
}

/// Returns once a forged entry has stopped the mirror, or the disk fails.
pub async fn run(parts: &Parts) -> io::Result<()> {
    let applied = parts.log_replayer.applied();
    let last_signed = parts.read_log(move |log| log.signed_up_to(applied)).await?;
    compare(parts, last_signed.unwrap_or_default()).await?;
    let check = |stored| {
        let genesis = parts.genesis.clone();
        parts.host.cpu.run(Pool::Signatures, move || check(&genesis, stored))
    };
    let mut groups = pin!(groups(parts).map_ok(check).try_buffered(GROUPS_AHEAD));
    loop {
        let group = tokio::select! {
            biased;
            group = groups.try_next() => group?.expect("the log has no end"),
            () = late_signatures(parts) => {
                compare(parts, vec![]).await?;
                continue;
            }
            () = sleep(IDLE_PAUSE) => Group::default(),
        };
        parts.log_replayer.apply(group.entries).await?;
        if let Some((index, why)) = group.forgery {
            return accusing::charge_forgery(parts, index, &why).await;
        }
        compare(parts, group.signatures).await?;
        if parts.log_replayer.applied() == parts.tip().index {
            parts.log_replayer.flush_witness().await?;
        }
    }
}

/// What a mirror that has stopped does at a start. Its archive may have been made anew, from a
/// checkpoint that lacks the last entries which it verified. Those may be the ones that were undone.
pub async fn complete_archive(parts: &Parts) -> io::Result<()> {
    let Some(history) = &parts.history else { return Ok(()) };
    // An archive that is ahead of the state copies nothing from it.
    let last = parts.status.borrow().verified.max(history.last_index()).min(parts.tip().index);
    while parts.log_replayer.applied() < last {
        let (after, genesis) = (parts.log_replayer.applied(), parts.genesis.clone());
        let stored = parts.read_log(move |log| log.read(after, last)).await?;
        let group = parts.host.cpu.run(Pool::Signatures, move || check(&genesis, stored)).await?;
        if group.entries.is_empty() {
            return Err(base::damaged("an entry of the log"));
        }
        parts.log_replayer.apply(group.entries).await?;
    }
    loop {
        parts.log_replayer.flush_witness().await?;
        let history = history.clone();
        if !parts.on_disk(move || history.has_backlog_once_written()).await? {
            return Ok(());
        }
    }
}

/// The log from the first entry that has not been applied, as it becomes signed.
fn groups(parts: &Parts) -> impl Stream<Item = io::Result<Vec<Stored>>> {
    let read = move |after: u64| async move {
        let mut tip = parts.tip.subscribe();
        let last = tip.wait_for(|tip| tip.index > after).await.map_err(io::Error::other)?.index;
        // The state has jumped, if it has taken a snapshot.
        let after = after.max(parts.log_replayer.applied());
        let entries = parts.read_log(move |log| log.read(after, last)).await?;
        if entries.is_empty() && after < last {
            return Err(base::damaged("an entry of the log"));
        }
        let after = after + entries.len() as u64;
        let mut groups: Vec<Vec<Stored>> = vec![vec![]];
        for entry in entries {
            let is_signed = !entry.signatures.is_empty();
            groups.last_mut().expect("there is one").push(entry);
            groups.extend(is_signed.then(Vec::new));
        }
        groups.retain(|group| !group.is_empty());
        Ok(Some((stream::iter(groups.into_iter().map(Ok)), after)))
    };
    stream::try_unfold(parts.log_replayer.applied(), read).try_flatten()
}

fn check(genesis: &Genesis, entries: Vec<Stored>) -> Group {
    let mut group = Group::default();
    for Stored { record, signatures } in entries {
        let index = record.index;
        match CheckedEntry::new(genesis, record) {
            Ok(entry) => group.entries.push(entry),
            Err(why) => return Group { forgery: Some((index, why)), ..group },
        }
        group.signatures = signatures;
    }
    group
}

async fn late_signatures(parts: &Parts) {
    let mut tally = parts.tally.subscribe();
    let _ = tally.wait_for(|tally| tally.has_up_to(parts.log_replayer.latest_head())).await;
    sleep(LATE_SIGNATURES_PAUSE).await;
}

/// `signatures` are those in the log on the last entry that has been applied, if it has any.
async fn compare(parts: &Parts, signatures: Signatures) -> io::Result<()> {
    let own = signatures.first().and_then(|first| parts.log_replayer.head(first.body.number));
    let (right, wrong): (Signatures, _) =
        signatures.into_iter().partition(|it| Some(it.body) == own);
    match own {
        Some(own) if right.len() >= QUORUM => parts.note_verified(&own),
        // Whoever waits for the state to move must hear of it.
        _ => parts.status.send_modify(|_| {}),
    }
    accusing::charge_deviants(parts, wrong).await
}
