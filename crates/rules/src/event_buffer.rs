//! What has happened since the events were last taken.

use tollgate_protocol::{Event, Insider};

use crate::rows::blocks::Blocks;

#[derive(Default)]
pub(crate) struct EventBuffer(Blocks<Item>);

enum Item {
    Event(Event),
    Insider(Insider),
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

    pub fn unpack(self) -> (Vec<Event>, Vec<Insider>) {
        let mut events = Vec::with_capacity(self.0.len() as usize);
        let mut insiders = Vec::new();
        for item in self.0.into_items() {
            match item {
                Item::Event(event) => events.push(event),
                Item::Insider(insider) => insiders.push(insider),
            }
        }
        (events, insiders)
    }
}
