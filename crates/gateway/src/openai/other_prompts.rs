//! The prompts that earlier tries of a request may have bought in place of its own.
//!
//! Earlier releases laid some chats out otherwise. And a chat that states no date is of the day on which it is read.
//! A retry may come to a gateway with no record of that day, so it is worked out from the age of the claim.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use jiff::ToSpan;
use tollgate_model_import::{ChatPrompt, Conversation, Date, TextError, Tokenizer};
use tollgate_protocol::Token;
use tollgate_wire::Backoff;

use super::Gateway;
use super::error::ApiError;
use super::input::{DATE_TOKENS, earlier_prompt, encode_chat};
use super::request::{Endpoint, Request, day_before_now};
use crate::api_keys::ApiKey;
use crate::buyer::OtherPrompts;

/// A claim is older than log time says, by as long as that has stood still. This many days are allowed for.
const STANDSTILL_DAYS: i64 = 31;

/// None if `request` has always had the same prompt.
pub fn of(
    gateway: &Arc<Gateway>,
    tokenizer: &Arc<Tokenizer>,
    request: &Request,
    key: &Arc<ApiKey>,
) -> Option<Arc<dyn OtherPrompts>> {
    let Some(chat) = UndatedChat::of(request, tokenizer) else {
        let prompts = request.earlier_prompts.clone();
        return (!prompts.is_empty()).then(|| Arc::new(OfEarlierReleases(prompts)) as _);
    };
    Some(Arc::new(OfOtherDays { gateway: gateway.clone(), key: key.clone(), chat }))
}

/// The prompt that `request` had on `day`, if it is a chat that depends on the day.
pub async fn on_day(
    gateway: &Arc<Gateway>,
    tokenizer: &Arc<Tokenizer>,
    request: &Request,
    key: &Arc<ApiKey>,
    day: Date,
) -> Result<Option<Vec<Token>>, ApiError> {
    let Some(chat) = UndatedChat::of(request, tokenizer) else { return Ok(None) };
    let encode = move |_: &_| match chat.prompt_of(&Conversation { date: day, ..chat.parse() }) {
        Err(error @ TextError::TemplateNotRun(_)) => {
            Err(ApiError::unavailable("overloaded", error))
        }
        prompt => Ok(prompt.ok()),
    };
    gateway.read(key, encode).await
}

struct OfEarlierReleases(Vec<Arc<[Token]>>);

impl OtherPrompts for OfEarlierReleases {
    fn include<'a>(&'a self, bought: &'a [Token], _age: Duration) -> BoxFuture<'a, bool> {
        async { self.0.iter().any(|prompt| **prompt == *bought) }.boxed()
    }
}

struct OfOtherDays {
    gateway: Arc<Gateway>,
    key: Arc<ApiKey>,
    chat: UndatedChat,
}

impl OtherPrompts for OfOtherDays {
    /// A wrong no would have the answer bought again, so this tries for as long as the template cannot be run.
    fn include<'a>(&'a self, bought: &'a [Token], age: Duration) -> BoxFuture<'a, bool> {
        let mut backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
        Box::pin(async move {
            loop {
                let chat = self.chat.clone();
                let bought = bought.to_vec();
                let search = move |_: &_| Ok(chat.was(&bought, age));
                match self.gateway.read(&self.key, search).await {
                    Ok(Err(TextError::TemplateNotRun(_))) | Err(_) => {}
                    Ok(found) => return found.unwrap_or(false),
                }
                tokio::time::sleep(backoff.next_wait()).await;
            }
        })
    }
}

#[derive(Clone)]
struct UndatedChat {
    json: Arc<str>,
    endpoint: Endpoint,
    is_constrained: bool,
    tokenizer: Arc<Tokenizer>,
}

impl UndatedChat {
    fn of(request: &Request, tokenizer: &Arc<Tokenizer>) -> Option<Self> {
        let &Request { endpoint, is_constrained, .. } = request;
        let json = request.undated_chat.clone()?;
        Some(Self { json, endpoint, is_constrained, tokenizer: tokenizer.clone() })
    }

    fn parse(&self) -> Conversation {
        serde_json::from_str(&self.json).expect("this process has written it")
    }

    fn prompt_of(&self, chat: &Conversation) -> Result<Vec<Token>, TextError> {
        encode_chat(chat, self.endpoint, self.is_constrained, &self.tokenizer).map(|it| it.tokens)
    }

    /// Whether its prompt was `bought` when a claim of this `age` was ordered.
    fn was(&self, bought: &[Token], age: Duration) -> Result<bool, TextError> {
        Ok(self.was_as(|it| it.tokens, bought, age)?
            || self.was_as(|it| it.unchecked.unwrap_or(it.tokens), bought, age)?
            || self.was_as(|it| it.unescaped.unwrap_or(it.tokens), bought, age)?)
    }

    /// The same, for the one of its prompts that `pick` takes.
    fn was_as(
        &self,
        pick: fn(ChatPrompt) -> Vec<Token>,
        bought: &[Token],
        age: Duration,
    ) -> Result<bool, TextError> {
        let &Self { endpoint, is_constrained, ref tokenizer, .. } = self;
        let chat = self.parse();
        let on = |date| Conversation { date, ..chat.clone() };
        let prompt_on =
            |date| encode_chat(&on(date), endpoint, is_constrained, tokenizer).map(pick);
        let likeliest_day = day_before_now(age);
        let likeliest = prompt_on(likeliest_day)?;
        if likeliest == bought {
            return Ok(true);
        }
        // Earlier releases told every template this date.
        let fixed = prompt_on(Conversation::DEFAULT_DATE)?;
        let earlier = earlier_prompt(&on(Conversation::DEFAULT_DATE), endpoint, &fixed, tokenizer)?;
        if earlier.as_deref().unwrap_or(&fixed) == bought {
            return Ok(true);
        }
        // Another request's prompt mostly differs where no date is, which saves the search.
        let mut ends =
            common_ends(&likeliest, bought).into_iter().zip(common_ends(&likeliest, &fixed));
        if ends.any(|(common, dateless)| common + DATE_TOKENS < dateless) {
            return Ok(false);
        }
        // The other gateway's clock may be ahead.
        for days in [-1, 1].into_iter().chain((-STANDSTILL_DAYS..-1).rev()) {
            if prompt_on(likeliest_day.saturating_add(days.days()))? == bought {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// How many tokens two prompts share at their start, and at their end.
fn common_ends(a: &[Token], b: &[Token]) -> [usize; 2] {
    let is_same = |(a, b): &(&Token, &Token)| a == b;
    [
        a.iter().zip(b).take_while(is_same).count(),
        a.iter().rev().zip(b.iter().rev()).take_while(is_same).count(),
    ]
}
