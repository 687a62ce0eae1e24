//! Plays the games of a set of servers, or of a set of challengers, against the judge.
//!
//! A few desks each keep a [`Docket`] for a share of the answers, and talk to the client; a workshop of
//! threads re-executes runs and works out moves, each once for all the parties. An advocate has no
//! disk. Whenever its feed starts or skips, it asks the judge what its parties owe, so a restart is
//! nothing special.

mod agenda;
mod desk;
mod fitness;
mod post;
mod setup;
mod shelf;
mod workshop;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tollgate_client::{Client, Party};
pub use tollgate_player::{Defence, PartyNo, Prosecution};
use tollgate_player::{Docket, Trace};
use tollgate_protocol::Transcript;

use crate::desk::{Desk, Office};
pub use crate::fitness::{check_fitness, thread_time};
use crate::post::{Message, Post};
pub use crate::setup::{Courier, Notice, Setup, Threads, Workers};
use crate::workshop::Workshop;

/// After a gap, thousands of parties may all want to ask the judge at once.
const MAX_QUERIES: usize = 32;

/// A handle on a running advocate, which stops when the last one is dropped.
pub struct Advocate<D>(Arc<Handle<D>>);

struct Handle<D> {
    office: Arc<Office<D>>,
    _tasks: JoinSet<()>,
}

/// What an advocate has done and holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Runs that it has had to re-execute.
    pub replays: u64,
    /// Moves that it has worked out.
    pub moves: u64,
    /// Moves that it has yet to work out.
    pub backlog: usize,
    /// Answers on which its parties have games.
    pub open_answers: usize,
    /// The memory that its traces hold.
    pub cached_bytes: usize,
}

impl Advocate<Defence> {
    /// Starts defending every answer of `servers`, on the current runtime.
    pub fn defend(client: &Client, servers: Vec<Party>, setup: Setup) -> Self {
        let keys: Vec<_> = servers.iter().map(Party::key).collect();
        Self::start(client, servers, setup, || Defence::new(&keys))
    }
}

impl Advocate<Prosecution> {
    /// Starts playing every game of `challengers`, on the current runtime.
    pub fn prosecute(client: &Client, challengers: Vec<Party>, setup: Setup) -> Self {
        let keys: Vec<_> = challengers.iter().map(Party::key).collect();
        let (graph, settings) = (setup.manifest.graph.clone(), client.genesis().settings);
        let strategy = setup.strategy.clone();
        let docket = || Prosecution::new(&keys, graph.clone(), settings, strategy.clone());
        Self::start(client, challengers, setup, docket)
    }

    /// Has each of `challengers` challenge an answer, and keep trying while its window is open.
    pub fn challenge(&self, transcript: Arc<Transcript>, challengers: Vec<PartyNo>) {
        let (answer, workshop) = (transcript.answer, self.0.office.workshop.clone());
        let order = move |docket: &mut Prosecution| {
            docket.challenge(answer, transcript.lengths(), &challengers);
            workshop.brief(transcript);
        };
        self.0.office.post.send(answer, Message::Order(Box::new(order)));
    }
}

impl<D: Docket + 'static> Advocate<D> {
    fn start(client: &Client, parties: Vec<Party>, setup: Setup, docket: impl Fn() -> D) -> Self {
        // Keeping track of a move is a small part of working it out, so desks need be only few.
        let desks = 0..setup.workers.count().get().isqrt();
        let (inboxes, messages): (_, Vec<_>) = desks.map(|_| mpsc::unbounded_channel()).unzip();
        let (post, mut tasks) = (Arc::new(Post(inboxes)), JoinSet::new());
        tasks.spawn(post.clone().deal_news(client.feed(docket().topics())));
        let outbox = post.clone();
        let deliver = move |answer, line, interval, act| {
            outbox.send(answer, Message::Move(line, interval, act));
        };
        let office = Arc::new(Office {
            client: client.clone(),
            keys: parties.iter().map(Party::key).collect(),
            parties,
            workshop: Workshop::new(&setup, &client.genesis().settings, Box::new(deliver)),
            setup,
            post,
            query_permits: Semaphore::new(MAX_QUERIES),
            open_answers: AtomicUsize::new(0),
        });
        for (number, messages) in messages.into_iter().enumerate() {
            tasks.spawn(Desk::new(office.clone(), number, docket()).run(messages));
        }
        Self(Arc::new(Handle { office, _tasks: tasks }))
    }

    /// Offers a trace that is at hand anyway. It saves a replay if a game needs it before the memory
    /// is needed for something else.
    pub fn keep(&self, transcript: Arc<Transcript>, trace: Box<dyn Trace>) {
        self.0.office.workshop.keep(transcript, trace);
    }

    /// Whether moves are being worked out. Other work on the same processors should yield.
    pub fn is_busy(&self) -> bool {
        *self.0.office.workshop.busy().borrow()
    }

    /// Waits until it is not [busy](Self::is_busy).
    pub async fn idle(&self) {
        _ = self.0.office.workshop.busy().subscribe().wait_for(|busy| !busy).await;
    }

    /// What it has done and holds.
    pub fn stats(&self) -> Stats {
        let open_answers = self.0.office.open_answers.load(Ordering::Relaxed);
        Stats { open_answers, ..self.0.office.workshop.stats() }
    }
}

impl<D> Clone for Advocate<D> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<D> Drop for Handle<D> {
    fn drop(&mut self) {
        self.office.workshop.close();
    }
}
