//! How far the books have followed the judge. It is kept in them, so a restart loses no progress and peers share it.
//!
//! The judge lists the answers that it has refunded, and says below which number none can change any more. After a gap
//! in the feed, a *lap* reads that list from the first answer that is not closed. Only a new history can change a closed
//! answer, so that calls for a *review*, which asks about every row.

use tollgate_protocol::{AnswerNo, Refunds};

use super::rows::{self, signed};
use super::{Result, Sql, params};

/// The one row of `history`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    /// The judge's epoch, of which the rest is true.
    pub epoch: Option<i64>,
    /// The books have had all the news of the answers below this number.
    pub closed_below: i64,
    /// How many laps have been begun.
    lap: i64,
    /// Where the last of those goes on, unless it has ended.
    pub lap_from: Option<i64>,
    /// Whether news may have been missed since it began.
    needs_lap: bool,
    /// The rows below this entry are yet to be reviewed.
    pub review_below: Option<i64>,
    /// The time of the latest request whose row has been pruned.
    pub pruned_until_s: Option<i64>,
}

pub fn read(db: &dyn Sql) -> Result<Cursor> {
    let select = "SELECT epoch, closed_below, lap, lap_from, needs_lap, review_below, pruned_until_s FROM history";
    let cursor = db.row(select, params![], |row| {
        Ok(Cursor {
            epoch: row.get(0)?,
            closed_below: row.get(1)?,
            lap: row.get(2)?,
            lap_from: row.get(3)?,
            needs_lap: row.get(4)?,
            review_below: row.get(5)?,
            pruned_until_s: row.get(6)?,
        })
    })?;
    Ok(cursor.unwrap_or_default())
}

fn write(db: &dyn Sql, cursor: Cursor) -> Result<()> {
    let Cursor {
        epoch,
        closed_below,
        lap,
        mut lap_from,
        mut needs_lap,
        review_below,
        pruned_until_s,
    } = cursor;
    // A lap that is under way ends first, so that every answer has its turn however often news is missed.
    let begins_lap = lap_from.is_none() && std::mem::take(&mut needs_lap);
    lap_from = lap_from.or(begins_lap.then_some(closed_below));
    let lap = lap + i64::from(begins_lap);
    let update =
        "UPDATE history SET epoch = ?1, closed_below = ?2, lap = ?3, lap_from = ?4, needs_lap = ?5,
        review_below = ?6, pruned_until_s = ?7";
    db.execute(
        update,
        params![epoch, closed_below, lap, lap_from, needs_lap, review_below, pruned_until_s],
    )
}

/// News may have been missed, and the judge is in this `epoch` now.
pub fn note_gap(db: &dyn Sql, epoch: u64) -> Result<()> {
    let cursor = read(db)?;
    let epoch = Some(signed(epoch));
    write(db, Cursor { epoch, needs_lap: true, ..cursor })?;
    if cursor.epoch == epoch {
        return Ok(());
    }
    // An earlier release's rows have no epoch. They were here in the last one.
    db.execute(
        "UPDATE purchases SET epoch = ?1 WHERE epoch IS NULL",
        params![cursor.epoch.or(epoch)],
    )?;
    doubt_all(db)
}

/// Any row may differ from what the judge has.
pub fn doubt_all(db: &dyn Sql) -> Result<()> {
    let review_below = rows::last_entry(db)?.map(|it| it + 1);
    write(
        db,
        Cursor { closed_below: 0, lap_from: None, needs_lap: true, review_below, ..read(db)? },
    )
}

/// The books have taken in the rows of others, whose cursor this was.
pub fn merge(db: &dyn Sql, other: &Cursor) -> Result<()> {
    let own = read(db)?;
    let epoch = own.epoch.or(other.epoch);
    let closed_below = own.closed_below.min(other.closed_below);
    let pruned_until_s = own.pruned_until_s.max(other.pruned_until_s);
    write(
        db,
        Cursor { epoch, closed_below, lap_from: None, needs_lap: true, pruned_until_s, ..own },
    )?;
    if other.epoch == epoch && other.review_below.is_none() { Ok(()) } else { doubt_all(db) }
}

impl Cursor {
    /// Where the judge's list is to be read next: in the lap, or else to close more answers.
    pub fn next_page(&self) -> AnswerNo {
        AnswerNo(self.lap_from.unwrap_or(self.closed_below).cast_unsigned())
    }

    /// Notes a page of that list, before which the books had no answer from the [next page](Self::next_page) on. Says
    /// whether there is more to read.
    pub fn note_page(&self, db: &dyn Sql, refunds: &Refunds) -> Result<bool> {
        let mut cursor = read(db)?;
        if (cursor.epoch, cursor.lap, cursor.next_page())
            != (self.epoch, self.lap, self.next_page())
        {
            return Ok(true);
        }
        let is_in_lap = cursor.lap_from.is_some();
        // Outside a lap, the feed has told of the answers that are still open.
        for &number in
            refunds.page.items.iter().filter(|&&it| is_in_lap || it < refunds.closed_below)
        {
            rows::note_news_by_number(db, number)?;
        }
        let next = refunds.page.next.map(signed);
        let closed_below = signed(refunds.closed_below.0);
        if cursor.lap_from.is_none_or(|it| it <= cursor.closed_below) {
            cursor.closed_below =
                closed_below.min(next.unwrap_or(i64::MAX)).max(cursor.closed_below);
        }
        cursor.lap_from = next.filter(|_| is_in_lap);
        write(db, cursor)?;
        Ok(is_in_lap || next.is_some_and(|it| it < closed_below))
    }

    /// The review has come down to this `entry`, or with none to its end.
    pub fn note_review(&self, db: &dyn Sql, entry: Option<i64>) -> Result<()> {
        let cursor = read(db)?;
        let is_same = (cursor.epoch, cursor.review_below) == (self.epoch, self.review_below);
        if is_same { write(db, Cursor { review_below: entry, ..cursor }) } else { Ok(()) }
    }
}

/// Deletes some of the answers before the last `kept`, if the judge can no longer change them. They still count as spent.
/// Says whether there were any.
pub fn prune(db: &dyn Sql, kept: i64) -> Result<bool> {
    let cursor = read(db)?;
    if cursor.review_below.is_some() || super::home::seal::is_copy_under_way(db)? {
        return Ok(false);
    }
    let Some(latest) = rows::prune(db, kept, cursor.closed_below)? else { return Ok(false) };
    write(db, Cursor { pruned_until_s: cursor.pruned_until_s.max(Some(latest)), ..cursor })
        .map(|()| true)
}
