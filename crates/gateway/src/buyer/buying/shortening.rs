//! Where an answer's text ends, and when to permit its server to end the run there.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tollgate_protocol::{Task, Token};

use super::Now;
use crate::buyer::{StopScanner, StopStrings, Surplus};

/// How many unwanted tokens a server may send before it has run on.
const EXCUSED_TOKENS: usize = 64;
/// A server cannot foresee a permit. It has this long to hear of one, and the tokens that come meanwhile are excused.
pub const NOTICE: Duration = Duration::from_secs(2);

/// What can end a request's text before its length limit.
#[derive(Default)]
pub struct TextEnd {
    pub stop_strings: Option<Arc<dyn StopStrings>>,
    pub surplus: Option<Arc<dyn Surplus>>,
    /// Whether any try of the request can be abandoned by its reader.
    pub may_hang_up: bool,
}

impl TextEnd {
    /// How much of a claimed `output` the user wants. None if the claim was cut short for another request with the
    /// same nonce: one that was abandoned, or had other stop strings.
    pub(super) fn wanted_len(
        &self,
        task: &Task,
        output: &[Token],
        has_hung_up: bool,
    ) -> Option<usize> {
        let stops = self.stop_strings.as_ref();
        let has_surplus =
            || self.surplus.as_ref().is_some_and(|it| output.iter().copied().any(it.scanner()));
        match FirstFind::new(stops.map(|it| it.scanner())).length_in(output) {
            // No run of this request goes past a token that is a stop string by itself.
            Some(end) if end < output.len() && stops?.is_ruled_token(output[end - 1]) => None,
            Some(end) => Some(end),
            None if is_whole(task, output) || has_hung_up || has_surplus() => Some(output.len()),
            // A hang-up could have come at such a token by chance.
            None => (!self.may_hang_up && stops?.ended_earlier_run(output)).then_some(output.len()),
        }
    }
}

fn is_whole(task: &Task, output: &[Token]) -> bool {
    output.len() >= task.max_tokens as usize
        || output.last().is_some_and(|it| task.stop.contains(it))
}

/// Finds where a scanner first fires, in an output that only grows.
struct FirstFind {
    scanner: Option<StopScanner>,
    scanned: usize,
    length: Option<usize>,
}

impl FirstFind {
    fn new(scanner: Option<StopScanner>) -> Self {
        Self { scanner, scanned: 0, length: None }
    }

    fn length_in(&mut self, output: &[Token]) -> Option<usize> {
        if let (Some(scanner), None) = (&mut self.scanner, self.length) {
            let from = std::mem::replace(&mut self.scanned, output.len());
            self.length = output[from..].iter().position(|&it| scanner(it)).map(|at| from + at + 1);
        }
        self.length
    }
}

/// Follows one server's output, and says when to send it a permit to end.
pub struct Shortening {
    task: Task,
    stop: FirstFind,
    surplus: FirstFind,
    /// The lowest length that the server has been asked to end at.
    asked: u32,
    /// When the output was first long enough for a permit to end it.
    unwanted_since: Option<Instant>,
    /// The length beyond which tokens are held against the server.
    wanted_len: usize,
}

impl Shortening {
    pub fn new(text_end: &TextEnd, task: Task) -> Self {
        Self {
            stop: FirstFind::new(text_end.stop_strings.as_ref().map(|it| it.scanner())),
            surplus: FirstFind::new(text_end.surplus.as_ref().map(|it| it.scanner())),
            asked: task.max_tokens,
            unwanted_since: None,
            wanted_len: 0,
            task,
        }
    }

    /// How many tokens of `output`, which only grows, reach to its first stop string.
    pub fn stop_in(&mut self, output: &[Token]) -> Option<usize> {
        self.stop.length_in(output)
    }

    /// Whether a run with this length `limit` has nothing to add to `output`.
    pub fn has_ended(&mut self, output: &[Token], limit: u32) -> bool {
        is_whole(&self.task, output)
            || output.len() >= limit as usize
            || self.stop_in(output).is_some()
    }

    /// The least length of a new permit, if the `output` so far calls for one. The user has had `streamed` tokens,
    /// which may be more if an earlier server or another try sent them. Its credits may have `funded` no more than so many.
    pub fn poll_permit(
        &mut self,
        output: &[Token],
        streamed: usize,
        funded: Option<u32>,
        now: Now,
    ) -> Option<u32> {
        let stop = self.stop_in(output);
        let hang_up = now.has_hung_up.then_some(streamed.max(1));
        let hang_up = hang_up.or(self.surplus.length_in(output).map(|first| first.max(streamed)));
        let last_credit = funded.map(|funded| funded as usize);
        // An order's rule has only the first few stop strings, and the judge refuses a claim that runs past one of
        // those. The server cannot foresee any other.
        let missed_stop = stop.filter(|&stop| output.len() > stop);
        let least = [missed_stop, hang_up, last_credit].into_iter().flatten().min();
        let is_unwanted = least.is_some_and(|it| output.len() >= it);
        let now = now.moment.real;
        if !is_unwanted || now < *self.unwanted_since.get_or_insert(now) + NOTICE {
            self.wanted_len = output.len();
        }

        let least = least? as u32;
        if least >= self.asked || is_whole(&self.task, output) {
            return None;
        }
        self.asked = least;
        Some(least)
    }

    /// The permits so far may have overtaken the order, or have named another than the sale began with.
    pub fn ask_again(&mut self) {
        self.asked = u32::MAX;
    }

    /// Whether the server has sent far more than it knew to be wanted.
    pub fn has_run_on(&self, output: &[Token]) -> bool {
        output.len() > self.wanted_len + EXCUSED_TOKENS
    }
}
