//! Who buys what from whom, and when.

use std::time::Duration;

use rand::{Rng, RngExt};
use rand_distr::{Gamma, LogNormal, Zipf};
use serde::{Deserialize, Serialize};
use tollgate_gateway::openai::keyed_nonce;
use tollgate_protocol::{
    Identity, LogTime, Order, PartyKey, Root, Salt, Sampling, Tariff, Task, Token,
};
use tollgate_vm::tokens_root;

use super::Plan;
use super::conversations::Turn;
use crate::workload::{LengthLaw, time_to_expect};

/// How many answers in a row the backlog gets from one server, so that its batches are full.
const BACKLOG_RUN: u64 = 16;

/// The seed by which watchers know a surge's claim whose final state is made up.
pub const MADE_UP_SEED: u64 = u64::MAX;

/// A purchase's place in the plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ticket {
    Backlog(u64),
    Ordinary(u64),
    Surge(u64),
    Storm { storm: u32, answer: u32 },
}

impl Ticket {
    /// The name of each user's API key.
    pub const KEY_NAME: &str = "load";

    /// One ordinary purchase in eight is streamed, so that its first token can be timed. Shares take purchases in
    /// turn, so every eighth could all go to one. Steps of the golden ratio fall in with no number of shares.
    fn is_streamed(self) -> bool {
        matches!(self, Self::Ordinary(index) if index.wrapping_mul(0x9e37_79b9_7f4a_7c15) < u64::MAX / 8)
    }

    /// What its user calls it at a gateway.
    pub fn idempotency_key(self) -> String {
        hex::encode(self.nonce())
    }

    /// The nonce of a purchase under that key, by which a storm's server knows when to lie.
    pub fn nonce_of(self, user: &Identity) -> [u8; 16] {
        keyed_nonce(user, Self::KEY_NAME, self.idempotency_key().as_bytes())
    }

    /// The nonce of an order that the driver signs itself.
    pub fn nonce(self) -> [u8; 16] {
        let (kind, index) = match self {
            Self::Backlog(index) => (0, index),
            Self::Ordinary(index) => (1, index),
            Self::Surge(index) => (u64::MAX, index),
            Self::Storm { storm, answer } => (2 + u64::from(storm), answer.into()),
        };
        (u128::from(kind) << 64 | u128::from(index)).to_be_bytes()
    }
}

/// One purchase.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wish {
    pub ticket: Ticket,
    pub user: u32,
    pub server: u32,
    pub prompt: Vec<Token>,
    pub task: Task,
}

impl Wish {
    pub fn is_contested(&self) -> bool {
        matches!(self.ticket, Ticket::Storm { .. })
    }

    pub fn is_streamed(&self) -> bool {
        self.ticket.is_streamed()
    }

    /// For a claim that the driver files itself. It never expires, however long that takes.
    pub fn order(&self, ticket: Ticket, server: PartyKey, model: Root, tariff: Tariff) -> Order {
        let (nonce, task, expires_at) = (ticket.nonce(), self.task.clone(), LogTime(u64::MAX));
        Order {
            nonce,
            server,
            model,
            task,
            tariff,
            expires_at,
            epoch: u64::MAX,
            audit: false,
            shortened_by: 0,
            stop_seal: None,
            replay_price: None,
        }
    }
}

type Numbering = fn(u64) -> Ticket;

struct Outline {
    server: u32,
    user: u32,
    prompt_len: u32,
    max_tokens: u32,
}

impl Plan {
    /// All that is drawn before the tokens, and the generator that goes on to those.
    fn outline(&self, ticket: Ticket) -> (Outline, impl Rng + use<>) {
        let workload = &self.workload;
        let mut random = self.generator("purchase", ticket);
        let any_server =
            |random: &mut dyn Rng| rank(random, workload.servers, workload.server_zipf);
        let server = match ticket {
            Ticket::Backlog(index) => any_server(&mut self.generator("run", index / BACKLOG_RUN)),
            Ticket::Ordinary(_) | Ticket::Surge(_) => any_server(&mut random),
            Ticket::Storm { storm, answer } => {
                let servers = &self.storm_servers[storm as usize];
                servers[answer as usize % servers.len()]
            }
        };
        let user = rank(&mut random, workload.users, workload.user_zipf);
        let prompt_len = length(&mut random, workload.prompt_tokens);
        let max_tokens = length(&mut random, workload.output_tokens);
        (Outline { server, user, prompt_len, max_tokens }, random)
    }

    /// A purchase's turn, and how its series is numbered. Those of storms and the backlog are in no conversation.
    fn turn(&self, ticket: Ticket) -> Option<(Turn, Numbering)> {
        let share = self.workload.repeat_share;
        let (conversations, numbered, index): (_, Numbering, _) = match ticket {
            Ticket::Ordinary(index) if share > 0.0 => {
                (&self.ordinary_conversations, Ticket::Ordinary, index)
            }
            Ticket::Surge(index) if share > 0.0 => {
                (&self.surge_conversations, Ticket::Surge, index)
            }
            _ => return None,
        };
        let turn = conversations.lock().turn(index, share, |index| {
            let (outline, _) = self.outline(numbered(index));
            (outline.user, outline.prompt_len)
        });
        Some((turn, numbered))
    }

    /// How many of a purchase's tokens repeat nothing that its user has sent before.
    pub fn fresh_tokens(&self, ticket: Ticket) -> u64 {
        let (Outline { prompt_len, max_tokens, .. }, _) = self.outline(ticket);
        let own_piece = self.turn(ticket).and_then(|(turn, _)| turn.pieces.last().copied());
        (own_piece.map_or(prompt_len, |piece| piece.len) + max_tokens).into()
    }

    /// The user and the prompt of a purchase that is in a conversation.
    fn converse(&self, ticket: Ticket, vocabulary: u32) -> Option<(u32, Vec<Token>)> {
        let (Turn { user, pieces }, numbered) = self.turn(ticket)?;
        let pieces = pieces.iter().map(|piece| {
            tokens(&mut self.generator("turn", numbered(piece.source)), piece.len, vocabulary)
        });
        Some((user, Vec::from_iter(pieces).concat()))
    }

    pub fn wish(&self, ticket: Ticket, vocabulary: u32) -> Wish {
        let (Outline { server, user, prompt_len, max_tokens }, mut random) = self.outline(ticket);
        let (user, prompt) = self
            .converse(ticket, vocabulary)
            .unwrap_or_else(|| (user, tokens(&mut random, prompt_len, vocabulary)));
        let is_made_up = matches!(ticket, Ticket::Surge(_)) && self.workload.has_made_up_surge();
        let seed = if is_made_up { MADE_UP_SEED } else { random.random() };
        // What an OpenAI client gets if it sets nothing.
        let sampling = Sampling { temperature_q16: 1 << 16, top_p_q16: 1 << 16, seed };
        let prompt_root = tokens_root(&prompt);
        let task = Task {
            prompt_len,
            steering_len: 0,
            prompt_root,
            sampling,
            stop: vec![],
            max_tokens,
            salt: Salt::NONE,
        };
        Wish { ticket, user, server, prompt, task }
    }

    /// An output for which no model has been run.
    pub fn made_up_output(&self, wish: &Wish, vocabulary: u32) -> Vec<Token> {
        tokens(&mut self.generator("made up", wish.ticket), wish.task.max_tokens, vocabulary)
    }

    /// When each ordinary purchase falls due, counted from time 0. The last rate goes on for ever.
    pub fn arrivals(&self) -> impl Iterator<Item = (Ticket, Duration)> {
        let mut random = self.generator("arrivals", ());
        let variance = self.workload.burst_cv.powi(2);
        // There is no gamma law without variance, and then every gap is the mean.
        let gaps = Gamma::new(1.0 / variance, variance).ok();
        let mut expected = 0.0;
        (0..).map_while(move |index| {
            expected += gaps.map_or(1.0, |gaps| random.sample(gaps));
            Some((Ticket::Ordinary(index), time_to_expect(&self.workload.rate, expected)?))
        })
    }
}

fn tokens(random: &mut impl Rng, count: u32, vocabulary: u32) -> Vec<Token> {
    (0..count).map(|_| random.random_range(0..vocabulary)).collect()
}

/// Counted from 0.
fn rank(random: &mut dyn Rng, count: u32, exponent: f64) -> u32 {
    let law = Zipf::new(f64::from(count), exponent).expect("the workload has been checked");
    (random.sample::<f64, _>(law) as u32).clamp(1, count) - 1
}

fn length(random: &mut dyn Rng, LengthLaw(median, sigma, max): LengthLaw) -> u32 {
    let law = LogNormal::new(median.ln(), sigma).expect("the workload has been checked");
    (random.sample(law).round() as u32).clamp(1, max)
}

#[test]
fn every_share_of_users_streams_an_eighth_of_its_purchases() {
    for shares in 1..=16 {
        for share in 0..shares {
            let own = (0..8000).map(|turn| Ticket::Ordinary(turn * shares + share));
            let streamed = own.filter(|it| it.is_streamed()).count();
            assert!((950..1050).contains(&streamed), "share {share} of {shares}: {streamed}");
        }
    }
}
