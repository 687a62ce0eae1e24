//! Asking the judge. Every reply is linearizable, and every call waits until it has one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};
use tollgate_protocol::{
    Access, AccountView, AnswerId, AnswerNo, AnswerRef, AnswerView, Charter, ClaimNote, Edition,
    GameHistory, Identity, LateServer, LogTime, Manifest, Overview, OwedMoves, Page, PartyKey,
    PendingMove, PurchaseView, Query, ReadRequest, Reader, Redeemed, Refunds, Refusal, Reply,
    Scope, SequenceNo, Staffing, Transcript,
};
use tollgate_wire::{ReplicaId, Unavailable};

use crate::connection::Connection;
use crate::rollback_check::Landmark;
use crate::routes::Route;
use crate::timings::Work;
use crate::{Client, RETRY_PAUSE};

/// The most answers that one query names, so that a long list is not sent again with every page.
const NAMED_ANSWERS: usize = 1024;
/// With replicas 150 ms away, so many pages list ten thousand owed moves a second. Deadlines count on a thousand.
const OWED_PAGES_AT_ONCE: usize = 8;
/// How often a reader that is not admitted asks again.
pub(crate) const ADMISSION_POLL: Duration = Duration::from_secs(1);
/// For how much log time a signed read is good.
const READ_LIFETIME_MS: u64 = 120_000;
/// How long a third replica has to settle a difference, before the first two are asked again.
const THIRD_WORD: Duration = Duration::from_secs(2);
/// On a slow link it gets more: four round trips for a connection, a first heartbeat and the query,
/// and two to spare.
const THIRD_WORD_TRIPS: u32 = 6;

/// How long the other replicas have to show tokens that one is missing. That one has asked them all itself, so
/// this helps only if it cannot reach the one that has them.
const SEARCH_ELSEWHERE: Duration = Duration::from_secs(10);

/// Only its kind is logged, since it may hold prompts.
fn log_stray(reply: &Reply) {
    tracing::error!(kind = ?std::mem::discriminant(reply), "the judge replied to another query");
}

/// Asks until the reply is of the query's kind, which a replica's always is.
macro_rules! ask {
    ($client:expr, $query:expr => $kind:ident) => {
        loop {
            match $client.query($query).await {
                Reply::$kind(reply) => break reply,
                other => log_stray(&other),
            }
            sleep(RETRY_PAUSE).await;
        }
    };
}

/// The items of every page that `read` gives, from the first on.
async fn paged_list<T, F: Future<Output = Page<T>>>(read: impl Fn(u64) -> F) -> Vec<T> {
    let (mut all, mut next) = (vec![], Some(0));
    while let Some(from) = next {
        let page = read(from).await;
        all.extend(page.items);
        next = page.next;
    }
    all
}

impl Client {
    /// Asks one replica after another. A query that is late is not given up, since it would only go to
    /// the back of the queue. Others are asked as well.
    pub async fn query(&self, query: Query) -> Reply {
        self.query_apart_from(&[], query).await.1
    }

    /// An answer as two replicas show it, so that one stolen key makes nobody pay again or give up.
    /// Only its games and its time are one replica's word.
    pub async fn agreed_answer(&self, answer: AnswerRef) -> Option<AnswerView> {
        let gist = |view: &AnswerView| {
            let (games, now) = (Page { items: vec![], next: None }, LogTime(0));
            AnswerView { games, now, signature: None, ..view.clone() }
        };
        let read = |reply| if let Reply::Answer(view) = reply { view } else { None };
        let query = Query::Answer { answer, games_from: 0 };
        self.agreed(query, read, |a, b| a.as_ref().map(gist) == b.as_ref().map(gist)).await
    }

    /// Whether either of two replicas shows the answer. The second is not asked if the first does.
    pub async fn either_shows(&self, answer: AnswerRef) -> bool {
        let query = Query::Answer { answer, games_from: Query::NO_GAMES };
        let (connection, first) = self.query_apart_from(&[], query.clone()).await;
        matches!(first, Reply::Answer(Some(_)))
            || matches!(
                self.query_apart_from(&[connection.replica], query).await.1,
                Reply::Answer(Some(_))
            )
    }

    /// Like [`agreed_answer`](Self::agreed_answer), an answer's transcript, unless that has been pruned. It is
    /// read with the rights of `reader`, or else with those of the connection's key.
    pub async fn agreed_transcript(
        &self,
        answer: AnswerNo,
        reader: Option<&Identity>,
    ) -> Result<Option<Transcript>, Refusal> {
        let read = |reply| match reply {
            Reply::Transcripts(mut page) => Ok(page.items.pop()),
            Reply::Refused(refusal) => Err(refusal),
            _ => Ok(None),
        };
        let Some(reader) = reader else {
            let query = Query::Transcripts(Scope::Only(vec![answer]));
            return self.agreed(query, read, PartialEq::eq).await;
        };
        // A request expires on its way if that is slow, or if this client had yet to hear the time.
        loop {
            let request = ReadRequest { answer, expires_at: self.now().after(READ_LIFETIME_MS) };
            let query = Query::SignedRead(reader.sign(self.cluster(), request).into());
            match self.agreed(query, read, PartialEq::eq).await {
                Err(Refusal::Late) => sleep(RETRY_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    /// The same for an answer that `buyer` has bought, which is never refused.
    pub async fn bought_transcript(
        &self,
        answer: AnswerNo,
        buyer: &Identity,
    ) -> Option<Transcript> {
        self.agreed_transcript(answer, Some(buyer)).await.ok().flatten()
    }

    /// Likewise the answer that has used up the purchase that `id` is for.
    pub async fn agreed_spending(&self, user: PartyKey, id: AnswerId) -> Option<AnswerId> {
        let read = |reply| if let Reply::Purchase(view) = reply { view.spent_on } else { None };
        self.agreed(Query::Purchase { user, id }, read, PartialEq::eq).await
    }

    /// Likewise one page of the answers that have been refunded, `from` one on. It has what either replica lists, and
    /// goes only as far as both do.
    pub async fn agreed_refunds(&self, from: AnswerNo) -> Refunds {
        let ask = async |barred: &[ReplicaId]| {
            let is_list = |reply: &Reply| matches!(reply, Reply::Refunds(_));
            match self.query_until(barred, Query::Refunds(from), is_list).await {
                (connection, Reply::Refunds(refunds)) => (connection.replica, refunds),
                _ => unreachable!("no other reply is taken"),
            }
        };
        let (replica, first) = ask(&[]).await;
        let (_, second) = ask(&[replica]).await;
        let items = BTreeSet::from_iter(first.page.items.into_iter().chain(second.page.items));
        // A page that went no further than its start would be asked for again without end.
        let next = [first.page.next, second.page.next].into_iter().flatten().min();
        let page = Page { items: Vec::from_iter(items), next: next.map(|it| it.max(from.0 + 1)) };
        Refunds { page, closed_below: first.closed_below.min(second.closed_below) }
    }

    /// Asks until two replicas' replies are the same. Two that differ may both be honest, since the
    /// state moves on, so a third is asked only for a while.
    async fn agreed<T>(
        &self,
        query: Query,
        read: impl Fn(Reply) -> T,
        is_same: impl Fn(&T, &T) -> bool,
    ) -> T {
        let ask = async |barred: &[ReplicaId]| {
            let (connection, reply) = self.query_apart_from(barred, query.clone()).await;
            (connection, read(reply))
        };
        loop {
            let (a, first) = ask(&[]).await;
            let (b, second) = ask(&[a.replica]).await;
            if is_same(&first, &second) {
                return second;
            }
            let patience = THIRD_WORD + THIRD_WORD_TRIPS * a.distance().trip.min(b.distance().trip);
            if let Ok((_, third)) = timeout(patience, ask(&[a.replica, b.replica])).await
                && (is_same(&third, &first) || is_same(&third, &second))
            {
                return third;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Whether two replicas show `answer` in a state that `holds`.
    pub async fn two_show(&self, answer: AnswerNo, holds: impl Fn(&AnswerView) -> bool) -> bool {
        let mut barred = None;
        for _ in 0..2 {
            let query = Query::Answer { answer: AnswerRef::No(answer), games_from: 0 };
            match self.query_apart_from(barred.as_slice(), query).await {
                (connection, Reply::Answer(Some(view))) if holds(&view) => {
                    barred = Some(connection.replica)
                }
                _ => return false,
            }
        }
        true
    }

    /// The reply of any replica but the `barred`, and the connection that it came on. It waits for tokens
    /// that are [missing](Reply::Missing).
    pub(crate) async fn query_apart_from(
        &self,
        barred: &[ReplicaId],
        query: Query,
    ) -> (Arc<Connection>, Reply) {
        self.query_until(barred, query, |reply| !matches!(reply, Reply::Missing(_))).await
    }

    /// One page of the transcripts of `answers`, or those of them that are [missing](Reply::Missing). Such a
    /// reply names at least one. If it names all, nothing else waits, so other replicas are asked first.
    pub(crate) async fn query_transcripts(
        &self,
        barred: &[ReplicaId],
        answers: &[AnswerNo],
    ) -> (Arc<Connection>, Reply) {
        let query = Query::Transcripts(Scope::Only(answers.to_vec()));
        let count_missing = |reply: &Reply| {
            let Reply::Missing(missing) = reply else { return None };
            let missing = BTreeSet::from_iter(missing);
            Some(answers.iter().filter(|it| missing.contains(it)).count())
        };
        let first =
            self.query_until(barred, query.clone(), |it| count_missing(it) != Some(0)).await;
        if count_missing(&first.1) != Some(answers.len()) {
            return first;
        }
        let barred = [barred, &[first.0.replica]].concat();
        let is_better =
            |it: &Reply| count_missing(it).is_none_or(|it| (1..answers.len()).contains(&it));
        timeout(SEARCH_ELSEWHERE, self.query_until(&barred, query, is_better))
            .await
            .unwrap_or(first)
    }

    /// A reply that is not `wanted` counts as a replica's failure to answer.
    async fn query_until(
        &self,
        barred: &[ReplicaId],
        query: Query,
        wanted: impl Fn(&Reply) -> bool,
    ) -> (Arc<Connection>, Reply) {
        let read = self.0.read_progress.enter();
        let _place = self.0.reads.place().await;
        let router = &self.0.router;
        let (query, wanted) = (&query, &wanted);
        loop {
            let turn = self.0.reads.take().await;
            let route = router.route_apart_from(barred).await;
            let first = self.ask_once(&route, query, wanted);
            let spare = |route: Route| async move {
                let route = Some(route).filter(|it| !barred.contains(&it.connection.replica))?;
                self.ask_once(&route, query, wanted).await
            };
            let (way, term) = (route.connection.replica, route.term);
            if let Some(reply) = router.with_spares(Work::Query, way, term, first, spare).await {
                read.handle_reply();
                turn.handle_reply(router.trip());
                return reply;
            }
        }
    }

    async fn ask_once(
        &self,
        route: &Route,
        query: &Query,
        wanted: impl Fn(&Reply) -> bool,
    ) -> Option<(Arc<Connection>, Reply)> {
        let mut asking = route.connection.judge.query(query.clone());
        let reply = match self.0.router.while_good(route, &mut asking).await {
            Some(reply) => reply,
            None => route.connection.while_flowing(asking).await?,
        };
        let reply = reply.and_then(|reply| match wanted(&reply) {
            true => Ok(reply),
            false => Err(Unavailable("it is missing some of these tokens".to_owned())),
        });
        if let Err(why) = &reply {
            tracing::debug!(replica = route.connection.replica, %why, "a query was turned away");
            sleep(RETRY_PAUSE).await;
        }
        let reply = reply.ok()?;
        self.0.router.handle_claim(&route.connection, Landmark::in_reply(&reply));
        Some((route.connection.clone(), reply))
    }

    /// The clock, the settings and the totals.
    pub async fn overview(&self) -> Overview {
        ask!(self, Query::Overview => Overview)
    }

    /// The same, and the connection that it came on.
    pub(crate) async fn overview_with_connection(&self) -> (Arc<Connection>, Overview) {
        loop {
            if let (connection, Reply::Overview(overview)) =
                self.query_apart_from(&[], Query::Overview).await
            {
                return (connection, overview);
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// The registered models.
    pub async fn models(&self) -> Vec<Manifest> {
        ask!(self, Query::Models => Models)
    }

    /// The operator's decisions about its models and its issuers.
    pub async fn charter(&self) -> Charter {
        ask!(self, Query::Charter => Charter)
    }

    /// The redemptions of this history in order, from the one at the place `first` on.
    pub async fn redemptions(&self, first: u64) -> Vec<Redeemed> {
        paged_list(|from| async move {
            ask!(self, Query::Redemptions { from: from.max(first) } => Redemptions)
        })
        .await
    }

    /// Every key that the operator has admitted or removed.
    pub async fn readers(&self) -> Vec<Reader> {
        paged_list(|from| async move { ask!(self, Query::Readers { from } => Readers) }).await
    }

    /// A manifest for each name that buyers may ask for: the registered models, and then their other editions.
    pub async fn editions(&self) -> Vec<Manifest> {
        let (mut models, charter) = tokio::join!(self.models(), self.charter());
        for Edition { name, model, tokenizer, .. } in charter.editions {
            let first = models.iter().find(|it| it.root() == model).filter(|it| it.name != name);
            let edition =
                first.map(|it| Manifest { name, tokenizer: Some(tokenizer), ..it.clone() });
            models.extend(edition);
        }
        models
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
        paged_list(|from| async move { ask!(self, Query::Offers { from } => Offers) }).await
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
    pub async fn story(&self, answer: AnswerNo, challenger: PartyKey) -> Option<GameHistory> {
        ask!(self, Query::GameHistory { answer, challenger } => GameHistory)
    }

    /// Whether `key` may read every answer.
    pub async fn access(&self, key: PartyKey) -> Access {
        ask!(self, Query::Access(key) => Access)
    }

    /// One page of the transcripts that have not been pruned, and that the connection's key may read.
    pub async fn try_transcripts(&self, scope: Scope) -> Result<Page<Transcript>, Refusal> {
        loop {
            match self.query(Query::Transcripts(scope.clone())).await {
                Reply::Transcripts(page) => return Ok(page),
                Reply::Refused(refusal) => return Err(refusal),
                other => log_stray(&other),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    pub(crate) fn warn_once(&self, refusal: &Refusal) {
        self.0.has_warned.call_once(|| tracing::warn!("{refusal}"));
    }

    /// The transcripts of all those `answers` that exist, have not been pruned, and can be read just now.
    /// It is refused if the judge withholds them all.
    pub async fn try_transcripts_of(
        &self,
        answers: Vec<AnswerNo>,
    ) -> Result<Vec<Transcript>, Refusal> {
        let Shown { found, refusal, .. } = self.shown_transcripts(answers).await;
        refusal.filter(|_| found.is_empty()).map_or(Ok(found), Err)
    }

    /// The transcripts of all those `answers` that exist and have not been pruned. If any is withheld, it
    /// waits until the connection's key may read it. If any is missing, it waits until that is found or void.
    pub async fn transcripts_of(&self, mut answers: Vec<AnswerNo>) -> Vec<Transcript> {
        let mut all = vec![];
        // The judge refuses a query only if it withholds every answer, so the rest are asked for by themselves.
        loop {
            let Shown { found, refusal, is_any_missing } =
                self.shown_transcripts(answers.clone()).await;
            if !found.is_empty() {
                let shown = BTreeSet::from_iter(found.iter().map(|it| it.answer));
                answers.retain(|answer| !shown.contains(answer));
                all.extend(found);
            } else if refusal.is_some() || is_any_missing {
                sleep(ADMISSION_POLL).await;
            } else {
                return all;
            }
        }
    }

    async fn shown_transcripts(&self, mut answers: Vec<AnswerNo>) -> Shown {
        let mut shown = Shown::default();
        while !answers.is_empty() {
            self.show_page(&mut answers, &mut shown).await;
        }
        shown
    }

    /// The transcripts that one query brings of `answers`. Those that it has not come to are left there.
    pub async fn page_of_transcripts(&self, answers: &mut Vec<AnswerNo>) -> Vec<Transcript> {
        let mut shown = Shown::default();
        self.show_page(answers, &mut shown).await;
        shown.found
    }

    async fn show_page(&self, answers: &mut Vec<AnswerNo>, shown: &mut Shown) {
        let named = answers.len().min(NAMED_ANSWERS);
        match self.query_transcripts(&[], &answers[..named]).await.1 {
            Reply::Transcripts(Page { items, next }) => {
                shown.found.extend(items);
                answers.drain(..next.map_or(named, |covered| named.min(covered as usize)));
            }
            Reply::Missing(missing) => {
                let missing = BTreeSet::from_iter(missing);
                answers.retain(|answer| !missing.contains(answer));
                shown.is_any_missing = true;
            }
            Reply::Refused(refusal) => {
                self.warn_once(shown.refusal.get_or_insert(refusal));
                answers.drain(..named);
            }
            other => {
                log_stray(&other);
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// One page of the notes of claims, `from` one on.
    pub async fn claim_notes(&self, from: AnswerNo) -> Page<ClaimNote> {
        ask!(self, Query::ClaimNotes(from) => ClaimNotes)
    }

    /// One page of the answers that have been overturned, `from` one on.
    pub async fn overturned(&self, from: AnswerNo) -> Page<AnswerNo> {
        ask!(self, Query::Overturned(from) => Overturned)
    }

    /// One page of the contests whose server has been late, and is still in play, `from` one answer on.
    pub async fn late_servers(&self, from: AnswerNo) -> Page<LateServer> {
        ask!(self, Query::LateServers(from) => LateServers)
    }

    /// Where all of a party's open games in `scope` stand. That takes a round trip for each page, so whoever has
    /// a deadline must ask for [`owed_moves`](Self::owed_moves).
    pub async fn pending_moves(&self, party: PartyKey, scope: Scope) -> Vec<PendingMove> {
        let mut all = vec![];
        self.list_pending_moves(party, scope, |_, page| all.extend(page)).await;
        all
    }

    /// Gives the same to `take` a page at a time, with the named answers that the page covers.
    pub async fn list_pending_moves(
        &self,
        party: PartyKey,
        scope: Scope,
        mut take: impl FnMut(&[AnswerNo], Vec<PendingMove>),
    ) {
        let page = async |scope: Scope| ask!(self, Query::PendingMoves { party, scope: scope.clone() } => PendingMoves);
        match scope {
            Scope::From(first) => {
                let mut from = Some(first);
                while let Some(first) = from {
                    let Page { items, next } = page(Scope::From(first)).await;
                    take(&[], items);
                    from = next.map(AnswerNo);
                }
            }
            Scope::Only(answers) => {
                let mut rest = &answers[..];
                while !rest.is_empty() {
                    let named = rest.len().min(NAMED_ANSWERS);
                    let Page { items, next } = page(Scope::Only(rest[..named].to_vec())).await;
                    let covered;
                    (covered, rest) =
                        rest.split_at(next.map_or(named, |it| named.min(it as usize)));
                    take(covered, items);
                }
            }
        }
    }

    /// Gives `take` the moves and audits that `party` owes on the account of `debtor`, a page at a time. The
    /// earliest pages are asked for first, and they come faster than the judge is bound to take moves in.
    pub async fn owed_moves(
        &self,
        party: PartyKey,
        debtor: PartyKey,
        mut take: impl FnMut(Vec<PendingMove>),
    ) {
        let page = |(from, before)| async move {
            ask!(self, Query::OwedMoves { party, debtor, from, before } => OwedMoves)
        };
        let mut parts = BTreeSet::from([(SequenceNo(0), SequenceNo(u64::MAX))]);
        let mut under_way = FuturesUnordered::new();
        loop {
            while under_way.len() < OWED_PAGES_AT_ONCE
                && let Some(part) = parts.pop_first()
            {
                under_way.push(page(part));
            }
            let Some(OwedMoves { items, bounds }) = under_way.next().await else { return };
            parts.extend(bounds.windows(2).map(|pair| (pair[0], pair[1])));
            take(items);
        }
    }
}

/// What the judge shows just now of some answers' transcripts.
#[derive(Default)]
struct Shown {
    found: Vec<Transcript>,
    /// Why it has withheld a whole page, if it has.
    refusal: Option<Refusal>,
    is_any_missing: bool,
}
