//! A client never gives up on the judge, but a command must.

use std::time::Duration;

use anyhow::Context;
use tollgate_client::Client;

/// Several elections.
const TIMEOUT: Duration = Duration::from_secs(15);
/// On a slow link, a line takes two round trips to be given up and three to be replaced. No request
/// takes more than three, but for a second replica's word, which needs five.
const TRIPS: u32 = 10;

const SILENCE: &str = "the judge does not answer; `tollgate operator status` shows its replicas, \
    and whether they run this release";

/// The judge's reply to a `request` of `client`, or else an error that says where to look.
pub async fn patiently<T>(client: &Client, request: impl Future<Output = T>) -> anyhow::Result<T> {
    client.within(TIMEOUT, TRIPS, request).await.context(SILENCE)
}

/// The same for a request on the peers' port, where no link is measured.
pub async fn patiently_as_peer<T>(request: impl Future<Output = T>) -> anyhow::Result<T> {
    tokio::time::timeout(TIMEOUT, request).await.ok().context(SILENCE)
}

/// The first request of a command waits for its connection too.
#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_command_gets_its_first_reply_on_the_slowest_link_that_connects() {
    let client = crate::far_judge::FarJudge::connect(Duration::from_millis(4900));
    patiently(&client, client.overview()).await.unwrap();
}
