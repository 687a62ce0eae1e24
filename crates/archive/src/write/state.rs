//! What the archive reads of the rules.

use tollgate_protocol::{
    AccountView, AnswerNo, AnswerRef, AnswerView, AssertionNo, Charter, LogTime, Manifest,
    Overview, PartyKey, Query, Reply, Root, Staffing, Status, Window,
};
use tollgate_rules::{AssertionCopy, NextMove, Rules, Store};

use super::changes::Fact;
use crate::records::{GameId, Treasury};

/// The rules' state, between two entries. Each method is that of [`Rules`].
#[expect(missing_docs, reason = "each is described in Rules")]
pub trait State {
    fn now(&self) -> LogTime;
    fn query(&self, query: &Query) -> Reply;
    fn changed_accounts(&mut self, most: usize) -> Vec<AccountView>;
    fn assertion(&self, answer: AnswerNo, no: AssertionNo) -> Option<AssertionCopy>;
    fn newest_assertions(&self, answer: AnswerNo, game: GameId) -> Vec<AssertionNo>;
    fn next_move(&self, answer: AnswerNo) -> Option<NextMove>;
    fn nth_publication(&self, nth: u64) -> Option<AnswerNo>;
    /// That of a [kept claim](Rules::kept_claim).
    fn start_root(&self, answer: AnswerNo) -> Option<Root>;
}

impl<S: Store> State for Rules<S> {
    fn now(&self) -> LogTime {
        self.now()
    }

    fn query(&self, query: &Query) -> Reply {
        self.query(query)
    }

    fn changed_accounts(&mut self, most: usize) -> Vec<AccountView> {
        self.changed_accounts(most)
    }

    fn assertion(&self, answer: AnswerNo, no: AssertionNo) -> Option<AssertionCopy> {
        self.assertion(answer, no)
    }

    fn newest_assertions(&self, answer: AnswerNo, game: GameId) -> Vec<AssertionNo> {
        self.newest_assertions(answer, game.party, game.side, game.serial)
    }

    fn next_move(&self, answer: AnswerNo) -> Option<NextMove> {
        self.next_move(answer)
    }

    fn nth_publication(&self, nth: u64) -> Option<AnswerNo> {
        self.nth_publication(nth)
    }

    fn start_root(&self, answer: AnswerNo) -> Option<Root> {
        self.kept_claim(answer).map(|it| it.summary.start_root)
    }
}

macro_rules! ask {
    ($state:expr, $kind:ident $($query:tt)?) => {
        match $state.query(&Query::$kind $($query)?) {
            Reply::$kind(reply) => reply,
            _ => unreachable!("a reply is of its query's kind"),
        }
    };
}

pub fn overview(state: &dyn State) -> Overview {
    ask!(state, Overview)
}

pub fn treasury(state: &dyn State, overview: &Overview) -> Treasury {
    const LISTED: u64 = 10;
    let Overview { terms, issued, burned, redeemed, .. } = *overview;
    let Charter { window, redemptions, .. } = ask!(state, Charter);
    let latest = ask!(state, Redemptions { from: redemptions.saturating_sub(LISTED) }).items;
    let is_redeeming = window == Window::Open;
    Treasury { terms, issued, burned, redeemed, is_redeeming, redemptions, latest }
}

pub fn staffing(state: &dyn State) -> Vec<Staffing> {
    ask!(state, Staffing)
}

pub fn models(state: &dyn State) -> Vec<Manifest> {
    ask!(state, Models)
}

/// With `u64::MAX` for `games_from`, it has no games.
pub fn answer(state: &dyn State, answer: AnswerNo, games_from: u64) -> Option<AnswerView> {
    ask!(state, Answer { answer: AnswerRef::No(answer), games_from })
}

/// The first root of an answer whose tokens a replica or a buyer may yet bring.
pub fn start(state: &dyn State, view: &AnswerView) -> Option<Fact> {
    let AnswerView { is_public, status, .. } = *view;
    let answer = view.receipt.answer;
    let is_needed = is_public || matches!(status, Status::Overturned(_));
    let root = is_needed.then(|| state.start_root(answer))??;
    Some(Fact::Start { answer, root, is_public })
}

pub fn account(state: &dyn State, key: PartyKey) -> Option<AccountView> {
    ask!(state, Account(key))
}
