//! What is to happen to each of a storm's answers.

use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom, index};
use tollgate_adversary::{Lie, Play};

use super::{Member, Plan, Ticket};
use crate::workload::Seconds;

/// One answer of a storm. Times count from time 0.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contest {
    pub storm: u32,
    pub ticket: Ticket,
    pub buy_at: Duration,
    /// How it is wrong and how it is defended, unless it is right.
    pub cheat: Option<(Lie, Play)>,
    /// The play of each of the storm's false challengers.
    pub false_plays: Vec<Play>,
    pub false_challenges_at: Duration,
    /// None for a right answer.
    pub watchers: Vec<u32>,
    pub honest_challenges_at: Duration,
}

impl Plan {
    /// Those of every storm, each storm's in order.
    pub fn contests(&self) -> impl Iterator<Item = Contest> {
        let storms = (0..).zip(&self.workload.storms);
        storms
            .flat_map(|(at, storm)| (0..storm.answers).map(move |it| (at, it)))
            .map(|(storm, answer)| self.contest(storm, answer))
    }

    fn contest(&self, index: u32, answer: u32) -> Contest {
        let storm = &self.workload.storms[index as usize];
        let ticket = Ticket::Storm { storm: index, answer };
        let mut random = self.generator("contest", ticket);
        let share = f64::from(answer) / f64::from(storm.answers);
        let evenly = |(from, to): (Seconds, Seconds)| from.0 + (to.0 - from.0).mul_f64(share);
        let checked = "no list of lies or plays is empty";
        let lie = *storm.lie.choose(&mut random).expect(checked);
        let mut draw = |plays: &[Play]| *plays.choose(&mut random).expect(checked);
        let is_wrong = self.wrong[index as usize][answer as usize];
        Contest {
            storm: index,
            ticket,
            buy_at: evenly(storm.buy_s),
            cheat: is_wrong.then_some((lie, draw(&storm.server_play))),
            false_plays: (0..storm.false_challengers).map(|_| draw(&storm.false_play)).collect(),
            false_challenges_at: evenly(storm.challenge_s),
            watchers: self.watchers(ticket, if is_wrong { storm.honest_challengers } else { 0 }),
            honest_challenges_at: evenly(storm.challenge_s) + storm.honest_lag_s.0,
        }
    }

    /// At least one of them is never lost.
    fn watchers(&self, ticket: Ticket, count: u32) -> Vec<u32> {
        let (mut random, all) = (self.generator("watchers", ticket), self.workload.watchers);
        let drawn = index::sample(&mut random, all as usize, count as usize);
        let mut drawn: Vec<_> = drawn.into_iter().map(|watcher| watcher as u32).collect();
        let survives = |watcher: &u32| !self.is_lost(Member::Watcher(*watcher));
        if !drawn.iter().any(survives) && drawn.pop().is_some() {
            drawn.extend((0..all).filter(survives).choose(&mut random));
        }
        drawn
    }
}
