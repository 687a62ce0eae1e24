//! Making the workload's faults, each on time.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::seq::IndexedRandom;
use serde_json::json;
use tokio::time::{Instant, sleep};
use tollgate_wire::REPLICAS;

use super::{POLL, Run};
use crate::clock::Moment;
use crate::plan::{Plan, Split};
use crate::site::{Host, Site};
use crate::workload::{Fault, Harm, Target};

/// A replica that has not been heard from for longer is not taken for the leader.
const FRESH: Duration = Duration::from_millis(300);

/// The processes that `harm` may come to.
pub fn exposed(plan: &Plan, split: Split, harm: Harm) -> BTreeSet<Host> {
    let faults = plan.workload.faults.iter().enumerate().filter(|(_, fault)| fault.harm == harm);
    let hosts = |(index, fault): (_, &Fault)| match fault.is_on_judge() {
        true => Host::replicas().collect(),
        false => shares_hit(plan, split, index),
    };
    faults.flat_map(hosts).collect()
}

/// All of a share's parties are hit by the same faults.
fn shares_hit(plan: &Plan, split: Split, fault: usize) -> Vec<Host> {
    let mut shares = plan.shares(split);
    shares.retain(|_, members| {
        members.first().is_some_and(|it| plan.faults_on(*it).contains(&fault))
    });
    shares.into_keys().map(Host::Share).collect()
}

impl Run {
    /// Returns when the last is over.
    pub(super) async fn make_faults(&self, zero: Moment) -> Result<()> {
        let faults = self.plan.workload.faults.iter().enumerate();
        try_join_all(faults.map(|(index, fault)| self.make_fault(zero, index, fault)))
            .await
            .map(drop)
    }

    async fn make_fault(&self, zero: Moment, index: usize, fault: &Fault) -> Result<()> {
        self.clock.sleep_until(zero + fault.at_s.0).await;
        if fault.harm == Harm::Transfer {
            return self.transfer(zero).await;
        }
        let hosts = self.victims(index, fault).await?;
        let began = self.clock.now();
        self.apply("fault", zero, fault.harm, &hosts, Site::harm)?;
        if let Some(span) = fault.for_s {
            self.clock.sleep_until(began + span.0).await;
            self.apply("heal", zero, fault.harm, &hosts, Site::heal)?;
        }
        Ok(())
    }

    fn apply(
        &self,
        kind: &'static str,
        zero: Moment,
        harm: Harm,
        hosts: &[Host],
        change: fn(&mut Site, Host, Harm) -> Result<()>,
    ) -> Result<()> {
        let (began, names) = (self.clock.now(), Vec::from_iter(hosts.iter().map(Host::to_string)));
        self.on_site(|site| hosts.iter().try_for_each(|host| change(site, *host, harm)))
            .transpose()?;
        let done = self.clock.now();
        let has_majority =
            Host::replicas().filter(|it| self.is_unharmed(*it)).count() > REPLICAS / 2;
        self.monitor
            .lock()
            .clock
            .handle_majority(if has_majority { began } else { done }, has_majority);
        eprintln!(
            "{:>5.1} s  {kind}: {} {}",
            began.since(zero).as_secs_f64(),
            json!(harm),
            names.join(", ")
        );
        let line =
            json!({ "kind": kind, "do": harm, "on": names, "at_us": began, "done_us": done });
        self.recorder.record(|| line);
        Ok(())
    }

    async fn victims(&self, index: usize, fault: &Fault) -> Result<Vec<Host>> {
        Ok(match fault.on {
            Target::StormServers | Target::Watchers => shares_hit(&self.plan, self.split, index),
            Target::Judges => Host::replicas().collect(),
            Target::Leader => vec![self.next_leader().await],
            Target::Followers => {
                let (leader, count) = (self.leader(Instant::now() - FRESH), fault.count as usize);
                let is_free = |host: &Host| Some(*host) != leader && self.is_unharmed(*host);
                let free: Vec<_> = Host::replicas().filter(is_free).collect();
                ensure!(
                    count <= free.len(),
                    "fault {index}: only {} followers are free",
                    free.len()
                );
                free.sample(&mut self.plan.generator("fault", index), count).copied().collect()
            }
        })
    }

    /// The replica that leads, or else the next to.
    pub(super) async fn next_leader(&self) -> Host {
        self.leader_after(Instant::now() - FRESH).await
    }

    /// Waits until a replica has said, after `since`, that it leads.
    pub(super) async fn leader_after(&self, since: Instant) -> Host {
        loop {
            match self.leader(since.max(Instant::now() - FRESH)) {
                Some(leader) => return leader,
                None => sleep(POLL).await,
            }
        }
    }

    /// One that is cut off may think that it leads, but it orders nothing.
    fn leader(&self, since: Instant) -> Option<Host> {
        let leader = self.monitor.lock().leader(since);
        leader.map(Host::Replica).filter(|host| self.is_unharmed(*host))
    }

    fn is_unharmed(&self, host: Host) -> bool {
        self.on_site(|site| site.is_harmed(host)) == Some(false)
    }
}
