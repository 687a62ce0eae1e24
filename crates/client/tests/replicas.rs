//! The client against five real replicas.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tollgate_client::{Client, Unconfirmed};
use tollgate_judge::LocalJudge;
use tollgate_protocol::{Batch, Credits, Economics, GameParams, PartyKey, Refusal, Total};
use tollgate_wire::{MAX_REQUEST_BYTES, new_identity};

async fn judge() -> (LocalJudge, Client, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let judge = LocalJudge::start(dir.path(), GameParams::default(), Economics::default()).unwrap();
    let client = Client::connect(judge.cluster());
    client.ready().await;
    (judge, client, dir)
}

#[tokio::test]
async fn every_transaction_takes_effect_once_though_two_leaders_die_under_them() {
    const TRANSACTIONS: u32 = 60_000;
    let (mut judge, client, _dir) = judge().await;
    let operator = client.party(judge.operator().clone());
    let key = |index: u32| PartyKey(std::array::from_fn(|at| index.to_le_bytes()[at % 4]));
    let mut issues: FuturesUnordered<_> =
        (0..TRANSACTIONS).map(|it| operator.issue(key(it), Credits(1))).collect();
    while let Some(issued) = issues.next().await {
        issued.unwrap();
        if [TRANSACTIONS - 1, TRANSACTIONS / 2].contains(&(issues.len() as u32)) {
            let leader = judge.ready().await;
            judge.stop(leader);
        }
    }
    assert_eq!(client.overview().await.issued, Credits(TRANSACTIONS.into()));
}

#[tokio::test]
async fn of_two_equal_raises_just_one_is_confirmed_though_two_leaders_die_under_them() {
    const PAIRS: u32 = 10_000;
    let (mut judge, client, _dir) = judge().await;
    let operators = [client.clone(), Client::connect(judge.cluster())]
        .map(|client| client.party(judge.operator().clone()));
    let pair = async |index: u32| {
        let total = Total::Issued(PartyKey(std::array::from_fn(|at| index.to_le_bytes()[at % 4])));
        let [a, b] = operators.each_ref().map(|it| it.raise(total, Credits(0), Credits(1)));
        <[_; 2]>::from(tokio::join!(a, b))
    };
    let mut pairs: FuturesUnordered<_> = (0..PAIRS).map(pair).collect();
    while let Some(outcomes) = pairs.next().await {
        let expected = [Ok(()), Err(Unconfirmed::Refused(Refusal::Overtaken))];
        assert!(expected.iter().all(|it| outcomes.contains(it)), "{outcomes:?}");
        if [PAIRS - 1, PAIRS / 2].contains(&(pairs.len() as u32)) {
            let leader = judge.ready().await;
            judge.stop(leader);
        }
    }
    assert_eq!(client.overview().await.issued, Credits(PAIRS.into()));
}

#[tokio::test]
async fn raw_bytes_of_any_size_get_a_refusal_and_leave_the_connection_whole() {
    let (_judge, client, _dir) = judge().await;
    assert!(matches!(client.submit(vec![]).await, Err(Refusal::Malformed(_))));
    for bytes in [Batch::MAX_SIGNED_BYTES + 1, MAX_REQUEST_BYTES / 2, 2 * MAX_REQUEST_BYTES] {
        assert_eq!(client.submit(vec![0; bytes]).await, Err(Refusal::Oversized));
    }
    let stranger = client.party(new_identity());
    assert_eq!(stranger.issue(stranger.key(), Credits(1)).await, Err(Refusal::NotOperator));
}
