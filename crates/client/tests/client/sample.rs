//! Fetching a watcher's sample from replicas that may lie, or refuse.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tollgate_client::Party;
use tollgate_protocol::*;
use tollgate_vm::{Depths, tokens_root};

use crate::stage::{Stage, claim};

const MINUTE: Duration = Duration::from_secs(60);

fn image() -> Image {
    Image { root: Root::default(), depths: Depths { program: 0, weights: 0, cache: 0, scratch: 0 } }
}

fn transcript(answer: AnswerNo) -> Transcript {
    Transcript { answer, ..claim(tokens_root(&[0]), LogTime(9)) }
}

fn three() -> Vec<Transcript> {
    [3, 1, 2].map(AnswerNo).map(transcript).into()
}

async fn fetch(party: Party) -> Vec<Transcript> {
    let notes = Vec::from_iter(three().iter().map(|it| it.summary(&image()).unwrap().note()));
    party.client().noted_transcripts(&notes, &image()).await.found
}

/// A page that covers only the first answer that was named.
fn page(items: Vec<Transcript>) -> Reply {
    Reply::Transcripts(Page { items, next: Some(1) })
}

#[tokio::test(start_paused = true)]
async fn one_replica_can_neither_alter_nor_withhold_a_transcript() {
    let lies: [fn(&mut Vec<Transcript>); 7] = [
        |items| items.clear(),
        |items| items[0].prompt[0] = 1,
        |items| (items[0].prompt[0], items[0].task.prompt_root) = (1, tokens_root(&[1])),
        |items| items[0].output[0] = 1,
        |items| items[0].task.sampling.seed = 1,
        |items| items[0].root = Root::default(),
        |items| items[0].window_closes_at = LogTime(0),
    ];
    for (liar, lie) in (0..5).flat_map(|liar| lies.map(|lie| (liar, lie))) {
        let (stage, party) = Stage::open().await;
        let reply = move |replica, answer| {
            let mut items = vec![transcript(answer)];
            if replica == liar {
                lie(&mut items);
            }
            page(items)
        };
        stage.edit(|script| script.transcripts = Some(Arc::new(reply)));
        assert_eq!(timeout(MINUTE, fetch(party)).await.unwrap(), three());
    }
}

#[tokio::test(start_paused = true)]
async fn a_pruned_transcript_holds_up_no_party_that_reaches_only_one_replica() {
    let (stage, party) = Stage::open().await;
    let reply =
        |_, answer| page(Vec::from_iter((answer != AnswerNo(3)).then(|| transcript(answer))));
    stage.edit(|script| script.transcripts = Some(Arc::new(reply)));
    stage.edit(|script| script.frozen = vec![1, 2, 3, 4]);
    assert_eq!(timeout(MINUTE, fetch(party)).await.unwrap(), three()[1..]);
}

#[tokio::test(start_paused = true)]
async fn a_watcher_that_is_not_admitted_waits_and_skips_nothing() {
    let (stage, party) = Stage::open().await;
    let refuse = |_, _| Reply::Refused(Refusal::NotAdmitted);
    stage.edit(|script| script.transcripts = Some(Arc::new(refuse)));
    let fetching = tokio::spawn(fetch(party));
    sleep(MINUTE).await;
    stage.edit(|script| script.transcripts = Some(Arc::new(|_, no| page(vec![transcript(no)]))));
    assert_eq!(timeout(MINUTE, fetching).await.unwrap().unwrap(), three());
}

#[tokio::test(start_paused = true)]
async fn a_withheld_transcript_is_waited_for_even_if_another_is_shown() {
    let (stage, party) = Stage::open().await;
    let show_one = |_, no| match no {
        AnswerNo(3) => Reply::Transcripts(Page { items: vec![transcript(no)], next: None }),
        _ => Reply::Refused(Refusal::NotAdmitted),
    };
    stage.edit(|script| script.transcripts = Some(Arc::new(show_one)));
    stage.edit(|script| script.frozen = vec![1, 2, 3, 4]);
    let answers = Vec::from_iter(three().iter().map(|it| it.answer));
    let sampling = tokio::spawn(fetch(party.clone()));
    let fetching = tokio::spawn(async move { party.client().transcripts_of(answers).await });
    sleep(MINUTE).await;
    stage.edit(|script| script.transcripts = Some(Arc::new(|_, no| page(vec![transcript(no)]))));
    assert_eq!(timeout(MINUTE, fetching).await.unwrap().unwrap(), three());
    assert_eq!(timeout(MINUTE, sampling).await.unwrap().unwrap(), three());
}
