//! What a server or a watcher stands to lose, as metrics.
//!
//! They come from the judge and not from the party's own game tracker, so a party that has
//! overlooked a game still raises the alarm.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tollgate_client::Client;
use tollgate_protocol::{
    AccountView, AnswerNo, Credits, GameParams, LogTime, PartyKey, ReportView, Scope,
};
use tollgate_service::Probes;

use crate::startup::not_admitted;

/// An account is read no more often than this for the sake of monitors.
const FRESH_FOR: Duration = Duration::from_secs(5);
/// And at least this often. The judge has thousands of parties, and each read costs its leader too.
const UNWATCHED_POLL: Duration = Duration::from_secs(300);
/// How long the operator's terms are believed.
const TERMS_FRESH_FOR: Duration = Duration::from_secs(60);

/// What a party plays as, where its account does not show all that it depends on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Part {
    /// It defends its own answers.
    Server,
    /// It plays on the clock of this server, with half an allowance in each game.
    Standby(PartyKey),
    /// It has half an allowance in each game that it has volunteered for.
    Watcher {
        /// Whether it takes on new work, for which it must be able to read every answer.
        needs_access: bool,
    },
}

/// A party's account, as the judge last told it. Clones are the same account.
#[derive(Clone)]
pub struct Account {
    client: Client,
    reading: watch::Receiver<Option<Reading>>,
    stale: Arc<Notify>,
    /// A monitor has looked at the reading.
    watched: Arc<Notify>,
}

struct Reading {
    taken_at: Instant,
    view: AccountView,
    min_stake: Credits,
    /// The earliest of the moves that it owes, and of the reports that are overdue.
    deadline: Option<LogTime>,
    /// The least allowance that it has in any game as a volunteer. A standby always has one.
    volunteers_allowance_ms: Option<u64>,
    /// What is left of the allowance for its seat's reports, which is apart from that for its moves.
    seats_allowance_ms: Option<u64>,
    lacks_access: bool,
}

impl Reading {
    fn allowance_ms(&self) -> u64 {
        let others = [self.volunteers_allowance_ms, self.seats_allowance_ms];
        others.into_iter().flatten().fold(self.view.allowance_ms, u64::min)
    }
}

impl Account {
    /// Publishes the account of `party`, and reads it again whenever a monitor looks at it.
    pub fn publish(probes: &Probes, client: &Client, party: PartyKey, part: Part) -> Self {
        let (readings, reading) = watch::channel(None);
        let (stale, watched) = Default::default();
        let account = Self { client: client.clone(), reading, stale, watched };
        tokio::spawn(account.clone().keep_reading(party, part, readings));
        let scraped = account.clone();
        probes.before_scrape(move || scraped.clone().freshen());
        account.publish_credits(probes);
        account.publish_clocks(probes);
        account
    }

    async fn keep_reading(
        self,
        party: PartyKey,
        part: Part,
        readings: watch::Sender<Option<Reading>>,
    ) {
        let mut terms = (self.client.overview().await.terms, Instant::now());
        loop {
            if terms.1.elapsed() > TERMS_FRESH_FOR {
                terms = (self.client.overview().await.terms, Instant::now());
            }
            readings.send_replace(read(&self.client, party, part, terms.0.min_stake).await);
            let is_due = async {
                sleep(FRESH_FOR).await;
                let _ = timeout(UNWATCHED_POLL, self.watched.notified()).await;
            };
            tokio::select! {
                () = is_due => {}
                () = self.stale.notified() => {}
            }
        }
    }

    /// Returns once the reading is fresh.
    async fn freshen(mut self) {
        if self.reading.borrow_and_update().iter().all(|it| it.taken_at.elapsed() >= FRESH_FOR) {
            self.watched.notify_one();
            // A party with no account has no reading to wait for.
            if self.reading.borrow().is_some() {
                _ = self.reading.changed().await;
            }
        }
    }

    /// Reads it again at once, since the party has just staked.
    pub fn refresh(&self) {
        self.stale.notify_one();
    }

    /// The party has volunteered. Unless the reading shows that already, it overstates the allowance.
    pub fn handle_enrolment(&self) {
        if self.reading.borrow().iter().all(|it| it.volunteers_allowance_ms.is_none()) {
            self.refresh();
        }
    }

    /// The clocks that it is held to.
    pub fn settings(&self) -> GameParams {
        self.client.genesis().settings
    }

    /// Whether the party could claim or challenge now, or else why not.
    pub fn readiness(&self) -> Result<(), String> {
        readiness(&self.client)?;
        self.watched.notify_one();
        let reading = self.reading.borrow();
        let Reading { view, lacks_access, .. } = reading.as_ref().ok_or("no account")?;
        if *lacks_access {
            return Err(not_admitted(view.key));
        }
        let free = view.funds.stake;
        if free == Credits::ZERO || !view.is_bonded {
            return Err(format!("too little stake: {free} credits are free; see `tollgate stake`"));
        }
        Ok(())
    }

    /// Not a number until there is a reading, so that no alert takes a start for ruin.
    fn level<F: Fn(&Reading) -> f64>(&self, of: F) -> impl Fn() -> f64 + use<F> {
        let reading = self.reading.clone();
        move || reading.borrow().as_ref().map_or(f64::NAN, &of)
    }

    fn publish_credits(&self, probes: &Probes) {
        let credits = |name, help, of: fn(&Reading) -> Credits| {
            probes.gauge(name, help, self.level(move |reading| of(reading).0 as f64));
        };
        credits("balance_credits", "Free to spend or to stake", |it| it.view.funds.balance);
        credits("free_stake_credits", "Staked and not at risk", |it| it.view.funds.stake);
        credits("locked_stake_credits", "Staked and at risk", |it| it.view.funds.locked);
        credits("min_stake_credits", "The least with which to claim or challenge", |it| {
            it.min_stake
        });
        let help = "All that it has ever been paid, less all that it has paid or lost";
        probes.gauge("net_revenue_credits", help, self.level(|it| it.view.net_revenue() as f64));
        let pending =
            |it: &Reading| it.view.obligations.iter().map(|on| on.answers).sum::<u64>() as f64;
        probes.gauge("pending_answers", "Its answers that are not settled", self.level(pending));
        let bonded = self.level(|reading| u8::from(reading.view.is_bonded).into());
        probes.gauge("bonded", "1 while it has the stake to claim and challenge", bonded);
        let losses = |it: &Reading| it.view.record.overturned + it.view.record.challenges_lost;
        let help = "Its answers that were overturned and its challenges that were dismissed, ever";
        probes.gauge("losses", help, self.level(move |reading| losses(reading) as f64));
    }

    fn publish_clocks(&self, probes: &Probes) {
        let (client, seconds) = (self.client.clone(), |ms: u64| ms as f64 / 1e3);
        let (settings, reading) = (self.settings(), self.reading.clone());
        let help = "An unspent allowance, which is half as long for a volunteer or a standby";
        probes.gauge("full_allowance_seconds", help, move || {
            let is_halved = reading.borrow().iter().any(|it| it.volunteers_allowance_ms.is_some());
            seconds(if is_halved { settings.standby_allowance_ms() } else { settings.allowance_ms })
        });
        let allowance = self.level(move |reading| seconds(reading.allowance_ms()));
        probes.gauge("allowance_seconds", "The cut-off that it could still survive", allowance);
        let speed = self.level(|reading| reading.view.speed.floors() as f64);
        probes.gauge("declared_speed", "What its deadlines are set for, in floor speeds", speed);
        let needed = self.level(move |it| settings.least_speed(it.view.load).floors() as f64);
        probes.gauge("needed_speed", "The least that holds its load within the horizon", needed);
        let left = self.level(move |reading| {
            reading.deadline.map_or(f64::INFINITY, |deadline| seconds(deadline.since(client.now())))
        });
        probes.gauge("deadline_seconds", "Log time until its next deadline, if it has one", left);
    }
}

async fn read(client: &Client, party: PartyKey, part: Part, min_stake: Credits) -> Option<Reading> {
    let view = client.account(party).await?;
    let server = if let Part::Standby(server) = part { Some(server) } else { None };
    let has_games = view.obligations.iter().any(|it| it.games > 0);
    let mut pending_moves = match view.owed_moves > 0 || has_games || server.is_some() {
        true => client.pending_moves(party, Scope::From(AnswerNo(0))).await,
        false => vec![],
    };
    // Any stranger can name the key as its standby.
    pending_moves.retain(|it| it.standby_for.is_none() || it.standby_for == server);
    let (now, window_ms) = (client.now(), client.genesis().settings.challenge_window_ms);
    let reports = || view.seats.iter().filter_map(|seat| seat.reports);
    let due_at = |report: &ReportView| report.checked_before.after(window_ms);
    let seats_allowance_ms = reports().map(|it| it.deadline.since(due_at(&it).max(now))).min();
    let overdue = reports().filter(|it| due_at(it) < now).map(|it| it.deadline);
    let deadline = pending_moves.iter().filter_map(|it| it.deadline).chain(overdue).min();
    let unspent_ms = server.map(|_| client.genesis().settings.standby_allowance_ms());
    let volunteers_allowance_ms =
        pending_moves.iter().filter_map(|it| it.allowance_ms).chain(unspent_ms).min();
    let lacks_access =
        part == Part::Watcher { needs_access: true } && !client.access(party).await.reads_all();
    Some(Reading {
        taken_at: Instant::now(),
        view,
        min_stake,
        deadline,
        volunteers_allowance_ms,
        seats_allowance_ms,
        lacks_access,
    })
}

/// No party is ready without a judge that has its rules.
pub fn readiness(client: &Client) -> Result<(), String> {
    if let Some(advice) = tollgate_wire::other_release() {
        return Err(advice.to_owned());
    }
    client.is_ready().then_some(()).ok_or_else(|| "no judge".to_owned())
}
