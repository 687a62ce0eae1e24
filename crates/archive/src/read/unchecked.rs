//! The verdicts whose evidence was withheld from the mirror.

use tollgate_protocol::{AnswerNo, AssertionNo, Seal};

use super::Archive;
use crate::error::Result;
use crate::records::{Unchecked, WithheldProof};
use crate::schema::{integer, number};

impl Archive {
    /// How many there are, and the `most` latest.
    pub fn unchecked(&self, most: u32) -> Result<Unchecked> {
        let select = "SELECT number, answer FROM unchecked ORDER BY number DESC LIMIT ?";
        let rows = self.all(select, [most], |row| Ok((number(row, 0)?, number(row, 1)?)))?;
        let count = rows.first().map_or(0, |&(number, _)| number);
        Ok(Unchecked { count, latest: rows.iter().map(|&(_, answer)| AnswerNo(answer)).collect() })
    }

    /// Whether any of them is on `answer`.
    pub fn has_unchecked(&self, answer: AnswerNo) -> Result<bool> {
        let select = "SELECT number FROM unchecked WHERE answer = ?";
        Ok(self.first(select, [integer(answer.0)], |_| Ok(()))?.is_some())
    }

    /// The `most` oldest withheld step proofs of public answers that the mirror has yet to fetch.
    pub fn wanted_proofs(&self, most: u32) -> Result<Vec<WithheldProof>> {
        let select = "SELECT answer, assertion, proof
                      FROM unchecked INDEXED BY wanted_proofs CROSS JOIN proofs USING (answer, assertion)
                      WHERE is_wanted ORDER BY number LIMIT ?";
        self.all(select, [most], |row| {
            Ok(WithheldProof {
                answer: AnswerNo(number(row, 0)?),
                assertion: AssertionNo(row.get(1)?),
                seal: Seal::of_stored(row.get_ref(2)?.as_blob()?),
            })
        })
    }
}
