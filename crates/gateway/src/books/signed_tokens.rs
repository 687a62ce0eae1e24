//! The buyer's part of the books: the tokens that servers have signed, and which orders are open.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::TryFutureExt;
use futures::future::BoxFuture;
use tollgate_protocol::{AnswerId, LogTime, PartyKey, Signed, SignedTokens, encode};

use super::{Books, Result, Row, Sql, Unavailable, params, visits};
use crate::buyer::{Attempt, OrderStore, Stored, Unrecorded};

struct SignedTokensTable {
    books: Books,
    attempts: AtomicU64,
}

impl Books {
    /// The store for this gateway's buyer. Make only one for each gateway.
    pub fn order_store(&self) -> Arc<dyn OrderStore> {
        Arc::new(SignedTokensTable { books: self.clone(), attempts: AtomicU64::new(0) })
    }
}

impl OrderStore for SignedTokensTable {
    fn new_tag(&self) -> [u8; 16] {
        let number = self.attempts.fetch_add(1, Relaxed);
        (u128::from(self.books.gateway().cast_unsigned()) << 64 | u128::from(number)).to_be_bytes()
    }

    fn keep(&self, attempt: Attempt, from: usize, excerpts: &[Signed<SignedTokens>]) -> Stored<()> {
        let excerpts = excerpts.to_vec();
        stored(self.books.write(move |db| insert(db, attempt, from, &excerpts)))
    }

    fn keep_unflushed(
        &self,
        attempt: Attempt,
        from: usize,
        excerpts: &[Signed<SignedTokens>],
    ) -> Stored<()> {
        let excerpts = excerpts.to_vec();
        self.books.write_eventually(move |db| insert(db, attempt, from, &excerpts));
        Box::pin(std::future::ready(Ok(())))
    }

    /// If a power cut undoes this, the next gateway only examines the claim again.
    fn forget(&self, attempt: Attempt, count: usize) {
        let delete = "DELETE FROM signed_tokens WHERE attempt = ?1 AND position < ?2";
        self.books
            .write_eventually(move |db| db.execute(delete, params![attempt.tag, count as i64]));
    }

    fn attempts_of_others(&self) -> Stored<Vec<(Attempt, usize)>> {
        let select = "SELECT user, id, attempt, max(expires_at), max(position) FROM signed_tokens
             WHERE substr(attempt, 1, 8) != ?1 GROUP BY attempt, user, id ORDER BY attempt";
        let read = |row: &Row| {
            let attempt = Attempt {
                user: PartyKey(row.get(0)?),
                id: AnswerId(row.get(1)?),
                tag: row.get(2)?,
                expires_at: LogTime(row.get::<i64>(3)?.cast_unsigned()),
            };
            Ok((attempt, row.get::<u32>(4)? as usize + 1))
        };
        let own = self.books.gateway().to_be_bytes();
        stored(self.books.read(move |db| db.rows(select, params![own], read)))
    }

    fn excerpts(&self, attempt: Attempt) -> Stored<Vec<Signed<SignedTokens>>> {
        let select = "SELECT excerpt FROM signed_tokens WHERE attempt = ?1 ORDER BY position";
        stored(self.books.read(move |db| {
            let rows = db.rows(select, params![attempt.tag], |row| row.get::<Vec<u8>>(0))?;
            Ok(rows.iter().filter_map(|bytes| borsh::from_slice(bytes).ok()).collect())
        }))
    }

    fn open_until(&self, id: AnswerId) -> Stored<Option<LogTime>> {
        // An order that an earlier release recorded has no expiry, and is open until its row is closed.
        let select = "SELECT expires_at FROM purchases
             WHERE id = ?1 AND serial IS NULL AND NOT is_withdrawn AND NOT is_closed";
        let read =
            |row: &Row| Ok(LogTime(row.get::<Option<i64>>(0)?.unwrap_or(i64::MAX).cast_unsigned()));
        stored(self.books.read(move |db| db.row(select, params![id.0], read)))
    }
}

/// Adds `excerpts` from the position `from` on. A write whose acknowledgement was lost may have added some already.
pub fn insert(
    db: &dyn Sql,
    attempt: Attempt,
    from: usize,
    excerpts: &[Signed<SignedTokens>],
) -> Result<()> {
    let insert = "INSERT INTO signed_tokens VALUES (?1, ?2, ?3, ?4, ?5, ?6)
         ON CONFLICT (attempt, position) DO NOTHING";
    let Attempt { user, id, tag, expires_at } = attempt;
    let expires_at = i64::try_from(expires_at.0).unwrap_or(i64::MAX);
    for (position, excerpt) in (from as i64..).zip(excerpts) {
        db.execute(insert, params![tag, position, user.0, id.0, expires_at, encode(excerpt)])?;
    }
    let ends = excerpts.iter().map(|it| it.body.start + it.body.tokens.len() as u32);
    ends.max().map_or(Ok(()), |tokens| visits::note_tokens(db, id, tag, tokens))
}

fn stored<T: 'static>(job: BoxFuture<'static, Result<T, Unavailable>>) -> Stored<T> {
    Box::pin(job.map_err(|Unavailable| Unrecorded::Unavailable))
}
