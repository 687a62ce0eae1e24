//! Changes, as rows. Every statement is safe to repeat, since an answer that is copied from a snapshot
//! may be there in part.

use std::collections::{BTreeMap, HashMap};

use rusqlite::{Connection, Params, params};
use tollgate_protocol::{
    AnswerNo, AnswerView, AuditStatus, LogTime, Manifest, PartyKey, Root, encode,
};

use super::changes::{Changes, Fact};
use crate::checksums::checked;
use crate::schema::{self, AUDIT_STATUSES, by_code, decoded, fold, integer, pack, status_codes};
use crate::{Account, Deviation, Head, Result};

pub struct Tables<'a> {
    db: &'a Connection,
    accounts: HashMap<PartyKey, i64>,
    models: Vec<Root>,
    /// For each answer, how many games the current changes have started, and how many they have lost.
    tallies: BTreeMap<AnswerNo, [i64; 2]>,
}

impl<'a> Tables<'a> {
    pub fn open(db: &'a Connection) -> Result<Self> {
        let mut select = db.prepare(&checked("SELECT key, id FROM accounts"))?;
        let accounts = select.query_map([], |row| Ok((decoded(row, 0)?, row.get(1)?)))?;
        let accounts = accounts.collect::<rusqlite::Result<_>>()?;
        Ok(Self { db, accounts, models: Vec::new(), tallies: BTreeMap::new() })
    }

    pub fn write(&mut self, changes: &Changes) -> Result<()> {
        let Changes { head, models, accounts, answers, copies, facts, .. } = changes;
        if !models.is_empty() {
            self.write_models(models)?;
        }
        accounts.iter().try_for_each(|account| self.write_account(account))?;
        answers.iter().try_for_each(|(view, settled_at)| self.write_answer(view, *settled_at))?;
        copies.iter().try_for_each(|view| self.write_copy(view))?;
        facts
            .iter()
            .try_for_each(|(at, fact)| self.write_fact(at.map(|at| integer(at.0)), fact))?;
        for (answer, [started, lost]) in std::mem::take(&mut self.tallies) {
            self.run(
                "UPDATE answers SET games = games + ?, lost_games = lost_games + ? WHERE number = ?",
                (started, lost, integer(answer.0)),
            )?;
        }
        // An answer that was not copied yet had no row in which to count its new games.
        for view in copies {
            self.run(
                "UPDATE answers SET (games, lost_games) =
                 (SELECT count(*), count(lost_by) FROM games WHERE answer = ?1)
                 WHERE number = ?1 AND EXISTS (SELECT 1 FROM games WHERE answer = ?1)",
                [integer(view.receipt.answer.0)],
            )?;
        }
        if let Some(offset_ms) = head.clock_offset_ms.filter(|_| changes.notes_totals) {
            let unix_ms = integer(head.now.0).saturating_add(offset_ms);
            self.run("REPLACE INTO totals VALUES (?, ?)", (unix_ms, encode(&head.counts)))?;
        }
        self.write_head(head)
    }

    pub fn write_deviation(&self, what: Deviation) -> Result<()> {
        self.write_head(&Head { deviation: Some(what), ..schema::single(self.db, "head")? })
    }

    fn write_head(&self, head: &Head) -> Result<()> {
        self.run("REPLACE INTO singles VALUES ('head', ?)", [encode(head)]).map(drop)
    }

    /// Says how many rows the statement has changed.
    fn run(&self, statement: &str, values: impl Params) -> Result<i64> {
        Ok(self.db.prepare_cached(statement)?.execute(values)? as i64)
    }

    /// The row of a party's account, which may be filled in later.
    fn party(&mut self, key: PartyKey) -> Result<i64> {
        if let Some(&id) = self.accounts.get(&key) {
            return Ok(id);
        }
        self.run("INSERT INTO accounts (key) VALUES (?)", [key.0])?;
        Ok(*self.accounts.entry(key).or_insert(self.db.last_insert_rowid()))
    }

    fn write_models(&mut self, models: &[Manifest]) -> Result<()> {
        for (id, manifest) in (0_i64..).zip(models) {
            self.run("REPLACE INTO models VALUES (?, ?)", (id, encode(manifest)))?;
        }
        self.models = models.iter().map(Manifest::root).collect();
        Ok(())
    }

    /// A server that withdraws its offer keeps its name.
    fn write_account(&mut self, account: &Account) -> Result<()> {
        let id = self.party(account.key)?;
        let name = account.offer.as_ref().map(|offer| &offer.name);
        let sales = account.is_server().then(|| integer(account.record.claimed));
        let wins = account.is_watcher().then(|| integer(account.record.challenges_won));
        self.run(
            "UPDATE accounts SET sales = ?, wins = ?, account = ? WHERE id = ?",
            (sales, wins, encode(account), id),
        )?;
        if let Some(name) = name {
            self.run(
                "UPDATE accounts SET name = ?1, folded_name = ?2 WHERE id = ?3 AND name IS NOT ?1",
                (name, fold(name), id),
            )?;
        }
        Ok(())
    }

    /// Pruning takes nothing from an answer that an earlier copy has found settled.
    fn write_copy(&mut self, view: &AnswerView) -> Result<()> {
        let number = [integer(view.receipt.answer.0)];
        let copied =
            "SELECT 1 FROM answers WHERE number = ? AND status != 0 AND settled_at IS NULL";
        let was_pruned = view.is_pruned && !self.db.prepare_cached(copied)?.exists(number)?;
        self.write_answer(view, None)?;
        if was_pruned {
            self.run("UPDATE answers SET was_pruned = true WHERE number = ?", number)?;
        }
        Ok(())
    }

    fn write_answer(&mut self, view: &AnswerView, settled_at: Option<LogTime>) -> Result<()> {
        let AnswerView { receipt, lengths, .. } = view;
        let (status, decided_by) = status_codes(view.status);
        // No event tells of a draw that passes an answer over, so one that is undrawn has no audit yet.
        let audit = view.audit.filter(|it| it.is_ordered || it.status != AuditStatus::Undrawn);
        let audit_code = audit.and_then(|it| AUDIT_STATUSES.iter().position(|&s| s == it.status));
        let values = params![
            integer(receipt.answer.0),
            receipt.id.0,
            self.party(view.server)?,
            self.party(view.user)?,
            self.models.iter().position(|&root| root == view.model).map(|place| place as i64),
            lengths.prompt,
            lengths.output,
            encode(&receipt.root),
            encode(&receipt.output_root),
            integer(receipt.price.0),
            integer(view.collateral.0),
            integer(receipt.claimed_at.0),
            integer(receipt.window_closes_at.0),
            status,
            decided_by,
            settled_at.map(|at| integer(at.0)),
            view.refunded_by.map(|key| self.party(key)).transpose()?,
            audit_code.map(|code| code as i64),
            audit.map(|it| it.is_ordered),
            audit.map(|it| integer(it.price.0)),
            audit.and_then(|it| it.auditor).map(|key| self.party(key)).transpose()?,
        ];
        self.run(
            "INSERT INTO answers (number, id, server, user, model, prompt_tokens, output_tokens,
                 root, output_root, price, collateral, claimed_at, window_closes_at,
                 status, decided_by, settled_at, refunded_by,
                 audit, audit_is_ordered, audit_price, auditor)
             VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)
             ON CONFLICT DO UPDATE SET status = excluded.status, decided_by = excluded.decided_by,
                 settled_at = coalesce(excluded.settled_at, settled_at),
                 collateral = excluded.collateral,
                 refunded_by = excluded.refunded_by, audit = excluded.audit,
                 audit_is_ordered = excluded.audit_is_ordered, audit_price = excluded.audit_price,
                 auditor = excluded.auditor",
            values,
        )
        .map(drop)
    }

    fn write_fact(&mut self, at: Option<i64>, fact: &Fact) -> Result<()> {
        match *fact {
            Fact::Claimed(ref it) => self.run(
                "INSERT OR IGNORE INTO tokens VALUES (?, ?, ?, ?)",
                (integer(it.answer.0), encode(&it.task), pack(&it.prompt), pack(&it.output)),
            ),
            Fact::Challenged { answer, challenger } => {
                let game = (integer(answer.0), self.party(challenger)?, at);
                let insert = "INSERT OR IGNORE INTO games (answer, challenger, started_at)
                              VALUES (?, ?, ?)";
                self.tallies.entry(answer).or_default()[0] += self.run(insert, game)?;
                Ok(0)
            }
            Fact::Lost { answer, challenger, by } => {
                let game = (by_code(by), integer(answer.0), self.party(challenger)?);
                let update = "UPDATE games SET lost_by = ?
                              WHERE answer = ? AND challenger = ? AND lost_by IS NULL";
                self.tallies.entry(answer).or_default()[1] += self.run(update, game)?;
                Ok(0)
            }
            Fact::Resumed { answer, challenger, count } => {
                let game = (count, integer(answer.0), self.party(challenger)?);
                let update = "UPDATE games
                              SET lost_by = NULL, resumptions = coalesce(?, min(resumptions + 1, 255))
                              WHERE answer = ? AND challenger = ?";
                // A copy's games are counted afresh.
                self.tallies.entry(answer).or_default()[1] -= self.run(update, game)?;
                Ok(0)
            }
            Fact::Picked { answer, challenger, round, segment } => {
                let (answer, challenger) = (integer(answer.0), self.party(challenger)?);
                self.run(
                    "INSERT OR IGNORE INTO picks VALUES (?, ?, ?, ?, ?)",
                    (answer, challenger, round, segment, at),
                )?;
                self.run(
                    "UPDATE games SET rounds = ?1 + 1
                     WHERE answer = ?2 AND challenger = ?3 AND rounds <= ?1",
                    (round, answer, challenger),
                )
            }
            Fact::Dissected { answer, interval, ref roots } => self.run(
                "INSERT INTO intervals (answer, interval, at, roots) VALUES (?, ?, ?, ?)
                 ON CONFLICT DO UPDATE SET at = excluded.at, roots = excluded.roots",
                (integer(answer.0), encode(&interval), at, encode(roots)),
            ),
            Fact::Proved { answer, interval, ref proof } => self.run(
                "INSERT INTO intervals (answer, interval, at, proof) VALUES (?, ?, ?, ?)
                 ON CONFLICT DO UPDATE SET at = coalesce(at, excluded.at), proof = excluded.proof",
                (integer(answer.0), encode(&interval), at, &proof[..]),
            ),
            Fact::Reached { answer, interval, ref ends } => self.run(
                "INSERT INTO intervals (answer, interval, ends) VALUES (?, ?, ?)
                 ON CONFLICT DO UPDATE SET ends = excluded.ends WHERE ends IS NULL",
                (integer(answer.0), encode(&interval), encode(ends)),
            ),
            Fact::Clock { at, unix_ms } => {
                self.run("REPLACE INTO clock VALUES (?, ?)", [at.0, unix_ms].map(integer))
            }
            Fact::Gap(gap) => self.run(
                "REPLACE INTO gaps VALUES (?, ?, ?, ?)",
                [gap.last_entry, gap.first_entry, gap.began_at.0, gap.ended_at.0].map(integer),
            ),
        }
        .map(drop)
    }
}
