//! Holds a storm's servers back, so that the judge must have all its games open at once.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tollgate_client::{Listener, Party};
use tollgate_player_runtime::Courier;
use tollgate_protocol::Transaction;

use super::Stage;
use crate::control::Note;

const POLL: Duration = Duration::from_millis(20);

type Parcel = (Party, Vec<Transaction>, Arc<dyn Listener>);

pub struct HoldBack {
    beyond: Arc<dyn Courier>,
    /// None once it is open.
    held: Mutex<Option<Vec<Parcel>>>,
}

impl HoldBack {
    /// It opens when the judge has as many games in play as `storm` is to have.
    pub fn before(beyond: Arc<dyn Courier>, stage: &Stage, storm: u32) -> Arc<Self> {
        let hold_back = Arc::new(Self { beyond, held: Mutex::new(Some(Vec::new())) });
        let contests = stage.plan.contests().filter(|contest| contest.storm == storm);
        let games: usize = contests.map(|it| it.watchers.len() + it.false_plays.len()).sum();
        let (client, recorder, clock) =
            (stage.client.clone(), stage.recorder.clone(), stage.clock.clone());
        let keeper = hold_back.clone();
        tokio::spawn(async move {
            while client.overview().await.counts.open_games < games as u64 {
                tokio::time::sleep(POLL).await;
            }
            recorder.note(Note::Released(clock.now()));
            let held = keeper.held.lock().take();
            for (party, transactions, listener) in held.into_iter().flatten() {
                keeper.beyond.send(&party, transactions, &listener);
            }
        });
        hold_back
    }
}

impl Courier for HoldBack {
    fn send(&self, party: &Party, transactions: Vec<Transaction>, listener: &Arc<dyn Listener>) {
        match &mut *self.held.lock() {
            Some(held) => held.push((party.clone(), transactions, listener.clone())),
            None => self.beyond.send(party, transactions, listener),
        }
    }
}
