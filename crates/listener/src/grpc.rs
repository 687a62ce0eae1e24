//! What a gRPC call is charged. Each figure stands for a buffer that the caller can fill.

use std::sync::Arc;

use axum::http::Response;
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use http_body_util::BodyExt;
use tonic::Status;
use tonic::body::Body;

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
    let mut lengths = Lengths::default();
    frames.inspect_ok(move |frame| {
        decoder.raise(CALL_BYTES + COPIES * lengths.longest_in(frame).min(max_message_bytes));
    })
}

/// Follows gRPC's framing: a flag, a length of four bytes, and the message.
#[derive(Default)]
struct Lengths {
    prefix: Vec<u8>,
    to_skip: usize,
}

impl Lengths {
    /// The longest message that the next `bytes` of the stream announce.
    fn longest_in(&mut self, mut bytes: &[u8]) -> usize {
        let mut longest = 0;
        loop {
            let skipped = self.to_skip.min(bytes.len());
            self.to_skip -= skipped;
            let Some((&byte, rest)) = bytes[skipped..].split_first() else { return longest };
            bytes = rest;
            self.prefix.push(byte);
            if let [_, a, b, c, d] = self.prefix[..] {
                self.to_skip = u32::from_be_bytes([a, b, c, d]) as usize;
                longest = longest.max(self.to_skip);
                self.prefix.clear();
            }
        }
    }
}

/// A frame is charged for until it has gone to the socket, and the call until its last frame has.
pub fn charge_response(response: Response<Body>, tab: Tab, decoder: Arc<Charge>) -> Response<Body> {
    let call = Arc::new((tab.charge(0), decoder));
    let charge = move |bytes: Bytes| {
        let (encoder, _) = &*call;
        encoder.raise((COPIES - 1) * bytes.len());
        let _charges = (tab.charge(bytes.len() + FRAME_BYTES), call.clone());
        Bytes::from_owner(Unsent { bytes, _charges })
    };
    response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&charge))))
}

struct Unsent<C> {
    bytes: Bytes,
    _charges: C,
}

impl<C> AsRef<[u8]> for Unsent<C> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[test]
fn a_length_is_seen_wherever_the_frames_are_cut() {
    let stream = [&[0, 0, 0, 0, 2, 9, 9][..], &[0, 0, 0, 0, 0], &[0, 0, 1, 0, 0, 9, 9]].concat();
    for size in 1..=stream.len() {
        let mut lengths = Lengths::default();
        assert_eq!(stream.chunks(size).map(|it| lengths.longest_in(it)).max(), Some(1 << 16));
    }
}
