//! The log-probabilities of recent answers. A retry reads its answer from the judge, which has none.

use borsh::from_slice;
use tollgate_protocol::{AnswerId, Logprob, WantedLogprobs, encode};

use super::{Result, Sql, params};

/// They tell an answer's tokens, so they are not kept for longer than a retry needs them.
const KEPT_FOR_S: i64 = 24 * 3600;
const KEPT_BYTES: i64 = 256 << 20;

/// For each token, its own log-probability and then its rivals'.
pub type Lists = Vec<Vec<Logprob>>;

/// What [`save`] stores. It is made apart, so that the books' thread does not spend time on it.
pub fn pack(wanted: WantedLogprobs, lists: &[Vec<Logprob>]) -> Vec<u8> {
    encode(&(wanted.rivals, wanted.with_prompt, lists))
}

/// The lists in `packed`, if they are those that are `wanted`.
pub fn unpack(wanted: WantedLogprobs, packed: &[u8]) -> Option<Lists> {
    let (rivals, with_prompt, lists) = from_slice(packed).ok()?;
    (wanted == WantedLogprobs { rivals, with_prompt }).then_some(lists)
}

/// They replace any that came from a server which did not go on to claim.
pub fn save(db: &dyn Sql, id: AnswerId, packed: &[u8]) -> Result<()> {
    let insert = "INSERT INTO logprobs
        VALUES (?1, ?2, (SELECT coalesce(max(total_bytes), 0) FROM logprobs) + length(?3), ?3)
        ON CONFLICT (id) DO UPDATE SET saved_s = ?2, total_bytes = excluded.total_bytes, lists = ?3 WHERE logprobs.lists != ?3";
    db.execute(insert, params![id.0, db.now_s(), packed])
}

pub fn read(db: &dyn Sql, id: AnswerId) -> Result<Option<Vec<u8>>> {
    db.row("SELECT lists FROM logprobs WHERE id = ?1", params![id.0], |row| row.get(0))
}

pub fn prune(db: &dyn Sql) -> Result<()> {
    db.execute("DELETE FROM logprobs WHERE saved_s < ?1", params![db.now_s() - KEPT_FOR_S])?;
    let excess =
        "DELETE FROM logprobs WHERE total_bytes < (SELECT max(total_bytes) FROM logprobs) - ?1";
    db.execute(excess, params![KEPT_BYTES])
}
