//! The response to one purchase, whole or as events, in the shape of the endpoint that was called.
//!
//! A [`reader`] first cuts the output into reasoning, text and calls, which make up [`blocks`]. Each endpoint's module then
//! only spells those blocks its own way.

mod anthropic;
mod blocks;
mod calls;
mod channels;
mod chat;
mod heading;
mod marks;
mod nesting;
mod piece;
mod reader;
mod reasoning;
mod responses;
mod surplus;
mod varied;
mod xml;

use std::time::SystemTime;

use tollgate_protocol::{AnswerId, Lengths};

use self::blocks::{Blocks, Change};
pub use self::heading::{Ending, Event, Heading};
pub use self::marks::{Marks, Span};
use self::piece::End;
use self::reader::ReasoningCounter;
pub use self::reasoning::{Section, reasoning_of};
pub use self::surplus::AfterOneCall;
use super::error::ApiError;
use super::request::{Endpoint, Request};

pub struct Reply {
    pub heading: Heading,
    pub reasoning: ReasoningCounter,
    blocks: Blocks,
    /// How many events have been made.
    events: usize,
}

impl Reply {
    pub fn new(request: &Request, id: AnswerId, lengths: Lengths, first: Section) -> Self {
        let heading = Heading {
            endpoint: request.endpoint,
            id,
            model: request.model.clone(),
            created_s: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
            lengths,
            choice: request.choice,
            include_usage: request.include_usage,
            repeated: request.repeated.clone(),
        };
        let reasoning = ReasoningCounter::of(request, first);
        Self { heading, reasoning, blocks: Blocks::of(request, first), events: 0 }
    }

    /// The body of a response that is not streamed.
    pub fn whole(&mut self, spans: &[Span], mut ending: Ending) -> String {
        self.finish(spans, &mut ending);
        let ending = &ending;
        let Self { heading, blocks, .. } = self;
        let body = match heading.endpoint {
            Endpoint::Chat | Endpoint::Text => chat::whole(heading, &blocks.all, ending),
            Endpoint::Responses => responses::whole(heading, &blocks.all, ending),
            Endpoint::Messages => return anthropic::whole(heading, &blocks.all, ending),
        };
        ending.with_logprobs(&body)
    }

    /// The events for more of the output, which is the last if it comes with its `ending`. There may be none.
    pub fn events(&mut self, spans: &[Span], mut ending: Option<Ending>) -> Vec<Event> {
        let changes = match &mut ending {
            Some(ending) => self.finish(spans, ending),
            None => self.blocks.push(spans, None),
        };
        let ending = ending.as_ref();
        let Self { heading, blocks, events: sent, .. } = self;
        let step = heading::Step { heading, blocks: &blocks.all, changes, sent: *sent, ending };
        let events = match heading.endpoint {
            Endpoint::Chat | Endpoint::Text => chat::events(&step),
            Endpoint::Responses => responses::events(&step),
            Endpoint::Messages => anthropic::events(&step),
        };
        *sent += events.len();
        events
    }

    /// Takes the last spans.
    fn finish(&mut self, spans: &[Span], ending: &mut Ending) -> Vec<Change> {
        let end = match &ending.stop_string {
            _ if !ending.is_complete => End::CutOff,
            Some(string) if !ending.has_own_end => End::AtStop(string),
            _ => End::Own,
        };
        let changes = self.blocks.push(spans, Some(end));
        ending.is_complete |= self.blocks.has_its_one_call();
        changes
    }

    /// The last event of a stream that has failed.
    pub fn failure(&self, error: &ApiError) -> Event {
        let mut body = error.body();
        match self.heading.endpoint {
            Endpoint::Chat | Endpoint::Text => return Event { name: None, data: body.to_string() },
            // The specification has the fields at the top, and OpenAI's SDKs raise only for `error`.
            Endpoint::Responses => {
                for field in ["code", "message", "param"] {
                    body[field] = body["error"][field].clone();
                }
                body["sequence_number"] = self.events.into();
            }
            Endpoint::Messages => {}
        }
        Event::typed(&body)
    }
}

#[cfg(test)]
mod format_tests;
#[cfg(test)]
mod tests;
