//! What has really become of bonded keys' connections, whatever the judge makes of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tollgate_protocol::PartyKey;

use super::{Node, World};

const UNBONDED: [Node; 3] = [Node::AUDITOR, Node::GATEWAY, Node::MIRROR];

#[derive(Default)]
pub struct Attendance {
    /// Those that a replica still holds.
    pub open: Vec<Visit>,
    /// The keys of those that have ended with their replica's process, since this was last taken.
    pub stranded: BTreeSet<(PartyKey, Node)>,
    /// When each replica last told each key to wait, or evicted it.
    pub turned_away_at_ms: BTreeMap<(Node, PartyKey), u64>,
}

/// One connection, as its replica holds it.
#[derive(Clone, Copy, PartialEq)]
pub struct Visit {
    pub key: PartyKey,
    pub host: Node,
    pub replica: Node,
}

/// Counts one connection as open. If it is dropped before it has ended, so was its replica.
pub(super) struct OpenVisit {
    world: Arc<World>,
    visit: Visit,
    has_ended: bool,
}

impl OpenVisit {
    /// None if the key is not bonded.
    pub fn new(world: &Arc<World>, visit: Visit) -> Option<Self> {
        (!UNBONDED.contains(&visit.host)).then(|| {
            world.attendance.lock().open.push(visit);
            Self { world: world.clone(), visit, has_ended: false }
        })
    }

    pub fn end(mut self) {
        self.has_ended = true;
    }
}

impl Drop for OpenVisit {
    fn drop(&mut self) {
        let Attendance { open, stranded, .. } = &mut *self.world.attendance.lock();
        open.swap_remove(open.iter().position(|it| *it == self.visit).expect("it was counted"));
        stranded.extend((!self.has_ended).then_some((self.visit.key, self.visit.host)));
    }
}
