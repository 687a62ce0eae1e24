//! Spreads a server's cap over the challenge window.
//!
//! Some answers are sold much faster than they could be defended: short ones, which are sold in batches and defended one
//! by one, and those with a cached prompt, which a defence has to replay whole. They can fill the cap in a moment, and
//! nothing would come free for a window. So only a quarter of the cap is sold at once, and the rest at an even rate. An
//! order then waits about as long as the last one would take to defend.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::{GameParams, Work};

/// The part of the cap that may be sold at once.
const BURST: f64 = 0.25;
/// Claims are counted in so many spans a window.
const SPANS: u32 = 32;

pub(crate) struct Ration {
    horizon_us: f64,
    /// How long a span's claims may stay pending: a window from the last of them, and a little for the seats' reports.
    lifetime: Duration,
    span: Duration,
    /// When each span began, and the time that its claims take of the cap. The oldest is first.
    spans: VecDeque<(Instant, Work)>,
}

impl Ration {
    pub fn new(settings: &GameParams) -> Self {
        let window = Duration::from_millis(settings.challenge_window_ms);
        Self {
            horizon_us: settings.horizon_ms as f64 * 1000.0,
            lifetime: window + window / SPANS * 2,
            span: window / SPANS,
            spans: VecDeque::new(),
        }
    }

    /// Counts the `time` of an earlier process's answers. Their ages are not known, so they take the burst and no more.
    pub fn inherit(&mut self, time: Work) {
        self.add_claim(time.min(Work((self.horizon_us * BURST) as u64)));
    }

    pub fn add_claim(&mut self, time: Work) {
        while self.spans.pop_front_if(|(began, _)| began.elapsed() >= self.lifetime).is_some() {}
        match self.spans.back_mut() {
            Some((began, sum)) if began.elapsed() < self.span => sum.0 += time.0,
            _ => self.spans.push_back((Instant::now(), time)),
        }
    }

    /// Whether the claims so far, with the `unclaimed` time of the sales under way, have taken more than their share.
    pub fn is_overdrawn(&self, unclaimed: Work) -> bool {
        let now = Instant::now();
        let mut since_us = unclaimed.0 as f64;
        let newest_first = [(now, Work(0))].into_iter().chain(self.spans.iter().rev().copied());
        newest_first.take_while(|&(began, _)| now - began < self.lifetime).any(|(began, time)| {
            since_us += time.0 as f64;
            let age = (now - began).div_duration_f64(self.lifetime);
            since_us > self.horizon_us * (BURST + (1.0 - BURST) * age)
        })
    }
}

/// The buyer sends its next order as soon as the last is sold.
#[tokio::test(start_paused = true)]
async fn a_buyer_that_could_fill_the_cap_at_once_never_waits_long_and_gets_nearly_all_of_it() {
    let settings = GameParams {
        challenge_window_ms: 3_600_000,
        horizon_ms: 7_200_000,
        ..GameParams::default()
    };
    let (window, each) = (Duration::from_secs(3600), Work(10_000_000));
    let (mut ration, start) = (Ration::new(&settings), Instant::now());
    let mut sales = vec![start];
    while start.elapsed() < 5 * window {
        let pending = sales.iter().rev().take_while(|it| it.elapsed() < window).count() as u64;
        if !ration.is_overdrawn(Work(0)) && (pending + 1) * each.0 <= settings.horizon_ms * 1000 {
            ration.add_claim(each);
            sales.push(Instant::now());
        }
        assert!(
            sales.last().unwrap().elapsed() <= Duration::from_secs(10),
            "at {:?}",
            start.elapsed()
        );
        tokio::time::advance(Duration::from_millis(250)).await;
    }
    assert!(sales.len() > 5 * 720 * 9 / 10, "{} were sold", sales.len());
}
