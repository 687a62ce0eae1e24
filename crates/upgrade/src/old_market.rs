//! Runs a local market of the oldest release once more, so that its own parties end what they began.
//!
//! Only that release can replay its answers. Its servers file their last claims, its watchers check every
//! answer, all games are played out, and all windows close. It runs in a folder of links, on new ports and with a new API key,
//! so nobody buys meanwhile.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::bail;
use tollgate_devnet::{Layout, Node, Role, Supervisor};
use tollgate_wire::Founding;

const UP: &str = "up";
const POLL: Duration = Duration::from_millis(500);
/// A server keeps a claim that it cannot file until its order expires. That may take hours, and nobody has paid for it.
const OUTBOX_TIMEOUT: Duration = Duration::from_secs(30);

/// The running market. It ends with this value, or with this process.
pub struct OldMarket {
    supervisor: Supervisor,
    binary: PathBuf,
    folder: PathBuf,
}

impl OldMarket {
    /// Starts the market in `dir`, and waits until its servers have filed their claims.
    pub fn start(binary: &Path, dir: &Path, work: &Path) -> anyhow::Result<Self> {
        let folder = work.join("playing");
        if folder.try_exists()? {
            fs::remove_dir_all(&folder)?;
        }
        fs::create_dir_all(&folder)?;
        for path in entries(&std::path::absolute(dir)?) {
            let name = path.file_name().unwrap_or_default();
            if name == "data" || path.extension().is_some_and(|it| it == "key") {
                symlink(&path, folder.join(name))?;
            }
        }
        fs::copy(Founding::cluster_path(dir), Founding::cluster_path(&folder))?;
        fs::copy(dir.join("plan.json"), folder.join("plan.json"))?;

        let mut supervisor = Supervisor::new(work.join("logs"))?;
        let argv = [&binary.display().to_string(), UP];
        let up = Node::new(UP, Role::Judge, argv, folder.clone());
        supervisor.start(up.flag("dir", folder.display()).flag("port", 0))?;
        let mut market = Self { supervisor, binary: binary.to_owned(), folder };
        while !Layout::roster_path(&market.folder).try_exists()? {
            market.pause(POLL)?;
        }
        let until = Instant::now() + OUTBOX_TIMEOUT;
        let has_claims = |node: PathBuf| entries(&node.join("outbox")).next().is_some();
        while entries(&dir.join("data")).any(has_claims) && Instant::now() < until {
            market.pause(POLL)?;
        }
        Ok(market)
    }

    /// Takes one backup after another, until one `is_settled`. The old judge tells its counts in no other way.
    pub fn play_until(
        mut self,
        mut is_settled: impl FnMut(&Path) -> anyhow::Result<bool>,
    ) -> anyhow::Result<()> {
        let file = self.folder.join("progress.backup");
        loop {
            let started = Instant::now();
            let mut command = Command::new(&self.binary);
            command.args(["operator", "backup"]).arg(&file).arg("--dir").arg(&self.folder);
            match Supervisor::new(self.folder.join("logs"))?.run("operator", &mut command) {
                Ok(()) if is_settled(&file)? => return Ok(fs::remove_file(file)?),
                Ok(()) => {}
                Err(error) => eprintln!("trying again: {error:#}"),
            }
            self.pause(POLL.max(started.elapsed()))?;
        }
    }

    fn pause(&mut self, time: Duration) -> anyhow::Result<()> {
        sleep(time);
        if let Some((_, status)) = self.supervisor.reap().pop() {
            bail!("the old market ended ({status}): {}", self.supervisor.last_words(UP));
        }
        Ok(())
    }
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}
