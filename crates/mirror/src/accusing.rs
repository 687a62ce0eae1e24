//! From a signature that the mirror rejects to evidence on its disk.
//!
//! One or two deviant replicas are reported and no longer counted, and the mirror goes on with the
//! rest. If it stopped for them, any one replica could stop every mirror. Three stop it, since they
//! are a quorum: the judge itself has then broken its rules.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::time::Duration;

use tokio::time::sleep;
use tollgate_judge_state::CheckedEntry;
use tollgate_judge_state::state::{withhold_commands, withhold_rows};
use tollgate_protocol::{Genesis, Head, REPLICAS, Refusal, Signable, Signed, Snapshot};
use tollgate_wire::Record;

use crate::base::Base;
use crate::evidence::{Charge, is_fork, is_same_log, write_header};
use crate::folder::Folder;
use crate::frames;
use crate::log::{Log, Signatures, Stored};
use crate::parts::Parts;
use crate::quorum::QUORUM;
use crate::status::{Deviation, Status};

/// How long other replicas are given to sign the same, so that one file names them all.
const GATHERING: Duration = Duration::from_secs(2);

/// Holds every signature that it has heard against what the mirror has made. `in_log` are wrong ones
/// from the log itself.
pub async fn charge_deviants(parts: &Parts, in_log: Signatures) -> io::Result<()> {
    let mut wrong = take_wrong_heads(parts);
    wrong.extend(in_log.iter().cloned());
    let mut has_gathered = false;
    while let Some(suspect) = find_suspect(parts, &wrong, &in_log).await? {
        if !has_gathered {
            sleep(GATHERING).await;
            wrong.extend(take_wrong_heads(parts));
            has_gathered = true;
        }
        let base = parts.base.lock().await;
        let (charge, accused) = suspect.charge(parts, &base, &wrong);
        // The base may have moved past it meanwhile. The replica's next head will be wrong too.
        if charge.last_entry().is_some_and(|last| last < base.head(&parts.genesis).index) {
            break;
        }
        file(parts, &base, charge, accused, None).await?;
    }
    Ok(())
}

/// Entry `index`, which a quorum has signed, is one that no honest leader would have let in.
pub async fn charge_forgery(parts: &Parts, index: u64, why: &Refusal) -> io::Result<()> {
    tracing::error!("entry {index} of the signed log is forged: {why}");
    sleep(GATHERING).await;
    let (base, last) = (parts.base.lock().await, parts.tip().index);
    let around = parts.read_log(move |log| {
        Ok((log.signed_up_to(index - 1)?, log.signed_after(index - 1, last)?))
    });
    let (before, after) = around.await?;
    let before = before.map_or(base.head(&parts.genesis), |signatures| signatures[0].body);
    let mut heads = after.expect("only signed entries are checked");
    heads.extend(parts.tally.borrow().signatures_on(&heads[0].body));
    let heads = one_each(heads);
    let accused = signers(parts, &heads);
    let charge = Charge::Forgery { log: before.log, heads };
    file(parts, &base, charge, accused, Some(before.index)).await
}

/// The heads that the tally has, that the mirror has got as far as, and that it has not made.
fn take_wrong_heads(parts: &Parts) -> Signatures {
    if !parts.has_run_stored_log() {
        return vec![];
    }
    let mut votes = vec![];
    parts.tally.send_if_modified(|tally| {
        votes = tally.take_up_to(parts.log_replayer.latest_head());
        !votes.is_empty()
    });
    let mut wrong = vec![];
    for vote in votes {
        let head = vote.signed.body;
        if parts.log_replayer.head(head.number) == Some(head) {
            parts.history.iter().for_each(|it| it.note_signature(vote.replica, head.index));
        } else if head.epoch() >= parts.tip().epoch() {
            // Otherwise it was lost at a restore from before this mirror's time.
            wrong.push(vote.signed);
        }
    }
    wrong
}

/// Something that can be shown to be wrong.
enum Suspect {
    /// It is of the mirror's log, and has other results.
    Results(Head),
    /// It cannot be of the same log as these heads of the mirror's.
    Fork(Head, Signatures),
    /// Nor of the same log as the mirror's base. Just after a snapshot, the mirror has no other head.
    ForkFromSnapshot(Head, Vec<Signed<Snapshot>>),
    /// Its head is right, and its rows are not.
    Rows(Head),
}

async fn find_suspect(
    parts: &Parts,
    wrong: &Signatures,
    in_log: &Signatures,
) -> io::Result<Option<Suspect>> {
    let base = parts.base_signatures.borrow().clone();
    let base_index = base.first().map_or(0, |it| it.body.head.index);
    let (last, keys) = (parts.tip().index, parts.genesis.replicas);
    for (replica, key) in keys.into_iter().enumerate() {
        if parts.tally.borrow().is_shunned(replica) {
            continue;
        }
        // Each costs a search of the log. The first says most, and the last is the surest to be proved.
        let its = || wrong.iter().filter(|it| it.signer == key).map(|it| it.body);
        let ends = [its().min_by_key(|it| it.number), its().max_by_key(|it| it.number)];
        for head in ends.into_iter().flatten() {
            let own = parts.log_replayer.head(head.number);
            let mut of_our_log = own.iter().chain(in_log.iter().map(|it| &it.body));
            if of_our_log.any(|it| is_same_log(it, &head)) && head.index >= base_index {
                return Ok(Some(Suspect::Results(head)));
            }
            let nearest = parts.read_log(move |log| {
                Ok([log.signed_from(head.number, last)?, log.signed_up_to(last)?])
            });
            let mut nearest = nearest.await?.into_iter().flatten();
            if let Some(ours) = nearest.find(|ours| is_fork(&ours[0].body, &head)) {
                return Ok(Some(Suspect::Fork(head, ours)));
            }
            if base.first().is_some_and(|it| is_fork(&it.body.head, &head)) {
                return Ok(Some(Suspect::ForkFromSnapshot(head, base)));
            }
        }
    }
    let is_provable = |it: &Snapshot| it.head.index >= base_index && has_wrong_rows(parts, it);
    Ok(parts.tally.borrow().snapshots(is_provable).first().map(|it| Suspect::Rows(it.body.head)))
}

fn has_wrong_rows(parts: &Parts, snapshot: &Snapshot) -> bool {
    let own = parts.log_replayer.snapshot(snapshot.head.index);
    own.is_some_and(|own| own.head == snapshot.head && own.rows != snapshot.rows)
}

impl Suspect {
    /// The charge against all who have signed such a thing, and who they are.
    fn charge(self, parts: &Parts, base: &Base, wrong: &Signatures) -> (Charge, BTreeSet<usize>) {
        let like = |head| one_each(wrong.iter().filter(|it| is_same_log(&it.body, &head)).cloned());
        let base = base.signatures.clone();
        match self {
            Self::Results(head) => {
                let heads = like(head);
                let accused = signers(parts, &heads);
                (Charge::Results { base, heads }, accused)
            }
            Self::Fork(head, ours) => {
                let theirs = like(head);
                let accused = signers(parts, &theirs);
                (Charge::Fork { sides: [ours, theirs] }, accused)
            }
            Self::ForkFromSnapshot(head, snapshot) => {
                let heads = like(head);
                let accused = signers(parts, &heads);
                (Charge::ForkFromSnapshot { snapshot, heads }, accused)
            }
            Self::Rows(head) => {
                let is_wrong = |it: &Snapshot| it.head == head && has_wrong_rows(parts, it);
                let snapshots = parts.tally.borrow().snapshots(is_wrong);
                let accused = signers(parts, &snapshots);
                (Charge::Rows { base, snapshots }, accused)
            }
        }
    }
}

fn one_each(signatures: impl IntoIterator<Item = Signed<Head>>) -> Signatures {
    BTreeMap::from_iter(signatures.into_iter().map(|it| (it.signer, it))).into_values().collect()
}

fn signers<T: Signable>(parts: &Parts, signatures: &[Signed<T>]) -> BTreeSet<usize> {
    signatures.iter().filter_map(|it| parts.genesis.replica_that_signed(it)).collect()
}

/// A charge of wrong results or rows rests on the mirror's own state, and its evidence on the base.
async fn check_own_disk(parts: &Parts, base: &Base) -> io::Result<()> {
    let (state, folder, base) = (parts.host.state.clone(), parts.folder.clone(), base.clone());
    let genesis = parts.genesis.clone();
    let check = move || {
        // An export ends in an error unless its rows are those that were written.
        state.export()?.rows.try_for_each(|row| row.map(drop))?;
        base.check_rows(&genesis, &*folder)
    };
    parts.on_disk(check).await
}

/// The judge has begun a new epoch, and nobody can show that it went on from this mirror's log. That
/// proves no fault, so there is no evidence. But the archive may hold what the judge has undone.
pub async fn stop_for_restore(parts: &Parts) -> io::Result<()> {
    let status = Status { stopped: true, restored: true, ..parts.status.borrow().clone() };
    let (folder, history) = (parts.folder.clone(), parts.history.clone());
    let saving = parts.on_disk(move || {
        tracing::error!("{}", Status::RESTORED);
        history.map_or(Ok(()), |it| it.note_deviation(Status::RESTORED.to_owned(), true))?;
        status.save(&*folder)
    });
    saving.await?;
    parts.status.send_modify(|now| (now.stopped, now.restored) = (true, true));
    Ok(())
}

/// Saves the evidence and then tells of it. Its entries follow `after`, or else the base.
async fn file(
    parts: &Parts,
    base: &Base,
    charge: Charge,
    accused: BTreeSet<usize>,
    after: Option<u64>,
) -> io::Result<()> {
    // A snapshot's signatures may have made way for later ones.
    let Ok(finding) = charge.finding(&parts.genesis) else {
        parts.tally.send_modify(|tally| tally.shun(accused));
        return Ok(());
    };
    if charge.base().is_some() {
        check_own_disk(parts, base).await?;
    }
    let mut status = parts.status.borrow().clone();
    status.deviants.extend(&accused);
    status.stopped = REPLICAS - status.deviants.len() < QUORUM;
    let evidence = format!("evidence-{}", status.deviants.len());
    status.deviation = Some(Deviation { finding, evidence: evidence.clone() });
    let told = status.notice().expect("it has a deviation");

    parts.log_replayer.flush_witness().await?;
    let after = after.unwrap_or(base.head(&parts.genesis).index);
    let (folder, log, history) = (parts.folder.clone(), parts.log.clone(), parts.history.clone());
    let (base, saved) = (base.clone(), status.clone());
    let genesis = parts.genesis.clone();
    let saving = parts.on_disk(move || {
        let mut file = folder.create(&evidence)?;
        write_evidence(&mut file, &genesis, &charge, (&base, &*folder), (&log, after))?;
        file.commit()?;
        tracing::error!(stopped = saved.stopped, "{told}");
        history.map_or(Ok(()), |history| history.note_deviation(told, saved.stopped))?;
        saved.save(&*folder)
    });
    saving.await?;
    parts.tally.send_modify(|tally| tally.shun(accused));
    parts.status.send_modify(|now| {
        now.deviation = status.deviation;
        now.deviants = status.deviants;
        now.stopped = status.stopped;
    });
    // Nothing more may be filed or run, and the mirror is about to drop this task.
    if status.stopped { std::future::pending().await } else { Ok(()) }
}

/// The file is for strangers, so step proofs and contradictions are withheld from it. An entry stays whole only
/// if that is needed to show that it is forged: its proof does not show what it states.
fn write_evidence(
    file: &mut dyn Write,
    genesis: &Genesis,
    charge: &Charge,
    (base, folder): (&Base, &dyn Folder),
    (log, mut after): (&Log, u64),
) -> io::Result<()> {
    write_header(file, charge)?;
    if charge.base().is_some() {
        if let Some(mut frames) = base.rows(folder)? {
            while let Some(mut rows) = frames::read_rows(&mut frames)? {
                withhold_rows(&mut rows);
                frames::write_rows(file, &rows)?;
            }
        }
        frames::write_rows(file, &[])?;
    }
    let Some(last) = charge.last_entry() else { return Ok(()) };
    let is_forged = |record: &Record| {
        matches!(charge, Charge::Forgery { .. })
            && CheckedEntry::new(genesis, record.clone()).is_err()
    };
    let shown = |Stored { record, .. }| {
        let public =
            Record { commands: withhold_commands(&record.commands).into_owned().into(), ..record };
        if is_forged(&record) && !is_forged(&public) { record } else { public }
    };
    loop {
        let records = Vec::from_iter(log.read(after, last)?.into_iter().map(shown));
        frames::write_records(file, &records)?;
        after += records.len() as u64;
        if records.is_empty() {
            return Ok(());
        }
    }
}
