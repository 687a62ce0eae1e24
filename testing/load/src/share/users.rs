//! Users, who buy on schedule whatever became of their earlier purchases.

use std::collections::BTreeMap;
use std::path::Path;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tollgate_client::News;
use tollgate_gateway::buyer::{Bought, Buyer, Failure, Listing, Purchase};
use tollgate_protocol::{AccountView, Decline, Event, OutputKey, Refusal, Topics};
use tollgate_wire::market::{Connections, Reach};

use super::gateway::{Failed, Gateway};
use super::overheard::{LastWord, LastWords, Overheard};
use super::{PartyGroup, Stage};
use crate::clock::Moment;
use crate::control::{Ending, Note, Purchased, Stub};
use crate::history::describe;
use crate::plan::{Member, Ticket, Wish};

const OFFERS_POLL: Duration = Duration::from_millis(500);
/// The driver hears this often of a purchase that has not ended.
const OVERDUE_INTERVAL: Duration = Duration::from_secs(15);

struct Users {
    stage: Arc<Stage>,
    outlet: Outlet,
    last_words: LastWords,
    /// One for each server, in order.
    listings: Vec<Listing>,
    /// Every purchase under way holds this, so the channel closes with the last of them.
    _under_way: mpsc::Sender<()>,
}

/// Where users buy.
enum Outlet {
    Buyer(Buyer),
    Gateway(Box<Gateway>),
}

pub async fn start(stage: Arc<Stage>, turn: u32, data: &Path) -> Result<PartyGroup> {
    let listings = listings(&stage).await;
    let last_words = LastWords::default();
    let outlet = if stage.briefing.split.shipped {
        Outlet::Gateway(Gateway::start(&stage, turn, data).await?.into())
    } else {
        let sellers = Arc::new(Overheard(Connections::new(Reach::anywhere()), last_words.clone()));
        Outlet::Buyer(Buyer::new(stage.client.clone(), sellers, stage.manifest.clone()))
    };
    let (_under_way, mut all_done) = mpsc::channel(1);
    let (recorder, turns) = (stage.recorder.clone(), stage.briefing.split.users.get() as usize);
    let users = Arc::new(Users { listings, stage, outlet, last_words, _under_way });

    if turn == 0 {
        tokio::spawn(note_refunds(users.stage.clone()));
    }
    for contest in users.stage.plan.contests().skip(turn as usize).step_by(turns) {
        let users = users.clone();
        tokio::spawn(async move {
            let due = users.stage.moment(contest.buy_at).await;
            users.stage.clock.sleep_until(due).await;
            users.buy(contest.ticket, due).await;
        });
    }
    tokio::spawn(async move {
        users.buy_ordinary(turn as usize, turns).await;
        all_done.recv().await;
        recorder.note(Note::DoneBuying);
    });
    Ok(Box::new(|| 0))
}

/// Listens on behalf of all users for the refunds of wrong answers.
async fn note_refunds(stage: Arc<Stage>) {
    let wrong = stage.contests(|contest| contest.cheat.is_some());
    if wrong.is_empty() {
        return;
    }
    let mut feed = stage.client.feed(Topics { refunds: true, ..Topics::default() });
    loop {
        let News::Events { events, .. } = feed.next().await else { continue };
        let at = stage.clock.now();
        for event in events {
            if let Event::Refunded { id, .. } = event
                && let Some(contest) = wrong.get(&id)
            {
                stage.recorder.note(Note::Refunded { ticket: contest.ticket, at });
            }
        }
    }
}

/// Waits until the judge lists every server.
async fn listings(stage: &Stage) -> Vec<Listing> {
    let key = |server| stage.briefing.cast.identity(Member::Server(server)).key();
    let keys: Vec<_> = (0..stage.plan.workload.servers).map(key).collect();
    loop {
        let listing = |AccountView { key: server, offer, .. }| {
            offer.map(|it| (server, Listing { server, endpoint: it.endpoint, tariff: it.tariff }))
        };
        let offers = stage.client.offers().await;
        let mut listed: BTreeMap<_, _> = offers.into_iter().filter_map(listing).collect();
        if let Some(listings) = keys.iter().map(|key| listed.remove(key)).collect() {
            return listings;
        }
        tokio::time::sleep(OFFERS_POLL).await;
    }
}

impl Users {
    async fn buy_ordinary(self: Arc<Self>, turn: usize, turns: usize) {
        let stage = &self.stage;
        let (zero, steps_end) =
            (stage.moment(Duration::ZERO).await, stage.plan.workload.steps_end());
        for (ticket, offset) in stage.plan.arrivals().skip(turn).step_by(turns) {
            tokio::select! {
                biased;
                _ = stage.phase_when(|phase| phase.storms_are_settled), if offset >= steps_end => return,
                () = stage.clock.sleep_until(zero + offset) => {}
            }
            tokio::spawn(self.clone().buy(ticket, zero + offset));
        }
    }

    async fn buy(self: Arc<Self>, ticket: Ticket, due: Moment) {
        let Stage { plan, briefing, manifest, clock, recorder, .. } = &*self.stage;
        let wish = plan.wish(ticket, manifest.vocabulary);
        let user = briefing.cast.identity(Member::User(wish.user)).key();
        let sent = clock.now();
        let first_token = OnceLock::new();
        let result = self.see_through(&wish, &first_token).await;
        let ended = clock.now();
        let planned = || briefing.cast.id(self.stage.client.cluster(), manifest.root(), &wish);
        let id = match (&self.outlet, &result) {
            (Outlet::Gateway(_), Ok(bought)) if !wish.is_contested() => bought.receipt.id,
            _ => planned(),
        };
        let delivered = result.as_ref().ok().filter(|_| wish.is_contested());
        let delivered_root = delivered.map(|it| *it.output_key().root(&it.output).as_bytes());
        let ending = ending(&result);
        recorder.note(Note::Purchased(Purchased {
            ticket,
            id,
            due,
            first_token: first_token.into_inner(),
            ended,
            ending,
            delivered_root,
        }));
        recorder.record(move || {
            let got = match result {
                Ok(Bought { server, output, salt, receipt, .. }) => json!({
                    "result": "bought",
                    "server": server,
                    "delivered_len": output.len(),
                    "delivered_root": OutputKey::of(salt).root(&output).to_string(),
                    "receipt": describe::receipt(&receipt),
                }),
                Err(Failed::Rejected(why)) => json!({ "result": "rejected", "why": why }),
                Err(Failed::Unserved(why)) => json!({ "result": "unserved", "why": why }),
            };
            let asked = json!({
                "kind": "purchase", "id": id, "user": user,
                "prompt_len": wish.task.prompt_len, "max_tokens": wish.task.max_tokens,
                "due_us": due, "sent_us": sent, "returned_us": ended,
            });
            describe::merge(asked, got)
        });
    }

    /// Makes a purchase, and tells the driver if that takes long.
    async fn see_through(
        &self,
        wish: &Wish,
        first_token: &OnceLock<Moment>,
    ) -> Result<Bought, Failed> {
        let setback = LastWord::default();
        let mut buying = pin!(async {
            match &self.outlet {
                Outlet::Buyer(buyer) => self.buy_directly(buyer, wish, first_token, &setback).await,
                Outlet::Gateway(gateway) => {
                    gateway.buy(wish, &self.servers(wish.server), first_token, &setback).await
                }
            }
        });
        loop {
            if let Ok(result) = timeout(OVERDUE_INTERVAL, &mut buying).await {
                return result;
            }
            let why = setback.lock().clone();
            self.stage.recorder.note(Note::Overdue { ticket: wish.ticket, why });
        }
    }

    /// The server that was drawn, and one to fall back on if that is going to be lost for good.
    fn servers(&self, drawn: u32) -> Vec<Listing> {
        let is_lost = |server: &u32| self.stage.plan.is_lost(Member::Server(*server));
        let survivor = || (0..self.stage.plan.workload.servers).find(|it| !is_lost(it));
        let servers = [Some(drawn), is_lost(&drawn).then(survivor).flatten()];
        servers.into_iter().flatten().map(|server| self.listings[server as usize].clone()).collect()
    }

    /// A buyer gives up on a judge that is away for long, but a workload's users never do.
    async fn buy_directly(
        &self,
        buyer: &Buyer,
        wish: &Wish,
        first_token: &OnceLock<Moment>,
        setback: &LastWord,
    ) -> Result<Bought, Failed> {
        self.stage.begin_purchase(wish).await;
        let user = self.stage.briefing.cast.identity(Member::User(wish.user));
        let (stream, mut streamed) = tokio::sync::mpsc::unbounded_channel();
        let purchase = Purchase {
            nonce: wish.ticket.nonce_of(&user),
            user,
            prompt: wish.prompt.clone(),
            steering: Vec::new(),
            logprobs: None,
            sampling: wish.task.sampling,
            stop: wish.task.stop.clone(),
            max_tokens: wish.task.max_tokens,
            early_end: Default::default(),
            servers: self.servers(wish.server),
            retry_for: self.stage.plan.workload.limit_s.0,
            stream: wish.is_streamed().then_some(stream),
            audit: None,
        };
        let nonce = purchase.nonce;
        self.last_words.lock().insert(nonce, setback.clone());
        let buying = async move {
            let mut result = buyer.buy(purchase.clone()).await;
            while result == Err(Failure::JudgeAway) {
                *setback.lock() = Some(Failure::JudgeAway.to_string());
                result = buyer.buy_again(purchase.clone()).await;
            }
            result
        };
        let timing = async {
            while streamed.recv().await.is_some() {
                first_token.get_or_init(|| self.stage.clock.now());
            }
        };
        let (result, ()) = tokio::join!(buying, timing);
        self.last_words.lock().remove(&nonce);
        result.map_err(|failure| match failure {
            Failure::Contradicted
            | Failure::Overturned
            | Failure::Declined(Decline::Refused(
                Refusal::WrongRoot | Refusal::BadPayload(_) | Refusal::Malformed(_),
            )) => Failed::Rejected(failure.to_string()),
            _ => Failed::Unserved(failure.to_string()),
        })
    }
}

fn ending(result: &Result<Bought, Failed>) -> Ending {
    match result {
        Ok(bought) => Ending::Bought(Stub::of(&bought.receipt)),
        Err(Failed::Rejected(why)) => Ending::Rejected(why.clone()),
        Err(Failed::Unserved(why)) => Ending::Unserved(why.clone()),
    }
}
