//! A caller that sends a request and never says that it has ended.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use http_body_util::StreamBody;
use hyper::Request;
use hyper::body::Frame;
use tokio::task::JoinHandle;
use tonic::body::Body;
use tonic::transport::Channel;
use tower::ServiceExt;

/// The task ends when the call is refused or hung up on.
pub fn unfinished_call(channel: Channel, path: &str, message: &[u8]) -> JoinHandle<()> {
    let bytes = [&[0], &(message.len() as u32).to_be_bytes()[..], message].concat();
    let frame = Ok::<_, Infallible>(Frame::data(Bytes::from(bytes)));
    let body = StreamBody::new(stream::iter([frame]).chain(stream::pending()));
    let request = Request::post(path).body(Body::new(body)).unwrap();
    tokio::spawn(async move { _ = channel.oneshot(request).await })
}

pub async fn until(holds: impl Fn() -> bool) {
    let waiting = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), waiting).await.expect("it never came about");
}
