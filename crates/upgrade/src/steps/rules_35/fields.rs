//! The fields that rows other than those of games have gained since version 35.

use std::io;

use tollgate_wire::Row;

use crate::steps::frozen::{AccountNo, AnswerStart, Debt, Hash, Status};
use crate::steps::rewriter::Rewriter;

/// A single value, an account, an answer, a purchase or an answer's tokens. Each has kept its bytes.
pub fn convert(row: Row) -> io::Result<Row> {
    Ok(row)
}

/// An answer's row, or the copy of it in a dispute.
pub fn answer(row: &mut Rewriter) -> io::Result<()> {
    row.keep::<(AnswerStart, Option<Audit>)>()?;
    row.keep::<([u64; 2], Status, [bool; 2])>().map(drop)
}

/// Its commission, when it lapses, its auditor and its stage.
type Audit = ((Hash, u64, bool, Option<AccountNo>), u64, Option<AccountNo>, AuditStage);

#[derive(borsh::BorshDeserialize)]
#[expect(dead_code, reason = "the fields give the type its length")]
enum AuditStage {
    Waiting,
    Deferred(u64),
    Owed(u64, Debt, u64),
    Challenged(u64),
    Passed,
    Failed,
    Unaudited,
}
