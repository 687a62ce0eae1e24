//! An order's stop strings, in a form that the judge can apply.
//!
//! The judge has no tokenizer. So a *stop rule* brings its own: a table of how each token is spelt, as far as the
//! strings could notice. The user signs a salted hash of the rule, its *seal*. The claim's payload holds the
//! strings and the pages of the table that its output needs. A replica runs the search on those, and so refuses
//! a claim that ends before its first stop string, or after it.

mod abridge;
mod search;
mod table;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_merkle::Domain;
use tollgate_meter::{Unit, charge};

use self::abridge::Abridger;
pub use self::search::{Reasoning, ReasoningStart, StopSearch, StopString, StopText, TokenKind};
use self::table::{Entry, Groups, Index, PAGE_TOKENS, Table};
use crate::steps::{STEP_BYTES, Steps};
use crate::{BadPayload, Root, Salt, Task, Token, encode, encoded_len};

const SEAL: Domain = Domain::new("tollgate stop rule");

/// A search may make so many comparisons, and then this many more for each token. Otherwise a small payload could
/// keep the judge busy for minutes. One that runs out finds nothing more, and the buyer must end the run.
const FREE_COMPARISONS: usize = 1 << 14;
const COMPARISONS_A_TOKEN: usize = 32;
/// So many bytes take at most a step's worth of comparisons.
const SEARCHED_AT_ONCE: usize = 256;

/// Says at which token of any output its first stop string is complete.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StopRule {
    text: StopText,
    /// The spelling of every token that its page does not list.
    filler: String,
    table: Table,
}

impl StopRule {
    /// The longest encoding. It fits a payload, and a request to a server, beside a whole context.
    pub const MAX_BYTES: usize = 512 << 10;

    /// The rule for `text`, which must be within its limits, and a model whose tokens have this `spelling`.
    /// None if it would be too large.
    pub fn compile<'a>(
        text: &StopText,
        vocabulary: u32,
        spelling: impl Fn(Token) -> (TokenKind, &'a [u8]),
    ) -> Option<Self> {
        let abridger = Abridger::new(text);
        let filler = abridger.filler.to_string();
        let page = |first: Token| {
            let mut groups = Groups::new();
            for token in (first..vocabulary).take(PAGE_TOKENS) {
                let (kind, whole) = spelling(token);
                let abridged = abridger.abridge(kind, whole);
                if kind != TokenKind::Text || abridged != filler.as_bytes() {
                    groups.entry((kind, abridged)).or_default().push(token as u8);
                }
            }
            groups
        };
        let table = Table::new((0..vocabulary).step_by(PAGE_TOKENS).map(page));
        Some(Self { text: text.clone(), filler, table }).filter(Self::is_sound)
    }

    /// Whether a server could claim any output of a model with this `vocabulary` under it. The other methods may
    /// panic on a rule that has passed neither this nor a payload's check.
    pub fn serves(&self, vocabulary: u32) -> bool {
        self.is_sound() && self.table.shows_all_below(vocabulary)
    }

    /// What an order with this `salt` names it by.
    pub fn seal(&self, salt: Salt) -> Root {
        self.seal_in_steps(salt, &mut Steps::new(&mut || ()))
    }

    /// A search through one output.
    pub fn scanner(self: &Arc<Self>) -> StopScanner {
        StopScanner {
            search: StopSearch::new(self.text.clone()),
            index: Index::new(&self.table),
            allowed: Some(FREE_COMPARISONS),
            rule: self.clone(),
        }
    }

    /// How many tokens of `output` reach to its first stop string.
    pub fn stop_in(self: &Arc<Self>, output: &[Token]) -> Option<usize> {
        let mut scanner = self.scanner();
        output.iter().position(|&token| scanner.push(token)).map(|last| last + 1)
    }

    /// About what it takes in memory.
    pub fn memory_bytes(&self) -> usize {
        encoded_len(self) + self.table.overhead_bytes()
    }

    pub(crate) fn is_sound(&self) -> bool {
        self.text.strings.len() <= StopText::MAX_STRINGS
            && self.text.patterns().all(|it| (1..=StopText::MAX_BYTES).contains(&it.len()))
            && self.filler.len() <= size_of::<char>()
            && self.table.is_sound()
            && encoded_len(self) <= Self::MAX_BYTES
    }

    pub(crate) fn seal_in_steps(&self, salt: Salt, steps: &mut Steps) -> Root {
        let table = self.table.root(steps);
        let sought = encode(&(salt, &self.text, &self.filler));
        sought.chunks(STEP_BYTES).fold(table, |seal, chunk| {
            steps.make_room(chunk.len());
            SEAL.hash(&[seal.as_bytes(), chunk].concat())
        })
    }

    /// The same rule, with only as much of its table as `output` needs.
    pub(crate) fn pruned_to(&self, output: &[Token]) -> Self {
        let table = self.table.pruned_to(output, &mut Steps::new(&mut || ()));
        Self { text: self.text.clone(), filler: self.filler.clone(), table }
    }

    /// Checks that it is pruned to the `output` of `task`, which goes past no stop string. Says whether one has
    /// ended the run, as no stop token would have.
    pub(crate) fn check(
        self: &Arc<Self>,
        task: &Task,
        output: &[Token],
        steps: &mut Steps,
    ) -> Result<bool, BadPayload> {
        if !self.table.is_pruned_to(output, steps) {
            return Err(BadPayload::StopRule);
        }
        let sought: usize = self.text.patterns().map(str::len).sum();
        steps.make_room(sought.min(STEP_BYTES));
        charge(Unit::CodedByte, 12 * sought + 1024);
        let mut scanner = self.scanner();
        for &token in output {
            if scanner.search.has_stopped() {
                return Err(BadPayload::StopRule);
            }
            scanner.read(token, steps)?;
        }
        let has_stop_token = output.last().is_some_and(|last| task.stop.contains(last));
        Ok(scanner.search.has_stopped() && !has_stop_token)
    }
}

/// Applies a [`StopRule`] to one output.
pub struct StopScanner {
    rule: Arc<StopRule>,
    index: Index,
    search: StopSearch,
    /// How many comparisons the search may have made. None once it has made more.
    allowed: Option<usize>,
}

impl StopScanner {
    /// Takes the next token, and says whether the output holds a stop string by now.
    pub fn push(&mut self, token: Token) -> bool {
        self.read(token, &mut Steps::new(&mut || ())).is_ok() && self.search.has_stopped()
    }

    fn read(&mut self, token: Token, steps: &mut Steps) -> Result<(), BadPayload> {
        steps.make_room(size_of::<Token>());
        charge(Unit::CodedByte, 96);
        let (kind, spelling) = match self.index.entry(&self.rule.table, token) {
            Entry::Listed(kind, spelling) => (kind, spelling),
            Entry::Unlisted => (TokenKind::Text, self.rule.filler.as_bytes()),
            Entry::Hidden => return Err(BadPayload::StopRule),
        };
        let allowed = self.allowed.filter(|&allowed| self.search.comparisons() <= allowed);
        self.allowed = allowed.map(|allowed| allowed + COMPARISONS_A_TOKEN);
        for piece in spelling.chunks(SEARCHED_AT_ONCE).take_while(|_| allowed.is_some()) {
            let before = self.search.comparisons();
            self.search.push(kind, piece);
            let work = 4 * piece.len() + self.search.comparisons() - before;
            charge(Unit::CodedByte, 16 * work);
            steps.make_room(work.min(STEP_BYTES));
        }
        Ok(())
    }
}
