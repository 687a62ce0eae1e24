//! Asking the judge again for all that the feed may have skipped.
//!
//! Opponents choose how long these lists are, so each page is acted on as it comes. The moves that are owed have a
//! list of their own, in the order that their deadlines count on. The list of all games only adds those in which
//! nothing is owed, and shows which have ended.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::watch;
use tokio::task::JoinSet;
use tollgate_player::PartyNo;
use tollgate_protocol::{AnswerNo, Page, PartyKey, Scope};

use crate::inboxes::Message;
use crate::shared::Shared;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum List {
    /// A party's moves on this account.
    OwedMoves(PartyNo, PartyKey),
    Games(PartyNo),
    LateServers,
}

/// Each list is read once at a time. One that is wanted again meanwhile is read once more afterwards, or a feed
/// that lags would pile up readings faster than they end.
#[derive(Default)]
pub(crate) struct Listings {
    /// Wakes each list's reader, with the count of the feed's gaps if it needs that.
    wanted: BTreeMap<List, watch::Sender<u64>>,
    readers: JoinSet<()>,
}

impl Listings {
    pub fn list_games(&mut self, shared: &Arc<Shared>, party: PartyNo) {
        let own = [shared.parties[party.index()].key()];
        for &debtor in shared.stands_by_for.as_deref().unwrap_or(&own) {
            self.want(shared, List::OwedMoves(party, debtor), 0);
        }
        self.want(shared, List::Games(party), 0);
    }

    pub fn list_late_servers(&mut self, shared: &Arc<Shared>, gaps: u64) {
        self.want(shared, List::LateServers, gaps);
    }

    fn want(&mut self, shared: &Arc<Shared>, list: List, gaps: u64) {
        let start_reader = || {
            let (sender, mut wanted) = watch::channel(0);
            let shared = shared.clone();
            self.readers.spawn(async move {
                while wanted.changed().await.is_ok() {
                    let gaps = *wanted.borrow_and_update();
                    read(&shared, list, gaps).await;
                }
            });
            sender
        };
        self.wanted.entry(list).or_insert_with(start_reader).send_replace(gaps);
    }
}

async fn read(shared: &Shared, list: List, gaps: u64) {
    let Shared { client, inboxes, parties, .. } = shared;
    match list {
        List::OwedMoves(party, debtor) => {
            let _permit = shared.urgent_permits.acquire().await;
            let take = |page| inboxes.send_moves(page, |page| Message::OwedMoves(party, page));
            client.owed_moves(parties[party.index()].key(), debtor, take).await;
        }
        List::Games(party) => {
            let _permit = shared.query_permits.acquire().await;
            let all = Scope::From(AnswerNo(0));
            let take = |_: &[_], page| inboxes.send_moves(page, |page| Message::Games(party, page));
            client.list_pending_moves(parties[party.index()].key(), all, take).await;
            inboxes.send_moves(vec![], |_| Message::EndOfGames(party));
        }
        List::LateServers => {
            let mut from = Some(0);
            while let Some(first) = from {
                let Page { items, next } = client.late_servers(AnswerNo(first)).await;
                inboxes.send_late_servers(gaps, items, next.is_none());
                from = next;
            }
        }
    }
}
