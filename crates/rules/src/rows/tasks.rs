//! The deferred work of one dispute's tree, as a stack.
//!
//! Nearly always it holds a task or two. A crowd can make it deep, so only its top is in the dispute's
//! row, and the rest is in rows of a fixed size.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_game_tree::{Ending, Errand, Task};
use tollgate_protocol::{AnswerNo, AssertionNo, Refusal, encode};

use super::Resident;
use super::store::{Table, decode};
use crate::inline_vec::InlineVec;

const PER_ROW: usize = 32;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tasks {
    top: InlineVec<Task>,
    rows: u32,
}

fn key(answer: AnswerNo, row: u32) -> Vec<u8> {
    encode(&(answer.0.to_be_bytes(), b't', row.to_be_bytes()))
}

impl Tasks {
    pub fn is_empty(&self) -> bool {
        self.top.is_empty() && self.rows == 0
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.top[..])
    }

    /// How the games of a contest's defenders end, while a task is releasing them. When the last challenger
    /// is out, that task goes to the top of the stack, and it stays there unless another contest begins.
    pub fn release_of(&self, contest: AssertionNo) -> Option<Ending> {
        self.top.iter().find_map(|task| {
            let Task::EachBacker { of, errand: Errand::Release(ending), .. } = *task else {
                return None;
            };
            (of == contest).then_some(ending)
        })
    }

    pub fn push(&mut self, rows: &mut Resident, answer: AnswerNo, task: Task) {
        if self.top.len() == 2 * PER_ROW {
            rows.write(Table::Pages, &key(answer, self.rows), &&self.top[..PER_ROW]);
            self.top.drain(..PER_ROW);
            self.rows += 1;
        }
        self.top.push(task);
    }

    /// The newest task, unless the stack is empty or must first be [refilled](Self::refill).
    pub fn pop(&mut self) -> Option<Task> {
        self.top.pop()
    }

    /// Undoes a [`pop`](Self::pop) whose task has missed a row.
    pub fn put_back(&mut self, task: Task) {
        self.top.push(task);
    }

    /// Brings the newest row back to the top, which is empty.
    pub fn refill(&mut self, rows: &mut Resident, answer: AnswerNo) -> Result<(), Refusal> {
        let key = key(answer, self.rows - 1);
        self.top = decode(&rows.get_kept(Table::Pages, &key)?);
        rows.delete(Table::Pages, &key);
        self.rows -= 1;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::By;

    use super::*;

    #[test]
    #[should_panic(expected = "its volunteers have no verdict")]
    fn a_contests_ending_is_known_however_many_tasks_have_come_since() {
        let (mut tasks, mut rows) = (Tasks::default(), Resident::default());
        let (contest, ending) = (AssertionNo(0), Ending::Won(By::Step));
        let release = Task::EachBacker { of: contest, next: None, errand: Errand::Release(ending) };
        tasks.push(&mut rows, AnswerNo(0), release);
        assert_eq!(tasks.release_of(contest), Some(ending));
        for _ in 0..2 * PER_ROW {
            tasks.push(&mut rows, AnswerNo(0), Task::CallBackups { contest: AssertionNo(9) });
        }
        assert_eq!(tasks.release_of(contest), Some(ending), "its volunteers have no verdict");
    }
}
