//! The watcher's one task: it hands answers to workers, and acts on what they find. It waits for no
//! replay and no query, so it is always reading the feed.

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tollgate_advocate::{Advocate, Prosecution};
use tollgate_client::Client;
use tollgate_player::Honest;
use tollgate_protocol::{AnswerNo, PartyKey, Scope, Topics, Transcript};

use crate::intake::{Errand, Intake};
use crate::{Config, Progress};

/// 16 MiB.
const ROOM_TOKENS: usize = 1 << 22;

struct Finding {
    answer: AnswerNo,
    /// Its server, if it is wrong.
    liar: Option<PartyKey>,
}

/// Tells the intake what an errand has brought.
type Delivery = Box<dyn FnOnce(&mut Intake) + Send>;

pub(crate) struct Patrol {
    client: Client,
    advocate: Advocate<Prosecution>,
    config: Config,
    intake: Intake,
    in_hand: BTreeSet<AnswerNo>,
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
                && let Some(transcript) = self.intake.take(now)
            {
                self.check(transcript, finder.clone());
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

    fn check(&mut self, transcript: Arc<Transcript>, finder: mpsc::UnboundedSender<Finding>) {
        self.in_hand.insert(transcript.answer);
        let (honest, accuse) = (Honest(self.config.model.clone()), self.config.accuse.clone());
        let advocate = self.advocate.clone();
        self.config.workers.spawn(Box::new(move || {
            let mut replay = honest.replay(&transcript);
            while replay.advance() {
                if finder.is_closed() {
                    return;
                }
            }
            let liar = (replay.root() != transcript.root).then_some(transcript.server);
            let finding = Finding { answer: transcript.answer, liar };
            if liar.is_some() {
                advocate.keep(transcript.clone(), Box::new(replay));
                accuse(transcript);
            }
            _ = finder.send(finding);
        }));
    }

    fn handle_finding(&mut self, Finding { answer, liar }: Finding) {
        self.in_hand.remove(&answer);
        self.progress.checked += 1;
        if let Some(liar) = liar {
            self.progress.wrong += 1;
            self.intake.suspect(liar);
        }
    }

    fn take_stock(&mut self) {
        let (lag_ms, missed) = (self.intake.lag_ms(), self.intake.missed());
        let backlog = self.intake.backlog() + self.in_hand.len() as u64;
        let waiting = self.intake.frontier();
        let frontier = self.in_hand.first().map_or(waiting, |&first| first.min(waiting));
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
