//! Cluster files, parties' key files and replicas' key files.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tollgate_protocol::{Economics, GameParams};
use tollgate_wire::{Addresses, Cluster, REPLICAS, ReplicaSecrets, found, read_key, write_key};

fuzz_target!(init: tollgate_fuzz::sow("files", seeds()), |bytes: &[u8]| {
    let file = tollgate_fuzz::file(bytes);
    if let Ok(cluster) = Cluster::read(file.path()) {
        cluster.genesis.settings.delivery(bytes.len());
    }
    _ = read_key(file.path());
    _ = ReplicaSecrets::read(file.path()).map(|secrets| secrets.identity());
});

fn seeds() -> [Vec<u8>; 3] {
    let [parties, peers, http] = ["a.example:1", "[::1]:2", "127.0.0.1:3"].map(String::from);
    let addresses = vec![Addresses { parties, peers, http }; REPLICAS];
    let founding = found(addresses, GameParams::default(), Economics::default()).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let paths = ["cluster", "party", "replica"].map(|name| directory.path().join(name));
    founding.cluster.write(&paths[0]).unwrap();
    write_key(&paths[1], &founding.operator).unwrap();
    founding.replicas[0].write(&paths[2]).unwrap();
    paths.map(|path| std::fs::read(path).unwrap())
}
