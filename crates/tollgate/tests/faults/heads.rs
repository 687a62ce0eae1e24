//! What real replicas sign about the log, whatever happens to their disks.

use std::collections::BTreeMap;
use std::fs;

use futures::StreamExt;
use tollgate_protocol::{Head, RowHasher};
use tollgate_wire::{Dial, LogPart, LogRequest};

use crate::judges::{ALL, Disk, Judges, short_log};
use crate::patiently;
use crate::traffic::Traffic;

/// Every head that any replica has signed, by epoch and number.
#[derive(Default)]
struct SignedHeads(BTreeMap<(u64, u64), Head>);

impl SignedHeads {
    /// Reads each replica's heads from the first, until two more have come than `after`.
    async fn gather(&mut self, judges: &Judges, after: u64) -> Head {
        judges.serving(&ALL).await;
        let cluster = judges.cluster();
        let mut last = Head::first(&cluster.genesis, tollgate_rules::FORMAT);
        for replica in ALL {
            let judge = cluster.dial(replica as u64).await.unwrap();
            let mut parts = judge.log(LogRequest::Heads { from: 1 });
            let mut number = 0;
            while number < after + 2 {
                let part = patiently("a head", parts.next()).await.unwrap();
                let LogPart::Heads(heads) = part else { continue };
                for signed in heads {
                    assert_eq!(cluster.genesis.replica_that_signed(&signed), Some(replica));
                    number += 1;
                    last = signed.body;
                    assert_eq!(last.number, number);
                    assert_eq!(*self.0.entry((last.epoch(), number)).or_insert(last), last);
                }
            }
        }
        last
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_replica_signs_two_heads_for_one_place_after_lost_disks_or_a_restore() {
    let mut judges = Judges::start_with(short_log).await;
    let traffic = Traffic::start(&judges).await;
    let backup = judges.layout.dir().join("backup").display().to_string();
    judges.operate(&["backup", &backup]).unwrap();
    judges.back_up(&[0]).await;
    let mut signed = SignedHeads::default();
    let before = signed.gather(&judges, 2).await;

    judges.kill(&ALL);
    for replica in ALL {
        let disk = [Disk::Old, Disk::Empty].into_iter().nth(replica);
        judges.boot(replica, disk.unwrap_or(Disk::Intact));
    }
    traffic.flows().await;
    let lost = signed.gather(&judges, before.number + 2).await;
    assert_eq!(lost.epoch(), before.epoch());
    traffic.audit(&mut judges, &ALL).await;

    judges.kill(&ALL);
    let data = judges.data(3).display().to_string();
    fs::remove_dir_all(&data).unwrap();
    judges.operate(&["restore", &backup, "--data", &data]).unwrap();
    for replica in ALL {
        judges.boot(replica, if replica == 3 { Disk::Intact } else { Disk::Empty });
    }
    judges.operate(&["wait"]).unwrap();
    let restored = signed.gather(&judges, before.number).await;
    assert!(restored.epoch() > lost.epoch());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stranger_gets_a_signed_snapshot_and_the_entries_that_lead_from_it_to_a_later_head() {
    let judges = Judges::start().await;
    let _traffic = Traffic::start(&judges).await;
    let [_, follower, ..] = judges.by_rank(ALL).await;
    let judge = judges.cluster().dial(follower as u64).await.unwrap();
    let (mut parts, mut hasher) = (judge.log(LogRequest::Snapshot), RowHasher::default());
    let snapshot = loop {
        match patiently("a snapshot", parts.next()).await.unwrap() {
            LogPart::Rows(rows) => {
                rows.iter().for_each(|it| hasher.add(it.table, &it.key, &it.value))
            }
            LogPart::Snapshot(signed) => break signed.body,
            _ => {}
        }
    };
    assert_eq!(snapshot.rows, hasher.finish());

    let later = SignedHeads::default().gather(&judges, snapshot.head.number).await;
    let Head { mut index, mut log, .. } = snapshot.head;
    let mut parts = judge.log(LogRequest::Entries { after: index });
    while index < later.index {
        let Some(LogPart::Entries(records)) = patiently("entries", parts.next()).await else {
            panic!("the entries have ended");
        };
        for record in records.iter().filter(|record| record.index <= later.index) {
            index = record.index;
            log = Head::link(tollgate_rules::FORMAT, log, record.term, index, &record.commands);
        }
    }
    assert_eq!(log, later.log);
}
