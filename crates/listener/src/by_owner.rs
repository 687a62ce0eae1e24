//! What is kept for each owner, for only as long as something of the owner's refers to it.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::Owner;

type Entries<T> = Mutex<BTreeMap<Owner, Weak<OfOwner<T>>>>;

/// One `T` for each owner that is present.
pub struct ByOwner<T>(Arc<Entries<T>>);

/// One owner's `T`.
pub struct OfOwner<T> {
    /// Whose it is.
    pub owner: Owner,
    value: T,
    entries: Weak<Entries<T>>,
}

impl<T> Default for ByOwner<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T> ByOwner<T> {
    /// The owner's, which is made if nobody holds one.
    pub fn get(&self, owner: Owner, make: impl FnOnce() -> T) -> Arc<OfOwner<T>> {
        let mut entries = self.0.lock();
        entries.get(&owner).and_then(Weak::upgrade).unwrap_or_else(|| {
            let entry =
                Arc::new(OfOwner { owner, value: make(), entries: Arc::downgrade(&self.0) });
            entries.insert(owner, Arc::downgrade(&entry));
            entry
        })
    }

    /// Whether no owner is present.
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }
}

impl<T> Deref for OfOwner<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> Drop for OfOwner<T> {
    fn drop(&mut self) {
        let Some(entries) = self.entries.upgrade() else { return };
        let mut entries = entries.lock();
        // Another thread may have given the owner a new one already.
        if entries.get(&self.owner).is_some_and(|entry| entry.strong_count() == 0) {
            entries.remove(&self.owner);
        }
    }
}
