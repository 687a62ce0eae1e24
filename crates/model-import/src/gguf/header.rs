//! The part of a GGUF file before the tensors' data: metadata, then a table of tensors.

use std::fs::File;
use std::io::{BufReader, Read};

use super::metadata::{Element, Metadata, Value};
use crate::refusal::Refusal;

// Llama 3, with the largest vocabulary among its kind, has 8 MiB, 40 keys and 540,000 elements.
const MAX_HEADER_BYTES: u64 = 64 << 20;
const MAX_KEYS: u64 = 1 << 12;
const MAX_ELEMENTS: u64 = 1 << 21;
const MAX_NESTING: u32 = 16;
const MAX_TENSORS: u64 = 1 << 14;
const MAX_NAME_BYTES: u64 = 256;
const MAX_TEXT_BYTES: u64 = 1 << 20;

const TYPE_I32: u32 = Element::I32 as u32;
const TYPE_F32: u32 = Element::F32 as u32;
const TYPE_FLAG: u32 = 7;
const TYPE_TEXT: u32 = Element::Text as u32;
const TYPE_ARRAY: u32 = 9;

pub(super) struct Header {
    pub metadata: Metadata,
    pub tensors: Vec<TensorEntry>,
    pub end: u64,
}

pub(super) struct TensorEntry {
    pub name: String,
    pub columns: u32,
    pub rows: u32,
    pub type_id: u32,
    pub offset: u64,
}

impl Header {
    pub fn read(file: &File, file_bytes: u64) -> Result<Self, Refusal> {
        let mut reader = Reader {
            source: BufReader::with_capacity(1 << 16, file),
            position: 0,
            file_bytes,
            elements_left: MAX_ELEMENTS,
        };
        reader.preamble()?;
        let tensor_count = reader.len(MAX_TENSORS, "the table of tensors")?;
        let key_count = reader.len(MAX_KEYS, "the metadata")?;
        let mut metadata = Metadata::default();
        for _ in 0..key_count {
            let key = reader.text(MAX_NAME_BYTES)?;
            if metadata.insert(key.clone(), reader.value()?).is_some() {
                return Err(Refusal::Damaged(format!("the key {key:?} appears twice")));
            }
        }
        let tensors = (0..tensor_count).map(|_| reader.tensor()).collect::<Result<_, _>>()?;
        Ok(Self { metadata, tensors, end: reader.position })
    }
}

struct Reader<'a> {
    source: BufReader<&'a File>,
    position: u64,
    file_bytes: u64,
    elements_left: u64,
}

impl Reader<'_> {
    fn preamble(&mut self) -> Result<(), Refusal> {
        if self.file_bytes < 4 || self.bytes()? != *b"GGUF" {
            return Err(Refusal::Foreign);
        }
        match self.u32()? {
            2 | 3 => Ok(()),
            version => Err(Refusal::Unsupported {
                what: format!("GGUF version {version}"),
                advice: "use a little-endian file of version 2 or 3",
            }),
        }
    }

    fn value(&mut self) -> Result<Value, Refusal> {
        Ok(match self.u32()? {
            0 => Value::Integer(u8::from_le_bytes(self.bytes()?).into()),
            1 => Value::Integer(i8::from_le_bytes(self.bytes()?).into()),
            2 => Value::Integer(u16::from_le_bytes(self.bytes()?).into()),
            3 => Value::Integer(i16::from_le_bytes(self.bytes()?).into()),
            4 => Value::Integer(self.u32()?.into()),
            TYPE_I32 => Value::Integer(i32::from_le_bytes(self.bytes()?).into()),
            10 => Value::Integer(self.u64()?.into()),
            11 => Value::Integer(i64::from_le_bytes(self.bytes()?).into()),
            TYPE_F32 => Value::FloatBits(self.u32()?),
            TYPE_FLAG => Value::Flag(self.bytes()? != [0]),
            TYPE_TEXT => Value::Text(self.text(MAX_TEXT_BYTES)?),
            TYPE_ARRAY => self.array(1)?,
            other => {
                self.skip(scalar_bytes(other)?)?;
                Value::Unused
            }
        })
    }

    fn array(&mut self, depth: u32) -> Result<Value, Refusal> {
        if depth > MAX_NESTING {
            return Err(Refusal::Unsupported {
                what: format!("an array that is nested more than {MAX_NESTING} deep"),
                advice: "remove its key with gguf-new-metadata",
            });
        }
        let element_type = self.u32()?;
        let len = self.len(self.elements_left, "an array")?;
        self.elements_left -= len;
        let start = self.position;
        if element_type == TYPE_TEXT {
            for _ in 0..len {
                let bytes = self.len(MAX_TEXT_BYTES, "a string")?;
                self.skip(bytes)?;
            }
        } else if element_type == TYPE_ARRAY {
            for _ in 0..len {
                self.array(depth + 1)?;
            }
        } else {
            self.skip(len * scalar_bytes(element_type)?)?;
        }
        Ok(Value::Array { element_type, len: len as u32, place: start..self.position })
    }

    fn tensor(&mut self) -> Result<TensorEntry, Refusal> {
        let name = self.text(MAX_NAME_BYTES)?;
        let misshapen = || Refusal::Damaged(format!("{name} has an impossible shape"));
        let rank = self.u32()?;
        if !(1..=4).contains(&rank) {
            return Err(misshapen());
        }
        let columns = u32::try_from(self.u64()?).map_err(|_| misshapen())?;
        let mut rows = 1_u64;
        for _ in 1..rank {
            rows = rows.saturating_mul(self.u64()?);
        }
        let rows = u32::try_from(rows).map_err(|_| misshapen())?;
        Ok(TensorEntry { name, columns, rows, type_id: self.u32()?, offset: self.u64()? })
    }

    fn text(&mut self, max_bytes: u64) -> Result<String, Refusal> {
        let len = self.len(max_bytes, "a string")?;
        self.advance(len)?;
        let mut bytes = vec![0; len as usize];
        self.source.read_exact(&mut bytes)?;
        String::from_utf8(bytes).map_err(|_| Refusal::Damaged("a string is not UTF-8".into()))
    }

    fn len(&mut self, max: u64, of: &str) -> Result<u64, Refusal> {
        match self.u64()? {
            len if len <= max => Ok(len),
            len => Err(Refusal::Damaged(format!("{of} claims a length of {len}"))),
        }
    }

    fn u32(&mut self) -> Result<u32, Refusal> {
        self.bytes().map(u32::from_le_bytes)
    }

    fn u64(&mut self) -> Result<u64, Refusal> {
        self.bytes().map(u64::from_le_bytes)
    }

    fn bytes<const N: usize>(&mut self) -> Result<[u8; N], Refusal> {
        self.advance(N as u64)?;
        let mut bytes = [0; N];
        self.source.read_exact(&mut bytes)?;
        Ok(bytes)
    }

    fn skip(&mut self, len: u64) -> Result<(), Refusal> {
        self.advance(len)?;
        Ok(self.source.seek_relative(len as i64)?)
    }

    fn advance(&mut self, len: u64) -> Result<(), Refusal> {
        self.position += len;
        if self.position > self.file_bytes {
            Err(Refusal::Truncated)
        } else if self.position > MAX_HEADER_BYTES {
            Err(Refusal::Damaged("the header is longer than any model's".into()))
        } else {
            Ok(())
        }
    }
}

fn scalar_bytes(type_id: u32) -> Result<u64, Refusal> {
    match type_id {
        0 | 1 | 7 => Ok(1),
        2 | 3 => Ok(2),
        4..=6 => Ok(4),
        10..=12 => Ok(8),
        _ => Err(Refusal::Damaged(format!("the metadata has a value of type {type_id}"))),
    }
}
