//! Holds a storm's servers back, so that the judge must have all its games open at once.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tollgate_advocate::Courier;
use tollgate_client::{Listener, Party};
use tollgate_protocol::Act;

use super::Stage;
use crate::control::Note;

const POLL: Duration = Duration::from_millis(20);

type Parcel = (Party, Vec<Act>, Arc<dyn Listener>);

pub struct Dam {
    beyond: Arc<dyn Courier>,
    /// None once it is open.
    held: Mutex<Option<Vec<Parcel>>>,
}

impl Dam {
    /// It opens when the judge has as many games in play as `storm` is to have.
    pub fn before(beyond: Arc<dyn Courier>, stage: &Stage, storm: u32) -> Arc<Self> {
        let dam = Arc::new(Self { beyond, held: Mutex::new(Some(Vec::new())) });
        let contests = stage.plan.contests().filter(|contest| contest.storm == storm);
        let games: usize = contests.map(|it| it.watchers.len() + it.false_plays.len()).sum();
        let (client, scribe, clock) =
            (stage.client.clone(), stage.scribe.clone(), stage.clock.clone());
        let keeper = dam.clone();
        tokio::spawn(async move {
            while client.overview().await.counts.open_games < games as u64 {
                tokio::time::sleep(POLL).await;
            }
            scribe.note(Note::Released(clock.now()));
            let held = keeper.held.lock().take();
            for (party, acts, listener) in held.into_iter().flatten() {
                keeper.beyond.send(&party, acts, &listener);
            }
        });
        dam
    }
}

impl Courier for Dam {
    fn send(&self, party: &Party, acts: Vec<Act>, listener: &Arc<dyn Listener>) {
        match &mut *self.held.lock() {
            Some(held) => held.push((party.clone(), acts, listener.clone())),
            None => self.beyond.send(party, acts, listener),
        }
    }
}
