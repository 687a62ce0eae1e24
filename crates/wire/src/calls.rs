//! The server's end of a gRPC call: each message in a buffer of its own.
//!
//! Tonic's servers keep two buffers for a call, each as large as its longest message has been. A party's
//! calls last as long as its connection, so a few thousand idle parties would fill a replica.

use std::future::ready;
use std::task::Poll;

use bytes::{BufMut, Bytes};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use hyper::header::CONTENT_TYPE;
use hyper::{HeaderMap, Response};
use prost::Message;
use tollgate_listener::grpc::{PREFIX_BYTES, whole_messages};
use tonic::Status;
use tonic::body::Body;
use tonic::metadata::GRPC_CONTENT_TYPE;

/// Messages that are ready together share a frame, until that has this much.
const FRAME_BYTES: usize = 32 << 10;

/// The meaning of one of the [`whole_messages`] of a request.
pub fn decode<M: Message + Default>(message: &Bytes) -> Result<M, Status> {
    parse(without_prefix(message)?)
}

/// The protobuf in one of the [`whole_messages`] of a request.
pub fn without_prefix(message: &Bytes) -> Result<Bytes, Status> {
    if message[0] != 0 {
        return Err(Status::unimplemented("compressed messages are not supported"));
    }
    Ok(message.slice(PREFIX_BYTES..))
}

pub fn parse<M: Message + Default>(protobuf: Bytes) -> Result<M, Status> {
    M::decode(protobuf).map_err(|why| Status::invalid_argument(why.to_string()))
}

/// The messages in `body`. One that is longer than `max_bytes` ends them.
pub fn messages<M: Message + Default>(
    body: Body,
    max_bytes: usize,
) -> impl Stream<Item = Result<M, Status>> {
    whole_messages(body.into_data_stream(), max_bytes).map(|message| decode(&message?))
}

/// The one message of a request, once that has ended.
pub async fn only<M>(messages: impl Stream<Item = Result<M, Status>>) -> Result<M, Status> {
    let mut messages = std::pin::pin!(messages.fuse());
    match (messages.try_next().await?, messages.try_next().await?) {
        (Some(message), None) => Ok(message),
        _ => Err(Status::invalid_argument("this call takes one message")),
    }
}

/// A response that sends `messages`, and then ends well.
pub fn respond(messages: impl Stream<Item = impl Message> + Send + 'static) -> Response<Body> {
    respond_encoded(messages.map(|message| message.encode_to_vec()))
}

/// The same for messages that are encoded already.
pub fn respond_encoded(messages: impl Stream<Item = Vec<u8>> + Send + 'static) -> Response<Body> {
    let mut messages = Box::pin(messages.fuse());
    let frames = stream::poll_fn(move |context| {
        let mut batch = vec![];
        let mut bytes = 0;
        while bytes < FRAME_BYTES {
            match messages.poll_next_unpin(context) {
                Poll::Ready(Some(message)) => {
                    bytes += PREFIX_BYTES + message.len();
                    batch.push(message);
                }
                nothing if batch.is_empty() => return nothing.map(|_| None),
                _ => break,
            }
        }
        Poll::Ready(Some(encode(&batch, bytes).map(Frame::data)))
    });
    let mut trailers = HeaderMap::new();
    let end = Status::ok("").add_header(&mut trailers).map(|()| Frame::trailers(trailers));
    let body = StreamBody::new(frames.chain(stream::once(ready(end))));
    let mut response = Response::new(Body::new(body));
    response.headers_mut().insert(CONTENT_TYPE, GRPC_CONTENT_TYPE);
    response
}

/// With their prefixes, the messages of `batch` take `bytes`.
fn encode(batch: &[Vec<u8>], bytes: usize) -> Result<Bytes, Status> {
    let mut frame = Vec::with_capacity(bytes);
    for message in batch {
        frame.put_u8(0);
        frame.put_u32(u32::try_from(message.len()).map_err(|why| Status::from_error(why.into()))?);
        frame.extend_from_slice(message);
    }
    Ok(frame.into())
}
