//! Rights to read that have ended.

use tollgate_merkle::Tree;
use tollgate_protocol::{Admission, Decision, MILLION, ReadRequest};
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

/// The salvage stands for one that has undone the reader's removal.
#[tokio::test(start_paused = true)]
async fn a_reader_whose_removal_is_undone_neither_reads_nor_challenges_nor_is_drawn_meanwhile() {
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
    let earlier = bench.sell(0).await;
    sleep(SECOND).await;
    bench.nodes.iter().for_each(|node| node.replica.stop());
    for id in 0..5 {
        bench.reboot(id, id == 0).await;
    }
    sleep(10 * SECOND).await;
    let record = Mutex::default();
    let salvager = crate::memory::operator(&bench.switch, &genesis(), identity(0), &record);
    let epoch = salvager.salvage(tollgate_judge::HistoryId(2), true).await.unwrap().history.epoch();
    sleep(10 * SECOND).await;

    let replica = bench.nodes[0].replica.as_party(reader.key());
    let read = |answer| replica.query(Query::Transcripts(Scope::Only(vec![answer])));
    assert!(bench.nodes[0].replica.status().is_closed && read(earlier).await.is_err());
    let challenge = reader.transact(Transaction::challenge(earlier));
    assert!(timeout(5 * SECOND, challenge).await.is_err(), "it has begun a game");
    let filing = bench.test_market.claim(bench.server.key(), 1);
    assert!(timeout(5 * SECOND, bench.server.claim(&filing)).await.is_err(), "the market sells");

    decide(11, false).await;
    operator.decide(Decision::Reopen { epoch }).await.unwrap();
    let later = bench.server.claim(&filing).await.unwrap().body.answer;
    sleep(5 * SECOND).await;
    assert!(read(later).await == Ok(Reply::Refused(Refusal::NotAdmitted)));
    let readers = bench.client.readers().await;
    assert!(readers.iter().any(|it| it.key == reader.key() && !it.admission.is_admitted));
}
