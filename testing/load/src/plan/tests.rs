use std::num::NonZeroU32;
use std::time::Duration;

use serde_json::{Value, json};

use super::*;

fn plan(changes: Value) -> Plan {
    let mut workload: Value =
        serde_json::from_str(include_str!("../../../workloads/smoke.json")).unwrap();
    workload.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    Plan::new(Workload::parse(&workload.to_string()).unwrap()).unwrap()
}

#[test]
fn the_seed_fixes_every_draw() {
    let draws = |seed: u64| {
        let plan = plan(json!({ "seed": seed }));
        let wishes = plan.arrivals().take(20).map(|(ticket, at)| (plan.wish(ticket, 256), at));
        (wishes.collect::<Vec<_>>(), plan.contests().collect::<Vec<_>>())
    };
    assert_eq!(draws(1), draws(1));
    assert!(draws(1).0 != draws(2).0 && draws(1).1 != draws(2).1);
}

#[test]
fn arrivals_follow_each_steps_rate_with_the_burstiness_asked_for() {
    let plan = plan(json!({ "rate": [[100, 500], [10, 0], [100, 2000]], "burst_cv": 3 }));
    let times = plan.arrivals().map(|(_, at)| at.as_secs_f64()).take_while(|&at| at < 310.0);
    let times: Vec<_> = times.collect();
    let within = |from, to| times.iter().filter(|&at| (from..to).contains(at)).count() as f64;
    assert_eq!(within(100.0, 110.0), 0.0);
    for (count, expected) in [(within(0.0, 100.0), 5e4), (within(110.0, 310.0), 4e5)] {
        assert!((count / expected - 1.0).abs() < 0.05, "{count} against {expected}");
    }
    let gaps: Vec<_> = times[100_000..].windows(2).map(|it| (it[1] - it[0]) * 2000.0).collect();
    let variance = gaps.iter().map(|gap| (gap - 1.0).powi(2)).sum::<f64>() / gaps.len() as f64;
    assert!((variance.sqrt() - 3.0).abs() < 0.1, "{}", variance.sqrt());
}

#[test]
fn arrivals_are_even_without_burstiness_and_end_with_a_rate_of_zero() {
    let plan = plan(json!({ "rate": [[3.5, 1], [1, 0]], "burst_cv": 0 }));
    let times: Vec<_> = plan.arrivals().map(|(_, at)| at).collect();
    assert_eq!(times, [1, 2, 3].map(Duration::from_secs));
}

#[test]
fn exactly_the_stated_share_is_wrong_and_only_those_get_honest_challengers() {
    let challengers = |it: Contest| (it.cheat.is_some(), it.watchers.len());
    let mut contests: Vec<_> = plan(json!({})).contests().map(challengers).collect();
    contests.sort();
    assert_eq!(contests, [&[(false, 0); 5][..], &[(true, 3); 15]].concat());
}

#[test]
fn lost_watchers_have_a_process_of_their_own_and_leave_each_wrong_answer_a_challenger() {
    let plan =
        plan(json!({ "faults": [{ "at_s": 1, "do": "lose", "on": "watchers", "count": 4 }] }));
    let is_lost = |member: &Member| plan.is_lost(*member);
    for contest in plan.contests().filter(|contest| contest.cheat.is_some()) {
        assert!(!contest.watchers.iter().all(|&watcher| is_lost(&Member::Watcher(watcher))));
    }
    let one = NonZeroU32::MIN;
    for members in
        plan.shares(Split { users: one, servers: one, watchers: one, shipped: false }).values()
    {
        assert!(members.iter().all(is_lost) || !members.iter().any(is_lost));
    }
}

#[test]
fn the_stated_share_of_tokens_repeats_the_same_users_last_prompt_and_lengths_keep_their_law() {
    let wishes = |share: f64| {
        let plan = plan(json!({ "repeat_share": share, "prompt_tokens": [100, 1.28, 1900] }));
        // Any process may ask for any purchase first.
        let mut wishes =
            Vec::from_iter((0..2000).rev().map(|it| plan.wish(Ticket::Ordinary(it), 65_536)));
        wishes.reverse();
        wishes
    };
    let lengths = |wishes: &[Wish]| Vec::from_iter(wishes.iter().map(|wish| wish.prompt.len()));
    for share in [0.0, 0.33, 0.86] {
        let wishes_at_share = wishes(share);
        assert_eq!(lengths(&wishes_at_share), lengths(&wishes(0.0)));
        let mut last = BTreeMap::new();
        let mut repeated = 0;
        for Wish { user, prompt, .. } in &wishes_at_share {
            let earlier = last.insert(user, prompt).into_iter().flatten();
            repeated += earlier.zip(prompt).take_while(|(old, new)| old == new).count();
        }
        let measured = repeated as f64 / lengths(&wishes_at_share).iter().sum::<usize>() as f64;
        assert!((measured - share).abs() < 0.01, "{measured} against {share}");
    }
}

#[test]
fn a_surge_follows_the_steps_of_its_rate() {
    let plan = plan(json!({ "surge": { "rate": [[1, 0], [2, 1], [1, 2]] } }));
    let surge = plan.workload.surge.unwrap();
    let times = Vec::from_iter((0..surge.claims()).map(|index| surge.due(index).as_secs_f64()));
    assert_eq!(times, [1.0, 2.0, 3.0, 3.5]);
}
