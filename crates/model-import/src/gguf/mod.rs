//! A reader for GGUF files that trusts nothing in them.
//!
//! Every length is held against the bytes that remain before anything is allocated for it. Tensors
//! are read, not mapped: memory stays bounded, and a file that shrinks is an error, not a signal.

pub(crate) mod encoding;
pub(crate) mod float;
mod header;
pub(crate) mod metadata;
pub(crate) mod split;
mod tensor;

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use self::encoding::Encoding;
use self::header::{Header, TensorEntry};
pub(crate) use self::metadata::Element;
use self::metadata::{Metadata, Value};
pub(crate) use self::tensor::{BlockScales, Tensor};
use crate::refusal::Refusal;

/// An open file whose header has been checked.
pub(crate) struct Gguf {
    file: File,
    /// What the file system said before any of the file was read.
    status: fs::Metadata,
    header: Header,
    /// The other files of a model in several. Only their tensors count.
    later_parts: Vec<Gguf>,
}

impl Gguf {
    /// Opens a whole model, given its only file or its first.
    pub fn open(path: &Path) -> Result<Self, Refusal> {
        let mut first = Self::open_part(path)?;
        let count = first.metadata().count("split.count")?.unwrap_or(1);
        if count <= 1 {
            return Ok(first);
        }
        let paths = split::later_parts(path, count).filter(|_| first.is_part(0, count));
        for (number, path) in (1..).zip(paths.ok_or_else(|| {
            Refusal::Split(
                "it is one of several files, but not the first by its name or its contents".into(),
            )
        })?) {
            let about = |why: &str| Refusal::Split(format!("{} {why}", path.display()));
            first.later_parts.push(match Self::open_part(&path) {
                Ok(part) if part.is_part(number, count) => part,
                Ok(_) | Err(Refusal::Foreign) => {
                    return Err(about("is not the part that its name says"));
                }
                Err(Refusal::Unreadable(cause)) => {
                    return Err(about(&format!("cannot be read ({cause})")));
                }
                Err(Refusal::Truncated) => return Err(about("is cut short")),
                Err(other) => return Err(other),
            });
        }
        Ok(first)
    }

    fn is_part(&self, number: u32, count: u32) -> bool {
        let says =
            |key, expected| self.metadata().count(key).is_ok_and(|found| found == Some(expected));
        says("split.no", number) && says("split.count", count)
    }

    /// What the file system said of each of the model's files.
    pub fn statuses(&self) -> impl Iterator<Item = &fs::Metadata> {
        [self].into_iter().chain(&self.later_parts).map(|part| &part.status)
    }

    fn open_part(path: &Path) -> Result<Self, Refusal> {
        // Opening a pipe would wait for ever.
        if !path.metadata()?.is_file() {
            return Err(Refusal::Foreign);
        }
        let file = File::open(path)?;
        let status = file.metadata()?;
        let header = Header::read(&file, status.len())?;
        Ok(Self { file, status, header, later_parts: Vec::new() })
    }

    pub fn metadata(&self) -> &Metadata {
        &self.header.metadata
    }

    pub fn texts(&self, key: &str) -> Result<Option<Vec<String>>, Refusal> {
        let Some(bytes) = self.array_bytes(key, Element::Text)? else { return Ok(None) };
        let mut rest = &bytes[..];
        let mut texts = Vec::new();
        while let Some((len, after)) = rest.split_first_chunk() {
            let len = usize::try_from(u64::from_le_bytes(*len)).unwrap_or(usize::MAX);
            let (text, after) = after.split_at_checked(len).ok_or(Refusal::Truncated)?;
            let not_text = |_| Refusal::Damaged(format!("a string in {key} is not UTF-8"));
            texts.push(str::from_utf8(text).map_err(not_text)?.to_owned());
            rest = after;
        }
        Ok(Some(texts))
    }

    /// The bit patterns in a list of 32-bit numbers.
    pub fn words(&self, key: &str, element: Element) -> Result<Option<Vec<u32>>, Refusal> {
        let words = |bytes: Vec<u8>| {
            bytes.as_chunks().0.iter().map(|word| u32::from_le_bytes(*word)).collect()
        };
        Ok(self.array_bytes(key, element)?.map(words))
    }

    fn array_bytes(&self, key: &str, element: Element) -> Result<Option<Vec<u8>>, Refusal> {
        let place = self.metadata().get(key, |value| match value {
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

    /// Every tensor by its name, each known to lie inside its file.
    pub fn tensors(&self) -> Result<HashMap<String, Tensor<'_>>, Refusal> {
        let mut tensors = HashMap::new();
        for part in [self].into_iter().chain(&self.later_parts) {
            part.list_tensors(&mut tensors)?;
        }
        Ok(tensors)
    }

    fn list_tensors<'a>(
        &'a self,
        tensors: &mut HashMap<String, Tensor<'a>>,
    ) -> Result<(), Refusal> {
        let alignment = self.metadata().count("general.alignment")?.unwrap_or(32);
        let data_start = (self.header.end.checked_next_multiple_of(alignment.into()))
            .ok_or_else(|| Refusal::Damaged("the alignment is zero".into()))?;
        // Tensors may not overlap, or a small file could describe a model that fills the disk.
        let mut free_from = data_start;
        let mut entries: Vec<_> = self.header.tensors.iter().collect();
        entries.sort_by_key(|entry| entry.offset);
        for entry in entries {
            let tensor = self.locate(entry, data_start)?;
            let end = tensor.end();
            if tensor.start < free_from || tensors.insert(entry.name.clone(), tensor).is_some() {
                return Err(Refusal::Damaged(format!("{} overlaps another tensor", entry.name)));
            }
            free_from = end;
        }
        Ok(())
    }

    fn locate<'a>(&'a self, entry: &'a TensorEntry, data: u64) -> Result<Tensor<'a>, Refusal> {
        let TensorEntry { name, columns, rows, type_id, offset } = entry;
        let encoding = Encoding::of(*type_id).ok_or_else(|| Refusal::Unsupported {
            what: format!("the encoding of {name} (GGML type {type_id})"),
            advice: "use a file in F32, F16, BF16, Q8_0, Q4_0 to Q5_1 or Q2_K to Q6_K, or MXFP4",
        })?;
        let row_bytes = (encoding.bytes_for(*columns))
            .ok_or_else(|| Refusal::Damaged(format!("the rows of {name} end inside a block")))?;
        let start = data.saturating_add(*offset);
        if start.saturating_add(row_bytes.saturating_mul((*rows).into())) > self.status.len() {
            return Err(Refusal::Truncated);
        }
        Ok(Tensor::new(
            Some(&self.file),
            name.clone(),
            encoding,
            start,
            row_bytes,
            [*rows, *columns],
        ))
    }
}
