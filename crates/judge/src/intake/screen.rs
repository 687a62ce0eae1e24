//! All that is decided about a batch before the log, on the replica that it was sent to. The
//! cheapest questions come first.

use std::io;

use tokio::sync::OwnedSemaphorePermit;
use tollgate_protocol::{Act, Batch, Lane, Outcome, Refusal, Signed, encode};
use tollgate_rules::Entry;

use super::Checked;
use super::twins::Proving;
use crate::Replica;
use crate::host::{Pool, Stopwatch};
use crate::state::{Command, Machine};

/// How often a batch waits for a twin. Bad proofs can delay a good one no longer than this.
const TWIN_WAITS: usize = 3;

/// The acts of a batch that the log need not hear of, by their places in it.
pub struct Refusals(Vec<(usize, Refusal)>);

impl Refusals {
    /// The outcomes of the whole batch, given those of its other acts.
    pub fn among(self, others: Vec<Outcome>) -> Vec<Outcome> {
        if self.0.is_empty() {
            return others;
        }
        let (mut all, mut others) = (vec![], others.into_iter());
        for (place, refusal) in self.0 {
            all.extend(others.by_ref().take(place - all.len()));
            all.push(Err(refusal));
        }
        all.extend(others);
        all
    }
}

pub struct Screened {
    pub refusals: Refusals,
    /// The other acts, if there are any.
    pub rest: Option<Checked>,
    pub proving: Option<Proving>,
}

impl Screened {
    /// Whether ticks were right to wait for it. A batch that came after a verdict tells nothing.
    pub fn is_fit(&self) -> Option<bool> {
        let is_moot = || self.refusals.0.iter().all(|(_, it)| matches!(it, Refusal::Settled(_)));
        self.rest.as_ref().map(|rest| rest.holds_clock).or_else(|| (!is_moot()).then_some(false))
    }
}

impl Replica {
    pub(super) async fn screen(
        &self,
        batch: Signed<Batch>,
        lane: Lane,
        mut turn: OwnedSemaphorePermit,
    ) -> io::Result<Result<Screened, Refusal>> {
        let (hints, acts, mut proving) = (&self.machine.hints, &batch.body.acts, None);
        for _ in 0..TWIN_WAITS {
            let proofs = acts.iter().filter(|act| matches!(act, Act::Prove { .. }));
            match self.intake.twins.enter(lane, proofs.filter(|act| hints.moot(act).is_none())) {
                Ok(entered) => {
                    proving = entered;
                    break;
                }
                Err(twin) => {
                    self.machine.meters.twin_waits.add(1);
                    let (turns, size) = (turn.semaphore().clone(), turn.num_permits() as u32);
                    drop(turn);
                    twin.ended().await;
                    turn = turns.acquire_many_owned(size).await.map_err(io::Error::other)?;
                }
            }
        }
        // A verdict is no secret, so if it answers every act there is no call to see the signature.
        let moot = acts.iter().enumerate().map(|(place, act)| Some((place, hints.moot(act)?)));
        if let Some(moot) = moot.collect() {
            self.machine.meters.moot_acts.add(acts.len() as u64);
            return Ok(Ok(Screened { refusals: Refusals(moot), rest: None, proving }));
        }
        let (signer, replica) = (batch.signer, self.clone());
        let checked = self.host.cpu.run(Pool::Signatures, move || replica.check(batch, lane));
        let (refusals, mut rest) = match checked.await? {
            Ok(checked) => checked,
            Err(refusal) => return Ok(Err(refusal)),
        };
        if let Some(rest) = &mut rest {
            let has_share =
                signer == self.machine.genesis.operator || self.machine.is_bonded(signer).await?;
            rest.sharer = has_share.then_some(signer);
            let now = self.machine.now();
            rest.holds_clock =
                lane.is_timed() && has_share && !self.machine.waste.is_wasteful(signer, lane, now);
            // No proof may be kept waiting for one that the clock does not wait for.
            proving = proving.filter(|_| rest.holds_clock);
        }
        Ok(Ok(Screened { refusals, rest, proving }))
    }

    /// Parts the acts that the log is to hear of from those that are refused.
    fn check(
        &self,
        batch: Signed<Batch>,
        lane: Lane,
    ) -> Result<(Refusals, Option<Checked>), Refusal> {
        let refusals = self.machine.timed(|| {
            let mut stopwatch = self.machine.stopwatch();
            (self.sift(&batch, &mut stopwatch), stopwatch.longest())
        })?;
        let moot = refusals.iter().filter(|(_, it)| matches!(it, Refusal::Settled(_)));
        self.machine.meters.moot_acts.add(moot.count() as u64);
        let Signed { body: Batch { mut acts }, signer, .. } = batch;
        let (mut places, mut refused) = (0.., refusals.iter().map(|(place, _)| *place).peekable());
        acts.retain(|_| places.next().is_none_or(|place| refused.next_if_eq(&place).is_none()));
        let rest = (!acts.is_empty()).then(|| Checked {
            sharer: None,
            holds_clock: false,
            lane,
            acts: acts.len(),
            command: encode(&Command::Rules(Entry::Acts { signer, acts })),
        });
        Ok((Refusals(refusals), rest))
    }

    /// Checks the signature, and then each act.
    fn sift(
        &self,
        batch: &Signed<Batch>,
        stopwatch: &mut Stopwatch,
    ) -> Result<Vec<(usize, Refusal)>, Refusal> {
        let Machine { hints, genesis, .. } = &*self.machine;
        let verified = batch.verify(genesis.cluster);
        stopwatch.lap();
        verified?;
        let mut refusals = vec![];
        for (place, act) in batch.body.acts.iter().enumerate() {
            let refusal =
                hints.moot(act).or_else(|| act.check(genesis.cluster, batch.signer).err());
            refusals.extend(refusal.map(|refusal| (place, refusal)));
            // Moves have nothing to check here, and reading the clock would be all their cost.
            if !matches!(act, Act::Challenge { .. }) && act.lane() != Lane::Moves {
                stopwatch.lap();
            }
        }
        stopwatch.lap();
        Ok(refusals)
    }
}
