//! A request's stop strings.
//!
//! The judge knows only stop tokens. A string that spans tokens is found by the server, which ends its run there;
//! by the buyer, which checks that; and by the completion, which holds back text that may begin one.

use std::fmt;
use std::sync::Arc;

pub use tollgate_model_import::Stops;
use tollgate_model_import::Tokenizer;

use crate::buyer::{StopScanner, StopStrings};

/// A request's stop strings, under its model's tokenizer.
pub struct RequestedStops {
    pub strings: Vec<String>,
    pub tokenizer: Arc<Tokenizer>,
}

impl RequestedStops {
    /// A search through one output.
    pub fn search(&self) -> Stops {
        Stops::under(&self.tokenizer, &self.strings)
    }
}

impl StopStrings for RequestedStops {
    fn strings(&self) -> Vec<String> {
        self.strings.clone()
    }

    fn scanner(&self) -> StopScanner {
        Stops::scanner(self.tokenizer.clone(), &self.strings)
    }
}

impl fmt::Debug for RequestedStops {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.strings.fmt(f)
    }
}
