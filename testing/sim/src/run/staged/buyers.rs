//! What a gateway's buyer does about a stream that is cut off at either end.

use super::Run;
use crate::checks::RunRecord;
use crate::faults::{Fault, Loss};
use crate::scenario::{Kind, LONGEST, Scenario, Shortening};
use crate::world::{Node, Outage};

/// One long purchase, which goes to `first` before the other server. Both would claim the right answer.
fn one_purchase(seed: u64, first: Node) -> Scenario {
    let mut scenario = Scenario::draw(seed, Kind::Faults);
    scenario.errands.truncate(1);
    let errand = &mut scenario.errands[0];
    errand.at_ms = 1000;
    errand.purchase.sampling.seed &= !1;
    errand.purchase.max_tokens = LONGEST.output;
    errand.purchase.stop.clear();
    errand.purchase.audit = None;
    errand.purchase.servers.sort_by_key(|it| it.endpoint != first.to_string());
    scenario
}

/// Strikes `fault` as soon as the reader of the stream has its first token.
fn run_with_a_fault_in_mid_stream(scenario: Scenario, fault: Fault) -> RunRecord {
    let mut run = Run::calm(scenario);
    run.milestones.lock().streams.insert(0, true);
    while !run.milestones.lock().has_streamed {
        assert!(run.world.now_ms() < 60_000, "nothing was streamed");
        run.pass(1);
    }
    run.strike(300, fault);
    let record = run.finish();
    assert_eq!(record.violation, None, "{}", record.account);
    record
}

#[test]
fn a_server_is_held_to_what_it_streamed_by_the_next_gateway_only_if_that_has_the_books() {
    for seed in 0..3 {
        for (loss, overturned) in [(Loss::Unflushed, Some(&1)), (Loss::Everything, None)] {
            let mut scenario = one_purchase(seed, Node::CHEATER);
            scenario.is_two_faced = true;
            let power_cut = Fault::Crash(Node::GATEWAY, Outage::PowerCut, loss);
            let record = run_with_a_fault_in_mid_stream(scenario, power_cut);
            assert_eq!(
                record.tally.get("overturned by a contradiction"),
                overturned,
                "{}",
                record.account
            );
        }
    }
}

#[test]
fn a_closed_stream_whose_server_dies_is_bought_from_the_next_at_its_delivered_length() {
    let mut closed = 0;
    for seed in 0..4 {
        let mut scenario = one_purchase(seed, Node::SERVER);
        scenario.errands[0].shortening = Some(Shortening::HangUp);
        let kill = Fault::Crash(Node::SERVER, Outage::Killed, Loss::Unflushed);
        let record = run_with_a_fault_in_mid_stream(scenario, kill);
        closed += record.tally.get("purchases ended by a hang-up").copied().unwrap_or(0);
    }
    assert!(closed > 0, "no stream was closed at another server");
}
