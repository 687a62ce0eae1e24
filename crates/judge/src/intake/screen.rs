//! All that is decided about a batch before the log, on the replica that it was sent to. The
//! cheapest questions come first.

use std::io;

use tokio::sync::OwnedSemaphorePermit;
use tollgate_protocol::{Act, Batch, Refusal, Signed, encode};
use tollgate_rules::Entry;

use super::Checked;
use super::twins::Proving;
use crate::Replica;
use crate::host::Pool;
use crate::state::Command;

/// How often a batch waits for a twin. Bad proofs can delay a good one no longer than this.
const TWIN_WAITS: usize = 3;

/// For each act of a batch, its refusal if the log need not hear of it.
type Refusals = Vec<Option<Refusal>>;

pub struct Screened {
    pub refusals: Refusals,
    /// The other acts, if there are any.
    pub rest: Option<Checked>,
    pub proving: Option<Proving>,
}

impl Replica {
    /// `turn` is the session's leave to have a signature checked.
    pub(super) async fn screen(
        &self,
        batch: Signed<Batch>,
        mut turn: OwnedSemaphorePermit,
    ) -> io::Result<Result<Screened, Refusal>> {
        let mut proving = None;
        for _ in 0..TWIN_WAITS {
            let live = batch.body.acts.iter().filter(|act| self.machine.digest.moot(act).is_none());
            match self.intake.twins.enter(batch.body.lane(), live) {
                Ok(entered) => {
                    proving = entered;
                    break;
                }
                Err(twin) => {
                    self.machine.meters.twin_waits.add(1);
                    let turns = turn.semaphore().clone();
                    drop(turn);
                    twin.ended().await;
                    turn = turns.acquire_owned().await.map_err(io::Error::other)?;
                }
            }
        }
        // Asked after the twins, since one may have been applied and gone just before that.
        let refusals: Refusals =
            batch.body.acts.iter().map(|act| self.machine.digest.moot(act)).collect();
        let moot = refusals.iter().flatten().count();
        self.machine.meters.moot_acts.add(moot as u64);
        if moot == refusals.len() {
            // A verdict is no secret, so there is no call to look at the signature.
            return Ok(Ok(Screened { refusals, rest: None, proving }));
        }
        let (signer, replica) = (batch.signer, self.clone());
        let checked = self.host.cpu.run(Pool::Signatures, move || replica.check(batch, refusals));
        let (refusals, mut rest) = match checked.await? {
            Ok(checked) => checked,
            Err(refusal) => return Ok(Err(refusal)),
        };
        if let Some(rest) = &mut rest {
            let has_share =
                signer == self.machine.genesis.operator || self.machine.is_bonded(signer).await?;
            rest.sharer = has_share.then_some(signer);
        }
        Ok(Ok(Screened { refusals, rest, proving }))
    }

    /// Checks the signature, and each act that has not been refused yet.
    fn check(
        &self,
        batch: Signed<Batch>,
        refusals: Refusals,
    ) -> Result<(Refusals, Option<Checked>), Refusal> {
        let (cluster, signer) = (self.machine.genesis.cluster, batch.signer);
        let mut stopwatch = self.machine.stopwatch();
        let verdicts = batch.verify(cluster).map(|()| {
            let verdicts = batch.body.acts.iter().zip(refusals).map(|(act, refusal)| {
                let refusal = refusal.or_else(|| act.check(cluster, signer).err());
                // These have nothing to check, and reading the clock would be all their cost.
                if !matches!(act, Act::Pick { .. } | Act::Challenge { .. }) {
                    stopwatch.lap();
                }
                refusal
            });
            Refusals::from_iter(verdicts)
        });
        stopwatch.lap();
        let verdicts = verdicts?;
        let (lane, mut acts) = (batch.body.lane(), batch.body.acts);
        let mut passed = verdicts.iter().map(Option::is_none);
        acts.retain(|_| passed.next().expect("there is a verdict for each act"));
        let rest = (!acts.is_empty()).then(|| Checked {
            sharer: None,
            lane,
            acts: acts.len(),
            command: encode(&Command::Rules(Entry::Acts { signer, acts })),
        });
        Ok((verdicts, rest))
    }
}
