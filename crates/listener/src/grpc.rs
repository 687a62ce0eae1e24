//! What a gRPC call is charged. Each figure stands for a buffer that the caller can fill.

use std::sync::Arc;

use axum::http::Response;
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use http_body_util::BodyExt;
use tonic::Status;
use tonic::body::Body;

use crate::framing::Framing;
use crate::{Charge, Tab};

/// A call's task, and its two buffers as they start.
pub const CALL_BYTES: usize = 20 << 10;
/// A message is held as it travels, in a buffer that doubles, and as what it means.
const COPIES: usize = 3;
/// What a waiting frame costs beyond its bytes.
pub const FRAME_BYTES: usize = 256;

/// The decoder makes room for a message as soon as it has read its length.
pub fn charge_messages(
    frames: impl Stream<Item = Result<Bytes, Status>>,
    decoder: Arc<Charge>,
    max_message_bytes: usize,
) -> impl Stream<Item = Result<Bytes, Status>> {
    let mut messages = Framing::grpc();
    frames.inspect_ok(move |frame| {
        let longest = messages.lengths_in(frame).max().unwrap_or(0);
        decoder.raise(CALL_BYTES + COPIES * longest.min(max_message_bytes));
    })
}

/// A frame is charged for until it has gone to the socket, and `call` is kept until the last has.
pub fn charge_response(
    response: Response<Body>,
    tab: Tab,
    call: impl Send + Sync + 'static,
) -> Response<Body> {
    let call = Arc::new((tab.charge(0), call));
    let charge = move |bytes: Bytes| {
        let (encoder, _) = &*call;
        encoder.raise((COPIES - 1) * bytes.len());
        tab.charge_until_sent(bytes, call.clone())
    };
    response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&charge))))
}
