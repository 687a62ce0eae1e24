//! Which of the batches queued at the leader log time waits for.
//!
//! Deadlines assume that every move is served at a [guaranteed rate](GameParams::service_time), so the
//! clock must not outrun that rate for any bonded party. Nor need it wait for more. Each batch that is
//! served pays for a stretch of log time, and its owner's next batch holds the clock back only once
//! that has passed. So whatever a party sends, on however many connections, the clock waits for about a
//! hundredth of a core on its behalf.
//!
//! Only a buyer can prove that a server has equivocated, and it needs no stake for that. So the clock
//! waits for such proofs too, at a [smaller rate](BUYERS_PER_PARTY).
//!
//! A move needs the answer's tokens, and after a restart the list of what is owed. Deadlines assume a
//! [rate](GameParams::read_time) of those reads too, and each replica keeps its own account of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_protocol::{GameParams, LogTime};

use super::queue::Flow;

/// Accounts are many and cost nothing to keep, so it takes this many to slow the clock as one stake can.
const BUYERS_PER_PARTY: u64 = 10;

/// A handle on the leader's accounts. Clones are the same accounts.
#[derive(Clone)]
pub struct Guarantees(Arc<Mutex<State>>);

struct State {
    settings: GameParams,
    /// The log time at which a batch that is proposed now will be applied.
    now: LogTime,
    accounts: BTreeMap<Flow, Account>,
    taken: u64,
}

struct Account {
    /// When each of its holds was taken, oldest first.
    holds: BTreeMap<u64, Instant>,
    paid_until: LogTime,
}

/// One queued batch. It holds back the ticks that fall due after it was taken, unless its flow has
/// been served enough.
/// Dropping it counts as service.
pub struct Hold {
    guarantees: Guarantees,
    flow: Flow,
    number: u64,
    paid_ms: u64,
}

/// The log time that `cost` of service to `flow` pays for. None if the clock does not wait for it.
pub fn paid_ms(settings: &GameParams, flow: Flow, cost: u64) -> Option<u64> {
    let service_ms = settings.service_time(cost).0 / 1000;
    flow.is_timed().then(|| match flow {
        Flow::Buyer(_) => service_ms * BUYERS_PER_PARTY,
        // A full batch of picks must not keep its owner's next move waiting for long.
        _ => service_ms.min(settings.response_window_ms / 4),
    })
}

impl Guarantees {
    pub fn new(settings: GameParams) -> Self {
        Self(Arc::new(State { settings, now: LogTime(0), accounts: [].into(), taken: 0 }.into()))
    }

    /// Makes log time wait for `cost` of service to `flow`. None if it has no guarantee.
    pub fn hold(&self, flow: Flow, cost: u64) -> Option<Hold> {
        let mut state = self.0.lock();
        let paid_ms = paid_ms(&state.settings, flow, cost)?;
        let number = state.taken;
        state.taken += 1;
        // Nothing is owed for the time in which a flow had nothing waiting.
        let idle = Account { holds: BTreeMap::new(), paid_until: state.now };
        state.accounts.entry(flow).or_insert(idle).holds.insert(number, Instant::now());
        Some(Hold { guarantees: self.clone(), flow, number, paid_ms })
    }

    /// Whether any batch with a guarantee is queued, even one that is owed no service yet.
    pub fn has_holds(&self) -> bool {
        self.0.lock().accounts.values().any(|account| !account.holds.is_empty())
    }

    /// The flows that keep the clock from moving on from `now`, each with its oldest hold's time.
    pub fn arrears(&self, now: LogTime) -> Vec<(Flow, Instant)> {
        let mut state = self.0.lock();
        state.now = now;
        state.accounts.retain(|_, it| !it.holds.is_empty() || it.paid_until > now);
        let due = state.accounts.iter().filter(|(_, account)| account.paid_until <= now);
        due.filter_map(|(&flow, account)| Some((flow, *account.holds.values().next()?))).collect()
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let State { settings, now, accounts, .. } = &mut *self.guarantees.0.lock();
        let account = accounts.get_mut(&self.flow).expect("an account with a hold is kept");
        account.holds.remove(&self.number);
        // A tick may have passed the time that was paid for, and the rest of its step is still owed.
        // But service beyond the guarantee runs up no debt.
        let from =
            account.paid_until.clamp(LogTime(now.0.saturating_sub(settings.max_tick_ms)), *now);
        // Service also never cancels what has been paid, or a lone pick would buy another full batch.
        account.paid_until = account.paid_until.max(from.after(self.paid_ms));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use tollgate_protocol::{Batch, PartyKey, TrafficClass};

    use super::*;

    const FLOW: Flow = Flow::Bonded(PartyKey([1; 32]), TrafficClass::Moves);

    /// How many batches of `cost` are served in ten log-seconds, if none is until the clock waits.
    fn served(step_ms: u64, cost: u64) -> u64 {
        let guarantees = Guarantees::new(GameParams::default());
        let mut holds = VecDeque::from([(); 2].map(|()| guarantees.hold(FLOW, cost)));
        let mut served = 0;
        for now in (0..10_000).step_by(step_ms as usize).map(LogTime) {
            while !guarantees.arrears(now).is_empty() {
                holds.pop_front();
                holds.push_back(guarantees.hold(FLOW, cost));
                served += 1;
            }
        }
        served
    }

    #[test]
    fn the_clock_waits_for_the_guaranteed_rate_and_no_more_whatever_its_steps() {
        let batches = [Batch::SIGNATURE_COST + 1024, Batch::GUARANTEED_COST, 520 << 10];
        for (step_ms, cost) in
            [20, 23, 33, 40].into_iter().flat_map(|ms| batches.map(|it| (ms, it)))
        {
            let guaranteed = 10_000_000 / GameParams::default().service_time(cost).0;
            let served = served(step_ms, cost);
            assert!(served.abs_diff(guaranteed) <= 4, "{served} of {cost} by {step_ms} ms");
        }
    }

    #[test]
    fn a_flow_that_was_idle_holds_a_tick_for_one_batch_and_not_two() {
        let guarantees = Guarantees::new(GameParams::default());
        guarantees.arrears(LogTime(1000));
        let [first, _second] = [(); 2].map(|()| guarantees.hold(FLOW, Batch::GUARANTEED_COST));
        drop(first);
        assert_eq!(guarantees.arrears(LogTime(1000)), []);
    }

    #[test]
    fn a_small_batch_does_not_undo_what_a_large_one_has_paid_for() {
        let guarantees = Guarantees::new(GameParams::default());
        drop(guarantees.hold(FLOW, 10 * Batch::GUARANTEED_COST));
        drop(guarantees.hold(FLOW, Batch::SIGNATURE_COST));
        let _waiting = guarantees.hold(FLOW, Batch::GUARANTEED_COST);
        let paid_ms = 10 * GameParams::default().max_tick_ms;
        assert_eq!(guarantees.arrears(LogTime(paid_ms - 1)), []);
        assert_eq!(guarantees.arrears(LogTime(paid_ms)).len(), 1);
    }

    #[test]
    fn service_beyond_the_guarantee_takes_nothing_from_it_later() {
        let guarantees = Guarantees::new(GameParams::default());
        (0..10_000).for_each(|_| drop(guarantees.hold(FLOW, Batch::GUARANTEED_COST)));
        let _waiting = guarantees.hold(FLOW, Batch::GUARANTEED_COST);
        assert_eq!(guarantees.arrears(LogTime(GameParams::default().max_tick_ms)).len(), 1);
    }
}
