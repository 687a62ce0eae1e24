//! Following a replica from one address to the next.
//!
//! The cluster file's address stays a candidate, even when a newer one is known: a judge that is
//! restored from a backup may be back where it began. TLS makes any address safe to try, since a
//! certificate names the replica and not its host.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, select_ok};
use tokio::time::{sleep, timeout};

use super::Directory;
use crate::remote::Remote;
use crate::{Dial, Judge, ReplicaId, TicketKey, Unavailable};

/// How long the newest address is tried alone, and the pause before it is tried again.
const HEAD_START: Duration = Duration::from_secs(1);

impl Dial for Directory {
    fn replicas(&self) -> u64 {
        self.known.borrow().listed.replicas()
    }

    fn dial(&self, replica: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        let directory = self.clone();
        async move {
            // It is the only way back for a party that has missed every move.
            directory.reread();
            let (address, remote) = directory.connect_anywhere(replica).await?;
            let superseded = directory.clone().superseded(replica, address);
            Ok(Arc::new(remote.informing(directory, superseded)) as _)
        }
        .boxed()
    }

    fn given_up_epochs(&self) -> BTreeSet<u64> {
        self.memory.given_up_epochs()
    }

    fn set_given_up(&self, epoch: u64, is_given_up: bool) {
        self.memory.set_given_up(epoch, is_given_up);
    }
}

type Connected = Result<(String, Remote), Unavailable>;

impl Directory {
    fn newest_address(&self, replica: ReplicaId) -> String {
        self.known.borrow().addresses(replica).parties.clone()
    }

    fn connect(&self, replica: ReplicaId, address: String) -> BoxFuture<'static, Connected> {
        let theirs = self.known.borrow().listed.genesis.replicas[replica as usize];
        let key = self.owner.as_ref().and_then(|owner| TicketKey::of_party(owner, theirs));
        let key = key.map(|key| if self.asks_for_lines { key } else { key.without_lines() });
        let remote = Remote::connect(&self.known.borrow().listed, replica, &address, key);
        async move { Ok((address, remote.await?)) }.boxed()
    }

    async fn connect_anywhere(&self, replica: ReplicaId) -> Connected {
        let listed = self.known.borrow().listed.replicas[replica as usize].parties.clone();
        let newest = self.newest_address(replica);
        if listed == newest {
            return self.connect(replica, newest).await;
        }
        let mut first = self.connect(replica, newest);
        let second = self.connect(replica, listed);
        match timeout(HEAD_START, &mut first).await {
            Ok(Ok(connected)) => Ok(connected),
            Ok(Err(why)) => second.await.or(Err(why)),
            Err(_) => select_ok([first, second]).await.map(|(connected, _)| connected),
        }
    }

    /// Returns once `replica` answers at a newer address than `address`. Whatever still answers at
    /// the old one is a process that has been replaced.
    async fn superseded(self, replica: ReplicaId, address: String) {
        loop {
            self.until(|known| known.addresses(replica).parties != address).await;
            let probe = self.connect(replica, self.newest_address(replica));
            if let Ok(Ok(_)) = timeout(2 * HEAD_START, probe).await {
                return;
            }
            sleep(HEAD_START).await;
        }
    }
}
