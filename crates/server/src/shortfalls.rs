//! By how much a server's deadlines would fall short, if all its answers were challenged at once.
//!
//! Opponents choose which answers to challenge. So the time that a long answer has to spare never makes up
//! for a short one, and only the shortfalls are added up.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tollgate_player_runtime::ReplayRates;
use tollgate_protocol::{AnswerNo, Lengths, Manifest, Side, Speed, Work};

/// So many claims are remembered before it is worth asking how many are still pending.
const LEAST_REMEMBERED: usize = 1024;

pub(crate) struct Shortfalls {
    manifest: Arc<Manifest>,
    slack: Work,
    basis: Basis,
    /// The sum over `claims` and `sales`, on that basis.
    total_us: u64,
    /// This process's claims that may still be pending, oldest first.
    claims: VecDeque<(AnswerNo, Lengths)>,
    most_claims: usize,
    /// The longest that each sale under way may become, and its shortfall on that basis.
    sales: BTreeMap<u64, (Lengths, u64)>,
    /// The load of the pending answers that are not among `claims`, and a speed at which they were within the slack.
    /// They are an earlier process's, or have been kept open while later ones settled.
    unknown: Option<(Work, Speed)>,
}

/// What the judge has pending for a server.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub answers: u64,
    pub load: Work,
    pub speed: Speed,
    /// Of the [newest](Shortfalls::newest) so many `answers`, at most this many of the first have settled. Each
    /// stands for an older one that is still open.
    pub overtaken: u64,
}

/// What a shortfall depends on, besides the answer.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Basis {
    pub speed: Speed,
    pub rates: Option<ReplayRates>,
}

impl Shortfalls {
    pub fn new(manifest: Arc<Manifest>, slack: Work) -> Self {
        Self {
            manifest,
            slack,
            basis: Basis::default(),
            total_us: 0,
            claims: VecDeque::new(),
            most_claims: LEAST_REMEMBERED,
            sales: BTreeMap::new(),
            unknown: None,
        }
    }

    /// The claims that are pending if so many `answers` are, and they settle oldest first.
    pub fn newest(&self, answers: u64) -> Vec<AnswerNo> {
        let older = self.claims.len().saturating_sub(answers as usize);
        self.claims.iter().skip(older).map(|&(answer, _)| answer).collect()
    }

    pub fn handle_reading(&mut self, Reading { answers, load, speed, overtaken }: Reading) {
        let mut dropped_us = vec![];
        while self.claims.len() as u64 + overtaken > answers
            && let Some((_, lengths)) = self.claims.pop_front()
        {
            self.total_us -= self.of_claim(lengths, self.basis);
            dropped_us.push(self.load_us(lengths));
        }
        dropped_us.sort_unstable();
        let open_us: u64 = dropped_us.iter().rev().take(overtaken as usize).sum();
        let known_us: u64 = self.claims.iter().map(|&(_, it)| self.load_us(it)).sum();
        let rest_us =
            if answers > self.claims.len() as u64 { load.0.saturating_sub(known_us) } else { 0 };
        let (before, speed) = self.unknown.unwrap_or((load, speed));
        self.unknown = Some((Work(rest_us.min(before.0.saturating_add(open_us))), speed));
        self.most_claims = LEAST_REMEMBERED + 2 * self.claims.len();
    }

    /// Whether it has many claims that the judge may have settled.
    pub fn needs_reading(&self) -> bool {
        self.claims.len() > self.most_claims
    }

    pub fn set_basis(&mut self, basis: Basis) {
        if basis != self.basis {
            self.total_us = self.own_us(basis);
            self.basis = basis;
            self.sales = self
                .sales
                .iter()
                .map(|(&no, &(it, _))| (no, (it, self.of_sale(it, basis))))
                .collect();
        }
    }

    /// Sale `number` may now reach these `lengths`, or is over.
    pub fn set_sale(&mut self, number: u64, lengths: Option<Lengths>) {
        self.total_us -= self.sales.remove(&number).map_or(0, |(_, shortfall_us)| shortfall_us);
        if let Some(lengths) = lengths {
            let shortfall_us = self.of_sale(lengths, self.basis);
            self.total_us += shortfall_us;
            self.sales.insert(number, (lengths, shortfall_us));
        }
    }

    pub fn add_claim(&mut self, answer: AnswerNo, lengths: Lengths) {
        // Receipts need not come in the order of the log.
        if let (Some(_), Err(place)) =
            (self.basis.rates, self.claims.binary_search_by_key(&answer, |it| it.0))
        {
            self.total_us += self.of_claim(lengths, self.basis);
            self.claims.insert(place, (answer, lengths));
        }
    }

    /// Whether the slack covers everything on this `basis`.
    pub fn fit(&self, basis: Basis) -> bool {
        self.own_us(basis).saturating_add(self.unknown_us(basis)) <= self.slack.0
    }

    /// Whether a sale of these `lengths`, which has been counted, may go ahead.
    pub fn admits(&self, lengths: Lengths) -> bool {
        self.of_sale(lengths, self.basis) == 0 || self.fit(self.basis)
    }

    /// Whether it could go ahead if no other sale were under way.
    pub fn admits_alone(&self, lengths: Lengths) -> bool {
        let sales_us: u64 = self.sales.values().map(|&(_, shortfall_us)| shortfall_us).sum();
        let pending_us = (self.total_us - sales_us).saturating_add(self.unknown_us(self.basis));
        self.of_sale(lengths, self.basis) <= self.slack.0.saturating_sub(pending_us)
    }

    /// Whether it could on this `basis`, if nothing were pending either.
    pub fn admits_when_empty(&self, lengths: Lengths, basis: Basis) -> bool {
        self.of_sale(lengths, basis) <= self.slack.0
    }

    /// The speed of `basis`, halved until a sale of these `lengths` has no shortfall.
    pub fn ample_speed(&self, lengths: Lengths, mut basis: Basis) -> Speed {
        while basis.speed > Speed::FLOOR && self.of_sale(lengths, basis) > 0 {
            basis.speed = Speed::new(basis.speed.floors() / 2);
        }
        basis.speed
    }

    /// Whether a sale of these `lengths` takes any of the slack.
    pub fn falls_short(&self, lengths: Lengths) -> bool {
        self.of_sale(lengths, self.basis) > 0
    }

    fn own_us(&self, basis: Basis) -> u64 {
        if basis == self.basis {
            return self.total_us;
        }
        let claims = self.claims.iter().map(|&(_, it)| self.of_claim(it, basis));
        claims.chain(self.sales.values().map(|&(it, _)| self.of_sale(it, basis))).sum()
    }

    /// Their lengths are not known, so all their load counts as the work that the machine is slowest at.
    fn unknown_us(&self, basis: Basis) -> u64 {
        let (Some((load @ Work(1..), speed)), Some(rates)) = (self.unknown, basis.rates) else {
            return 0;
        };
        let all_us = |basis: Basis| rates.worst_shortfall(&self.manifest, load, basis.speed).0;
        let before_us = all_us(Basis { speed: speed.min(basis.speed), ..basis });
        before_us.min(self.slack.0) + (all_us(basis) - before_us)
    }

    /// A run may stop at any token. Its shortfall is a parabola in the length, so lengths that are a quarter apart
    /// come within 2% of its peak.
    fn of_sale(&self, longest: Lengths, basis: Basis) -> u64 {
        let outputs =
            std::iter::successors(Some(longest.output), |&it| (it > 1).then(|| it * 4 / 5));
        outputs.map(|output| self.of_claim(Lengths { output, ..longest }, basis)).fold(0, u64::max)
    }

    fn load_us(&self, lengths: Lengths) -> u64 {
        self.manifest.worst_move(Side::Server, lengths).0
    }

    fn of_claim(&self, lengths: Lengths, Basis { speed, rates }: Basis) -> u64 {
        rates.map_or(0, |rates| rates.shortfall(&self.manifest, lengths, speed).0)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_model::Shape;

    use super::*;

    const SLACK: Work = Work(10_000_000);

    fn at(floors: u64) -> Basis {
        let fast = Speed::new(100);
        let shortest = Speed::new(20);
        let rates = ReplayRates { shortest, prompt: fast, output: fast, steered: fast, late: fast };
        Basis { speed: Speed::new(floors), rates: Some(rates) }
    }

    fn opened(inherited: u64, floors: u64) -> Shortfalls {
        inheriting(inherited, Lengths::plain(1, 1), floors)
    }

    /// The judge has so many `answers` of these `lengths`.
    fn reading(shortfalls: &Shortfalls, answers: u64, lengths: Lengths) -> Reading {
        let load = Work(answers * shortfalls.load_us(lengths));
        Reading { answers, load, speed: shortfalls.basis.speed, overtaken: 0 }
    }

    fn inheriting(answers: u64, lengths: Lengths, floors: u64) -> Shortfalls {
        let manifest = tollgate_player::outline(&Shape::LLAMA_2_7B, "large").unwrap();
        let mut shortfalls = Shortfalls::new(Arc::new(manifest), SLACK);
        shortfalls.set_basis(at(floors));
        shortfalls.handle_reading(reading(&shortfalls, answers, lengths));
        shortfalls
    }

    #[test]
    fn short_answers_are_sold_until_the_slack_is_used_and_again_as_they_settle() {
        let (short, long) = (Lengths::plain(1, 1), Lengths::plain(1020, 129));
        let mut shortfalls = opened(0, 50);
        let mut numbers = (0..).map(AnswerNo);
        let mut sell = |shortfalls: &mut Shortfalls, lengths| {
            shortfalls.set_sale(0, Some(lengths));
            let is_admitted = shortfalls.admits(lengths);
            shortfalls.set_sale(0, None);
            is_admitted.then(|| shortfalls.add_claim(numbers.next().unwrap(), lengths)).is_some()
        };
        assert!((0..1000).all(|_| sell(&mut shortfalls, long)));
        let sold = (0..1000).take_while(|_| sell(&mut shortfalls, short)).count() as u64;
        assert_eq!(sold, SLACK.0 / shortfalls.of_claim(short, at(50)));
        assert!(sell(&mut shortfalls, long));

        shortfalls.handle_reading(reading(&shortfalls, sold + 1, short));
        assert!(!sell(&mut shortfalls, short), "only long answers have settled");
        shortfalls.handle_reading(reading(&shortfalls, sold, short));
        assert!(sell(&mut shortfalls, short));
    }

    /// A further move finds the trace in hand, which spares it one of its two passes over the weights.
    #[test]
    fn the_slack_covers_challengers_who_scatter_over_the_shortest_answer() {
        let (mut shortfalls, short) = (opened(0, 50), Lengths::plain(1, 1));
        shortfalls.set_sale(0, Some(short));
        let Basis { speed, rates } = shortfalls.basis;
        let needed_us = rates.unwrap().time_for(&shortfalls.manifest, short).0 / 2;
        let least_move = rates.unwrap().least_move(&shortfalls.manifest);
        let given_us = speed.time_for(Work(shortfalls.load_us(short))).max(least_move).0;
        assert!(
            needed_us <= given_us || !shortfalls.admits(short),
            "{} challengers can use up the slack",
            SLACK.0 / (needed_us - given_us)
        );
    }

    #[test]
    fn an_earlier_processs_answers_fit_its_speed_and_no_higher_one_unless_they_are_few() {
        assert!(opened(5000, 30).fit(at(30)) && !opened(5000, 30).fit(at(31)));
        assert!(opened(5000, 5).fit(at(13)) && opened(10, 30).fit(at(50)));
    }

    /// As on a GPU, where steered tokens are the slowest work.
    fn slow_at_steering() -> Basis {
        let rates = ReplayRates { steered: Speed::new(5), ..at(50).rates.unwrap() };
        Basis { rates: Some(rates), ..at(50) }
    }

    const STEERED: Lengths = Lengths { prompt: 10, steering: 9, output: 50 };

    #[test]
    fn a_steered_answer_falls_as_short_after_a_restart() {
        let (shortfalls, basis) = (inheriting(1, STEERED, 50), slow_at_steering());
        let owed_us = shortfalls.of_claim(STEERED, basis).min(SLACK.0);
        assert!(shortfalls.unknown_us(basis) >= owed_us, "it counts as a plain one of one token");
    }

    #[test]
    fn a_short_answer_that_a_dispute_keeps_open_counts_after_a_later_one_has_settled() {
        let mut shortfalls = opened(0, 50);
        shortfalls.add_claim(AnswerNo(0), Lengths::plain(1, 1));
        let owed_us = shortfalls.total_us;
        shortfalls.add_claim(AnswerNo(1), Lengths::plain(1020, 129));
        shortfalls.handle_reading(Reading {
            overtaken: 1,
            ..reading(&shortfalls, 1, Lengths::plain(1, 1))
        });
        let counted_us = |it: &Shortfalls| it.total_us + it.unknown_us(it.basis);
        assert!(counted_us(&shortfalls) >= owed_us, "the disputed answer is no longer counted");
        shortfalls.handle_reading(reading(&shortfalls, 0, Lengths::plain(1, 1)));
        assert_eq!(counted_us(&shortfalls), 0);
    }

    #[test]
    fn a_sale_counts_for_its_worst_length_even_between_its_first_and_last_token() {
        let shortfalls = opened(0, 50);
        let longest = Lengths::plain(1, shortfalls.manifest.context - 1);
        for output in (40..80).map(Speed::new) {
            let fast = Speed::new(1000);
            let rates =
                ReplayRates { shortest: fast, prompt: fast, output, steered: fast, late: fast };
            let basis = Basis { rates: Some(rates), ..at(50) };
            let each =
                (1..=longest.output).map(|it| shortfalls.of_claim(Lengths::plain(1, it), basis));
            let peak_us = each.max().unwrap();
            assert!(
                shortfalls.of_sale(longest, basis) + SLACK.0 / 1000 >= peak_us * 98 / 100,
                "at {output}"
            );
        }
    }
}
