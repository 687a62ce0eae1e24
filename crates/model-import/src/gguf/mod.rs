//! A reader for GGUF files that trusts nothing in them.
//!
//! Every length is held against the bytes that remain before anything is allocated for it. Tensors
//! are read, not mapped: memory stays bounded, and a file that shrinks is an error, not a signal.

mod encoding;
pub(crate) mod float;
mod header;
pub(crate) mod split;

use std::collections::HashMap;
use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use tollgate_model::{Format, ShapeError, Tally};

use self::encoding::Encoding;
pub(crate) use self::header::Element;
use self::header::{Header, TensorEntry, Value};

/// What is wrong with a GGUF file.
#[derive(Debug, thiserror::Error)]
pub enum GgufError {
    /// The file cannot be read at all.
    #[error("{0}; check the path and its permissions")]
    Unreadable(io::Error),
    /// It is some other kind of file.
    #[error("not a GGUF file; convert the model with llama.cpp's convert_hf_to_gguf.py")]
    Foreign,
    /// It ends before its own header says that it should.
    #[error("the file is cut short; download it again")]
    Truncated,
    /// It contradicts itself or the format.
    #[error("{0}; the file is damaged, so download or convert it again")]
    Damaged(String),
    /// Its dimensions are beyond the engine's limits.
    #[error(transparent)]
    Shape(#[from] ShapeError),
    /// It may be sound, but holds something that Tollgate cannot run.
    #[error("{what} is not supported; {advice}")]
    Unsupported {
        /// What the file holds.
        what: String,
        /// What to use in its place.
        advice: &'static str,
    },
    /// It is a kind of model that Tollgate cannot run.
    #[error(
        "{what} is not supported; use a dense text model whose architecture is one of {supported}"
    )]
    UnsupportedModel {
        /// What the file holds.
        what: String,
        /// The architectures that can be imported.
        supported: String,
    },
    /// It is a part of a model in several files, and the others are not as it says.
    #[error(
        "{0}; keep all the parts together under their own names, and give the path of the first"
    )]
    Split(String),
    /// No scales make its numbers fit the engine, whose answers would not be the model's.
    #[error(
        "on a sample text, {} of the model's {} {format} saturate, however it is scaled; \
         use another model",
        tally.saturated,
        tally.numbers
    )]
    Saturated {
        /// The first kind of number that does not fit.
        format: Format,
        /// How many there were.
        tally: Tally,
    },
}

impl From<io::Error> for GgufError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::UnexpectedEof => Self::Truncated,
            _ => Self::Unreadable(error),
        }
    }
}

/// An open file whose header has been checked.
pub(crate) struct Gguf {
    file: File,
    /// What the file system said before any of the file was read.
    status: Metadata,
    header: Header,
    /// The other files of a model in several. Only their tensors count.
    later_parts: Vec<Gguf>,
}

impl Gguf {
    /// Opens a whole model, given its only file or its first.
    pub fn open(path: &Path) -> Result<Self, GgufError> {
        let mut first = Self::open_part(path)?;
        let count = first.count("split.count")?.unwrap_or(1);
        if count <= 1 {
            return Ok(first);
        }
        let paths = split::later_parts(path, count).filter(|_| first.is_part(0, count));
        for (number, path) in (1..).zip(paths.ok_or_else(|| {
            GgufError::Split(
                "it is one of several files, but not the first by its name or its contents".into(),
            )
        })?) {
            let about = |why: &str| GgufError::Split(format!("{} {why}", path.display()));
            first.later_parts.push(match Self::open_part(&path) {
                Ok(part) if part.is_part(number, count) => part,
                Ok(_) | Err(GgufError::Foreign) => {
                    return Err(about("is not the part that its name says"));
                }
                Err(GgufError::Unreadable(cause)) => {
                    return Err(about(&format!("cannot be read ({cause})")));
                }
                Err(GgufError::Truncated) => return Err(about("is cut short")),
                Err(other) => return Err(other),
            });
        }
        Ok(first)
    }

    fn is_part(&self, number: u32, count: u32) -> bool {
        let says = |key, expected| self.count(key).is_ok_and(|found| found == Some(expected));
        says("split.no", number) && says("split.count", count)
    }

    /// What the file system said of each of the model's files.
    pub fn statuses(&self) -> impl Iterator<Item = &Metadata> {
        [self].into_iter().chain(&self.later_parts).map(|part| &part.status)
    }

    fn open_part(path: &Path) -> Result<Self, GgufError> {
        // Opening a pipe would wait for ever.
        if !path.metadata()?.is_file() {
            return Err(GgufError::Foreign);
        }
        let file = File::open(path)?;
        let status = file.metadata()?;
        let header = Header::read(&file, status.len())?;
        Ok(Self { file, status, header, later_parts: Vec::new() })
    }

    /// In alphabetical order.
    pub fn keys(&self) -> impl Iterator<Item = &str> {
        self.header.metadata.keys().map(String::as_str)
    }

    pub fn flag(&self, key: &str) -> Result<Option<bool>, GgufError> {
        self.get(key, |value| match value {
            Value::Flag(flag) => Some(*flag),
            _ => None,
        })
    }

    pub fn text(&self, key: &str) -> Result<Option<&str>, GgufError> {
        self.get(key, |value| match value {
            Value::Text(text) => Some(text.as_str()),
            _ => None,
        })
    }

    pub fn count(&self, key: &str) -> Result<Option<u32>, GgufError> {
        self.get(key, |value| match value {
            Value::Integer(integer) => u32::try_from(*integer).ok(),
            _ => None,
        })
    }

    /// The bit pattern of a 32-bit float.
    pub fn float_bits(&self, key: &str) -> Result<Option<u32>, GgufError> {
        self.get(key, |value| match value {
            Value::FloatBits(bits) => Some(*bits),
            _ => None,
        })
    }

    pub fn array_len(&self, key: &str, element: Element) -> Result<Option<u32>, GgufError> {
        self.get(key, |value| match value {
            Value::Array { element_type, len, .. } if *element_type == element as u32 => Some(*len),
            _ => None,
        })
    }

    pub fn texts(&self, key: &str) -> Result<Option<Vec<String>>, GgufError> {
        let Some(bytes) = self.array_bytes(key, Element::Text)? else { return Ok(None) };
        let mut rest = &bytes[..];
        let mut texts = Vec::new();
        while let Some((len, after)) = rest.split_first_chunk() {
            let len = usize::try_from(u64::from_le_bytes(*len)).unwrap_or(usize::MAX);
            let (text, after) = after.split_at_checked(len).ok_or(GgufError::Truncated)?;
            let not_text = |_| GgufError::Damaged(format!("a string in {key} is not UTF-8"));
            texts.push(str::from_utf8(text).map_err(not_text)?.to_owned());
            rest = after;
        }
        Ok(Some(texts))
    }

    /// The bit patterns in a list of 32-bit numbers.
    pub fn words(&self, key: &str, element: Element) -> Result<Option<Vec<u32>>, GgufError> {
        let words = |bytes: Vec<u8>| {
            bytes.as_chunks().0.iter().map(|word| u32::from_le_bytes(*word)).collect()
        };
        Ok(self.array_bytes(key, element)?.map(words))
    }

    fn array_bytes(&self, key: &str, element: Element) -> Result<Option<Vec<u8>>, GgufError> {
        let place = self.get(key, |value| match value {
            Value::Array { element_type, place, .. } if *element_type == element as u32 => {
                Some(place)
            }
            _ => None,
        })?;
        let Some(place) = place else { return Ok(None) };
        let mut bytes = vec![0; (place.end - place.start) as usize];
        self.file.read_exact_at(&mut bytes, place.start)?;
        Ok(Some(bytes))
    }

    fn get<'a, T>(
        &'a self,
        key: &str,
        extract: impl FnOnce(&'a Value) -> Option<T>,
    ) -> Result<Option<T>, GgufError> {
        let wrong = || GgufError::Damaged(format!("{key} has the wrong type or range"));
        self.header.metadata.get(key).map(|value| extract(value).ok_or_else(wrong)).transpose()
    }

    /// Every tensor by its name, each known to lie inside its file.
    pub fn tensors(&self) -> Result<HashMap<&str, Tensor<'_>>, GgufError> {
        let mut tensors = HashMap::new();
        for part in [self].into_iter().chain(&self.later_parts) {
            part.list_tensors(&mut tensors)?;
        }
        Ok(tensors)
    }

    fn list_tensors<'a>(
        &'a self,
        tensors: &mut HashMap<&'a str, Tensor<'a>>,
    ) -> Result<(), GgufError> {
        let alignment = self.count("general.alignment")?.unwrap_or(32);
        let data_start = (self.header.end.checked_next_multiple_of(alignment.into()))
            .ok_or_else(|| GgufError::Damaged("the alignment is zero".into()))?;
        // Tensors may not overlap, or a small file could describe a model that fills the disk.
        let mut free_from = data_start;
        let mut entries: Vec<_> = self.header.tensors.iter().collect();
        entries.sort_by_key(|entry| entry.offset);
        for entry in entries {
            let tensor = self.locate(entry, data_start)?;
            if tensor.start < free_from || tensors.insert(tensor.name, tensor).is_some() {
                return Err(GgufError::Damaged(format!("{} overlaps another tensor", entry.name)));
            }
            free_from = tensor.row_start(tensor.rows);
        }
        Ok(())
    }

    fn locate<'a>(&'a self, entry: &'a TensorEntry, data: u64) -> Result<Tensor<'a>, GgufError> {
        let TensorEntry { name, columns, rows, type_id, offset } = entry;
        let encoding = Encoding::of(*type_id).ok_or_else(|| GgufError::Unsupported {
            what: format!("the encoding of {name} (GGML type {type_id})"),
            advice: "use a file in F32, F16, BF16, Q8_0, Q4_0 to Q5_1 or Q2_K to Q6_K",
        })?;
        let row_bytes = (encoding.bytes_for(*columns))
            .ok_or_else(|| GgufError::Damaged(format!("the rows of {name} end inside a block")))?;
        let start = data.saturating_add(*offset);
        if start.saturating_add(row_bytes.saturating_mul((*rows).into())) > self.status.len() {
            return Err(GgufError::Truncated);
        }
        let (file, columns, rows) = (&self.file, *columns, *rows);
        Ok(Tensor { file, name, encoding, start, row_bytes, columns, rows })
    }
}

/// A matrix in a file; a vector has one row.
#[derive(Clone, Copy)]
pub(crate) struct Tensor<'a> {
    file: &'a File,
    name: &'a str,
    encoding: &'static Encoding,
    start: u64,
    row_bytes: u64,
    pub columns: u32,
    pub rows: u32,
}

impl Tensor<'_> {
    /// Decodes one row into `values`, in Q32.
    pub fn read_row(&self, row: u32, values: &mut [i64]) -> Result<(), GgufError> {
        assert!(row < self.rows && values.len() == self.columns as usize);
        let mut bytes = vec![0; self.row_bytes as usize];
        self.file.read_exact_at(&mut bytes, self.row_start(row))?;
        self.encoding.decode(&bytes, values).ok_or_else(|| {
            GgufError::Damaged(format!("{} holds an infinite, undefined or huge value", self.name))
        })
    }

    fn row_start(&self, row: u32) -> u64 {
        self.start + u64::from(row) * self.row_bytes
    }
}
