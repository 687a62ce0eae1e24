//! The advocate's one task: it tells the docket all that happens, and does what the docket asks.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;
use tollgate_client::{Client, Listener, News, Party};
use tollgate_player::{Docket, Line, PartyNo, Request};
use tollgate_protocol::{
    Act, AnswerNo, AnswerRef, Duty, Event, Interval, LogTime, Outcome, PartyKey, Scope, Status,
};

use crate::workshop::Workshop;
use crate::{Notice, Setup};

/// After a gap, thousands of parties may all want to ask the judge at once.
const MAX_QUERIES: usize = 32;

/// Transcripts are fetched this many at a time, so that work starts before the last has come.
const TRANSCRIPTS_AT_ONCE: usize = 128;

pub(crate) enum Message<D> {
    Order(Box<dyn FnOnce(&mut D) + Send>),
    Move(Line, Interval, Act),
    Outcomes(PartyNo, Vec<(Act, Outcome)>),
    Duties(PartyNo, Scope, Vec<Duty>),
    Status(AnswerNo, Status),
}

type Inbox<D> = mpsc::UnboundedSender<Message<D>>;

struct Ear<D>(PartyNo, Inbox<D>);

impl<D: 'static> Listener for Ear<D> {
    fn hear(&self, outcomes: Vec<(Act, Outcome)>) {
        _ = self.1.send(Message::Outcomes(self.0, outcomes));
    }
}

pub(crate) struct Desk<D> {
    client: Client,
    parties: Vec<(Party, Arc<dyn Listener>)>,
    keys: BTreeSet<PartyKey>,
    setup: Setup,
    docket: D,
    workshop: Arc<Workshop>,
    /// The time that the workshop was last told.
    planned_at: LogTime,
    /// It needs no bound: all but orders are replies to what this task has asked for.
    inbox: Inbox<D>,
    queries: JoinSet<()>,
    query_permits: Arc<Semaphore>,
    open_answers: Arc<AtomicUsize>,
}

impl<D: Docket + 'static> Desk<D> {
    pub fn new(
        client: &Client,
        parties: Vec<Party>,
        setup: Setup,
        docket: D,
        workshop: Arc<Workshop>,
        inbox: Inbox<D>,
    ) -> Self {
        let ears = (0..).map(|no| Arc::new(Ear(PartyNo(no), inbox.clone())) as Arc<dyn Listener>);
        Self {
            client: client.clone(),
            keys: parties.iter().map(Party::key).collect(),
            parties: parties.into_iter().zip(ears).collect(),
            setup,
            docket,
            workshop,
            planned_at: LogTime(0),
            inbox,
            queries: JoinSet::new(),
            query_permits: Arc::new(Semaphore::new(MAX_QUERIES)),
            open_answers: Arc::default(),
        }
    }

    pub fn open_answers(&self) -> Arc<AtomicUsize> {
        self.open_answers.clone()
    }

    pub async fn run(mut self, mut messages: mpsc::UnboundedReceiver<Message<D>>) {
        let mut feed = self.client.feed(self.docket.topics());
        let lag_ms = self.client.genesis().settings.response_window_ms / 10;
        let mut pulse = tokio::time::interval(Duration::from_millis(lag_ms.div_ceil(4)));
        pulse.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                // Time comes from the feed, so that nothing is given up on while news of it is still
                // on its way. But a feed that lags far behind must not stop the docket's timers.
                _ = pulse.tick() => {
                    self.docket.handle_time(LogTime(self.client.now().0.saturating_sub(lag_ms)));
                }
                news = feed.next() => self.handle_news(news),
                Some(message) = messages.recv() => self.handle_message(message),
            }
            for _ in 0..messages.len() {
                messages.try_recv().into_iter().for_each(|message| self.handle_message(message));
            }
            self.flush();
        }
    }

    fn handle_news(&mut self, news: News) {
        match news {
            News::Gap { now } => self.docket.handle_gap(now),
            News::Events { now, events } => {
                for event in &events {
                    self.docket.handle_event(event);
                    if let Event::Dismissed { answer, challenger, by } = *event
                        && self.keys.contains(&challenger)
                    {
                        (self.setup.notify)(Notice::Dismissed(answer, challenger, by));
                    }
                }
                self.docket.handle_time(now);
            }
        }
    }

    fn handle_message(&mut self, message: Message<D>) {
        match message {
            Message::Order(order) => order(&mut self.docket),
            Message::Move(line, interval, act) => self.docket.handle_move(line, interval, act),
            Message::Outcomes(party, outcomes) => {
                for (act, outcome) in outcomes {
                    self.docket.handle_outcome(party, act, outcome);
                }
            }
            Message::Duties(party, scope, duties) => {
                self.docket.handle_duties(party, &scope, duties);
            }
            Message::Status(_, Status::Pending) => {}
            Message::Status(answer, status) => (self.setup.notify)(Notice::Settled(answer, status)),
        }
    }

    fn flush(&mut self) {
        let requests = std::iter::from_fn(|| self.docket.poll_request()).collect();
        self.serve(requests);
        while let Some((party, acts)) = self.docket.poll_acts() {
            let (party, listener) = &self.parties[party.index()];
            self.setup.courier.send(party, acts, listener);
        }
        while self.queries.try_join_next().is_some() {}
        self.open_answers.store(self.docket.open_answers(), Ordering::Relaxed);
    }

    fn serve(&mut self, requests: Vec<Request>) {
        let now = self.client.now();
        if mem::replace(&mut self.planned_at, now) == now && requests.is_empty() {
            return;
        }
        let (mut unbriefed, mut discarded) = (Vec::new(), Vec::new());
        let errands: Vec<_> = self.workshop.plan(|agenda| {
            agenda.handle_time(now);
            let plan = |request| match request {
                Request::Respond(line, duty) => {
                    let answer = duty.answer;
                    unbriefed.extend(agenda.add(line, duty).then_some(answer));
                    None
                }
                Request::Close(answer, _) => {
                    discarded.extend(agenda.abandon(answer));
                    Some(request)
                }
                Request::Reread(..) | Request::Report(..) => Some(request),
            };
            requests.into_iter().filter_map(plan).collect()
        });
        for answers in unbriefed.chunks(TRANSCRIPTS_AT_ONCE).map(<[_]>::to_vec) {
            let (client, workshop) = (self.client.clone(), self.workshop.clone());
            self.ask(async move {
                let found = client.transcripts_of(answers.clone()).await;
                workshop.supply(answers, found);
            });
        }
        errands.into_iter().for_each(|request| self.run_errand(request));
    }

    fn run_errand(&mut self, request: Request) {
        let (client, inbox) = (self.client.clone(), self.inbox.clone());
        match request {
            Request::Respond(..) => {}
            Request::Reread(party, scope) => {
                let key = self.parties[party.index()].0.key();
                self.ask(async move {
                    let duties = client.duties(key, scope.clone()).await;
                    _ = inbox.send(Message::Duties(party, scope, duties));
                });
            }
            Request::Close(answer, Some(status)) => {
                (self.setup.notify)(Notice::Settled(answer, status));
            }
            // The feed may have skipped the verdict.
            Request::Close(answer, None) => self.ask(async move {
                if let Some(view) = client.answer(AnswerRef::No(answer)).await {
                    _ = inbox.send(Message::Status(answer, view.status));
                }
            }),
            Request::Report(party, answer, refusal) => {
                let key = self.parties[party.index()].0.key();
                (self.setup.notify)(Notice::Refused(answer, key, refusal));
            }
        }
    }

    fn ask(&mut self, query: impl Future<Output = ()> + Send + 'static) {
        let permits = self.query_permits.clone();
        self.queries.spawn(async move {
            let _permit = permits.acquire().await;
            query.await;
        });
    }
}
