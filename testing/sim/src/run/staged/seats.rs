//! The only watcher has a seat, and is paused and restarted again and again.

use tollgate_protocol::MILLION;

use super::Run;
use crate::faults::{Fault, Loss};
use crate::scenario::{Kind, Reporting, Scenario};
use crate::world::{Node, Outage};

const WATCHER: Node = Node::WATCHERS[0];
const ROUNDS: u64 = 4;

/// Its clocks are those of the black-box scenario `crowd`. No pause is as long as a window and an allowance.
fn seats_lost_by_pauses_of(pause_ms: u64) -> u64 {
    let round_ms = pause_ms + 2000;
    let mut scenario = Scenario::draw(0, Kind::Finality);
    scenario.watchers = vec![WATCHER];
    scenario.reporting = Some(Reporting { absent: vec![], away_at_ms: 0, away_ms: 0 });
    scenario.genesis.settings.response_window_ms = 3000;
    scenario.genesis.settings.allowance_ms = 5000;
    scenario.genesis.terms.audit_share_ppm = MILLION;
    // Each pause begins with purchases, whose audits it then owes.
    let rounds = (0..ROUNDS).cycle();
    rounds
        .zip(&mut scenario.errands)
        .for_each(|(nth, errand)| errand.at_ms = 2000 + nth * round_ms);

    let mut run = Run::calm(scenario);
    run.put_off_healing(2000 + ROUNDS * round_ms);
    run.pass(2000);
    for _ in 0..ROUNDS {
        run.strike(pause_ms, Fault::Pause(WATCHER));
        run.pass(pause_ms);
        run.strike(100, Fault::Crash(WATCHER, Outage::Killed, Loss::Everything));
        run.pass(round_ms - pause_ms);
    }
    let record = run.finish();
    assert_eq!(record.violation, None, "{}", record.account);
    record.tally["seats lost"]
}

#[test]
fn a_watcher_keeps_its_seat_through_pauses_of_a_window_and_restarts_on_empty_disks() {
    assert_eq!(seats_lost_by_pauses_of(3000), 0);
}

/// The black-box scenarios end each pause by then.
#[test]
fn a_watcher_keeps_its_seat_through_pauses_of_a_window_and_an_eighth_of_its_allowance() {
    assert_eq!(seats_lost_by_pauses_of(3000 + 5000 / 8), 0);
}

#[test]
fn a_watcher_whose_pauses_add_up_to_more_than_its_allowance_loses_its_seat() {
    assert_ne!(seats_lost_by_pauses_of(6000), 0);
}
