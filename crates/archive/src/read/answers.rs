//! Answers and their tokens.

use rusqlite::Row;
use tollgate_protocol::{
    AnswerNo, AnswerRef, Credits, Lengths, LogTime, Manifest, PartyKey, Receipt, Status,
};

use super::{Archive, party};
use crate::columns::maybe_single;
use crate::error::Result;
use crate::records::{Answer, Audit, Commitment, Party, Tokens};
use crate::schema::{AUDIT_STATUSES, decoded, integer, maybe_by, maybe_number, number, unpack};

pub(super) const SELECT: &str = "
    SELECT number, answers.id, root, output_root, prompt_tokens, output_tokens, price, collateral,
        claimed_at, window_closes_at, status, decided_by, settled_at, model, games, lost_games,
        was_pruned, server.key, server.name, user.key, user.name, refunder.key, refunder.name,
        audit, audit_is_ordered, audit_price, auditor.key, auditor.name, forcer.key, forcer.name,
        is_public
    FROM answers
    CROSS JOIN accounts server ON server.id = server
    CROSS JOIN accounts user ON user.id = user
    LEFT JOIN accounts refunder ON refunder.id = refunded_by
    LEFT JOIN accounts auditor ON auditor.id = auditor
    LEFT JOIN accounts forcer ON forcer.id = audit_forced_by";

const COMMITMENTS: &str = "
    SELECT answer, manifest, starts.root, output_tokens, output_root
    FROM starts
    CROSS JOIN answers ON number = answer
    CROSS JOIN models ON models.id = model";

/// A list of answers. Each has an index of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Answers {
    All,
    Pending,
    Final,
    Overturned,
    Challenged,
    AuditOpen,
    AuditPassed,
    Unaudited,
    AuditedBy(PartyKey),
    SoldBy(PartyKey),
    OverturnedOf(PartyKey),
    DisputedOf(PartyKey),
    BoughtBy(PartyKey),
}

impl Archive {
    /// One answer.
    pub fn answer(&self, name: AnswerRef) -> Result<Option<Answer>> {
        match name {
            AnswerRef::No(no) => {
                self.first(&format!("{SELECT} WHERE number = ?"), [integer(no.0)], answer)
            }
            AnswerRef::Id(id) => self.first(
                &format!("{SELECT} WHERE substr(answers.id, 1, 8) = ? AND answers.id = ?"),
                (id.purchase(), id.0),
                answer,
            ),
        }
    }

    /// The `most` newest answers of a `list` whose numbers are below `before`.
    pub fn answers(&self, list: Answers, before: AnswerNo, most: u32) -> Result<Vec<Answer>> {
        let (index, condition, party) = match list {
            Answers::All => (None, "true", None),
            Answers::Pending => (Some("answers_by_status"), "status = 0", None),
            Answers::Final => (Some("answers_by_status"), "status = 1", None),
            Answers::Overturned => (Some("answers_by_status"), "status = 2", None),
            Answers::Challenged => (Some("challenged"), "games > 0", None),
            Answers::AuditOpen => (Some("open_audits"), "audit < 4", None),
            Answers::AuditPassed => (Some("answers_by_audit"), "audit = 4", None),
            Answers::Unaudited => (Some("answers_by_audit"), "audit = 6", None),
            Answers::AuditedBy(key) => (Some("answers_by_auditor"), "auditor = ?3", Some(key)),
            Answers::SoldBy(key) => (Some("answers_by_server"), "server = ?3", Some(key)),
            Answers::OverturnedOf(key) => {
                (Some("overturned_by_server"), "server = ?3 AND status = 2", Some(key))
            }
            Answers::DisputedOf(key) => {
                let condition = "server = ?3 AND status = 0 AND games > lost_games";
                (Some("disputed_by_server"), condition, Some(key))
            }
            Answers::BoughtBy(key) => (Some("answers_by_user"), "user = ?3", Some(key)),
        };
        // Naming the index makes it an error for the planner to choose a scan.
        let from =
            index.map_or("FROM answers".into(), |it| format!("FROM answers INDEXED BY {it}"));
        let select = format!(
            "{} WHERE {condition} AND number < ?1 AND ?3 NOT NULL ORDER BY number DESC LIMIT ?2",
            SELECT.replace("FROM answers", &from),
        );
        let party = party.map_or(Ok(Some(0)), |key| self.account_id(key))?;
        self.all(&select, (integer(before.0), most, party), answer)
    }

    /// The `most` oldest public answers whose tokens the mirror has yet to fetch.
    pub fn wanted(&self, most: u32) -> Result<Vec<Commitment>> {
        let select = COMMITMENTS.replace("FROM starts", "FROM starts INDEXED BY wanted");
        self.all(&format!("{select} WHERE is_wanted ORDER BY answer LIMIT ?"), [most], commitment)
    }

    /// How many public answers' tokens the judge had dropped by the time that they were asked for.
    pub fn missed_texts(&self) -> Result<u64> {
        Ok(maybe_single(&self.db, "missed_texts")?.unwrap_or(0))
    }

    /// Whether these are the `tokens` of an answer that is overturned, is public or has a proven step.
    pub fn are_claimed(&self, answer: AnswerNo, tokens: &Tokens) -> Result<bool> {
        let select = format!("{COMMITMENTS} WHERE answer = ?");
        Ok(self
            .first(&select, [integer(answer.0)], commitment)?
            .is_some_and(|it| it.matches(tokens)))
    }

    /// An answer's tokens, if the archive has them. An earlier release kept them all, so show them to a
    /// stranger only if the answer [is public](Answer::is_public).
    pub fn tokens(&self, answer: AnswerNo) -> Result<Option<Tokens>> {
        let select = "SELECT task, prompt, output FROM tokens WHERE answer = ?";
        self.first(select, [integer(answer.0)], |row| {
            let prompt = unpack(row.get_ref(1)?.as_blob()?);
            Ok(Tokens {
                task: decoded(row, 0)?,
                prompt,
                output: unpack(row.get_ref(2)?.as_blob()?),
            })
        })
    }

    pub(crate) fn first_pending(&self) -> Result<Option<u64>> {
        let select = "SELECT number FROM answers WHERE status = 0 ORDER BY number";
        self.first(select, [], |row| number(row, 0))
    }
}

pub(super) fn answer(row: &Row) -> rusqlite::Result<Answer> {
    let lengths = Lengths::plain(row.get(4)?, row.get(5)?);
    let status = match maybe_by(row, 11)? {
        Some(by) => Status::Overturned(by),
        None if number(row, 10)? == 0 => Status::Pending,
        None => Status::Final,
    };
    let games = number(row, 14)?;
    Ok(Answer {
        receipt: Receipt {
            answer: AnswerNo(number(row, 0)?),
            id: decoded(row, 1)?,
            root: decoded(row, 2)?,
            output_root: decoded(row, 3)?,
            output_len: lengths.output,
            price: Credits(number(row, 6)?),
            claimed_at: LogTime(number(row, 8)?),
            window_closes_at: LogTime(number(row, 9)?),
        },
        lengths,
        collateral: Credits(number(row, 7)?),
        status,
        settled_at: maybe_number(row, 12)?.map(LogTime),
        model: number(row, 13)? as usize,
        games,
        open_games: if status == Status::Pending { games - number(row, 15)? } else { 0 },
        was_pruned: row.get(16)?,
        is_public: row.get(30)?,
        server: party(row, 17)?,
        user: party(row, 19)?,
        refunded_by: maybe_party(row, 21)?,
        audit: audit(row)?,
    })
}

fn commitment(row: &Row) -> rusqlite::Result<Commitment> {
    Ok(Commitment {
        answer: AnswerNo(number(row, 0)?),
        image: decoded::<Manifest>(row, 1)?.image,
        start_root: decoded(row, 2)?,
        output_len: row.get(3)?,
        output_root: decoded(row, 4)?,
    })
}

fn audit(row: &Row) -> rusqlite::Result<Option<Audit>> {
    let status = maybe_number(row, 23)?.and_then(|code| AUDIT_STATUSES.get(code as usize));
    let Some(&status) = status else { return Ok(None) };
    let price = Credits(number(row, 25)?);
    Ok(Some(Audit {
        status,
        is_ordered: row.get(24)?,
        price,
        auditor: maybe_party(row, 26)?,
        forced_by: maybe_party(row, 28)?,
    }))
}

fn maybe_party(row: &Row, column: usize) -> rusqlite::Result<Option<Party>> {
    row.get_ref(column)?.as_blob_or_null()?.map(|_| party(row, column)).transpose()
}
