//! Whose word a replica takes for its disk.

use tollgate_judge::{Peers, Vouch};
use tollgate_protocol::ClusterId;

use super::*;

#[tokio::test(start_paused = true)]
async fn only_the_operators_own_signature_vouches_and_only_for_this_cluster_and_this_boot() {
    let bench = Bench::new().await;
    let cable = Cable {
        switch: bench.switch.clone(),
        id: 1,
        is_mute: Arc::default(),
        delays: Arc::default(),
    };
    let peers = Peers::new(Arc::new(cable));
    let boot = peers.report(0).await.unwrap().boot;
    let (operator, cluster) = (identity(0), genesis().cluster);
    let strangers = identity(7).sign(cluster, Vouch { boot, accepts_loss: false });
    let mut forged = strangers.clone();
    forged.signer = operator.key();
    for vouch in [
        strangers,
        forged,
        operator.sign(ClusterId([2; 32]), Vouch { boot, accepts_loss: false }),
        operator.sign(cluster, Vouch { boot: Boot(!boot.0), accepts_loss: false }),
    ] {
        assert!(peers.vouch(0, &vouch).await.is_err());
    }
    peers.vouch(0, &operator.sign(cluster, Vouch { boot, accepts_loss: false })).await.unwrap();
}
