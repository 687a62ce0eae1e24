//! A party's [line](tollgate_wire::ReplicaEnd), once its handshake is done.
//!
//! While its owner is bonded, the port's one loop serves it. Otherwise it has a task, and waits for the same
//! timed turns as its owner's gRPC connections would. So a key that stakes need not dial again.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio_rustls::server::TlsStream;
use tollgate_listener::{Charge, Connection, Owner, Served, Work};
use tollgate_wire::ReplicaEnd;

use super::caller::Caller;
use crate::clock_driver::Padder;

pub(super) type LineEnd = ReplicaEnd<TlsStream<Connection>, Padder>;

pub(super) struct Line {
    turns: Turns,
    /// Ready once the port has taken its memory or its slot away.
    evicted: BoxFuture<'static, ()>,
}

struct Turns {
    /// None once the line has ended.
    end: Option<LineEnd>,
    caller: Arc<Caller>,
    held: Charge,
    /// While it has a call, it does not give way to idle connections.
    work: Option<Work>,
}

impl Line {
    pub fn new(end: LineEnd, caller: Arc<Caller>, evicted: BoxFuture<'static, ()>) -> Box<Self> {
        let held = caller.port.memory.take_over_charge(&caller.tab);
        Box::new(Self { turns: Turns { end: Some(end), caller, held, work: None }, evicted })
    }

    /// Serves it until its owner is bonded, and then hands it to the loop.
    pub async fn serve(mut self: Box<Self>) {
        let caller = self.turns.caller.clone();
        let owner = || caller.share().owner;
        let until_bonded = poll_fn(|context| match owner() {
            Owner::Party(party) => Poll::Ready(Some(party)),
            _ => self.turns.take(context, false, &mut 0).map(|()| None),
        });
        let party = tokio::select! {
            biased;
            () = &mut self.evicted => None,
            party = caller.port.scheduler.run(owner, until_bonded) => party,
        };
        if let Some(party) = party {
            caller.port.rounds.serve(party, self);
        }
    }
}

impl Turns {
    /// Ready once the line has ended.
    fn take(
        &mut self,
        context: &mut Context,
        is_bonded: bool,
        spent_bytes: &mut usize,
    ) -> Poll<()> {
        self.end.take_if(|end| end.take_turn(context, spent_bytes).is_err());
        let Some(end) = &self.end else { return Poll::Ready(()) };
        let begin_work = || self.caller.tab.begin_work();
        self.work = end.has_calls().then(|| self.work.take().unwrap_or_else(begin_work));
        // The charge also bounds the open files. So only a line that has a slot may pay less.
        let port = &self.caller.port;
        let sharers = if is_bonded { port.gate.lines_per_slot() } else { 1 };
        self.held.set(port.memory.connection_bytes() / sharers + end.held_bytes());
        Poll::Pending
    }
}

impl Served for Line {
    fn take_turn(&mut self, context: &mut Context, spent_bytes: &mut usize) -> Poll<()> {
        if self.evicted.poll_unpin(context).is_ready() {
            self.turns.end = None;
        } else if self.turns.caller.share().owner.is_stranger() {
            return Poll::Ready(());
        }
        self.turns.take(context, true, spent_bytes)
    }

    fn leave(self: Box<Self>) {
        if self.turns.end.is_some() {
            tokio::spawn(self.serve());
        }
    }
}
