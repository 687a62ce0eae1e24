//! The files in `web/`, which are part of the binary.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::map_response;
use axum::response::{Html, Response};
use axum::routing::get;

/// Prompts, outputs and names come from strangers. The scripts put them only in text nodes; this
/// has the browser refuse anything else, for Trusted Types with no policy lets no string be parsed
/// as HTML.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

/// Every page is this one, whose script draws what the path names.
const SHELL: Html<&str> = Html(include_str!("../web/index.html"));
const PAGES: [&str; 9] = [
    "/",
    "/answers",
    "/answers/{answer}",
    "/answers/{answer}/games/{challenger}",
    "/parties",
    "/parties/{key}",
    "/mirror",
    "/playground",
    "/search",
];

macro_rules! files {
    ($($kind:literal: $($name:literal),*;)*) => {
        [$($((concat!("/", $name), $kind, include_str!(concat!("../web/", $name))),)*)*]
    };
}

const FILES: &[(&str, &str, &str)] = &files! {
    "text/javascript": "main.js", "dom.js", "live.js", "words.js", "chart.js", "funnel.js",
        "market.js", "answer.js", "game.js", "parties.js", "playground.js", "lists.js",
        "party.js", "mirror.js", "search.js";
    "text/css": "base.css", "parts.css", "game.css";
    "image/svg+xml": "icon.svg";
};

/// The pages beside `api`, and the headers that guard both.
pub fn around(api: Router) -> Router {
    let pages = PAGES.iter().fold(api, |router, path| router.route(path, get(SHELL)));
    let files = FILES.iter().fold(pages, |router, &(path, kind, text)| {
        router.route(path, get(([(CONTENT_TYPE, kind)], text)))
    });
    files.fallback((StatusCode::NOT_FOUND, SHELL)).layer(map_response(guard))
}

async fn guard(mut response: Response) -> Response {
    for (name, value) in [
        (CONTENT_SECURITY_POLICY, POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (REFERRER_POLICY, "no-referrer"),
        (CACHE_CONTROL, "no-cache"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
