//! A backup holds the tokens of every answer that is live in it.

use std::cell::RefCell;
use std::io;
use std::pin::pin;

use tollgate_judge::host::{Files, MemoryFiles};
use tollgate_judge::{Peers, restore_onto};
use tollgate_judge_state::payloads::pack;
use tollgate_segments::{Lookup, Store};

use super::*;

/// More than one message of a backup holds.
const ANSWERS: u64 = 150;

impl Bench {
    async fn with_sales(genesis: Genesis) -> Self {
        let bench = Self::with(genesis).await;
        for nonce in 0..ANSWERS {
            assert_eq!(bench.sell(nonce).await, AnswerNo(nonce));
        }
        sleep(SECOND).await;
        bench
    }

    fn operators_peers(&self) -> Peers {
        crate::memory::operator(&self.switch, &genesis(), identity(0), &<_>::default()).peers
    }

    /// How many of the sales have their very tokens on the disk that `backup` restores.
    async fn count_restored(&self, genesis: &Genesis, backup: &[u8]) -> u64 {
        let files = Arc::new(MemoryFiles::default());
        restore_onto(genesis, backup, &State::default(), &Log::default(), files.clone())
            .await
            .unwrap();
        files.crash(0);
        let store = Store::inspect(files).unwrap();
        let is_kept = |&answer: &u64| {
            let Filing { claim, payload } = self.test_market.claim(self.server.key(), answer);
            store.get(&claim.payload_id().0, Some(answer)).unwrap() == Lookup::Found(pack(&payload))
        };
        (0..ANSWERS).filter(is_kept).count() as u64
    }
}

fn segments_of(node: &Node) -> Vec<(String, u64)> {
    let mut files = node.state.payloads.list().unwrap();
    files.retain(|(name, _)| name.ends_with(".fresh") || name.ends_with(".copied"));
    files
}

#[tokio::test(start_paused = true)]
async fn a_backup_takes_from_peers_the_tokens_that_its_source_has_lost_and_counts_those_that_none_has()
 {
    for (spoiled, lost) in [(1, 0), (5, ANSWERS)] {
        let bench = Bench::with_sales(genesis()).await;
        for node in &bench.nodes[..spoiled] {
            segments_of(node)
                .iter()
                .for_each(|(name, _)| node.state.payloads.remove(name).unwrap());
        }
        let mut backup = vec![];
        let made = bench.operators_peers().back_up(0, genesis().cluster, &mut backup).await;
        assert_eq!(made.unwrap().lost_payloads.len() as u64, lost);
        assert_eq!(bench.count_restored(&genesis(), &backup).await, ANSWERS - lost);
    }
}

/// Stalls the reading of payloads at a backup's source, once the first rows have come.
struct StallingFile<'a>(&'a RefCell<Vec<u8>>, Option<&'a Node>);

impl io::Write for StallingFile<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.1.take_if(|_| bytes.len() > 1000).inspect(|source| source.cpu.stall(Pool::Segments));
        self.0.borrow_mut().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_backup_gets_the_tokens_whose_retention_ends_while_it_runs() {
    let mut genesis = genesis();
    genesis.settings.challenge_window_ms = 30_000;
    genesis.settings.retention_ms = 10_000;
    let bench = Bench::with_sales(genesis.clone()).await;
    let [_, source, other, ..] = bench.roles();
    let backup = RefCell::default();
    let peers = bench.operators_peers();
    let file = StallingFile(&backup, Some(source));
    let mut copying = pin!(peers.back_up(source.id, genesis.cluster, file));
    assert!(timeout(5 * SECOND, &mut copying).await.is_err());
    source.cpu.resume();
    let emptied = async |node| {
        while !segments_of(node).is_empty() {
            sleep(SECOND).await;
        }
    };
    timeout(600 * SECOND, emptied(other)).await.unwrap();
    sleep(10 * SECOND).await;

    assert_eq!(copying.await.unwrap().lost_payloads.len(), 0);
    assert_eq!(bench.count_restored(&genesis, &backup.take()).await, ANSWERS);
    timeout(10 * SECOND, emptied(source)).await.unwrap();
}
