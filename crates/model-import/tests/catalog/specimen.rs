//! A very small Llama as a GGUF file, whose parts a test can change before it is written.

use std::collections::BTreeMap;
use std::path::PathBuf;

use tempfile::TempDir;
use tollgate_model::Model;
use tollgate_model_import::{Catalog, Error, ModelName, Tokenizer};

pub const F32: u32 = 0;
pub const Q8_0: u32 = 8;
/// 2^-8 in half precision.
const Q8_SCALE: u16 = 0x1c00;

pub const WORDS: [&str; 8] = ["<unk>", "<s>", "</s>", "▁", "h", "i", "▁h", "▁hi"];
pub const VOCABULARY: u64 = WORDS.len() as u64 + 256;

/// A metadata value as the file holds it: its type, then its bytes.
pub type Value = (u32, Vec<u8>);

pub fn count(count: u32) -> Value {
    (4, count.to_le_bytes().into())
}

pub fn flag(flag: bool) -> Value {
    (7, vec![flag.into()])
}

pub fn float(float: f32) -> Value {
    (6, float.to_le_bytes().into())
}

pub fn text(text: &str) -> Value {
    (8, [&(text.len() as u64).to_le_bytes(), text.as_bytes()].concat())
}

pub fn array(elements: impl IntoIterator<Item = Value>) -> Value {
    let (types, bodies): (Vec<u32>, Vec<Vec<u8>>) = elements.into_iter().unzip();
    (
        9,
        [&types[0].to_le_bytes()[..], &(types.len() as u64).to_le_bytes(), &bodies.concat()]
            .concat(),
    )
}

pub struct Tensor {
    pub columns: u64,
    pub rows: u64,
    pub encoding: u32,
    pub data: Vec<u8>,
}

impl Tensor {
    /// The same multiples of 2^-8, whichever of the two encodings holds them.
    pub fn new(rows: u64, columns: u64, encoding: u32) -> Self {
        let levels: Vec<i8> = (0..rows * columns).map(|i| ((i * i * 40_503) >> 9) as i8).collect();
        let block = |levels: &[i8]| {
            let levels = levels.iter().map(|level| level.cast_unsigned());
            Q8_SCALE.to_le_bytes().into_iter().chain(levels).collect::<Vec<_>>()
        };
        let data = match encoding {
            Q8_0 => levels.chunks(32).flat_map(block).collect(),
            _ => {
                levels.iter().flat_map(|&level| (f32::from(level) / 256.0).to_le_bytes()).collect()
            }
        };
        Self { columns, rows, encoding, data }
    }

    /// Multiplies every number of a tensor in [`F32`].
    pub fn scale(&mut self, factor: f32) {
        for bytes in self.data.as_chunks_mut().0 {
            *bytes = (f32::from_le_bytes(*bytes) * factor).to_le_bytes();
        }
    }

    pub fn filled(columns: u64, value: f32) -> Self {
        Self { columns, rows: 1, encoding: F32, data: value.to_le_bytes().repeat(columns as usize) }
    }
}

pub struct Specimen {
    pub metadata: BTreeMap<String, Value>,
    pub tensors: BTreeMap<String, Tensor>,
}

impl Specimen {
    pub fn new(encoding: u32) -> Self {
        let bytes = (0..=255).map(|byte| text(&format!("<0x{byte:02X}>")));
        let kinds = [2, 3, 3, 1, 1, 1, 1, 1].into_iter().chain([6; 256]);
        let template = "{{ bos_token }}{% for m in messages %}{{ m.content.strip() }}{% endfor %}";
        let metadata = [
            ("general.architecture", text("llama")),
            ("llama.block_count", count(1)),
            ("llama.context_length", count(64)),
            ("llama.embedding_length", count(32)),
            ("llama.feed_forward_length", count(64)),
            ("llama.attention.head_count", count(2)),
            ("llama.attention.head_count_kv", count(1)),
            ("llama.attention.layer_norm_rms_epsilon", float(1e-5)),
            ("llama.rope.freq_base", float(1e4)),
            ("tokenizer.chat_template", text(template)),
            ("tokenizer.ggml.model", text("llama")),
            ("tokenizer.ggml.tokens", array(WORDS.into_iter().map(text).chain(bytes))),
            ("tokenizer.ggml.token_type", array(kinds.map(|kind| (5, count(kind).1)))),
            ("tokenizer.ggml.scores", array((0..VOCABULARY).map(|_| float(0.0)))),
            ("tokenizer.ggml.bos_token_id", count(1)),
            ("tokenizer.ggml.eos_token_id", count(2)),
        ];
        let sizes = [
            ("token_embd", VOCABULARY, 32),
            ("output_norm", 1, 32),
            ("blk.0.attn_norm", 1, 32),
            ("blk.0.attn_q", 32, 32),
            ("blk.0.attn_k", 16, 32),
            ("blk.0.attn_v", 16, 32),
            ("blk.0.attn_output", 32, 32),
            ("blk.0.ffn_norm", 1, 32),
            ("blk.0.ffn_gate", 64, 32),
            ("blk.0.ffn_up", 64, 32),
            ("blk.0.ffn_down", 32, 64),
        ];
        let tensor = |(name, rows, columns)| {
            (format!("{name}.weight"), Tensor::new(rows, columns, encoding))
        };
        Self {
            metadata: metadata.map(|(key, value)| (key.to_owned(), value)).into(),
            tensors: sizes.map(tensor).into(),
        }
    }

    pub fn with(mut self, key: &str, value: Value) -> Self {
        self.metadata.insert(key.into(), value);
        self
    }

    pub fn with_tensor(mut self, name: &str, tensor: Tensor) -> Self {
        self.tensors.insert(name.into(), tensor);
        self
    }

    pub fn bytes(&self) -> Vec<u8> {
        let mut file = b"GGUF\x03\0\0\0".to_vec();
        file.extend((self.tensors.len() as u64).to_le_bytes());
        file.extend((self.metadata.len() as u64).to_le_bytes());
        for (key, (type_id, body)) in &self.metadata {
            file.extend([&text(key).1[..], &type_id.to_le_bytes(), body].concat());
        }
        let mut data = Vec::new();
        for (name, tensor) in &self.tensors {
            data.resize(data.len().next_multiple_of(32), 0);
            file.extend([text(name).1, count(2).1].concat());
            file.extend([tensor.columns, tensor.rows].map(u64::to_le_bytes).concat());
            file.extend(tensor.encoding.to_le_bytes());
            file.extend((data.len() as u64).to_le_bytes());
            data.extend(&tensor.data);
        }
        file.resize(file.len().next_multiple_of(32), 0);
        [file, data].concat()
    }

    pub fn on_disk(&self) -> OnDisk {
        OnDisk::new(&self.bytes())
    }
}

/// A file, with an empty cache of its own.
pub struct OnDisk(TempDir);

impl OnDisk {
    pub fn new(bytes: &[u8]) -> Self {
        let this = Self(tempfile::tempdir().unwrap());
        std::fs::write(this.path(), bytes).unwrap();
        this
    }

    pub fn path(&self) -> PathBuf {
        self.0.path().join("model.gguf")
    }

    pub fn model(&self) -> Result<Model, Error> {
        Catalog::at(self.0.path().join("cache")).model(&ModelName::Gguf(self.path()))
    }

    /// Its catalog, and its name with a `suffix`.
    pub fn named(&self, suffix: &str) -> (Catalog, ModelName) {
        (
            Catalog::at(self.0.path().join("cache")),
            format!("{}{suffix}", self.path().display()).into(),
        )
    }

    pub fn tokenizer(&self) -> Result<Tokenizer, Error> {
        Catalog::at(self.0.path().join("cache")).tokenizer(&ModelName::Gguf(self.path()))
    }

    /// Everything in the cache but its locks.
    pub fn cached(&self) -> Vec<PathBuf> {
        let list = |path: PathBuf| path.read_dir().into_iter().flatten().map(|e| e.unwrap().path());
        let files = list(self.0.path().join("cache")).flat_map(list);
        files.filter(|path| !path.ends_with("lock")).collect()
    }
}
