//! Noticing that a server has named its standby.
//!
//! The judge lists a server's games for a standby only while that is named, and the feed says nothing of a
//! naming. So a standby that was not named when it last asked may owe moves that it has never heard of.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tollgate_player::GameTracker;
use tollgate_protocol::PartyKey;

use crate::shared::Shared;

/// Has the game tracker ask for its games again after each naming by `server`. It never returns.
pub(crate) async fn follow(shared: Arc<Shared>, server: PartyKey) {
    let window = Duration::from_millis(shared.client.genesis().settings.response_window_ms);
    let mut seen_version = 0;
    loop {
        if let Some(account) = shared.client.account(server).await
            && account.standby.is_some_and(|key| shared.keys.contains(&key))
            && mem::replace(&mut seen_version, account.standby_version) != account.standby_version
        {
            shared.inboxes.call_all(GameTracker::handle_naming);
        }
        tokio::time::sleep(window / 4).await;
    }
}
