//! What goes wrong.

mod episodes;

use std::fmt;

pub use self::episodes::Nemesis;
use crate::world::{Conditions, Node, Obstacle, Outage};

/// A fault, and when it is in force.
#[derive(Clone)]
pub struct Spell {
    pub from_ms: u64,
    pub until_ms: u64,
    pub fault: Fault,
}

#[derive(Clone)]
pub enum Fault {
    Pause(Node),
    Crash(Node, Outage, Loss),
    /// Nothing that the first nodes send reaches the second.
    OneWayCut(Vec<Node>, Vec<Node>),
    Cut(Vec<Node>, Vec<Node>),
    /// Nobody can call this replica. Neither this nor the next four excuse a freeze.
    Deaf(Node),
    /// Large messages to it are lost.
    NarrowIn(Node),
    /// Large messages from it to its peers are lost.
    NarrowOut(Node),
    /// Large batches from parties to it are lost. Its peers notice nothing, and its heartbeats
    /// arrive.
    NarrowForParties(Node),
    /// Its disk neither fails nor answers.
    HungDisk(Node),
    /// Only its flushes of payloads hang.
    HungFlush(Node),
    /// The time that the judge has to notice one of those.
    Unnoticed,
    /// Its peers cannot call this replica. Parties can.
    DeafToPeers(Node),
    /// No new connection gets through its port for parties.
    JammedPort(Node),
    /// A buyer waits so long for each turn to be read there.
    SlowPort(Node, u64),
    /// It checks no signature, and the honest server has sent it a move.
    StalledMove(Node),
    /// The thread of its rules runs nothing.
    StalledRules(Node),
    /// What the replicas must have done about the other faults by the time that this ends.
    Expect(Expected),
    /// What the other faults in force mean for log time.
    Obstacle(Obstacle),
    ClockJump(Node, u64),
    ClockDrift(Node, i64),
    SlowCpu(Node, u64),
    SlowDisk(Node, u64),
    /// Each of its flushes takes at least so long, and so does each read of a payload.
    #[cfg_attr(not(test), expect(dead_code, reason = "only staged runs have it"))]
    SteadilySlowDisk {
        node: Node,
        flush_ms: u64,
        read_ms: u64,
    },
    /// It takes so long over each query.
    SlowReads(Node, u64),
    /// Every replica takes so long to send transcripts, as over a slow link.
    SlowTranscripts(u64),
    /// Every replica's disk takes so long over each answer's tokens, one after another.
    SlowTokens(u64),
    FullDisk(Node),
    /// When it ends, the operator puts in an empty disk.
    CorruptBlocks(Node),
    /// A few bits of its payloads' files flip, if the judge is calm and whole.
    FlipBits(Node),
    /// It neither reads nor refills its old payloads.
    StalledSegments(Node),
    Noise,
    Flood,
    /// The operator asks the leader to give way to this replica.
    HandOver(Node),
    /// A party is gone for good.
    Lose(Node),
    /// When it ends, all five disks are lost, and one is restored from the operator's backup.
    Restore,
    /// These replicas' disks are [lost](crate::disaster), and the judge waits for the operator.
    LoseDisks(Vec<Node>),
}

#[derive(Clone, Copy)]
pub enum Expected {
    Election,
    NewLeader,
    NoElection,
}

impl fmt::Display for Expected {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(Fault::Expect(*self).kind())
    }
}

/// What a crash takes from a disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Loss {
    Unflushed,
    /// It is restored from a backup.
    Recent,
    Everything,
}

impl Spell {
    pub fn impose(&self, conditions: &mut Conditions) {
        conditions.is_judge_impaired |= self.fault.impairs_the_judge();
        let mut cut = |senders: &[Node], receivers: &[Node]| {
            for &sender in senders {
                for receiver in receivers.iter().filter(|&&receiver| receiver != sender) {
                    conditions[sender].cut_at_ms[receiver.index()].get_or_insert(self.from_ms);
                }
            }
        };
        match self.fault {
            Fault::OneWayCut(ref from, ref to) => cut(from, to),
            Fault::Cut(ref some, ref others) => {
                cut(some, others);
                cut(others, some);
            }
            Fault::Pause(node) => conditions[node].is_paused = true,
            Fault::Crash(node, outage, _) => conditions[node].outage = Some(outage),
            Fault::ClockDrift(node, percent) => conditions[node].drift_percent = percent,
            Fault::SlowCpu(node, ms) => conditions[node].cpu_delay_ms = ms,
            Fault::SlowDisk(node, ms) => conditions[node].disk_delay_ms = ms,
            Fault::SteadilySlowDisk { node, flush_ms, read_ms } => {
                conditions[node].flush_ms = flush_ms;
                conditions[node].token_read_ms = read_ms;
            }
            Fault::FullDisk(node) => conditions[node].is_disk_full = true,
            Fault::Deaf(node) => conditions[node].is_deaf = true,
            Fault::NarrowIn(node) => conditions[node].is_narrow_in = true,
            Fault::NarrowOut(node) => conditions[node].is_narrow_out = true,
            Fault::NarrowForParties(node) => conditions[node].is_narrow_for_parties = true,
            Fault::HungDisk(node) => conditions[node].is_disk_hung = true,
            Fault::HungFlush(node) => conditions[node].is_flush_hung = true,
            Fault::SlowReads(node, ms) => conditions[node].read_delay_ms = ms,
            Fault::SlowTranscripts(ms) => {
                Node::REPLICAS.into_iter().for_each(|it| conditions[it].transcript_delay_ms = ms);
            }
            Fault::SlowTokens(ms) => {
                Node::REPLICAS.into_iter().for_each(|it| conditions[it].token_read_ms = ms);
            }
            Fault::Unnoticed => conditions.is_unnoticed = true,
            Fault::DeafToPeers(node) => conditions[node].is_deaf_to_peers = true,
            Fault::JammedPort(node) => conditions[node].is_port_jammed = true,
            Fault::SlowPort(node, ms) => conditions[node].buyers_turn_ms = ms,
            Fault::StalledRules(node) => conditions[node].are_rules_stalled = true,
            Fault::StalledMove(node) => conditions[node].are_signatures_stalled = true,
            Fault::Obstacle(obstacle) => conditions.obstacle = Some(obstacle),
            Fault::StalledSegments(node) => conditions[node].are_segments_stalled = true,
            Fault::Noise => conditions.is_noisy = true,
            Fault::Flood => conditions.is_flooded = true,
            Fault::ClockJump(..)
            | Fault::Restore
            | Fault::Expect(_)
            | Fault::LoseDisks(_)
            | Fault::CorruptBlocks(_)
            | Fault::FlipBits(_)
            | Fault::HandOver(_)
            | Fault::Lose(_) => {}
        }
    }
}

impl Fault {
    fn impairs_the_judge(&self) -> bool {
        let has_replica = |nodes: &[Node]| nodes.iter().any(|node| node.replica().is_some());
        match *self {
            Self::Pause(node)
            | Self::Crash(node, ..)
            | Self::ClockJump(node, _)
            | Self::ClockDrift(node, _)
            | Self::SlowCpu(node, _)
            | Self::SlowDisk(node, _)
            | Self::SteadilySlowDisk { node, .. }
            | Self::FullDisk(node)
            | Self::FlipBits(node)
            | Self::StalledSegments(node)
            | Self::CorruptBlocks(node) => node.replica().is_some(),
            Self::OneWayCut(ref some, ref others) | Self::Cut(ref some, ref others) => {
                has_replica(some) && has_replica(others)
            }
            Self::Noise | Self::Unnoticed | Self::Restore | Self::LoseDisks(_) => true,
            Self::DeafToPeers(_) | Self::JammedPort(_) | Self::SlowPort(..) => true,
            Self::StalledMove(_) | Self::StalledRules(_) | Self::Obstacle(_) => true,
            Self::SlowTokens(_) => true,
            Self::NarrowForParties(_) | Self::HungFlush(_) => false,
            Self::HungDisk(_) | Self::SlowReads(..) | Self::SlowTranscripts(_) => false,
            Self::Deaf(_) | Self::NarrowIn(_) | Self::NarrowOut(_) => false,
            Self::Flood | Self::Expect(_) | Self::HandOver(_) | Self::Lose(_) => false,
        }
    }

    /// What it is counted as.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Pause(_) => "pauses",
            Self::Crash(_, _, Loss::Unflushed) => "crashes",
            Self::Crash(_, _, Loss::Recent) => "disks rolled back",
            Self::Crash(_, _, Loss::Everything) => "disks wiped",
            Self::OneWayCut(..) => "one-way partitions",
            Self::Cut(..) => "partitions",
            Self::Deaf(_) | Self::DeafToPeers(_) => "deaf replicas",
            Self::JammedPort(_) => "jammed ports",
            Self::SlowPort(..) => "slow ports",
            Self::StalledMove(_) => "stalled moves",
            Self::StalledRules(_) => "stalled rules",
            Self::Expect(Expected::Election) => "a fast election",
            Self::Expect(Expected::NewLeader) => "a new leader",
            Self::Expect(Expected::NoElection) => "no election",
            Self::Obstacle(_) => "obstacles to log time",
            Self::NarrowIn(_) | Self::NarrowOut(_) => "narrow links",
            Self::NarrowForParties(_) => "narrow ways from parties",
            Self::HungDisk(_) | Self::HungFlush(_) => "hung disks",
            Self::SlowReads(..) => "slow reads",
            Self::SlowTranscripts(_) => "slow transcripts",
            Self::SlowTokens(_) => "slow reads of tokens",
            Self::Restore => "restores",
            Self::LoseDisks(_) => "losses of most disks",
            Self::Unnoticed => "half-broken replicas",
            Self::ClockJump(..) | Self::ClockDrift(..) => "clock faults",
            Self::SlowCpu(..) | Self::SlowDisk(..) | Self::SteadilySlowDisk { .. } => "slowdowns",
            Self::FullDisk(_) => "full disks",
            Self::CorruptBlocks(_) => "corrupt disks",
            Self::FlipBits(_) => "flipped bits",
            Self::StalledSegments(_) => "stalled refills",
            Self::Noise => "noisy spells",
            Self::Flood => "floods",
            Self::HandOver(_) => "hand-overs",
            Self::Lose(_) => "servers lost",
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = |nodes: &[Node]| Vec::from_iter(nodes.iter().map(Node::to_string)).join(" ");
        match self {
            Self::Pause(node) => write!(f, "{node} is paused"),
            Self::Crash(node, outage, loss) => {
                let how = if *outage == Outage::Killed { "is killed" } else { "loses power" };
                let disk = match loss {
                    Loss::Unflushed => "",
                    Loss::Recent => ", and its disk is rolled back",
                    Loss::Everything => ", and its disk is wiped",
                };
                write!(f, "{node} {how}{disk}")
            }
            Self::OneWayCut(from, to) => {
                write!(f, "[{}] cannot send to [{}]", list(from), list(to))
            }
            Self::Cut(some, others) => write!(f, "[{}] is cut from [{}]", list(some), list(others)),
            Self::Deaf(node) => write!(f, "nobody can call {node}"),
            Self::DeafToPeers(node) => write!(f, "no replica can call {node}"),
            Self::JammedPort(node) => write!(f, "no party can connect to {node}"),
            Self::SlowPort(node, ms) => write!(f, "buyers wait {ms} ms for each turn at {node}"),
            Self::StalledRules(node) => write!(f, "{node}'s rules are stalled"),
            Self::Expect(expected) => write!(f, "{expected} is expected"),
            Self::StalledMove(node) => write!(f, "a move waits for its signature check at {node}"),
            Self::Obstacle(it) => write!(f, "log time must wait while {}", it.what),
            Self::NarrowIn(node) => write!(f, "large messages to {node} are lost"),
            Self::NarrowOut(node) => write!(f, "large messages from {node} are lost"),
            Self::NarrowForParties(node) => write!(f, "parties' large batches to {node} are lost"),
            Self::HungDisk(node) => write!(f, "{node}'s disk hangs"),
            Self::HungFlush(node) => write!(f, "{node}'s flushes of payloads hang"),
            Self::SlowReads(node, ms) => write!(f, "{node} takes {ms} ms over each query"),
            Self::SlowTranscripts(ms) => write!(f, "transcripts take {ms} ms to fetch"),
            Self::SlowTokens(ms) => write!(f, "the replicas' disks take {ms} ms over each read"),
            Self::LoseDisks(nodes) => write!(f, "the disks of [{}] are lost", list(nodes)),
            Self::Restore => f.write_str("the judge is to be restored from its backup"),
            Self::Unnoticed => f.write_str("the judge may have yet to notice"),
            Self::ClockJump(node, ms) => write!(f, "{node}'s clock jumps by {ms} ms"),
            Self::ClockDrift(node, percent) => write!(f, "{node}'s clock drifts by {percent}%"),
            Self::SlowCpu(node, ms) => write!(f, "{node}'s jobs wait up to {ms} ms"),
            Self::SlowDisk(node, ms) => write!(f, "{node}'s flushes take up to {ms} ms"),
            Self::SteadilySlowDisk { node, flush_ms, read_ms } => {
                write!(
                    f,
                    "{node}'s flushes take {flush_ms} ms, and its reads of tokens {read_ms} ms"
                )
            }
            Self::FullDisk(node) => write!(f, "{node}'s disk is full"),
            Self::CorruptBlocks(node) => write!(f, "{node}'s disk has corrupt blocks"),
            Self::FlipBits(node) => write!(f, "bits flip in {node}'s segments"),
            Self::StalledSegments(node) => write!(f, "{node}'s refill is stalled"),
            Self::Noise => f.write_str("connections break, and messages come late or twice"),
            Self::Flood => f.write_str("the mob floods the judge"),
            Self::HandOver(heir) => write!(f, "the lead is to be handed to {heir}"),
            Self::Lose(node) => write!(f, "{node} is lost for good"),
        }
    }
}
