//! Putting into words what keeps a run from ending.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tollgate_protocol::LogTime;

use super::tally::Tally;
use crate::control::Ending;

/// The end of a progress line at log time `now`. It is empty while nothing is late.
pub fn describe(tally: &Tally, now: LogTime) -> String {
    let waits = [purchases(tally), verdicts(tally, now), surge(tally), tally.last_wait.clone()];
    let waits = Vec::from_iter(waits.into_iter().flatten());
    if waits.is_empty() { String::new() } else { format!("; waiting for {}", waits.join("; ")) }
}

/// The same for a run that is given up, when even what is not late yet is stuck.
pub fn describe_end(tally: &Tally, now: LogTime) -> String {
    let unsettled = tally.unsettled.first().map(|ticket| {
        format!("; {} contested answers were unsettled, such as {ticket:?}", tally.unsettled.len())
    });
    unsettled.unwrap_or_default() + &describe(tally, now)
}

/// What the purchases that never ended were last told, the commonest first. Ids and numbers make no difference.
pub fn last_words(tally: &Tally) -> Vec<String> {
    let mut groups = BTreeMap::new();
    for (ticket, why) in &tally.overdue {
        let why = why.as_deref().unwrap_or("nothing");
        let gist = Vec::from_iter(why.split(' ').filter(|word| !word.contains(char::is_numeric)));
        groups.entry(gist).or_insert((0, ticket, why)).0 += 1;
    }
    let mut groups = Vec::from_iter(groups.into_values());
    groups.sort_by_key(|&(count, ..)| Reverse(count));
    let line = |(count, ticket, why)| {
        format!("{count} purchases, such as {ticket:?}, were last told: {why}")
    };
    groups.into_iter().map(line).collect()
}

fn purchases(tally: &Tally) -> Option<String> {
    let (ticket, why) = tally.overdue.iter().min_by_key(|(_, why)| why.is_none())?;
    let why = why.as_ref().map_or_else(String::new, |why| format!(" ({why})"));
    Some(format!("{} overdue purchases, such as {ticket:?}{why}", tally.overdue.len()))
}

fn verdicts(tally: &Tally, now: LogTime) -> Option<String> {
    let late = |ticket| match tally.purchases.get(ticket)?.ending {
        Ending::Bought(stub) if stub.window_closes_at < now => Some(stub.answer),
        _ => None,
    };
    let late = Vec::from_iter(tally.unsettled.iter().filter_map(late));
    let first = late.iter().min()?;
    Some(format!("{} verdicts past their windows, such as on answer {first}", late.len()))
}

fn surge(tally: &Tally) -> Option<String> {
    let open = tally.surged - tally.surge_receipts.len() as u64;
    (open > 0).then(|| format!("{open} receipts of the surge"))
}
