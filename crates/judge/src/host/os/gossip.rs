//! Replicas tell each other where the operator has moved them.
//!
//! Each call carries news both ways. So a replica with an old cluster file, which can call nobody,
//! is told by those who call it, and a newcomer makes itself known to those who have yet to hear.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tollgate_wire::Directory;
use tonic::transport::Channel;

use crate::proto::Relocations;
use crate::proto::peer_client::PeerClient;

const INTERVAL: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Swaps news for ever with the peer that `channel` leads to at the time. Each call is in this
/// replica's name, so the peer has called back before there is an election to hold.
pub async fn with(
    channel: impl Fn() -> Channel,
    sign: impl Fn(Relocations) -> tonic::Request<Relocations>,
    directory: &Directory,
) {
    loop {
        let mut client = PeerClient::new(channel());
        if let Ok(Ok(reply)) = timeout(CALL_TIMEOUT, client.gossip(sign(tell(directory)))).await {
            hear(directory, reply.into_inner()).await;
        }
        sleep(INTERVAL).await;
    }
}

pub fn tell(directory: &Directory) -> Relocations {
    Relocations { relocations: directory.tell() }
}

pub async fn hear(directory: &Directory, Relocations { relocations }: Relocations) {
    if relocations != directory.tell() {
        off_thread(directory, move |directory| directory.hear(&relocations)).await;
    }
}

/// Runs `work`, which may wait for a disk, where it cannot hold up Raft.
pub async fn off_thread(directory: &Directory, work: impl FnOnce(&Directory) + Send + 'static) {
    let directory = directory.clone();
    // It fails only when the runtime is shutting down.
    let _ = tokio::task::spawn_blocking(move || work(&directory)).await;
}
