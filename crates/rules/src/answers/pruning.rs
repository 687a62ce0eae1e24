//! Forgetting the games and proofs of old answers, when the operator says so.
//!
//! No rule reads the dispute of an answer that is settled: a transaction on it is refused by the
//! answer's own row, which stays for good with its id, root and verdict. So pruning changes the
//! outcome of no transaction, and every transaction stays safe to repeat. Only queries notice it.
//!
//! That leaves nothing to do row by row. The transaction moves a mark, queries stop at the mark,
//! and the store drops whole files below it: see [`FIRST_GAMES`](crate::FIRST_GAMES).

use tollgate_protocol::{AnswerNo, PartyKey, Refusal};

use crate::disputes::dispute::Dispute;
use crate::{Rules, Store};

impl<S: Store> Rules<S> {
    pub(crate) fn prune(&mut self, signer: PartyKey, before: AnswerNo) -> Result<(), Refusal> {
        self.state.require_operator(signer)?;
        if before <= self.state.head.pruned_before {
            return Err(Refusal::Repeated);
        }
        let limit = self.prunable_before();
        if before > limit {
            return Err(Refusal::Malformed(format!(
                "answer {limit} may still be disputed; prune only those before it"
            )));
        }
        self.state.head.pruned_before = before;
        Ok(())
    }

    /// Every answer before this one is past its window and settled, and all its bonds have gone back.
    /// It only ever grows.
    pub(crate) fn prunable_before(&self) -> AnswerNo {
        let first_open = self.state.first_open();
        self.dispute_cache.live(AnswerNo(0)).next().map_or(first_open, |it| it.min(first_open))
    }

    pub(crate) fn is_pruned(&self, no: AnswerNo) -> bool {
        no < self.state.head.pruned_before
    }

    /// Reads a dispute for a query, unless it is pruned. A store may or may not still have one that is.
    pub(crate) fn unpruned<T>(&self, no: AnswerNo, read: impl FnOnce(&Dispute) -> T) -> Option<T> {
        if self.is_pruned(no) { None } else { self.dispute_cache.read(&self.store, no, read) }
    }
}
