//! Sharing the processors among requests that are being parsed and tokenized, which can take a core for seconds.
//!
//! Users take turns by the time that they have had, and so do the keys of each user. One key can never fill its user's
//! places, nor one user the gateway's, so a single flood keeps nobody waiting.

use std::time::Instant;

use tollgate_cancel::Waiter;
use tollgate_listener::{ByOwner, FairSemaphore, Owner};

use super::error::ApiError;
use crate::api_keys::Tenant;

pub struct Readers {
    per_key: usize,
    keys: ByOwner<FairSemaphore>,
    users: FairSemaphore,
}

impl Readers {
    pub fn new(cores: usize) -> Self {
        let per_key = cores.div_ceil(2);
        let users = FairSemaphore::new(per_key + 1, 0, cores.max(per_key + 2));
        Self { per_key, keys: ByOwner::default(), users }
    }

    /// Runs `work` on a thread that may block, when it is the turn of `tenant`.
    pub async fn run<T: Send + 'static>(
        &self,
        tenant: Tenant,
        work: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let user = Owner::Party(tenant.user);
        let keys = self.keys.get(user, || FairSemaphore::new(self.per_key, 0, self.per_key + 1));
        let places = [keys.take(tenant.key).await, self.users.take(user).await];
        let waiter = Waiter::default();
        let wanted = waiter.wanted();
        // The work outlasts a client that hangs up by a moment, so it keeps its places.
        let read = tokio::task::spawn_blocking(move || {
            let _keys = keys;
            let began = Instant::now();
            let result = wanted.run(work);
            places.into_iter().for_each(|place| place.charge(began.elapsed()));
            result
        });
        read.await.map_err(|_| ApiError::stopping())?
    }
}

#[tokio::test]
async fn a_key_whose_requests_never_end_keeps_no_other_key_or_user_waiting() {
    use futures::FutureExt;
    use tollgate_protocol::PartyKey;
    let tenant = |user, key| Tenant {
        user: PartyKey([user; 32]),
        key: Owner::Party(PartyKey([key; 32])),
        has_neighbours: true,
    };
    for cores in [1, 2, 8] {
        let readers = Readers::new(cores);
        let mut flood = Vec::new();
        for (flooder, other) in [(tenant(1, 1), tenant(1, 2)), (tenant(1, 2), tenant(2, 3))] {
            for _ in 0..20 {
                let (keep_going, wait) = std::sync::mpsc::channel::<()>();
                let mut request = readers.run(flooder, move || Ok(wait.recv())).boxed();
                assert!(futures::poll!(&mut request).is_pending());
                flood.push((keep_going, request));
            }
            let patience = std::time::Duration::from_secs(120);
            let served = tokio::time::timeout(patience, readers.run(other, || Ok(()))).await;
            assert_eq!(served, Ok(Ok(())), "with {cores} cores");
        }
    }
}
