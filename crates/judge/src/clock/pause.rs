//! The reasons for which log time may stand still.

/// Why a leader is holding log time back. Several reasons can apply at once. A reason comes before
/// those that it can cause, and the first that applies is the one that is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pause {
    /// No quorum of followers has lately exchanged a large message with the leader.
    NoQuorumProbe,
    /// The leader cannot connect to its own port for parties.
    PortUnreachable,
    /// Bonded parties are waiting for connection slots at the leader.
    PortCrowded,
    /// Most bonded parties have fallen silent.
    PartiesAbsent,
    /// Buyers' requests sit unread at the leader's port.
    BuyersUnread,
    /// Followers are behind with the moves that parties have sent them, or any replicas with parties' reads.
    FollowerLag,
    /// Earlier entries have yet to commit.
    SlowCommits,
    /// Moves are queued at the leader that must enter the log before the next tick.
    QueuedMoves,
    /// The leader is new or was stalled, and gives parties time to reconnect.
    Grace,
}

impl Pause {
    /// Every reason, in order.
    pub const ALL: [Self; 9] = [
        Self::NoQuorumProbe,
        Self::PortUnreachable,
        Self::PortCrowded,
        Self::PartiesAbsent,
        Self::BuyersUnread,
        Self::FollowerLag,
        Self::SlowCommits,
        Self::QueuedMoves,
        Self::Grace,
    ];

    /// What metrics, the log and `/v1/status` call it.
    pub fn name(self) -> &'static str {
        match self {
            Self::NoQuorumProbe => "no_quorum_probe",
            Self::PortUnreachable => "port_unreachable",
            Self::PortCrowded => "port_crowded",
            Self::PartiesAbsent => "parties_absent",
            Self::BuyersUnread => "buyers_unread",
            Self::FollowerLag => "follower_lag",
            Self::SlowCommits => "slow_commits",
            Self::QueuedMoves => "queued_moves",
            Self::Grace => "grace",
        }
    }
}
