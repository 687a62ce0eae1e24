//! How messages reach the shards, among which the answers are shared out by number.

use std::iter;
use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tollgate_client::{Feed, News};
use tollgate_player::{GameTracker, PartyNo};
use tollgate_protocol::{
    AnswerNo, Event, LateServer, LogTime, Outcome, PendingMove, Status, Transaction,
};

use crate::solver::Solved;

/// Shards that are this far behind hold up the feed, which in the end tells them of a gap.
const MOST_UNREAD_NEWS: usize = 256;

pub(crate) enum Message {
    /// From the player runtime's owner.
    Call(Box<dyn FnOnce(&mut GameTracker) + Send>),
    News(News, OwnedSemaphorePermit),
    Move(Solved),
    /// Transcripts that were asked for have come.
    Fetched,
    OtherModel(AnswerNo),
    Outcomes(PartyNo, Vec<(Transaction, Outcome)>),
    /// A page of the moves that a party owes.
    OwedMoves(PartyNo, Vec<PendingMove>),
    /// A page of the list of all a party's games.
    Games(PartyNo, Vec<PendingMove>),
    EndOfGames(PartyNo),
    /// Where a party's games on these answers stand.
    Reread(PartyNo, Vec<AnswerNo>, Vec<PendingMove>),
    Status(AnswerNo, Status),
    LateServers {
        gaps: u64,
        listed: Vec<LateServer>,
        is_last: bool,
    },
}

/// It needs no bound: all but calls and news are replies to what its shard has asked for.
pub(crate) type Inbox = mpsc::UnboundedSender<Message>;

/// Every shard's inbox.
pub(crate) struct Inboxes(Vec<Inbox>);

impl Inboxes {
    /// Also gives the receiving end of each.
    pub fn new(shards: usize) -> (Self, Vec<mpsc::UnboundedReceiver<Message>>) {
        let (inboxes, receivers) = (0..shards).map(|_| mpsc::unbounded_channel()).unzip();
        (Self(inboxes), receivers)
    }

    pub fn of_shard(&self, number: usize) -> &Inbox {
        &self.0[number]
    }

    pub fn send(&self, answer: AnswerNo, message: Message) {
        _ = self.0[self.shard_of(answer)].send(message);
    }

    pub fn call_all(&self, call: impl FnOnce(&mut GameTracker) + Clone + Send + 'static) {
        self.0.iter().for_each(|inbox| _ = inbox.send(Message::Call(Box::new(call.clone()))));
    }

    /// What each shard's game tracker replies.
    pub async fn ask_all<T: Send + 'static>(
        &self,
        question: impl FnOnce(&GameTracker) -> T + Clone + Send + 'static,
    ) -> Vec<T> {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        self.call_all(move |tracker| _ = sender.send(question(tracker)));
        let mut replies = Vec::new();
        while let Some(reply) = receiver.recv().await {
            replies.push(reply);
        }
        replies
    }

    /// Gives each shard its part of a page of `moves`, even if that is empty.
    pub fn send_moves(
        &self,
        moves: Vec<PendingMove>,
        message: impl Fn(Vec<PendingMove>) -> Message,
    ) {
        for (inbox, moves) in iter::zip(&self.0, self.sort(moves, |it| it.answer)) {
            _ = inbox.send(message(moves));
        }
    }

    /// Gives each shard its part of a page of the late servers' answers.
    pub fn send_late_servers(&self, gaps: u64, listed: Vec<LateServer>, is_last: bool) {
        for (inbox, listed) in iter::zip(&self.0, self.sort(listed, |late| late.answer)) {
            _ = inbox.send(Message::LateServers { gaps, listed, is_last });
        }
    }

    /// Gives each shard its part of the feed, for ever.
    pub async fn forward_feed(self: Arc<Self>, mut feed: Feed) {
        let (unread, mut told) = (Arc::new(Semaphore::new(MOST_UNREAD_NEWS)), LogTime(0));
        loop {
            let parts: Vec<_> = match feed.next().await {
                gap @ News::Gap { .. } => vec![Some(gap); self.0.len()],
                News::Events { now, events } => {
                    let is_later = std::mem::replace(&mut told, now) != now;
                    let is_news = |events: &Vec<_>| is_later || !events.is_empty();
                    let part = |events| is_news(&events).then_some(News::Events { now, events });
                    self.sort(events, Event::answer).into_iter().map(part).collect()
                }
            };
            // After a gap the first shard asks for everyone's pending moves. They must not overtake
            // the gap.
            for (inbox, news) in iter::zip(&self.0, parts).rev() {
                if let Some(news) = news
                    && let Ok(permit) = unread.clone().acquire_owned().await
                {
                    _ = inbox.send(Message::News(news, permit));
                }
            }
        }
    }

    fn sort<T>(&self, items: Vec<T>, answer: impl Fn(&T) -> AnswerNo) -> Vec<Vec<T>> {
        let mut parts: Vec<_> = self.0.iter().map(|_| Vec::new()).collect();
        items.into_iter().for_each(|item| parts[self.shard_of(answer(&item))].push(item));
        parts
    }

    fn shard_of(&self, answer: AnswerNo) -> usize {
        (answer.0 % self.0.len() as u64) as usize
    }
}
