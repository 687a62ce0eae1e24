//! How long a server's move really takes on this machine.
//!
//! A server declares one speed, from its long batches. Some answers replay more slowly than that: very
//! short ones, and on a GPU steered ones. So each claim states [the speed](ReplayRates::speed_for) at which its
//! answer can be defended.

use tollgate_protocol::{Lengths, Manifest, Side, Speed, Work};

/// A move is allowed so many times what the trials say that it takes.
const MARGIN: f64 = 1.5;

/// How many times the floor speed all of a server's workers have together, for each
/// [kind of work](tollgate_player::ReplayTrial).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are the kinds of `ReplayTrial`")]
pub struct ReplayRates {
    pub shortest: Speed,
    pub prompt: Speed,
    pub output: Speed,
    pub steered: Speed,
    pub late: Speed,
}

impl ReplayRates {
    /// Those of a machine that can defend every kind of answer at about `speed`.
    pub fn even(speed: Speed) -> Self {
        let rate = Speed::new(2 * speed.floors());
        Self { shortest: rate, prompt: rate, output: rate, steered: rate, late: rate }
    }

    /// The time that the worst move on an answer of these `lengths` adds to a backlog.
    pub fn time_for(&self, manifest: &Manifest, lengths: Lengths) -> Work {
        let floor = &manifest.floor;
        let cost = |rate: Speed| 1.0 / rate.floors() as f64;
        let batch_ns = |positions: f64| positions * floor.prefill_ns as f64;
        let attention_ns = |positions: f64| positions * positions / 2.0 * floor.attention_ns as f64;

        // Whatever a late batch takes beyond an early one is put down to its attention.
        let context = f64::from(manifest.context);
        let late_share = attention_ns(context) / (attention_ns(context) + batch_ns(context));
        let extra = (cost(self.late) - cost(self.prompt)).max(0.0);
        let attention_cost = cost(self.prompt) + extra / late_share.max(f64::EPSILON);

        let (rate, steer_ns) = match lengths.steering {
            0 => (self.output, 0),
            _ => (self.steered, floor.steer_ns),
        };
        let (positions, sampled) = (f64::from(lengths.positions()), f64::from(lengths.output));
        let parts = [
            (batch_ns(positions - sampled), cost(self.prompt)),
            (batch_ns(sampled) + sampled * steer_ns as f64, cost(rate)),
            (attention_ns(positions), attention_cost),
        ];
        let whole_ns = manifest.worst_move(Side::Server, lengths).0 as f64 * 1000.0;
        let rest_ns = (whole_ns - parts.iter().map(|(ns, _)| ns).sum::<f64>()).max(0.0);
        let replay_ns: f64 = parts.iter().map(|(ns, cost)| ns * cost).sum();
        Work(((replay_ns + rest_ns * cost(self.shortest)) / 1000.0).ceil() as u64)
    }

    /// The [least time](tollgate_protocol::LeastMove) to declare for a further move. That finds the trace in
    /// hand, so it takes no longer than a whole move on the shortest answer.
    pub fn least_move(&self, manifest: &Manifest) -> Work {
        let shortest = Lengths::plain(1, 1);
        let needed = Work((self.time_for(manifest, shortest).0 as f64 * MARGIN) as u64);
        needed.min(manifest.worst_move(Side::Server, shortest))
    }

    /// The highest speed whose deadlines allow for that move, with a margin for error. Every deadline assumes that one
    /// thread has the floor speed, so the margin ends there.
    pub fn speed_for(&self, manifest: &Manifest, lengths: Lengths) -> Speed {
        let needed_us = (self.time_for(manifest, lengths).0 as f64 * MARGIN).ceil() as u64;
        Speed::new(manifest.worst_move(Side::Server, lengths).0 / needed_us.max(1))
    }

    /// The rate of the work that it is slowest at.
    pub fn slowest(&self) -> Speed {
        self.shortest.min(self.prompt).min(self.output).min(self.steered).min(self.late)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_model::Shape;

    use super::*;

    #[test]
    fn at_half_of_its_prompt_rate_a_machine_falls_short_only_on_the_work_that_it_is_slow_at() {
        let manifest = tollgate_player::outline(&Shape::LLAMA_2_7B, "large").unwrap();
        let (fast, slow) = (Speed::new(1000), Speed::new(200));
        let even =
            ReplayRates { shortest: fast, prompt: fast, output: fast, steered: fast, late: fast };
        let falls_short =
            |rates: ReplayRates, lengths| rates.speed_for(&manifest, lengths) < Speed::new(500);
        for (rates, lengths) in [
            (ReplayRates { shortest: slow, ..even }, Lengths::plain(2, 2)),
            (ReplayRates { output: slow, ..even }, Lengths::plain(10, 500)),
            (
                ReplayRates { steered: slow, ..even },
                Lengths { prompt: 10, steering: 9, output: 500 },
            ),
            (ReplayRates { late: slow, ..even }, Lengths::plain(manifest.context - 1, 1)),
        ] {
            assert!(falls_short(rates, lengths) && !falls_short(even, lengths), "{lengths:?}");
            assert!(!falls_short(rates, Lengths::plain(250, 10)), "{rates:?}");
        }
    }
}
