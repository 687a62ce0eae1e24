//! What a workload must meet beyond its shape.

use anyhow::{Context, Result, bail, ensure};
use tollgate_adversary::{Accomplice, Play};
use tollgate_model::Shape;
use tollgate_model_import::ModelName;
use tollgate_protocol::MOST_SEATS;
use tollgate_wire::REPLICAS;

use super::{Fault, Harm, LengthLaw, Seconds, Storm, Surge, Target, Workload};

const CONTEXT: u32 = 2048;

impl Workload {
    pub(super) fn check(&self) -> Result<()> {
        let is_built_in = !matches!(
            self.model.source(),
            ModelName::Gguf(_) | ModelName::LegacyGguf(_) | ModelName::Hub(_)
        );
        ensure!(
            is_built_in,
            "`model` must be \"tiny\", \"micro\", \"smollm2\", \"gemma3\" or \"7b-shape\""
        );
        ensure!(self.servers > 0 && self.users > 0, "there must be `servers` and `users`");
        let has_rates = !self.rate.is_empty() && are_sane(&self.rate);
        ensure!(has_rates, "`rate` needs at least one step, and rates from 0 to 1e7");
        let shapes = [self.burst_cv, self.server_zipf, self.user_zipf];
        let has_shapes = shapes.iter().all(|shape| (0.0..=100.0).contains(shape));
        ensure!(has_shapes, "`burst_cv`, `server_zipf` and `user_zipf` go from 0 to 100");
        ensure!((0.0..=1.0).contains(&self.audit_share), "`audit_share` goes from 0 to 1");
        let has_pace = self.min_pace.is_none_or(|pace| (0.0..=1.0).contains(&pace));
        ensure!(has_pace, "`min_pace` goes from 0 to 1");
        ensure!((0.0..1.0).contains(&self.repeat_share), "`repeat_share` goes from 0 to under 1");
        let has_seats = self.audit_share == 0.0 || self.watchers <= MOST_SEATS;
        ensure!(has_seats, "with an `audit_share` there are at most {MOST_SEATS} `watchers`");
        for LengthLaw(median, sigma, max) in [self.prompt_tokens, self.output_tokens] {
            ensure!(median > 0.0 && sigma >= 0.0 && max > 0, "a length is [median, sigma, max]");
        }
        let longest = self.prompt_tokens.2.saturating_add(self.output_tokens.2);
        let context =
            if self.model == ModelName::Micro { Shape::MICRO.context as u32 } else { CONTEXT };
        ensure!(
            longest <= context,
            "the longest prompt and output exceed the context of {context}"
        );

        let storm_servers: u64 = self.storms.iter().map(|storm| u64::from(storm.servers)).sum();
        ensure!(
            storm_servers <= self.servers.into(),
            "the storms need more `servers` than there are"
        );
        for (index, storm) in self.storms.iter().enumerate() {
            self.check_storm(storm).with_context(|| format!("storm {index}"))?;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            self.check_fault(fault).with_context(|| format!("fault {index}"))?;
        }
        if let Some(surge) = &self.surge {
            self.check_surge(surge).context("the surge")?;
        }
        let losses: u64 = self.faults.iter().map(lost_disks).sum();
        ensure!(losses <= 2, "`wipe`, `restore` and `lose` may hit at most two judge replicas");
        Ok(())
    }

    fn check_surge(&self, surge: &Surge) -> Result<()> {
        match (surge.claims, surge.claim_s, &surge.rate[..]) {
            (Some(_), Some((from, to)), []) => {
                ensure!(from <= to, "`claim_s` is [from, to], and cannot end before it starts");
            }
            (None, None, steps @ [_, ..]) => ensure!(are_sane(steps), "rates go from 0 to 1e7"),
            _ => bail!("it needs either `rate`, or `claims` and `claim_s`"),
        }
        let is_audited = surge.made_up && self.audit_share > 0.0;
        ensure!(!is_audited, "`made_up` claims would fail their audits; take `audit_share` out");
        Ok(())
    }

    fn check_storm(&self, storm: &Storm) -> Result<()> {
        ensure!(storm.servers > 0, "it needs `servers`");
        ensure!((0.0..=1.0).contains(&storm.wrong), "`wrong` goes from 0 to 1");
        for (from, to) in [storm.buy_s, storm.challenge_s] {
            ensure!(from <= to, "a span is [from, to], and cannot end before it starts");
        }
        let lists = [storm.lie.len(), storm.server_play.len(), storm.false_play.len()];
        ensure!(!lists.contains(&0), "a list of lies or plays cannot be empty");
        ensure!(!storm.server_play.contains(&Play::Throw), "only challengers can `throw`");
        let has_seat = storm.accomplices.iter().any(|it| matches!(it, Accomplice::Seat(_)));
        ensure!(!has_seat || self.audit_share_ppm() > 0, "a `seat` needs an `audit_share`");
        let has_watchers = storm.honest_challengers <= self.watchers;
        ensure!(has_watchers, "`honest_challengers` cannot exceed `watchers`");
        Ok(())
    }

    fn check_fault(&self, fault: &Fault) -> Result<()> {
        let is_loss = fault.harm == Harm::Lose;
        let is_transfer = fault.harm == Harm::Transfer;
        let lasts = !is_loss && !is_transfer;
        ensure!(
            fault.for_s.is_some() == lasts,
            "every fault but `lose` and `transfer` has `for_s`"
        );
        ensure!(!is_transfer || fault.on == Target::Leader, "`transfer` is only on `leader`");
        match fault.on {
            Target::Leader | Target::Judges => {}
            Target::Followers => {
                let followers = REPLICAS as u32 - 1;
                ensure!((1..=followers).contains(&fault.count), "there are {followers} followers");
            }
            Target::Watchers => {
                ensure!(fault.count > 0, "`count` must be at least 1");
                let swaps_disk = matches!(fault.harm, Harm::Wipe | Harm::Restore);
                ensure!(!swaps_disk, "`wipe` and `restore` cannot hit watchers");
            }
            Target::StormServers => {
                let storm = self.storms.get(fault.storm as usize).context("no such `storm`")?;
                let has_sold = storm.buy_s.1 < fault.at_s;
                ensure!(!is_loss || has_sold, "a storm's servers cannot be lost before they sell");
            }
        }
        Ok(())
    }
}

fn are_sane(steps: &[(Seconds, f64)]) -> bool {
    steps.iter().all(|(_, rate)| (0.0..=1e7).contains(rate))
}

fn lost_disks(fault: &Fault) -> u64 {
    match fault.on {
        _ if !fault.harm.takes_the_disk() => 0,
        Target::StormServers | Target::Watchers => 0,
        Target::Leader => 1,
        Target::Followers => fault.count.into(),
        Target::Judges => REPLICAS as u64,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMOKE: &str = include_str!("../../../workloads/smoke.json");

    #[test]
    fn every_workload_in_the_repository_can_be_planned() {
        let dir = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../workloads"));
        for path in dir.unwrap().map(|entry| entry.unwrap().path()) {
            if path.extension().is_some_and(|extension| extension == "json") {
                crate::plan::Plan::new(Workload::read(&path).unwrap()).unwrap();
            }
        }
    }

    #[test]
    fn a_mistake_is_an_error_that_names_it() {
        let pause = r#""do": "pause", "on": "leader", "for_s": 3"#;
        for (from, to, hint) in [
            ("\"backlog\"", "\"backlogs\"", "backlogs"),
            ("\"backlog\"", "\"audit_share\": 2, \"backlog\"", "audit_share"),
            ("\"backlog\"", r#""repeat_share": 1, "backlog""#, "repeat_share"),
            ("\"backlog\"", r#""surge": {"claims": 1, "rate": [[1, 1]]}, "backlog""#, "either"),
            ("\"backlog\"", r#""surge": {"made_up": true}, "backlog""#, "either"),
            ("anywhere", "somewhere", "somewhere"),
            ("\"limit_s\": 28", "\"limit_s\": -1", "seconds"),
            ("\"limit_s\": 28", "\"limit_s\": 28, \"min_pace\": 95", "min_pace"),
            ("\"server_play\": [\"prompt\"]", "\"server_play\": [\"throw\"]", "throw"),
            ("[16, 0.6, 64]", "[16, 0.6, 2048]", "context"),
            (pause, r#""do": "pause", "on": "leader""#, "for_s"),
            (pause, r#""do": "transfer", "on": "leader", "for_s": 3"#, "for_s"),
            (pause, r#""do": "transfer", "on": "followers""#, "only on `leader`"),
            (pause, r#""do": "lose", "on": "followers", "count": 3"#, "two judge replicas"),
            (pause, r#""do": "wipe", "on": "watchers", "for_s": 1"#, "watchers"),
        ] {
            let error = Workload::parse(&SMOKE.replace(from, to)).unwrap_err();
            assert!(format!("{error:#}").contains(hint), "{to}: {error:#}");
        }
    }
}
