//! The JSON that the pages are drawn from. Every reply takes bounded work, and is of bounded size.

mod answer;
mod game;
mod game_name;
mod lists;
mod market;
mod parties;
mod text;
mod view;

use std::sync::Arc;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::routing::get;

use self::view::Failure;
use crate::state::Explorer;

pub fn routes(explorer: Arc<Explorer>) -> Router {
    Router::new()
        .route("/mirror", get(market::mirror))
        .route("/market", get(market::totals))
        .route("/credits", get(market::credits))
        .route("/search", get(lists::search))
        .route("/parties", get(parties::list))
        .route("/parties/{key}", get(parties::account))
        .route("/parties/{key}/games", get(lists::games_of))
        .route("/answers", get(lists::answers))
        .route("/answers/{answer}", get(answer::standing))
        .route("/answers/{answer}/text", get(text::claimed))
        .route("/answers/{answer}/right-text", get(text::right).post(text::right_for_buyer))
        .route("/answers/{answer}/games/{game}", get(game::story))
        .route("/answers/{answer}/games/{game}/proof", get(game::proof).post(game::step_for_buyer))
        .fallback(async || Failure::missing("The explorer has nothing at this address."))
        .layer(DefaultBodyLimit::max(text::MAX_TRANSCRIPT_BYTES))
        .with_state(explorer)
}
