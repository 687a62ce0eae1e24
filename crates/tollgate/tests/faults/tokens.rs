//! Acknowledged tokens outlive the disks that first held them.

use std::fs;

use tollgate_protocol::{AnswerNo, GameParams, Query, Reply, Scope};
use tollgate_wire::Dial;

use crate::judges::{ALL, Disk, Judges, settings, short_log};
use crate::traffic::{OUTPUT, PROMPT, Traffic};
use crate::until;

/// Flips a bit among the oldest payloads of a replica that is stopped.
fn flip_a_bit(judges: &Judges, replica: usize) {
    let files = fs::read_dir(judges.data(replica).join("payloads")).unwrap().map(Result::unwrap);
    let segment = files.max_by_key(|file| file.metadata().unwrap().len()).unwrap().path();
    let mut bytes = fs::read(&segment).unwrap();
    bytes[5000] ^= 1;
    fs::write(segment, bytes).unwrap();
}

/// Reads the first `count` answers' tokens from `replica`.
async fn read_back(judges: &Judges, replica: usize, count: u64) {
    let mut next = AnswerNo(0);
    while next.0 < count {
        let read = async || {
            let judge = judges.cluster().dial(replica as u64).await.ok()?;
            judge.query(Query::Transcripts(Scope::From(next))).await.ok()
        };
        let Reply::Transcripts(page) = until("transcripts", read).await else { panic!("refused") };
        assert!(!page.items.is_empty(), "replica {replica} has nothing from {next} on");
        for read in page.items {
            assert_eq!(
                (read.answer, &read.prompt[..], &read.output[..]),
                (next, &PROMPT[..], &OUTPUT[..])
            );
            next = next.next();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_token_survives_a_flipped_bit_and_the_loss_of_all_five_disks_two_at_a_time() {
    let settings = GameParams { retention_ms: 3_600_000, ..settings() };
    let mut judges = Judges::start_under(settings, short_log).await;
    let traffic = Traffic::start(&judges).await;
    judges.purges_its_log(4).await;
    judges.kill(&[4]);
    flip_a_bit(&judges, 4);
    judges.boot(4, Disk::Intact);
    judges.serving(&ALL).await;
    let reading = |judges: &Judges, replica, name: &str| judges.status(replica)?[name].as_u64();
    for pair in [[0, 1], [2, 3], [4, 0]] {
        if pair[0] == 4 {
            let is_repaired =
                async || reading(&judges, 4, "payloads_refilled").filter(|&it| it > 0);
            until("the scrub to find the flipped bit", is_repaired).await;
        }
        // The second is lost as soon as the first serves, which is before that has been refilled.
        for replica in pair {
            judges.kill(&[replica]);
            judges.boot(replica, Disk::Empty);
            judges.serving(&[replica]).await;
        }
        judges.operate(&["wait"]).unwrap();
        assert!(pair.iter().all(|&it| reading(&judges, it, "payloads_refilled") > Some(0)));
    }
    let count = traffic.parties.client.overview().await.counts.claimed;
    for replica in ALL {
        read_back(&judges, replica, count).await;
    }
    traffic.audit(&mut judges, &ALL).await;
}

/// Each round leaves one replica behind, and empties two disks: one while the judge runs, and one as all five restart.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_token_survives_rounds_of_lagging_emptying_and_restarting_all_five() {
    let settings = GameParams { retention_ms: 3_600_000, ..settings() };
    let mut judges = Judges::start_under(settings, short_log).await;
    let traffic = Traffic::start(&judges).await;
    for [laggard, first, second] in [[2, 0, 3], [0, 4, 1], [1, 2, 1]] {
        judges.kill(&[laggard]);
        traffic.flows().await;
        judges.boot(first, Disk::Empty);
        judges.serving(&[first]).await;
        judges.kill(&ALL);
        for replica in ALL {
            judges.boot(replica, if replica == second { Disk::Empty } else { Disk::Intact });
        }
        judges.operate(&["wait"]).unwrap();
    }
    let count = traffic.parties.client.overview().await.counts.claimed;
    for replica in ALL {
        read_back(&judges, replica, count).await;
    }
    traffic.audit(&mut judges, &ALL).await;
}
