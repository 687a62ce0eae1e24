//! How many of a server's latest answers are under challenge. Gateways route by that.
//!
//! A server's answers are counted in spans, and the last two spans are its recent sales. Answers are
//! numbered in log order, so an answer's number tells its span, and each update is constant work.
//! A span ends only with a sale. So challenges that stay open are not forgotten by waiting, and a long
//! honest past does not hide the lies of the last minutes.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{AnswerNo, LogTime, RecentSales};

/// The fewest answers in a span, so that a few false challenges cover little of it.
const SPAN_SALES: u32 = 64;
/// The shortest span, so that a fast seller cannot push its lies out before they are challenged.
const SPAN_MS: u64 = 60_000;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Recent {
    older: Span,
    newer: Span,
    newer_since: LogTime,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Span {
    first: AnswerNo,
    sales: RecentSales,
}

impl Recent {
    pub fn sell(&mut self, answer: AnswerNo, now: LogTime) {
        let sold = self.newer.sales.sold;
        if sold == 0 || (sold >= SPAN_SALES && now.since(self.newer_since) >= SPAN_MS) {
            let next = Span { first: answer, sales: RecentSales::default() };
            self.older = std::mem::replace(&mut self.newer, next);
            self.newer_since = now;
        }
        self.newer.sales.sold += 1;
    }

    /// A game has started on `answer`, which had none open.
    pub fn challenge(&mut self, answer: AnswerNo) {
        if let Some(sales) = self.span_of(answer) {
            sales.challenged += 1;
        }
    }

    /// The last open game on `answer` has ended.
    pub fn clear(&mut self, answer: AnswerNo) {
        if let Some(sales) = self.span_of(answer) {
            sales.challenged -= 1;
        }
    }

    pub fn sales(&self) -> RecentSales {
        let (older, newer) = (self.older.sales, self.newer.sales);
        RecentSales {
            sold: older.sold + newer.sold,
            challenged: older.challenged + newer.challenged,
        }
    }

    fn span_of(&mut self, answer: AnswerNo) -> Option<&mut RecentSales> {
        let span = [&mut self.newer, &mut self.older].into_iter().find(|span| answer >= span.first);
        span.map(|span| &mut span.sales)
    }
}
