//! The steps of a move. Each is one transaction, and a move that is made again goes on from the last of them.

use anyhow::{Context, bail, ensure};

use super::lineage;
use super::merge::{self, Ending, Merge};
use super::seal::{self, Arrival, MoveId, Seal};
use crate::books::worker::Store;
use crate::books::{Result, Sql, cursor, leases};

/// Moves the books in `from` to `to`. It is false if they had been moved already.
pub fn run(from: &mut impl Store, to: &mut impl Store) -> Result<bool> {
    let id = seal_source(from, to)?;
    let (arrival, seal) = to.read(|db| Ok((seal::arrival(db, id)?, seal::read(db)?)))?;
    let Some(arrival) = arrival else {
        return Err(stale(&from.place(), &from.read(seal::read)?.context("they were reopened")?));
    };
    if arrival.is_complete && seal.is_none() {
        return Ok(false);
    }
    let target = Target { id, arrival, seal };
    let outcome = target.fill(from, to);
    // Gateways that share a directory may start together, and then each makes the move.
    let is_made = |db: &dyn Sql| {
        Ok(seal::read(db)?.is_none() && seal::arrival(db, id)?.is_some_and(|it| it.is_complete))
    };
    if outcome.is_err() && to.read(is_made).unwrap_or(false) {
        Ok(false)
    } else {
        outcome.map(|()| true)
    }
}

/// Why the `source`, which has this seal, cannot go to a place that knows nothing of it.
pub fn stale(source: &str, Seal { place, .. }: &Seal) -> anyhow::Error {
    anyhow::anyhow!(
        "the books in {source} have been moved to {place}, and the target is not that home, or has lost them. Move \
         them on from there. If that place is lost, `tollgate books reopen` goes on without what happened there"
    )
}

/// Checks both ends, has the target expect the move, and then seals the source.
fn seal_source(from: &mut impl Store, to: &mut impl Store) -> Result<MoveId> {
    let (source, target) = (from.place(), to.place());
    let target_seal = to.read(seal::read)?;
    if let Some(seal) = &target_seal {
        ensure!(
            from.read(|db| seal::is_answered(db, seal))?,
            "the books in {target} have been moved to {}, and {source} is not that home, or has lost them. Only that \
             home can be moved back there",
            seal.place
        );
    }
    let undone = target_seal.and_then(|it| it.id);
    if let Some(seal) = from.read(seal::read)? {
        if !to.read(|db| seal::is_answered(db, &seal))? {
            return Err(stale(&source, &seal));
        }
        if let Some(id) = seal.id {
            return Ok(id);
        }
    } else if let Some(awaited) = from.read(|db| seal::awaited_apart_from(db, undone))? {
        bail!("{source} has only a part of the books in {awaited}; first make that move again");
    }
    let new = leases::new_id();
    to.write(true, |db| seal::expect(db, new, &source))?;
    let set = |db: &dyn Sql| {
        if seal::arrival(db, new)?.is_some() {
            return Ok(None);
        }
        seal::set(db, Some(new), &target)?;
        Ok(seal::read(db)?.and_then(|it| it.id))
    };
    let (id, _) = from.write(true, set)?;
    if id != Some(new) {
        to.write(true, |db| seal::forget(db, new))?;
    }
    id.with_context(|| format!("{source} and {target} are the same books"))
}

/// The target, as a move has found it.
struct Target {
    id: MoveId,
    arrival: Arrival,
    seal: Option<Seal>,
}

impl Target {
    fn fill(&self, from: &mut impl Store, to: &mut impl Store) -> Result<()> {
        let has_all_of_target = self.stop_opposite_move(from)?;
        if self.arrival.is_complete {
            // The target was on its way back to the source, and has lost nothing by that.
            return self.write(to, seal::lift);
        }
        while has_all_of_target && self.write(to, |db| self.clear_some(db))? {}
        let source = from.place();
        let of_source = from.read(lineage::read)?;
        let merge = self.write(to, |db| {
            seal::begin_copy(db, self.id)?;
            let shared_until_s = lineage::shared_until_s(&of_source, &lineage::read(db)?);
            Ok(Merge {
                id: self.id,
                shared_until_s: shared_until_s.filter(|_| !has_all_of_target),
                pruned_until_s: cursor::read(db)?.pruned_until_s,
            })
        })?;
        let ending =
            merge.copy(from, self.arrival.last_serial, &mut |step| self.write(to, step))?;
        self.stop_opposite_move(from)?;
        self.write(to, |db| self.end(db, &ending, &source))
    }

    /// Of two moves that cross, at most one may lift a seal. Says whether the source has all that the target has.
    fn stop_opposite_move(&self, from: &mut impl Store) -> Result<bool> {
        let stop = |db: &dyn Sql| {
            if seal::read(db)?.and_then(|it| it.id) != Some(self.id) {
                return Ok(None);
            }
            let Some(opposite) = self.seal.as_ref().and_then(|it| it.id) else {
                return Ok(Some(false));
            };
            seal::interrupt(db, opposite)?;
            Ok(seal::arrival(db, opposite)?.map(|it| it.is_complete))
        };
        from.write(true, stop)?.0.context(OVERTAKEN)
    }

    /// Takes a step towards emptying the target, unless the copy has begun. Says whether there is more to delete.
    fn clear_some(&self, db: &dyn Sql) -> Result<bool> {
        if seal::arrival(db, self.id)?.is_some_and(|it| it.last_serial.is_some()) {
            return Ok(false);
        }
        let has_more = merge::clear_some(db)?;
        if !has_more {
            seal::note_copied(db, self.id, i64::MIN)?;
        }
        Ok(has_more)
    }

    fn end(&self, db: &dyn Sql, ending: &Ending, source: &str) -> Result<()> {
        ending.apply(db)?;
        seal::complete(db, self.id, source)?;
        if let Some(seal) = &self.seal {
            seal.id.map(|undone| seal::stop_awaiting(db, Some(undone))).transpose()?;
            seal::lift(db)?;
        }
        Ok(())
    }

    /// Runs `work` on the target, unless another move has changed that.
    fn write<T>(&self, to: &mut impl Store, work: impl Fn(&dyn Sql) -> Result<T>) -> Result<T> {
        let is_same = |it: Arrival| {
            (it.is_complete, it.turn) == (self.arrival.is_complete, self.arrival.turn)
        };
        let guarded = |db: &dyn Sql| {
            let is_as_found =
                seal::read(db)? == self.seal && seal::arrival(db, self.id)?.is_some_and(is_same);
            is_as_found.then(|| work(db)).transpose()
        };
        to.write(true, guarded)?.0.context(OVERTAKEN)
    }
}

const OVERTAKEN: &str =
    "another command has moved or reopened these books meanwhile; run this one again";
