//! What has happened since the events were last taken.

use bytes::Bytes;
use tollgate_protocol::Event;

use crate::answer::Answer;
use crate::blocks::Blocks;

#[derive(Default)]
pub(crate) struct News(Blocks<Item>);

enum Item {
    Event(Event),
    /// An answer with its row of tokens. Unpacked for the feed they can be half a megabyte, which
    /// is no part of checking a piece.
    Claim(Box<(Answer, Bytes)>),
}

impl News {
    pub fn len(&self) -> u64 {
        self.0.len().into()
    }

    pub fn push(&mut self, event: Event) {
        self.0.push(Item::Event(event));
    }

    pub fn push_claim(&mut self, answer: Answer, tokens: Bytes) {
        self.0.push(Item::Claim(Box::new((answer, tokens))));
    }

    pub fn into_events(self, claimed: impl Fn(&Answer, &[u8]) -> Event) -> Vec<Event> {
        let mut events = Vec::with_capacity(self.0.len() as usize);
        events.extend(self.0.into_items().map(|item| match item {
            Item::Event(event) => event,
            Item::Claim(claim) => claimed(&claim.0, &claim.1),
        }));
        events
    }
}
