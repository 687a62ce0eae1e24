//! When work that waits for reads is given up.

use std::future::pending;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use tollgate_client::Client;
use tollgate_wire::MAX_QUERIES;

use crate::stage::Stage;

const TIMEOUT: Duration = Duration::from_millis(500);

/// Its queue of reads takes longer than the patience. Each piece needs two, and is begun again if it is given up.
fn crowd(client: &Client) -> JoinSet<()> {
    let piece = |client: Client| async move {
        let work = async || (client.models().await, client.models().await);
        while client.patiently(TIMEOUT, work()).await.is_none() {}
    };
    (0..8 * MAX_QUERIES).map(|_| piece(client.clone())).collect()
}

#[tokio::test(start_paused = true)]
async fn work_that_needs_two_reads_ends_though_the_queue_is_longer_than_its_patience() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.query_delay = TIMEOUT / 5);
    timeout(20 * TIMEOUT, crowd(party.client()).join_all()).await.expect("the line never clears");
}

#[tokio::test(start_paused = true)]
async fn work_is_given_up_if_the_queue_stands_still_or_there_is_none() {
    let (stage, party) = Stage::open().await;
    let (client, start) = (party.client(), Instant::now());
    let stuck = async { (client.models().await, pending::<()>().await) };
    assert!(client.patiently(TIMEOUT, stuck).await.is_none());
    assert_eq!(start.elapsed(), TIMEOUT);

    stage.edit(|script| script.stuck = (0..5).collect());
    let _crowd = crowd(client);
    assert!(client.patiently(TIMEOUT, client.models()).await.is_none());
    assert_eq!(start.elapsed(), 2 * TIMEOUT);
}
