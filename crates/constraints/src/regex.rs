//! Reading a user's regular expression within bounded time and memory.

use std::convert::Infallible;

use regex_automata::nfa::thompson::{self, NFA, WhichCaptures};
use regex_syntax::ast::{self, Ast, ClassSetBinaryOp, ClassSetItem, Flag};
use regex_syntax::hir::{Hir, Look};

use crate::error::Error;
use crate::nfa::MAX_NFA_BYTES;

/// An expression can name a class of 700 ranges in two bytes.
const MAX_REGEX_BYTES: usize = 4096;
/// To fold the case of a class that has most of Unicode takes 5 ms.
const MAX_FOLDS: usize = 64;

pub fn parse(regex: &str) -> Result<Hir, Error> {
    if regex.len() > MAX_REGEX_BYTES {
        return Err(Error::Regex(format!("it is longer than {MAX_REGEX_BYTES} bytes")));
    }
    let tree = ast::parse::Parser::new().parse(regex).ok();
    let folds = tree.and_then(|tree| ast::visit(&tree, Folds::default()).ok());
    if folds.is_some_and(|folds| folds > MAX_FOLDS) {
        return Err(Error::Regex(format!("it has over {MAX_FOLDS} classes and the flag i")));
    }
    let parsed = regex_syntax::parse(regex).map_err(|error| match error {
        regex_syntax::Error::Parse(error) => Error::Regex(error.kind().to_string()),
        regex_syntax::Error::Translate(error) => Error::Regex(error.kind().to_string()),
        _ => Error::Regex("it cannot be read".to_owned()),
    })?;
    if parsed.properties().look_set().contains_word_unicode() {
        return Err(Error::Regex(r"it has a word boundary; (?-u:\b) is one for ASCII".to_owned()));
    }
    Ok(parsed)
}

/// The automaton of the texts that `parsed` matches from end to end.
pub fn to_nfa(parsed: Hir) -> Result<NFA, Error> {
    let config = thompson::Config::new().which_captures(WhichCaptures::None);
    (thompson::Compiler::new().configure(config.nfa_size_limit(Some(MAX_NFA_BYTES))))
        .build_from_hir(&Hir::concat(vec![parsed, Hir::look(Look::End)]))
        .map_err(|_| Error::TooLarge)
}

/// Counts the classes whose case may have to be folded, which is done before any deadline starts.
#[derive(Default)]
struct Folds {
    classes: usize,
    ignores_case: bool,
}

impl ast::Visitor for Folds {
    type Output = usize;
    type Err = Infallible;

    fn finish(self) -> Result<usize, Infallible> {
        Ok(if self.ignores_case { self.classes } else { 0 })
    }

    fn visit_pre(&mut self, part: &Ast) -> Result<(), Infallible> {
        let flags = match part {
            Ast::Flags(set) => Some(&set.flags),
            Ast::Group(group) => group.flags(),
            _ => None,
        };
        self.ignores_case |=
            flags.and_then(|it| it.flag_state(Flag::CaseInsensitive)) == Some(true);
        self.classes += usize::from(matches!(part, Ast::ClassBracketed(_) | Ast::ClassUnicode(_)));
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), Infallible> {
        self.classes +=
            usize::from(matches!(item, ClassSetItem::Bracketed(_) | ClassSetItem::Unicode(_)));
        Ok(())
    }

    fn visit_class_set_binary_op_pre(&mut self, _: &ClassSetBinaryOp) -> Result<(), Infallible> {
        self.classes += 2;
        Ok(())
    }
}
