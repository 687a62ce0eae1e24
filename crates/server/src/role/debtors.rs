//! Keeps the users' defaults in a file, so that a restart gives nobody its starting trust again.
//!
//! To lose the file loses only that, so no failure here stops a sale.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use tokio::time::Instant;
use tollgate_durable::Readers;

use crate::exposure::{Debt, Exposures};
use crate::server::Server;

const BETWEEN_SAVES: Duration = Duration::from_secs(1);

/// The file.
#[derive(Clone)]
pub struct Debtors(pub PathBuf);

impl Debtors {
    /// Tells a `server` that has yet to take an order what the file says.
    pub async fn recall(&self, server: &Server) {
        let (path, server) = (self.0.clone(), server.clone());
        self.off_thread(move || read(&path, server.exposures())).await;
    }

    /// Saves the debts whenever they have changed. It never returns.
    pub async fn keep(&self, server: &Server) {
        loop {
            tokio::time::sleep(BETWEEN_SAVES).await;
            self.save(server).await;
        }
    }

    pub async fn save(&self, server: &Server) {
        let Some(debts) = server.exposures().lock().take_changed_debts(Instant::now()) else {
            return;
        };
        let path = self.0.clone();
        self.off_thread(move || write(&path, &debts)).await;
    }

    async fn off_thread(&self, work: impl FnOnce() -> io::Result<()> + Send + 'static) {
        if let Err(error) =
            tokio::task::spawn_blocking(work).await.map_err(io::Error::other).flatten()
        {
            tracing::warn!(%error, "cannot use {}, so a restart forgets who has not paid", self.0.display());
        }
    }
}

fn read(path: &Path, exposures: &parking_lot::Mutex<Exposures>) -> io::Result<()> {
    let debts: Vec<Debt> = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        text => serde_json::from_slice(&text?)?,
    };
    let ago = fs::metadata(path)?.modified()?.elapsed().unwrap_or_default();
    debts.into_iter().for_each(|debt| exposures.lock().inherit(debt, ago, Instant::now()));
    Ok(())
}

fn write(path: &Path, debts: &[Debt]) -> io::Result<()> {
    tollgate_durable::replace(path, Readers::Owner, &serde_json::to_vec(debts)?)
}

#[test]
fn a_user_who_has_defaulted_on_its_trust_gets_none_from_a_restart() {
    use tollgate_protocol::{Credits, PartyKey};

    use crate::exposure::Risk;

    let (now, dir) = (Instant::now(), tempfile::tempdir().unwrap());
    let risk = |byte| Risk { user: PartyKey([byte; 32]), price: Credits(1), tokens: 100 };
    let mut before = Exposures::new(100, 1000);
    before.handle_reading(risk(1).user, Default::default(), Credits(10), now);
    before.reserve(risk(1), now).unwrap();
    before.handle_default(risk(1).user, 100);
    before.release(risk(1), Credits::ZERO, 100, now);
    let path = dir.path().join("debtors.json");
    write(&path, &before.take_changed_debts(now).unwrap()).unwrap();
    assert_eq!(before.take_changed_debts(now), None);

    let after = Exposures::new(100, 1000).into();
    read(&path, &after).unwrap();
    assert_eq!(
        [1, 2].map(|byte| after.lock().check_unpaid(risk(byte), now).is_ok()),
        [false, true]
    );
}
