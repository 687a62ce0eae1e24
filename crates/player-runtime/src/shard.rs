//! The task for one share of the answers: it tells its game tracker all that happens, and does what
//! the game tracker asks.

use std::collections::BTreeMap;
use std::mem;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;
use tollgate_client::{Listener, News};
use tollgate_player::{Arrival, GameTracker, PartyNo, Request};
use tollgate_protocol::{
    AnswerNo, AnswerRef, Event, LogTime, Move, Outcome, PendingMove, Refusal, Scope, Side, Status,
    Transaction, Turn,
};

use crate::Notice;
use crate::inboxes::{Inbox, Message};
use crate::inheritance::Inheritance;
use crate::listing::Listings;
use crate::scheduler::Scheduler;
use crate::shared::Shared;
use crate::solver::Solved;

/// What so many messages lead to is sent off before the next are read, so that the judge and the
/// workers need not wait for the end of a burst.
const MESSAGES_AT_ONCE: usize = 128;

/// So few games wait only for round trips, so their feed is urgent. Many wait for the leader's time, which
/// an urgent feed would take from them.
const FEW_ANSWERS: usize = 64;

/// How many overturned answers a shard remembers. It forgets the oldest claims first.
const MOST_FALLEN: usize = 1 << 14;

/// The answers that the feed has shown to be overturned, and how.
type Fallen = Arc<Mutex<BTreeMap<AnswerNo, Status>>>;

/// Passes the outcomes of one party's transactions to a shard.
struct Forwarder {
    party: PartyNo,
    inbox: Inbox,
    fallen: Fallen,
}

impl Listener for Forwarder {
    /// A move on an answer that has fallen while it waited gets the judge's refusal here. The judge would
    /// charge the connection for it, and hold the moves behind it to the guaranteed rate.
    fn wants(&self, transaction: &Transaction) -> bool {
        let (&Transaction::Move(Move { answer, .. }) | &Transaction::Prove { answer, .. }) =
            transaction
        else {
            return true;
        };
        let status = self.fallen.lock().expect("no holder panics").get(&answer).copied();
        let Some(status) = status else { return true };
        self.hear(vec![(transaction.clone(), Err(Refusal::Settled(status)))]);
        false
    }

    fn hear(&self, outcomes: Vec<(Transaction, Outcome)>) {
        _ = self.inbox.send(Message::Outcomes(self.party, outcomes));
    }
}

pub(crate) struct Shard {
    shared: Arc<Shared>,
    number: usize,
    tracker: GameTracker,
    /// For each party.
    listeners: Vec<Arc<dyn Listener>>,
    fallen: Fallen,
    queries: JoinSet<()>,
    listings: Listings,
    /// The time that the scheduler was last told.
    planned_at: LogTime,
    /// Its part of the shared count.
    open_answers: usize,
    inheritance: Inheritance,
    /// Whether a move or a fetch has ended, and so may have made room for more transcripts.
    may_have_room: bool,
}

impl Shard {
    pub fn new(shared: Arc<Shared>, number: usize, tracker: GameTracker) -> Self {
        let inbox = shared.inboxes.of_shard(number);
        let fallen = Fallen::default();
        let listener = |party| {
            Arc::new(Forwarder { party, inbox: inbox.clone(), fallen: fallen.clone() }) as _
        };
        let listeners = (0..shared.parties.len() as u32).map(PartyNo).map(listener).collect();
        let inheritance = Inheritance::new(shared.parties.len());
        let (queries, listings, planned_at, open_answers) = Default::default();
        let may_have_room = false;
        Self {
            shared,
            number,
            tracker,
            listeners,
            fallen,
            queries,
            listings,
            planned_at,
            open_answers,
            inheritance,
            may_have_room,
        }
    }

    pub async fn run(mut self, mut messages: mpsc::UnboundedReceiver<Message>) {
        let window_ms = self.shared.client.genesis().settings.response_window_ms;
        let lag_ms = window_ms / 10;
        let mut timer = tokio::time::interval(Duration::from_millis(lag_ms.div_ceil(4)));
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // The clock is followed for a window after the game tracker last waited for anything.
        let (mut clock, mut waited_at) = (None, LogTime(0));
        let mut played_at = LogTime(0);
        loop {
            tokio::select! {
                biased;
                // Time comes from the feed, so that nothing is given up on while news of it is
                // still on its way. But a feed that lags far behind must not stop the game
                // tracker's timers.
                _ = timer.tick(), if clock.is_some() => {
                    let now = self.shared.client.now();
                    self.tracker.handle_time(LogTime(now.0.saturating_sub(lag_ms)));
                }
                Some(message) = messages.recv() => self.handle_message(message),
            }
            for _ in 0..messages.len().min(MESSAGES_AT_ONCE) {
                messages.try_recv().into_iter().for_each(|message| self.handle_message(message));
            }
            let has_sent = self.flush();
            let now = self.shared.client.now();
            if !self.tracker.is_idle() {
                clock.get_or_insert_with(|| self.shared.client.clock());
                waited_at = now;
            } else if now.since(waited_at) > window_ms {
                clock = None;
            }
            let open_answers = self.shared.open_answers.load(Ordering::Relaxed);
            played_at = if open_answers > 0 { now } else { played_at };
            self.review_urgency(open_answers, now.since(played_at) <= window_ms);
            // The task that sends a batch starts on this thread, and no other thread can take it over.
            if has_sent && !messages.is_empty() {
                tokio::task::yield_now().await;
            }
        }
    }

    /// To move a feed takes a round trip, so an urgent one stays so for longer than it has to.
    fn review_urgency(&self, open_answers: usize, has_played_lately: bool) {
        self.shared.is_feed_urgent.send_if_modified(|is_urgent| {
            let stays = *is_urgent && has_played_lately && open_answers <= 4 * FEW_ANSWERS;
            let new = stays || (1..=FEW_ANSWERS).contains(&open_answers);
            mem::replace(is_urgent, new) != new
        });
    }

    fn handle_news(&mut self, news: News) {
        match news {
            News::Gap { now } => self.tracker.handle_gap(now),
            News::Events { now, events } => {
                for event in &events {
                    self.tracker.handle_event(event);
                    if let Event::Settled {
                        answer, status: status @ Status::Overturned(_), ..
                    } = *event
                    {
                        let mut fallen = self.fallen.lock().expect("no holder panics");
                        fallen.insert(answer, status);
                        if fallen.len() > MOST_FALLEN {
                            fallen.pop_first();
                        }
                    }
                    if let Event::Dismissed { answer, party, side, by, .. } = *event
                        && self.shared.keys.contains(&party)
                    {
                        self.notify(match side {
                            Side::Challenger => Notice::Dismissed(answer, party, by),
                            Side::Server => Notice::DefenceLost(answer, by),
                        });
                    }
                }
                self.tracker.handle_feed_time(now);
                self.tracker.handle_time(now);
            }
        }
    }

    fn handle_message(&mut self, message: Message) {
        match message {
            Message::Call(call) => call(&mut self.tracker),
            Message::News(news, _unread) => self.handle_news(news),
            Message::Move(Solved { line, transaction, proof, .. }) => {
                self.may_have_room = true;
                match proof {
                    Some(proof) => self.tracker.handle_last_pick(line, transaction, proof),
                    None => self.tracker.handle_move(line, transaction),
                }
            }
            Message::OtherModel(answer) => self.tracker.handle_other_model(answer),
            Message::Fetched => self.may_have_room = true,
            Message::Outcomes(party, outcomes) => {
                for (transaction, outcome) in outcomes {
                    self.tracker.handle_outcome(party, transaction, outcome);
                }
            }
            Message::OwedMoves(party, moves) => {
                if !moves.is_empty() {
                    self.shared.solver.plan(Scheduler::fall_behind);
                }
                self.tracker.handle_owed_moves(party, moves);
            }
            Message::Games(party, moves) => {
                self.inheritance.handle_page(party, challenged(&moves));
                self.tracker.handle_page_of_games(party, moves);
            }
            Message::EndOfGames(party) => {
                let inherited = self.inheritance.handle_end(party);
                inherited.into_iter().for_each(|answer| self.shared.solver.inherit(answer));
                self.tracker.handle_pending_moves(party, &Scope::From(AnswerNo(0)), vec![]);
            }
            Message::Reread(party, answers, moves) => {
                self.tracker.handle_pending_moves(party, &Scope::Only(answers), moves);
            }
            Message::LateServers { gaps, listed, is_last: false } => {
                self.tracker.handle_page_of_late_servers(gaps, listed);
            }
            Message::LateServers { gaps, listed, is_last: true } => {
                self.tracker.handle_late_servers(gaps, listed);
            }
            Message::Status(answer, status) => {
                self.tracker.handle_status(answer, status);
                if status != Status::Pending {
                    self.notify(Notice::Settled(answer, status));
                }
            }
        }
    }

    /// Says whether it has sent any transaction.
    fn flush(&mut self) -> bool {
        let requests = std::iter::from_fn(|| self.tracker.poll_request()).collect();
        let arrivals = std::iter::from_fn(|| self.tracker.poll_arrival()).collect();
        self.serve(requests, arrivals);
        let mut has_sent = false;
        while let Some((party, transactions)) = self.tracker.poll_transactions() {
            has_sent = true;
            let Shared { setup, parties, .. } = &*self.shared;
            setup.courier.send(
                &parties[party.index()],
                transactions,
                &self.listeners[party.index()],
            );
        }
        while self.queries.try_join_next().is_some() {}
        let before = mem::replace(&mut self.open_answers, self.tracker.open_answers());
        let change = self.open_answers.wrapping_sub(before);
        self.shared.open_answers.fetch_add(change, Ordering::Relaxed);
        has_sent
    }

    /// Takes the scheduler's lock once for all the requests, and does the rest of them without it.
    fn serve(&mut self, requests: Vec<Request>, arrivals: Vec<Arrival>) {
        let now = self.shared.client.now();
        let may_have_room = mem::take(&mut self.may_have_room);
        if mem::replace(&mut self.planned_at, now) == now
            && !may_have_room
            && requests.is_empty()
            && arrivals.is_empty()
        {
            return;
        }
        let (mut to_fetch, mut discarded) = (Vec::new(), Vec::new());
        let rest: Vec<_> = self.shared.solver.plan(|scheduler| {
            scheduler.handle_time(now);
            self.shared.solver.review_lag(scheduler);
            // These go first, so that none is noted for an answer that a request has since closed.
            arrivals.into_iter().for_each(|arrival| scheduler.handle_arrival(arrival));
            let plan = |request| match request {
                Request::Respond(line, pending_move) => {
                    scheduler.add(line, pending_move);
                    None
                }
                Request::Promote(line, answer, subject, sequence) => {
                    scheduler.promote(line, answer, subject, sequence);
                    None
                }
                Request::Withdraw(answer, subject) => {
                    scheduler.withdraw(answer, subject);
                    None
                }
                Request::Forget(answer) => {
                    discarded.extend(scheduler.abandon(answer));
                    None
                }
                Request::Close(answer, _) => {
                    discarded.extend(scheduler.abandon(answer));
                    Some(request)
                }
                Request::Reread(..)
                | Request::ListLateServers(_)
                | Request::Report(..)
                | Request::ReportEnrolment(_) => Some(request),
            };
            let rest = requests.into_iter().filter_map(plan).collect();
            to_fetch.extend(std::iter::from_fn(|| scheduler.poll_query()));
            rest
        });
        self.shared.setup.workers.free(discarded);
        for asked in to_fetch {
            let (client, solver) = (self.shared.client.clone(), self.shared.solver.clone());
            let inboxes = self.shared.inboxes.clone();
            let inbox = inboxes.of_shard(self.number).clone();
            self.queries.spawn(async move {
                let mut left = asked.clone();
                let found = client.page_of_transcripts(&mut left).await;
                for answer in solver.supply(asked, found, left) {
                    inboxes.send(answer, Message::OtherModel(answer));
                }
                _ = inbox.send(Message::Fetched);
            });
        }
        rest.into_iter().for_each(|request| self.serve_unlocked(request));
    }

    fn serve_unlocked(&mut self, request: Request) {
        let (shared, number) = (self.shared.clone(), self.number);
        match request {
            Request::Respond(..)
            | Request::Promote(..)
            | Request::Withdraw(..)
            | Request::Forget(_) => {}
            // All shards want these at the same moments, so the first asks for them all.
            Request::Reread(_, Scope::From(_)) | Request::ListLateServers(_) if number > 0 => {}
            Request::ListLateServers(gaps) => self.listings.list_late_servers(&shared, gaps),
            Request::Reread(party, Scope::From(_)) => self.listings.list_games(&shared, party),
            Request::Reread(party, scope) => self.ask(async move {
                let inbox = shared.inboxes.of_shard(number);
                let take = |answers: &[_], moves| {
                    _ = inbox.send(Message::Reread(party, answers.to_vec(), moves));
                };
                let key = shared.parties[party.index()].key();
                shared.client.list_pending_moves(key, scope, take).await;
            }),
            Request::Close(answer, Some(status)) => {
                self.notify(Notice::Settled(answer, status));
            }
            // The feed may have skipped the verdict.
            Request::Close(answer, None) => self.ask(async move {
                if let Some(view) = shared.client.answer(AnswerRef::No(answer)).await {
                    shared.inboxes.send(answer, Message::Status(answer, view.status));
                }
            }),
            Request::Report(party, answer, refusal) => {
                let key = self.shared.parties[party.index()].key();
                self.notify(Notice::Refused(answer, key, refusal));
            }
            Request::ReportEnrolment(answer) => self.notify(Notice::Enrolled(answer)),
        }
    }

    fn notify(&self, notice: Notice) {
        (self.shared.setup.notify)(notice);
    }

    fn ask(&mut self, query: impl Future<Output = ()> + Send + 'static) {
        let shared = self.shared.clone();
        self.queries.spawn(async move {
            let _permit = shared.query_permits.acquire().await;
            query.await;
        });
    }
}

/// The answers on which a party that owes `pending_moves` has a game as a challenger.
fn challenged(pending_moves: &[PendingMove]) -> impl Iterator<Item = AnswerNo> {
    let is_game = |it: &&PendingMove| it.side == Side::Challenger && it.turn != Turn::Audit;
    pending_moves.iter().filter(is_game).map(|it| it.answer)
}

#[cfg(test)]
mod tests;
