//! The way to a mirror.
//!
//! A mirror offers the part of a replica's service that only reads the log and the feed. It has no key,
//! so there is no TLS, and whoever calls it must check all that it says.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tonic::transport::{Endpoint, Uri};

use crate::remote::Remote;
use crate::socket::tuned;
use crate::unread::Unread;
use crate::{Dial, Judge, ReplicaId, Unavailable};

/// Where a mirror relays, such as `http://mirror.example:8470`. It is dialled as a cluster of one.
#[derive(Clone, Debug)]
pub struct MirrorUrl(Uri);

impl FromStr for MirrorUrl {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let url = text.parse().ok().filter(|url: &Uri| url.scheme_str() == Some("http"));
        url.map(Self).ok_or("give the address of the mirror's --relay, as http://HOST:PORT")
    }
}

impl fmt::Display for MirrorUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Dial for MirrorUrl {
    fn replicas(&self) -> u64 {
        1
    }

    fn dial(&self, _: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        let url = self.0.clone();
        async move {
            let unread = Unread::default();
            let channel = unread.connect(tuned(Endpoint::from(url.clone()))).await;
            let channel = channel.map_err(|_| Unavailable(format!("cannot reach {url}")))?;
            Ok(Arc::new(Remote::untrusted(channel, unread)) as _)
        }
        .boxed()
    }
}
