//! One completion: from a request to a purchase, and from its tokens to a response.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use axum::http::header::CONTENT_TYPE;
use axum::response::sse::KeepAlive;
use axum::response::{IntoResponse, Response, Sse};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tollgate_protocol::{AnswerId, Credits, Decline, Identity, Lengths, PartyKey, Sampling, Token};
use tollgate_vm::MAX_STOP_TOKENS;

use super::access_log::Entry;
use super::concurrency_limit::Place;
use super::dispatch::Dispatch;
use super::error::{ApiError, REJECTED};
use super::funding::{Pricing, Quote};
use super::hang_up::HangUp;
use super::idempotency::Ticket;
use super::input::Input;
use super::logprobs::Echo;
use super::models::Model;
use super::payer::{self, LoggedPurchase, Payer};
use super::records::RecordsOf;
use super::reply::{self, AfterOneCall, Ending, Marks, Reply, Section, Span, reasoning_of};
use super::request::{Endpoint, Prompt, Request};
use super::stop::{RequestedStops, Stops};
use super::{Gateway, budget, keep_alive, logprobs, other_prompts};
use crate::books::Nonce;
use crate::books::keyless::Standing;
use crate::buyer::{
    Bought, Buyer, EarlyEnd, Failure, HeldCredits, Purchase, StopStrings, Unrecorded,
};
use crate::directory::Lottery;

/// Long enough to ride out a burst. Beyond it, the client is better placed to decide.
const RETRY_FOR: Duration = Duration::from_secs(1);

/// A purchase under way.
pub struct Completion {
    gateway: Arc<Gateway>,
    model: Arc<Model>,
    ticket: Arc<Ticket>,
    /// Why nothing can be ordered for a retry that finds no answer.
    unorderable: Option<ApiError>,
    /// Only for a retry that may buy again after an audit.
    shortage: Option<Shortage>,
    reply: Reply,
    hides_output: bool,
    wants_logprobs: bool,
    /// Whether the request names one server, so that it goes there however that fails.
    is_pinned: bool,
    /// Only if the response is streamed.
    tokens: Option<mpsc::UnboundedReceiver<Vec<Token>>>,
    /// A task of its own, so that the receipt is checked even if the client hangs up.
    purchase: JoinHandle<(AnswerId, Result<Bought, Failure>)>,
    /// Tells that task that its client is still there.
    _waiting: Arc<()>,
    _hang_up: HangUp,
    first_token_after: Arc<OnceLock<Duration>>,
    earlier_answer: Arc<Mutex<Option<(AnswerId, Lengths)>>>,
    stop_tokens: Vec<Token>,
    stops: Stops,
    /// Set if an earlier release may have ended the run at one of these strings in its reasoning. Only the whole
    /// output shows that, so none of it is streamed before its claim.
    earlier_stops: Option<Arc<RequestedStops>>,
    marks: Marks,
    echo: Option<Echo>,
    /// The echo, until it has been sent.
    unsent: Option<String>,
    steering: Vec<u32>,
    entry: Arc<Entry>,
}

/// A balance that ruled servers out. It may have been in an answer that is then refunded.
struct Shortage {
    user: PartyKey,
    balance: Credits,
}

impl Shortage {
    async fn may_be_over(&self, gateway: &Gateway) -> bool {
        let account = timeout(budget::TIMEOUT, gateway.client.account(self.user)).await;
        !account.is_ok_and(|it| it.is_none_or(|it| it.funds.balance <= self.balance))
    }
}

impl Completion {
    /// Sets the purchase going.
    pub async fn start(
        gateway: Arc<Gateway>,
        mut request: Request,
        mut input: Input,
        mut payer: Payer,
        ticket: Arc<Ticket>,
        dispatch: Arc<Dispatch>,
        mut permit: Place,
    ) -> Result<Self, ApiError> {
        let model = gateway.models.named(&request.model)?.clone();
        request.refusal = request.refusal.or(input.overflow.take());
        request.ranking.conversation = request.ranking.conversation.map(|it| payer.conceal(it));
        let first_section = Section::first(&request);
        let requested = model.stop_rules.of(&request.stop, reasoning_of(&request)).await;
        let lengths = input.lengths;
        let mut shortage = None;
        let records = RecordsOf(&gateway, payer.user().key());
        let nonces = [ticket.nonce];
        let routing =
            route(&gateway, &model, &request, &mut payer, ticket.nonce, lengths, &mut shortage);
        let routed = tokio::select! {
            biased;
            routed = routing => routed,
            // The wait for funds can be long, and another try may buy the answer meanwhile. An audited one may need them still.
            () = records.until_any_is_claimed(&nonces), if ticket.is_retry && !request.audit => {
                Ok(model.directory.no_route(lengths))
            }
        };
        let (mut servers, unorderable) = match routed {
            Ok(servers) => (servers, None),
            // A retry needs neither a server nor credits if the judge has its answer.
            Err(error) if ticket.is_retry => (model.directory.no_route(lengths), Some(error)),
            Err(error) => return Err(error),
        };
        servers.other_prompts = other_prompts::of(&gateway, &model.tokenizer, &request, &payer.key);
        let shortage = shortage.filter(|_| ticket.is_retry && request.audit && !request.stream);
        let (sender, tokens) = request.stream.then(mpsc::unbounded_channel).unzip();
        let echo = request.echo.then(|| echo_of(&model, &request, &input.prompt));
        let (hang_up, is_abandoned) = HangUp::new(ticket.clone(), dispatch);
        let stops = requested.search();
        let requested = (!request.stop.is_empty()).then(|| Arc::new(requested));
        let earlier_stops =
            requested.clone().filter(|_| ticket.is_inherited && first_section != Section::Answer);
        let early_end = EarlyEnd {
            stop_strings: requested.map(|it| it as _),
            surplus: AfterOneCall::of(&request, &model.tokenizer),
            fits_balance: request.max_tokens.is_none(),
            is_limit_stated: request.max_tokens.is_some(),
            is_abandoned: (request.stream && !ticket.has_key()).then_some(is_abandoned),
            may_be_cut_short: ticket.tenure().is_some_and(|it| it.may_be_cut_short),
            share: payer.share,
            credits: payer.hold.clone().map(|hold| hold as _),
        };
        let purchase = Purchase {
            early_end,
            servers,
            stream: sender,
            audit: request.audit.then_some(gateway.audit_timeout),
            ..bare_purchase(&model, &request, input, &ticket, payer.user())
        };
        payer.is_marked = ticket.tenure().is_some();
        let buyer = payer.buyer(&model, &request, &ticket);
        let reply = Reply::new(&request, buyer.id(&purchase), lengths, first_section);
        let waiting = Arc::new(());
        permit.end_intake();
        Ok(Self {
            first_token_after: purchase.servers.first_token_after.clone(),
            earlier_answer: purchase.servers.earlier_answer.clone(),
            stop_tokens: purchase.stop.clone(),
            steering: purchase.steering.clone(),
            entry: payer.entry.clone(),
            unsent: echo.as_ref().map(|echo| echo.text.clone()),
            purchase: tokio::spawn(buy(
                gateway.clone(),
                buyer,
                purchase,
                payer,
                ticket.is_retry,
                Arc::downgrade(&waiting),
                (ticket.begin(), permit),
            )),
            _waiting: waiting,
            is_pinned: request.only.as_ref().is_some_and(|names| names.len() == 1),
            hides_output: request.hides_output,
            wants_logprobs: request.logprobs.is_some(),
            stops,
            earlier_stops,
            marks: Marks::new(&request),
            _hang_up: hang_up,
            echo,
            gateway,
            model,
            ticket,
            unorderable,
            shortage,
            reply,
            tokens,
        })
    }

    /// The whole response, or a stream whose first events are ready. No byte of it may be written until it is marked as sent.
    pub async fn respond(mut self) -> Result<Response, ApiError> {
        if self.tokens.is_none() {
            let bought = self.bought().await?;
            let text = self.whole_text(&bought.output);
            let (rest, ending) = self.end(bought);
            let body = self.reply.whole(&[text, rest].concat(), ending);
            return Ok(([(CONTENT_TYPE, "application/json")], body).into_response());
        }
        let first = self.step().await?;
        let waited_ms = self.first_token_after.get().map(|it| it.as_secs_f64() * 1000.0);
        let timing = waited_ms.map(|ms| [("server-timing", format!("provider;dur={ms:.2}"))]);
        let events = stream::unfold(Some((self, Some(first))), |state| async {
            let (mut completion, first) = state?;
            let step = match first {
                Some(first) => Ok(first),
                None => {
                    completion.step().await.inspect_err(|it| completion.entry.note_error(it.code))
                }
            };
            let (events, is_over) =
                step.unwrap_or_else(|error| (vec![completion.reply.failure(&error)], true));
            Some((events, (!is_over).then_some((completion, None))))
        });
        let events = events.flat_map(stream::iter).map(keep_alive::sse_event);
        let comments = KeepAlive::new().interval(keep_alive::SILENCE);
        Ok((timing, Sse::new(events).keep_alive(comments)).into_response())
    }

    /// Some of a stream's events, and whether they are its last.
    async fn step(&mut self) -> Result<(Vec<reply::Event>, bool), ApiError> {
        while self.earlier_stops.is_none()
            && let Some(tokens) = self.tokens.as_mut().expect("it is streamed").recv().await
        {
            self.note_earlier_answer(None);
            let text = self.text(&tokens);
            let events = self.reply.events(&text, None);
            if !events.is_empty() {
                return Ok((events, false));
            }
        }
        let bought = self.bought().await?;
        let held_back = self.earlier_stops.is_some().then(|| self.whole_text(&bought.output));
        let (rest, ending) = self.end(bought);
        Ok((self.reply.events(&[held_back.unwrap_or_default(), rest].concat(), Some(ending)), true))
    }

    /// Has the response describe the answer that an earlier try bought under another id, if the purchase has found
    /// one. After a failed audit it may have `ended_on` another.
    fn note_earlier_answer(&mut self, ended_on: Option<AnswerId>) {
        if let Some((id, lengths)) = *self.earlier_answer.lock()
            && ended_on.is_none_or(|last| last == id)
        {
            self.reply.heading.id = id;
            self.reply.heading.lengths = lengths;
        }
    }

    async fn bought(&mut self) -> Result<Bought, ApiError> {
        let ended = (&mut self.purchase).await;
        self.note_earlier_answer(ended.as_ref().ok().map(|it| it.0));
        let (id, mut result) = ended.unwrap_or((self.reply.heading.id, Err(Failure::Unserved)));
        // With the refund, an earlier try may buy the next answer from a server that this one had ruled out.
        if let (Some(shortage), Err(Failure::Challenged { .. } | Failure::Unserved)) =
            (&self.shortage, &result)
        {
            if shortage.may_be_over(&self.gateway).await {
                (result, self.unorderable) = (Err(Failure::Unserved), None);
            } else if self.unorderable.is_some() {
                result = Err(Failure::Unserved);
            }
        }
        // An answer that was ordered in place of one that failed its audit has another id.
        self.reply.heading.id = id;
        let failure = match result {
            Ok(bought) if self.wants_logprobs && bought.logprobs.is_empty() => {
                self.ticket.void();
                return Err(ApiError::logprobs_lost(id));
            }
            Ok(bought) => return Ok(bought),
            Err(failure) => failure,
        };
        let error = ApiError::of_purchase(id, &failure);
        match (failure, self.unorderable.take()) {
            (
                Failure::Contradicted
                | Failure::Overturned
                | Failure::Spent { .. }
                | Failure::Challenged { .. }
                | Failure::Unaudited { .. },
                _,
            ) => self.ticket.void(),
            (Failure::Unserved, Some(error)) => {
                let is_ordered = self.gateway.purchase_log.buyer(id).await?.is_some();
                return Err(if is_ordered { error.of_retry(id) } else { error });
            }
            _ if error.code == REJECTED && self.is_pinned && self.ticket.is_retry => {
                self.ticket.note_stuck();
            }
            _ => {}
        }
        Err(error)
    }

    /// The text of an `output` of which nothing has been shown, cut as the release that bought it would have.
    fn whole_text(&mut self, output: &[Token]) -> Vec<Span> {
        if let Some(earlier) = self.earlier_stops.as_ref().filter(|it| it.ended_earlier_run(output))
        {
            self.stops = Stops::new(earlier.earlier_text());
        }
        self.text(output)
    }

    fn text(&mut self, tokens: &[Token]) -> Vec<Span> {
        let mut text = Vec::from_iter(self.unsent.take().map(Span::Text));
        let tokenizer = &self.model.tokenizer;
        let has_ended = tokens.last().is_some_and(|last| self.stop_tokens.contains(last));
        // A control token has no text to hide, and a stop string may name it.
        let has_text = tokens.last().is_some_and(|&last| !matches!(tokenizer.piece(last), Ok([])));
        let tokens = if has_ended && has_text { tokenizer.without_end(tokens) } else { tokens };
        for &token in tokens.iter().filter(|_| !self.hides_output) {
            let released = self.stops.push_token(tokenizer, token);
            if !self.stops.has_stopped() {
                self.marks.note(tokenizer, token);
            }
            text.extend(self.marks.show(&released));
        }
        text
    }

    /// The text that was held back, and how the completion ended.
    fn end(&mut self, bought: Bought) -> (Vec<Span>, Ending) {
        let rest = self.stops.finish();
        let rest = self.marks.show(&rest);
        let has_stopped = self.stops.has_stopped()
            || bought.output.last().is_some_and(|last| self.stop_tokens.contains(last));
        // A constrained run also stops where its model cannot spell what must come next.
        let pieces = bought.output.iter().filter(|token| !self.stop_tokens.contains(token));
        let text = pieces.flat_map(|&token| self.model.tokenizer.piece(token).unwrap_or_default());
        let fits = tollgate_constraints::fits(&self.steering, text.copied());
        let is_complete = has_stopped && fits && !self.hides_output;
        let provider = self.model.directory.name(bought.server);
        let tokenizer = &self.model.tokenizer;
        let shown = bought.logprobs.len().saturating_sub(self.hides_output.into());
        let scored = &bought.logprobs[..shown];
        let logprobs = (!bought.logprobs.is_empty()).then(|| match self.reply.heading.endpoint {
            Endpoint::Text => logprobs::of_text(tokenizer, self.echo.as_ref(), scored),
            _ => logprobs::of_chat(tokenizer, scored),
        });
        let stop_string = self.stops.found().map(str::to_owned);
        let reasoning_tokens = self.reply.reasoning.count(tokenizer, &bought.output);
        let has_own_end = tokenizer.without_end(&bought.output).len() < bought.output.len();
        let cost = payer::cost(&bought);
        (
            rest,
            Ending {
                is_complete,
                has_own_end,
                stop_string,
                provider,
                logprobs,
                reasoning_tokens,
                cost,
                bought,
            },
        )
    }
}

/// The id of the answer that a completion would order first.
pub fn answer_id(
    model: &Model,
    request: &Request,
    input: Input,
    ticket: &Ticket,
    payer: &Payer,
) -> AnswerId {
    let purchase = bare_purchase(model, request, input, ticket, payer.user());
    payer.buyer(model, request, ticket).id(&purchase)
}

/// A purchase with all that decides its answer, and with no server.
fn bare_purchase(
    model: &Model,
    request: &Request,
    Input { prompt, steering, lengths, .. }: Input,
    ticket: &Ticket,
    user: &Identity,
) -> Purchase<Lottery> {
    let &Request { temperature_q16, top_p_q16, seed, logprobs, .. } = request;
    // A seed is in the root and not in the response. One that decides no token would only keep a buyer from
    // reaching that root again.
    let seed = seed.or((temperature_q16 == 0).then_some(0));
    Purchase {
        user: user.clone(),
        nonce: ticket.nonce,
        prompt,
        steering,
        sampling: Sampling { temperature_q16, top_p_q16, seed: seed.unwrap_or(ticket.seed(user)) },
        stop: stop_tokens(model, request),
        max_tokens: lengths.output,
        early_end: EarlyEnd::default(),
        logprobs,
        servers: model.directory.no_route(lengths),
        retry_for: RETRY_FOR,
        stream: None,
        audit: None,
    }
}

fn echo_of(model: &Model, request: &Request, prompt: &[Token]) -> Echo {
    Echo {
        text: match &request.prompt {
            Prompt::Text(text) => text.clone(),
            _ => model.tokenizer.decode(prompt).unwrap_or_default(),
        },
        tokens: prompt.to_vec(),
    }
}

/// The servers that the request allows and its user can afford. It notes a balance that rules any out.
async fn route(
    gateway: &Gateway,
    model: &Model,
    request: &Request,
    payer: &mut Payer,
    nonce: Nonce,
    lengths: Lengths,
    shortage: &mut Option<Shortage>,
) -> Result<Lottery, ApiError> {
    request.refusal.clone().map_or(Ok(()), Err)?;
    let pricing = Pricing::new(gateway, model, request).await;
    let is_funded = payer.hold.is_some() || payer.share.is_some();
    if payer.reservation.is_none() && payer.share != Some(Credits::ZERO) {
        // Want of a server must not pass for want of credits.
        pricing.quote(lengths)?;
        let reserved = pricing.set_aside(payer, &[(nonce, lengths)]).await;
        // With nothing left, a retry takes an answer that ended at the key's limit.
        payer.reservation = reserved.inspect_err(|_| payer.limit_to(Credits::ZERO))?.pop();
    }
    if !is_funded {
        let (hold, mut places) = pricing.hold(payer, vec![nonce], pricing.need(lengths)?).await?;
        (payer.hold, payer.place_in_line) = (Some(hold), places.pop());
    }
    let whole = pricing.quote(lengths)?;
    let balance = payer.hold.as_ref().and_then(|hold| hold.short_balance);
    *shortage =
        payer.share.or(balance).map(|balance| Shortage { user: payer.user().key(), balance });
    let reserved = payer.reservation.as_ref().map(|reservation| reservation.credits);
    // An ample limit rules out no later price. Each order is held to the limit when it is recorded.
    let reserved = reserved.filter(|&reserved| reserved < whole.most);
    let Some(available) = [payer.share, balance, reserved].into_iter().flatten().min() else {
        return Ok(whole.servers);
    };
    if available >= whole.least {
        let servers = whole.servers.within(available - whole.audit);
        if request.max_tokens.is_some() || available >= whole.most {
            return Ok(servers);
        }
        payer.limit_to(available);
        return Ok(servers.or_shorter());
    }
    let Quote { servers, audit, least, .. } = pricing.quote_shortest(lengths)?;
    if available < least {
        // A part of a limit or of a balance covered the price at which it was set aside. That price has risen since.
        let is_short = balance.is_some_and(|it| it < least) || payer.share == Some(Credits::ZERO);
        return Err(if is_short {
            payer.unfunded(least, available)
        } else {
            Unrecorded::Lapsed.into()
        });
    }
    payer.limit_to(available);
    Ok(servers.within(available - audit))
}

async fn buy(
    gateway: Arc<Gateway>,
    buyer: Buyer,
    purchase: Purchase<Lottery>,
    payer: Payer,
    is_retry: bool,
    waiting: Weak<()>,
    (note_outcome, _permit): (impl FnOnce(Standing, bool), Place),
) -> (AnswerId, Result<Bought, Failure>) {
    let user = purchase.user.key();
    let prompt = Lengths::plain(purchase.prompt.len() as u32, 0);
    let prompt_tokens =
        Lengths { steering: purchase.steering.len() as u32, ..prompt }.input_tokens();
    let logged = LoggedPurchase::new(gateway.clone(), payer, purchase.nonce);
    let buyer = buyer.with_order_book(logged.clone());
    let earlier = purchase.servers.earlier_answer.clone();
    let wanted_logprobs = purchase.logprobs;
    let is_abandoned = purchase.early_end.is_abandoned.clone();
    let stop_tokens = purchase.stop.clone();
    let max_tokens = purchase.max_tokens;
    let stopwatch = purchase.servers.stopwatch();
    let (id, mut result) = buyer.make(purchase, is_retry, || waiting.strong_count() > 0).await;
    let id =
        earlier.lock().map(|it| it.0).filter(|it| it.purchase() == id.purchase()).unwrap_or(id);
    if let Err(Failure::Declined(Decline::Unfunded { .. })) = result {
        gateway.budgets.of(&gateway.client, user).doubt();
    }
    if let Some(hold) = &logged.payer.hold {
        match &result {
            Ok(bought) => hold.note_claim(bought.receipt.id, payer::cost(bought)),
            Err(Failure::Unrecorded(Unrecorded::Lapsed)) => {}
            Err(_) => hold.note_failure(),
        }
    }
    match &result {
        Ok(Bought { output, .. }) => {
            stopwatch.stop(output.len() as u32);
            let has_ended = output.len() >= max_tokens as usize
                || output.last().is_some_and(|last| stop_tokens.contains(last));
            note_outcome(
                Standing::Paid,
                has_ended || !is_abandoned.as_ref().is_some_and(|it| *it.borrow()),
            );
        }
        Err(Failure::Declined(_) | Failure::Unserved) => note_outcome(Standing::Failed, false),
        Err(_) => {}
    }
    logged.end(id, &mut result, prompt_tokens).await;
    if let (Some(wanted), Ok(bought)) = (wanted_logprobs, &mut result)
        && logprobs::recover(&gateway.books, wanted, bought).await.is_err()
    {
        result = Err(Failure::Unrecorded(Unrecorded::Unavailable));
    }
    if result != Err(Failure::Unrecorded(Unrecorded::Lapsed)) {
        (gateway.on_purchase)(&result);
    }
    if let Ok(bought) = &result {
        logged.payer.entry.note_answer(bought, prompt_tokens, payer::cost(bought));
    }
    (id, result)
}

/// The model's own stop tokens, and those that stand for stop strings.
fn stop_tokens(model: &Model, request: &Request) -> Vec<Token> {
    let tokenizer = &model.tokenizer;
    let own = match request.prompt {
        _ if request.ignore_eos => Vec::new(),
        // A chat's may be text, such as the end of a line, which a constraint does not allow for.
        Prompt::Messages(_) if !request.is_constrained => tokenizer.chat_stop_tokens(),
        _ => tokenizer.stop_tokens().to_vec(),
    };
    let requested = model.stop_rules.tokens(&request.stop, reasoning_of(request));
    own.into_iter().chain(requested).take(MAX_STOP_TOKENS).collect()
}
