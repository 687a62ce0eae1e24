//! The watcher's one task: it hands answers to workers, and acts on what they find. It
//! waits for no replay and no query, so it is always reading the feed.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;

use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tollgate_client::{Client, News};
use tollgate_player_runtime::{Audit, Challenger, PlayerRuntime, SpareWork};
use tollgate_protocol::{AnswerNo, LogTime, PartyKey, Scope, Topics, Transcript};

use crate::handful::Handful;
use crate::reporting::Marks;
use crate::worklist::{Read, Worklist};
use crate::{Config, Progress};

/// 16 MiB.
const ROOM_TOKENS: usize = 1 << 22;

/// As many as one answer of ordinary length has, so that nothing waits much longer for a worker.
const HANDFUL_POSITIONS: u32 = 256;

/// Of the answers that wait for their audits, so many of the oldest are looked at each time.
const AUDITS_AT_ONCE: usize = 64;

/// What came of a handful of answers.
struct Finding {
    first: AnswerNo,
    /// The server of each that is wrong.
    liars: Vec<PartyKey>,
    audited: Vec<AnswerNo>,
}

/// A handful that the workers have been given.
struct InHand {
    answers: u64,
    positions: u64,
    _work: SpareWork,
}

/// Tells the worklist what a read has brought.
type Update = Box<dyn FnOnce(&mut Worklist) + Send>;

pub(crate) struct Checker {
    client: Client,
    player_runtime: PlayerRuntime<Challenger>,
    config: Config,
    worklist: Worklist,
    marks: Arc<Marks>,
    /// Each handful that a worker has, by its oldest answer.
    in_hand: BTreeMap<AnswerNo, InHand>,
    /// Answers that were left to their audits. They are not dealt with until those are done.
    in_audit: BTreeSet<AnswerNo>,
    /// Those whose audits were taken away, until they are in hand again.
    unaudited: BTreeSet<AnswerNo>,
    progress: Progress,
    was_behind: bool,
}

impl Checker {
    pub fn new(
        client: Client,
        player_runtime: PlayerRuntime<Challenger>,
        config: Config,
        marks: Arc<Marks>,
    ) -> Self {
        let (model, select) = (player_runtime.setup().manifest.root(), config.select.clone());
        let select = Box::new(move |it: &Transcript| it.model == model && select(it));
        let settings = client.genesis().settings;
        let worklist = Worklist::new(
            settings,
            &config.identity,
            config.from,
            &config.checked,
            select,
            ROOM_TOKENS,
        );
        let (in_hand, in_audit, unaudited, progress, was_behind) = Default::default();
        Self {
            client,
            player_runtime,
            config,
            worklist,
            marks,
            in_hand,
            in_audit,
            unaudited,
            progress,
            was_behind,
        }
    }

    pub async fn run(mut self, publisher: watch::Sender<Progress>) {
        let topics = Topics { claims: true, overturnings: true, ..Topics::default() };
        let mut feed = match self.config.mirror.clone() {
            Some(mirror) => self.client.claims_via(mirror),
            None => self.client.feed(topics),
        };
        let mut reads = JoinSet::<Update>::new();
        let mut rereads = JoinSet::new();
        let (sender, mut findings) = mpsc::unbounded_channel();
        loop {
            tokio::select! {
                biased;
                Some(Ok(update)) = reads.join_next() => update(&mut self.worklist),
                Some(Ok((answer, found))) = rereads.join_next() => {
                    self.check_unaudited(answer, found, sender.clone());
                }
                news = feed.next() => {
                    if let News::Events { events, .. } = &news {
                        self.player_runtime.handle_claims(events);
                    }
                    self.worklist.handle_news(news);
                    self.progress.is_following = true;
                }
                Some(finding) = findings.recv() => self.handle_finding(finding),
            }
            while let Ok(finding) = findings.try_recv() {
                self.handle_finding(finding);
            }
            self.review_audits();
            if let Some(&answer) =
                self.unaudited.first().filter(|_| rereads.is_empty() && self.has_room())
            {
                let client = self.client.clone();
                rereads.spawn(
                    async move { (answer, client.transcripts_of(vec![answer]).await.pop()) },
                );
            }
            let now = self.client.now();
            self.worklist.handle_reports(self.marks.passed_before());
            self.worklist.handle_time(now);
            while self.has_room()
                && let Some(handful) = self.take_handful(now)
            {
                self.check(handful, sender.clone());
            }
            if reads.is_empty()
                && let Some(read) = self.worklist.poll_read()
            {
                reads.spawn(ask_judge(self.client.clone(), read, self.worklist.claimed()));
            }
            self.update_progress();
            publisher.send_replace(self.progress);
            // Only now, so that whoever reads the set and then the frontier misses nothing.
            self.config.checked.forget_before(self.progress.frontier);
        }
    }

    /// An audit is taken away when its seat is lost or barred, and nobody else may replay the answer.
    fn review_audits(&mut self) {
        for answer in Vec::from_iter(self.in_audit.iter().take(AUDITS_AT_ONCE).copied()) {
            match self.player_runtime.audit_of(answer) {
                Some(Audit::Owed) => continue,
                Some(Audit::Done) => self.progress.checked += 1,
                None => _ = self.unaudited.insert(answer),
            }
            self.in_audit.remove(&answer);
        }
    }

    /// If the judge has dropped its tokens, it was settled long ago.
    fn check_unaudited(
        &mut self,
        answer: AnswerNo,
        found: Option<Transcript>,
        sender: mpsc::UnboundedSender<Finding>,
    ) {
        self.unaudited.remove(&answer);
        match found
            .filter(|it| it.window_closes_at > self.client.now() || self.worklist.is_held(it))
        {
            Some(transcript) => self.check(vec![transcript.into()], sender),
            None => self.worklist.count_missed(),
        }
    }

    fn has_room(&self) -> bool {
        let positions = self.in_hand.values().map(|handful| handful.positions).sum();
        self.player_runtime.setup().has_room_to_check(self.in_hand.len(), positions)
    }

    fn workers(&self) -> usize {
        self.player_runtime.setup().workers.count().get()
    }

    /// Waking a worker can take longer than a short replay. So it is given several, as long as that
    /// leaves some for the others.
    fn take_handful(&mut self, now: LogTime) -> Option<Vec<Arc<Transcript>>> {
        let (mut handful, mut positions) = (vec![], 0);
        let workers = self.workers() as u64;
        while let Some(transcript) = self.worklist.take(now) {
            positions += transcript.lengths().positions();
            handful.push(transcript);
            if positions >= HANDFUL_POSITIONS || self.worklist.backlog() < workers {
                break;
            }
        }
        (!handful.is_empty()).then_some(handful)
    }

    fn check(&mut self, handful: Vec<Arc<Transcript>>, sender: mpsc::UnboundedSender<Finding>) {
        let first = handful.iter().map(|it| it.answer).min().expect("a handful is not empty");
        let positions = handful.iter().map(|it| u64::from(it.lengths().positions())).sum();
        let answers = handful.len() as u64;
        let mut handful = Handful::new(handful, self.player_runtime.clone(), &self.config);
        let work = self.player_runtime.spare(move || {
            let is_unfinished = handful.advance();
            if !is_unfinished {
                let (liars, audited) =
                    (mem::take(&mut handful.liars), mem::take(&mut handful.audited));
                _ = sender.send(Finding { first, liars, audited });
            }
            is_unfinished
        });
        self.in_hand.insert(first, InHand { answers, positions, _work: work });
    }

    fn handle_finding(&mut self, Finding { first, liars, audited }: Finding) {
        let answers = self.in_hand.remove(&first).expect("it was handed out").answers;
        self.progress.checked += answers - audited.len() as u64;
        self.in_audit.extend(audited);
        self.progress.wrong += liars.len() as u64;
        liars.into_iter().for_each(|liar| self.worklist.suspect(liar));
    }

    fn update_progress(&mut self) {
        let (lag_ms, missed) = (self.worklist.lag_ms(), self.worklist.missed());
        let in_hand = self.in_hand.values().map(|handful| handful.answers);
        let put_off = (self.in_audit.len() + self.unaudited.len()) as u64;
        let backlog = self.worklist.backlog() + in_hand.sum::<u64>() + put_off;
        let firsts = [self.in_hand.keys().next(), self.unaudited.first()];
        let unchecked =
            firsts.into_iter().flatten().copied().fold(self.worklist.frontier(), Ord::min);
        // An audit keeps its own answer pending, so no report need wait for one.
        self.marks.set_first_unchecked(unchecked);
        let frontier = self.in_audit.first().map_or(unchecked, |&first| first.min(unchecked));
        if missed.checked_ilog2() > self.progress.missed.checked_ilog2() {
            tracing::warn!(missed, "windows have closed unchecked");
        }
        self.progress = Progress { frontier, backlog, lag_ms, missed, ..self.progress };

        match (self.was_behind, self.worklist.is_behind()) {
            (false, true) => {
                tracing::warn!(backlog, lag_ms, "falling behind, so checking by lot; add threads");
            }
            (true, false) => tracing::info!(backlog, lag_ms, missed, "caught up"),
            _ => {}
        }
        self.was_behind = self.worklist.is_behind();
    }
}

async fn ask_judge(client: Client, read: Read, claimed: AnswerNo) -> Update {
    match read {
        Read::Overview => {
            let overview = client.overview().await;
            // It passes over the closed answers unread, so it must learn which those were.
            if let Some(last_closed) = overview.first_open.0.checked_sub(1) {
                client.landmark_at(AnswerNo(last_closed)).await;
            }
            let claimed = AnswerNo(overview.counts.claimed);
            Box::new(move |worklist| worklist.handle_overview(overview.first_open, claimed))
        }
        Read::Sweep(from) | Read::Search(from) => {
            // The feed did not tell of these claims, so it may not have told of their ends either.
            let (page, overturned) =
                tokio::join!(client.transcripts(Scope::From(from)), client.overturned(from));
            Box::new(move |worklist| {
                for transcript in &page.items {
                    if overturned.items.binary_search(&transcript.answer).is_ok() {
                        worklist.handle_overturned(transcript.answer, transcript.server);
                    }
                }
                worklist.handle_page(read, claimed, page);
            })
        }
    }
}
