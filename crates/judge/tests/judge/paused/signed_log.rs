//! What anyone can read of the log, and what replicas sign about it.

use std::collections::BTreeSet;

use tollgate_judge::host::LogDisk;
use tollgate_protocol::{Credits, Head, LoggedBatch, Refusal, RowHasher, Snapshot};
use tollgate_rules::Entry;
use tollgate_wire::{LogPart, LogRequest, Record};

use super::*;

impl Node {
    /// Its heads from number `from` on, each with its own good signature.
    fn heads(&self, from: u64) -> BoxStream<'static, Head> {
        let id = self.id as usize;
        let heads = self.replica.log(LogRequest::Heads { from }).flat_map(|part| {
            stream::iter(if let LogPart::Heads(heads) = part { heads } else { vec![] })
        });
        let open = move |signed| {
            assert_eq!(genesis().replica_that_signed(&signed), Some(id));
            signed.body
        };
        heads.map(open).boxed()
    }

    fn records(&self, after: u64) -> BoxStream<'static, Record> {
        let records = |part| match part {
            LogPart::Entries(records) => stream::iter(records),
            other => panic!("{other:?}"),
        };
        self.replica.log(LogRequest::Entries { after }).flat_map(records).boxed()
    }

    async fn serving(&self) -> &Self {
        while self.replica.status().role == Role::Rejoining {
            sleep(MOMENT).await;
        }
        self
    }
}

async fn first_batch(mut records: BoxStream<'static, Record>) -> (LoggedBatch, Vec<u16>) {
    loop {
        let commands = records.next().await.unwrap().commands;
        let first = borsh::BorshDeserialize::deserialize(&mut &commands[..]);
        if let Ok((0u8, Entry::Transactions { batch, skipped })) = first {
            return (batch, skipped);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn all_five_sign_the_same_head_each_second_and_it_covers_the_entries_that_a_follower_sends() {
    let bench = Bench::new().await;
    let [_, follower, ..] = bench.roles();
    let records = tokio::spawn(follower.records(0).take(400).collect::<Vec<_>>());
    for nonce in 0..10 {
        bench.sell(nonce).await;
    }
    let heads: Vec<Head> = follower.heads(1).take(4).collect().await;
    assert_eq!(Vec::from_iter(heads.iter().map(|head| head.now.0 / 1000)), [1, 2, 3, 4]);
    for node in &bench.nodes {
        assert_eq!(node.heads(1).take(4).collect::<Vec<_>>().await, heads);
    }
    let mut log = Head::first(&genesis(), tollgate_rules::FORMAT).log;
    let logs = Vec::from_iter(records.await.unwrap().into_iter().map(|record| {
        log = Head::link(tollgate_rules::FORMAT, log, record.term, record.index, &record.commands);
        log
    }));
    assert!(heads.iter().all(|head| logs[head.index as usize - 1] == head.log));
}

#[tokio::test(start_paused = true)]
async fn a_replica_on_an_old_or_an_empty_disk_signs_the_heads_that_it_signed_before() {
    let mut bench = Bench::new().await;
    let [_, old, empty, ..] = bench.roles().map(|node| node.id);
    let old_log = bench.nodes[old as usize].log.after_power_cut();
    for nonce in 0..100 {
        bench.sell(nonce).await;
    }
    let heads: Vec<Head> = bench.nodes[old as usize].heads(1).take(30).collect().await;
    for (id, log) in [(old, old_log), (empty, Log::default())] {
        bench.nodes[id as usize].replica.stop();
        bench.unplug(id);
        bench.nodes[id as usize] = boot(&bench.switch, id, log, Arc::default()).await;
        let again: Vec<Head> =
            bench.nodes[id as usize].serving().await.heads(1).take(40).collect().await;
        assert_eq!(again[..30], heads);
        assert_eq!(again, bench.roles()[0].heads(1).take(40).collect::<Vec<_>>().await);
    }
}

#[tokio::test(start_paused = true)]
async fn an_entry_that_is_not_committed_is_neither_sent_nor_signed() {
    let bench = Bench::new().await;
    let [leader, follower, others @ ..] = bench.roles();
    sleep(2 * SECOND).await;
    others.iter().for_each(|node| node.log.stall());
    sleep(MOMENT).await;
    let applied = leader.replica.status().applied;
    assert!(follower.log.state().last.index > applied);
    assert!(timeout(MOMENT, follower.records(applied).next()).await.is_err());
    let latest: Vec<_> = leader.heads(u64::MAX).take_until(sleep(2 * SECOND)).collect().await;
    assert!(matches!(latest[..], [head] if head.index <= applied));
}

#[tokio::test(start_paused = true)]
async fn a_batch_is_logged_whole_with_the_places_of_the_transactions_that_were_screened_out() {
    let bench = Bench::new().await;
    let [leader, follower, ..] = bench.roles();
    let records = follower.records(leader.replica.status().applied);
    let anothers = header_of(bench.test_market.claim(identity(9).key(), 0));
    let transactions = vec![
        anothers.clone(),
        bench.claim(0).remove(0),
        anothers,
        Transaction::Stake { total: Credits(0) },
    ];
    let ack = leader.submit(bench.server.identity(), transactions.clone(), 1).next().await.unwrap();
    let Response::Outcomes(outcomes) = ack.response else { panic!("{ack:?}") };
    assert_eq!(outcomes.iter().map(Result::is_ok).collect::<Vec<_>>()[..3], [false, true, false]);

    let (batch, skipped) = first_batch(records).await;
    assert_eq!((&batch.body.transactions, &skipped[..]), (&transactions, &[0, 2][..]));
    let check = |batch, skipped| Entry::Transactions { batch, skipped }.check(genesis().cluster);
    assert_eq!(check(batch.clone(), skipped.clone()), Ok(()));
    for lie in [vec![0], vec![2, 0], vec![0, 9]] {
        assert!(check(batch.clone(), lie).is_err());
    }
    let mut forged = batch;
    forged.body.transactions.pop();
    assert!(check(forged, skipped).is_err());
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_the_log_has_left_behind_goes_on_from_a_snapshot_that_all_have_signed() {
    let bench = Bench::new().await;
    let [leader, follower, ..] = bench.roles();
    let mut idle = follower.replica.log(LogRequest::Entries { after: 0 });
    idle.next().await.unwrap();
    bench.sell(0).await;
    sleep(30 * SECOND).await;
    assert_eq!(idle.collect::<Vec<_>>().await, [LogPart::Compacted]);
    for request in [LogRequest::Entries { after: 0 }, LogRequest::Snapshot] {
        assert_eq!(leader.replica.log(request).next().await, None);
    }

    let parts: Vec<_> = follower.replica.log(LogRequest::Snapshot).collect().await;
    let [LogPart::Start(head), rows @ .., LogPart::Snapshot(signed)] = &parts[..] else {
        panic!("{parts:?}")
    };
    let mut hasher = RowHasher::default();
    for part in rows {
        let LogPart::Rows(rows) = part else { panic!("{part:?}") };
        rows.iter().for_each(|row| hasher.add(row.table, &row.key, &row.value));
    }
    assert_eq!(signed.body, Snapshot { head: *head, rows: hasher.finish() });
    assert_eq!(follower.records(head.index).next().await.unwrap().index, head.index + 1);
    for node in &bench.nodes {
        let mut parts = node.replica.log(LogRequest::Heads { from: head.number });
        let theirs = loop {
            if let LogPart::Snapshot(theirs) = parts.next().await.unwrap() {
                break theirs;
            }
        };
        assert_eq!(theirs.body, signed.body);
        assert_eq!(genesis().replica_that_signed(&theirs), Some(node.id as usize));
    }
}

#[tokio::test(start_paused = true)]
async fn strangers_who_keep_asking_get_one_snapshot_in_ten_seconds_and_never_hold_the_clock() {
    let bench = Bench::new().await;
    let [leader, followers @ ..] = bench.roles();
    let asking = followers.into_iter().cycle().take(100).map(|node| {
        let replica = node.replica.clone();
        stream::repeat(()).flat_map(move |()| replica.log(LogRequest::Snapshot))
    });
    let began_at = leader.now();
    let starts = stream::select_all(asking).take_until(sleep(35 * SECOND)).filter_map(|part| {
        ready(if let LogPart::Start(head) = part { Some(head.index) } else { None })
    });
    assert_eq!(starts.collect::<BTreeSet<_>>().await.len(), 4);
    assert!(leader.now().since(began_at) > 34_000);
}

#[tokio::test(start_paused = true)]
async fn open_disputes_put_a_snapshot_off_for_a_minute_at_most() {
    let mut bench = Bench::new().await;
    // A log that is kept short forces checkpoints, which would save the disputes.
    for node in &mut bench.nodes {
        node.replica.stop();
        let (log, state) = (node.log.after_power_cut(), node.state.clone());
        let delays = Delays::default();
        *node = boot_keeping(1 << 30, genesis(), delays, &bench.switch, node.id, log, state).await;
    }
    let watcher = bench.test_market.party(&bench.client, 2).await;
    let answers = futures::future::join_all((0..4000).map(|nonce| bench.sell(nonce))).await;
    let dispute = async |answer| {
        watcher.transact(Transaction::challenge(answer)).await.unwrap();
        bench.server.transact(bench.test_market.reply(answer, 0)).await.unwrap();
    };
    futures::future::join_all(answers.into_iter().map(dispute)).await;

    let mut parts = bench.roles()[1].replica.log(LogRequest::Snapshot);
    assert!(timeout(30 * SECOND, parts.next()).await.is_err(), "a short storm is waited out");
    let first = timeout(35 * SECOND, parts.next()).await.expect("the snapshot is still put off");
    assert!(matches!(first, Some(LogPart::Start(_))));
}

#[tokio::test(start_paused = true)]
async fn those_who_ask_for_a_snapshot_and_do_not_read_it_lose_their_places() {
    let bench = Bench::new().await;
    let [_, follower, ..] = bench.roles();
    let _idle = Vec::from_iter((0..8).map(|_| follower.replica.log(LogRequest::Snapshot)));
    let parts: Vec<_> = follower.replica.log(LogRequest::Snapshot).collect().await;
    assert!(matches!(parts.last(), Some(LogPart::Snapshot(_))));
}

#[tokio::test(start_paused = true)]
async fn a_refused_challenge_cannot_be_sent_again_by_one_who_reads_it_in_the_log() {
    let bench = Bench::new().await;
    let watcher = bench.test_market.party(&bench.client, 2).await;
    let [leader, follower, ..] = bench.roles();
    let records = follower.records(leader.replica.status().applied);
    assert_eq!(
        watcher.transact(Transaction::challenge(AnswerNo(0))).await,
        Err(Refusal::UnknownAnswer)
    );
    let (logged, _) = first_batch(records).await;
    assert_eq!(logged.verify(genesis().cluster), Ok(()));

    // It would now be accepted, and the watcher would forfeit a game that it knew nothing of.
    bench.sell(0).await;
    assert_eq!(bench.client.submit(encode(&logged)).await, Err(Refusal::BadSignature));
}
