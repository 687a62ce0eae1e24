//! Claims of which some pieces are still to come.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tollgate_meter::{Unit, charge};
use tollgate_protocol::{AnswerId, CHUNK_TOKENS, Chunk, ClaimPart, LogTime, Refusal, Root, Stream};

use crate::numbers::AccountNo;
use crate::packed;

/// How long pieces wait for the rest of their claim.
const LIFE_MS: u64 = 60_000;

/// Once drafts promise this many tokens in all, each server is held to one at a time. A flood of
/// unfinished claims can then slow long claims down, but neither stop them nor exhaust memory.
const CROWDED_TOKENS: u64 = 4 << 20;

/// The claimed root is part of the key, so that pieces of two different claims never mix.
type Key = (AccountNo, AnswerId, Root);
/// Each is [packed](packed::chunk).
type Chunks = BTreeMap<(Stream, u32), Vec<u8>>;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Drafts {
    drafts: BTreeMap<Key, Draft>,
    lapsing: BTreeSet<(LogTime, Key)>,
    promised_tokens: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Draft {
    lapses_at: LogTime,
    promised_tokens: u64,
    chunks: Chunks,
}

impl Drafts {
    /// Takes in a piece, and gives back the row of its claim's tokens if none is missing any more.
    pub fn add(
        &mut self,
        now: LogTime,
        server: AccountNo,
        id: AnswerId,
        piece: &ClaimPart,
    ) -> Result<Option<Bytes>, Refusal> {
        let key = (server, id, piece.claim.root);
        let input_len = piece.claim.order.body.task.input_len();
        let whole = (Chunk::count(input_len) + Chunk::count(piece.claim.output_len)) as usize;
        let arrived = piece.chunks.iter().map(|c| ((c.stream, c.index), packed::chunk(&c.tokens)));
        if piece.chunks.len() == whole {
            self.remove(key);
            return Ok(Some(packed::row(&piece.claim, arrived.map(|(_, chunk)| chunk))));
        }
        if !self.drafts.contains_key(&key) {
            // In whole chunks, since even a draft of two tokens takes about a chunk's worth of memory.
            self.start(key, now, whole as u64 * u64::from(CHUNK_TOKENS))?;
        }
        let chunks = &mut self.drafts.get_mut(&key).expect("it was just started").chunks;
        if piece.chunks.iter().all(|it| chunks.contains_key(&(it.stream, it.index))) {
            return Err(Refusal::Repeated);
        }
        chunks.extend(arrived);
        if chunks.len() < whole {
            return Ok(None);
        }
        Ok(self.remove(key).map(|chunks| packed::row(&piece.claim, chunks.into_values())))
    }

    /// Drops the oldest draft if its time is up, and says whether it did.
    pub fn lapse_one(&mut self, now: LogTime) -> bool {
        let lapsed = self.lapsing.first().copied().filter(|&(lapses_at, _)| lapses_at <= now);
        let Some((_, key)) = lapsed else { return false };
        self.remove(key).is_some()
    }

    fn start(&mut self, key: Key, now: LogTime, promised_tokens: u64) -> Result<(), Refusal> {
        let neighbours = [self.drafts.range(..key).next_back(), self.drafts.range(key..).next()];
        let has_one = neighbours.iter().flatten().any(|((server, ..), _)| *server == key.0);
        if has_one && self.promised_tokens >= CROWDED_TOKENS {
            return Err(Refusal::Busy { retry_after_ms: 100 });
        }
        let lapses_at = now.after(LIFE_MS);
        self.drafts.insert(key, Draft { lapses_at, promised_tokens, chunks: Chunks::new() });
        self.lapsing.insert((lapses_at, key));
        self.promised_tokens += promised_tokens;
        Ok(())
    }

    fn remove(&mut self, key: Key) -> Option<Chunks> {
        let draft = self.drafts.remove(&key)?;
        self.lapsing.remove(&(draft.lapses_at, key));
        // Each chunk is an allocation to free.
        charge(Unit::CodedByte, draft.chunks.len() * size_of::<[Vec<u8>; 2]>());
        self.promised_tokens -= draft.promised_tokens;
        Some(draft.chunks)
    }
}
