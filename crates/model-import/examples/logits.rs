//! Writes a model's logits for each position of some tokens, for `testing/bench/fidelity.py` to compare with
//! llama.cpp's: `logits MODEL THREADS < tokens > logits`. Both are little-endian numbers of 32 bits.

use std::io::{self, BufWriter, Read, Write};
use std::sync::Arc;

use tollgate_model::{Engine, Format, Kernels};
use tollgate_model_import::Catalog;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [name, threads] = &arguments[..] else {
        return Err("give a model and a number of threads".into());
    };
    let mut bytes = Vec::new();
    io::stdin().read_to_end(&mut bytes)?;
    let tokens: Vec<_> = bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect();

    let model = Catalog::from_env().model(&name.parse()?).map_err(|error| error.to_string())?;
    let engine = Engine::new(Arc::new(model), Kernels::best(), threads.parse()?);
    let mut saturation = engine.weights_saturation();
    let mut out = BufWriter::new(io::stdout().lock());
    engine.score(&tokens, &mut saturation, |_, logits| {
        let bytes: Vec<_> = logits.iter().flat_map(|logit| logit.to_le_bytes()).collect();
        out.write_all(&bytes).expect("the reader takes every position");
    })?;
    let peaks =
        Format::ALL.map(|format| format!("{format} {}", saturation.of(format).peak_permille));
    eprintln!("peaks, in thousandths of each limit: {}", peaks.join(", "));
    Ok(out.flush()?)
}
