//! How many requests each customer's key has made in the last minute, at all the gateways with these books.

use super::{Result, Sql, params};

/// Times are in whole seconds, so a request counts for between 60 s and 61. No 60 s then have more than the rate.
const WINDOW_S: i64 = 60;

/// Counts a request, unless the key has made the `most` in the last minute. It then gives the seconds until it may make
/// another. A count that is far ahead dates from before the clock went back.
pub fn count_request(db: &dyn Sql, key_name: &str, most: u32) -> Result<Option<i64>> {
    let select = "SELECT at_s, requests FROM recent_requests
        WHERE key_name = ?1 AND at_s BETWEEN ?2 AND ?3 ORDER BY at_s";
    let now_s = db.now_s();
    let values = params![key_name, now_s - WINDOW_S, now_s + WINDOW_S];
    let seconds: Vec<(i64, u32)> = db.rows(select, values, |row| Ok((row.get(0)?, row.get(1)?)))?;
    if let Some(&(oldest_s, _)) = seconds.first()
        && seconds.iter().map(|it| it.1).sum::<u32>() >= most
    {
        return Ok(Some(oldest_s + WINDOW_S + 1 - now_s));
    }
    let count = "INSERT INTO recent_requests VALUES (?1, ?2, 1)
        ON CONFLICT (key_name, at_s) DO UPDATE SET requests = recent_requests.requests + 1";
    db.execute(count, params![key_name, now_s]).map(|()| None)
}

/// Forgets the requests that no longer count.
pub fn prune(db: &dyn Sql) -> Result<()> {
    let delete = "DELETE FROM recent_requests WHERE abs(?1 - at_s) > ?2";
    db.execute(delete, params![db.now_s(), WINDOW_S])
}

#[tokio::test]
async fn no_sixty_seconds_have_more_requests_than_the_rate_and_a_refusal_says_how_long_to_wait() {
    use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
    static NOW_S: AtomicI64 = AtomicI64::new(0);
    let books = super::Memory::new(|| NOW_S.load(SeqCst)).books(1);
    let ask_at = async |now_s, key_name: &'static str| {
        NOW_S.store(now_s, SeqCst);
        books.write(move |db| prune(db).and(count_request(db, key_name, 2))).await.unwrap()
    };
    assert_eq!([ask_at(6058, "ann").await, ask_at(6059, "ann").await], [None, None]);
    assert_eq!(
        ask_at(6060, "ann").await,
        Some(59),
        "a new minute of the clock has doubled the rate"
    );
    assert_eq!(ask_at(6060, "bob").await, None);
    assert_eq!(ask_at(6118, "ann").await, Some(1));
    assert_eq!([ask_at(6119, "ann").await, ask_at(6119, "ann").await], [None, Some(1)]);
    assert_eq!(ask_at(1000, "ann").await, None, "the clock has gone back");
}
