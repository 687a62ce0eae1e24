//! Fetching the tokens of public answers, for the archive.
//!
//! The log has only claims' headers. So a mirror takes three replicas' word that a private answer's tokens fit
//! its header. Those that it is given it holds against the header itself.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use tokio::time::sleep;
use tollgate_archive::{Archive, Commitment, Tokens};
use tollgate_protocol::{AnswerNo, Query, Reply, Scope};

use crate::parts::Parts;
use crate::quorum::QUORUM;
use crate::sources::{Source, Sources};

/// The most answers that one query names.
const BATCH: u32 = 256;
/// The archive is written about this often, so it wants nothing new any sooner.
const PAUSE: Duration = Duration::from_millis(250);

/// Runs until the archive fails.
pub async fn keep_fetching(parts: &Parts, sources: &Sources) -> io::Result<()> {
    let Some(history) = &parts.history else { return std::future::pending().await };
    let mut replicas = Vec::from_iter(sources.all.iter().skip(sources.has_upstream.into()));
    loop {
        let reader = history.clone();
        let read = |archive: Archive| Ok((archive.wanted(BATCH)?, archive.missed_texts()?));
        let Some((wanted, missed)) = parts.on_disk(move || reader.read(read)).await? else {
            sleep(PAUSE).await;
            continue;
        };
        parts
            .status
            .send_if_modified(|it| std::mem::replace(&mut it.texts_missed, missed) != missed);
        let fetched = fetch(wanted, &mut replicas, Source::ask).await;
        if fetched.is_empty() {
            sleep(PAUSE).await;
            continue;
        }
        log_missed(&fetched);
        let writer = history.clone();
        parts.on_disk(move || writer.keep_tokens(fetched)).await?;
    }
}

/// The judge drops tokens after its retention, whether or not a mirror has them. The log goes on without a
/// gap, so nothing else would show the loss.
fn log_missed(fetched: &[(AnswerNo, Option<Tokens>)]) {
    let missed = Vec::from_iter(fetched.iter().filter(|(_, tokens)| tokens.is_none()));
    if let Some((first, _)) = missed.first() {
        let count = missed.len() as u64;
        tracing::warn!(count, %first, "the judge has dropped public texts that this mirror had yet to fetch");
    }
}

/// The tokens of the first few `wanted` answers. An answer comes with none only if no replica has them, and a
/// quorum says so. A replica that fails goes to the back of the list, so that it slows no later call.
async fn fetch<R: Copy, F: Future<Output = Option<Reply>>>(
    mut wanted: Vec<Commitment>,
    replicas: &mut [R],
    ask: impl Fn(R, Query) -> F,
) -> Vec<(AnswerNo, Option<Tokens>)> {
    let mut fetched = Vec::new();
    let mut denials = BTreeMap::<AnswerNo, usize>::new();
    for _ in 0..replicas.len() {
        if wanted.is_empty() {
            break;
        }
        let scope = Scope::Only(wanted.iter().map(|it| it.answer).collect());
        if let Some(Reply::Transcripts(page)) = ask(replicas[0], Query::Transcripts(scope)).await {
            let covered = page.next.map_or(usize::MAX, |next| next as usize);
            let mut given = BTreeMap::from_iter(page.items.into_iter().map(|it| (it.answer, it)));
            let mut beyond = wanted.split_off(covered.min(wanted.len()));
            wanted.retain(|it| match given.remove(&it.answer).map(Tokens::from) {
                Some(tokens) if it.matches(&tokens) => {
                    fetched.push((it.answer, Some(tokens)));
                    false
                }
                Some(_) => true,
                None => {
                    *denials.entry(it.answer).or_default() += 1;
                    true
                }
            });
            if wanted.is_empty() && covered > 0 {
                return fetched;
            }
            wanted.append(&mut beyond);
        }
        replicas.rotate_left(1);
    }
    let is_dropped = |answer: &AnswerNo| denials.get(answer).is_some_and(|&it| it >= QUORUM);
    fetched.extend(wanted.iter().map(|it| it.answer).filter(is_dropped).map(|it| (it, None)));
    fetched
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use borsh::BorshDeserialize;
    use tollgate_protocol::{Manifest, OutputKey, Page, Task, Transcript};

    use super::*;

    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Replica {
        Honest,
        Down,
        Lacking,
        Forging,
        /// Its page covers nothing.
        Stalling,
    }

    /// A value whose every field is zero.
    fn blank<T: BorshDeserialize>() -> T {
        T::deserialize(&mut &[0; 1024][..]).unwrap()
    }

    fn transcript(output: u32) -> Transcript {
        let prompt = vec![1, 2];
        let task =
            Task { prompt_len: 2, prompt_root: OutputKey::default().root(&prompt), ..blank() };
        Transcript {
            answer: AnswerNo(0),
            id: blank(),
            user: blank(),
            server: blank(),
            model: blank(),
            task,
            prompt,
            output: vec![output],
            root: blank(),
            pass_lock: blank(),
            window_closes_at: blank(),
        }
    }

    async fn fetch_from(replicas: &mut [Replica; 5]) -> Vec<(AnswerNo, Option<Tokens>)> {
        let Transcript { answer, task, output, .. } = transcript(3);
        let image = blank::<Manifest>().image;
        let start_root = image.start_root(&task);
        let output_root = OutputKey::default().root(&output);
        let wanted = Commitment { answer, image, start_root, output_len: 1, output_root };
        let page = |items, next| Some(Reply::Transcripts(Page { items, next }));
        let ask = |replica, _| {
            ready(match replica {
                Replica::Honest => page(vec![transcript(3)], None),
                Replica::Down => None,
                Replica::Lacking => page(vec![], None),
                Replica::Forging => page(vec![transcript(4)], None),
                Replica::Stalling => page(vec![], Some(0)),
            })
        };
        fetch(vec![wanted], replicas, ask).await
    }

    #[tokio::test]
    async fn one_honest_replica_is_enough_and_is_asked_first_from_then_on() {
        use Replica::*;
        for mut replicas in [
            [Forging, Stalling, Down, Lacking, Honest],
            [Lacking, Lacking, Lacking, Lacking, Honest],
        ] {
            assert_eq!(
                fetch_from(&mut replicas).await,
                [(AnswerNo(0), Some(transcript(3).into()))]
            );
            assert_eq!(replicas[0], Honest);
        }
    }

    #[tokio::test]
    async fn tokens_are_given_up_only_when_three_replicas_lack_them() {
        use Replica::*;
        assert_eq!(fetch_from(&mut [Lacking, Lacking, Forging, Stalling, Down]).await, []);
        let mut replicas = [Lacking, Down, Lacking, Forging, Lacking];
        assert_eq!(fetch_from(&mut replicas).await, [(AnswerNo(0), None)]);
    }
}
