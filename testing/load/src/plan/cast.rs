//! A run's parties and their keys.

use serde::{Deserialize, Serialize};
use tollgate_adversary::Accomplice;
use tollgate_protocol::{AnswerId, ClusterId, Credits, Identity, Root, Salt, Task};

use super::{Plan, Wish};

/// More than the busiest server of a long run can lock, and yet a small part of the supply, so that
/// one cluster can take many runs.
pub const STAKE: Credits = Credits(1 << 42);

/// One party.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Member {
    User(u32),
    Server(u32),
    /// Files the backlog in place of the server with this number, whose horizon it would fill.
    Retired(u32),
    /// That of the server with this number.
    Standby(u32),
    Watcher(u32),
    /// That of the share of users with this number. Its stake lets it in ahead of strangers.
    Gateway(u32),
    /// One of a storm's false volunteers and false seats.
    Accomplice {
        storm: u32,
        index: u32,
    },
    FalseChallenger {
        storm: u32,
        index: u32,
    },
}

/// The secret from which a run's keys are made. It is not drawn from the seed, so that a workload
/// can run twice on one cluster, and so that its credits are not anyone's for the taking.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Cast([u8; 32]);

impl Cast {
    pub fn new() -> Self {
        Self(tollgate_wire::random())
    }

    pub fn identity(self, member: Member) -> Identity {
        let name = serde_json::to_vec(&member).expect("it has no map");
        Identity::from_secret(*blake3::keyed_hash(&self.0, &name).as_bytes())
    }

    /// What spends that user's credits at a gateway.
    pub fn api_key(self, user: u32) -> String {
        format!("sk-{}", blake3::keyed_hash(&self.0, &user.to_le_bytes()))
    }

    /// The id that the answer to `wish` will have.
    pub fn id(self, cluster: ClusterId, model: Root, wish: &Wish) -> AnswerId {
        let user = self.identity(Member::User(wish.user));
        let task = Task { salt: self.salt(cluster, wish), ..wish.task.clone() };
        AnswerId::of(cluster, user.key(), wish.ticket.nonce_of(&user), model, &task)
    }

    /// The salt that a gateway gives the task of `wish`.
    pub fn salt(self, cluster: ClusterId, wish: &Wish) -> Salt {
        let user = self.identity(Member::User(wish.user));
        user.salt(cluster, wish.ticket.nonce_of(&user))
    }
}

impl Plan {
    pub fn users(&self) -> impl Iterator<Item = Member> + use<> {
        (0..self.workload.users).map(Member::User)
    }

    /// Who files the part of the backlog that falls to `server`.
    pub fn backlog_seller(&self, server: u32) -> Member {
        if self.workload.horizon_s.is_some() {
            Member::Retired(server)
        } else {
            Member::Server(server)
        }
    }

    /// Those who file the backlog, and have no other part.
    pub fn retired(&self) -> Vec<Member> {
        let sellers = (0..self.workload.servers).map(|server| self.backlog_seller(server));
        sellers.filter(|it| self.workload.backlog > 0 && matches!(it, Member::Retired(_))).collect()
    }

    /// Everyone who can have a part in a game.
    pub fn bonded(&self) -> impl Iterator<Item = Member> {
        let servers = (0..self.workload.servers).map(Member::Server);
        let watchers = (0..self.workload.watchers).map(Member::Watcher);
        let false_challengers = (0..).zip(&self.workload.storms).flat_map(|(storm, it)| {
            (0..it.false_challengers).map(move |index| Member::FalseChallenger { storm, index })
        });
        let accomplices = self.accomplices().map(|(member, _)| member);
        let standbys =
            (0..self.workload.servers).filter_map(|it| self.standby_of(Member::Server(it)));
        servers.chain(watchers).chain(false_challengers).chain(standbys).chain(accomplices)
    }

    pub fn accomplices(&self) -> impl Iterator<Item = (Member, Accomplice)> {
        (0..).zip(&self.workload.storms).flat_map(|(storm, it)| {
            (0..)
                .zip(&it.accomplices)
                .map(move |(index, &part)| (Member::Accomplice { storm, index }, part))
        })
    }
}
