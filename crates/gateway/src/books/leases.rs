//! Which of the gateways that share these books are running.
//!
//! A paused gateway looks like one that has died. So a lease only says whom to wait for, and a transaction must
//! decide anything that two gateways could both do.

use super::{Result, Sql, params};

/// Names one gateway, from its start to its end.
pub type GatewayId = i64;

/// How long a lease outlasts its last renewal.
pub const LEASE_S: i64 = 10;
/// A lease is written again when it is this old.
pub const RENEWAL_S: i64 = 2;
/// A gateway that has not written for so long must be started again.
pub const FORGOTTEN_AFTER_S: i64 = 30 * 24 * 3600;

pub(super) fn new_id() -> GatewayId {
    i64::from_le_bytes(tollgate_wire::random())
}

/// Gives a gateway its lease, and forgets those that have ended. The last one at each `address` is kept.
pub fn begin(db: &dyn Sql, gateway: GatewayId, address: Option<&str>) -> Result<()> {
    db.execute(
        "DELETE FROM gateways WHERE renewed_s < ?1 AND (address IS NULL OR address = ?2)",
        params![db.now_s() - LEASE_S, address],
    )?;
    db.execute(
        "DELETE FROM owed_writes WHERE made_s < ?1",
        params![db.now_s() - FORGOTTEN_AFTER_S],
    )?;
    let insert = "INSERT INTO gateways (gateway, address, renewed_s, start)
        VALUES (?1, ?2, ?3, (SELECT coalesce(max(start), 0) + 1 FROM gateways))
        ON CONFLICT (gateway) DO UPDATE SET renewed_s = ?3";
    db.execute(insert, params![gateway, address, db.now_s()])
}

/// Renews a gateway's lease, even one that has lapsed.
pub fn renew(db: &dyn Sql, gateway: GatewayId) -> Result<()> {
    renew_at_age(db, gateway, RENEWAL_S)
}

/// The same, every second. Requests at other gateways then soon know whether to wait for this one's purchases.
pub fn renew_often(db: &dyn Sql, gateway: GatewayId) -> Result<()> {
    renew_at_age(db, gateway, 1)
}

fn renew_at_age(db: &dyn Sql, gateway: GatewayId, age_s: i64) -> Result<()> {
    let upsert = "INSERT INTO gateways (gateway, renewed_s, start) VALUES (?1, ?2, 0)
        ON CONFLICT (gateway) DO UPDATE SET renewed_s = ?2 WHERE abs(?2 - gateways.renewed_s) >= ?3";
    db.execute(upsert, params![gateway, db.now_s(), age_s])
}

/// The gateway has stopped.
pub fn end(db: &dyn Sql, gateway: GatewayId) -> Result<()> {
    db.execute("UPDATE gateways SET renewed_s = 0 WHERE gateway = ?1", params![gateway])
}

/// Whether the gateway's lease stands. One that is far ahead dates from before the clock went back.
pub fn is_alive(db: &dyn Sql, gateway: GatewayId) -> Result<bool> {
    let select = "SELECT 1 FROM gateways WHERE gateway = ?1 AND abs(?2 - renewed_s) <= ?3";
    db.exists(select, params![gateway, db.now_s(), LEASE_S])
}

/// Whether a later gateway has started at this one's address. This one has then died, or is finishing its last requests.
pub fn is_replaced(db: &dyn Sql, gateway: GatewayId) -> Result<bool> {
    let select = "SELECT 1 FROM gateways AS earlier JOIN gateways AS later USING (address)
        WHERE earlier.gateway = ?1 AND later.start > earlier.start";
    db.exists(select, params![gateway])
}
