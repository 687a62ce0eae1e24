//! The searches. With `--nocapture` each prints its size, or the schedule that it found.

use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model};

use super::rule::Rule;
use super::{Budget, CAUGHT_UP, NO_LOSS, ONE_LEADER, PROGRESS, Scope};

const ONE_BOOT: Budget = Budget {
    proposals: 1,
    campaigns: 0,
    barriers: 0,
    boots: 1,
    power_cuts: 0,
    wipes: 0,
    copies: 0,
    restores: 0,
    vouches: 0,
    replacements: 0,
    moves_back: 0,
    waits: 0,
    salvages: 0,
    returns: 0,
};
const REPLACEMENT: Budget = Budget { boots: 0, replacements: 1, ..ONE_BOOT };

/// Five replicas, checked for safety.
fn five(budget: Budget) -> Scope {
    Scope {
        rule: Rule::Shipped,
        replicas: 5,
        fresh: false,
        salvaged: false,
        roll_calls: true,
        progress: false,
        budget,
    }
}

/// Three replicas, of which one may be lost, allow longer schedules and the check of progress.
fn three(budget: Budget) -> Scope {
    Scope { replicas: 3, progress: true, ..five(budget) }
}

fn without_roll_calls(budget: Budget) -> Scope {
    Scope { roll_calls: false, ..five(budget) }
}

fn checker(scope: Scope) -> CheckerBuilder<Scope> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    scope.checker().threads(threads.min(8))
}

fn holds(scope: Scope) {
    let checker = checker(scope).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} states: {scope:?}", checker.unique_state_count());
    checker.assert_properties();
}

fn breaks(rule: Rule, property: &'static str, scope: Scope) {
    let found = HasDiscoveries::AnyOf([property].into());
    let checker = checker(Scope { rule, ..scope }).finish_when(found).spawn_bfs().join();
    println!("{rule:?}: {:?}", checker.assert_any_discovery(property).into_actions());
}

#[test]
fn a_barrier_is_safe_against_a_rival_campaign() {
    holds(without_roll_calls(Budget { campaigns: 1, barriers: 1, ..ONE_BOOT }));
}

#[test]
fn barriers_are_safe_when_two_disks_are_lost() {
    holds(without_roll_calls(Budget { barriers: 2, boots: 2, ..ONE_BOOT }));
}

#[test]
fn one_lost_disk_is_safe_and_recovers_whoever_else_is_gone() {
    holds(Scope { progress: true, ..five(Budget { barriers: 1, ..ONE_BOOT }) });
}

#[test]
fn rejoining_is_safe_and_recovers_across_elections() {
    holds(three(Budget { campaigns: 2, barriers: 1, ..ONE_BOOT }));
}

#[test]
fn a_power_cut_with_a_lost_disk_is_safe_and_recovers() {
    holds(three(Budget { power_cuts: 1, ..ONE_BOOT }));
}

#[test]
fn a_fresh_cluster_comes_up_even_if_a_disk_is_lost_meanwhile() {
    holds(Scope { fresh: true, ..three(Budget { campaigns: 1, waits: 2, ..ONE_BOOT }) });
}

#[test]
#[ignore = "searches millions of states"]
fn roll_calls_and_barriers_are_safe_and_recover_when_two_disks_are_lost() {
    holds(Scope { progress: true, ..five(Budget { barriers: 1, boots: 2, ..ONE_BOOT }) });
}

#[test]
#[ignore = "searches millions of states"]
fn a_roll_call_is_safe_against_a_rival_campaign() {
    holds(five(Budget { campaigns: 1, ..ONE_BOOT }));
}

#[test]
#[ignore = "searches millions of states"]
fn barriers_are_safe_against_a_rival_campaign_when_two_disks_are_lost() {
    holds(without_roll_calls(Budget { campaigns: 1, barriers: 2, boots: 2, ..ONE_BOOT }));
}

#[test]
#[ignore = "searches millions of states"]
fn every_kind_of_fault_together_is_safe_and_recovers() {
    holds(three(Budget {
        proposals: 1,
        campaigns: 1,
        barriers: 1,
        boots: 2,
        power_cuts: 1,
        ..ONE_BOOT
    }));
}

#[test]
#[ignore = "searches millions of states"]
fn a_power_cut_of_five_is_safe_and_recovers() {
    holds(Scope { progress: true, ..five(Budget { boots: 0, power_cuts: 1, ..ONE_BOOT }) });
}

#[test]
fn without_the_gate_one_lost_disk_loses_an_entry() {
    breaks(Rule::Ungated, NO_LOSS, without_roll_calls(ONE_BOOT));
}

#[test]
fn without_the_gate_a_forgotten_vote_elects_two_leaders_in_a_term() {
    breaks(Rule::Ungated, ONE_LEADER, three(Budget { campaigns: 2, ..ONE_BOOT }));
}

#[test]
fn asking_a_quorum_misses_an_acknowledgement_that_the_leader_still_counts() {
    breaks(Rule::AskQuorum, NO_LOSS, without_roll_calls(ONE_BOOT));
}

#[test]
fn asking_a_quorum_and_its_leader_misses_a_vote_that_a_candidate_still_counts() {
    let scope = without_roll_calls(Budget { campaigns: 1, ..ONE_BOOT });
    breaks(Rule::AskQuorumAndLeader, NO_LOSS, scope);
}

#[test]
fn one_roll_call_misses_an_entry_that_moves_while_it_is_called() {
    breaks(Rule::OneCall, NO_LOSS, five(Budget { boots: 2, ..ONE_BOOT }));
}

#[test]
#[ignore = "searches millions of states"]
fn two_roll_calls_miss_it_too_unless_the_same_runs_answer() {
    breaks(Rule::IgnoreBoots, NO_LOSS, five(Budget { boots: 2, ..ONE_BOOT }));
}

#[test]
fn a_replica_that_keeps_its_old_term_helps_a_deposed_leader_commit() {
    breaks(Rule::KeepTerm, NO_LOSS, three(Budget { campaigns: 1, ..ONE_BOOT }));
}

#[test]
fn a_bound_that_is_never_lowered_can_bar_every_candidate() {
    breaks(Rule::KeepBound, PROGRESS, three(Budget { power_cuts: 1, ..ONE_BOOT }));
}

#[test]
fn a_successor_that_joins_by_a_barrier_is_safe_beside_its_predecessor() {
    holds(without_roll_calls(Budget { barriers: 1, moves_back: 1, ..REPLACEMENT }));
    holds(without_roll_calls(Budget { proposals: 0, campaigns: 1, barriers: 1, ..REPLACEMENT }));
}

#[test]
fn a_successor_is_safe_beside_its_predecessor_when_a_peer_loses_its_disk() {
    holds(without_roll_calls(Budget { barriers: 2, boots: 1, ..REPLACEMENT }));
}

#[test]
fn a_successor_that_joins_by_a_roll_call_is_safe_beside_its_predecessor() {
    holds(five(Budget { moves_back: 1, ..REPLACEMENT }));
}

#[test]
fn a_replacement_is_safe_and_recovers_across_an_election_or_a_power_cut() {
    holds(three(Budget { campaigns: 1, barriers: 1, ..REPLACEMENT }));
    holds(three(Budget { power_cuts: 1, ..REPLACEMENT }));
}

#[test]
fn empty_disks_lose_nothing_however_many_they_are_and_whoever_is_vouched_for() {
    holds(three(Budget { boots: 0, campaigns: 1, wipes: 2, vouches: 1, ..ONE_BOOT }));
    holds(three(Budget { boots: 0, power_cuts: 1, wipes: 2, vouches: 1, ..ONE_BOOT }));
}

#[test]
fn without_the_roster_a_predecessor_under_the_same_name_loses_an_entry() {
    breaks(Rule::SameName, NO_LOSS, without_roll_calls(Budget { barriers: 1, ..REPLACEMENT }));
}

#[test]
fn going_by_addresses_loses_an_entry_when_a_move_is_taken_back() {
    let budget = Budget { barriers: 1, ..REPLACEMENT };
    holds(Scope { rule: Rule::ByAddress, ..without_roll_calls(budget) });
    breaks(Rule::ByAddress, NO_LOSS, without_roll_calls(Budget { moves_back: 1, ..budget }));
}

#[test]
fn a_roster_that_is_not_passed_on_lets_the_predecessor_vote() {
    breaks(Rule::NoHearsay, NO_LOSS, without_roll_calls(Budget { barriers: 1, ..REPLACEMENT }));
}

#[test]
fn a_roster_that_is_not_on_disk_lets_the_predecessor_back_when_its_peers_restart() {
    let scope = Scope { progress: false, ..three(Budget { boots: 2, ..REPLACEMENT }) };
    holds(scope);
    breaks(Rule::ForgetRoster, NO_LOSS, scope);
}

#[test]
fn counting_empty_disks_as_witnesses_loses_an_entry() {
    breaks(Rule::CountEmptyDisks, NO_LOSS, three(Budget { boots: 0, wipes: 2, ..ONE_BOOT }));
}

#[test]
fn vouching_for_an_empty_disk_loses_an_entry() {
    let budget = Budget { boots: 0, wipes: 1, vouches: 1, ..ONE_BOOT };
    breaks(Rule::VouchForEmptyDisks, NO_LOSS, without_roll_calls(budget));
}

#[test]
fn a_salvage_takes_over_only_the_disks_that_there_were() {
    let budget = Budget { proposals: 0, boots: 0, campaigns: 2, wipes: 2, ..ONE_BOOT };
    let scope = Scope { salvaged: true, progress: false, ..three(budget) };
    holds(scope);
    breaks(Rule::NameAnyDisk, NO_LOSS, scope);
}

#[test]
fn copies_that_are_known_for_such_lose_nothing_however_many_they_are() {
    let budget = Budget { boots: 0, campaigns: 1, copies: 2, vouches: 1, ..ONE_BOOT };
    let scope = Scope { progress: false, ..three(budget) };
    holds(scope);
    breaks(Rule::TrustCopies, NO_LOSS, scope);
}

#[test]
fn a_restored_disk_that_joins_a_living_judge_excuses_no_later_loss() {
    let budget = Budget { boots: 0, barriers: 1, restores: 1, wipes: 2, ..ONE_BOOT };
    holds(Scope { progress: false, ..three(Budget { campaigns: 1, ..budget }) });
    let scope = Scope { progress: false, ..three(Budget { waits: 1, ..budget }) };
    holds(scope);
    breaks(Rule::StayRestored, NO_LOSS, scope);
}

#[test]
fn a_living_judge_recovers_beside_a_restored_disk() {
    holds(three(Budget { boots: 0, barriers: 1, restores: 1, power_cuts: 1, ..ONE_BOOT }));
}

#[test]
fn no_judge_is_founded_a_second_time_when_every_disk_is_emptied() {
    let budget = Budget { boots: 0, campaigns: 1, wipes: 3, waits: 2, ..ONE_BOOT };
    let scope = Scope { progress: false, ..three(budget) };
    holds(scope);
    breaks(Rule::FoundAgain, NO_LOSS, scope);
}

#[test]
fn a_salvaged_judge_waits_again_if_the_log_that_it_goes_on_from_is_lost() {
    let budget = Budget { boots: 0, campaigns: 1, wipes: 1, vouches: 1, ..ONE_BOOT };
    let scope = Scope { salvaged: true, progress: false, ..three(budget) };
    holds(scope);
    breaks(Rule::IgnoreStart, NO_LOSS, scope);
}

#[test]
fn a_disk_that_a_salvage_gave_up_is_no_witness_when_it_comes_back() {
    let budget = Budget { proposals: 0, boots: 0, campaigns: 1, wipes: 1, returns: 1, ..ONE_BOOT };
    let scope = Scope { salvaged: true, progress: false, ..three(budget) };
    holds(scope);
    breaks(Rule::MixHistories, NO_LOSS, scope);
}

#[test]
fn a_salvage_or_a_restore_at_any_moment_keeps_the_longest_log_and_all_that_follows() {
    let safety = |budget| Scope { progress: false, ..three(budget) };
    let budget = Budget { boots: 0, campaigns: 1, barriers: 1, ..ONE_BOOT };
    let salvage = safety(Budget { wipes: 2, salvages: 1, ..budget });
    holds(salvage);
    breaks(Rule::VoteByOldBound, NO_LOSS, salvage);
    holds(safety(Budget { wipes: 1, restores: 1, waits: 1, ..budget }));
    holds(safety(Budget { proposals: 0, barriers: 0, wipes: 3, salvages: 2, ..budget }));
}

#[test]
fn a_vote_that_does_not_wait_for_the_candidates_log_comes_early_after_a_power_cut() {
    let scope =
        Scope { progress: false, ..three(Budget { campaigns: 2, power_cuts: 1, ..ONE_BOOT }) };
    holds(scope);
    breaks(Rule::VoteEarly, CAUGHT_UP, scope);
}
