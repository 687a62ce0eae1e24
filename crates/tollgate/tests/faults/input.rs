//! Hostile input, over the real sockets.

use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;

use futures::{StreamExt, stream};
use tollgate_judge::{Boot, Peers, Vouch};
use tollgate_protocol::{
    AnswerNo, AssertionNo, Batch, ClusterId, Credits, Effect, Identity, MAX_TRANSACTION_BYTES,
    Outcome, Query, Refusal, Scope, StepProof, Transaction, encode,
};
use tollgate_wire::{
    Cluster, Dial, Founding, Judge, MAX_REQUEST_BYTES, PayloadList, ReplicaSecrets, Response,
    Submission, new_identity, random,
};

use crate::judges::{ALL, Judges};
use crate::traffic::Traffic;
use crate::{patiently, until};

/// Sends `bytes` to one replica and no other. None means that it hung up.
async fn submit(judge: &Arc<dyn Judge>, bytes: &[u8]) -> Option<Result<Vec<Outcome>, Refusal>> {
    submit_with(judge, bytes, &PayloadList::default()).await
}

async fn submit_with(
    judge: &Arc<dyn Judge>,
    bytes: &[u8],
    payloads: &PayloadList,
) -> Option<Result<Vec<Outcome>, Refusal>> {
    until("an answer that is not to try again", async || {
        let submission =
            Submission::new(0, None, bytes.to_vec().into()).with_payloads(payloads.clone());
        let acks: Vec<_> = judge.submit(stream::iter([submission]).boxed()).collect().await;
        match acks.into_iter().next().map(|ack| ack.response) {
            Some(Response::Elsewhere { .. } | Response::Refused(Refusal::Busy { .. })) => None,
            Some(Response::Outcomes(outcomes)) => Some(Some(Ok(outcomes))),
            Some(Response::Refused(refusal)) => Some(Some(Err(refusal))),
            None => Some(None),
        }
    })
    .await
}

/// Why a batch of one transaction changed nothing.
async fn refusal(judge: &Arc<dyn Judge>, bytes: &[u8]) -> Refusal {
    let answer = submit(judge, bytes).await.expect("an answer");
    answer.and_then(|mut outcomes| outcomes.remove(0)).expect_err("a refusal")
}

fn signed(cluster: ClusterId, signer: &Identity, transactions: Vec<Transaction>) -> Vec<u8> {
    encode(&signer.sign_batch(cluster, Batch { transactions }))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bad_input_gets_a_typed_refusal_from_leader_and_follower_and_changes_nothing() {
    let mut judges = Judges::start().await;
    let traffic = Traffic::start(&judges).await;
    let (client, server) = (&traffic.parties.client, traffic.parties.server.identity());
    let (id, operator, stranger) =
        (client.cluster(), judges.layout.operator().unwrap(), new_identity());
    let issue = |total| vec![Transaction::Issue { to: stranger.key(), total: Credits(total) }];
    let by = |signer, transaction| signed(id, signer, vec![transaction]);
    client.party(operator.clone()).issue(stranger.key(), Credits(5)).await.unwrap();
    let issued = client.overview().await.issued;

    for replica in judges.by_rank(ALL).await.into_iter().take(2) {
        let judge = judges.cluster().dial(replica as u64).await.unwrap();
        let refused = async |bytes: Vec<u8>| refusal(&judge, &bytes).await;
        let valid = signed(id, &operator, issue(6));
        let (body, signature) = valid.split_at(valid.len() - 64);
        for bytes in [&[][..], &[0xff; 200], body, &[&valid[..], &[0]].concat()] {
            assert!(matches!(refused(bytes.to_vec()).await, Refusal::Malformed(_)));
        }
        assert!(matches!(refused(signed(id, &operator, vec![])).await, Refusal::Malformed(_)));
        let proof = StepProof::of_no_step(&[0; MAX_TRANSACTION_BYTES]).into();
        let long = Transaction::Prove { answer: AnswerNo(0), assertion: AssertionNo(0), proof };
        for transactions in [(0..513).flat_map(issue).collect(), vec![long]] {
            assert_eq!(refused(signed(id, &operator, transactions)).await, Refusal::Oversized);
        }
        assert_eq!(refused(vec![0; MAX_REQUEST_BYTES / 2]).await, Refusal::Oversized);
        assert_eq!(submit(&judge, &vec![0; 2 * MAX_REQUEST_BYTES]).await, None);

        assert_eq!(refused([body, &[0; 64]].concat()).await, Refusal::BadSignature);
        let other = signed(id, &operator, issue(7));
        assert_eq!(
            refused([&other[..body.len()], signature].concat()).await,
            Refusal::BadSignature
        );
        assert_eq!(
            refused(signed(ClusterId(random()), &operator, issue(6))).await,
            Refusal::BadSignature
        );
        assert_eq!(refused(signed(id, &stranger, issue(6))).await, Refusal::NotOperator);
        assert_eq!(refused(signed(id, &operator, issue(5))).await, Refusal::Repeated);

        let stake = by(&stranger, Transaction::Stake { total: Credits(u64::MAX) });
        assert!(matches!(refused(stake).await, Refusal::Unfunded { .. }));
        let unknown = by(server, Transaction::challenge(AnswerNo(u64::MAX)));
        assert_eq!(refused(unknown).await, Refusal::UnknownAnswer);
        let scope = Scope::Only(vec![AnswerNo(u64::MAX); 50_000]);
        let _ = patiently("a huge query", judge.query(Query::Transcripts(scope))).await;
    }
    assert_eq!(client.overview().await.issued, issued);
    traffic.audit(&mut judges, &ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_claim_counts_once_however_it_is_replayed_or_mangled() {
    let mut judges = Judges::start().await;
    let traffic = Traffic::start(&judges).await;
    let (id, server) = (traffic.parties.client.cluster(), traffic.parties.server.identity());
    let claim = traffic.parties.claim();
    let receipt = traffic.parties.server.claim(&claim).await.unwrap();
    traffic.history().record_receipt(&receipt.body);
    let (transactions, cluster) = (vec![Transaction::from(claim.claim)], judges.cluster());

    let payloads = PayloadList::new([encode(&claim.payload)]);
    let batch = encode(&Batch { transactions: transactions.clone() });
    let body = [batch.clone(), encode(&claim.payload)].concat();
    for replica in ALL {
        let judge = cluster.dial(replica as u64).await.unwrap();
        let is_same = |outcome: &tollgate_protocol::Outcome| matches!(outcome, Ok(Effect::Claimed(it)) if it.body == receipt.body && it.holds(&cluster.genesis));
        let again = submit_with(&judge, &signed(id, server, transactions.clone()), &payloads)
            .await
            .unwrap()
            .unwrap();
        assert!(again.len() == 1 && is_same(&again[0]), "{again:?}");
        // Signed afresh where it still decodes, so that the damage gets past the first check.
        let mangle = async |place: usize| {
            let mut body = body.clone();
            body[place] ^= 0x81;
            let payload = body.split_off(batch.len());
            let bytes = borsh::from_slice::<Batch>(&body)
                .map_or(body, |batch| signed(id, server, batch.transactions));
            let outcome = submit_with(&judge, &bytes, &PayloadList::new([payload]))
                .await
                .expect("an answer")
                .and_then(|mut all| all.remove(0));
            assert!(outcome.is_err() || is_same(&outcome), "byte {place}: {outcome:?}");
        };
        stream::iter(0..body.len())
            .filter(|place| std::future::ready(place % ALL.len() == replica))
            .for_each_concurrent(16, mangle)
            .await;
    }
    traffic.audit(&mut judges, &ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_holders_of_the_clusters_certificates_are_taken_for_replicas() {
    let mut judges = Judges::start().await;
    let traffic = Traffic::start(&judges).await;
    let cluster = judges.cluster();
    let genesis = &cluster.genesis;
    let foreign =
        tollgate_wire::found(cluster.replicas.clone(), genesis.settings, genesis.terms).unwrap();
    let own = ReplicaSecrets::read(&Founding::replica_path(judges.layout.dir(), 0)).unwrap();
    let [member, impostor] =
        [&own, &foreign.replicas[0]].map(|it| Peers::dial(&cluster, it).unwrap());
    let mut misdirected: Cluster = cluster.clone();
    misdirected.replicas.iter_mut().for_each(|at| at.parties = at.peers.clone());

    for (replica, at) in (0..).zip(&cluster.replicas) {
        let boot = until("a report", async || member.report(replica).await.ok()).await.boot;
        assert!(impostor.report(replica).await.is_err());
        // In TLS 1.3 a client hears that it was refused only after its handshake, but a replica
        // that had let it in would say that it has no such service.
        if let Ok(judge) = misdirected.dial(replica).await {
            let why = judge.query(Query::Overview).await.unwrap_err();
            assert!(!why.0.is_empty(), "let in without a certificate");
        }
        assert!(foreign.cluster.dial(replica).await.is_err(), "a party trusted a stranger");

        let operator = judges.layout.operator().unwrap();
        for (signer, boot) in [(&foreign.operator, boot), (&operator, Boot(!boot.0))] {
            let refused = member
                .vouch(
                    replica,
                    &signer
                        .sign(genesis.cluster, Vouch { boot, accepts_loss: false, known_epoch: 0 }),
                )
                .await;
            assert!(refused.unwrap_err().to_string().contains("operator"));
        }
        for address in [&at.parties, &at.peers, &at.http] {
            let _ = TcpStream::connect(address).unwrap().write_all(&random::<4096>());
        }
    }
    traffic.audit(&mut judges, &ALL).await;
}
