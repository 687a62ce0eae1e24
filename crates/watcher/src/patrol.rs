//! The watcher's one task: it hands answers to workers, and acts on what they find. It waits for no
//! replay and no query, so it is always reading the feed.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tollgate_advocate::{Advocate, Prosecution};
use tollgate_client::Client;
use tollgate_player::Honest;
use tollgate_protocol::{AnswerNo, LogTime, PartyKey, Scope, Topics, Transcript};

use crate::intake::{Errand, Intake};
use crate::{Config, Progress};

/// 16 MiB.
const ROOM_TOKENS: usize = 1 << 22;

/// As many as one answer of ordinary length has, so that nothing waits much longer for a worker.
const HANDFUL_POSITIONS: u32 = 256;

/// What came of a handful of answers.
struct Finding {
    first: AnswerNo,
    /// The server of each that is wrong.
    liars: Vec<PartyKey>,
}

/// Tells the intake what an errand has brought.
type Delivery = Box<dyn FnOnce(&mut Intake) + Send>;

pub(crate) struct Patrol {
    client: Client,
    advocate: Advocate<Prosecution>,
    config: Config,
    intake: Intake,
    /// The size of each handful that a worker has, by its oldest answer.
    in_hand: BTreeMap<AnswerNo, u64>,
    progress: Progress,
    was_behind: bool,
}

impl Patrol {
    pub fn new(client: Client, advocate: Advocate<Prosecution>, config: Config) -> Self {
        let (model, select) = (config.model.root(), config.select.clone());
        let select = Box::new(move |it: &Transcript| it.model == model && select(it));
        let settings = client.genesis().settings;
        let intake = Intake::new(settings, &config.identity, config.from, select, ROOM_TOKENS);
        let (in_hand, progress) = Default::default();
        Self { client, advocate, config, intake, in_hand, progress, was_behind: false }
    }

    pub async fn run(mut self, reporter: watch::Sender<Progress>) {
        let topics = Topics { claims: true, settlements: true, ..Topics::default() };
        let (mut feed, mut errands) = (self.client.feed(topics), JoinSet::<Delivery>::new());
        let (finder, mut findings) = mpsc::unbounded_channel();
        loop {
            tokio::select! {
                biased;
                Some(Ok(deliver)) = errands.join_next() => deliver(&mut self.intake),
                news = feed.next() => {
                    self.intake.handle_news(news);
                    self.progress.is_following = true;
                }
                Some(finding) = findings.recv() => self.handle_finding(finding),
            }
            while let Ok(finding) = findings.try_recv() {
                self.handle_finding(finding);
            }
            let now = self.client.now();
            self.intake.handle_time(now);
            while self.in_hand.len() < self.hands()
                && let Some(handful) = self.take_handful(now)
            {
                self.check(handful, finder.clone());
            }
            if errands.is_empty()
                && let Some(errand) = self.intake.poll_errand()
            {
                errands.spawn(run_errand(self.client.clone(), errand, self.intake.claimed()));
            }
            self.take_stock();
            reporter.send_replace(self.progress);
        }
    }

    /// Games have deadlines of seconds and so come first, but no number of them may stop the checks.
    fn hands(&self) -> usize {
        let all = self.config.workers.count().get();
        if self.advocate.is_busy() { all.div_ceil(2) } else { all }
    }

    /// Waking a worker can take longer than a short replay. So it is given several, as long as that
    /// leaves some for the others.
    fn take_handful(&mut self, now: LogTime) -> Option<Vec<Arc<Transcript>>> {
        let (mut handful, mut positions) = (vec![], 0);
        let workers = self.config.workers.count().get() as u64;
        while let Some(transcript) = self.intake.take(now) {
            positions += transcript.lengths().positions();
            handful.push(transcript);
            if positions >= HANDFUL_POSITIONS || self.intake.backlog() < workers {
                break;
            }
        }
        (!handful.is_empty()).then_some(handful)
    }

    fn check(&mut self, handful: Vec<Arc<Transcript>>, finder: mpsc::UnboundedSender<Finding>) {
        let first = handful.iter().map(|it| it.answer).min().expect("a handful is not empty");
        self.in_hand.insert(first, handful.len() as u64);
        let (honest, accuse) = (Honest(self.config.model.clone()), self.config.accuse.clone());
        let advocate = self.advocate.clone();
        self.config.workers.spawn(Box::new(move || {
            let mut liars = vec![];
            for transcript in handful {
                let mut replay = honest.replay(&transcript);
                while replay.advance() {
                    if finder.is_closed() {
                        return;
                    }
                }
                if replay.root() != transcript.root {
                    liars.push(transcript.server);
                    advocate.keep(transcript.clone(), Box::new(replay));
                    accuse(transcript);
                }
            }
            _ = finder.send(Finding { first, liars });
        }));
    }

    fn handle_finding(&mut self, Finding { first, liars }: Finding) {
        self.progress.checked += self.in_hand.remove(&first).expect("it was handed out");
        self.progress.wrong += liars.len() as u64;
        liars.into_iter().for_each(|liar| self.intake.suspect(liar));
    }

    fn take_stock(&mut self) {
        let (lag_ms, missed) = (self.intake.lag_ms(), self.intake.missed());
        let backlog = self.intake.backlog() + self.in_hand.values().sum::<u64>();
        let waiting = self.intake.frontier();
        let frontier = self.in_hand.keys().next().map_or(waiting, |&first| first.min(waiting));
        if missed.checked_ilog2() > self.progress.missed.checked_ilog2() {
            tracing::warn!(missed, "windows have closed unchecked");
        }
        self.progress = Progress { frontier, backlog, lag_ms, missed, ..self.progress };

        match (self.was_behind, self.intake.is_behind()) {
            (false, true) => {
                tracing::warn!(backlog, lag_ms, "falling behind, so checking by lot; add threads");
            }
            (true, false) => tracing::info!(backlog, lag_ms, missed, "caught up"),
            _ => {}
        }
        self.was_behind = self.intake.is_behind();
    }
}

async fn run_errand(client: Client, errand: Errand, claimed: AnswerNo) -> Delivery {
    match errand {
        Errand::Overview => {
            let overview = client.overview().await;
            let claimed = AnswerNo(overview.counts.claimed);
            Box::new(move |intake| intake.handle_overview(overview.first_open, claimed))
        }
        Errand::Sweep(from) | Errand::Search(from) => {
            let page = client.transcripts(Scope::From(from)).await;
            Box::new(move |intake| intake.handle_page(errand, claimed, page))
        }
    }
}
