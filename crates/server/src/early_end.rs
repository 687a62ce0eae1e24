//! Ending a run before its length limit, because its user has shortened the order.
//!
//! A server never makes a token that it then leaves out of its claim. So a run waits at the first stop
//! string that its user has named, and the user, who sees the same text, signs an order that ends there.
//! A run also waits if it is already past the limit of a shorter order. Its user then gets the rest of
//! its tokens, and signs for those too. Either way the user pays for exactly the tokens that it was sent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_model::spec::spellings::Spellings;
use tollgate_protocol::{Order, Signed, Token};

/// How long a run waits for a shorter order, before it goes on with the one that it has.
const WAIT: Duration = Duration::from_secs(5);
/// A run holds memory while it waits, so it waits only once at a stop string and once on request.
const MOST_WAITS: u32 = 2;
/// These bound the work of looking for stop strings.
const MOST_STOP_STRINGS: usize = 16;
const MOST_STOP_BYTES: usize = 256;

/// One may be for a stop string, and one for the end of the user's credits, which is further on.
const SHORTER_ORDERS_KEPT: usize = 2;

/// The longest of the shorter orders that a sale's user has signed, by their limits. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct ShorterOrder(Arc<Mutex<BTreeMap<usize, Signed<Order>>>>);

impl ShorterOrder {
    /// `order` must have been checked. Orders can overtake each other, so it is the lowest limit that gives way.
    pub(crate) fn offer(&self, order: Signed<Order>) {
        let mut kept = self.0.lock();
        kept.insert(order.body.task.max_tokens as usize, order);
        if kept.len() > SHORTER_ORDERS_KEPT {
            kept.pop_first();
        }
    }
}

/// What a runner does next with an unfinished run.
#[derive(Debug, PartialEq, Eq)]
pub enum Next {
    /// It makes another token.
    Run,
    /// It reports all the tokens that it has made, and asks again soon.
    Wait,
    /// It finishes the run as it stands, which is all that this order asks for.
    End(Box<Signed<Order>>),
}

/// Decides where one run ends early. The default one never does.
#[derive(Debug, Default)]
pub struct EarlyEnd {
    shorter: ShorterOrder,
    /// Emptied once one has been found.
    stop_strings: Vec<Vec<u8>>,
    /// The last bytes of the output's first `scanned` tokens.
    tail: Vec<u8>,
    scanned: usize,
    /// The limit of the last shorter order that came too late.
    passed_limit: usize,
    waits: u32,
    waiting_until: Option<Instant>,
    /// How many tokens the sale could claim. The run waits there until that rises.
    covered: Option<Arc<AtomicU32>>,
}

impl EarlyEnd {
    pub(crate) fn new(shorter: ShorterOrder, stop_strings: &[Vec<u8>]) -> Self {
        let end = |stop: &Vec<u8>| stop[stop.len().saturating_sub(MOST_STOP_BYTES)..].to_vec();
        let stops = stop_strings.iter().take(MOST_STOP_STRINGS).filter(|stop| !stop.is_empty());
        Self { shorter, stop_strings: stops.map(end).collect(), ..Self::default() }
    }

    pub(crate) fn within(self, covered: Arc<AtomicU32>) -> Self {
        Self { covered: Some(covered), ..self }
    }

    /// Call this before each new token, with the `output` so far.
    pub fn next(&mut self, spellings: Spellings<'_>, output: &[Token], now: Instant) -> Next {
        let mut has_reason_to_wait = self.finds_stop_string(spellings, output);
        if let Some((&limit, order)) = self.shorter.0.lock().range(..=output.len()).next_back() {
            if limit == output.len() {
                return Next::End(order.clone().into());
            }
            if (self.passed_limit + 1..output.len()).contains(&limit) {
                self.passed_limit = limit;
                has_reason_to_wait = true;
            }
        }
        self.waiting_until.take_if(|until| now >= *until);
        if has_reason_to_wait && self.waiting_until.is_none() && self.waits < MOST_WAITS {
            self.waits += 1;
            self.waiting_until = Some(now + WAIT);
        }
        let covered = self.covered.as_ref().map_or(usize::MAX, |it| it.load(Relaxed) as usize);
        if self.waiting_until.is_some() || output.len() >= covered { Next::Wait } else { Next::Run }
    }

    fn finds_stop_string(&mut self, spellings: Spellings<'_>, output: &[Token]) -> bool {
        if self.stop_strings.is_empty() {
            return false;
        }
        let unread = &output[std::mem::replace(&mut self.scanned, output.len())..];
        for &byte in unread.iter().flat_map(|&token| spellings.of(token)) {
            self.tail.push(byte);
            if self.stop_strings.iter().any(|stop| self.tail.ends_with(stop)) {
                self.stop_strings.clear();
                return true;
            }
        }
        self.tail.drain(..self.tail.len().saturating_sub(MOST_STOP_BYTES));
        false
    }
}

#[cfg(test)]
mod tests {
    use tollgate_model::spec::spellings::tabulate;
    use tollgate_protocol::{
        ClusterId, Credits, Identity, LogTime, Root, Salt, Sampling, Tariff, Task,
    };

    use super::*;

    /// Spelt "ab", "c", "de", "c", "de", "c".
    const OUTPUT: [Token; 6] = [0, 1, 2, 1, 2, 1];

    fn shortened_to(max_tokens: u32) -> Signed<Order> {
        let (user, root) = (Identity::from_secret([1; 32]), Root::from([0; 32]));
        let task = Task {
            prompt_len: 1,
            steering_len: 0,
            prompt_root: root,
            sampling: Sampling::GREEDY,
            stop: vec![],
            max_tokens,
            salt: Salt::NONE,
        };
        let order = Order {
            nonce: [0; 16],
            server: user.key(),
            model: root,
            task,
            tariff: Tariff { prompt_token: Credits(1), output_token: Credits(1) },
            expires_at: LogTime(0),
            audit: false,
            shortened_by: 100 - max_tokens,
        };
        user.sign(ClusterId([0; 32]), order)
    }

    fn after(end: &mut EarlyEnd, tokens: usize, now: Instant) -> Next {
        let (by_token, trie) = tabulate(&["ab", "c", "de"].map(|it| it.as_bytes().into()), 256);
        end.next(Spellings { by_token: &by_token, trie: &trie }, &OUTPUT[..tokens], now)
    }

    #[test]
    fn a_run_waits_at_the_token_that_completes_a_stop_string_and_ends_there() {
        let (shorter, now) = (ShorterOrder::default(), Instant::now());
        let mut end = EarlyEnd::new(shorter.clone(), &[vec![], b"bcd".to_vec()]);
        let steps = [0, 1, 2, 3, 3].map(|tokens| after(&mut end, tokens, now));
        assert_eq!(steps, [Next::Run, Next::Run, Next::Run, Next::Wait, Next::Wait]);
        shorter.offer(shortened_to(3));
        assert_eq!(after(&mut end, 3, now), Next::End(shortened_to(3).into()));
    }

    #[test]
    fn a_run_never_ends_under_an_order_that_leaves_out_a_token_that_it_has_made() {
        let (shorter, now) = (ShorterOrder::default(), Instant::now());
        let mut end = EarlyEnd::new(shorter.clone(), &[]);
        shorter.offer(shortened_to(3));
        assert_eq!(after(&mut end, 4, now), Next::Wait);
        shorter.offer(shortened_to(4));
        shorter.offer(shortened_to(2));
        assert_eq!(after(&mut end, 4, now), Next::End(shortened_to(4).into()));
    }

    #[test]
    fn a_limit_that_was_signed_ahead_does_not_keep_a_run_from_ending_sooner() {
        let (shorter, now) = (ShorterOrder::default(), Instant::now());
        let mut end = EarlyEnd::new(shorter.clone(), &[]);
        shorter.offer(shortened_to(6));
        shorter.offer(shortened_to(3));
        assert_eq!(after(&mut end, 3, now), Next::End(shortened_to(3).into()));
    }

    #[test]
    fn a_user_who_signs_for_too_little_can_hold_a_run_up_only_twice() {
        let (shorter, now) = (ShorterOrder::default(), Instant::now());
        let mut end = EarlyEnd::new(shorter.clone(), &[b"c".to_vec()]);
        assert_eq!(after(&mut end, 2, now), Next::Wait);
        assert_eq!(after(&mut end, 2, now + WAIT), Next::Run);
        assert_eq!(after(&mut end, 4, now + WAIT), Next::Run);
        shorter.offer(shortened_to(1));
        assert_eq!(after(&mut end, 5, now + WAIT), Next::Wait);
        shorter.offer(shortened_to(2));
        assert_eq!(after(&mut end, 5, now + WAIT * 3 / 2), Next::Wait);
        assert_eq!(after(&mut end, 5, now + WAIT * 2), Next::Run);
        shorter.offer(shortened_to(3));
        assert_eq!(after(&mut end, 6, now + WAIT * 2), Next::Run);
    }
}
