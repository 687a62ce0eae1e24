//! All that is decided about a batch before the log, on the replica that it was sent to. The
//! cheapest questions come first.

use tollgate_protocol::{Act, Batch, Lane, Outcome, Refusal, Signed, encode};
use tollgate_rules::Entry;

use super::Checked;
use super::queue::Flow;
use crate::Replica;
use crate::state::{Command, Machine};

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
}

impl Replica {
    /// None if a later term than `term` has begun meanwhile, or the replica is stopping.
    pub(super) async fn screen(
        &self,
        batch: Signed<Batch>,
        flow: Flow,
        cost: u64,
        term: u64,
    ) -> Option<Result<Screened, Refusal>> {
        let (hints, acts) = (&self.machine.hints, &batch.body.acts);
        // A verdict is no secret, so if it answers every act there is no call to see the signature.
        let moot = acts.iter().enumerate().map(|(place, act)| Some((place, hints.moot(act)?)));
        if let Some(moot) = moot.collect() {
            self.machine.meters.moot_acts.add(acts.len() as u64);
            return Some(Ok(Screened { refusals: Refusals(moot), rest: None }));
        }
        let replica = self.clone();
        let check = move || (!replica.is_stale(term)).then(|| replica.check(batch, flow, cost));
        self.sign_or_verify(flow, cost, check).await?
    }

    /// Parts the acts that the log is to hear of from those that are refused.
    fn check(&self, batch: Signed<Batch>, flow: Flow, cost: u64) -> Result<Screened, Refusal> {
        let refusals = self.sift(&batch)?;
        let moot = refusals.iter().filter(|(_, it)| matches!(it, Refusal::Settled(_)));
        self.machine.meters.moot_acts.add(moot.count() as u64);
        let Signed { body: Batch { mut acts }, signer, .. } = batch;
        let (mut places, mut refused) = (0.., refusals.iter().map(|(place, _)| *place).peekable());
        acts.retain(|_| places.next().is_none_or(|place| refused.next_if_eq(&place).is_none()));
        let rest = (!acts.is_empty()).then(|| Checked {
            flow,
            cost,
            acts: acts.len(),
            command: encode(&Command::Rules(Entry::Acts { signer, acts })),
        });
        Ok(Screened { refusals: Refusals(refusals), rest })
    }

    /// Checks the signature, and then each act.
    fn sift(&self, batch: &Signed<Batch>) -> Result<Vec<(usize, Refusal)>, Refusal> {
        let Machine { hints, genesis, .. } = &*self.machine;
        let mut stopwatch = self.machine.stopwatch("the signature of a batch");
        let verified = batch.verify(genesis.cluster);
        stopwatch.lap();
        verified?;
        stopwatch.subject = "an act before the log";
        let mut refusals = vec![];
        for (place, act) in batch.body.acts.iter().enumerate() {
            let refusal =
                hints.moot(act).or_else(|| act.check(genesis.cluster, batch.signer).err());
            refusals.extend(refusal.map(|refusal| (place, refusal)));
            // Moves have nothing to check here, and reading the clock would be all their cost.
            let is_trivial = matches!(act, Act::Challenge { .. }) || act.lane() == Lane::Moves;
            if !is_trivial || place + 1 == batch.body.acts.len() {
                stopwatch.lap();
            }
        }
        Ok(refusals)
    }
}
