//! Rights to read that have ended.

use tollgate_judge::RemovedReaders;
use tollgate_merkle::Tree;
use tollgate_protocol::{Admission, MILLION, ReadRequest};
use tollgate_vm::{Depths, Image};

use super::*;
use crate::test_market::counting_model;

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_signed_read_is_of_no_use_once_it_has_expired() {
    let bench = Bench::new().await;
    let answer = bench.sell(0).await;
    let reader = bench.server.identity();
    let expires_at = bench.client.now().after(5000);
    let request = reader.sign(genesis().cluster, ReadRequest { answer, expires_at });
    let read = || bench.nodes[0].replica.query(Query::SignedRead(request.clone().into()));
    assert!(matches!(read().await, Ok(Reply::Transcripts(page)) if page.items.len() == 1));
    until(|| bench.nodes[0].now() > LogTime(130_000)).await;
    assert!(read().await == Ok(Reply::Refused(Refusal::Late)));

    // It signs its first request before it has heard the time.
    let newcomer = Client::new(genesis(), Dialer(bench.switch.clone()), 0);
    assert!(newcomer.bought_transcript(answer, reader).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_reader_whose_removal_the_state_lacks_neither_reads_nor_challenges() {
    let bench = Bench::opened_by(TestMarket::open_in_private, RETENTION_BYTES, genesis()).await;
    let answer = bench.sell(0).await;
    let reader = bench.test_market.party(&bench.client, 7).await;
    let decide = async |version, is_admitted| {
        let admission = Admission { version, is_admitted };
        let decision = Transaction::Admit { to: reader.key(), admission };
        bench.client.party(identity(0)).transact(decision).await.unwrap();
    };
    decide(10, true).await;
    let node = &bench.nodes[0];
    let replica = node.replica.as_party(reader.key());
    let read = || replica.query(Query::Transcripts(Scope::Only(vec![answer])));
    let record = Mutex::default();
    let peers = crate::memory::operator(&bench.switch, &genesis(), identity(0), &record).peers;
    let signed_by =
        |signer| identity(signer).sign(genesis().cluster, RemovedReaders(vec![(reader.key(), 11)]));
    peers.bar_readers(0, &signed_by(1)).await.unwrap_err();
    assert!(matches!(read().await, Ok(Reply::Transcripts(_))));

    peers.bar_readers(0, &signed_by(0)).await.unwrap();
    assert!(read().await.is_err());
    let challenge = Transaction::Challenge { answer, refunds: false };
    let ack = node.submit(reader.identity(), vec![challenge], 1).next().await.unwrap();
    let Response::Outcomes(outcomes) = ack.response else { panic!() };
    assert!(matches!(outcomes[..], [Err(Refusal::Busy { .. })]));

    decide(11, false).await;
    assert!(read().await == Ok(Reply::Refused(Refusal::NotAdmitted)));
    assert_eq!(peers.removed_readers(0).await.unwrap(), signed_by(0).body);
    decide(12, true).await;
    assert!(matches!(read().await, Ok(Reply::Transcripts(_))));
}

#[tokio::test(start_paused = true)]
async fn a_reader_whose_removal_the_state_lacks_still_plays_the_game_that_it_has() {
    let bench = Bench::opened_by(TestMarket::open_in_private, RETENTION_BYTES, genesis()).await;
    let [played, other] = [bench.sell(0).await, bench.sell(1).await];
    let reader = bench.test_market.party(&bench.client, 7).await;
    let admission = Admission { version: 10, is_admitted: true };
    let operator = bench.client.party(identity(0));
    for to in [reader.key(), bench.server.key()] {
        operator.transact(Transaction::Admit { to, admission }).await.unwrap();
    }
    reader.transact(Transaction::challenge(played)).await.unwrap();
    let record = Mutex::default();
    let peers = crate::memory::operator(&bench.switch, &genesis(), identity(0), &record).peers;
    let removed = RemovedReaders(vec![(reader.key(), 11), (bench.server.key(), 11)]);
    let removed = identity(0).sign(genesis().cluster, removed);
    for id in 0..5 {
        peers.bar_readers(id, &removed).await.unwrap();
    }

    // What must wait shares batches with the moves.
    let waiting = [
        Transaction::challenge(other),
        Transaction::Defend { answer: other, contest: AssertionNo(0) },
    ];
    let playing = async {
        for (number, player) in [&bench.server, &reader].into_iter().enumerate() {
            player.transact(bench.test_market.reply(played, number)).await.unwrap();
        }
    };
    let waiting = waiting.map(|it| reader.transact(it).boxed());
    tokio::select! {
        biased;
        (outcome, ..) = futures::future::select_all(waiting) => panic!("{outcome:?}"),
        played = timeout(SECOND, playing) => played.expect("its moves are refused"),
    }

    let replica = bench.nodes[0].replica.as_party(reader.key());
    let read = |answers| replica.query(Query::Transcripts(Scope::Only(answers)));
    let page = read(vec![played]).await;
    assert!(matches!(page, Ok(Reply::Transcripts(page)) if page.items.len() == 1));
    assert!(read(vec![played, other]).await.is_err());
}

/// Known issue B263.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it reads what was sold after its removal")]
async fn a_barred_readers_seat_never_reads_an_answer_that_was_sold_during_the_bar() {
    let terms = Economics { audit_share_ppm: MILLION, seat_ration: 1, ..Economics::default() };
    let founded = Genesis { terms, ..genesis() };
    let mut bench = Bench::opened_by(TestMarket::open_in_private, RETENTION_BYTES, founded).await;
    let operator = bench.client.party(identity(0));

    // A model whose cache is one leaf has no seats.
    let (mut manifest, program) = counting_model();
    let depths = Depths { cache: 1, ..manifest.image.depths };
    manifest.image = Image::new(depths, program.root(), Tree::new(&[], 0, 0).root());
    manifest.name = "audited".into();
    let model = manifest.root();
    operator.register(manifest.clone()).await.unwrap();
    bench.test_market.manifest = manifest;

    let reader = bench.test_market.party(&bench.client, 7).await;
    let decide = async |version, is_admitted| {
        let admission = Admission { version, is_admitted };
        operator.transact(Transaction::Admit { to: reader.key(), admission }).await.unwrap();
    };
    decide(10, true).await;
    reader.seat(model, true).await.unwrap();
    let record = Mutex::default();
    let peers = crate::memory::operator(&bench.switch, &genesis(), identity(0), &record).peers;
    let removed = identity(0).sign(genesis().cluster, RemovedReaders(vec![(reader.key(), 11)]));
    for id in 0..5 {
        peers.bar_readers(id, &removed).await.unwrap();
    }

    let filing = bench.test_market.claim(bench.server.key(), 0);
    let answer = bench.server.claim(&filing).await.unwrap().body.answer;
    sleep(5 * SECOND).await;
    let replica = bench.nodes[0].replica.as_party(reader.key());
    let read = || replica.query(Query::Transcripts(Scope::Only(vec![answer])));
    assert!(read().await.is_err());

    decide(11, false).await;
    let is_read = matches!(read().await, Ok(Reply::Transcripts(page)) if !page.items.is_empty());
    assert!(!is_read, "it reads what was sold after its removal");
}
