//! What a gRPC call is charged. Each figure stands for a buffer that the caller can fill.

use std::sync::Arc;

use axum::http::{Request, Response};
use bytes::{Bytes, BytesMut};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use tonic::Status;
use tonic::body::Body;

pub use crate::usage::FRAME_BYTES;
use crate::{Charge, Usage};

/// A call's task, and room for a short message.
pub const CALL_BYTES: usize = 20 << 10;
/// A call's task alone.
pub const TASK_BYTES: usize = 8 << 10;
/// A message is held as it travels, in one piece, and as what it means.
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

/// What a call holds while it reads and decodes a message of `length` bytes, apart from its lists.
pub fn reading_bytes(length: usize) -> usize {
    CALL_BYTES.max(TASK_BYTES + COPIES * length)
}

/// A call's charge while its one message is read. It falls when the reader is dropped.
struct Reading {
    call: Arc<Charge>,
    decoded_bytes: usize,
}

impl Reading {
    fn handle_message(&mut self, length: usize, list_bytes: usize) -> Result<(), Status> {
        self.decoded_bytes = length + list_bytes;
        self.call.set(reading_bytes(length) + list_bytes);
        let evicted = || Status::resource_exhausted("this connection holds too much");
        self.call.is_open().then_some(()).ok_or_else(evicted)
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        self.call.set(CALL_BYTES.max(TASK_BYTES + self.decoded_bytes));
    }
}

impl Requests {
    /// For a call whose request is one message. That is charged for what it will become before the
    /// decoder sees it, and never reaches the decoder if the charge evicts its sender.
    pub fn charge(self, request: Request<Body>, call: Arc<Charge>) -> Request<Body> {
        let path = request.uri().path().to_owned();
        let mut reading = Reading { call: call.clone(), decoded_bytes: 0 };
        let make_room = for_one_message(move |length| {
            call.set(reading_bytes(length));
            Ok(())
        });
        let mut weigh = move |message: Bytes| {
            let list_bytes =
                (self.list_bytes)(&path, &message[PREFIX_BYTES..]).ok_or_else(garbled)?;
            reading.handle_message(message.len(), list_bytes).map(|()| message)
        };
        request.map(|body| {
            let messages = announced_messages(body.into_data_stream(), self.max_bytes, make_room);
            Body::new(axum::body::Body::from_stream(messages.map(move |message| weigh(message?))))
        })
    }
}

/// The refusal of a request whose lists cannot be [weighed](Requests::list_bytes).
pub fn garbled() -> Status {
    Status::invalid_argument("the request is not protobuf")
}

/// For [`announced_messages`]: has `make_room` for the first message, and refuses a second.
pub fn for_one_message(
    make_room: impl FnOnce(usize) -> Result<(), Status>,
) -> impl FnMut(Option<usize>) -> Result<(), Status> {
    let mut make_room = Some(make_room);
    move |length| {
        let Some(length) = length else { return Ok(()) };
        make_room.take().ok_or_else(|| Status::invalid_argument("this call takes one message"))?(
            length,
        )
    }
}

/// The same bytes, cut so that each item is one message with its prefix. An error ends it.
pub fn whole_messages(
    frames: impl Stream<Item = Result<Bytes, Status>> + Unpin,
    max_bytes: usize,
) -> impl Stream<Item = Result<Bytes, Status>> {
    announced_messages(frames, max_bytes, |_| Ok(()))
}

/// The same. `announce` is told each message's length before any room is taken for it, and `None` when
/// the reader asks for the next.
pub fn announced_messages(
    frames: impl Stream<Item = Result<Bytes, Status>> + Unpin,
    max_bytes: usize,
    announce: impl FnMut(Option<usize>) -> Result<(), Status>,
) -> impl Stream<Item = Result<Bytes, Status>> {
    let start = (frames, Bytes::new(), announce);
    stream::try_unfold(start, move |(mut frames, mut frame, mut announce)| async move {
        announce(None)?;
        let mut message = BytesMut::new();
        let mut is_announced = false;
        loop {
            let length = match message[..] {
                [_, a, b, c, d, ..] => u32::from_be_bytes([a, b, c, d]) as usize,
                _ => 0,
            };
            if length > max_bytes {
                let why = format!("a message has {length} bytes, and may have {max_bytes}");
                return Err(Status::out_of_range(why));
            }
            if message.len() == PREFIX_BYTES && !std::mem::replace(&mut is_announced, true) {
                announce(Some(length))?;
            }
            let missing = PREFIX_BYTES + length - message.len();
            if missing == 0 {
                return Ok(Some((message.freeze(), (frames, frame, announce))));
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

/// For a stream of messages that hold no list. Each is charged for from when its length has been read
/// until the next is asked for, so the reader must keep no buffer between two.
pub fn charge_messages(
    frames: impl Stream<Item = Result<Bytes, Status>> + Unpin,
    call: Arc<Charge>,
    max_bytes: usize,
) -> impl Stream<Item = Result<Bytes, Status>> {
    announced_messages(frames, max_bytes, move |length| {
        call.set(reading_bytes(length.unwrap_or(0)));
        Ok(())
    })
}

/// A frame is charged for until it has gone to the socket, and `call` is kept until the last has.
/// Each frame must have a buffer of its own.
pub fn charge_response(
    response: Response<Body>,
    usage: Usage,
    call: impl Send + Sync + 'static,
) -> Response<Body> {
    let call = Arc::new(call);
    let charge = move |bytes| usage.charge_until_sent(bytes, call.clone());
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
