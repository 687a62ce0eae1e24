//! Looks for every answer of the backlog.
//!
//! Transcripts come hundreds to a page, so an answer is looked for there first. One without a
//! transcript must be past its retention, and must still have the receipt that it was given.

#[cfg(test)]
mod tests;

use std::iter::Sum;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tollgate_protocol::{AnswerId, AnswerNo, AnswerRef, Overview, Query, Receipt, Reply, Scope};

use super::READS_AT_ONCE;
use crate::control::Stub;

const PAGERS: usize = 8;

/// What the driver remembers of an answer. There can be many millions.
#[derive(Clone, Copy)]
pub struct Fingerprint {
    stub: Stub,
    id_tail: [u8; 8],
}

impl Fingerprint {
    pub fn of(receipt: &Receipt) -> Self {
        Self { stub: Stub::of(receipt), id_tail: tail(receipt.id) }
    }

    pub fn answer(&self) -> AnswerNo {
        self.stub.answer
    }
}

fn tail(id: AnswerId) -> [u8; 8] {
    std::array::from_fn(|at| id.0[24 + at])
}

/// The answers that were not found with their tokens.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Census {
    /// Those that lack only their tokens, and may.
    pub pruned: usize,
    /// Those that are missing or changed, or lack their tokens too soon.
    pub lost: usize,
}

impl Census {
    /// `backlog` must be in the order of their numbers.
    pub async fn take<F: Future<Output = Reply>>(
        backlog: &[Fingerprint],
        ask: impl Fn(Query) -> F,
    ) -> Self {
        let parts = backlog.chunks(backlog.len().div_ceil(PAGERS).max(1));
        join_all(parts.map(|part| Self::page_through(part, &ask))).await.into_iter().sum()
    }

    async fn page_through<F: Future<Output = Reply>>(
        mut rest: &[Fingerprint],
        ask: &impl Fn(Query) -> F,
    ) -> Self {
        let mut pages = vec![];
        while let Some(first) = rest.first() {
            let query = Query::Transcripts(Scope::From(first.answer()));
            let Reply::Transcripts(page) = ask(query).await else { break };
            let is_covered = |it: &Fingerprint| page.next.is_none_or(|next| it.answer().0 < next);
            let (covered, later) = rest.split_at(rest.partition_point(is_covered));
            let (mut absent, mut lost) = (vec![], 0);
            for filed in covered {
                match page.items.binary_search_by_key(&filed.answer(), |it| it.answer) {
                    Ok(place) => lost += usize::from(tail(page.items[place].id) != filed.id_tail),
                    Err(_) => absent.push(filed),
                }
            }
            pages.extend([Self { pruned: 0, lost }, Self::account_for(&absent, ask).await]);
            rest = later;
        }
        pages.into_iter().chain([Self { pruned: 0, lost: rest.len() }]).sum()
    }

    /// For answers that have just been found to have no transcript.
    async fn account_for<F: Future<Output = Reply>>(
        absent: &[&Fingerprint],
        ask: &impl Fn(Query) -> F,
    ) -> Self {
        if absent.is_empty() {
            return Self::default();
        }
        // The time of each later read would excuse more, since millions of them take a while.
        let Reply::Overview(Overview { now, settings, .. }) = ask(Query::Overview).await else {
            return Self { pruned: 0, lost: absent.len() };
        };
        let is_pruned = async |filed: &&Fingerprint| {
            let query = Query::Answer { answer: AnswerRef::No(filed.answer()), games_from: 0 };
            let Reply::Answer(Some(view)) = ask(query).await else { return false };
            Stub::of(&view.receipt) == filed.stub
                && view.receipt.window_closes_at.after(settings.retention_ms) <= now
        };
        let reads = stream::iter(absent).map(is_pruned).buffer_unordered(READS_AT_ONCE / PAGERS);
        let pruned = reads.filter(|&is_pruned| std::future::ready(is_pruned)).count().await;
        Self { pruned, lost: absent.len() - pruned }
    }
}

impl Sum for Census {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |all, part| Self {
            pruned: all.pruned + part.pruned,
            lost: all.lost + part.lost,
        })
    }
}
