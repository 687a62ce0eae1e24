//! Which lies a restarted process need not find again.
//!
//! An answer is inherited if every key of the process had a game on it at the start. If one key had none,
//! the answer is checked as usual, since that key may still have to challenge it.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_player::PartyNo;
use tollgate_protocol::AnswerNo;

pub(crate) struct Inheritance {
    /// The parties whose games the judge has yet to list in full, and the answers so far that they have challenged.
    awaited: BTreeMap<PartyNo, Vec<AnswerNo>>,
    /// The answers that each listed party has challenged. None before the first list.
    common: Option<BTreeSet<AnswerNo>>,
}

impl Inheritance {
    pub fn new(parties: usize) -> Self {
        Self {
            awaited: (0..parties as u32).map(|no| (PartyNo(no), vec![])).collect(),
            common: None,
        }
    }

    /// Takes some answers that `party` has `challenged`. Only a party's first list counts.
    pub fn handle_page(&mut self, party: PartyNo, challenged: impl Iterator<Item = AnswerNo>) {
        self.awaited.entry(party).and_modify(|listed| listed.extend(challenged));
    }

    /// Returns the inherited answers at the end of the last party's list, and none at any other time.
    pub fn handle_end(&mut self, party: PartyNo) -> BTreeSet<AnswerNo> {
        let Some(challenged) = self.awaited.remove(&party) else { return BTreeSet::new() };
        let earlier = self.common.take();
        let is_common = |answer: &AnswerNo| earlier.as_ref().is_none_or(|it| it.contains(answer));
        self.common = Some(challenged.into_iter().filter(is_common).collect());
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
            inheritance.handle_page(PartyNo(party), answers);
            Vec::from_iter(inheritance.handle_end(PartyNo(party)))
        };
        assert_eq!(list(1, &[3, 4]), []);
        assert_eq!(list(1, &[3, 4, 5]), []);
        assert_eq!(list(0, &[4, 5]), [AnswerNo(4)]);
        assert_eq!(list(0, &[3, 4, 5]), []);
    }
}
