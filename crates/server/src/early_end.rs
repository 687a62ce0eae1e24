//! Ending a run before its length limit, under its user's permit.
//!
//! An order with stop strings is its own permit to end at one. A user whose reader has left, or whose credits are running
//! out, sends one later. Either way the run ends where it stands and waits for no reply, so no timer decides a
//! bill. The claim holds every token that was made, so the user gets none for nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use tollgate_protocol::{EndPermit, Order, Signed, StopRule, StopScanner, Token};

/// Of the permits that a sale's user has sent since its order, the one that ends it soonest. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct LaterPermit(Arc<Mutex<Option<Box<Signed<EndPermit>>>>>);

impl LaterPermit {
    /// `permit` must have been checked.
    pub(crate) fn offer(&self, permit: Signed<EndPermit>) {
        let mut kept = self.0.lock();
        if kept.as_ref().is_none_or(|kept| permit.body.least < kept.body.least) {
            *kept = Some(permit.into());
        }
    }

    fn allowing(&self, made: usize) -> Option<Box<Signed<EndPermit>>> {
        self.0.lock().as_ref().filter(|it| made >= it.body.least.max(1) as usize).cloned()
    }
}

/// What a runner does next with an unfinished run.
#[derive(Debug, PartialEq, Eq)]
pub enum Next {
    /// It makes another token.
    Run,
    /// It reports all the tokens that it has made, and asks again soon.
    Wait,
    /// It finishes the run as it stands, which this permit allows.
    End(Box<Signed<EndPermit>>),
}

/// Decides where one run ends early. The default one never does.
#[derive(Default)]
pub struct EarlyEnd {
    later: LaterPermit,
    stops: Option<Box<Stops>>,
    scanned: usize,
    has_stopped: bool,
    /// How many tokens the sale could claim. The run waits there until that rises.
    covered: Option<Arc<AtomicU32>>,
}

struct Stops {
    rule: Arc<StopRule>,
    scanner: StopScanner,
    permit: Signed<EndPermit>,
}

impl EarlyEnd {
    pub(crate) fn new(
        later: LaterPermit,
        order: &Signed<Order>,
        rule: Option<Arc<StopRule>>,
    ) -> Self {
        let stops = rule.map(|rule| {
            Stops { scanner: rule.scanner(), rule, permit: order.stop_permit() }.into()
        });
        Self { later, stops, ..Self::default() }
    }

    /// The order's, for a runner that makes a whole output at once.
    pub fn stop_rule(&self) -> Option<&Arc<StopRule>> {
        self.stops.as_ref().map(|stops| &stops.rule)
    }

    pub(crate) fn within(self, covered: Arc<AtomicU32>) -> Self {
        Self { covered: Some(covered), ..self }
    }

    /// Call this before each new token, with the `output` so far.
    pub fn next(&mut self, output: &[Token]) -> Next {
        if let Some(stops) = &mut self.stops {
            let unread = &output[std::mem::replace(&mut self.scanned, output.len())..];
            self.has_stopped |= unread.iter().any(|&token| stops.scanner.push(token));
            if self.has_stopped {
                return Next::End(stops.permit.clone().into());
            }
        }
        if let Some(permit) = self.later.allowing(output.len()) {
            return Next::End(permit);
        }
        let covered = self.covered.as_ref().map_or(usize::MAX, |it| it.load(Relaxed) as usize);
        if output.len() >= covered { Next::Wait } else { Next::Run }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{
        ClusterId, Credits, Identity, PlacedOrder, Root, StopText, Tariff, TokenKind,
    };

    use super::*;

    const CLUSTER: ClusterId = ClusterId([0; 32]);

    fn order() -> Signed<Order> {
        let user = Identity::from_secret([1; 32]);
        let tariff = Tariff { prompt_token: Credits(1), output_token: Credits(1) };
        let (probe, _) = PlacedOrder::probe(CLUSTER, [0; 16], user.key(), Root::default(), tariff);
        let mut order = probe.order.body;
        order.task.max_tokens = 100;
        user.sign(CLUSTER, order)
    }

    fn permit(least: u32) -> Signed<EndPermit> {
        let mut permit = order().stop_permit();
        permit.body.least = least;
        permit
    }

    #[test]
    fn a_run_ends_at_the_token_that_completes_a_stop_string_even_one_for_invalid_bytes() {
        let bytes = Vec::from_iter(0..=u8::MAX);
        let spelling = |token| (TokenKind::Text, &bytes[token as usize..][..1]);
        let output = [b'a', 0xc3, 0xa9, 0xff, b'b', b'c'].map(Token::from);
        for (stop, length) in [("aé", 3), ("\u{fffd}b", 5)] {
            let text = StopText::plain(["x", stop].map(str::to_owned));
            let rule = StopRule::compile(&text, 256, spelling).map(Arc::new);
            let mut end = EarlyEnd::new(LaterPermit::default(), &order(), rule);
            assert!((0..length).all(|made| end.next(&output[..made]) == Next::Run));
            assert_eq!(end.next(&output[..length]), Next::End(permit(100).into()));
        }
    }

    #[test]
    fn a_run_ends_as_soon_as_any_permit_allows_but_not_before_its_first_token() {
        let later = LaterPermit::default();
        let mut end = EarlyEnd { later: later.clone(), ..EarlyEnd::default() };
        [6, 3, 5].into_iter().for_each(|least| later.offer(permit(least)));
        assert_eq!(end.next(&[0; 2]), Next::Run);
        assert_eq!(end.next(&[0; 4]), Next::End(permit(3).into()));
        later.offer(permit(0));
        assert_eq!(end.next(&[]), Next::Run);
    }
}
