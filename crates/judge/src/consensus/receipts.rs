//! Gathers three replicas' signatures for the receipts of each entry.
//!
//! A replica signs the [root](ReceiptRoot) of an entry's receipts as soon as it has applied the entry.
//! Each of its peers keeps one call open, on which it is sent those signatures. So the replica that took a
//! claim has the three quickest without asking, and without a trip through the leader. It need not have
//! applied the entry itself, since the leader's answer has each receipt's path.
//!
//! Nothing here is stored. If signatures are lost, the server claims again, and its receipt is a leaf of
//! that later entry.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, FuturesUnordered};
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use tollgate_protocol::{
    AnswerNo, Certificate, Genesis, Identity, RECEIPT_SIGNERS, REPLICAS, ReceiptRoot, ReceiptTree,
    Root, RootSignature,
};

use crate::consensus::peer::{Peers, SignedRoot, others};
use crate::{Config, ReplicaId};

/// For how many entries signatures are kept. That is several seconds of a busy judge.
const KEPT_ENTRIES: usize = 2048;
/// How many receipts' trees are kept, besides the last entry's.
const KEPT_RECEIPTS: usize = 1 << 15;
/// How long signatures may take beyond a round trip, before the peers are asked for all that they have.
const LATE: Duration = Duration::from_millis(200);
/// The pause before a peer is called again.
const REDIAL_PAUSE: Duration = Duration::from_millis(200);

pub(crate) struct Receipts {
    id: ReplicaId,
    identity: Identity,
    genesis: Genesis,
    peers: Peers,
    trees: Mutex<Trees>,
    /// What each replica has signed lately, in the order of the log. Peers' signatures are unchecked.
    heard: watch::Sender<[VecDeque<SignedRoot>; REPLICAS]>,
    /// How many roots this replica has signed.
    signed: watch::Sender<usize>,
}

/// The trees of the latest entries, in the order of the log.
#[derive(Default)]
struct Trees {
    kept: VecDeque<ReceiptTree>,
    leaves: usize,
}

/// The good signatures of one root so far, in ascending order of replica.
#[derive(Default)]
struct Tally(Vec<RootSignature>);

impl Receipts {
    pub fn new(config: &Config, peers: Peers) -> Arc<Self> {
        Arc::new(Self {
            id: config.id,
            identity: config.identity.clone(),
            genesis: config.genesis.clone(),
            peers,
            trees: Mutex::default(),
            heard: watch::Sender::default(),
            signed: watch::Sender::default(),
        })
    }

    /// Signs the receipts of an entry that this replica has applied.
    pub fn handle_applied(&self, tree: ReceiptTree) {
        let signed = self.identity.sign(self.genesis.cluster, tree.root());
        self.trees.lock().push(tree);
        self.signed.send_modify(|count| {
            *count += 1;
            self.hear(self.id, [(signed.body, signed.signature)]);
        });
    }

    /// The path of a receipt that `entry` gave, if this replica has applied that lately.
    pub fn path(&self, entry: u64, answer: AnswerNo) -> Option<Vec<Root>> {
        let kept = &self.trees.lock().kept;
        kept[kept.binary_search_by_key(&entry, |tree| tree.root().entry).ok()?].path(answer)
    }

    /// What this replica signs from now on, for a peer.
    pub fn own_signatures(self: &Arc<Self>) -> impl Stream<Item = Vec<SignedRoot>> + use<> {
        let signed = self.signed.subscribe();
        let sent = *signed.borrow();
        stream::unfold((self.clone(), signed, sent), async |(receipts, mut signed, sent)| {
            let count = signed.wait_for(|&count| count > sent).await.ok()?;
            let news = {
                let own = &receipts.heard.borrow()[receipts.id as usize];
                own.range(own.len().saturating_sub(*count - sent)..).copied().collect()
            };
            let sent = *count;
            drop(count);
            Some((news, (receipts, signed, sent)))
        })
    }

    /// Takes in what `peer` signs. It never returns.
    pub async fn follow(self: Arc<Self>, peer: ReplicaId) {
        loop {
            let mut signatures = self.peers.follow_signatures(peer);
            while let Some(Ok(news)) = signatures.next().await {
                self.hear(peer, news);
            }
            sleep(REDIAL_PAUSE).await;
        }
    }

    fn hear(&self, replica: ReplicaId, news: impl IntoIterator<Item = SignedRoot>) {
        self.heard.send_modify(|heard| {
            news.into_iter().for_each(|it| push_bounded(&mut heard[replica as usize], it));
        });
    }

    /// The signatures of `root` that are at hand, unchecked. This replica's comes first.
    pub fn signatures_of(&self, root: ReceiptRoot) -> Vec<RootSignature> {
        let heard = self.heard.borrow();
        let signature_by = |replica: ReplicaId| {
            let signed = &heard[replica as usize];
            let place = signed.binary_search_by_key(&root.entry, |(it, _)| it.entry).ok()?;
            let (signed, signature) = signed[place];
            (signed == root).then_some(RootSignature { replica: replica as u8, signature })
        };
        [self.id].into_iter().chain(others(self.id)).filter_map(signature_by).collect()
    }

    /// Waits until three replicas have signed `root`. Its entry took `trip` to commit.
    ///
    /// Signatures that are late are asked for. A peer also passes on the others' that it has, so a
    /// replica that reaches only the leader still gets three.
    pub async fn certificate(&self, root: ReceiptRoot, trip: Duration) -> Certificate {
        let mut tally = Tally::default();
        // A peer that keeps changing its signature has only the first one checked.
        let mut is_seen = [false; REPLICAS];
        let mut heard = self.heard.subscribe();
        let mut asked = FuturesUnordered::new();
        let started_at = Instant::now();
        let mut patience = LATE + trip;
        loop {
            for signature in self.signatures_of(root) {
                if !std::mem::replace(&mut is_seen[usize::from(signature.replica)], true) {
                    let is_own = ReplicaId::from(signature.replica) == self.id;
                    tally.add(signature, |it| is_own || it.holds(root, &self.genesis));
                }
            }
            if let Some(certificate) = tally.certificate() {
                return certificate;
            }
            tokio::select! {
                biased;
                Some(passed_on) = asked.next() => {
                    let passed_on: Vec<_> = Result::unwrap_or_default(passed_on);
                    for signature in passed_on.into_iter().take(REPLICAS) {
                        tally.add(signature, |it| it.holds(root, &self.genesis));
                    }
                }
                () = sleep_until(started_at + patience) => {
                    patience *= 3;
                    asked.extend(others(self.id).map(|peer| self.peers.signatures_of(peer, root)));
                }
                _ = heard.changed() => {}
            }
        }
    }
}

impl Tally {
    /// Counts `signature` if it is still needed, and then passes its `check`.
    fn add(&mut self, signature: RootSignature, check: impl Fn(&RootSignature) -> bool) {
        if self.0.len() < RECEIPT_SIGNERS
            && let Err(place) = self.0.binary_search_by_key(&signature.replica, |it| it.replica)
            && check(&signature)
        {
            self.0.insert(place, signature);
        }
    }

    fn certificate(&self) -> Option<Certificate> {
        self.0[..].try_into().ok()
    }
}

impl Trees {
    fn push(&mut self, tree: ReceiptTree) {
        while (self.leaves > KEPT_RECEIPTS || self.kept.len() == KEPT_ENTRIES)
            && let Some(oldest) = self.kept.pop_front()
        {
            self.leaves -= oldest.leaves();
        }
        self.leaves += tree.leaves();
        self.kept.push_back(tree);
    }
}

fn push_bounded<T>(recent: &mut VecDeque<T>, item: T) {
    if recent.len() == KEPT_ENTRIES {
        recent.pop_front();
    }
    recent.push_back(item);
}

#[cfg(test)]
mod tests {
    use futures::stream::BoxStream;
    use tokio::time::timeout;
    use tollgate_protocol::ClusterId;

    use super::*;
    use crate::host::{Link, Network};
    use crate::{Request, Response};

    struct Silence;

    impl Network for Silence {
        fn exchange(
            &self,
            _: ReplicaId,
            _: Link,
            _: BoxStream<'static, Request>,
        ) -> BoxStream<'static, std::io::Result<Response>> {
            stream::pending().boxed()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_peers_false_signature_spoils_no_certificate() {
        let key = |id| Identity::from_secret([id; 32]);
        let genesis = Genesis {
            cluster: ClusterId([0; 32]),
            operator: key(9).key(),
            replicas: [0, 1, 2, 3, 4].map(|id| key(id).key()),
            settings: <_>::default(),
            terms: <_>::default(),
        };
        let config = Config { id: 0, genesis, identity: key(0), log_retention_bytes: 0 };
        let receipts = Receipts::new(&config, Peers::new(Arc::new(Silence)));
        let [root, other] = [1, 2].map(|it| ReceiptRoot { entry: 7, root: [it; 32].into() });
        let signed = |id, root| (root, key(id).sign(config.genesis.cluster, root).signature);
        receipts.hear(1, [(root, signed(1, other).1)]);
        receipts.hear(2, [signed(2, root)]);
        receipts.hear(3, [signed(3, root)]);
        let certificate = || timeout(50 * LATE, receipts.certificate(root, Duration::ZERO));
        assert!(certificate().await.is_err());
        receipts.hear(4, [signed(4, root)]);
        assert_eq!(certificate().await.unwrap().map(|it| it.replica), [2, 3, 4]);
    }
}
