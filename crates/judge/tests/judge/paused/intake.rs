//! How batches share a replica and the log.

use tollgate_protocol::{GUARANTEED_BATCHES, Refusal};

use super::*;

#[tokio::test(start_paused = true)]
async fn a_flood_gets_an_answer_to_every_batch_and_takes_nobodys_guarantee() {
    const FLOOD: usize = 1000;
    let bench = Bench::new().await;
    let watcher = bench.booth.party(&bench.client, 2).await;
    let [leader, ..] = bench.roles();
    bench.nodes.iter().for_each(|node| node.log.stall());
    let all = |signer: &_, copies| {
        tokio::spawn(leader.submit(signer, picks(), copies).collect::<Vec<_>>())
    };
    let floods = [all(bench.server.identity(), FLOOD), all(&identity(99), FLOOD)];
    sleep(MOMENT / 2).await;
    let modest = all(watcher.identity(), GUARANTEED_BATCHES);
    sleep(MOMENT / 2).await;
    bench.nodes.iter().for_each(|node| node.log.resume());

    let is_busy = |ack: &Ack| matches!(ack.response, Response::Refused(Refusal::Busy { .. }));
    let is_applied = |ack: &Ack| matches!(ack.response, Response::Outcomes(_));
    assert!(modest.await.unwrap().iter().all(is_applied));
    for flood in floods {
        let mut acks = flood.await.unwrap();
        assert!(acks.iter().any(is_busy) && acks.iter().all(|ack| is_busy(ack) || is_applied(ack)));
        acks.sort_by_key(|ack| ack.id);
        assert!(acks.iter().map(|ack| ack.id).eq(0..FLOOD as u64));
    }
}

#[tokio::test(start_paused = true)]
async fn one_of_fifty_identical_step_proofs_reaches_the_log() {
    let bench = Bench::new().await;
    let (answer, watcher) = (bench.sell(0).await, bench.booth.party(&bench.client, 2).await);
    watcher.act(Act::Challenge { answer }).await.unwrap();
    for (round, &interval) in (0..).zip(bench.booth.path.split_last().unwrap().1) {
        bench.server.act(bench.booth.dissection(answer, interval)).await.unwrap();
        watcher.act(Act::Pick { answer, round, segment: 0 }).await.unwrap();
    }
    let [leader, ..] = bench.roles();
    let before = leader.reading("acts");
    let proofs = (0..50).map(|n| leader.submit(&identity(n), vec![bench.booth.proof(answer)], 1));
    let outcomes = stream::select_all(proofs).map(|ack| match ack.response {
        Response::Outcomes(mut outcomes) => outcomes.remove(0),
        other => panic!("{other:?}"),
    });
    let outcomes: Vec<_> = outcomes.collect().await;
    assert!(
        outcomes[0].is_ok()
            && outcomes[1..].iter().all(|it| matches!(it, Err(Refusal::Settled(_))))
    );
    assert_eq!(leader.reading("acts") - before, 1);
}

#[tokio::test(start_paused = true)]
async fn full_batches_of_claims_get_little_more_of_a_busy_replica_than_lone_claims_do() {
    let bench = Bench::new().await;
    let [_, one, other, ..] = bench.roles();
    let claim = bench.claim(0).remove(0);
    let full = Batch::ROOM / encode(&claim).len();
    let waiting = async |node: &Node, claims: usize| {
        node.cpu.stall(Pool::Signatures);
        let before = node.reading("batches");
        let mut acks = node.submit(bench.server.identity(), vec![claim.clone(); claims], 100);
        assert!(timeout(MOMENT, acks.next()).await.is_err());
        claims as u64 * (node.reading("batches") - before)
    };
    let (in_full_batches, alone) = (waiting(one, full).await, waiting(other, 1).await);
    assert!(in_full_batches <= 4 * alone, "{in_full_batches} claims wait, against {alone}");
}
