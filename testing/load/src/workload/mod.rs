//! The workload format. `testing/workloads/README.md` says what each field means.

mod check;

use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tollgate_adversary::{Accomplice, Lie, Play};
use tollgate_model_import::ModelName;
use tollgate_protocol::{GameParams, MILLION};

/// A description of one run.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub(crate) seed: u64,
    pub(crate) model: ModelName,
    pub(crate) servers: u32,
    pub(crate) users: u32,
    pub(crate) watchers: u32,
    pub(crate) rate: Vec<(Seconds, f64)>,
    pub(crate) burst_cv: f64,
    pub(crate) server_zipf: f64,
    pub(crate) user_zipf: f64,
    pub(crate) prompt_tokens: LengthLaw,
    pub(crate) output_tokens: LengthLaw,
    #[serde(default)]
    pub(crate) repeat_share: f64,
    pub(crate) backlog: u64,
    pub(crate) challenge_window_s: Seconds,
    pub(crate) response_window_s: Seconds,
    pub(crate) max_cutoff_s: Seconds,
    // A horizon bounds how long a cheater can stall: a silent one on 8,000 7B answers took 6.37 h
    // in simulated time, against a computed 58 days before. No reason is recorded for a workload's
    // having none by default. Set one where cheaters go silent or stall, as in `storm-silent.json`.
    // See journal/decisions/declared-speed.md.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) horizon_s: Option<Seconds>,
    // At a share of 5%, all 28 drawn lies of 600 fell in a flood of 32 times a watcher's pace. No
    // reason is recorded for a workload's drawing none by default. Set a share to test audits, as
    // the `audited-` workloads do. See journal/decisions/auditors.md.
    #[serde(default)]
    pub(crate) audit_share: f64,
    pub(crate) limit_s: Seconds,
    #[serde(skip_serializing_if = "Option::is_none")]
    max_freeze_s: Option<Seconds>,
    // A floor catches a clock that runs slow and never freezes: one stuck at a quarter of its pace
    // passed `max_freeze_s`. There is none by default, since faults and overload rightly slow log
    // time. Set one where neither should. See journal/decisions/pace-of-log-time.md.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) min_pace: Option<f64>,
    #[serde(default)]
    pub(crate) storms: Vec<Storm>,
    #[serde(default)]
    pub(crate) faults: Vec<Fault>,
    // A surge can outrun the judge, which purchases from one machine cannot: `surge.json` offers
    // 75,000 claims a second. It is off by default, and bypasses buyers. Add one to test overload.
    // See journal/runs/second-check.md.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) surge: Option<Surge>,
    // Payments let the history check hold transfers and redemptions to the ledger. They are off by default, since
    // they open the market's redemptions. Add some to a workload with faults. See journal/decisions/redemptions.md.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) payments_per_s: Option<std::num::NonZeroU32>,
}

/// A span, or a time counted from time 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "f64", into = "f64")]
pub struct Seconds(pub Duration);

/// A log-normal law: its median, its sigma and the most that it gives.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LengthLaw(pub f64, pub f64, pub u32);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Storm {
    pub servers: u32,
    pub answers: u32,
    pub buy_s: (Seconds, Seconds),
    pub challenge_s: (Seconds, Seconds),
    pub wrong: f64,
    #[serde(default = "anywhere")]
    pub lie: Vec<Lie>,
    #[serde(default = "prompt")]
    pub server_play: Vec<Play>,
    pub honest_challengers: u32,
    #[serde(default)]
    pub false_challengers: u32,
    #[serde(default = "prompt")]
    pub false_play: Vec<Play>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub accomplices: Vec<Accomplice>,
    // With standbys, all 330 right answers of lost servers became final in `lost-server.json`. They
    // are off by default, as for a real server. Turn them on if a fault keeps the storm's servers
    // away for longer than `max_cutoff_s`. See journal/decisions/standbys.md.
    #[serde(default)]
    pub standby: bool,
    #[serde(default)]
    pub honest_lag_s: Seconds,
}

/// It has either a `rate`, or `claims` and `claim_s`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Surge {
    claims: Option<u64>,
    claim_s: Option<(Seconds, Seconds)>,
    rate: Vec<(Seconds, f64)>,
    made_up: bool,
    /// How many clients carry the claims, each with the ticket of another server.
    pub clients: Option<std::num::NonZeroU32>,
}

fn anywhere() -> Vec<Lie> {
    vec![Lie::Anywhere]
}

fn prompt() -> Vec<Play> {
    vec![Play::Prompt]
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: Seconds,
    #[serde(rename = "do")]
    pub harm: Harm,
    pub on: Target,
    #[serde(default = "one")]
    pub count: u32,
    #[serde(default)]
    pub storm: u32,
    pub for_s: Option<Seconds>,
}

fn one() -> u32 {
    1
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Harm {
    Pause,
    Cut,
    Kill,
    Wipe,
    Restore,
    Lose,
    Transfer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    Leader,
    Followers,
    Judges,
    StormServers,
    Watchers,
}

impl TryFrom<f64> for Seconds {
    type Error = &'static str;

    fn try_from(seconds: f64) -> Result<Self, Self::Error> {
        let is_sane = (0.0..=1e9).contains(&seconds);
        is_sane.then(|| Self(Duration::from_secs_f64(seconds))).ok_or("seconds go from 0 to 1e9")
    }
}

impl From<Seconds> for f64 {
    fn from(seconds: Seconds) -> Self {
        seconds.0.as_secs_f64()
    }
}

impl Surge {
    pub fn claims(&self) -> u64 {
        let by_rate = self.rate.iter().map(|(span, rate)| span.0.as_secs_f64() * rate);
        self.claims.unwrap_or_else(|| by_rate.sum::<f64>() as u64)
    }

    /// When a claim falls due, counted from time 0.
    pub fn due(&self, index: u64) -> Duration {
        let Some((Seconds(from), Seconds(to))) = self.claim_s else {
            return time_to_expect(&self.rate, index as f64).unwrap_or_default();
        };
        from + (to - from).mul_f64(index as f64 / self.claims().max(1) as f64)
    }
}

/// When steps of these rates add up to `count`. The last goes on for ever.
pub fn time_to_expect(steps: &[(Seconds, f64)], mut count: f64) -> Option<Duration> {
    let mut start_s = 0.0;
    for (step, &(span, rate)) in (1..).zip(steps) {
        let in_step = span.0.as_secs_f64() * rate;
        if count < in_step || step == steps.len() {
            return Duration::try_from_secs_f64(start_s + count / rate).ok();
        }
        count -= in_step;
        start_s += span.0.as_secs_f64();
    }
    None
}

impl Harm {
    pub fn ends_the_process(self) -> bool {
        matches!(self, Self::Kill | Self::Wipe | Self::Restore | Self::Lose)
    }

    pub fn takes_the_disk(self) -> bool {
        matches!(self, Self::Wipe | Self::Restore | Self::Lose)
    }
}

impl Fault {
    /// When it is over, counted from time 0.
    pub fn end(&self) -> Duration {
        self.for_s.map_or(Duration::MAX, |span| self.at_s.0 + span.0)
    }

    pub fn is_on_judge(&self) -> bool {
        matches!(self.on, Target::Leader | Target::Followers | Target::Judges)
    }
}

/// The longest that log time may take to gain a second, however busy the judge is.
const LONGEST_FREEZE: Duration = Duration::from_secs(5);
/// What a fault may add: a restart, or an election and the wait for parties that have just come back.
const RECOVERY: Duration = Duration::from_secs(5);

impl Workload {
    /// The longest freeze of log time that a run may have. The judge rightly holds its clock for
    /// parties that have fallen silent.
    pub(crate) fn max_freeze(&self) -> Duration {
        let faults = || self.faults.iter().filter(|fault| fault.harm != Harm::Transfer);
        let silences = faults()
            .filter(|fault| !fault.is_on_judge() && matches!(fault.harm, Harm::Pause | Harm::Cut))
            .filter_map(|fault| Some(fault.for_s?.0));
        let recovery = faults().next().map_or(Duration::ZERO, |_| RECOVERY);
        let usual = silences.fold(LONGEST_FREEZE + recovery, Duration::saturating_add);
        self.max_freeze_s.map_or(usual, |given| given.0)
    }

    /// Reads and checks a workload file.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let read = || Self::parse(&std::fs::read_to_string(path)?);
        read().with_context(|| format!("cannot use the workload {}", path.display()))
    }

    pub(crate) fn parse(text: &str) -> anyhow::Result<Self> {
        let workload: Self = serde_json::from_str(text)?;
        workload.check().map(|()| workload)
    }

    /// `settings`, with the clocks that this workload asks for.
    pub(crate) fn clocks(&self, settings: GameParams) -> GameParams {
        let ms = |seconds: Seconds| seconds.0.as_millis() as u64;
        GameParams {
            challenge_window_ms: ms(self.challenge_window_s),
            response_window_ms: ms(self.response_window_s),
            allowance_ms: ms(self.max_cutoff_s),
            horizon_ms: self.horizon_s.map_or(settings.horizon_ms, ms),
            ..settings
        }
    }

    pub(crate) fn has_made_up_surge(&self) -> bool {
        self.surge.as_ref().is_some_and(|surge| surge.made_up)
    }

    pub(crate) fn audit_share_ppm(&self) -> u32 {
        (self.audit_share * f64::from(MILLION)).round() as u32
    }

    /// When the last step of `rate` ends, counted from time 0.
    pub(crate) fn steps_end(&self) -> Duration {
        self.rate.iter().map(|(span, _)| span.0).sum()
    }

    /// How long after time 0 nothing at all is to happen.
    pub(crate) fn idle_span(&self) -> Duration {
        let idle_steps = self.rate.iter().take_while(|(_, rate)| *rate == 0.0);
        let storms = self.storms.iter().map(|storm| storm.buy_s.0);
        let faults = self.faults.iter().map(|fault| fault.at_s);
        let starts =
            storms.chain(faults).chain(self.surge.iter().map(|surge| Seconds(surge.due(0))));
        starts.fold(idle_steps.map(|(span, _)| span.0).sum(), |idle, start| idle.min(start.0))
    }

    /// Whether the run goes on until every answer is final or overturned.
    pub(crate) fn outlasts_windows(&self) -> bool {
        self.challenge_window_s < self.limit_s
    }
}
