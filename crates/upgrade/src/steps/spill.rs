//! Rows that wait in a temporary file. The file has no name, so a kill leaves nothing behind.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_judge_state::host::Rows;
use tollgate_wire::Row;

/// Rows in order of table and key, which can be read any number of times.
pub type Source = Box<dyn Fn() -> io::Result<Rows> + Send + Sync>;

pub struct Spill {
    file: BufWriter<File>,
    rows: u64,
}

impl Spill {
    pub fn new() -> io::Result<Self> {
        Ok(Self { file: BufWriter::new(tempfile::tempfile().map_err(explain)?), rows: 0 })
    }

    pub fn push(&mut self, row: &Row) -> io::Result<()> {
        self.rows += 1;
        (row.table, &row.key[..], &row.value[..]).serialize(&mut self.file).map_err(explain)
    }

    pub fn finish(self) -> io::Result<Source> {
        let file = Arc::new(self.file.into_inner().map_err(|it| explain(it.into()))?);
        Ok(Box::new(move || {
            let mut reader = BufReader::new(Cursor { file: file.clone(), offset: 0 });
            Ok(Box::new((0..self.rows).map(move |_| {
                let (table, key, value) =
                    <(u8, Vec<u8>, Vec<u8>)>::deserialize_reader(&mut reader)?;
                Ok(Row { table, key: key.into(), value: value.into() })
            })))
        }))
    }
}

fn explain(error: io::Error) -> io::Error {
    io::Error::other(format!(
        "cannot write a temporary file ({error}); set TMPDIR to a folder with room for the judge's games"
    ))
}

/// One reader's place in a file that several share.
struct Cursor {
    file: Arc<File>,
    offset: u64,
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|&bytes| self.offset += bytes as u64)
    }
}
