//! Committed entries whose last holders cannot find their payloads by id, and have restarted.

use super::*;

/// With so long a log, a replica makes no checkpoint for a minute. Those with lower numbers take longer.
const LOG_BYTES: u64 = 64 << 20;

impl Bench {
    /// Waits until `holder` finds its payloads only by their answers' numbers. That takes a checkpoint and
    /// two minutes. All five are left unplugged, so the log does not grow meanwhile.
    async fn age_payloads(&self, holder: usize) {
        until(|| self.nodes[holder].reading("checkpoints") > 0).await;
        sleep(SECOND).await;
        (0..5).for_each(|id| self.unplug(id));
        sleep(130 * SECOND).await;
    }

    /// Cuts the power of all five, and loses two disks. The judge must serve again, with every token.
    async fn assert_survives_losing(&mut self, lost: [usize; 2], mut sales: Sales) {
        self.nodes.iter().for_each(|node| node.replica.stop());
        for id in 0..5 {
            self.reboot_keeping(LOG_BYTES, id, !lost.contains(&id)).await;
        }
        sales.extend(self.sell_many(10..12).await);
        sleep(SECOND).await;
        for node in &self.nodes {
            node.assert_holds(&sales).await;
        }
    }
}

impl Node {
    /// Waits until it has refilled payloads that no checkpoint of its own covers.
    async fn until_refilled(&self) {
        until(|| self.reading("payloads_refilled") > 0).await;
        self.until_whole().await;
        assert_eq!(self.reading("checkpoints"), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_that_took_entries_without_their_payloads_hand_them_on_after_a_restart() {
    for has_only_lagged in [false, true] {
        let mut bench = Bench::keeping(LOG_BYTES, genesis()).await;
        let [late, wiped, absent, holder, leader] = [0, 1, 2, 3, 4];
        bench.unplug(absent as ReplicaId);
        if has_only_lagged {
            bench.unplug(late as ReplicaId);
        }
        let sales = bench.sell_many(0..4).await;
        bench.age_payloads(leader).await;

        [leader, holder, wiped].into_iter().for_each(|id| bench.replug(id));
        let heir = Some(leader as ReplicaId);
        while bench.roles()[0].replica.hand_over(heir).await.ok() != heir {
            sleep(MOMENT).await;
        }
        match has_only_lagged {
            true => bench.replug(late),
            false => bench.reboot_keeping(LOG_BYTES, late, false).await,
        }
        bench.nodes[late].until_refilled().await;
        bench.reboot_keeping(LOG_BYTES, wiped, false).await;
        bench.nodes[wiped].until_refilled().await;
        bench.assert_survives_losing([leader, holder], sales).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_has_repaired_a_damaged_payload_hands_its_entry_on_after_a_restart() {
    let mut bench = Bench::keeping(LOG_BYTES, genesis()).await;
    let [leader, holder, damaged, absent @ ..] = bench.roles().map(|node| node.id as usize);
    absent.into_iter().for_each(|id| bench.unplug(id as ReplicaId));
    let sales = bench.sell_many(1..2).await;
    assert!((0..8).all(|seed| bench.nodes[damaged].state.payloads.flip_bit(seed).is_some()));
    bench.nodes[damaged].until_refilled().await;
    bench.assert_survives_losing([leader, holder], sales).await;
}
