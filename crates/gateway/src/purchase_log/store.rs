//! The files of one gateway's log, which are opened again whenever they must be. All of this blocks.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use rusqlite::Connection;
use tollgate_protocol::ClusterId;

use super::file::{Location, OpenFile, Replaced};
use super::spare::Spare;
use super::{damage, import};

/// The least time between two attempts to open a faulty file, each of which may read all of it.
const REOPEN_PAUSE: Duration = Duration::from_secs(1);

/// The directories of a gateway's log of purchases.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Folders {
    /// Where the log is. Gateways of one host may share it.
    pub data: PathBuf,
    /// Where to keep a second copy, if `data` may be cleaned.
    pub spare: Option<PathBuf>,
    /// Where it may have been before `data` was named. A new log begins as a copy of the first that is there.
    pub former: Vec<PathBuf>,
    /// Where earlier releases kept a log for each address.
    pub earlier: Option<PathBuf>,
}

pub struct Store {
    log: Slot<Log>,
    spare: Option<Location>,
    former: Vec<Location>,
    earlier: Option<PathBuf>,
}

/// An open file, and the spare that has it attached.
struct Log {
    file: OpenFile,
    spare: Option<Slot<Spare>>,
    is_spare_failing: bool,
    /// A write that is not flushed reaches the spare with the next that would be.
    is_spare_behind: bool,
}

struct Slot<F> {
    location: Location,
    file: Option<F>,
    /// When and why the last attempt to open it failed.
    failure: Option<(Instant, String)>,
}

impl Store {
    pub fn new(Folders { data, spare, former, earlier }: Folders, cluster: ClusterId) -> Self {
        let spare = spare.map(|folder| Location { folder, cluster });
        let log = Slot::new(Location { folder: data, cluster });
        let former = former.into_iter().map(|folder| Location { folder, cluster }).collect();
        Self { log, spare, former, earlier }
    }

    pub fn path(&self) -> PathBuf {
        self.log.location.path()
    }

    pub fn read<T>(
        &mut self,
        work: impl FnOnce(&Connection) -> rusqlite::Result<T>,
    ) -> anyhow::Result<T> {
        let mut work = Some(work);
        self.with_log(|Log { file, .. }| {
            file.ensure_current()?;
            Ok(work.take().expect("only the line above has this called again")(&file.db)?)
        })
    }

    /// Commits `work`, which must be safe to repeat. Also says whether that changed anything, and so tried the disk.
    pub fn commit<T>(
        &mut self,
        must_flush: bool,
        work: impl Fn(&Connection) -> rusqlite::Result<T>,
    ) -> anyhow::Result<(T, bool)> {
        self.with_log(|log| {
            log.file.db.pragma_update(
                None,
                "synchronous",
                if must_flush { "FULL" } else { "NORMAL" },
            )?;
            let (result, has_written) = log.file.commit(|db| Ok(work(db)?))?;
            log.is_spare_behind |= has_written;
            if log.is_spare_behind && must_flush {
                log.update_spare()?;
            }
            Ok((result, has_written))
        })
    }

    pub fn close(self) {
        if let Some(mut log) = self.log.file {
            _ = log.is_spare_behind.then(|| log.update_spare());
            log.spare.and_then(|spare| spare.file).into_iter().for_each(Spare::close);
            log.file.close();
        }
    }

    fn with_log<T>(
        &mut self,
        work: impl FnMut(&mut Log) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let open = |location: &Location| {
            let file = location.open(|| source(self.spare.iter().chain(&self.former)))?;
            let mut log = Log {
                file,
                spare: self.spare.clone().map(Slot::new),
                is_spare_failing: false,
                is_spare_behind: true,
            };
            log.update_spare()?;
            if let Some(folder) = &self.earlier {
                import::take_over(&mut log.file, folder, &location.suffix())?;
            }
            Ok(log)
        };
        self.log.with(open, work)
    }
}

/// The file to make a missing log from: that at the first of these `locations` which has one.
fn source<'a>(
    mut locations: impl Iterator<Item = &'a Location>,
) -> anyhow::Result<Option<OpenFile>> {
    let Some(location) = locations.find(|it| it.path().exists()) else { return Ok(None) };
    let path = location.path();
    tracing::warn!(source = %path.display(), "there is no log of purchases, so it is made from its spare, or from the one in its former place");
    let opened = location.open(|| Ok(None));
    opened
        .map(Some)
        .with_context(|| format!("it has gone, and is to be made from {}", path.display()))
}

impl Log {
    /// Whichever of the two has got further prevails. A spare that cannot be written stops no sale, since a
    /// container's home is often so.
    fn update_spare(&mut self) -> anyhow::Result<()> {
        let Some(spare) = &mut self.spare else { return Ok(()) };
        let location = self.file.location.clone();
        let updated = spare.with(|at| Spare::open(at, &location), |it| it.catch_up(&mut self.file));
        match (&updated, &spare.file) {
            (Ok(false), Some(later)) => self.file.give_way_to(later.db())?,
            (Err(error), _) if !self.is_spare_failing => tracing::warn!(
                spare = %spare.location.path().display(),
                "the log of purchases has no spare, so its cache must not be cleaned: {error:#}"
            ),
            _ => {}
        }
        self.is_spare_failing = updated.is_err();
        self.is_spare_behind = false;
        self.file.ensure_current()
    }
}

impl<F> Slot<F> {
    fn new(location: Location) -> Self {
        Self { location, file: None, failure: None }
    }

    /// Runs `work` on the file, and again on any that has replaced it.
    fn with<T>(
        &mut self,
        mut open: impl FnMut(&Location) -> anyhow::Result<F>,
        mut work: impl FnMut(&mut F) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        loop {
            let file = match (&mut self.file, &self.failure) {
                (Some(file), _) => file,
                (None, Some((at, why))) if at.elapsed() < REOPEN_PAUSE => {
                    return Err(anyhow!(why.clone()));
                }
                (None, _) => match open(&self.location) {
                    Ok(file) => self.file.insert(file),
                    Err(error) if error.is::<Replaced>() => continue,
                    Err(error) => {
                        self.failure = Some((Instant::now(), format!("{error:#}")));
                        return Err(error);
                    }
                },
            };
            let error = match work(file) {
                Ok(result) => return Ok(result),
                Err(error) => error,
            };
            self.file.take_if(|_| error.is::<Replaced>() || damage::must_reopen(&error));
            if !error.is::<Replaced>() {
                return Err(error);
            }
        }
    }
}
