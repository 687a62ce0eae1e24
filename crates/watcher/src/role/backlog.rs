//! How many pending answers would become final unchallenged if they stopped waiting for the other seats.
//!
//! An operator goes by this figure to deny a dead seat. So it counts the answers that have yet to be checked, those
//! that were given up, and the lies whose challenges the judge has not taken, such as for lack of stake.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use tollgate_player_runtime::{Challenger, PlayerRuntime};
use tollgate_protocol::AnswerNo;
use tollgate_service::Probes;

use super::bookmark::Bookmark;
use crate::Progress;

/// A lie may be counted for so long after its game has begun.
const PERIOD: Duration = Duration::from_millis(500);

/// Publishes the figure. The future keeps it up to date, and never ends.
pub fn publish(
    probes: &Probes,
    progress: watch::Receiver<Progress>,
    bookmark: Arc<Bookmark>,
    player_runtime: PlayerRuntime<Challenger>,
) -> impl Future<Output = ()> + use<> {
    let (sender, challenged) = watch::channel(BTreeSet::<AnswerNo>::new());
    let help = "Pending answers that it has neither found right nor challenged";
    probes.gauge("watcher_backlog", help, move || {
        // In this order, since a lie goes from the checks to the bookmark.
        let Progress { backlog, given_up, first_open, .. } = *progress.borrow();
        let lies = bookmark.count_held(first_open, &challenged.borrow());
        (backlog + given_up + lies as u64) as f64
    });
    async move {
        loop {
            sender.send_replace(player_runtime.open_challenges().await.collect());
            sleep(PERIOD).await;
        }
    }
}
