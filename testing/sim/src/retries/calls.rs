//! The clients' calls, and what may become of each try.

use tollgate_gateway::books::GatewayId;
use tollgate_gateway::books::keyless::{Fingerprint, Request};

use crate::rng::SharedRng;

/// A call's later tries succeed, so that every call ends.
const FAULTY_TRIES: u32 = 4;

/// What becomes of one try.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Delivered,
    NeverArrives,
    /// The client leaves before the answer is ready.
    HungUp,
    /// The same, and its retry reaches the peer before this gateway has seen the close.
    Overtaken,
    /// The client's close crosses the first byte, which the connection shows.
    Unreceived,
    /// The books fail as the answer is marked as sent.
    DiskFails,
    Refunded,
    /// The request fails, and its client fetches the answer by its id.
    Fetched,
    /// The client closes its stream, and wants no more.
    Closed,
    /// The response goes out, and the client never gets it.
    Lost,
    /// The client gives up and retries. A proxy keeps the connection open until the response has gone out.
    Stranded,
    /// The same, but the proxy closes the connection before the answer is ready.
    StrandedAndClosed,
}

impl Fate {
    /// Whether the client retries while the gateway is still at work on this try.
    pub fn is_given_up_at_once(self) -> bool {
        matches!(self, Self::Overtaken | Self::Stranded | Self::StrandedAndClosed)
    }
}

pub struct Call {
    pub fingerprint: Fingerprint,
    pub is_text_fixed: bool,
    pub counts_retries: bool,
    is_stream: bool,
    /// Whether its responses may be lost after they have gone out. Otherwise it must pay exactly once.
    is_lossy: bool,
    tries: u32,
}

impl Call {
    pub fn draw(rng: &SharedRng) -> Self {
        let [is_shared, is_text_fixed, is_stream, is_lossy] =
            std::array::from_fn(|_| rng.one_in(2));
        let mut fingerprint = rng.bytes();
        if is_shared {
            // Some bodies have two calls, and some dozens.
            let text = rng.within(0..=rng.choose(&[0, 15])) as u8;
            fingerprint = [0; 32];
            fingerprint[..4].copy_from_slice(&[
                is_text_fixed.into(),
                is_stream.into(),
                is_lossy.into(),
                text,
            ]);
        }
        let counts_retries = !rng.one_in(4);
        Self { fingerprint, is_text_fixed, counts_retries, is_stream, is_lossy, tries: 0 }
    }

    pub fn next_try(&mut self, rng: &SharedRng, gateway: GatewayId) -> (Fate, Request) {
        use Fate::*;
        let mut fates = vec![Delivered];
        if self.tries < FAULTY_TRIES {
            fates.extend([NeverArrives, HungUp, Unreceived, DiskFails, Refunded, Overtaken]);
            fates.extend(self.counts_retries.then_some(StrandedAndClosed));
            if self.is_lossy {
                fates.extend([Lost, Lost, Fetched]);
                fates.extend(self.is_stream.then_some(Closed));
                fates.extend(self.counts_retries.then_some(Stranded));
            }
        }
        let request = Request {
            fingerprint: self.fingerprint,
            gateway,
            token: rng.number().cast_signed(),
            retry_count: self.counts_retries.then_some(self.tries),
            is_text_fixed: self.is_text_fixed,
            is_stream: self.is_stream,
        };
        self.tries += 1;
        (rng.choose(&fates), request)
    }
}
