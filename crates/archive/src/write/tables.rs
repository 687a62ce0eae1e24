//! Changes, as rows. Every statement is safe to repeat, since an answer that is copied from a snapshot
//! may be there in part.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use rusqlite::{Connection, Params, params};
use tollgate_protocol::{
    AnswerNo, AnswerView, AuditStatus, LogTime, Manifest, PartyKey, Root, Sealed, Side, encode,
};
use tollgate_rules::{AssertionCopy, NextMove};

use super::changes::{Changes, Fact, GameFact};
use crate::checksums::checked;
use crate::columns::maybe_single;
use crate::error::Result;
use crate::records::{
    Account, Deviation, Ending, FetchedProofs, GameId, Head, Tokens, WithheldProof,
};
use crate::schema::{self, AUDIT_STATUSES, by_code, decoded, fold, integer, pack, status_codes};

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
        self.count_dropped_texts(changes)?;
        answers.iter().try_for_each(|(view, settled_at)| self.write_answer(view, *settled_at))?;
        copies.iter().try_for_each(|view| self.write_copy(view))?;
        facts
            .iter()
            .try_for_each(|(at, fact)| self.write_fact(at.map(|at| integer(at.0)), fact))?;
        changes.next_moves.iter().try_for_each(|&(answer, next)| self.write_turn(answer, next))?;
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
                 (SELECT count(*), count(lost_by) FROM games WHERE answer = ?1 AND defends = 0)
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

    pub fn write_tokens(&self, fetched: &[(AnswerNo, Option<Tokens>)]) -> Result<()> {
        let mut missed = 0;
        for (answer, tokens) in fetched {
            let answer = integer(answer.0);
            if let Some(Tokens { task, prompt, output }) = tokens {
                let values = (answer, encode(task), pack(prompt), pack(output));
                self.run("INSERT OR IGNORE INTO tokens VALUES (?, ?, ?, ?)", values)?;
            }
            let settle = "UPDATE starts SET is_wanted = false WHERE answer = ? AND is_wanted";
            missed += u64::from(self.run(settle, [answer])? > 0 && tokens.is_none());
        }
        self.count_missed_texts(missed)
    }

    pub fn write_proofs(&self, fetched: &FetchedProofs) -> Result<()> {
        for (WithheldProof { answer, assertion, .. }, bytes) in fetched {
            let answer = integer(answer.0);
            if let Some(bytes) = bytes {
                let open = "UPDATE proofs SET proof = ? WHERE answer = ? AND assertion = ?";
                self.run(open, (&bytes[..], answer, assertion.0))?;
            }
            let settle =
                "UPDATE unchecked SET is_wanted = false WHERE answer = ? AND assertion = ?";
            self.run(settle, (answer, assertion.0))?;
        }
        Ok(())
    }

    /// It must come before their answers are written. One that was public already has been counted, or is wanted.
    fn count_dropped_texts(&self, changes: &Changes) -> Result<()> {
        let known = "SELECT 1 FROM answers WHERE number = ?1 AND is_public
                     UNION ALL SELECT 1 FROM tokens WHERE answer = ?1";
        let mut missed = 0;
        for answer in &changes.dropped_texts {
            missed += u64::from(!self.db.prepare_cached(known)?.exists([integer(answer.0)])?);
        }
        self.count_missed_texts(missed)
    }

    fn count_missed_texts(&self, missed: u64) -> Result<()> {
        if missed > 0 {
            let total = missed + maybe_single(self.db, "missed_texts")?.unwrap_or(0_u64);
            self.run("REPLACE INTO singles VALUES ('missed_texts', ?)", [encode(&total)])?;
        }
        Ok(())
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
            audit.and_then(|it| it.forced_by).map(|key| self.party(key)).transpose()?,
            view.is_public,
        ];
        self.run(
            "INSERT INTO answers (number, id, server, user, model, prompt_tokens, output_tokens,
                 root, output_root, price, collateral, claimed_at, window_closes_at,
                 status, decided_by, settled_at, refunded_by,
                 audit, audit_is_ordered, audit_price, auditor, audit_forced_by, is_public)
             VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)
             ON CONFLICT DO UPDATE SET status = excluded.status, decided_by = excluded.decided_by,
                 settled_at = coalesce(excluded.settled_at, settled_at),
                 collateral = excluded.collateral,
                 refunded_by = excluded.refunded_by, audit = excluded.audit,
                 audit_is_ordered = excluded.audit_is_ordered, audit_price = excluded.audit_price,
                 auditor = excluded.auditor, audit_forced_by = excluded.audit_forced_by,
                 is_public = excluded.is_public",
            values,
        )
        .map(drop)
    }

    fn write_fact(&mut self, at: Option<i64>, fact: &Fact) -> Result<()> {
        match *fact {
            Fact::Start { answer, root, is_public } => self.run(
                "INSERT INTO starts
                 VALUES (?1, ?2, ?3 AND NOT EXISTS (SELECT 1 FROM tokens WHERE answer = ?1))
                 ON CONFLICT DO UPDATE SET is_wanted = true WHERE excluded.is_wanted",
                (integer(answer.0), encode(&root), is_public),
            ),
            Fact::Game(answer, ref fact) => self.write_game(answer, at, fact),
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

    fn write_turn(&mut self, answer: AnswerNo, next: Option<NextMove>) -> Result<()> {
        let answer = integer(answer.0);
        match next {
            Some(NextMove { party, side, deadline, .. }) => {
                let turn = (answer, self.party(party)?, side == Side::Server, integer(deadline.0));
                self.run("REPLACE INTO turns VALUES (?, ?, ?, ?)", turn)
            }
            None => self.run("DELETE FROM turns WHERE answer = ?", [answer]),
        }
        .map(drop)
    }

    fn write_game(&mut self, no: AnswerNo, at: Option<i64>, fact: &GameFact) -> Result<i64> {
        let answer = integer(no.0);
        match *fact {
            GameFact::Entered { id: GameId { party, side, serial }, at: newest, moves } => {
                let defends = side == Side::Server;
                let newest = newest.map(|it| it.0);
                let game = (answer, defends, self.party(party)?, serial, at, newest, moves);
                let insert =
                    "INSERT OR IGNORE INTO games VALUES (?, ?, ?, ?, ?, ?, ?, NULL, NULL, NULL)";
                if self.run(insert, game)? > 0 {
                    self.tallies.entry(no).or_default()[0] += i64::from(!defends);
                    return Ok(1);
                }
                self.run(
                    "UPDATE games SET newest = ?6, moves = ?7
                     WHERE (answer, defends, party, serial) = (?1, ?2, ?3, ?4) AND ?6 NOT NULL",
                    game,
                )
            }
            GameFact::Reached { party, standby_for, side, assertion, moves } => {
                let signer = self.party(party)?;
                let fallback = standby_for.map_or(Ok(signer), |server| self.party(server))?;
                let game = (answer, side == Side::Server, signer, assertion.0, moves, fallback);
                // With no open game here, it began in a gap, and a copy will bring it.
                self.run(
                    "WITH owner(party) AS (SELECT iif(?3 = ?6 OR EXISTS (SELECT 1 FROM games
                         WHERE (answer, defends, party) = (?1, ?2, ?3)
                             AND coalesce(lost_by, won_by) IS NULL), ?3, ?6))
                     UPDATE games SET newest = ?4, moves = ?5
                     WHERE (answer, defends, party) = (?1, ?2, (SELECT party FROM owner))
                         AND coalesce(newest, -1) < ?4 AND coalesce(lost_by, won_by) IS NULL
                         AND serial = (SELECT max(serial) FROM games
                             WHERE (answer, defends, party) = (?1, ?2, (SELECT party FROM owner)))",
                    game,
                )
            }
            GameFact::Ended(GameId { party, side, serial }, ending) => {
                let defends = side == Side::Server;
                let (lost_by, won_by) = match ending {
                    Ending::Lost(by) => (Some(by_code(by)), None),
                    Ending::Defended(by) => (None, Some(by_code(by))),
                };
                let game = (lost_by, won_by, answer, defends, self.party(party)?, serial);
                let update = "UPDATE games SET lost_by = ?, won_by = ?
                              WHERE (answer, defends, party, serial) = (?, ?, ?, ?) AND lost_by IS NULL";
                let ended = self.run(update, game)?;
                self.tallies.entry(no).or_default()[1] += if defends { 0 } else { ended };
                Ok(ended)
            }
            // A defender's serial names its contest. A later one may have begun in the same entry.
            GameFact::Cleared(by) => self.run(
                "UPDATE games SET won_by = ?2
                 WHERE answer = ?1 AND defends = 1 AND coalesce(lost_by, won_by) IS NULL
                     AND serial <= (SELECT max(number) FROM assertions WHERE answer = ?1)",
                (answer, by_code(by)),
            ),
            GameFact::Asserted(number, ref it) => {
                let Some((parent, segment)) = it.reply else { return Ok(0) };
                let values = params![
                    answer,
                    number.0,
                    parent.0,
                    segment,
                    it.moves,
                    self.party(it.poster)?,
                    at,
                    encode(&it.round.span),
                    it.round.end_asserted_by == Side::Server,
                    encode(&it.dissection),
                ];
                self.run(
                    "INSERT OR IGNORE INTO assertions VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
                    values,
                )
            }
            GameFact::Imported(id, ref rounds) => self.write_imported(answer, id, rounds),
            GameFact::Proved(number, ref it) => {
                let Some((start_root, proof)) = &it.proof else { return Ok(0) };
                // Whoever shows tokens that fit this root may see the proof.
                self.run(
                    "INSERT OR IGNORE INTO starts VALUES (?, ?, false)",
                    (answer, encode(start_root)),
                )?;
                let values = (answer, number.0, at, encode(start_root), proof.stored());
                let added =
                    self.run("INSERT OR IGNORE INTO proofs VALUES (?, ?, ?, ?, ?)", values)?;
                match proof {
                    Sealed::Withheld(_) if added > 0 => {
                        self.write_unchecked(answer, number.0.into())
                    }
                    _ => Ok(added),
                }
            }
            GameFact::ContradictedUnseen => self.write_unchecked(answer, schema::CONTRADICTION),
        }
    }

    fn write_unchecked(&self, answer: i64, assertion: i64) -> Result<i64> {
        self.run(
            "INSERT OR IGNORE INTO unchecked VALUES
             (NULL, ?1, ?2, ?2 >= 0 AND EXISTS (SELECT 1 FROM answers WHERE number = ?1 AND is_public))",
            (answer, assertion),
        )
    }

    fn write_imported(
        &mut self,
        answer: i64,
        id: GameId,
        rounds: &[Arc<AssertionCopy>],
    ) -> Result<i64> {
        let party = self.party(id.party)?;
        for (round, picked) in (0_u8..).zip(&rounds[1..]) {
            let pick = (answer, party, round, picked.reply.map(|(_, segment)| segment));
            self.run("INSERT OR IGNORE INTO picks VALUES (?, ?, ?, ?, NULL)", pick)?;
        }
        for it in rounds {
            let proof = it.proof.as_ref().and_then(|(_, proof)| proof.open()).map(|it| &it[..]);
            self.run(
                "INSERT INTO intervals (answer, interval, ends, proof) VALUES (?, ?, ?, ?)
                 ON CONFLICT DO UPDATE SET ends = excluded.ends, proof = coalesce(proof, excluded.proof)",
                (answer, encode(&it.round.span.interval), it.round.roots.as_ref().map(encode), proof),
            )?;
        }
        self.run(
            "UPDATE games SET resumptions = serial, moves = iif(newest IS NULL, ?, moves)
             WHERE (answer, defends, party, serial) = (?, 0, ?, ?)",
            (rounds.len() as i64 - 1, answer, party, id.serial),
        )
    }
}
