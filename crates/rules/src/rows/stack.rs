//! A stack that belongs to one dispute.
//!
//! Nearly always it holds an item or two. A crowd can make it deep, so only its top is in the dispute's
//! row, and the rest is in rows of a fixed size.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{AnswerNo, Refusal, encode};

use super::Resident;
use super::store::{Table, decode};
use crate::rows::inline_vec::InlineVec;

const PER_ROW: usize = 32;

/// `TAG` tells its rows from the dispute's others.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Stack<T, const TAG: u8> {
    top: InlineVec<T>,
    rows: u32,
}

impl<T: BorshSerialize + BorshDeserialize, const TAG: u8> Stack<T, TAG> {
    pub fn new() -> Self {
        Self { top: InlineVec::default(), rows: 0 }
    }

    fn key(answer: AnswerNo, row: u32) -> Vec<u8> {
        encode(&(answer.0.to_be_bytes(), TAG, row.to_be_bytes()))
    }

    pub fn is_empty(&self) -> bool {
        self.top.is_empty() && self.rows == 0
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.top[..])
    }

    pub fn push(&mut self, rows: &mut Resident, answer: AnswerNo, item: T) {
        if self.top.len() == 2 * PER_ROW {
            rows.write(Table::Pages, &Self::key(answer, self.rows), &&self.top[..PER_ROW]);
            self.top.drain(..PER_ROW);
            self.rows += 1;
        }
        self.top.push(item);
    }

    /// The newest item, unless the stack is empty or must first be [refilled](Self::refill).
    pub fn pop(&mut self) -> Option<T> {
        self.top.pop()
    }

    /// Undoes a [`pop`](Self::pop) whose check has missed a row.
    pub fn put_back(&mut self, item: T) {
        self.top.push(item);
    }

    /// Brings the newest row back to the top, which is empty.
    pub fn refill(&mut self, rows: &mut Resident, answer: AnswerNo) -> Result<(), Refusal> {
        let key = Self::key(answer, self.rows - 1);
        self.top = decode(&rows.get_kept(Table::Pages, &key)?);
        rows.delete(Table::Pages, &key);
        self.rows -= 1;
        Ok(())
    }
}
