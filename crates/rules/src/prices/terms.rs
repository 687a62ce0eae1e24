//! The operator's terms, and the earlier ones under which answers were claimed.
//!
//! An answer keeps the terms of its claim, in every fee, reward, fine and audit. So the whole terms are given out
//! only [for an answer](TermsHistory::of). Of the present ones, a rule can ask only for what concerns no answer.
//!
//! Answers are numbered in log order, so a number tells its terms, and no row has to hold them.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_meter::{Unit, charge};
use tollgate_protocol::{AnswerNo, Credits, Economics, LogTime, Manifest, Speed, Tariff};

use crate::prices::quote::seat_bond;
use crate::prices::tariff::least_tariff;

/// For so long after the price of a replay has risen, an order may still buy its audit at the old one.
const ORDERS_UNDER_WAY_MS: u64 = 10 * 60_000;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct TermsHistory {
    present: Economics,
    version: u64,
    /// Oldest first.
    earlier: VecDeque<Replaced>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Replaced {
    terms: Economics,
    /// The first answer that was claimed after the change.
    before: AnswerNo,
    at: LogTime,
}

impl Replaced {
    fn is_recent(&self, now: LogTime) -> bool {
        now.since(self.at) < ORDERS_UNDER_WAY_MS
    }
}

impl TermsHistory {
    pub fn new(first: Economics) -> Self {
        Self { present: first, ..Self::default() }
    }

    /// The terms under which `answer` was claimed, or would be now. They are forgotten with its tokens.
    #[inline]
    pub fn of(&self, answer: AnswerNo) -> Economics {
        let place = self.earlier.partition_point(|it| it.before <= answer);
        self.earlier.get(place).map_or(self.present, |it| it.terms)
    }

    /// Puts `terms` in force from the `next` answer on. No answer before `first_kept` can need its own again.
    pub fn amend(
        &mut self,
        (version, terms): (u64, Economics),
        now: LogTime,
        [first_kept, next]: [AnswerNo; 2],
    ) {
        // Two for each that is added, so that no amendment does much work.
        for _ in 0..2 {
            self.earlier.pop_front_if(|it| it.before <= first_kept && !it.is_recent(now));
        }
        self.earlier.push_back(Replaced { terms: self.present, before: next, at: now });
        (self.version, self.present) = (version, terms);
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// Whether an order that is claimed `now` may have an audit at this price of a replay.
    pub fn honours_replay_price(&self, per_work_s: Credits, now: LogTime) -> bool {
        let recent = self.earlier.iter().rev().take_while(|it| it.is_recent(now));
        let recent = recent.inspect(|_| charge(Unit::CopiedByte, size_of::<Replaced>()));
        let mut terms = [self.present].into_iter().chain(recent.map(|it| it.terms));
        terms.any(|it| it.replay_per_work_s <= per_work_s)
    }

    pub fn min_stake(&self) -> Credits {
        self.present.min_stake
    }

    pub fn offer_lifetime_ms(&self) -> u64 {
        self.present.offer_lifetime_ms
    }

    pub fn least_tariff(&self, manifest: &Manifest, speed: Speed) -> Tariff {
        least_tariff(self.present, manifest, speed)
    }

    pub fn seat_ration(&self) -> u32 {
        self.present.seat_ration
    }

    pub fn seat_bond(&self, manifest: &Manifest) -> Credits {
        seat_bond(self.present, manifest)
    }
}
