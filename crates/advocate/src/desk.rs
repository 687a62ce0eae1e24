//! The task for one share of the answers: it tells its docket all that happens, and does what the
//! docket asks.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;
use tollgate_client::{Client, Listener, News, Party};
use tollgate_player::{Docket, PartyNo, Request};
use tollgate_protocol::{Act, AnswerRef, Event, LogTime, Outcome, PartyKey, Scope, Status};

use crate::post::{Inbox, Message, Post};
use crate::workshop::Workshop;
use crate::{Notice, Setup};

/// What so many messages lead to is sent off before the next are read, so that the judge and the
/// workers need not wait for the end of a burst.
const MESSAGES_AT_ONCE: usize = 128;

/// Transcripts are fetched this many at a time, so that work starts before the last has come.
const TRANSCRIPTS_AT_ONCE: usize = 128;

struct Ear<D>(PartyNo, Inbox<D>);

impl<D: 'static> Listener for Ear<D> {
    fn hear(&self, outcomes: Vec<(Act, Outcome)>) {
        _ = self.1.send(Message::Outcomes(self.0, outcomes));
    }
}

/// What an advocate's desks have in common.
pub(crate) struct Office<D> {
    pub client: Client,
    pub parties: Vec<Party>,
    pub keys: BTreeSet<PartyKey>,
    pub setup: Setup,
    pub workshop: Arc<Workshop>,
    pub post: Arc<Post<D>>,
    pub query_permits: Semaphore,
    pub open_answers: AtomicUsize,
}

pub(crate) struct Desk<D> {
    office: Arc<Office<D>>,
    number: usize,
    docket: D,
    /// For each party.
    ears: Vec<Arc<dyn Listener>>,
    queries: JoinSet<()>,
    /// What the workshop was last told, and the office.
    planned_at: LogTime,
    open_answers: usize,
}

impl<D: Docket + 'static> Desk<D> {
    pub fn new(office: Arc<Office<D>>, number: usize, docket: D) -> Self {
        let ear = |party| Arc::new(Ear(PartyNo(party), office.post.0[number].clone())) as _;
        let ears = (0..office.parties.len() as u32).map(ear).collect();
        let (queries, planned_at, open_answers) = Default::default();
        Self { office, number, docket, ears, queries, planned_at, open_answers }
    }

    pub async fn run(mut self, mut messages: mpsc::UnboundedReceiver<Message<D>>) {
        let lag_ms = self.office.client.genesis().settings.response_window_ms / 10;
        let mut pulse = tokio::time::interval(Duration::from_millis(lag_ms.div_ceil(4)));
        pulse.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                // Time comes from the feed, so that nothing is given up on while news of it is still
                // on its way. But a feed that lags far behind must not stop the docket's timers.
                _ = pulse.tick() => {
                    let now = self.office.client.now();
                    self.docket.handle_time(LogTime(now.0.saturating_sub(lag_ms)));
                }
                Some(message) = messages.recv() => self.handle_message(message),
            }
            for _ in 0..messages.len().min(MESSAGES_AT_ONCE) {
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
                        && self.office.keys.contains(&challenger)
                    {
                        (self.office.setup.notify)(Notice::Dismissed(answer, challenger, by));
                    }
                }
                self.docket.handle_time(now);
            }
        }
    }

    fn handle_message(&mut self, message: Message<D>) {
        match message {
            Message::Order(order) => order(&mut self.docket),
            Message::News(news, _unread) => self.handle_news(news),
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
            Message::Status(answer, status) => {
                (self.office.setup.notify)(Notice::Settled(answer, status))
            }
        }
    }

    fn flush(&mut self) {
        let requests = std::iter::from_fn(|| self.docket.poll_request()).collect();
        self.serve(requests);
        while let Some((party, acts)) = self.docket.poll_acts() {
            let (party, listener) =
                (&self.office.parties[party.index()], &self.ears[party.index()]);
            self.office.setup.courier.send(party, acts, listener);
        }
        while self.queries.try_join_next().is_some() {}
        let before = mem::replace(&mut self.open_answers, self.docket.open_answers());
        self.office
            .open_answers
            .fetch_add(self.open_answers.wrapping_sub(before), Ordering::Relaxed);
    }

    fn serve(&mut self, requests: Vec<Request>) {
        let now = self.office.client.now();
        if mem::replace(&mut self.planned_at, now) == now && requests.is_empty() {
            return;
        }
        let (mut unbriefed, mut discarded) = (Vec::new(), Vec::new());
        let errands: Vec<_> = self.office.workshop.plan(|agenda| {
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
            let (client, workshop) = (self.office.client.clone(), self.office.workshop.clone());
            self.ask(async move {
                let found = client.transcripts_of(answers.clone()).await;
                workshop.supply(answers, found);
            });
        }
        errands.into_iter().for_each(|request| self.run_errand(request));
    }

    fn run_errand(&mut self, request: Request) {
        let (office, number) = (self.office.clone(), self.number);
        match request {
            Request::Respond(..) => {}
            // All desks want these at the same moments, so the first asks for them all.
            Request::Reread(_, Scope::From(_)) if number > 0 => {}
            Request::Reread(party, scope) => self.ask(async move {
                let key = office.parties[party.index()].key();
                let duties = office.client.duties(key, scope.clone()).await;
                match scope {
                    Scope::From(_) => office.post.deal_duties(party, &scope, duties),
                    _ => _ = office.post.0[number].send(Message::Duties(party, scope, duties)),
                }
            }),
            Request::Close(answer, Some(status)) => {
                (self.office.setup.notify)(Notice::Settled(answer, status));
            }
            // The feed may have skipped the verdict.
            Request::Close(answer, None) => self.ask(async move {
                if let Some(view) = office.client.answer(AnswerRef::No(answer)).await {
                    office.post.send(answer, Message::Status(answer, view.status));
                }
            }),
            Request::Report(party, answer, refusal) => {
                let key = self.office.parties[party.index()].key();
                (self.office.setup.notify)(Notice::Refused(answer, key, refusal));
            }
        }
    }

    fn ask(&mut self, query: impl Future<Output = ()> + Send + 'static) {
        let office = self.office.clone();
        self.queries.spawn(async move {
            let _permit = office.query_permits.acquire().await;
            query.await;
        });
    }
}
