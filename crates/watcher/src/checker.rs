//! The watcher's one task: it hands answers to workers, and acts on what they find. It
//! waits for no replay and no query, so it is always reading the feed.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;
use tollgate_client::{Client, News, Noted};
use tollgate_player_runtime::{Audit, Challenger, PlayerRuntime, SpareWork};
use tollgate_protocol::{
    AnswerNo, ClaimNote, Event, LogTime, Overview, PartyKey, Prefix, Topics, Transcript,
};

use crate::handful::Handful;
use crate::head_start::HeadStart;
use crate::prefetch::{Fetch, Prefetch};
use crate::reporting::Marks;
use crate::set_aside::SetAside;
use crate::worklist::{Read, Worklist};
use crate::{Config, Progress};

/// About 3 MiB.
const ROOM_NOTES: usize = 1 << 15;

/// As many as one answer of ordinary length has, so that nothing waits much longer for a worker.
const HANDFUL_POSITIONS: u32 = 256;

/// Of the answers that wait for their audits, so many of the oldest are looked at each time.
const AUDITS_AT_ONCE: usize = 64;

/// So many of the answers that are set aside are asked about in one query.
const LOOKED_FOR_AT_ONCE: usize = 512;

/// What came of a handful of answers.
struct Finding {
    first: AnswerNo,
    /// The server of each that is wrong.
    liars: Vec<PartyKey>,
    audited: Vec<ClaimNote>,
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
    prefetch: Prefetch,
    head_start: Option<HeadStart>,
    marks: Arc<Marks>,
    /// Each handful that a worker has, by its oldest answer.
    in_hand: BTreeMap<AnswerNo, InHand>,
    /// Answers that were left to their audits. They are not dealt with until those are done.
    in_audit: BTreeMap<AnswerNo, ClaimNote>,
    set_aside: SetAside,
    progress: Progress,
    was_behind: bool,
    /// Whether it has a new seat, and has yet to go back for the closed windows.
    is_to_rewind: bool,
}

impl Checker {
    pub fn new(
        client: Client,
        player_runtime: PlayerRuntime<Challenger>,
        config: Config,
        marks: Arc<Marks>,
    ) -> Self {
        let model = Prefix::from(player_runtime.setup().manifest.root());
        let prefetch = Prefetch::new(player_runtime.setup().workers.count().get());
        let select = config.select.clone();
        let select = Box::new(move |it: &ClaimNote| it.model == model && select(it));
        let settings = client.genesis().settings;
        let worklist = Worklist::new(
            settings,
            &config.identity,
            config.from,
            &config.checked,
            select,
            ROOM_NOTES,
        )
        .counting_misses_from(config.first_unseen);
        let (in_hand, in_audit, set_aside, progress, was_behind) = Default::default();
        Self {
            client,
            player_runtime,
            config,
            worklist,
            prefetch,
            head_start: None,
            marks,
            in_hand,
            in_audit,
            set_aside,
            progress,
            was_behind,
            is_to_rewind: false,
        }
    }

    pub async fn run(mut self, publisher: watch::Sender<Progress>, overview: Option<Overview>) {
        let topics = Topics { claim_notes: true, overturnings: true, ..Topics::default() };
        let mut feed = match self.config.mirror.clone() {
            Some(mirror) => self.client.claims_via(mirror),
            None => self.client.feed(topics),
        };
        let mut reads = JoinSet::<Update>::new();
        let mut fetches = JoinSet::new();
        let mut looks = JoinSet::<(Vec<_>, _)>::new();
        let (sender, mut findings) = mpsc::unbounded_channel();
        let mut reading_ahead = JoinSet::new();
        if let Some(overview) = overview {
            let head_start =
                HeadStart::new(self.client.clone(), self.config.from.max(overview.first_open));
            reading_ahead.spawn(self.head_start.insert(head_start).clone().arrived());
            reads.spawn(catch_up(self.client.clone(), overview, self.worklist.sweep_start()));
        }
        loop {
            tokio::select! {
                biased;
                Some(Ok(update)) = reads.join_next() => update(&mut self.worklist),
                Some(Ok((asked, missing))) = looks.join_next() => self.handle_look(&asked, &missing),
                Some(Ok((fetch, noted))) = fetches.join_next() => self.handle_fetched(fetch, noted),
                () = self.marks.newly_seated() => self.is_to_rewind = true,
                news = feed.next() => self.handle_news(news),
                Some(finding) = findings.recv() => self.handle_finding(finding),
            }
            while let Ok(finding) = findings.try_recv() {
                self.handle_finding(finding);
            }
            self.review_audits();
            if let Some((notes, pause)) = self.set_aside.poll_look() {
                looks.spawn(self.look_for(notes, pause));
            }
            let now = self.client.now();
            self.worklist.handle_reports(self.marks.passed_before());
            self.worklist.handle_time(now);
            while self.has_room()
                && let Some(handful) = self.take_handful(now)
            {
                self.check(handful, sender.clone());
            }
            // No answer may be in hand twice, so what it has must end first.
            let is_idle =
                self.in_hand.is_empty() && self.prefetch.count() == 0 && fetches.is_empty();
            if self.is_to_rewind && is_idle && reads.is_empty() {
                self.is_to_rewind = false;
                self.worklist.rewind(now, &self.config.checked, ROOM_NOTES);
            }
            while !self.is_to_rewind
                && self.prefetch.has_room(Instant::now())
                && let Some(note) = self.worklist.take(now)
            {
                if !self.in_audit.contains_key(&note.answer)
                    && !self.set_aside.contains(note.answer)
                {
                    self.prefetch.choose(note);
                }
            }
            // Moves and audits count on half of the reads that the judge guarantees this key.
            while (fetches.is_empty() || !self.player_runtime.is_busy_fetching())
                && let Some(fetch) = self.prefetch.poll_fetch(Instant::now())
            {
                fetches.spawn(self.fetch(fetch));
            }
            if reads.is_empty()
                && !self.is_to_rewind
                && let Some(read) = self.worklist.poll_read()
            {
                reads.spawn(ask_judge(
                    self.client.clone(),
                    read,
                    self.worklist.claimed(),
                    self.worklist.sweep_start(),
                ));
            }
            self.update_progress();
            self.head_start.take_if(|it| !it.reaches(self.progress.frontier));
            publisher.send_replace(self.progress);
            // Only now, so that whoever reads the set and then the frontier misses nothing.
            self.config.checked.forget_before(self.progress.first_undecided);
        }
    }

    fn handle_news(&mut self, news: News) {
        if let News::Events { events, .. } = &news {
            for fallen in events.iter().filter(|event| matches!(event, Event::Settled { .. })) {
                self.prefetch.forget(fallen.answer(), Instant::now());
                self.set_aside.forget(fallen.answer());
            }
        }
        self.worklist.handle_news(news);
        self.progress.is_following = true;
    }

    fn fetch(&self, fetch: Fetch) -> impl Future<Output = (Fetch, Noted)> + use<> {
        let client = self.client.clone();
        let player_runtime = self.player_runtime.clone();
        let head_start = self.head_start.clone();
        async move {
            let manifest = &player_runtime.setup().manifest;
            let early = head_start.map(|it| it.transcripts_of(&fetch.notes, manifest));
            let noted = match OptionFuture::from(early).await.flatten() {
                Some(found) => Noted { found, missing: vec![] },
                None => client.noted_transcripts(&fetch.notes, &manifest.image).await,
            };
            (fetch, noted)
        }
    }

    /// If the judge has dropped an answer's tokens, that was settled long ago.
    fn handle_fetched(&mut self, fetch: Fetch, Noted { found, missing }: Noted) {
        (found.len() + missing.len()..fetch.notes.len()).for_each(|_| self.worklist.count_missed());
        for note in missing {
            let answer = note.answer;
            tracing::warn!(%answer, "the judge cannot get this answer's tokens; checking the others");
            self.set_aside.insert(note);
        }
        let wanted = found.into_iter().map(Arc::new).filter(&*self.config.replays).collect();
        self.prefetch.handle_fetched(fetch, wanted, Instant::now());
    }

    /// Gives the `notes` back, with the answers among them whose tokens the judge is missing.
    fn look_for(
        &self,
        notes: Vec<ClaimNote>,
        pause: Duration,
    ) -> impl Future<Output = (Vec<ClaimNote>, BTreeSet<AnswerNo>)> + use<> {
        let client = self.client.clone();
        let manifest = self.player_runtime.setup().manifest.clone();
        async move {
            tokio::time::sleep(pause).await;
            let mut missing = BTreeSet::new();
            for notes in notes.chunks(LOOKED_FOR_AT_ONCE) {
                let noted = client.noted_transcripts(notes, &manifest.image).await;
                missing.extend(noted.missing.iter().map(|note| note.answer));
            }
            (notes, missing)
        }
    }

    /// Answers that are no longer `missing` go the usual way. No answer may be in hand twice, so one that the
    /// worklist may give out again waits for that.
    fn handle_look(&mut self, asked: &[ClaimNote], missing: &BTreeSet<AnswerNo>) {
        let now = self.client.now();
        let worklist = &self.worklist;
        let waits = |note: &ClaimNote| {
            worklist.awaits(note.answer)
                || missing.contains(&note.answer) && worklist.is_open(note.window_closes_at, now)
        };
        for note in self.set_aside.handle_look(asked, waits) {
            if missing.contains(&note.answer) {
                self.worklist.give_up(note.answer, note.window_closes_at);
            } else {
                self.prefetch.choose(note);
            }
        }
    }

    /// An audit is taken away when its seat is lost or barred, and nobody else may replay the answer.
    fn review_audits(&mut self) {
        for note in Vec::from_iter(self.in_audit.values().take(AUDITS_AT_ONCE).copied()) {
            match self.player_runtime.audit_of(note.answer) {
                Some(Audit::Owed) => continue,
                Some(Audit::Done) => self.progress.checked += 1,
                None => self.set_aside.insert(note),
            }
            self.in_audit.remove(&note.answer);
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
        while let Some(transcript) = self.prefetch.take(Instant::now()) {
            if !self.worklist.is_open(transcript.window_closes_at, now) {
                self.worklist.give_up(transcript.answer, transcript.window_closes_at);
                continue;
            }
            positions += transcript.lengths().positions();
            handful.push(transcript);
            if positions >= HANDFUL_POSITIONS || self.prefetch.count_ready() < self.workers() {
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
        self.in_audit.extend(audited.into_iter().map(|note| (note.answer, note)));
        self.progress.wrong += liars.len() as u64;
        liars.into_iter().for_each(|liar| self.worklist.suspect(liar.into()));
    }

    fn update_progress(&mut self) {
        let (lag_ms, missed) = (self.worklist.lag_ms(), self.worklist.missed());
        let in_hand = self.in_hand.values().map(|handful| handful.answers);
        let put_off = (self.in_audit.len() + self.set_aside.count() + self.prefetch.count()) as u64;
        let backlog = self.worklist.backlog() + in_hand.sum::<u64>() + put_off;
        let firsts = [self.in_hand.keys().next(), self.set_aside.oldest(), self.prefetch.oldest()];
        let unchecked =
            firsts.into_iter().flatten().copied().fold(self.worklist.frontier(), Ord::min);
        // An audit keeps its own answer pending, so no report need wait for one.
        self.marks.set_first_unchecked(if self.is_to_rewind { AnswerNo(0) } else { unchecked });
        let frontier = self.in_audit.keys().next().map_or(unchecked, |&first| first.min(unchecked));
        if missed.checked_ilog2() > self.progress.missed.checked_ilog2() {
            tracing::warn!(missed, "windows have closed unchecked");
        }
        let first_open = self.marks.first_open();
        self.worklist.handle_finality(first_open, self.marks.seats_frontier());
        let given_up = self.worklist.given_up();
        self.progress = Progress {
            frontier,
            first_undecided: given_up.first().map_or(frontier, |first| first.min(frontier)),
            backlog,
            given_up: given_up.count(),
            first_open,
            lag_ms,
            missed,
            ..self.progress
        };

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

/// See [`Worklist::claimed`] and [`Worklist::sweep_start`].
async fn ask_judge(
    client: Client,
    read: Read,
    claimed: AnswerNo,
    sweep_start: Option<AnswerNo>,
) -> Update {
    match read {
        Read::Overview => catch_up(client.clone(), client.overview().await, sweep_start).await,
        Read::Sweep(from) | Read::Search(from) => read_page(&client, read, from, claimed).await,
    }
}

async fn catch_up(
    client: Client,
    Overview { first_open, counts, .. }: Overview,
    sweep_start: Option<AnswerNo>,
) -> Update {
    let claimed = AnswerNo(counts.claimed);
    // It passes over the closed answers unread, so it must learn which those were.
    let landmark = first_open.0.checked_sub(1).map(|it| client.landmark_at(AnswerNo(it)));
    // The sweep's first page shares that round trip.
    let from = sweep_start.map(|it| it.max(first_open)).filter(|&it| it < claimed);
    let page = from.map(|from| read_page(&client, Read::Sweep(from), from, claimed));
    let (_, page) = tokio::join!(OptionFuture::from(landmark), OptionFuture::from(page));
    Box::new(move |worklist| {
        worklist.handle_overview(first_open, claimed);
        page.into_iter().for_each(|update| update(worklist));
    })
}

async fn read_page(client: &Client, read: Read, from: AnswerNo, claimed: AnswerNo) -> Update {
    // The feed did not tell of these claims, so it may not have told of their ends either.
    let (page, overturned) = tokio::join!(client.claim_notes(from), client.overturned(from));
    Box::new(move |worklist| {
        for note in &page.items {
            if overturned.items.binary_search(&note.answer).is_ok() {
                worklist.handle_overturned(note.answer, note.server);
            }
        }
        worklist.handle_page(read, claimed, page);
    })
}
