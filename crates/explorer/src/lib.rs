//! Web pages that show the market, its answers and their games.
//!
//! The explorer reads a mirror's archive, and nothing else. It has no key and no connection to the
//! judge or to the mirror, so no number of browsers can put work on either.
//!
//! It shows the text of public answers only. A buyer's page gets the rest from the gateway, with an API key that
//! the explorer never sees.

mod api;
mod pages;
mod reruns;
mod state;

use std::sync::Arc;

use axum::Router;

pub use crate::state::{Config, Explorer};

impl Explorer {
    /// The pages, and the JSON under `/api` that they are drawn from.
    pub fn router(self: Arc<Self>) -> Router {
        let gateway = self.config.gateway.clone();
        pages::around(Router::new().nest("/api", api::routes(self)), gateway.as_ref())
    }
}
