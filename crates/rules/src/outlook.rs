//! How long a cheater can put off its verdicts.

use tollgate_protocol::{Bisection, GameParams, Lengths, Manifest, Refusal, Side, Speed, Work};

use crate::clock::Backlog;
use crate::effort::Effort;

/// The latest that the last of a server's wrong answers can fall, counted from their challenge.
///
/// It assumes that the server has no accomplices and nothing else to defend. The time that the honest
/// challenger takes for its own moves comes on top.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outlook {
    /// The server's declared speed.
    pub speed: Speed,
    /// If the server stops moving.
    pub silent_ms: u64,
    /// If it makes every move at the last moment.
    pub stalling_ms: u64,
    /// If it then misses its last move, and its standby stalls through the game again. False volunteers
    /// as fast as the server add the same, however many they are, and each loses a bond. Slower ones
    /// lose larger bonds, and their other games can add about a horizon to each move, or 32 horizons if
    /// they have a seat or the operator's admission.
    pub through_standby_ms: u64,
}

impl Outlook {
    /// For `answers` of these lengths, which the manifest must admit, all challenged at once. With no
    /// `speed`, the server has declared the least at which the judge takes their claims.
    pub fn new(
        settings: &GameParams,
        manifest: &Manifest,
        lengths: Lengths,
        answers: u64,
        speed: Option<Speed>,
    ) -> Result<Self, Refusal> {
        let Effort { computing, delivery } =
            Effort::worst(settings, manifest, lengths, Side::Server);
        let load = Work(computing.0.saturating_mul(answers));
        let needed = settings.least_speed(load);
        let speed = speed.unwrap_or(needed);
        if load > settings.cap(speed) {
            return Err(Refusal::OverCap { needed });
        }
        let backlog = Backlog {
            computing_us: load.0.into(),
            delivery_us: u128::from(delivery.0) * u128::from(answers),
            largest: computing,
        };
        let round_ms = backlog.time_ms(settings, speed, manifest.longest_stretch());
        let rounds = Bisection::new(&manifest.graph, settings.arity).defender_move_bound(lengths);
        // A move is missed in the first tick after its deadline.
        let once_ms = settings.allowance_ms.saturating_add(settings.max_tick_ms);
        let game_ms = round_ms.saturating_mul(rounds.into());
        let stalling_ms = game_ms.saturating_add(once_ms);
        let again_ms = settings.standby_allowance_ms().saturating_add(settings.max_tick_ms);
        Ok(Self {
            speed,
            silent_ms: round_ms.saturating_add(once_ms),
            stalling_ms,
            through_standby_ms: stalling_ms.saturating_add(game_ms).saturating_add(again_ms),
        })
    }
}
