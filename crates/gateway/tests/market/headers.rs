//! What browsers and proxies need of a response.

use axum::body::Body;
use axum::http::Request;
use serde_json::json;
use tower::ServiceExt;

use crate::hostile::{gateway, send};
use crate::square::{PLENTY, Square};

#[tokio::test(flavor = "multi_thread")]
async fn every_response_has_a_request_id_and_may_be_read_by_any_page() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let api = gateway(&square, &[("sk", &square.party(PLENTY).await)]).await.router();
    let stream = send(api.clone(), "sk", None, json!({"stream": true})).await;
    let refusal = send(api.clone(), "wrong", None, json!({})).await;
    assert_eq!([stream.status(), refusal.status()], [200, 401]);
    assert_eq!(stream.headers()["x-accel-buffering"], "no");
    assert_ne!(stream.headers()["x-request-id"], refusal.headers()["x-request-id"]);
    assert_eq!(refusal.headers()["request-id"], refusal.headers()["x-request-id"]);
    assert_eq!(refusal.headers()["access-control-allow-origin"], "*");

    for (id, is_kept) in [("trace-7", true), ("two words", false), (&"x".repeat(129), false)] {
        let request = Request::get("/nowhere").header("x-request-id", id).body(Body::empty());
        let response = api.clone().oneshot(request.unwrap()).await.unwrap();
        assert_eq!(response.headers()["x-request-id"] == id, is_kept);
    }

    let preflight = Request::options("/v1/chat/completions")
        .header("origin", "https://example.com")
        .header("access-control-request-method", "POST")
        .header("access-control-request-headers", "authorization,x-stainless-lang");
    let response = api.oneshot(preflight.body(Body::empty()).unwrap()).await.unwrap();
    assert_eq!(response.status(), 204);
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
    assert_eq!(
        response.headers()["access-control-allow-headers"],
        "authorization,x-stainless-lang"
    );
}
