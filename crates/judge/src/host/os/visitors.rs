//! Calls at the peers' port from anyone who is not yet known to be a replica.
//!
//! That may be the operator, a replica that has just started, or a thief with a key file. Such calls
//! are charged to their connection and take turns, and nothing that they send is left lying unread.

use std::future::{pending, ready};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use tollgate_listener::grpc::{PREFIX_BYTES, whole_messages};
use tonic::Status;
use tonic::body::Body;

use crate::api::admin_rate_limit::Pace;
use crate::host::Caller;

/// The most in a message from anyone but a replica. Decoded, one can take many times its length.
const MAX_BYTES: usize = 16 << 10;
/// What each call is charged. The port has room for fewer than a hundred.
pub const CALL_BYTES: usize = 128 << 10;
/// The pause between two visitors' turns. A port that is full of calls delays a replica's call back by half a second.
pub const PAUSE: Duration = Duration::from_millis(5);

pub type Identified = Result<Caller, Status>;

/// Finds out in its turn who calls, and gives what may be read of `body`: all of a replica's, and
/// the first message of anyone else's.
pub async fn receive(
    pace: &Pace,
    identify: impl Future<Output = Identified>,
    body: Body,
) -> Result<(Identified, Body), Status> {
    let (mut frames, mut early) = (body.into_data_stream().fuse(), BytesMut::new());
    let caller = tokio::select! {
        biased;
        caller = async { pace.turn(ready(())).await; identify.await } => caller,
        why = read_ahead(&mut frames, &mut early) => return Err(why),
    };
    let frames = stream::iter([Ok(early.freeze())]).chain(frames);
    let body = match caller {
        Ok(Caller::Replica(_)) => axum::body::Body::from_stream(frames),
        _ => whole_messages(frames, MAX_BYTES).boxed().try_next().await?.unwrap_or_default().into(),
    };
    Ok((caller, Body::new(body)))
}

/// Ends only if `frames` fail, or are too many. A replica that is refused so calls again, and is known by then.
async fn read_ahead(
    frames: &mut (impl Stream<Item = Result<Bytes, Status>> + Unpin),
    early: &mut BytesMut,
) -> Status {
    loop {
        match frames.try_next().await {
            Ok(Some(frame)) if early.len() + frame.len() <= PREFIX_BYTES + MAX_BYTES => {
                early.extend_from_slice(&frame);
            }
            Ok(Some(_)) => return Status::out_of_range("only a known replica may send so much"),
            Ok(None) => pending().await,
            Err(why) => return why,
        }
    }
}

/// Wraps `body`, so that `charge` is kept until the last of it has gone to the socket.
pub fn keep_until_sent(body: Body, charge: impl Send + Sync + 'static) -> Body {
    struct Unsent {
        bytes: Bytes,
        _charge: Arc<dyn Send + Sync>,
    }
    impl AsRef<[u8]> for Unsent {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    let charge = Arc::new(charge);
    let keep = move |bytes| Bytes::from_owner(Unsent { bytes, _charge: charge.clone() });
    Body::new(body.map_frame(move |frame| frame.map_data(&keep)))
}

#[tokio::test]
async fn nothing_lies_unread_behind_a_visitors_first_message() {
    let pace = Pace::new(Duration::ZERO);
    let endless = |held: Arc<()>| {
        let frames =
            stream::repeat(held).map(|_| Ok::<_, Status>(Bytes::from_static(&[0, 0, 0, 0, 1, 7])));
        Body::new(axum::body::Body::from_stream(frames))
    };
    let held = Arc::new(());
    let received = receive(&pace, ready(Ok(Caller::Operator)), endless(held.clone())).await;
    assert_eq!(Arc::strong_count(&held), 1);
    assert_eq!(received.unwrap().1.collect().await.unwrap().to_bytes(), [0, 0, 0, 0, 1, 7][..]);

    let refusal = receive(&pace, pending(), endless(held)).await.unwrap_err();
    assert_eq!(refusal.code(), tonic::Code::OutOfRange);
}
