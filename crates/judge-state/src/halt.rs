//! How a replica stops.

use std::io;

use tokio::sync::watch;

/// Why a replica has stopped.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stopped {
    /// It was asked to.
    #[error("the replica was asked to stop")]
    Asked,
    /// There is no room for what it must write.
    #[error("the disk is full ({0}); make room in the data directory and restart the replica")]
    DiskFull(String),
    /// A write has failed, and the store does not say why.
    #[error(
        "a write has failed ({0}); see that the data directory has room and restart the replica, \
         which then checks whether its disk is whole"
    )]
    WriteFailed(String),
    /// It cannot write, or cannot trust what it reads.
    #[error(
        "the disk has failed ({0}); if a restart does not help, move the data directory aside and \
         keep it, since it may hold the last copy of something, and start again without it"
    )]
    DiskFailed(String),
    /// Three peers agree on a hash that is not its own.
    #[error(
        "this replica's state is not the quorum's, for three peers agree against {0}; keep every \
         replica's disk, since a copy can be outnumbered and right, and see the operator's guide"
    )]
    Deviant(String),
    /// Its disk holds entries that the judge has since undone.
    #[error(
        "this disk holds entries that the judge has undone ({0}), and may be their last copy; move \
         the data directory aside and keep it, and the replica will copy the state from its peers"
    )]
    Undone(String),
    /// It was given files that do not belong together.
    #[error("{0}")]
    Misconfigured(String),
    /// Something that cannot happen has happened.
    #[error("an invariant is broken ({0}); restart the replica, and report this as a bug")]
    Broken(String),
}

impl Stopped {
    /// The reason to give for an error of a disk.
    pub fn disk(error: &io::Error) -> Self {
        // A replica that has stopped fails every later use of its disk, for the first reason.
        if let Some(why) = error.get_ref().and_then(|cause| cause.downcast_ref::<Self>()) {
            return why.clone();
        }
        match error.kind() {
            io::ErrorKind::WriteZero => Self::WriteFailed(error.to_string()),
            io::ErrorKind::StorageFull
            | io::ErrorKind::QuotaExceeded
            | io::ErrorKind::FileTooLarge => Self::DiskFull(error.to_string()),
            _ => Self::DiskFailed(error.to_string()),
        }
    }
}

/// The switch that every part of a replica can throw. The first reason given is the one kept.
#[derive(Clone, Default)]
pub struct Halt(watch::Sender<Option<Stopped>>);

impl Halt {
    /// Stops the replica. The first reason given is the one that is kept.
    pub fn stop(&self, why: Stopped) {
        self.0.send_if_modified(|reason| {
            let first = reason.is_none();
            // Said here as well as by whoever waits, in case something panics first.
            if first && why != Stopped::Asked {
                tracing::error!("stopping: {why}");
            }
            reason.get_or_insert(why);
            first
        });
    }

    /// Passes on the result of using a disk, and stops the replica if it is an error.
    pub fn disk<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|error| self.stop(Stopped::disk(error)))
    }

    /// An error once the replica has stopped. Nothing that the rules say may leave without this
    /// check, since they may have been told that an unreadable row does not exist.
    pub fn check(&self) -> io::Result<()> {
        self.0.borrow().clone().map_or(Ok(()), |why| Err(io::Error::other(why)))
    }

    /// Waits until the replica has stopped, and returns why.
    pub async fn stopped(&self) -> Stopped {
        let mut reason = self.0.subscribe();
        let reason = reason.wait_for(Option::is_some).await;
        reason.ok().and_then(|reason| reason.clone()).unwrap_or(Stopped::Asked)
    }

    /// Runs `task` until it ends or the replica stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let halt = self.clone();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = halt.stopped() => {}
                () = task => {}
            }
        });
    }
}

#[test]
fn a_full_disk_is_not_called_a_failed_one_by_whatever_runs_into_it_next() {
    let halt = Halt::default();
    let _ = halt.disk::<()>(Err(io::ErrorKind::StorageFull.into()));
    assert!(matches!(Stopped::disk(&halt.check().unwrap_err()), Stopped::DiskFull(_)));
}
