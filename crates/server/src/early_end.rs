//! Ending a run before its length limit, under its user's permit.
//!
//! An order with stop strings brings its permit along. A user whose reader has left, or whose credits are running
//! out, sends one later. Either way the run ends where it stands and waits for no reply, so no timer decides a
//! bill. The claim holds every token that was made, so the user gets none for nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use tollgate_model_import::{StopScanner, Stops, Tokenizer};
use tollgate_protocol::{ClusterId, EndPermit, OrderedStops, PlacedOrder, Refusal, Signed, Token};

/// Starts a search for an order's stop strings. It must find them where the buyer does.
pub type StopFinder = Box<dyn Fn(&[String]) -> StopScanner + Send + Sync>;

/// Finds stop strings as a gateway with this `tokenizer` does.
pub fn stop_finder(tokenizer: Tokenizer) -> StopFinder {
    let tokenizer = Arc::new(tokenizer);
    Box::new(move |strings| Stops::scanner(tokenizer.clone(), strings))
}

/// An order's stop strings, and the permit to end at one.
#[derive(Clone, Debug)]
pub(crate) struct StopRule {
    pub strings: Vec<String>,
    permit: Signed<EndPermit>,
}

impl StopRule {
    /// That of `placed`, checked.
    pub fn of(placed: &PlacedOrder, cluster: ClusterId) -> Result<Option<Arc<Self>>, Refusal> {
        let Some((OrderedStops { strings, .. }, permit)) =
            placed.stops.as_ref().zip(placed.stop_permit())
        else {
            return Ok(None);
        };
        let is_sound = |stop: &String| (1..=OrderedStops::MAX_BYTES).contains(&stop.len());
        if strings.len() > OrderedStops::MAX_STRINGS || !strings.iter().all(is_sound) {
            return Err(Refusal::malformed(
                "an order may have 16 stop strings, of 1 to 1,024 bytes",
            ));
        }
        permit.verify(cluster)?;
        Ok(Some(Arc::new(Self { strings: strings.clone(), permit })))
    }
}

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
    stops: Option<(Arc<StopRule>, StopScanner)>,
    scanned: usize,
    has_stopped: bool,
    /// How many tokens the sale could claim. The run waits there until that rises.
    covered: Option<Arc<AtomicU32>>,
}

impl EarlyEnd {
    pub(crate) fn new(
        later: LaterPermit,
        rule: Option<Arc<StopRule>>,
        finder: &StopFinder,
    ) -> Self {
        let scanner = rule.as_ref().map(|rule| finder(&rule.strings));
        Self { later, stops: rule.zip(scanner), ..Self::default() }
    }

    pub(crate) fn within(self, covered: Arc<AtomicU32>) -> Self {
        Self { covered: Some(covered), ..self }
    }

    /// Call this before each new token, with the `output` so far.
    pub fn next(&mut self, output: &[Token]) -> Next {
        if let Some((rule, scanner)) = &mut self.stops {
            let unread = &output[std::mem::replace(&mut self.scanned, output.len())..];
            self.has_stopped |= unread.iter().copied().any(scanner);
            if self.has_stopped {
                return Next::End(rule.permit.clone().into());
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
    use tollgate_model_import::{Catalog, ModelName};
    use tollgate_protocol::{Credits, Identity, Root, Tariff};

    use super::*;

    const CLUSTER: ClusterId = ClusterId([0; 32]);

    fn placed(stops: &[&str]) -> PlacedOrder {
        let user = Identity::from_secret([1; 32]);
        let tariff = Tariff { prompt_token: Credits(1), output_token: Credits(1) };
        let (probe, _) = PlacedOrder::probe(CLUSTER, [0; 16], user.key(), Root::default(), tariff);
        let mut order = probe.order.body;
        order.task.max_tokens = 100;
        let permit = user.sign(CLUSTER, EndPermit::for_stop_strings(order.clone())).signature;
        let strings = stops.iter().map(|&it| it.to_owned()).collect();
        PlacedOrder { stops: Some(OrderedStops { strings, permit }), ..user.place(CLUSTER, order) }
    }

    fn permit(least: u32) -> Signed<EndPermit> {
        let mut permit = placed(&["a"]).stop_permit().unwrap();
        permit.body.least = least;
        permit
    }

    #[test]
    fn a_run_ends_at_the_token_that_completes_a_stop_string_even_one_for_invalid_bytes() {
        let finder = stop_finder(Catalog::from_env().tokenizer(&ModelName::Tiny).unwrap());
        let output = [b'a', 0xc3, 0xa9, 0xff, b'b', b'c'].map(Token::from);
        for (stop, length) in [("aé", 3), ("\u{fffd}b", 5)] {
            let rule = StopRule::of(&placed(&["x", stop]), CLUSTER).unwrap();
            let mut end = EarlyEnd::new(LaterPermit::default(), rule, &finder);
            assert!((0..length).all(|made| end.next(&output[..made]) == Next::Run));
            assert_eq!(end.next(&output[..length]), Next::End(permit(1).into()));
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

    #[test]
    fn stop_strings_are_refused_past_their_limits_or_without_their_users_permit() {
        let long = "a".repeat(OrderedStops::MAX_BYTES + 1);
        let mut forged = placed(&["a"]);
        forged.stops.as_mut().unwrap().permit = forged.order.signature;
        for order in [placed(&[""]), placed(&[&long]), placed(&["a"; 17]), forged] {
            assert!(StopRule::of(&order, CLUSTER).is_err());
        }
        assert!(StopRule::of(&placed(&[&long[1..]; 16]), CLUSTER).is_ok());
    }
}
