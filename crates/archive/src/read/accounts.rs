//! Accounts.

use rusqlite::Row;
use tollgate_protocol::{By, Credits, PartyKey};

use super::{Archive, party};
use crate::error::Result;
use crate::records::{Account, Earnings, Party};
use crate::schema::{by_code, decoded, number};

/// A list of accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parties {
    /// Those that have sold the most come first.
    Servers,
    /// Those that have won the most come first.
    Watchers,
    /// The newest come first.
    All,
}

impl Archive {
    /// One account.
    pub fn account(&self, key: PartyKey) -> Result<Option<(Party, Account)>> {
        let select = "SELECT key, name, account FROM accounts WHERE key = ? AND account NOT NULL";
        self.first(select, [key.0], account)
    }

    /// The `most` first accounts of a `list`, or those that come `after` a party in it.
    pub fn accounts(
        &self,
        list: Parties,
        after: Option<PartyKey>,
        most: u32,
    ) -> Result<Vec<(Party, Account)>> {
        let rank = match list {
            Parties::Servers => "sales",
            Parties::Watchers => "wins",
            Parties::All => "id",
        };
        let place = format!("SELECT {rank}, id FROM accounts WHERE key = ? AND {rank} NOT NULL");
        let place =
            |key: PartyKey| self.first(&place, [key.0], |row| Ok([row.get(0)?, row.get(1)?]));
        let Some([last_rank, last_id]) = after.map_or(Ok(Some([i64::MAX; 2])), place)? else {
            return Ok(Vec::new());
        };
        // Those that tie with the last come first. One comparison of pairs would scan them all.
        let mut page = Vec::new();
        for condition in [format!("{rank} = ?1 AND id < ?2"), format!("{rank} < ?1 AND ?2")] {
            let select = format!(
                "SELECT key, name, account FROM accounts WHERE {condition} AND account NOT NULL
                 ORDER BY {rank} DESC, id DESC LIMIT ?3"
            );
            page.extend(self.all(
                &select,
                (last_rank, last_id, most - page.len() as u32),
                account,
            )?);
        }
        Ok(page)
    }

    /// What a server's answers come to, as far as they have been copied.
    pub fn earnings(&self, server: PartyKey) -> Result<Earnings> {
        // A sum that has outgrown an integer is a float, which the cast clamps.
        let select =
            "SELECT status, has_refunded, CAST(price AS INTEGER), CAST(collateral AS INTEGER)
                      FROM accounts CROSS JOIN sales ON id = server WHERE key = ?";
        let sums = self.all(select, [server.0], |row| {
            Ok((number(row, 0)?, row.get(1)?, Credits(number(row, 2)?), Credits(number(row, 3)?)))
        })?;
        let mut earnings = Earnings::default();
        for (status, has_refunded, price, collateral) in sums {
            match (status, has_refunded) {
                (0, _) => earnings.pending += price,
                (1, false) => earnings.earned += price,
                (1, true) => earnings.refunded += price,
                _ => {
                    earnings.refunded += price;
                    earnings.lost += collateral;
                }
            }
        }
        // A voided answer's collateral goes back.
        let select =
            "SELECT collateral FROM accounts CROSS JOIN answers INDEXED BY overturned_by_server
                      ON accounts.id = server WHERE key = ? AND status = 2 AND decided_by = ?";
        let voided = self.all(select, (server.0, by_code(By::Loss)), |row| number(row, 0))?;
        earnings.lost = Credits(voided.into_iter().fold(earnings.lost.0, u64::saturating_sub));
        Ok(earnings)
    }

    pub(super) fn account_id(&self, key: PartyKey) -> Result<Option<i64>> {
        self.first("SELECT id FROM accounts WHERE key = ?", [key.0], |row| row.get(0))
    }
}

fn account(row: &Row) -> rusqlite::Result<(Party, Account)> {
    Ok((party(row, 0)?, decoded(row, 2)?))
}
