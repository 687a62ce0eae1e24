//! What has happened since the events were last taken.

use tollgate_protocol::{Event, Insider};

use crate::rows::blocks::Blocks;

#[derive(Default)]
pub(crate) struct EventBuffer {
    events: Blocks<Event>,
    insiders: Blocks<Insider>,
    len: u64,
}

impl EventBuffer {
    pub fn len(&self) -> u64 {
        self.len
    }

    #[inline]
    pub fn push(&mut self, event: Event) {
        self.events.push(event);
        self.len += 1;
    }

    pub fn push_insider(&mut self, insider: Insider) {
        self.insiders.push(insider);
        self.len += 1;
    }

    pub fn unpack(self) -> (Vec<Event>, Vec<Insider>) {
        (self.events.into_vec(), self.insiders.into_vec())
    }
}
