//! Leaves out of a push the tokens that its buyer has sent before.
//!
//! A conversation's next prompt begins with its last. Every replica has stored that one, whichever took
//! it. So a push names it as its *base*, and the receiver copies the shared bytes from its own store
//! before it checks the whole. One that lacks the base drops the push, and fetches the payload later.
//!
//! Only payloads of one buyer are compared. Otherwise a receipt's speed would tell what others had asked.

use std::io;

use tollgate_segments::{Id, Lookup, Packed, Store};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::verified::Verified;
use crate::proto::{self, Base};

/// With a few marks for each payload, this remembers about 50,000 long ones, in 6 MiB.
const SLOTS: usize = 1 << 17;
/// Fewer shared bytes than this are not worth a read on every replica.
const FIRST_MARK_BYTES: usize = 32 << 10;
/// A mark is made from the bytes just before it.
const SAMPLE_BYTES: usize = 256;
/// The most that the payloads of one message may come to, with their bases' bytes.
const MAX_EXPANDED_BYTES: usize = 4 << 20;

/// Finds an earlier payload that begins like a new one. It is only a guess, and forgets at random.
///
/// A payload has a *mark* after 32 KiB of its tokens, after 64, after 128, and so on. Each mark leads to the last
/// payload that had it, so two conversations that share only their opening are still told apart.
#[derive(Default)]
pub struct Prefixes(Vec<(u64, Id)>);

impl Prefixes {
    pub fn insert(&mut self, id: Id, payload: &Packed) {
        for mark in marks(payload) {
            self.0.resize(SLOTS, <_>::default());
            self.0[mark as usize % SLOTS] = (mark, id);
        }
    }

    pub fn base_for(&self, payload: &Packed) -> Option<Id> {
        let find = |mark| self.0.get(mark as usize % SLOTS).filter(|(found, _)| *found == mark);
        marks(payload).filter_map(find).last().map(|&(_, id)| id)
    }
}

fn marks(payload: &Packed) -> impl Iterator<Item = u64> {
    let tokens = &payload.bytes()[payload.tokens_start()..];
    let ends = std::iter::successors(Some(FIRST_MARK_BYTES), |end| Some(2 * end));
    ends.map_while(move |end| {
        let sample = tokens.get(end - SAMPLE_BYTES..end)?;
        Some(xxh3_64_with_seed(sample, xxh3_64(payload.owner()) ^ end as u64))
    })
}

/// `payload` without what it shares with the payload `base` of `answer`, if `store` has that. Blocks.
pub fn shrink(
    store: &Store,
    payload: &Verified,
    base: Id,
    answer: Option<u64>,
) -> io::Result<proto::Payload> {
    let (whole, new) = (payload.to_proto(), payload.packed());
    let Lookup::Found(old) = store.get(&base, answer)? else { return Ok(whole) };
    let (head, tokens) = new.bytes().split_at(new.tokens_start());
    let blocks = tokens.chunks_exact(64).zip(old.bytes()[old.tokens_start()..].chunks_exact(64));
    let shared = 64 * blocks.take_while(|(new, old)| new == old).count();
    if shared < FIRST_MARK_BYTES || old.owner() != new.owner() {
        return Ok(whole);
    }
    let base = Base { id: base.to_vec().into(), answer, at: head.len() as u32, len: shared as u32 };
    Ok(proto::Payload {
        packed: [head, &tokens[shared..]].concat().into(),
        base: Some(base),
        ..whole
    })
}

/// Puts back what was left out of `payloads`, and drops those whose bases `store` lacks. Blocks.
pub fn expand(store: &Store, payloads: Vec<proto::Payload>) -> io::Result<Vec<proto::Payload>> {
    let (mut whole, mut bytes) = (vec![], 0);
    for mut payload in payloads {
        let Some(base) = payload.base.take() else {
            whole.push(payload);
            continue;
        };
        bytes += FIRST_MARK_BYTES.max(base.len as usize);
        if bytes <= MAX_EXPANDED_BYTES
            && let Ok(id) = Id::try_from(&base.id[..])
            && let Lookup::Found(old) = store.get(&id, base.answer)?
            && let Some(shared) = old.bytes()[old.tokens_start()..].get(..base.len as usize)
            && let Some((head, tail)) = payload.packed.split_at_checked(base.at as usize)
        {
            whole.push(proto::Payload { packed: [head, shared, tail].concat().into(), ..payload });
        }
    }
    Ok(whole)
}

impl proto::Payload {
    /// What its sender says that its check gives.
    pub(super) fn stated_id(&self) -> Id {
        Id::try_from(&self.id[..]).unwrap_or_default()
    }
}

/// The length of `payload` once it is expanded.
pub fn expanded_len(payload: &proto::Payload) -> usize {
    payload.packed.len() + payload.base.as_ref().map_or(0, |base| base.len as usize)
}
