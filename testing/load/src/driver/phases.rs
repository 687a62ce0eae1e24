//! Where a storm's time went: when each process finished each phase, and how long it waited for the judge.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::figures::{Figure, Spread};
use super::storm_log::StormLog;
use super::tally::Tally;
use crate::clock::Moment;
use crate::plan::Share;

/// `testing/load/README.md` says what each figure means.
#[derive(Clone, Debug, Serialize)]
pub struct Phases {
    began_s: Figure,
    check_s: Spread,
    checking_cpu_s: Figure,
    checked: Finishes,
    challenged: Finishes,
    defended: Finishes,
    settled: Finishes,
    challenge_batch_ms: Spread,
    move_batch_ms: Spread,
    watchers_in_flight: Spread,
    servers_in_flight: Spread,
}

/// When the processes finished one phase, in seconds from the first storm's start.
#[derive(Clone, Debug, Serialize)]
struct Finishes {
    #[serde(flatten)]
    spread: Spread,
    by_share: BTreeMap<String, Figure>,
}

impl Finishes {
    /// A share that was restarted finishes when the last of its processes does.
    fn of(began: Moment, ends: impl Iterator<Item = (Share, Moment)>) -> Self {
        let mut last = BTreeMap::<_, Moment>::new();
        for (share, end) in ends {
            last.entry(share).and_modify(|it| *it = end.max(*it)).or_insert(end);
        }
        // Checks may well end before the storm begins.
        let seconds = |end: &Moment| (end.0 as f64 - began.0 as f64) / 1e6;
        Self {
            spread: Spread::of(last.values().map(seconds)),
            by_share: last.iter().map(|(it, end)| (it.to_string(), Figure(seconds(end)))).collect(),
        }
    }
}

impl Phases {
    /// `began` is when the first challenge fell due.
    pub fn of(tally: &Tally, zero: Moment, began: Moment) -> Option<Self> {
        let logs = |is_wanted: fn(Share) -> bool| {
            let wanted = tally.lives.iter().filter(move |life| is_wanted(life.share));
            wanted.map(|life| (life.share, &life.storm_log))
        };
        let finishes = |is_wanted, end: fn(&StormLog) -> Option<Moment>| {
            Finishes::of(began, logs(is_wanted).filter_map(|(share, log)| Some((share, end(log)?))))
        };
        let batch_ms = |has_challenges| {
            let all = logs(|_| true).flat_map(|(_, log)| &log.exchanges);
            let of_kind = all.filter(|it| it.has_challenges == has_challenges);
            let in_storm = of_kind.filter(|it| it.sent >= began);
            Spread::of(in_storm.map(|it| it.answered.since(it.sent).as_secs_f64() * 1e3))
        };
        let in_flight =
            |is_wanted| Spread::of(logs(is_wanted).filter_map(|it| it.1.share_in_flight(began)));
        let checks = logs(Share::has_watchers).flat_map(|(_, log)| &log.found);
        let check_s = checks.filter_map(|(ticket, at)| {
            Some(at.since(tally.purchases.get(ticket)?.ended).as_secs_f64())
        });
        let phases = Self {
            began_s: Figure(began.since(zero).as_secs_f64()),
            check_s: Spread::of(check_s),
            checking_cpu_s: Figure(logs(Share::has_watchers).map(|it| it.1.checking_cpu_s).sum()),
            checked: finishes(Share::has_watchers, |log| log.found.iter().map(|it| it.1).max()),
            challenged: finishes(Share::has_watchers, |log| log.last_answer(true)),
            defended: finishes(Share::has_storm_servers, |log| log.last_answer(false)),
            settled: finishes(Share::has_watchers, |log| log.last_verdict),
            challenge_batch_ms: batch_ms(true),
            move_batch_ms: batch_ms(false),
            watchers_in_flight: in_flight(Share::has_watchers),
            servers_in_flight: in_flight(Share::has_storm_servers),
        };
        (phases.challenged.spread.count > 0).then_some(phases)
    }
}

impl fmt::Display for Phases {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "  checks, s        {}; {:.1} s of CPU", self.check_s, self.checking_cpu_s.0)?;
        writeln!(f, "  challenged, s    {}", self.challenged.spread)?;
        writeln!(f, "  move batches, ms {}", self.move_batch_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Moment {
        Moment(ms * 1000)
    }

    #[test]
    fn a_restarted_share_finishes_once_and_a_check_may_end_before_the_storm() {
        let ends = [(0, 3000), (1, 500), (0, 1500)].map(|(it, ms)| (Share::Watchers(it), at(ms)));
        let Finishes { spread, .. } = Finishes::of(at(1000), ends.into_iter());
        assert_eq!(
            (spread.count, spread.p50, spread.max),
            (2, Some(Figure(-0.5)), Some(Figure(2.0)))
        );
    }
}
