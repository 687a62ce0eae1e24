//! Noticing that an output goes on after the one call that its request allows.

use std::fmt;
use std::sync::Arc;

use tollgate_model_import::Tokenizer;

use super::blocks::Blocks;
use super::marks::Marks;
use super::reasoning::Section;
use crate::buyer::{StopScanner, Surplus};
use crate::openai::request::Request;

pub struct AfterOneCall {
    request: Request,
    tokenizer: Arc<Tokenizer>,
}

impl AfterOneCall {
    /// None if there may be several calls, or an automaton ends the output.
    pub fn of(request: &Request, tokenizer: &Arc<Tokenizer>) -> Option<Arc<dyn Surplus>> {
        let is_needed = !request.tools.as_ref()?.is_parallel && !request.is_constrained;
        is_needed
            .then(|| Arc::new(Self { request: request.clone(), tokenizer: tokenizer.clone() }) as _)
    }
}

impl Surplus for AfterOneCall {
    fn scanner(&self) -> StopScanner {
        let mut blocks = Blocks::of(&self.request, Section::first(&self.request));
        let mut marks = Marks::new(&self.request);
        let tokenizer = self.tokenizer.clone();
        Box::new(move |token| {
            blocks.push(&marks.read(&tokenizer, token), None);
            blocks.has_surplus()
        })
    }
}

impl fmt::Debug for AfterOneCall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("AfterOneCall").finish_non_exhaustive()
    }
}
