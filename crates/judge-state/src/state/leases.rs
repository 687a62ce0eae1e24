//! Keeps the payloads of a checkpoint while a backup copies them, though their retention may end meanwhile.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_segments::Live;

/// A lease that is not renewed for this long ends, so that a stalled backup cannot fill the disk.
const LEASE_TERM: Duration = Duration::from_secs(900);

/// The leases that are in force.
#[derive(Default)]
pub struct Leases(Mutex<Vec<Weak<Mutex<Terms>>>>);

/// No payload that it covers is deleted while it lives.
pub struct Lease(Arc<Mutex<Terms>>);

struct Terms {
    /// The checkpoints that it covers: the index of each, and the answers that are live in it.
    checkpoints: Vec<(u64, Arc<Live>)>,
    /// Until its holder has chosen one checkpoint, it covers each new one.
    has_chosen: bool,
    /// Its holder is done with the answers before this one.
    first_needed: u64,
    renewed_at: Instant,
}

impl Terms {
    fn has_lapsed(&self) -> bool {
        self.renewed_at.elapsed() >= LEASE_TERM
    }
}

impl Leases {
    /// A lease on every checkpoint from now on.
    pub fn grant(&self) -> Lease {
        let renewed_at = Instant::now();
        let terms = Terms { checkpoints: vec![], has_chosen: false, first_needed: 0, renewed_at };
        let terms = Arc::new(Mutex::new(terms));
        self.0.lock().push(Arc::downgrade(&terms));
        Lease(terms)
    }

    pub(super) fn handle_checkpoint(&self, index: u64, live: &Arc<Live>) {
        self.for_each(|terms| {
            if !terms.has_chosen {
                terms.checkpoints.push((index, live.clone()));
            }
        });
    }

    /// `live`, and the answers that are leased.
    pub(super) fn widen(&self, mut live: Arc<Live>) -> Arc<Live> {
        self.for_each(|Terms { checkpoints, first_needed, .. }| {
            let Live { answers, late } = Arc::make_mut(&mut live);
            for (_, leased) in checkpoints {
                answers.start = answers.start.min(leased.answers.start.max(*first_needed));
                late.extend(leased.late.iter().filter(|&answer| answer >= first_needed));
            }
            late.sort();
            late.dedup();
        });
        live
    }

    fn for_each(&self, mut visit: impl FnMut(&mut Terms)) {
        self.0.lock().retain(|terms| {
            let in_force = terms.upgrade().filter(|terms| !terms.lock().has_lapsed());
            in_force.inspect(|terms| visit(&mut terms.lock())).is_some()
        });
    }
}

impl Lease {
    /// Narrows it to the checkpoint at `index`, and returns the answers that are live in that.
    pub fn choose(&self, index: u64) -> Option<Arc<Live>> {
        let mut terms = self.0.lock();
        terms.has_chosen = true;
        terms.checkpoints.retain(|(checkpoint, _)| *checkpoint == index);
        terms.checkpoints.first().map(|(_, live)| live.clone())
    }

    /// Renews it for the answers from `first_needed` on. False if it has already ended.
    pub fn renew(&self, first_needed: u64) -> bool {
        let mut terms = self.0.lock();
        let is_in_force = !terms.has_lapsed();
        if is_in_force {
            terms.first_needed = first_needed;
            terms.renewed_at = Instant::now();
        }
        is_in_force
    }
}

#[tokio::test(start_paused = true)]
async fn a_lease_keeps_what_its_holder_still_needs_until_it_stalls() {
    let leases = Leases::default();
    let then = Arc::new(Live { answers: 10..20, late: vec![3, 7] });
    let now = Arc::new(Live { answers: 30..40, late: vec![7, 25] });
    let lease = leases.grant();
    leases.handle_checkpoint(1, &then);
    leases.handle_checkpoint(2, &now);
    assert_eq!(lease.choose(1), Some(then));
    assert_eq!(*leases.widen(now.clone()), Live { answers: 10..40, late: vec![3, 7, 25] });
    assert!(lease.renew(15));
    assert_eq!(*leases.widen(now.clone()), Live { answers: 15..40, late: vec![7, 25] });
    tokio::time::sleep(LEASE_TERM).await;
    assert!(!lease.renew(16));
    assert_eq!(leases.widen(now.clone()), now);
}
