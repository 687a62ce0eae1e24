//! How long a cheater can put off its verdicts.

use tollgate_protocol::{Bisection, GameParams, Lengths, Manifest, Refusal, Side, Speed, Work};

use crate::clock::Backlog;
use crate::clock::effort::Effort;
use crate::prices::quote::VOLUNTEER_HORIZONS;

/// The latest that the last of a server's wrong answers can fall, counted from their challenge.
///
/// It assumes that the server has no accomplices and nothing else to defend, and that the seats report in time.
/// The time that the honest challenger takes for its own moves comes on top.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outlook {
    /// The server's declared speed.
    pub speed: Speed,
    /// If the server stops moving.
    pub silent_ms: u64,
    /// If it makes every move at the last moment.
    pub stalling_ms: u64,
    /// If it then misses its last move, and its standby stalls through the game again. False volunteers
    /// as fast as the server add the same, however many they are, and each loses a bond.
    pub through_standby_ms: u64,
    /// The same through a false volunteer that has only the floor speed, and all the other games that its
    /// cap allows. Its bonds are priced by that speed.
    pub through_slowest_volunteer_ms: u64,
    /// What a seat that is absent or hostile adds to any of these, since a server's timeout waits for it.
    pub absent_seat_adds_ms: u64,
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
        let bisection = Bisection::new(&manifest.graph, settings.arity).fitted_to(lengths);
        let Effort { computing, delivery } =
            Effort::worst(settings, manifest, (lengths, bisection.widest()), Side::Server)
                .with_fetch(settings, lengths);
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
        let rounds = bisection.defender_move_bound(lengths);
        // A move is missed in the first tick after its deadline.
        let once_ms = settings.allowance_ms.saturating_add(settings.max_tick_ms);
        let game_ms = round_ms.saturating_mul(rounds.into());
        let stalling_ms = game_ms.saturating_add(once_ms);
        let again_ms = settings.standby_allowance_ms().saturating_add(settings.max_tick_ms);
        // No delivery is counted toward a cap, so it is added for as many such games as fit.
        let cap_us = u128::from(settings.cap(Speed::FLOOR).0) * u128::from(VOLUNTEER_HORIZONS);
        let each = manifest.worst_move(Side::Challenger, lengths);
        let slowest = Backlog {
            computing_us: cap_us,
            delivery_us: u128::from(delivery.0)
                * cap_us.div_ceil(each.0.max(1).into()).min(u32::MAX.into()),
            largest: each,
        };
        let slowest_round_ms = slowest.time_ms(settings, Speed::FLOOR, manifest.longest_stretch());
        let before_volunteers_ms = stalling_ms.saturating_add(again_ms);
        Ok(Self {
            speed,
            silent_ms: round_ms.saturating_add(once_ms),
            stalling_ms,
            through_standby_ms: before_volunteers_ms.saturating_add(game_ms),
            through_slowest_volunteer_ms: before_volunteers_ms
                .saturating_add(slowest_round_ms.saturating_mul(rounds.into())),
            absent_seat_adds_ms: settings.allowance_ms,
        })
    }
}
