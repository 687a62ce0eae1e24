//! Which lies a restarted process need not find again.
//!
//! An answer is inherited if every key of the process had a game on it at the start. If one key had none,
//! the answer is checked as usual, since that key may still have to challenge it.

use std::collections::BTreeSet;

use tollgate_player::PartyNo;
use tollgate_protocol::AnswerNo;

pub(crate) struct Inheritance {
    /// The parties whose games the judge has yet to list.
    awaited: BTreeSet<PartyNo>,
    /// The answers that each listed party has challenged. None before the first list.
    common: Option<BTreeSet<AnswerNo>>,
}

impl Inheritance {
    pub fn new(parties: usize) -> Self {
        Self { awaited: (0..parties as u32).map(PartyNo).collect(), common: None }
    }

    /// Takes the answers that `party` has `challenged`. Only a party's first list counts. Returns the
    /// inherited answers with the last party's list, and none at any other time.
    pub fn handle_owed(
        &mut self,
        party: PartyNo,
        challenged: impl Iterator<Item = AnswerNo>,
    ) -> BTreeSet<AnswerNo> {
        if !self.awaited.remove(&party) {
            return BTreeSet::new();
        }
        let earlier = self.common.take();
        let is_common = |answer: &AnswerNo| earlier.as_ref().is_none_or(|it| it.contains(answer));
        self.common = Some(challenged.filter(is_common).collect());
        self.common.take_if(|_| self.awaited.is_empty()).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_is_inherited_once_every_key_is_known_to_have_challenged_it() {
        let mut inheritance = Inheritance::new(2);
        let mut list = |party, answers: &[u64]| {
            let answers = answers.iter().copied().map(AnswerNo);
            Vec::from_iter(inheritance.handle_owed(PartyNo(party), answers))
        };
        assert_eq!(list(1, &[3, 4]), []);
        assert_eq!(list(1, &[3, 4, 5]), []);
        assert_eq!(list(0, &[4, 5]), [AnswerNo(4)]);
        assert_eq!(list(0, &[3, 4, 5]), []);
    }
}
