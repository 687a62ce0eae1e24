//! Whether a standby could save its servers' answers, and whether it is having to.
//!
//! This comes from the servers' accounts at the judge, so it needs no word from them.

use std::time::Duration;

use futures::future::join_all;
use tokio::sync::watch;
use tollgate_client::Party;
use tollgate_protocol::{AccountView, PartyKey, Root};
use tollgate_service::Probes;

const POLL: Duration = Duration::from_secs(2);

/// The latest reading of a standby's servers.
pub struct Coverage(watch::Receiver<Option<Reading>>);

struct Reading {
    /// For each server that the standby could not defend, why not.
    gaps: Vec<String>,
    /// How many servers have used up over half of an allowance.
    late: usize,
    /// How many of their answers are not settled, and so may yet need it.
    pending: u64,
    /// The sum of their declared speeds, in floor speeds.
    needed_speed: u64,
}

impl Coverage {
    /// Reads the accounts of `servers` every few seconds from now on, and publishes what they show.
    pub fn publish(probes: &Probes, standby: &Party, servers: Vec<PartyKey>, model: Root) -> Self {
        let (readings, reading) = watch::channel(None::<Reading>);
        let level = |of: fn(&Reading) -> f64| {
            let reading = reading.clone();
            move || reading.borrow().as_ref().map_or(f64::NAN, of)
        };
        let help = "Its servers that do not name it, or have answers on another model";
        probes.gauge("standby_uncovered_servers", help, level(|it| it.gaps.len() as f64));
        let help = "Its servers that have used up over half of an allowance";
        probes.gauge("standby_late_servers", help, level(|it| it.late as f64));
        let help = "Its servers' answers that are not settled";
        probes.gauge("standby_pending_answers", help, level(|it| it.pending as f64));
        let help = "The sum of the speeds that its servers have declared, in floor speeds";
        probes.gauge("standby_needed_speed", help, level(|it| it.needed_speed as f64));
        let standby = standby.clone();
        tokio::spawn(async move {
            loop {
                let reading = read(&standby, &servers, model).await;
                if readings.borrow().as_ref().is_none_or(|last| last.gaps != reading.gaps) {
                    reading.gaps.iter().for_each(|gap| tracing::warn!("{gap}"));
                }
                readings.send_replace(Some(reading));
                tokio::time::sleep(POLL).await;
            }
        });
        Self(reading)
    }

    /// Whether the standby could defend all its servers, or else why not.
    pub fn readiness(&self) -> Result<(), String> {
        let reading = self.0.borrow();
        let reading = reading.as_ref().ok_or("waiting for the servers' accounts")?;
        reading.gaps.first().cloned().map_or(Ok(()), Err)
    }
}

async fn read(standby: &Party, servers: &[PartyKey], model: Root) -> Reading {
    let client = standby.client();
    let accounts = join_all(servers.iter().map(|&server| client.account(server))).await;
    let gap = |(server, account): (&PartyKey, &Option<AccountView>)| {
        let key = standby.key();
        let Some(account) = account.as_ref().filter(|it| it.standby == Some(key)) else {
            return Some(format!("not named by server {server}; start it with --standby {key}"));
        };
        let other = account.obligations.iter().find(|it| it.answers > 0 && it.model != model)?;
        Some(format!("server {server} has answers on model {}; run that model", other.model))
    };
    let half_ms = client.genesis().settings.allowance_ms / 2;
    let speeds = accounts.iter().flatten().map(|account| account.speed.floors());
    Reading {
        pending: accounts
            .iter()
            .flatten()
            .flat_map(|it| &it.obligations)
            .map(|it| it.answers)
            .sum(),
        needed_speed: speeds.fold(0, u64::saturating_add),
        gaps: servers.iter().zip(&accounts).filter_map(gap).collect(),
        late: accounts.iter().flatten().filter(|account| account.allowance_ms < half_ms).count(),
    }
}
