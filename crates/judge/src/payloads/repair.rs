//! Sees that the store holds the payload of every live answer, and little else.
//!
//! A snapshot brings no payloads, a replica that catches up may skip them, and a disk may rot. All three
//! are mended in one way: a *sweep* lists what the store lacks, and fetches it from peers. A replica
//! votes, appends and answers meanwhile, but it is not [whole](Repair::is_whole).

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tollgate_protocol::AnswerNo;
use tollgate_segments::{Id, Live, Lookup, Packed, Scrubbed, Store};

use super::commit_check::CommitMark;
use super::disk::PayloadDisk;
use super::fetch::{Fetcher, MAX_WANTED, Wanted};
use crate::halt::Halt;
use crate::state::live_answers;

/// One step of a sweep fetches no more than this many answers, or a little over this many tokens.
const STEP_ANSWERS: usize = MAX_WANTED / MAX_STEP_GROWTH as usize;
const STEP_TOKENS: usize = 4 << 20;
/// A step costs a round trip whatever its size. So it grows by as much again for each such span of that,
const STEP_ROUND_TRIP: Duration = Duration::from_millis(40);
/// up to this many times its size.
const MAX_STEP_GROWTH: u64 = 4;
/// The rules are asked about so many answers at a time, since entries wait meanwhile.
const ROWS_AT_ONCE: usize = 64;
/// The pause before a sweep is tried again, if a peer that may have a payload was silent.
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const UPKEEP_PERIOD: Duration = Duration::from_secs(1);
/// What is scrubbed in each period: a terabyte in three days.
const SCRUB_BYTES: usize = 4 << 20;
/// The pause between two passes of the scrub.
const SCRUB_PAUSE: Duration = Duration::from_secs(10);

pub(crate) struct Repair {
    disk: Arc<PayloadDisk>,
    fetcher: Arc<Fetcher>,
    commit_mark: Arc<dyn CommitMark>,
    is_sweeping: watch::Sender<bool>,
    /// The live answers whose payloads every replica has said that it lacks.
    lost: Mutex<BTreeSet<u64>>,
}

impl Repair {
    pub(super) fn start(
        disk: Arc<PayloadDisk>,
        fetcher: Arc<Fetcher>,
        commit_mark: Arc<dyn CommitMark>,
        halt: &Halt,
    ) -> Arc<Self> {
        let repair = Arc::new(Self {
            disk,
            fetcher,
            commit_mark,
            is_sweeping: watch::Sender::new(false),
            lost: Mutex::default(),
        });
        let (sweeper, scrubber) = (repair.clone(), repair.clone());
        // They fail only when the replica stops.
        halt.spawn(async move { drop(sweeper.keep_whole().await) });
        halt.spawn(async move { drop(scrubber.collect_and_scrub().await) });
        repair
    }

    /// Whether the store has the payload of every live answer that has been applied here, unless no
    /// replica has it.
    pub fn is_whole(&self) -> bool {
        // A sweep that takes or gives back a suspicion is under way while it does so.
        let suspect_from = self.disk.bindings.suspect_from.borrow();
        suspect_from.is_none() && !*self.is_sweeping.borrow()
    }

    /// Up to `limit` of the answers from `first` on whose payloads every replica has said that it lacks.
    pub fn lost_from(&self, first: AnswerNo, limit: usize) -> Vec<AnswerNo> {
        self.lost.lock().range(first.0..).take(limit).copied().map(AnswerNo).collect()
    }

    pub async fn wait_until_whole(&self) {
        let mut sweeps = self.is_sweeping.subscribe();
        while !self.is_whole() {
            let _ = sweeps.changed().await;
        }
    }

    async fn keep_whole(&self) -> io::Result<()> {
        let bindings = &self.disk.bindings;
        loop {
            let _ = bindings.suspect_from.subscribe().wait_for(Option::is_some).await;
            self.is_sweeping.send_replace(true);
            let first = bindings.suspect_from.send_replace(None).unwrap_or_default();
            if let Some(unresolved) = self.sweep(first).await? {
                bindings.suspect(unresolved);
                sleep(RETRY_PAUSE).await;
            }
            self.is_sweeping.send_replace(false);
        }
    }

    /// Fetches what the answers from `first` on lack, and notes those that are lost to every replica.
    /// Returns the first that a silent peer may yet have.
    async fn sweep(&self, mut first: u64) -> io::Result<Option<u64>> {
        let live = self.live().await?;
        self.lost.lock().retain(|&answer| answer < first);
        let mut unresolved = None;
        loop {
            let live = live.clone();
            let limit = STEP_ANSWERS * self.step_growth();
            let list = move |store: &Store| store.missing(&live, first, limit);
            let missing = self.disk.with_store(list).await?;
            let Some((wanted, last)) = self.name_payloads(&missing).await? else { break };
            let (lacking, is_final) = self.refill(wanted).await?;
            match is_final {
                true => self.lost.lock().extend(lacking),
                false => unresolved = unresolved.or(lacking.first().copied()),
            }
            first = last + 1;
        }
        Ok(unresolved)
    }

    fn step_growth(&self) -> usize {
        let round_trip_us = self.disk.machine.meters.peer_round_trip_us.get();
        MAX_STEP_GROWTH.min(1 + round_trip_us / STEP_ROUND_TRIP.as_micros() as u64) as usize
    }

    /// The payloads of the first of `answers`, as many as make one step, and the last answer looked at.
    async fn name_payloads(&self, answers: &[u64]) -> io::Result<Option<(Vec<Wanted>, u64)>> {
        let (mut wanted, mut tokens) = (vec![], 0);
        for answers in answers.chunks(ROWS_AT_ONCE).map(<[u64]>::to_vec) {
            let reading = self.disk.machine.with_rules(|rules| {
                Vec::from_iter(answers.into_iter().filter_map(|it| rules.kept_claim(AnswerNo(it))))
            });
            for claim in reading.await? {
                let (AnswerNo(answer), lengths) = (claim.summary.answer, claim.summary.lengths);
                wanted.push((claim.payload_id.0, Some(answer)));
                tokens += (lengths.prompt + lengths.steering + lengths.output) as usize;
                if tokens >= STEP_TOKENS * self.step_growth() {
                    return Ok(Some((wanted, answer)));
                }
            }
        }
        Ok(answers.last().map(|&last| (wanted, last)))
    }

    /// Durably stores those of `wanted` that can be had. Returns the other answers, and whether every
    /// peer has said that it lacks them.
    async fn refill(&self, wanted: Vec<Wanted>) -> io::Result<(BTreeSet<u64>, bool)> {
        let (mut copies, wanted) = self.disk.with_store(|store| find_own(store, wanted)).await?;
        if !(copies.is_empty() && wanted.is_empty()) {
            self.commit_mark.raise(self.disk.machine.applied().index)?;
        }
        let mut lacking = BTreeSet::from_iter(wanted.iter().filter_map(|&(_, answer)| answer));
        let (found, is_final) = self.fetcher.fetch_answers(wanted).await;
        copies.extend(found.iter().map(|(no, it)| (*no, it.id(), it.packed().clone())));
        found.iter().for_each(|(answer, _)| _ = lacking.remove(answer));
        self.disk.machine.meters.payloads_refilled.add(copies.len() as u64);
        let began = Instant::now();
        self.disk
            .with_store(move |store| store.restore(&copies).and_then(|()| store.sync()))
            .await?;
        // New claims' flushes get the disk to themselves for half of the time.
        sleep(began.elapsed().min(UPKEEP_PERIOD)).await;
        self.commit_mark.sync().await?;
        Ok((lacking, is_final))
    }

    async fn collect_and_scrub(&self) -> io::Result<()> {
        let started = Instant::now();
        let (mut first, mut due_at) = (0, started);
        loop {
            sleep(UPKEEP_PERIOD).await;
            self.disk.collect(started.elapsed()).await?;
            if Instant::now() < due_at || !self.is_whole() {
                continue;
            }
            let live = self.live().await?;
            // A replica that lags asks for some that its peers have rightly deleted.
            self.lost.lock().retain(|&answer| live.starting_at(answer).next() == Some(answer));
            self.disk.machine.meters.payloads_lost.set(self.lost.lock().len() as u64);
            let scrub = move |store: &Store| store.scrub(&live, first, SCRUB_BYTES);
            let Scrubbed { next, damaged } = self.disk.with_store(scrub).await?;
            // A snapshot that came meanwhile has brought answers that the store has yet to hear of.
            if !self.is_whole() {
                continue;
            }
            if let Some(&answer) = damaged.first() {
                let count = damaged.len();
                tracing::warn!(
                    "cannot read {count} payloads, from answer {answer} on; asking peers"
                );
                self.disk.bindings.suspect(answer);
            }
            first = next.unwrap_or_default();
            due_at = Instant::now() + if next.is_some() { Duration::ZERO } else { SCRUB_PAUSE };
        }
    }

    async fn live(&self) -> io::Result<Arc<Live>> {
        self.disk.machine.with_rules(live_answers).await.map(Arc::new)
    }
}

/// A payload that is to be stored, with its answer and its id.
type Restored = (u64, Id, Packed);

/// Binds those of `wanted` whose payloads came after their entries. Returns the payloads that only a cache still
/// has, and those that must be fetched.
fn find_own(store: &Store, wanted: Vec<Wanted>) -> io::Result<(Vec<Restored>, Vec<Wanted>)> {
    let (mut cached, mut others) = (vec![], vec![]);
    for (id, answer) in wanted {
        match (store.get(&id, answer)?, answer) {
            (Lookup::Found(_), Some(answer)) if store.bind(answer, &id) => {}
            (Lookup::Found(payload), Some(answer)) => cached.push((answer, id, payload)),
            _ => others.push((id, answer)),
        }
    }
    Ok((cached, others))
}
