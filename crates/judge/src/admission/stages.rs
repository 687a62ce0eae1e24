//! Takes one batch through the stages, in their order.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::Either;
use tokio::sync::watch;
use tokio::time::Instant;
use tollgate_protocol::{Outcome, PartyKey, Query, Refusal, Reply, all_valid};
use tollgate_wire::Response;

use super::certify::{add_paths, certify};
use super::checked::{ApplyResult, Checked, Logged};
use super::forward::Forwarder;
use super::guarantee::{Hold, paid_ms};
use super::metrics::{Latencies, queue_readings};
use super::origin::Origin;
use super::precheck::{self, Prechecked, Received};
use super::proposer::Proposer;
use super::queue::Flow;
use super::quota::{Charge, Payer, Quotas, Sizes};
use super::signatures::Signatures;
use crate::clock_driver::{ClockDriver, WaitingBatch};
use crate::consensus::peer::{Peers, refuse};
use crate::consensus::raft::{Leadership, Raft};
use crate::consensus::receipts::Receipts;
use crate::halt::Halt;
use crate::host::Host;
use crate::leadership::Monitor;
use crate::metrics::Reading;
use crate::payloads::{Payloads, Verified};
use crate::recovery::Rejoin;
use crate::state::{Machine, RulesReply};
use crate::{Config, ReplicaId, proto};

pub(crate) struct Admission {
    pub proposer: Proposer,
    pub latencies: Latencies,
    pub(super) machine: Arc<Machine>,
    id: ReplicaId,
    pub receipts: Arc<Receipts>,
    halt: Halt,
    pub rejoin: Arc<Rejoin>,
    leadership: watch::Receiver<Leadership>,
    forwarder: Forwarder,
    pub clock: Arc<ClockDriver>,
    signatures: Signatures,
    quotas: Quotas,
    payloads: Arc<Payloads>,
    origins: AtomicU64,
}

impl Admission {
    pub fn new(
        config: &Config,
        host: &Host,
        (payloads, receipts): (Arc<Payloads>, Arc<Receipts>),
        rejoin: Arc<Rejoin>,
        leadership: watch::Receiver<Leadership>,
        clock: Arc<ClockDriver>,
        halt: Halt,
    ) -> Self {
        let machine = payloads.machine().clone();
        let forwarder = Forwarder::default();
        let signatures = Signatures::new(machine.clone(), host.cpu.clone());
        let proposer = Proposer::new(machine.clone(), signatures.queue.clone(), host.draw_secret);
        Self {
            proposer,
            latencies: Latencies::default(),
            machine,
            id: config.id,
            receipts,
            halt,
            rejoin,
            leadership,
            forwarder,
            clock,
            signatures,
            quotas: Quotas::new(config.genesis.settings.max_tick_ms),
            payloads,
            origins: AtomicU64::new(0),
        }
    }

    /// Starts to forward and to propose, on the calling runtime.
    pub fn start(&self, raft: Raft, peers: Peers, monitor: Arc<Monitor>) {
        let Self { id, halt, leadership, .. } = self;
        halt.spawn(self.forwarder.clone().run(peers, leadership.clone()));
        halt.spawn(self.proposer.clone().run(
            *id,
            raft,
            monitor,
            self.clock.clone(),
            leadership.clone(),
        ));
    }

    /// For a new connection.
    pub fn origin(&self) -> Arc<Origin> {
        Arc::new(Origin::new(self.origins.fetch_add(1, Ordering::Relaxed)))
    }

    /// The leader, if this replica serves parties and knows of one.
    pub fn leader(&self) -> Option<ReplicaId> {
        let leader = self.leadership.borrow().leader;
        leader.filter(|_| self.rejoin.is_serving() && self.halt.check().is_ok())
    }

    pub fn readings(&self) -> [Reading; 2] {
        queue_readings(&[
            self.signatures.queue.depth_and_age(),
            self.forwarder.queue().depth_and_age(),
            self.proposer.queue().depth_and_age(),
        ])
    }

    /// The response to a batch that was sent in `term`, and what became of it in the log.
    pub(super) async fn answer(
        self: &Arc<Self>,
        batch: Received,
        cost: u64,
        term: u64,
        origin: &Origin,
    ) -> (Response, Option<Logged>) {
        match self.outcomes(batch, cost, term, origin).await.filter(|_| self.halt.check().is_ok()) {
            Some(Ok((outcomes, logged))) => (Response::Outcomes(outcomes), logged),
            Some(Err(refusal)) => (Response::Refused(refusal), None),
            None => (self.elsewhere(), None),
        }
    }

    /// None if this replica cannot tell what became of the batch.
    async fn outcomes(
        self: &Arc<Self>,
        batch: Received,
        cost: u64,
        term: u64,
        origin: &Origin,
    ) -> Option<Result<(Vec<Outcome>, Option<Logged>), Refusal>> {
        let leading = self.leader()? == self.id;
        let (body, signer) = (&batch.signed.body, batch.signed.signer);
        let barred =
            self.rejoin.barred_readers.barred_in(signer, body, &self.machine).await.ok()?;
        let (class, has_claims) = (body.lane(), !batch.payloads.is_empty());
        // Log time is held back from now on, so that the wait for a signature check costs the party
        // none.
        let flow = origin.flow(body, &self.machine);
        let take_hold = || match leading {
            true => (self.proposer.hold(flow, body.full_cost()), None),
            false => (None, self.wait(flow, body.full_cost())),
        };
        let mut hold = if matches!(flow, Flow::Bonded(..)) { take_hold() } else { (None, None) };

        if let Some(Prechecked { refusals, .. }) = precheck::moot(&self.machine, body) {
            return Some(Ok((refusals.among(vec![]), None)));
        }
        let sizes = Sizes::of(body, &batch.payloads);
        let upkeep = Sizes::of_upkeep(body).filter(|_| signer != self.machine.genesis.operator);
        // A connection's owner pays at once. A signer pays only for what it is known to have signed.
        let paid = match flow {
            Flow::Bonded(owner, _) => {
                Some(self.quotas.charge(Payer::Bonded(owner, class), &sizes).await)
            }
            // A buyer's debt runs off slowly, and log time must not wait for that.
            Flow::Buyer(owner) => {
                let charge = self.quotas.charge(Payer::Account(owner), &sizes).await;
                hold = take_hold();
                Some(charge)
            }
            Flow::Stranger(_) => None,
        };
        let prechecked = self.precheck(batch, barred, flow, cost, term).await;
        // A signature check counts as progress only while no batch waits to be forwarded.
        hold.1
            .iter()
            .filter(|_| self.forwarder.queue().is_empty())
            .for_each(WaitingBatch::note_progress);
        let Prechecked { refusals, rest, payloads } = match prechecked {
            Some(Ok(prechecked)) if prechecked.rest.is_some() || has_claims => prechecked,
            unlogged => {
                paid.into_iter().for_each(Charge::cancel);
                return Some(unlogged?.map(|it| (it.refusals.among(vec![]), None)));
            }
        };
        let charge = match paid {
            Some(charge) => charge,
            None => self.quotas.charge(self.payer(signer).await?, &sizes).await,
        };
        let Some(rest) = rest else { return Some(Ok((refusals.among(vec![]), None))) };
        let upkeep = match upkeep {
            Some(sizes) => Some(self.quotas.charge(Payer::Upkeep(signer), &sizes).await),
            None => None,
        };
        let Some(applied) = self.commit_batch(rest, payloads, term, hold).await else {
            charge.cancel();
            return None;
        };
        let (entry, trip) = (applied.entry, Duration::from_micros(applied.trip_us));
        let applied_at = Instant::now();
        let Some(outcomes) = certify(&self.receipts, signer, applied).await else {
            charge.cancel();
            return None;
        };
        // Signatures travel for up to one more round trip, which is no sign of a queue.
        let trip = trip + applied_at.elapsed().min(trip);
        let outcomes = refusals.among(outcomes);
        self.quotas.settle(&charge, &sizes, &outcomes);
        let room = cost * upkeep.iter().map(Charge::room).fold(charge.room(), u64::min);
        Some(Ok((outcomes, Some(Logged { entry, trip, room }))))
    }

    /// A follower cannot hold log time back, so it records that a batch is waiting and tells the
    /// leader. None if log time does not wait for `flow`.
    fn wait(&self, flow: Flow, cost: u64) -> Option<WaitingBatch> {
        let owner = match flow {
            Flow::Bonded(party, class) => (party, Some(class)),
            Flow::Buyer(buyer) => (buyer, None),
            Flow::Stranger(_) => return None,
        };
        Some(
            self.clock
                .path_probe
                .lag
                .wait(owner, paid_ms(&self.machine.genesis.settings, flow, cost)?),
        )
    }

    /// None if a later term than `term` has begun meanwhile, or the replica is stopping.
    async fn precheck(
        self: &Arc<Self>,
        batch: Received,
        barred: Vec<usize>,
        flow: Flow,
        cost: u64,
        term: u64,
    ) -> Option<Result<Prechecked, Refusal>> {
        let admission = self.clone();
        let gather = move |signatures: &mut _| {
            (!admission.is_stale(term)).then(|| {
                precheck::gather_signatures(&admission.machine, &batch.signed, signatures);
                (admission, batch)
            })
        };
        let check = move |gathered: Option<(Arc<Self>, _)>, verdicts: &[bool]| {
            gathered.map(|(admission, batch)| {
                precheck::check(&admission.machine, batch, &barred, flow, verdicts)
            })
        };
        self.signatures.verify(flow, cost, gather, check).await?
    }

    /// Who pays for a batch from a stranger's connection. None if the replica is stopping.
    async fn payer(&self, signer: PartyKey) -> Option<Payer> {
        let has_account = self.machine.was_bonded(signer) || {
            let account = self.machine.query(Query::Account(signer), None, || {}).await.ok()?;
            matches!(account, RulesReply::Whole(Reply::Account(Some(_))))
        };
        Some(if has_account { Payer::Account(signer) } else { Payer::Anonymous })
    }

    async fn commit_batch(
        &self,
        mut batch: Checked,
        payloads: Vec<Verified>,
        term: u64,
        (hold, wait): (Option<Hold>, Option<WaitingBatch>),
    ) -> ApplyResult {
        if self.leader().filter(|_| !self.is_stale(term))? == self.id {
            batch.payloads = self.payloads.take_as_leader(payloads).await?;
            add_paths(&self.receipts, self.proposer.admit(batch, hold).await)
        } else {
            batch.payloads = self.payloads.take_as_follower(payloads).await;
            self.forwarder.forward(batch, wait).await
        }
    }

    /// Takes a batch that `follower` has checked and forwarded. It is checked again, and refused if
    /// the follower was wrong.
    pub async fn take_forwarded(
        self: Arc<Self>,
        follower: ReplicaId,
        batch: Checked,
        riders: Vec<proto::Payload>,
    ) -> io::Result<ApplyResult> {
        // The cost has not been checked yet. It only decides the batch's place in the queue.
        let (flow, cost) = (batch.flow, batch.full_cost.min(u32::MAX.into()));
        let (hold, admission) = (self.proposer.hold(flow, cost), self.clone());
        let machine = self.machine.clone();
        let gather = move |signatures: &mut _| (batch.check_again(&machine, signatures), batch);
        // The hold moves into the job, so a follower that stops reading answers cannot pause log
        // time.
        let admit = move |(ids, batch), verdicts: &[bool]| {
            let ids: Vec<_> = all_valid(verdicts).and(ids)?;
            Ok::<_, Refusal>(match ids.is_empty() {
                true => Either::Left(admission.proposer.admit(batch, hold)),
                false => Either::Right((batch, ids, admission.payloads.check_riders(riders)?)),
            })
        };
        let Some(checked) = self.signatures.verify(flow, cost, gather, admit).await else {
            return Ok(None);
        };
        let (batch, ids, riders) = match checked.map_err(|why| refuse(follower, why))? {
            Either::Left(admitted) => return Ok(self.for_follower(admitted.await)),
            Either::Right(with_claims) => with_claims,
        };
        Ok(match self.payloads.take_forwarded(follower, ids, riders).await? {
            Some(payloads) => {
                self.for_follower(self.proposer.admit(Checked { payloads, ..batch }, None).await)
            }
            None => None,
        })
    }

    /// The follower's way here and back is no sign of a queue. It is taken to be as long as a quorum's.
    fn for_follower(&self, applied: ApplyResult) -> ApplyResult {
        let mut applied = add_paths(&self.receipts, applied)?;
        applied.trip_us += self.proposer.distance().as_micros() as u64;
        Some(applied)
    }

    pub(super) fn term(&self) -> u64 {
        self.leadership.borrow().term
    }

    /// Whether a batch that was sent in `term` has been given up on by its sender, or soon will be.
    pub(super) fn is_stale(&self, term: u64) -> bool {
        term < self.term()
    }

    pub(super) fn elsewhere(&self) -> Response {
        Response::Elsewhere { leader: self.leader() }
    }
}
