//! For tests on a paused clock: a judge at the far end of a slow link, whose log stands still.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;
use tollgate_client::{Client, Landmark};
use tollgate_model::Model;
use tollgate_protocol::*;
use tollgate_wire::*;

pub const LAST_INDEX: u64 = 100;

/// The claim that the judge has under that number.
pub fn landmark(answer: u64) -> Landmark {
    let (id, root) = (AnswerId([0; 32]), Root::from([0; 32]));
    Landmark { answer: AnswerNo(answer), window_closes_at: LogTime(1), id, root }
}

/// A connection takes two round trips, and every call one.
#[derive(Clone)]
pub struct FarJudge {
    trip: Duration,
    manifest: Manifest,
}

impl FarJudge {
    pub fn connect(trip: Duration) -> Client {
        let key = PartyKey([0; 32]);
        let genesis = Genesis {
            cluster: ClusterId([1; 32]),
            operator: key,
            replicas: [key; _],
            settings: Settings::default(),
            terms: Terms::default(),
        };
        let manifest = tollgate_player::manifest(&Model::tiny(), "tiny");
        Client::new(genesis, Self { trip, manifest }, 0)
    }

    fn view(&self, answer: AnswerNo) -> AnswerView {
        let Landmark { answer, window_closes_at, id, root } = landmark(answer.0);
        let receipt = Receipt {
            id,
            answer,
            root,
            output_len: 1,
            output_root: root,
            price: Credits::ZERO,
            claimed_at: LogTime(0),
            window_closes_at,
        };
        let task = Task {
            prompt_len: 1,
            steering_len: 0,
            prompt_root: root,
            sampling: Sampling::GREEDY,
            stop: vec![],
            max_tokens: 1,
        };
        let (server, model) = (PartyKey([0; 32]), self.manifest.root());
        let (prompt, output) = (vec![0], vec![0]);
        let claim =
            Transcript { answer, id, server, model, task, prompt, output, root, window_closes_at };
        AnswerView {
            receipt,
            status: Status::Pending,
            user: server,
            server,
            model,
            lengths: claim.lengths(),
            collateral: Credits::ZERO,
            refunded_by: None,
            audit: None,
            now: LogTime(0),
            games: Page { items: vec![], next: None },
            is_pruned: false,
            signature: None,
        }
    }
}

fn overview() -> Overview {
    Overview {
        now: LogTime(0),
        settings: Settings::default(),
        terms: Terms::default(),
        terms_version: 0,
        counts: Counts::default(),
        first_open: AnswerNo(0),
        pruned_before: AnswerNo(0),
        prunable_before: AnswerNo(0),
        issued: Credits::ZERO,
        burned: Credits::ZERO,
        claims_hash: Root::default(),
    }
}

impl Dial for FarJudge {
    fn replicas(&self) -> u64 {
        5
    }

    fn dial(&self, _: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        let judge = Arc::new(self.clone());
        sleep(2 * self.trip).map(|()| Ok(judge as _)).boxed()
    }
}

impl Judge for FarJudge {
    fn pulses(&self, pace: Pace) -> BoxStream<'static, Pulse> {
        let period = pace.period(&Settings::default());
        let pulse = Pulse { term: 0, leader: Some(0), now: LogTime(0), lag_ms: 0, history: None };
        stream::unfold(self.trip, move |wait| sleep(wait).map(move |()| Some((pulse, period))))
            .boxed()
    }

    fn submit(&self, _: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        stream::pending().boxed()
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        let reply = match query {
            Query::Answer { answer: AnswerRef::No(no), .. } => Reply::Answer(Some(self.view(no))),
            Query::Answer { .. } => Reply::Answer(Some(self.view(AnswerNo(0)))),
            Query::Account(_) => Reply::Account(None),
            Query::Models => Reply::Models(vec![self.manifest.clone()]),
            Query::Overview => Reply::Overview(overview()),
            Query::Transcripts(_) => Reply::Transcripts(Page { items: vec![], next: None }),
            other => unimplemented!("{other:?}"),
        };
        sleep(self.trip).map(|()| Ok(reply)).boxed()
    }

    fn feed(&self, _: Option<Cursor>, _: Topics) -> BoxStream<'static, Bulletin> {
        let cursor = Cursor::at(LAST_INDEX);
        let bulletin = Bulletin { cursor, now: LogTime(0), gap: false, events: vec![] };
        sleep(self.trip).map(|()| bulletin).into_stream().chain(stream::pending()).boxed()
    }
}
