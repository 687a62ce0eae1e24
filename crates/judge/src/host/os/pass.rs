//! How a caller shows that it is a replica, and not only the holder of a replica's key file.
//!
//! A key file outlives its machine: it is on retired disks and in backups, and it cannot be changed.
//! So each process makes up a secret **pass** for each peer, and shows it with every call. A peer that
//! has not seen that pass calls the replica back, at the address that the operator has given it, and
//! asks for the pass's hash. To be taken for a replica, one must thus hold its key and its address.

use std::sync::Arc;
use std::time::Duration;

use blake3::Hash;
use tokio::time::{Instant, timeout};
use tonic::transport::Channel;

use crate::ReplicaId;
use crate::proto::peer_client::PeerClient;
use crate::proto::{Asker, PassHash};

/// How long a call back may take. A gossip call waits longer, since it is answered even if this fails.
const CALL_TIMEOUT: Duration = Duration::from_millis(1500);

/// The passes of this process.
pub struct Passes([u8; 32]);

impl Passes {
    pub fn draw() -> Self {
        Self(tollgate_wire::random())
    }

    /// What is shown to `peer`, and is no use at any other.
    pub fn for_peer(&self, peer: ReplicaId) -> String {
        blake3::keyed_hash(&self.0, &peer.to_le_bytes()).to_string()
    }

    /// The hash of the pass for the asker. It is no secret.
    pub fn hash_for(&self, Asker { replica }: Asker) -> PassHash {
        PassHash {
            hash: blake3::hash(self.for_peer(replica).as_bytes()).as_bytes().to_vec().into(),
        }
    }
}

/// What the process at one peer's address has said of its pass. Clones share that knowledge.
#[derive(Clone, Default)]
pub struct Expected(Arc<Known>);

#[derive(Default)]
struct Known {
    hash: parking_lot::Mutex<Option<Hash>>,
    /// When it was last asked, and whether it answered. The lock is held for the call.
    asked: tokio::sync::Mutex<Option<(Instant, bool)>>,
}

impl Expected {
    /// Whether the peer has said already that it shows `pass`.
    pub fn is_known(&self, pass: &[u8]) -> bool {
        *self.0.hash.lock() == Some(blake3::hash(pass))
    }

    /// Whether the peer that `channel` leads to shows `pass` to the replica `own`. None if it does not say.
    pub async fn matches(&self, pass: &[u8], own: ReplicaId, channel: Channel) -> Option<bool> {
        if self.is_known(pass) {
            return Some(true);
        }
        // A task, so that a caller who gives up too soon finds the answer there at its next try.
        let is_answered = tokio::spawn(self.clone().ask(own, channel)).await.ok()?;
        is_answered.then(|| self.is_known(pass))
    }

    /// One call serves all who were waiting when it began.
    async fn ask(self, own: ReplicaId, channel: Channel) -> bool {
        let wanted_at = Instant::now();
        let mut asked = self.0.asked.lock().await;
        if let Some((_, is_answered)) = asked.filter(|&(at, _)| at > wanted_at) {
            return is_answered;
        }
        let (asked_at, mut peer) = (Instant::now(), PeerClient::new(channel));
        let answer = timeout(CALL_TIMEOUT, peer.introduce(Asker { replica: own })).await;
        let hash = answer.ok().and_then(|it| Hash::from_slice(&it.ok()?.into_inner().hash).ok());
        hash.inspect(|&hash| *self.0.hash.lock() = Some(hash));
        *asked = Some((asked_at, hash.is_some()));
        hash.is_some()
    }
}
