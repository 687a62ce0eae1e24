//! What one process of watchers or of a storm's servers has told of its games.

use crate::clock::Moment;
use crate::control::{Exchange, Note, Spent};
use crate::plan::Ticket;

#[derive(Default)]
pub struct StormLog {
    /// When its replays showed each wrong answer.
    pub found: Vec<(Ticket, Moment)>,
    /// The processor time that it had used by the last of those.
    pub checking_cpu_s: f64,
    pub exchanges: Vec<Exchange>,
    pub last_verdict: Option<Moment>,
}

impl StormLog {
    pub fn handle_note(&mut self, note: &Note, spent: &Spent) {
        match *note {
            Note::Found { ticket, at } => {
                self.found.push((ticket, at));
                self.checking_cpu_s = spent.cpu_s;
            }
            Note::Exchanged(exchange) => self.exchanges.push(exchange),
            Note::Verdict { at, .. } => self.last_verdict = self.last_verdict.max(Some(at)),
            _ => {}
        }
    }

    /// When the judge answered its last batch of challenges, or of moves.
    pub fn last_answer(&self, has_challenges: bool) -> Option<Moment> {
        let of_kind = self.exchanges.iter().filter(|it| it.has_challenges == has_challenges);
        of_kind.map(|it| it.answered).max()
    }

    /// The share of the time from `began` to its last answer in which a batch was with the judge.
    pub fn share_in_flight(&self, began: Moment) -> Option<f64> {
        let mut spans = Vec::from_iter(self.exchanges.iter().map(|it| (it.sent, it.answered)));
        spans.sort();
        let mut covered_until = began;
        let mut covered_s = 0.0;
        for (sent, answered) in spans {
            covered_s += answered.since(sent.max(covered_until)).as_secs_f64();
            covered_until = covered_until.max(answered);
        }
        (covered_until > began).then(|| covered_s / covered_until.since(began).as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Moment {
        Moment(ms * 1000)
    }

    #[test]
    fn batches_that_overlap_or_came_before_the_storm_are_in_flight_once_or_not_at_all() {
        let exchange = |(sent, answered)| Exchange {
            has_challenges: false,
            sent: at(sent),
            answered: at(answered),
        };
        let exchanges = [(180, 200), (10, 20), (110, 140), (90, 130), (115, 120)].map(exchange);
        let log = StormLog { exchanges: exchanges.into(), ..StormLog::default() };
        assert_eq!(log.share_in_flight(at(100)).map(|it| (it * 100.0).round()), Some(60.0));
        assert_eq!(log.share_in_flight(at(200)), None);
    }
}
