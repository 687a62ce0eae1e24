//! What the faults now in force add up to.

use std::ops::{Index, IndexMut};

use super::Node;

/// How a process comes to be down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    /// Its machine closes its connections, and refuses new ones.
    Killed,
    /// Its machine says nothing at all.
    PowerCut,
}

#[derive(Clone, Default)]
pub struct Conditions {
    nodes: [Health; Node::COUNT],
    /// Whether connections break, and messages come late or twice.
    pub is_noisy: bool,
    /// Whether the mob sends more than the judge can take.
    pub is_flooded: bool,
    /// Whether any fault is on a replica, or between two. What parties do is not among them.
    pub is_judge_impaired: bool,
    /// Whether the judge may have yet to notice that a replica is half broken.
    pub is_unnoticed: bool,
    pub obstacle: Option<Obstacle>,
}

/// A fault of the judge's, for which log time must wait.
#[derive(Clone, Copy)]
pub struct Obstacle {
    pub what: &'static str,
    /// It is an obstacle only while this replica leads.
    pub at: Option<Node>,
    /// How much log time may pass before the leader knows of it.
    pub noticing_ms: u64,
    /// How fast log time may run after that, as a percentage of true time.
    pub pace_percent: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Health {
    pub outage: Option<Outage>,
    pub is_paused: bool,
    /// For each other node, since when nothing sent to it has arrived.
    pub cut_at_ms: [Option<u64>; Node::COUNT],
    /// How much its clock gains on true time.
    pub drift_percent: i64,
    /// The most that a job waits for its processor, beyond the usual.
    pub cpu_delay_ms: u64,
    /// The same for a flush.
    pub disk_delay_ms: u64,
    /// The least that each flush takes.
    pub flush_ms: u64,
    /// How long its disk takes over each read of a payload. It does one at a time.
    pub token_read_ms: u64,
    pub is_disk_full: bool,
    /// Whether no flush ends, and no other work on its disk.
    pub is_disk_hung: bool,
    /// Whether no flush of payloads ends.
    pub is_flush_hung: bool,
    /// How long it takes over any query, and over one for transcripts.
    pub read_delay_ms: u64,
    pub transcript_delay_ms: u64,
    /// Whether nobody can call it. Its own calls work.
    pub is_deaf: bool,
    pub is_deaf_to_peers: bool,
    /// Whether no new connection gets through its port for parties.
    pub is_port_jammed: bool,
    /// How long a buyer waits for each turn to be read there.
    pub buyers_turn_ms: u64,
    pub are_signatures_stalled: bool,
    pub are_rules_stalled: bool,
    pub are_segments_stalled: bool,
    /// Whether large messages to it, and from it, are lost.
    pub is_narrow_in: bool,
    pub is_narrow_out: bool,
    /// Whether only those that parties send it are.
    pub is_narrow_for_parties: bool,
}

impl Conditions {
    pub fn is_running(&self, node: Node) -> bool {
        self[node].outage.is_none() && !self[node].is_paused
    }

    pub fn is_cut(&self, from: Node, to: Node) -> bool {
        self[from].cut_at_ms[to.index()].is_some()
    }

    pub fn is_deaf_to(&self, callee: Node, caller: Node) -> bool {
        self[callee].is_deaf || (self[callee].is_deaf_to_peers && caller.replica().is_some())
    }

    /// Whether `from`'s machine can tell `to` that a connection has ended.
    pub fn can_reset(&self, from: Node, to: Node) -> bool {
        self[from].outage != Some(Outage::PowerCut) && !self.is_cut(from, to) && !self[to].is_deaf
    }

    /// Whether either can ask the other something and get an answer.
    pub fn can_talk(&self, a: Node, b: Node) -> bool {
        self.is_running(a) && self.is_running(b) && !self.is_cut(a, b) && !self.is_cut(b, a)
    }
}

impl Index<Node> for Conditions {
    type Output = Health;

    fn index(&self, node: Node) -> &Health {
        &self.nodes[node.index()]
    }
}

impl IndexMut<Node> for Conditions {
    fn index_mut(&mut self, node: Node) -> &mut Health {
        &mut self.nodes[node.index()]
    }
}
