//! Which parties live in which process.

use std::collections::BTreeMap;
use std::fmt;
use std::num::NonZeroU32;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::{Member, Plan};

/// How many processes each side is spread over.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Split {
    /// The users, who take the purchases in turn.
    pub users: NonZeroU32,
    /// The servers that are in no storm.
    pub servers: NonZeroU32,
    /// The watchers. Those that a fault hits are set apart from the rest in any case.
    pub watchers: NonZeroU32,
    /// Whether each server, standby and watcher is instead a process of the shipped role, and each
    /// share of users buys through a gateway.
    pub shipped: bool,
}

/// The parties of one process, all on the same side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Share {
    /// `users-N`: makes some of the purchases.
    Users(u32),
    /// `servers-N`: some of the servers that are in no storm.
    Servers(u32),
    /// `storm-N`: the servers of that storm.
    Storm(u32),
    /// `standby-N`: their standbys.
    Standby(u32),
    /// `watchers-N`: some of the watchers.
    Watchers(u32),
    /// `challengers-N`: the false challengers of that storm.
    Challengers(u32),
    /// `accomplices-N`: the false volunteers and false seats of that storm.
    Accomplices(u32),
    /// `server-N`: one server that is in no storm, as `tollgate server`. They count from the busiest.
    Server(u32),
    /// `storm-server-N`: one server of a storm. They count on from one storm to the next.
    StormServer(u32),
    /// `storm-standby-N`: its standby, as `tollgate standby`.
    StormStandby(u32),
    /// `watcher-N`: that watcher, as `tollgate watcher`.
    Watcher(u32),
}

impl Share {
    pub(crate) fn has_watchers(self) -> bool {
        matches!(self, Self::Watchers(_) | Self::Watcher(_))
    }

    pub(crate) fn has_storm_servers(self) -> bool {
        matches!(self, Self::Storm(_) | Self::StormServer(_))
    }

    /// Whether it is one party, which a shipped role plays.
    pub fn is_solo(self) -> bool {
        matches!(
            self,
            Self::Server(_) | Self::StormServer(_) | Self::StormStandby(_) | Self::Watcher(_)
        )
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Users(index) => write!(f, "users-{index}"),
            Self::Servers(index) => write!(f, "servers-{index}"),
            Self::Storm(index) => write!(f, "storm-{index}"),
            Self::Standby(index) => write!(f, "standby-{index}"),
            Self::Watchers(index) => write!(f, "watchers-{index}"),
            Self::Challengers(index) => write!(f, "challengers-{index}"),
            Self::Accomplices(index) => write!(f, "accomplices-{index}"),
            Self::Server(index) => write!(f, "server-{index}"),
            Self::StormServer(index) => write!(f, "storm-server-{index}"),
            Self::StormStandby(index) => write!(f, "storm-standby-{index}"),
            Self::Watcher(index) => write!(f, "watcher-{index}"),
        }
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let index = name.rsplit('-').next().and_then(|index| index.parse().ok()).unwrap_or(0);
        let kinds = [
            Self::Users,
            Self::Servers,
            Self::Storm,
            Self::Standby,
            Self::Watchers,
            Self::Challengers,
            Self::Accomplices,
            Self::Server,
            Self::StormServer,
            Self::StormStandby,
            Self::Watcher,
        ];
        let share = kinds.map(|kind| kind(index)).into_iter().find(|it| it.to_string() == name);
        share.ok_or("expected one of the names that the driver is waiting for, such as `users-0`")
    }
}

impl Plan {
    /// Every share with its bonded parties. A user is in whichever share makes its purchase.
    pub fn shares(&self, split: Split) -> BTreeMap<Share, Vec<Member>> {
        let gateway = |index| Vec::from_iter(split.shipped.then_some(Member::Gateway(index)));
        let users = (0..split.users.get()).map(|index| (Share::Users(index), gateway(index)));
        let mut shares: BTreeMap<_, _> = users.collect();
        let in_storms = self.storm_servers.concat();
        let mut watcher_groups = BTreeMap::new();
        for member in self.bonded() {
            let share = match member {
                Member::User(_) | Member::Retired(_) | Member::Gateway(_) => continue,
                Member::Server(server) if split.shipped => {
                    match in_storms.iter().position(|it| *it == server) {
                        Some(place) => Share::StormServer(place as u32),
                        None => Share::Server(
                            server - in_storms.iter().filter(|it| **it < server).count() as u32,
                        ),
                    }
                }
                Member::Standby(server) if split.shipped => Share::StormStandby(
                    in_storms.iter().take_while(|it| **it != server).count() as u32,
                ),
                Member::Watcher(watcher) if split.shipped => Share::Watcher(watcher),
                Member::Server(server) => self
                    .storm_of(server)
                    .map_or(Share::Servers(server % split.servers), Share::Storm),
                Member::Standby(server) => {
                    Share::Standby(self.storm_of(server).expect("only storms have standbys"))
                }
                Member::Watcher(watcher) => {
                    let next = Share::Watchers(watcher_groups.len() as u32);
                    let group = (watcher % split.watchers, self.faults_on(member));
                    *watcher_groups.entry(group).or_insert(next)
                }
                Member::Accomplice { storm, .. } => Share::Accomplices(storm),
                Member::FalseChallenger { storm, .. } => Share::Challengers(storm),
            };
            shares.entry(share).or_default().push(member);
        }
        shares
    }
}
