//! The files in `web/`, which are part of the binary.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderValue, StatusCode, Uri};
use axum::middleware::map_response;
use axum::response::{Html, Response};
use axum::routing::get;

/// Prompts, outputs and names come from strangers. The scripts put them only in text nodes; this
/// has the browser refuse anything else, for Trusted Types with no policy lets no string be parsed
/// as HTML.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

/// Every page is this one, whose script draws what the path names.
const SHELL: Html<&str> = Html(include_str!("../web/index.html"));
const PAGES: [&str; 10] = [
    "/",
    "/answers",
    "/answers/{answer}",
    "/answers/{answer}/games/{challenger}",
    "/parties",
    "/parties/{key}",
    "/credits",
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
        "party.js", "mirror.js", "search.js", "gateway.js", "text.js", "proof.js",
        "credits.js", "publish.js";
    "text/css": "base.css", "parts.css", "game.css";
    "image/svg+xml": "icon.svg";
};

/// The pages beside `api`, and the headers that guard both.
pub fn around(api: Router, gateway: Option<&Uri>) -> Router {
    let pages = PAGES.iter().fold(api, |router, path| router.route(path, get(SHELL)));
    let files = FILES.iter().fold(pages, |router, &(path, kind, text)| {
        router.route(path, get(([(CONTENT_TYPE, kind)], text)))
    });
    let policy = policy(gateway);
    let guard = move |response| guard(response, policy.clone());
    files.fallback((StatusCode::NOT_FOUND, SHELL)).layer(map_response(guard))
}

/// Pages may call the explorer and the `gateway`, and nothing else.
fn policy(gateway: Option<&Uri>) -> HeaderValue {
    let origin = |url: &Uri| {
        // A policy has no way to spell an IPv6 address.
        let host = url.host().filter(|host| !host.starts_with('[')).unwrap_or("*");
        let port = url.port().map(|port| format!(":{port}")).unwrap_or_default();
        Some(format!("{}://{host}{port}", url.scheme()?))
    };
    let gateway = gateway.and_then(origin).unwrap_or_default();
    format!("connect-src 'self' {gateway}; {POLICY}").try_into().expect("a URL is fit for a header")
}

async fn guard(mut response: Response, policy: HeaderValue) -> Response {
    response.headers_mut().insert(CONTENT_SECURITY_POLICY, policy);
    for (name, value) in [
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (REFERRER_POLICY, "no-referrer"),
        (CACHE_CONTROL, "no-cache"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
