//! The [probes](crate::clock_driver::PortProbes) that the clock makes of this port.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join;
use tokio::time::timeout;
use tollgate_listener::Owner;
use tollgate_protocol::Query;
use tollgate_wire::{Cluster, Pace, TicketKey};

use super::PartyPort;
use crate::clock_driver::{PortProbes, Reader, SlotQueue};
use crate::consensus::reads::Asker;

/// A leader whose disk hangs in somebody's read must not stop the other replicas.
const LONGEST_READ: Duration = Duration::from_secs(2);

pub(super) struct Probes {
    port: Arc<PartyPort>,
    cluster: Cluster,
    address: String,
    key: Option<TicketKey>,
}

impl Probes {
    pub fn new(port: Arc<PartyPort>, mut address: SocketAddr) -> Self {
        // A socket that listens on every interface is reached by loopback.
        if address.ip().is_unspecified() {
            let is_v4 = address.is_ipv4();
            address.set_ip(if is_v4 {
                Ipv4Addr::LOCALHOST.into()
            } else {
                Ipv6Addr::LOCALHOST.into()
            });
        }
        let key = TicketKey::of_party(&port.replica.identity, port.replica.identity.key());
        Self { cluster: port.directory.cluster(), address: address.to_string(), key, port }
    }
}

impl PortProbes for Probes {
    async fn dial_self(&self) -> bool {
        match self.cluster.dial_at(self.port.replica.id, &self.address, self.key.clone()).await {
            Ok(judge) => judge.heartbeats(Pace::Quick).next().await.is_some(),
            Err(_) => false,
        }
    }

    async fn wait_for_turn(&self, reader: Reader) {
        let PartyPort { replica, scheduler, rounds, .. } = &*self.port;
        let key = replica.identity.key();
        let leads = || replica.leadership.borrow().leader == Some(replica.id);
        match reader {
            // A leader has no hogs, and its ticks wait for the same turns as its gRPC parties do.
            Reader::Bonded if leads() => return rounds.stand_in().await,
            Reader::Bonded => {
                return join(scheduler.stand_in(Owner::Party(key)), rounds.stand_in()).await.0;
            }
            Reader::Buyer => {}
        }
        scheduler.stand_in(Owner::Holder(key)).await;
        // A buyer's read that is late at a follower goes to the leader too.
        if leads() {
            let read = replica.reads.ask_rules(Query::Overview, Asker::Holder(key));
            let _ = timeout(LONGEST_READ, read).await;
        }
    }

    fn favour_buyers(&self, are_awaited: bool) {
        self.port.scheduler.await_holders(are_awaited);
    }

    fn slot_queue(&self) -> SlotQueue {
        self.port.gate.slot_queue(self.port.memory.parties_crowded_out())
    }
}
