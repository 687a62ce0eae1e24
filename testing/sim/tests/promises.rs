//! The market, held to its promises. `testing/planted` shows that these checks can fail.

use std::num::NonZeroUsize;

use tollgate_judge::Pause;
use tollgate_sim::{Campaign, Kind, Summary};

fn conduct(kind: Kind, runs: u64, threads: NonZeroUsize) -> Summary {
    Campaign { seed: 0, runs, kind: Some(kind), threads, stops_early: true }
        .conduct(|_, _| {})
        .unwrap()
}

fn cores() -> NonZeroUsize {
    std::thread::available_parallelism().unwrap()
}

/// A run in which nothing happened has shown nothing.
fn assert_holds_through(summary: &Summary, events: &[&str]) {
    assert_eq!(summary.violations, 0, "\n{summary}");
    for event in events {
        assert!(summary.tally.get(event) > Some(&0), "no {event} in\n{summary}");
    }
}

#[test]
fn every_promise_holds_under_every_kind_of_fault() {
    let summary = conduct(Kind::Faults, 300, cores());
    let events = [
        "batches sent elsewhere",
        "changes of leader",
        "long claims",
        "clock faults",
        "corrupt disks",
        "crashes",
        "disks rolled back",
        "disks wiped",
        "final answers",
        "full disks",
        "noisy spells",
        "one-way partitions",
        "overdrawn streams",
        "overturned by a contradiction",
        "overturned by a step",
        "overturned by a timeout",
        "partitions",
        "pauses",
        "snapshots installed",
    ];
    assert_holds_through(&summary, &events);
}

#[test]
fn a_challenger_that_plays_again_leaves_its_first_verdict_as_it_was() {
    assert_holds_through(&conduct(Kind::Rematches, 12, cores()), &["second games", "crashes"]);
}

#[test]
fn the_keys_of_two_replicas_get_no_unclaimed_answer_delivered() {
    let events = ["changes of leader", "forged receipts", "right answers"];
    assert_holds_through(&conduct(Kind::Forgeries, 12, cores()), &events);
}

#[test]
fn every_acknowledged_token_is_read_back_through_refills_in_a_row_and_flipped_bits() {
    let events = [
        "disks lost during a refill",
        "tokens found on a refilled disk",
        "flipped bits",
        "payloads refilled",
        "pushed bytes",
        "transcripts read back",
    ];
    assert_holds_through(&conduct(Kind::Tokens, 32, cores()), &events);
}

#[test]
fn no_write_to_the_books_is_lost_repeated_or_failed_by_another() {
    let events =
        ["failed commits", "full queues", "power cuts", "restores of the books", "shared commits"];
    assert_holds_through(&conduct(Kind::Books, 300, cores()), &events);
}

#[test]
fn no_sample_reaches_two_calls_and_a_call_pays_again_only_after_a_response_went_out() {
    let events = [
        "closed streams",
        "fetches by id",
        "kills of a gateway",
        "lost races",
        "lost responses",
        "pauses of a gateway",
        "power cuts",
        "refunds",
        "restores of the books",
        "sendings that were taken back",
        "repeated purchases",
        "resumed purchases",
        "tries that never arrived",
    ];
    assert_holds_through(&conduct(Kind::Retries, 500, cores()), &events);
}

#[test]
fn slow_and_poor_parties_keep_their_deadlines_and_their_bonds_against_a_schemer() {
    let events = [
        "hand-overs",
        "overturned by a contradiction",
        "overturned by a step",
        "overturned by a timeout",
        "waits for stake",
    ];
    assert_holds_through(&conduct(Kind::Deadlines, 32, cores()), &events);
}

#[test]
fn parties_at_exactly_their_speed_outlast_a_siege_and_a_whole_allowance_of_outages() {
    let events = ["crashes", "disks wiped", "final answers", "overturned by a step", "pauses"];
    assert_holds_through(&conduct(Kind::Siege, 16, cores()), &events);
}

#[test]
fn log_time_goes_on_after_the_server_and_both_watchers_were_silent_together() {
    let campaign = Campaign {
        seed: 146,
        runs: 1,
        kind: Some(Kind::Siege),
        threads: cores(),
        stops_early: true,
    };
    assert_holds_through(&campaign.conduct(|_, _| {}).unwrap(), &[Pause::PartiesAbsent.name()]);
}

#[test]
fn log_time_goes_on_under_floods_and_hand_overs() {
    let events = ["batches sent elsewhere", "floods", "hand-overs", "rogue streams"];
    assert_holds_through(&conduct(Kind::Overload, 8, cores()), &events);
}

#[test]
fn an_honest_standby_saves_a_lost_server_and_a_lying_one_harms_none_that_is_up() {
    let events = ["final answers", "lies of a standby", "servers lost", "standby's moves"];
    assert_holds_through(&conduct(Kind::Standby, 48, cores()), &events);
}

#[test]
fn watchers_save_the_right_answers_of_a_lost_server_whatever_false_volunteers_do() {
    let events = [
        "servers lost",
        "volunteers that lost a step",
        "volunteers that timed out",
        "volunteers that won",
    ];
    assert_holds_through(&conduct(Kind::Orphans, 48, cores()), &events);
}

#[test]
fn a_lost_servers_timeouts_wait_for_seats_that_were_away_when_volunteers_were_called() {
    let events = ["servers lost", "volunteers that won"];
    assert_holds_through(&conduct(Kind::Calls, 16, cores()), &events);
}

#[test]
fn a_lost_servers_timeouts_wait_for_seats_that_have_given_up_a_backlog_of_answers() {
    let events = ["servers lost", "volunteers that won"];
    assert_holds_through(&conduct(Kind::Backlogs, 16, cores()), &events);
}

#[test]
fn nothing_is_lost_if_a_party_is_admitted_permitted_or_named_late_or_only_at_times() {
    let events = [
        "changes of admission",
        "changes of permit",
        "changes of standby",
        "audits passed",
        "standby's moves",
        "volunteers that won",
    ];
    assert_holds_through(&conduct(Kind::Consents, 32, cores()), &events);
}

#[test]
fn finality_waits_for_each_honest_seat_and_for_no_more_than_an_allowance() {
    let events = [
        "forced audits",
        "late contradictions",
        "numbered restarts",
        "overturned by a step",
        "reads of answers that wait for seats",
    ];
    assert_holds_through(&conduct(Kind::Finality, 48, cores()), &events);
}

#[test]
fn audits_are_made_or_drawn_again_whatever_faults_and_dishonest_auditors_do() {
    let events = [
        "answers unaudited",
        "audited purchases",
        "audits drawn again",
        "audits failed",
        "audits passed",
        "crashes",
        "seats lost",
    ];
    assert_holds_through(&conduct(Kind::Audits, 48, cores()), &events);
}

#[test]
fn a_replica_that_is_deaf_or_loses_large_messages_harms_nobody_and_stops_nothing() {
    let events = ["changes of leader", "deaf replicas", "narrow links", "overturned by a step"];
    assert_holds_through(&conduct(Kind::Links, 32, cores()), &events);
}

#[test]
fn a_disk_or_a_line_that_hangs_harms_nobody_and_stops_nothing() {
    let events =
        ["deaf replicas", "hung disks", "narrow ways from parties", "overturned by a step"];
    assert_holds_through(&conduct(Kind::Hangs, 24, cores()), &events);
}

#[test]
fn reads_that_take_many_seconds_cost_nobody_a_verdict() {
    let events = ["crashes", "overturned by a step", "slow reads", "slow transcripts"];
    assert_holds_through(&conduct(Kind::Reads, 12, cores()), &events);
}

#[test]
fn an_unfit_leader_is_soon_replaced_and_a_fit_one_is_not() {
    let events = ["a fast election", "a new leader", "no election", "partitions", "stalled rules"];
    assert_holds_through(&conduct(Kind::Leaders, 24, cores()), &events);
}

#[test]
fn a_crowd_that_takes_every_slot_keeps_no_party_out_for_long() {
    let events = [
        "accounts displaced",
        "evictions of players",
        "handshakes refused",
        "overturned by a step",
        "parties told to wait",
        Pause::PortCrowded.name(),
    ];
    assert_holds_through(&conduct(Kind::Crowd, 16, cores()), &events);
}

#[test]
fn log_time_waits_while_parties_cannot_be_heard_and_the_leader_says_why() {
    let reasons = Pause::ALL.into_iter().filter(|&it| it != Pause::PortCrowded).map(Pause::name);
    let events = Vec::from_iter(reasons.chain(["final answers", "overturned by a step"]));
    assert_holds_through(&conduct(Kind::Clock, 32, cores()), &events);
}

#[test]
fn steered_orders_keep_every_promise() {
    let events = ["overturned by a step", "steered purchases", "purchases billed as cached"];
    assert_holds_through(&conduct(Kind::Steered, 24, cores()), &events);
}

#[test]
fn a_customer_that_races_its_requests_pays_for_all_that_it_reads_and_harms_no_other_key() {
    let events =
        ["races that ended early", "races that were served whole", "races that were refused"];
    assert_holds_through(&conduct(Kind::Customers, 48, cores()), &events);
}

#[test]
fn every_batch_is_served_whatever_its_server_is_short_of() {
    assert_holds_through(&conduct(Kind::Batches, 48, cores()), &["purchases that waited for room"]);
}

#[test]
fn shortened_orders_end_the_bill_and_cost_no_honest_server_its_collateral() {
    let events = [
        "orders that found a server full",
        "purchases ended at a stop string",
        "purchases ended by a hang-up",
        "tokens signed past a shortened claim",
    ];
    assert_holds_through(&conduct(Kind::Shortened, 160, cores()), &events);
}

#[test]
fn a_restore_loses_nothing_from_before_its_backup_and_parties_play_on() {
    let events =
        ["overturned by a step", "restarts in a new epoch", "restores", "histories reopened"];
    assert_holds_through(&conduct(Kind::Restores, 24, cores()), &events);
}

#[test]
fn each_transfer_and_payout_is_made_once_through_restarts_lost_replicas_and_restores() {
    let events = [
        "overturned by a step",
        "restores",
        "transfers",
        "transfers repeated",
        "redemptions paid",
        "redemptions burned again",
        "undone payments refused",
    ];
    assert_holds_through(&conduct(Kind::Transfers, 16, cores()), &events);
}

#[test]
fn every_answer_keeps_the_terms_of_its_claim_while_the_operator_changes_them() {
    let events = ["amendments beside open games", "audits passed", "overturned by a step"];
    assert_holds_through(&conduct(Kind::Amendments, 16, cores()), &events);
}

#[test]
fn an_operator_who_vouches_for_every_waiting_replica_loses_nothing() {
    let events = ["disks wiped", "overturned by a step", "vouches", "vouches refused"];
    assert_holds_through(&conduct(Kind::Vouches, 32, cores()), &events);
}

#[test]
fn most_disks_are_lost_and_the_judge_gives_up_nothing_but_what_a_salvage_does() {
    let events = [
        "five empty disks",
        "given-up disks that stopped",
        "lost disks found",
        "overturned by a step",
        "restarts in a new epoch",
        "salvages",
        "mirrors that follow a salvage",
    ];
    assert_holds_through(&conduct(Kind::Salvages, 32, cores()), &events);
}

/// C14. Its batches waited for the quota of refused transactions.
#[test]
fn a_flooders_batches_are_answered_within_seconds_of_its_flood() {
    let (kind, threads) = (Some(Kind::Faults), NonZeroUsize::MIN);
    let campaign = Campaign { seed: 880_000_224, runs: 1, kind, threads, stops_early: true };
    assert_holds_through(&campaign.conduct(|_, _| {}).unwrap(), &["floods"]);
}

#[test]
fn a_seed_gives_the_same_runs_on_any_number_of_threads() {
    for (kind, runs) in [
        (Kind::Faults, 10),
        (Kind::Deadlines, 4),
        (Kind::Overload, 2),
        (Kind::Standby, 3),
        (Kind::Audits, 4),
        (Kind::Orphans, 3),
        (Kind::Finality, 3),
        (Kind::Consents, 2),
        (Kind::Restores, 2),
        (Kind::Clock, 2),
        (Kind::Leaders, 2),
        (Kind::Crowd, 2),
        (Kind::Vouches, 2),
        (Kind::Salvages, 2),
    ] {
        let [alone, together] = [1, 5].map(|it| conduct(kind, runs, it.try_into().unwrap()));
        assert_eq!(alone, together);
    }
}

#[test]
#[ignore = "takes an hour or two of processor time"]
fn every_promise_holds_in_thousands_of_runs() {
    for (kind, runs) in [
        (Kind::Faults, 10_000),
        (Kind::Deadlines, 2000),
        (Kind::Overload, 500),
        (Kind::Standby, 2000),
        (Kind::Siege, 2000),
        (Kind::Audits, 2000),
        (Kind::Orphans, 2000),
        (Kind::Finality, 2000),
        (Kind::Consents, 1000),
        (Kind::Links, 2000),
        (Kind::Hangs, 1000),
        (Kind::Reads, 500),
        (Kind::Steered, 1000),
        (Kind::Shortened, 1000),
        (Kind::Batches, 500),
        (Kind::Customers, 500),
        (Kind::Restores, 1000),
        (Kind::Clock, 1000),
        (Kind::Leaders, 1000),
        (Kind::Crowd, 500),
        (Kind::Vouches, 1000),
        (Kind::Salvages, 1000),
    ] {
        assert_holds_through(&conduct(kind, runs, cores()), &[]);
    }
}

/// X18. One of the three needed a snapshot, and each leader first waited out the two that were cut off.
#[test]
fn log_time_keeps_its_pace_through_two_elections_among_three_replicas() {
    let threads = NonZeroUsize::MIN;
    let campaign = Campaign { seed: 640_100_428, runs: 1, kind: None, threads, stops_early: true };
    let summary = campaign.conduct(|_, _| {}).unwrap();
    assert_holds_through(&summary, &[]);
}

fn assert_seed_holds(seed: u64) {
    let threads = NonZeroUsize::MIN;
    let campaign = Campaign { seed, runs: 1, kind: None, threads, stops_early: true };
    assert_holds_through(&campaign.conduct(|_, _| {}).unwrap(), &[]);
}

/// X34. Neither could reach the witness that their leader saw.
#[test]
fn log_time_keeps_its_pace_while_two_followers_need_one_snapshot() {
    assert_seed_holds(880_000_153);
}

#[test]
fn log_time_keeps_its_pace_when_a_question_about_a_snapshot_is_lost() {
    assert_seed_holds(370_004_281);
    assert_seed_holds(380_003_736);
}

/// The cheater itself plays the game for which its standby has enrolled, and loses it by a step.
#[test]
fn a_standby_that_enrols_before_its_replay_has_ended_makes_no_move_for_a_lie() {
    assert_seed_holds(380_007_210);
}

/// X34. A pause fell within the flush of each vote, and was taken for a slow disk.
#[test]
fn log_time_keeps_its_pace_after_slow_disks_have_spoiled_an_election() {
    assert_seed_holds(880_000_664);
}

/// One of the four installs the only holder's anchor first. The other three must notice that it is a witness.
#[test]
fn log_time_keeps_its_pace_while_four_replicas_need_a_snapshot_from_one() {
    let threads = NonZeroUsize::MIN;
    let kind = Some(Kind::Vouches);
    let campaign = Campaign { seed: 56, runs: 1, kind, threads, stops_early: true };
    assert_holds_through(&campaign.conduct(|_, _| {}).unwrap(), &["snapshots installed"]);
}

#[test]
fn log_time_soon_goes_on_after_four_replicas_have_stalled_beside_a_silent_one() {
    [1_430_045_443, 1_430_052_816].into_iter().for_each(assert_seed_holds);
}

#[test]
fn log_time_keeps_its_pace_through_jumps_of_several_leaders_clocks() {
    [1_430_041_280, 1_430_066_568].into_iter().for_each(assert_seed_holds);
}

#[test]
fn log_time_soon_goes_on_when_a_quorum_needs_two_snapshots_that_have_no_witness() {
    assert_seed_holds(1_430_074_624);
}

#[test]
fn log_time_does_not_wait_for_a_crowd_whose_goodbyes_were_read_while_nobody_led() {
    for seed in [207, 489, 574] {
        let (kind, threads) = (Some(Kind::Crowd), NonZeroUsize::MIN);
        let campaign = Campaign { seed, runs: 1, kind, threads, stops_early: true };
        assert_holds_through(&campaign.conduct(|_, _| {}).unwrap(), &[]);
    }
}

/// The watcher has two keys, and six open games when it restarts. It has no time to find those lies again.
#[test]
fn a_restarted_watcher_spends_its_time_on_the_lies_that_it_has_not_challenged() {
    assert_seed_holds(1_830_011_205);
}

/// One run for each role, far from the judge or beside slow disks.
#[test]
fn a_party_that_comes_back_spends_no_more_of_its_allowance_than_it_was_away() {
    let events = ["looks at a thousand owed moves", "slow reads of tokens", "overturned by a step"];
    assert_holds_through(&conduct(Kind::Comebacks, 7, cores()), &events);
}
