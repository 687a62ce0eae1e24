//! The judge's state, as an upgrade makes it of a fixture's backup.

use tollgate_protocol::Genesis;
use tollgate_rules::{MemoryStore, Rules, Store, Table};
use tollgate_upgrade::Conversion;
use tollgate_wire::{Cluster, Founding};

use crate::fixtures::Fixture;

pub fn genesis(fixture: &Fixture) -> Genesis {
    Cluster::read(&Founding::cluster_path(&fixture.path("market"))).unwrap().genesis
}

pub fn converted_rules(fixture: &Fixture, backup: &str) -> Rules<MemoryStore> {
    let conversion = Conversion::open(&fixture.path(backup), &genesis(fixture)).unwrap();
    let mut store = MemoryStore::default();
    for row in conversion.rows().unwrap().map(Result::unwrap) {
        store.put(Table::ALL[usize::from(row.table)], &row.key, row.value);
    }
    Rules::open(store, &genesis(fixture)).unwrap()
}
