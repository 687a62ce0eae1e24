//! The conversions without a socket, for the targets in `testing/fuzz`.

use prost::Message as _;
use tollgate_protocol::{Delivery, Query, Reply, Topics};

use crate::convert::Convert;
use crate::{Ack, EventBatch, Heartbeat, LogPart, LogRequest, Submission};

mod proto {
    pub use crate::proto::{Bulletin as EventBatch, Pulse as Heartbeat, *};
}

macro_rules! kinds {
    ($($tag:literal $kind:ident),*) => {
        /// Anything that travels as protobuf. Its bytes are one for its kind, and then the message.
        #[derive(Debug, PartialEq)]
        #[expect(missing_docs, reason = "each is named for its type")]
        pub enum Message { $($kind($kind)),* }

        impl Message {
            /// The message, if its receiver would take it.
            pub fn decode(bytes: &[u8]) -> Option<Self> {
                match bytes {
                    $([$tag, rest @ ..] => {
                        $kind::from_proto(proto::$kind::decode(rest).ok()?).ok().map(Self::$kind)
                    })*
                    _ => None,
                }
            }

            /// Its bytes.
            pub fn encode(&self) -> Vec<u8> {
                match self {
                    $(Self::$kind(value) => {
                        let message: proto::$kind = value.to_proto();
                        [vec![$tag], message.encode_to_vec()].concat()
                    })*
                }
            }
        }
    };
}

kinds!(0 Submission, 1 Query, 2 Topics, 3 Heartbeat, 4 Ack, 5 Reply, 6 EventBatch, 7 Delivery, 8 LogRequest, 9 LogPart);
