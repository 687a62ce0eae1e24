//! Real mirrors on real files, against a judge whose replicas sign what a test tells them to.

mod damage;
mod deviations;
mod evidence;
mod following;
mod judge;
mod sealed;
mod stalling;
mod unsigned;

use std::fs;
use std::io::Cursor;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use tempfile::TempDir;
use tokio::task::JoinHandle;
use tollgate_judge_state::LocalHost;
use tollgate_protocol::Genesis;
use tollgate_wire::{Dial, Judge, ReplicaId, Unavailable};

use self::judge::Scripted;
use crate::{Config, Directory, Finding, History, Mirror, Rejection, Status, verify};

/// A running mirror.
struct Running {
    mirror: Arc<Mirror>,
    task: JoinHandle<()>,
    genesis: Genesis,
    threads: Box<dyn Send>,
    data: TempDir,
}

impl Running {
    async fn start(judge: &Scripted) -> Self {
        Self::start_in(tempfile::tempdir().unwrap(), judge, None).await
    }

    async fn start_in(data: TempDir, judge: &Scripted, upstream: Option<Arc<dyn Judge>>) -> Self {
        Self::try_in(data, judge, upstream).await.unwrap()
    }

    async fn try_in(
        data: TempDir,
        judge: &Scripted,
        upstream: Option<Arc<dyn Judge>>,
    ) -> std::io::Result<Self> {
        Self::try_on(Arc::new(Directory(data.path().to_owned())), data, judge, upstream).await
    }

    async fn start_on(
        folder: Arc<dyn crate::Folder>,
        data: TempDir,
        judge: &Scripted,
        upstream: Option<Arc<dyn Judge>>,
    ) -> Self {
        Self::try_on(folder, data, judge, upstream).await.unwrap()
    }

    async fn try_on(
        folder: Arc<dyn crate::Folder>,
        data: TempDir,
        judge: &Scripted,
        upstream: Option<Arc<dyn Judge>>,
    ) -> std::io::Result<Self> {
        let (genesis, (host, threads)) = (judge.genesis.clone(), LocalHost::open(data.path())?);
        let config = Config {
            history: Some(History::open(data.path(), &genesis)?.into()),
            genesis: genesis.clone(),
            judge: Arc::new(judge.network()),
            is_admitted: judge.admits_mirrors,
            upstream: upstream.map(|it| Arc::new(Upstream(it)) as _),
            seed: 0,
            host,
            folder,
        };
        let mirror = Arc::new(Mirror::open(config).await?);
        let running = mirror.clone();
        let task = tokio::spawn(async move { running.run().await.unwrap() });
        Ok(Self { mirror, task, genesis, threads: Box::new(threads), data })
    }

    /// Ends it without warning, and starts another on a copy of its files.
    async fn restart(self, judge: &Scripted) -> Self {
        Self::start_in(self.kill().await, judge, None).await
    }

    /// Gives a copy of its files.
    async fn kill(self) -> TempDir {
        self.task.abort();
        let _ = self.task.await;
        drop((self.mirror, self.threads));
        copy_of(&self.data)
    }

    async fn until(&self, holds: impl Fn(&Status) -> bool) -> Status {
        let mut status = self.mirror.status();
        let waiting = tokio::time::timeout(Duration::from_secs(120), status.wait_for(holds)).await;
        let status = waiting.map(|status| status.unwrap().clone());
        status.unwrap_or_else(|_| panic!("gave up at {:?}", *self.mirror.status().borrow()))
    }

    async fn until_level_with(&self, judge: &Scripted) -> Status {
        self.until(|status| status.verified == judge.last_index()).await
    }

    async fn until_base_is_at(&self, index: u64) {
        let mut base = self.mirror.parts.base_signatures.subscribe();
        base.wait_for(|it| it.first().is_some_and(|it| it.body.head.index == index)).await.unwrap();
    }

    /// The evidence that it has told of last, which must prove what it has said.
    async fn evidence(&self) -> (Finding, Vec<u8>) {
        let deviation = self.until(|status| status.deviation.is_some()).await.deviation.unwrap();
        let file = fs::read(self.data.path().join(deviation.evidence)).unwrap();
        assert_eq!(check(&self.genesis, &file).await.unwrap(), deviation.finding);
        (deviation.finding, file)
    }
}

fn copy_of(data: &TempDir) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    let mut copying = std::process::Command::new("cp");
    copying.arg("-r").arg(data.path().join(".")).arg(copy.path());
    while !copying.status().unwrap().success() {}
    copy
}

async fn check(genesis: &Genesis, file: &[u8]) -> Result<Finding, Rejection> {
    let scratch = tempfile::tempdir().unwrap();
    let (host, _threads) = LocalHost::open(scratch.path()).unwrap();
    verify(genesis, || Ok(Cursor::new(file)), host).await
}

struct Upstream(Arc<dyn Judge>);

impl Dial for Upstream {
    fn replicas(&self) -> u64 {
        1
    }

    fn dial(&self, _: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        ready(Ok(self.0.clone())).boxed()
    }
}
