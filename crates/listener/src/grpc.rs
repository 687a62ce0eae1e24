//! What a gRPC call is charged. Each figure stands for a buffer that the caller can fill.

use std::future::ready;
use std::sync::Arc;

use axum::http::Response;
use bytes::{Bytes, BytesMut};
use futures::{Stream, TryStreamExt, stream};
use http_body_util::BodyExt;
use tonic::Status;
use tonic::body::Body;

use crate::framing::Framing;
pub use crate::usage::FRAME_BYTES;
use crate::{Charge, Usage};

/// A call's task, and its two buffers as they start.
pub const CALL_BYTES: usize = 20 << 10;
/// A message is held as it travels, in a buffer that doubles, and as what it means.
const COPIES: usize = 3;

/// A flag, and a length of four bytes.
pub const PREFIX_BYTES: usize = 5;

/// What a service's requests may take.
#[derive(Clone, Copy)]
pub struct Requests {
    /// The longest on the wire.
    pub max_bytes: usize,
    /// What the lists in a request to this path take once they are decoded. An item of one byte on
    /// the wire may take dozens, so a message's length says little. None if it is garbled.
    pub list_bytes: fn(&str, &[u8]) -> Option<usize>,
}

impl Requests {
    /// For a call whose request is one message. That is charged for what it will become before the
    /// decoder sees it, and never reaches the decoder if the charge evicts its sender.
    pub fn charge<S: Stream<Item = Result<Bytes, Status>> + Unpin>(
        self,
        path: &str,
        frames: S,
        decoder: Arc<Charge>,
    ) -> impl Stream<Item = Result<Bytes, Status>> + use<S> {
        let path = path.to_owned();
        let mut is_first = true;
        let frames = charge_messages(frames, decoder.clone(), self.max_bytes);
        whole_messages(frames, self.max_bytes).and_then(move |message| {
            if !std::mem::take(&mut is_first) {
                return ready(Err(Status::invalid_argument("this call takes one message")));
            }
            let Some(list_bytes) = (self.list_bytes)(&path, &message[PREFIX_BYTES..]) else {
                return ready(Err(Status::invalid_argument("the request is not protobuf")));
            };
            decoder.raise(CALL_BYTES + COPIES * message.len() + list_bytes);
            ready(match decoder.is_open() {
                true => Ok(message),
                false => Err(Status::resource_exhausted("this connection holds too much")),
            })
        })
    }
}

/// The same bytes, cut so that each item is one message with its prefix. An error ends it.
pub fn whole_messages(
    frames: impl Stream<Item = Result<Bytes, Status>> + Unpin,
    max_bytes: usize,
) -> impl Stream<Item = Result<Bytes, Status>> {
    stream::try_unfold((frames, Bytes::new()), move |(mut frames, mut frame)| async move {
        let mut message = BytesMut::new();
        loop {
            let length = match message[..] {
                [_, a, b, c, d, ..] => u32::from_be_bytes([a, b, c, d]) as usize,
                _ => 0,
            };
            if length > max_bytes {
                let why = format!("a message has {length} bytes, and may have {max_bytes}");
                return Err(Status::out_of_range(why));
            }
            let missing = PREFIX_BYTES + length - message.len();
            if missing == 0 {
                return Ok(Some((message.freeze(), (frames, frame))));
            }
            if frame.is_empty() {
                // An empty frame would keep the whole of the buffer that it was read into.
                drop(frame);
                frame = match frames.try_next().await? {
                    Some(frame) => frame,
                    None if message.is_empty() => return Ok(None),
                    None => return Err(Status::invalid_argument("a message is cut short")),
                };
            }
            message.reserve(missing);
            message.extend_from_slice(&frame.split_to(missing.min(frame.len())));
        }
    })
}

/// For messages that hold no list. Room is made for one as soon as its length has been read.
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
    usage: Usage,
    call: impl Send + Sync + 'static,
) -> Response<Body> {
    let call = Arc::new((usage.charge(0), call));
    let charge = move |bytes: Bytes| {
        let (encoder, _) = &*call;
        encoder.raise((COPIES - 1) * bytes.len());
        usage.charge_until_sent(bytes, call.clone())
    };
    response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&charge))))
}

#[tokio::test]
async fn messages_come_out_whole_wherever_the_stream_is_cut() {
    let read = async |bytes: &[u8], size| {
        let frames = bytes.chunks(size).map(|frame| Ok(Bytes::copy_from_slice(frame)));
        let messages = whole_messages(stream::iter(frames), 3).try_collect::<Vec<_>>();
        messages.await.map_err(|status| status.code())
    };
    let messages = [&[0, 0, 0, 0, 2, 9, 9][..], &[0, 0, 0, 0, 0], &[0, 0, 0, 0, 3, 7, 7, 7]];
    let bytes = messages.concat();
    for size in 1..=bytes.len() {
        assert_eq!(read(&bytes, size).await.unwrap(), messages);
        assert_eq!(read(&bytes[..bytes.len() - 1], size).await, Err(tonic::Code::InvalidArgument));
        assert_eq!(read(&[0, 0, 0, 0, 4], size).await, Err(tonic::Code::OutOfRange));
    }
}
