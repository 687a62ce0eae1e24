//! Seats that report late or falsely, to hold payments up or to hurry a lie to finality.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tollgate_client::Party;
use tollgate_protocol::{LogTime, Reach, ReportView, Root, Transaction};

use crate::tamperer::margin_ms;

/// How a dishonest seat reports. It has checked nothing in any case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Misreport {
    /// It never reports.
    Never,
    /// It reports just before each deadline, and no further than it must to reach the next.
    Late,
    /// It reports every answer as checked at once, and tries to report the future too.
    Falsely,
}

impl Misreport {
    /// Every way.
    pub const ALL: [Self; 3] = [Self::Never, Self::Late, Self::Falsely];

    /// Reports in this way whenever `party` holds a seat on `model`. It never returns.
    pub(crate) async fn run(self, party: Party, model: Root) {
        let client = party.client();
        let margin_ms = margin_ms(&client.genesis().settings);
        loop {
            let seats = client.account(party.key()).await.map(|account| account.seats);
            let seat = seats.into_iter().flatten().find(|seat| seat.model == model);
            if let Some(reports) = seat.and_then(|seat| seat.reports) {
                let times = self.times(reports, client.now(), margin_ms).into_iter();
                let report = |checked_before| Transaction::Report {
                    model,
                    reach: Reach::all_before(checked_before),
                };
                party.transact_all(times.map(report).collect()).await;
            }
            tokio::time::sleep(Duration::from_millis(margin_ms / 2)).await;
        }
    }

    /// What it reports `now`.
    fn times(self, reports: ReportView, now: LogTime, margin_ms: u64) -> Vec<LogTime> {
        match self {
            Self::Late if reports.deadline <= now.after(2 * margin_ms) => {
                vec![reports.checked_before.after(4 * margin_ms).min(now)]
            }
            Self::Never | Self::Late => vec![],
            Self::Falsely => vec![now.after(3_600_000), now],
        }
    }
}
