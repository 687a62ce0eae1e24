//! The fields that rows other than those of games have gained since version 35.

use std::io;

use tollgate_rules::Table;
use tollgate_wire::Row;

use crate::steps::frozen::{
    AccountNo, AccountStart, AnswerStart, Debt, Hash, Offering, Seat, Status,
};
use crate::steps::rewriter::Rewriter;

/// A single value or an account.
pub fn convert(row: Row) -> io::Result<Row> {
    if row.table != Table::Accounts as u8 {
        return Ok(row);
    }
    Ok(Row { value: Rewriter::row(&row.value, account)?.into(), ..row })
}

fn account(row: &mut Rewriter) -> io::Result<()> {
    row.keep::<(AccountStart, Raises, Offering)>()?;
    // The model that it is confined to, and its standby.
    row.keep::<(Option<Option<u32>>, Option<Hash>, u64)>()?;
    row.optional(|auditor| {
        auditor.keep::<Option<(u64, bool)>>()?;
        auditor.each(|seat| {
            seat.keep::<(Seat, Awaited, u64)>()?;
            // It owes no reports yet, and has its whole allowance for them.
            seat.add((0_u8, [0_u64; 2]))
        })
    })?;
    // It holds nothing for late refunds, none of its processes has a number, and it is no volunteer.
    row.add([0_u64; 5])
}

/// Where each of the latest raises of three totals began, and its id.
type Raises = Option<[Vec<[u64; 2]>; 3]>;

#[derive(borsh::BorshDeserialize)]
#[expect(dead_code, reason = "the fields give the type its length")]
enum Awaited {
    No,
    Swamped,
    Until(u64),
    Elsewhere,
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
