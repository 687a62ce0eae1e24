//! Asking the judge. Every reply is linearizable, and every call waits until it has one.

use tokio::time::sleep;
use tollgate_protocol::{
    AccountView, AnswerId, AnswerNo, AnswerRef, AnswerView, Duty, Manifest, Overview, Page,
    PartyKey, PurchaseView, Query, Receipt, Reply, Scope, Staffing, Story, Transcript,
};
use tollgate_wire::ReplicaId;

use crate::detours::Work;
use crate::routes::Route;
use crate::{Client, RETRY_PAUSE};

/// The most answers that one query names, so that a long list is not sent again with every page.
const NAMED_ANSWERS: usize = 1024;

/// Asks until the reply is of the query's kind, which a replica's always is.
macro_rules! ask {
    ($client:expr, $query:expr => $kind:ident) => {
        loop {
            match $client.query($query).await {
                Reply::$kind(reply) => break reply,
                other => tracing::error!(?other, "the judge replied to another query"),
            }
            sleep(RETRY_PAUSE).await;
        }
    };
}

impl Client {
    /// Asks one replica after another. A query that is late is not given up, since it would only go to
    /// the back of the line. Others are asked as well.
    pub async fn query(&self, query: Query) -> Reply {
        self.query_apart_from(None, query).await.1
    }

    /// Whether a second replica agrees that `server` has made the claim with this `receipt`. The first is
    /// its `signer`, if there is one, or else is asked too. So one stolen key proves nothing.
    pub async fn bears_out(
        &self,
        receipt: &Receipt,
        server: PartyKey,
        signer: Option<ReplicaId>,
    ) -> bool {
        let witness_apart_from = async |barred| {
            let (answer, games_from) = (AnswerRef::Id(receipt.id), Query::NO_GAMES);
            match self.query_apart_from(barred, Query::Answer { answer, games_from }).await {
                (replica, Reply::Answer(Some(view))) => {
                    (view.receipt == *receipt && view.server == server).then_some(replica)
                }
                _ => None,
            }
        };
        let first = match signer {
            Some(signer) => Some(signer),
            None => witness_apart_from(None).await,
        };
        first.is_some() && witness_apart_from(first).await.is_some()
    }

    /// Whether two replicas show `answer` in a state that `holds`.
    pub async fn two_show(&self, answer: AnswerNo, holds: impl Fn(&AnswerView) -> bool) -> bool {
        let mut barred = None;
        for _ in 0..2 {
            let query = Query::Answer { answer: AnswerRef::No(answer), games_from: 0 };
            match self.query_apart_from(barred, query).await {
                (replica, Reply::Answer(Some(view))) if holds(&view) => barred = Some(replica),
                _ => return false,
            }
        }
        true
    }

    /// The reply of any replica but `barred`, and whose it is.
    async fn query_apart_from(
        &self,
        barred: Option<ReplicaId>,
        query: Query,
    ) -> (ReplicaId, Reply) {
        let _turn = self.0.queries.acquire().await;
        let (router, query) = (&self.0.router, &query);
        loop {
            let route = router.route_apart_from(barred).await;
            let first = self.ask_once(&route, query);
            let spare = |route: Route| async move {
                let route = Some(route).filter(|it| Some(it.line.replica) != barred)?;
                self.ask_once(&route, query).await
            };
            let (way, term) = (route.line.replica, route.term);
            if let Some(reply) = router.with_spares(Work::Query, way, term, first, spare).await {
                return reply;
            }
        }
    }

    async fn ask_once(&self, route: &Route, query: &Query) -> Option<(ReplicaId, Reply)> {
        let mut asking = route.line.judge.query(query.clone());
        let reply = match self.0.router.while_good(route, &mut asking).await {
            Some(reply) => reply,
            None => route.line.while_flowing(asking).await?,
        };
        if let Err(why) = &reply {
            tracing::debug!(replica = route.line.replica, %why, "a query was turned away");
            sleep(RETRY_PAUSE).await;
        }
        Some((route.line.replica, reply.ok()?))
    }

    /// The clock, the settings and the totals.
    pub async fn overview(&self) -> Overview {
        ask!(self, Query::Overview => Overview)
    }

    /// The registered models.
    pub async fn models(&self) -> Vec<Manifest> {
        ask!(self, Query::Models => Models)
    }

    /// The seats and the waiting audits of each registered model.
    pub async fn staffing(&self) -> Vec<Staffing> {
        ask!(self, Query::Staffing => Staffing)
    }

    /// A party's account, if it has ever been issued credits.
    pub async fn account(&self, party: PartyKey) -> Option<AccountView> {
        ask!(self, Query::Account(party) => Account)
    }

    /// Every bonded account whose offer has not expired.
    pub async fn offers(&self) -> Vec<AccountView> {
        let (mut offers, mut next) = (vec![], Some(0));
        while let Some(from) = next {
            let page = ask!(self, Query::Offers { from } => Offers);
            offers.extend(page.items);
            next = page.next;
        }
        offers
    }

    /// An answer with the first page of its games, if such a claim was acknowledged.
    pub async fn answer(&self, answer: AnswerRef) -> Option<AnswerView> {
        ask!(self, Query::Answer { answer, games_from: 0 } => Answer)
    }

    /// Whether `user` can pay, and whether the purchase that `id` is for has been used up.
    pub async fn purchase(&self, user: PartyKey, id: AnswerId) -> PurchaseView {
        ask!(self, Query::Purchase { user, id } => Purchase)
    }

    /// An answer with all its games. Later pages may be of a later moment than the rest.
    pub async fn answer_in_full(&self, answer: AnswerRef) -> Option<AnswerView> {
        let mut view = self.answer(answer).await?;
        while let Some(games_from) = view.games.next {
            let page = ask!(self, Query::Answer { answer, games_from } => Answer)?.games;
            view.games.items.extend(page.items);
            view.games.next = page.next;
        }
        Some(view)
    }

    /// One game, round by round.
    pub async fn story(&self, answer: AnswerNo, challenger: PartyKey) -> Option<Story> {
        ask!(self, Query::Story { answer, challenger } => Story)
    }

    /// One page of the transcripts that have not been pruned.
    pub async fn transcripts(&self, scope: Scope) -> Page<Transcript> {
        ask!(self, Query::Transcripts(scope.clone()) => Transcripts)
    }

    /// The transcripts of all those `answers` that exist and have not been pruned.
    pub async fn transcripts_of(&self, answers: Vec<AnswerNo>) -> Vec<Transcript> {
        all_pages(Scope::Only(answers), |scope| self.transcripts(scope)).await
    }

    /// One page of the answers that have been overturned, `from` one on.
    pub async fn overturned(&self, from: AnswerNo) -> Page<AnswerNo> {
        ask!(self, Query::Overturned(from) => Overturned)
    }

    /// Where all of a party's open games in `scope` stand.
    pub async fn duties(&self, party: PartyKey, scope: Scope) -> Vec<Duty> {
        all_pages(scope, |scope| self.duty_page(party, scope)).await
    }

    async fn duty_page(&self, party: PartyKey, scope: Scope) -> Page<Duty> {
        ask!(self, Query::Duties { party, scope: scope.clone() } => Duties)
    }
}

async fn all_pages<T, F: Future<Output = Page<T>>>(
    scope: Scope,
    page: impl Fn(Scope) -> F,
) -> Vec<T> {
    let mut all = vec![];
    match scope {
        Scope::From(first) => {
            let mut from = Some(first);
            while let Some(first) = from {
                let Page { items, next } = page(Scope::From(first)).await;
                all.extend(items);
                from = next.map(AnswerNo);
            }
        }
        Scope::Only(answers) => {
            let mut rest = &answers[..];
            while !rest.is_empty() {
                let named = rest.len().min(NAMED_ANSWERS);
                let Page { items, next } = page(Scope::Only(rest[..named].to_vec())).await;
                all.extend(items);
                rest = &rest[next.map_or(named, |covered| named.min(covered as usize))..];
            }
        }
    }
    all
}
