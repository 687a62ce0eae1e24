//! By how much a server's deadlines would fall short, if all its answers were challenged at once.
//!
//! Opponents choose which answers to challenge. So the time that a long answer has to spare never makes up
//! for a short one, and only the shortfalls are added up.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tollgate_player_runtime::ReplayRates;
use tollgate_protocol::{Lengths, Manifest, Speed, Work};

/// So many claims are remembered before it is worth asking how many are still pending.
const LEAST_REMEMBERED: usize = 1024;

pub(crate) struct Shortfalls {
    manifest: Arc<Manifest>,
    slack: Work,
    basis: Basis,
    /// The sum over `claims` and `sales`, on that basis.
    total_us: u64,
    /// This process's claims that may still be pending, oldest first.
    claims: VecDeque<Lengths>,
    most_claims: usize,
    /// The longest that each sale under way may become.
    sales: BTreeMap<u64, Lengths>,
    /// How many pending answers are an earlier process's, and the speed that it kept them within the slack at.
    inherited: Option<(u64, Speed)>,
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
            inherited: None,
        }
    }

    /// The judge has so many `answers` pending, and this `speed`. Answers are taken to settle oldest first.
    pub fn handle_reading(&mut self, answers: u64, speed: Speed) {
        while self.claims.len() as u64 > answers
            && let Some(settled) = self.claims.pop_front()
        {
            self.total_us -= self.of_claim(settled, self.basis);
        }
        let speed = self.inherited.map_or(speed, |(_, first)| first);
        self.inherited = Some((answers - self.claims.len() as u64, speed));
        self.most_claims = LEAST_REMEMBERED + 2 * self.claims.len();
    }

    /// Whether it has many claims that the judge may have settled.
    pub fn needs_reading(&self) -> bool {
        self.claims.len() > self.most_claims
    }

    pub fn set_basis(&mut self, basis: Basis) {
        self.total_us = self.own_us(basis);
        self.basis = basis;
    }

    /// Sale `number` may now reach these `lengths`, or is over.
    pub fn set_sale(&mut self, number: u64, lengths: Option<Lengths>) {
        let old = match lengths {
            Some(lengths) => self.sales.insert(number, lengths),
            None => self.sales.remove(&number),
        };
        let shortfall_us = |it: Option<Lengths>| it.map_or(0, |it| self.of_sale(it, self.basis));
        self.total_us = self.total_us + shortfall_us(lengths) - shortfall_us(old);
    }

    pub fn add_claim(&mut self, lengths: Lengths) {
        if self.basis.rates.is_some() {
            self.total_us += self.of_claim(lengths, self.basis);
            self.claims.push_back(lengths);
        }
    }

    /// Whether the slack covers everything on this `basis`.
    pub fn fit(&self, basis: Basis) -> bool {
        self.own_us(basis).saturating_add(self.inherited_us(basis)) <= self.slack.0
    }

    /// Whether a sale of these `lengths`, which has been counted, may go ahead.
    pub fn admits(&self, lengths: Lengths) -> bool {
        self.of_sale(lengths, self.basis) == 0 || self.fit(self.basis)
    }

    /// Whether it could go ahead if no other sale were under way.
    pub fn admits_alone(&self, lengths: Lengths) -> bool {
        let sales_us: u64 = self.sales.values().map(|&it| self.of_sale(it, self.basis)).sum();
        let pending_us = (self.total_us - sales_us).saturating_add(self.inherited_us(self.basis));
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
        let claims = self.claims.iter().map(|&it| self.of_claim(it, basis));
        claims.chain(self.sales.values().map(|&it| self.of_sale(it, basis))).sum()
    }

    /// Their lengths are not known, so each counts as the shortest answer.
    fn inherited_us(&self, basis: Basis) -> u64 {
        let Some((answers, speed)) = self.inherited else { return 0 };
        let all_us = |basis| answers.saturating_mul(self.of_claim(Lengths::plain(1, 1), basis));
        let before_us = all_us(Basis { speed: speed.min(basis.speed), ..basis });
        before_us.min(self.slack.0) + (all_us(basis) - before_us)
    }

    /// A run may stop at its first token.
    fn of_sale(&self, longest: Lengths, basis: Basis) -> u64 {
        self.of_claim(longest, basis).max(self.of_claim(Lengths { output: 1, ..longest }, basis))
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
        let manifest = tollgate_player::outline(&Shape::LLAMA_2_7B, "large").unwrap();
        let mut shortfalls = Shortfalls::new(Arc::new(manifest), SLACK);
        shortfalls.handle_reading(inherited, Speed::new(floors));
        shortfalls.set_basis(at(floors));
        shortfalls
    }

    #[test]
    fn short_answers_are_sold_until_the_slack_is_used_and_again_as_they_settle() {
        let (short, long) = (Lengths::plain(1, 1), Lengths::plain(1020, 129));
        let mut shortfalls = opened(0, 50);
        let sell = |shortfalls: &mut Shortfalls, lengths| {
            shortfalls.set_sale(0, Some(lengths));
            let is_admitted = shortfalls.admits(lengths);
            shortfalls.set_sale(0, None);
            is_admitted.then(|| shortfalls.add_claim(lengths)).is_some()
        };
        assert!((0..1000).all(|_| sell(&mut shortfalls, long)));
        let sold = (0..1000).take_while(|_| sell(&mut shortfalls, short)).count() as u64;
        assert_eq!(sold, SLACK.0 / shortfalls.of_claim(short, at(50)));
        assert!(sell(&mut shortfalls, long));

        shortfalls.handle_reading(sold + 1, Speed::new(50));
        assert!(!sell(&mut shortfalls, short), "only long answers have settled");
        shortfalls.handle_reading(sold, Speed::new(50));
        assert!(sell(&mut shortfalls, short));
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
    #[should_panic(expected = "it counts as a plain one of one token")]
    fn a_steered_answer_falls_as_short_after_a_restart() {
        let (shortfalls, basis) = (opened(1, 50), slow_at_steering());
        let owed_us = shortfalls.of_claim(STEERED, basis).min(SLACK.0);
        assert!(shortfalls.inherited_us(basis) >= owed_us, "it counts as a plain one of one token");
    }

    #[test]
    #[should_panic(expected = "the disputed answer is no longer counted")]
    fn a_short_answer_that_a_dispute_keeps_open_counts_after_a_later_one_has_settled() {
        let mut shortfalls = opened(0, 50);
        shortfalls.add_claim(Lengths::plain(1, 1));
        let owed_us = shortfalls.total_us;
        shortfalls.add_claim(Lengths::plain(1020, 129));
        shortfalls.handle_reading(1, Speed::new(50));
        assert!(shortfalls.total_us >= owed_us, "the disputed answer is no longer counted");
    }
}
