//! Tokens are pruned while replicas are away, and while they catch up.

use tollgate_protocol::{AnswerNo, GameParams};

use crate::judges::{ALL, Disk, Judges, settings, short_log};
use crate::traffic::{OUTPUT, PROMPT, Traffic};
use crate::{patiently, until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_that_were_away_while_tokens_were_pruned_keep_every_answer_and_agree() {
    let settings = GameParams { retention_ms: 100, ..settings() };
    let mut judges = Judges::start_under(settings, short_log).await;
    let traffic = Traffic::start(&judges).await;
    let client = traffic.parties.client.clone();
    let [leader, _, keeper, empty, old] = judges.by_rank(ALL).await;
    judges.back_up(&[old]).await;
    judges.kill(&[empty, old]);
    let held = Vec::from_iter(traffic.history().answers.keys().copied());
    judges.purges_its_log(keeper).await;
    let are_pruned = async || client.transcripts_of(held.clone()).await.is_empty().then_some(());
    until("what those two held to be pruned", are_pruned).await;

    judges.boot(empty, Disk::Empty);
    judges.boot(old, Disk::Old);
    judges.serving(&ALL).await;
    for replica in [empty, old] {
        assert_ne!(judges.status(replica).unwrap()["snapshots_installed"], 0);
    }
    judges.boot(leader, Disk::Intact);
    traffic.audit(&mut judges, &ALL).await;

    let claimed = patiently("the totals", client.overview()).await.counts.claimed;
    let all = client.transcripts_of((0..claimed).map(AnswerNo).collect());
    let kept = patiently("the tokens", all).await;
    assert!(kept.iter().all(|it| !held.contains(&it.answer)), "pruned tokens came back");
    assert!(kept.iter().all(|it| it.prompt == PROMPT && it.output == OUTPUT));
}
