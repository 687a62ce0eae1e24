//! The safetensors files of a model, and where each tensor lies in them.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;

use safetensors::Dtype;
use safetensors::tensor::{Metadata, TensorInfo};
use serde::Deserialize;

use super::files::Files;
use super::quantised::{MXFP4_BLOCK, Quantisation};
use crate::error::Error;
use crate::gguf::Tensor;
use crate::gguf::encoding::Encoding;
use crate::refusal::Refusal;

const INDEX: &str = "model.safetensors.index.json";
const ONLY_SHARD: &str = "model.safetensors";
/// A file starts with the length of its header, in so many bytes.
const LENGTH_BYTES: u64 = 8;
/// A tensor takes about 120 bytes of a header.
const MAX_HEADER_BYTES: u64 = 16 << 20;
const MAX_SHARDS: usize = 1024;

/// The parts of a multimodal model that text never passes through.
const VISION: [&str; 3] = ["vision_tower.", "visual.", "multi_modal_projector."];

/// A model's files of weights, of which only the headers have been read.
pub(crate) struct Shards(Vec<Shard>);

struct Shard {
    name: String,
    /// The library has checked that its tensors have the sizes of their shapes, and do not overlap.
    header: Metadata,
    data_start: u64,
}

impl Shards {
    /// The names of the files, in order.
    pub fn names(files: &dyn Files) -> Result<BTreeSet<String>, Error> {
        #[derive(Deserialize)]
        struct Index {
            weight_map: HashMap<String, String>,
        }
        if files.size(ONLY_SHARD)?.is_some() {
            return Ok([ONLY_SHARD.to_owned()].into());
        }
        let index: Index = files.json(INDEX)?.ok_or_else(|| files.lacks(ONLY_SHARD))?;
        let names = BTreeSet::from_iter(index.weight_map.into_values());
        let damaged = |why: String| files.refuse_file(INDEX, Refusal::Damaged(why));
        if names.len() > MAX_SHARDS {
            return Err(damaged(format!("it names over {MAX_SHARDS} files")));
        }
        match names.iter().find(|name| name.contains('/') || !name.ends_with(".safetensors")) {
            Some(name) => Err(damaged(format!("{name:.80} is not a safetensors file beside it"))),
            None => Ok(names),
        }
    }

    /// Refuses a folder whose `config.json` has `named` other weights than those that are read.
    pub fn check_named(files: &dyn Files, named: &str) -> Result<(), Error> {
        let read = if files.size(ONLY_SHARD)?.is_some() { ONLY_SHARD } else { INDEX };
        if named == read {
            return Ok(());
        }
        Err(files.refuse(Refusal::Unsupported {
            what: format!("transformers_weights = {named:.80?}"),
            advice: "keep only those weights, as model.safetensors or with model.safetensors.index.json, \
                     and remove that key, in a copy of the model",
        }))
    }

    pub fn read_headers(files: &dyn Files) -> Result<Self, Error> {
        let shards = Self::names(files)?.into_iter().map(|name| Shard::read_header(files, name));
        shards.collect::<Result<_, _>>().map(Self)
    }

    /// Opens every file. On the hub, this is the long download.
    pub fn open(&self, files: &dyn Files) -> Result<Vec<File>, Error> {
        let open = |shard: &Shard| {
            let path = files.path(&shard.name)?;
            File::open(&path).map_err(|cause| Error::unreadable(&path, cause))
        };
        self.0.iter().map(open).collect()
    }

    /// The language model's tensors, by their names within it. They can be read only if `opened` is
    /// what [`Self::open`] gave.
    pub fn tensors<'a>(
        &self,
        opened: &'a [File],
        quantisation: Quantisation,
    ) -> Result<HashMap<String, Tensor<'a>>, Refusal> {
        let (mut tensors, mut coded) = (HashMap::new(), Vec::new());
        for (number, shard) in self.0.iter().enumerate() {
            for full_name in shard.header.offset_keys() {
                let name = (full_name.trim_start_matches("model."))
                    .trim_start_matches("language_model.")
                    .trim_start_matches("model.");
                // Old versions of `transformers` saved RoPE's frequencies, which none reads back.
                if VISION.iter().any(|part| name.starts_with(part)) || name.ends_with(".inv_freq") {
                    continue;
                }
                let info = shard.header.info(&full_name).expect("the header has listed it");
                let tensor = shard.locate(name, info, quantisation, opened.get(number))?;
                if info.dtype == Dtype::F8_E4M3
                    || (info.dtype == Dtype::U8 && name.ends_with("_blocks"))
                {
                    coded.push(name.to_owned());
                }
                if tensors.insert(name.to_owned(), tensor).is_some() {
                    return Err(Refusal::Damaged(format!("{name:.80} appears twice")));
                }
            }
        }
        quantisation.attach_scales(coded, &mut tensors)?;
        Ok(tensors)
    }
}

impl Shard {
    fn read_header(files: &dyn Files, name: String) -> Result<Self, Error> {
        let refuse = |cause| files.refuse_file(&name, cause);
        let size = files.size(&name)?.ok_or_else(|| files.lacks(&name))?;
        let start = files.prefix(&name, LENGTH_BYTES)?;
        if start == b"version " {
            return Err(refuse(Refusal::Unsupported {
                what: "a Git LFS pointer in place of the weights".into(),
                advice: "run `git lfs pull` in the folder",
            }));
        }
        let length = u64::from_le_bytes(start.try_into().map_err(|_| refuse(Refusal::Truncated))?);
        if length > MAX_HEADER_BYTES {
            return Err(refuse(Refusal::Damaged(format!("its header claims {length} bytes"))));
        }
        let data_start = LENGTH_BYTES + length;
        let prefix = files.prefix(&name, data_start)?;
        let json = prefix.get(LENGTH_BYTES as usize..data_start as usize);
        let header: Metadata =
            serde_json::from_slice(json.ok_or_else(|| refuse(Refusal::Truncated))?)
                .map_err(|error| refuse(Refusal::bad_json(&error)))?;
        if data_start.saturating_add(header.data_len() as u64) > size {
            return Err(refuse(Refusal::Truncated));
        }
        Ok(Self { name, header, data_start })
    }

    fn locate<'a>(
        &self,
        name: &str,
        info: &TensorInfo,
        quantisation: Quantisation,
        file: Option<&'a File>,
    ) -> Result<Tensor<'a>, Refusal> {
        let is_fp8 = matches!(quantisation, Quantisation::Fp8 { .. });
        let is_mxfp4 = |end| quantisation == Quantisation::Mxfp4 && name.ends_with(end);
        let mut shape = info.shape.clone();
        let encoding = match info.dtype {
            Dtype::F32 => &Encoding::F32,
            Dtype::F16 => &Encoding::F16,
            Dtype::BF16 => &Encoding::BF16,
            Dtype::F8_E4M3 if is_fp8 && shape.len() == 2 => &Encoding::E4M3,
            Dtype::F8_E8M0 if is_fp8 => &Encoding::E8M0,
            Dtype::U8 if is_mxfp4("_scales") => &Encoding::E8M0,
            // The last dimension is the bytes of one block.
            Dtype::U8 if is_mxfp4("_blocks") && shape.len() == 4 && shape[3] == 16 => {
                shape = vec![shape[0], shape[1], shape[2].saturating_mul(MXFP4_BLOCK as usize)];
                &Encoding::E2M1
            }
            other => {
                return Err(Refusal::Unsupported {
                    what: format!("the encoding of {name:.80} ({other:?})"),
                    advice: "use weights in BF16, F16 or F32, or in FP8 or MXFP4 with their quantization_config",
                });
            }
        };
        let misshapen = || Refusal::Damaged(format!("{name:.80} is no vector or matrix"));
        let dimension = |size: usize| u32::try_from(size).map_err(|_| misshapen());
        let (rows, columns) = match shape[..] {
            [] => (1, 1),
            [columns] => (1, dimension(columns)?),
            [rows, columns] => (dimension(rows)?, dimension(columns)?),
            [experts, rows, columns] => {
                (dimension(experts.saturating_mul(rows))?, dimension(columns)?)
            }
            _ => return Err(misshapen()),
        };
        let row_bytes = encoding.bytes_for(columns).ok_or_else(misshapen)?;
        let start = self.data_start + info.data_offsets.0 as u64;
        Ok(Tensor::new(file, name.to_owned(), encoding, start, row_bytes, [rows, columns]))
    }
}
