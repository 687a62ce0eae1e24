//! Tokens that are damaged at every replica, and that a reader misses before any scrub does.

use tollgate_protocol::{AnswerRef, By, Status};

use super::*;

/// Well within the pause between two passes of the scrub.
const SOON: Duration = Duration::from_secs(2);

impl Bench {
    /// Sells an answer, and damages every copy of its tokens.
    async fn sell_and_lose(&self) -> AnswerNo {
        let (answer, _) = self.sell_many(1..2).await.remove(0);
        sleep(MOMENT).await;
        for node in &self.nodes {
            assert!((0..8).all(|seed| node.state.payloads.flip_bit(seed).is_some()));
        }
        answer
    }

    async fn status_of(&self, answer: AnswerNo) -> Status {
        self.client.answer(AnswerRef::No(answer)).await.unwrap().status
    }
}

/// A watcher would take the answer for one that is pruned, and report past it.
#[tokio::test(start_paused = true)]
async fn no_read_leaves_out_an_answer_that_is_pending_and_the_first_to_miss_it_has_it_voided() {
    for role in 0..2 {
        let bench = Bench::new().await;
        let lost = bench.sell_and_lose().await;
        let node = bench.roles()[role];
        assert!(node.read(lost).await.is_err(), "it is left out while it is pending");
        sleep(SOON).await;
        assert_eq!(bench.status_of(lost).await, Status::Overturned(By::Loss));
        assert_eq!(node.read(lost).await, Ok(None));

        // The replicas do not go on asking each other for it.
        for node in &bench.nodes {
            node.until_whole().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_gets_the_rest_of_a_page_as_soon_as_its_lost_answer_is_void() {
    let bench = Bench::new().await;
    let lost = bench.sell_and_lose().await;
    let (kept, _) = bench.sell_many(2..3).await.remove(0);
    let found = timeout(SOON, bench.client.transcripts_of(vec![lost, kept])).await.unwrap();
    assert_eq!(Vec::from_iter(found.iter().map(|it| it.answer)), [kept]);
    assert_eq!(bench.status_of(lost).await, Status::Overturned(By::Loss));
}

#[tokio::test(start_paused = true)]
async fn a_void_answer_holds_up_no_read_while_a_replica_is_down() {
    let bench = Bench::new().await;
    let lost = bench.sell_and_lose().await;
    let (kept, _) = bench.sell_many(2..3).await.remove(0);
    bench.client.transcripts_of(vec![lost]).await;
    sleep(MOMENT).await;
    let [up @ .., down] = bench.roles();
    bench.unplug(down.id);
    for node in up {
        let query = Query::Transcripts(Scope::Only(vec![lost, kept]));
        let Ok(Reply::Transcripts(page)) = node.replica.query(query).await else {
            panic!("replica {} fails the read", node.id)
        };
        assert_eq!(Vec::from_iter(page.items.iter().map(|it| it.answer)), [kept]);
    }
}

/// The silent replica may have the tokens, so the lost answer cannot be voided.
#[tokio::test(start_paused = true)]
async fn a_lost_answer_keeps_no_later_one_from_its_reader_while_a_replica_is_down() {
    let settings = GameParams { challenge_window_ms: 40_000, ..GameParams::default() };
    let bench = Bench::with(Genesis { settings, ..genesis() }).await;
    let lost = bench.sell_and_lose().await;
    bench.unplug(bench.roles()[4].id);
    let (kept, _) = bench.sell_many(2..3).await.remove(0);
    assert_eq!(bench.client.transcripts_of(vec![kept]).await.len(), 1);
    let until_final = async {
        while bench.status_of(kept).await != Status::Final {
            sleep(SECOND).await;
        }
    };
    tokio::select! {
        biased;
        () = until_final => panic!("a later answer became final behind the lost one"),
        found = bench.client.try_transcripts_of(vec![lost, kept]) => {
            assert_eq!(Vec::from_iter(found.unwrap().iter().map(|it| it.answer)), [kept]);
        }
    }
    let query = Query::Transcripts(Scope::Only(vec![lost, kept]));
    assert_eq!(bench.roles()[0].replica.query(query).await, Ok(Reply::Missing(vec![lost])));
    let waiting = timeout(30 * SECOND, bench.client.transcripts_of(vec![lost])).await;
    assert!(waiting.is_err(), "the lost answer is taken for a pruned one");
}
