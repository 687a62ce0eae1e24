//! What has happened since the events were last taken.

use bytes::Bytes;
use tollgate_protocol::{Event, Insider};

use crate::answer::Answer;
use crate::blocks::Blocks;

#[derive(Default)]
pub(crate) struct EventBuffer(Blocks<Item>);

enum Item {
    Event(Event),
    Insider(Insider),
    /// An answer with its row of tokens. Unpacked for the feed they can be half a megabyte, which
    /// is no part of checking a piece.
    Claim(Box<(Answer, Bytes)>),
}

impl EventBuffer {
    pub fn len(&self) -> u64 {
        self.0.len().into()
    }

    pub fn push(&mut self, event: Event) {
        self.0.push(Item::Event(event));
    }

    pub fn push_insider(&mut self, insider: Insider) {
        self.0.push(Item::Insider(insider));
    }

    pub fn push_claim(&mut self, answer: Answer, tokens: Bytes) {
        self.0.push(Item::Claim(Box::new((answer, tokens))));
    }

    pub fn unpack(self, claimed: impl Fn(&Answer, &[u8]) -> Event) -> (Vec<Event>, Vec<Insider>) {
        let mut events = Vec::with_capacity(self.0.len() as usize);
        let mut insiders = Vec::new();
        for item in self.0.into_items() {
            match item {
                Item::Event(event) => events.push(event),
                Item::Insider(insider) => insiders.push(insider),
                Item::Claim(claim) => events.push(claimed(&claim.0, &claim.1)),
            }
        }
        (events, insiders)
    }
}
