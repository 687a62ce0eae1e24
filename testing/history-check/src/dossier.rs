//! All that a history holds about one answer.

use std::collections::BTreeMap;

use crate::line::{
    Audit, Batch, By, Contest, Demand, EventBatch, Game, GameId, Name, News, Outcome, Receipt,
    Refusal, Status, Transaction, View,
};
use crate::time::{Micros, Span};

#[derive(Default)]
pub struct Dossier<'h> {
    /// Every copy that anyone got.
    pub receipts: Vec<(Span, &'h Receipt)>,
    /// The reads that found it, in the order in which they were sent.
    pub views: Vec<(Span, &'h View)>,
    /// Every attempt to dispute or defend it, in the order in which they were sent.
    pub attempts: Vec<Attempt<'h>>,
    pub news: Vec<(&'h EventBatch, &'h News)>,
    pub contest: Option<&'h Contest>,
}

/// One transaction, as it was sent once.
#[derive(Clone, Copy)]
pub struct Attempt<'h> {
    pub batch: &'h Batch,
    pub transaction: &'h Transaction,
}

/// Someone was told that the answer is settled.
#[derive(Clone, Copy)]
pub struct Settlement {
    pub told_us: Micros,
    pub status: Status,
    pub by: Option<By>,
}

impl Attempt<'_> {
    pub fn refusal(&self) -> Option<Refusal> {
        self.batch.refusal.or(self.transaction.refusal)
    }

    /// This very attempt took effect.
    pub fn is_accepted(&self) -> bool {
        self.transaction.outcome.is_some_and(|outcome| outcome != Outcome::Refused)
    }

    /// Its sender was told that it has taken effect, now or before.
    pub fn is_acknowledged(&self) -> bool {
        self.is_accepted() || self.refusal() == Some(Refusal::Repeated)
    }

    pub fn may_have_taken_effect(&self) -> bool {
        self.refusal().is_none_or(|refusal| refusal == Refusal::Repeated)
    }
}

impl<'h> Dossier<'h> {
    pub fn receipt(&self) -> Option<&'h Receipt> {
        self.receipts.first().map(|(_, receipt)| *receipt)
    }

    pub fn server(&self) -> Option<Name> {
        self.views.first().map(|(_, view)| view.server)
    }

    /// The games that anyone was told were lost, and how.
    pub fn losses(&self) -> BTreeMap<GameId, Option<By>> {
        let read = self.games().filter(|game| game.is_lost()).map(|game| (game.id, game.by));
        let heard = self.news.iter().filter_map(|(_, news)| match news {
            News::Dismissed { game, by } => Some((*game, Some(*by))),
            _ => None,
        });
        read.chain(heard).collect()
    }

    pub fn is_wrong(&self) -> bool {
        self.contest.is_some_and(|contest| contest.lie.is_some())
    }

    /// Its games, once for each read that showed them.
    pub fn games(&self) -> impl Iterator<Item = &'h Game> {
        self.views.iter().flat_map(|(_, view)| &view.games)
    }

    /// Its audit, each time that a feed told of it.
    pub fn audit_events(&self) -> impl Iterator<Item = (&'h EventBatch, Audit)> {
        self.news.iter().filter_map(|&(event_batch, news)| match news {
            News::Audit(audit) => Some((event_batch, *audit)),
            _ => None,
        })
    }

    /// Its audit, each time that anyone was told of it after the draw, and when.
    fn audit_news(&self) -> impl Iterator<Item = (Micros, Audit)> {
        let read =
            self.views.iter().filter_map(|(span, view)| Some((span.returned_us, view.audit?)));
        let heard =
            self.audit_events().map(|(event_batch, audit)| (event_batch.returned_us, audit));
        read.chain(heard).filter(|(_, audit)| audit.is_drawn())
    }

    pub fn audits(&self) -> impl Iterator<Item = Audit> {
        self.audit_news().map(|(_, audit)| audit)
    }

    /// When anyone first knew that it has an audit.
    pub fn drawn_us(&self) -> Option<Micros> {
        self.audit_news().map(|(told_us, _)| told_us).min()
    }

    /// The moves that its players were heard to owe.
    pub fn demands(&self) -> impl Iterator<Item = &'h Demand> {
        self.news.iter().filter_map(|(_, news)| match news {
            News::Demanded(demand) => Some(demand),
            _ => None,
        })
    }

    /// When anyone first knew that it exists.
    pub fn known_us(&self) -> Option<Micros> {
        let heard = self.news.iter().map(|(event_batch, _)| event_batch.returned_us);
        self.receipts.iter().map(|(span, _)| span.returned_us).chain(heard).min()
    }

    /// By a read, by a refusal or by the feed.
    pub fn settlements(&self) -> impl Iterator<Item = Settlement> {
        let read = self.views.iter().map(|(span, view)| (span.returned_us, view.status, view.by));
        let refused = self.attempts.iter().filter_map(|Attempt { batch, transaction }| {
            Some((batch.span.returned_us, transaction.status?, transaction.by))
        });
        let heard = self.news.iter().filter_map(|(event_batch, news)| match news {
            News::Settled { status, by } => Some((event_batch.returned_us, *status, *by)),
            _ => None,
        });
        let told = read.chain(refused).chain(heard);
        told.filter(|(_, status, _)| *status != Status::Pending)
            .map(|(told_us, status, by)| Settlement { told_us, status, by })
    }

    pub fn settlement(&self) -> Option<Settlement> {
        self.settlements().min_by_key(|settlement| settlement.told_us)
    }

    /// The reads that were sent after `end_us`.
    pub fn last_views(&self, end_us: Micros) -> impl Iterator<Item = &'h View> {
        self.views.iter().filter(move |(span, _)| span.sent_us >= end_us).map(|(_, view)| *view)
    }

    /// The games on all the pages of those reads, if they went on to the last.
    pub fn last_games(&self, end_us: Micros) -> Option<BTreeMap<GameId, Game>> {
        self.last_views(end_us).find(|view| view.games_next.is_none())?;
        let games = self.last_views(end_us).flat_map(|view| &view.games);
        Some(games.map(|game| (game.id, *game)).collect())
    }
}
