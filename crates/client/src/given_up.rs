//! The epochs that a client has seen the operator give up.
//!
//! Three replicas that a salvage has given up may run on as a judge of their own, and all that they confirm is
//! lost. A party starts again at just that moment, so what it knows of this must outlive its process.

use std::collections::BTreeSet;
use std::sync::{Arc, Once};

use tollgate_wire::Dial;

pub(crate) struct GivenUp {
    epochs: BTreeSet<u64>,
    save: Box<dyn Fn(u64, bool) + Send>,
    warned: Once,
}

impl Default for GivenUp {
    fn default() -> Self {
        Self { epochs: BTreeSet::new(), save: Box::new(|_, _| {}), warned: Once::new() }
    }
}

impl GivenUp {
    pub(crate) fn kept_by(network: Arc<dyn Dial>) -> Self {
        Self {
            epochs: network.given_up_epochs(),
            save: Box::new(move |epoch, is_given_up| network.set_given_up(epoch, is_given_up)),
            ..Self::default()
        }
    }

    pub(crate) fn contains(&self, epoch: u64) -> bool {
        self.epochs.contains(&epoch)
    }

    pub(crate) fn insert(&mut self, epoch: u64) {
        self.epochs.insert(epoch);
        (self.save)(epoch, true);
    }

    /// The operator has gone back to `epoch`, and may use the later numbers again.
    pub(crate) fn forget_from(&mut self, epoch: u64) {
        self.epochs.split_off(&epoch).into_iter().for_each(|it| (self.save)(it, false));
    }

    pub(crate) fn warn_of(&self, epoch: u64) {
        self.warned.call_once(|| {
            tracing::warn!(
                "a replica serves in epoch {epoch}, which the operator has given up; it is not used \
                 unless all five do"
            );
        });
    }
}
