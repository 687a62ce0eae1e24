//! Web pages that show the market, its answers and their games.
//!
//! The explorer reads a mirror's archive, and nothing else. It has no key and no connection to the
//! judge or to the mirror, so no number of browsers can put work on either.

mod api;
mod pages;
mod playground;
mod reruns;
mod state;

use std::sync::Arc;

use axum::Router;

pub use crate::state::{Config, Explorer};

impl Explorer {
    /// The pages, and the JSON under `/api` that they are drawn from.
    pub fn router(self: Arc<Self>) -> Router {
        let api = playground::routes(self.config.gateway.as_ref()).merge(api::routes(self));
        pages::around(Router::new().nest("/api", api))
    }
}
