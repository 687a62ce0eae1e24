//! A replica is replaced, and its old process lives on.
//!
//! Names may resolve to either process, differently for each call. Only the roster tells them apart.
//! It travels here only with calls that achieve something, and the predecessor never learns of its
//! successor. To spread it further would only rule schedules out.

use super::cluster::{Cluster, Id};
use super::log::Log;
use super::rule::Rule;
use crate::{Disk, Report};

impl Cluster {
    /// Starts a successor for `id` on an empty disk.
    pub fn replace(&mut self, id: Id) {
        self.replicas.push(self.replicas[id].clone());
        self.replaced = Some(id);
        self.boot_on_new_disk(id, 0, Log::default(), Disk::Blank);
    }

    pub fn move_back(&mut self) {
        self.is_moved_back = true;
        if self.rule == Rule::ByAddress {
            self.replicas.iter_mut().for_each(|replica| replica.knows = false);
        }
    }

    pub fn predecessor(&self) -> Option<Id> {
        self.replaced.map(|_| self.ids().end)
    }

    /// Those that are alive.
    pub fn processes(&self) -> impl Iterator<Item = Id> + use<> {
        let stopped = self.replaced.filter(|_| self.is_moved_back);
        (0..self.replicas.len()).filter(move |&id| Some(id) != stopped)
    }

    /// The replica that process `id` runs as.
    pub fn place(&self, id: Id) -> Id {
        self.replaced.filter(|_| Some(id) == self.predecessor()).unwrap_or(id)
    }

    /// The processes with which `id` can have a call.
    pub fn callees(&self, id: Id) -> impl Iterator<Item = Id> {
        self.processes().filter(move |&peer| {
            self.place(peer) != self.place(id)
                && !self.shuts_out(id, peer)
                && !self.shuts_out(peer, id)
                && !self.are_in_different_histories(id, peer)
        })
    }

    fn shuts_out(&self, id: Id, other: Id) -> bool {
        self.replicas[id].knows && Some(other) == self.predecessor() && self.rule != Rule::SameName
    }

    pub fn exchange_rosters(&mut self, a: Id, b: Id) {
        self.exchange_histories(a, b);
        let tells = |id: Id| match self.rule {
            Rule::SameName => false,
            Rule::NoHearsay => self.replaced == Some(id),
            _ => self.replicas[id].knows,
        };
        if tells(a) || tells(b) {
            [a, b].into_iter().for_each(|id| self.replicas[id].knows = true);
        }
    }

    /// Takes the predecessor's answer out of a roll call, if a later one has told of its successor.
    pub fn drop_superseded(&self, id: Id, call: &mut [Option<Report>]) {
        let Some(old) = self.predecessor().filter(|&old| self.shuts_out(id, old)) else { return };
        for (peer, report) in self.peers(id).zip(call) {
            report.take_if(|it| peer == self.place(old) && it.boot <= self.report(old).boot);
        }
    }
}
