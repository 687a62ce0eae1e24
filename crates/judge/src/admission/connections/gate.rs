//! Applies the policies of [handshakes](super::handshakes) and [slots](super::slots) to live
//! connections. It knows no socket, so the simulator runs it too.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;
use tollgate_listener::Owner;
use tollgate_protocol::{PartyKey, Query, Reply};

use super::handshakes::{Handshakes, Place};
use super::slots::{Slots, Step};
use crate::Replica;
use crate::clock_driver::SlotQueue;
use crate::consensus::reads::Asker;

/// Parties have slots for this many eighths of the connections that would fit if they made no calls.
/// By default that is 2,048, which leaves a third of the memory for busy connections and strangers.
const SLOTS_EIGHTHS: usize = 3;

/// Decides who may connect to one replica's port for parties.
pub struct Gate {
    replica: Replica,
    handshakes: Arc<Mutex<Handshakes<oneshot::Sender<()>>>>,
    slots: Arc<Mutex<Slots<Arc<Notify>>>>,
    lines_per_slot: usize,
}

/// A place in the queue for a handshake, until it is dropped.
pub struct HandshakePlace {
    handshakes: Arc<Mutex<Handshakes<oneshot::Sender<()>>>>,
    place: Option<Place>,
    /// A holder's, which closes if it is displaced.
    displaced: Option<oneshot::Receiver<()>>,
}

/// A bonded party's slot, until it is dropped.
pub struct Slot {
    slots: Arc<Mutex<Slots<Arc<Notify>>>>,
    number: u64,
}

/// All slots are taken, and the party must ask again.
pub struct MustWait;

fn now() -> std::time::Instant {
    Instant::now().into_std()
}

impl Gate {
    /// For a port whose memory holds so many idle gRPC `connections`. So many lines share the slot of one.
    pub fn new(replica: &Replica, connections: usize, lines_per_slot: usize) -> Self {
        Self {
            replica: replica.clone(),
            handshakes: Arc::new(Handshakes::new(connections).into()),
            slots: Arc::new(Slots::new(Self::slots(connections) * lines_per_slot, now()).into()),
            lines_per_slot,
        }
    }

    pub(super) const fn slots(connections: usize) -> usize {
        (connections * SLOTS_EIGHTHS).div_ceil(8)
    }

    pub(super) fn lines_per_slot(&self) -> usize {
        self.lines_per_slot
    }

    fn width(&self, is_line: bool) -> usize {
        if is_line { 1 } else { self.lines_per_slot }
    }

    /// Who answers for a connection with `party`'s ticket. Keys cost nothing, so None without an account.
    pub fn owner(&self, party: PartyKey) -> Option<Owner> {
        owner(&self.replica, party)
    }

    /// Whether to accept no more connections for now.
    pub fn is_backed_up(&self) -> bool {
        self.handshakes.lock().is_backed_up()
    }

    /// None if the connection must be closed.
    pub fn queue(&self, owner: Owner) -> Option<HandshakePlace> {
        let mut displaced = None;
        let channel = || {
            let (sender, receiver) = oneshot::channel();
            displaced = Some(receiver);
            sender
        };
        let place = self.handshakes.lock().join(owner, channel)?;
        Some(HandshakePlace { handshakes: self.handshakes.clone(), place: Some(place), displaced })
    }

    /// A slot, if `owner` needs one. Replicas' own probes and the operator do not. `evicted` is
    /// notified if the connection must later be closed to make room.
    pub async fn admit(
        &self,
        owner: Owner,
        is_line: bool,
        evicted: &Arc<Notify>,
    ) -> Result<Option<Slot>, MustWait> {
        let genesis = &self.replica.machine.genesis;
        let Owner::Party(party) = owner else { return Ok(None) };
        if genesis.replicas.contains(&party) || party == genesis.operator {
            return Ok(None);
        }
        let mut step = self.slots.lock().request(now(), party, self.width(is_line));
        loop {
            match step {
                Step::Admit(other) => {
                    other.inspect(|other| other.notify_one());
                    return Ok(Some(self.take_slot(party, is_line, evicted)));
                }
                Step::Wait => {
                    self.replica.machine.meters.parties_told_to_wait.add(1);
                    return Err(MustWait);
                }
                Step::LookUp(key, request) => {
                    let is_in_dispute = self.is_in_dispute(key).await;
                    step = self.slots.lock().resume(now(), request, is_in_dispute);
                }
            }
        }
    }

    /// A slot, free or not, for a party that has become bonded on an open connection.
    pub fn take_slot(&self, party: PartyKey, is_line: bool, evicted: &Arc<Notify>) -> Slot {
        let number = self.slots.lock().take(party, self.width(is_line), evicted.clone());
        Slot { slots: self.slots.clone(), number }
    }

    /// Whether many slots are free.
    pub fn has_room(&self) -> bool {
        self.slots.lock().has_room()
    }

    /// How many slots are taken.
    pub fn slots_taken(&self) -> usize {
        self.slots.lock().taken()
    }

    /// Who is waiting for a slot. So many parties have ever been evicted for want of memory.
    pub fn slot_queue(&self, evictions: u64) -> SlotQueue {
        let is_served = self.replica.clock.path_probe.served_parties();
        self.slots.lock().queue(now(), evictions, is_served)
    }

    /// Whether `party` owes a move, or has a game in which it may at any moment. A replica that is
    /// behind may wrongly say no, but the party keeps asking them all.
    async fn is_in_dispute(&self, party: PartyKey) -> bool {
        let reply = self.replica.reads.ask_rules(Query::Account(party), Asker::Party(None)).await;
        let Ok(Reply::Account(Some(account))) = reply else { return false };
        account.owed_moves > 0 || account.obligations.iter().any(|on| on.games > 0)
    }
}

/// See [`Gate::owner`]. The replica's own key counts as bonded, because it probes its own port.
pub(super) fn owner(replica: &Replica, party: PartyKey) -> Option<Owner> {
    if replica.machine.was_bonded(party) || party == replica.identity.key() {
        return Some(Owner::Party(party));
    }
    replica.machine.hints.has_account(party).then_some(Owner::Holder(party))
}

impl HandshakePlace {
    /// Waits for `turn`, and keeps the place from then on. None if it is displaced first.
    pub async fn wait_for<F: Future>(&mut self, turn: F) -> Option<F::Output> {
        let displaced = futures::future::OptionFuture::from(self.displaced.take());
        let turn = tokio::select! {
            biased;
            Some(_) = displaced => return None,
            turn = turn => turn,
        };
        self.handshakes.lock().keep(self.place.as_mut()?).then_some(turn)
    }
}

impl Drop for HandshakePlace {
    fn drop(&mut self) {
        self.place.take().into_iter().for_each(|place| self.handshakes.lock().leave(place));
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.slots.lock().release(self.number);
    }
}
