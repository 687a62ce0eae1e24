//! Rewrites one row, by walking over its fields.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// Reads an old row from its start, and builds the new one.
pub struct Rewriter<'a> {
    old: &'a [u8],
    new: Vec<u8>,
}

impl Rewriter<'_> {
    /// The row that `walk` makes of `old`, which it must read to the end.
    pub fn row(
        old: &[u8],
        walk: impl FnOnce(&mut Rewriter) -> io::Result<()>,
    ) -> io::Result<Vec<u8>> {
        let mut rewriter = Rewriter { old, new: Vec::with_capacity(old.len() + 16) };
        walk(&mut rewriter)?;
        match rewriter.old {
            [] => Ok(rewriter.new),
            _ => Err(io::Error::new(io::ErrorKind::InvalidData, "a row is longer than its type")),
        }
    }

    /// Reads a field that the new row has too.
    pub fn keep<T: BorshDeserialize>(&mut self) -> io::Result<T> {
        let from = self.old;
        let field = self.take()?;
        self.new.extend_from_slice(&from[..from.len() - self.old.len()]);
        Ok(field)
    }

    /// Keeps all the fields that are left.
    pub fn keep_rest(&mut self) -> io::Result<()> {
        io::Read::read_to_end(&mut self.old, &mut self.new).map(drop)
    }

    /// Reads a field, and leaves it out of the new row.
    pub fn take<T: BorshDeserialize>(&mut self) -> io::Result<T> {
        T::deserialize(&mut self.old)
    }

    /// Reads the next field, and leaves it to be read again.
    pub fn peek<T: BorshDeserialize>(&self) -> io::Result<T> {
        T::deserialize(&mut { self.old })
    }

    /// Writes a field that the old row lacks.
    pub fn add(&mut self, field: impl BorshSerialize) -> io::Result<()> {
        field.serialize(&mut self.new)
    }

    /// Walks over each item of a list or a map.
    pub fn each(&mut self, walk: impl Fn(&mut Self) -> io::Result<()>) -> io::Result<()> {
        (0..self.keep::<u32>()?).try_for_each(|_| walk(self))
    }

    /// Walks over an optional field, if it is there.
    pub fn optional(&mut self, walk: impl FnOnce(&mut Self) -> io::Result<()>) -> io::Result<()> {
        if self.keep::<bool>()? { walk(self) } else { Ok(()) }
    }
}
