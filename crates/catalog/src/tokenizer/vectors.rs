//! llama.cpp's own tests of its tokenizers, which are too large to keep here.
//!
//! Set `LLAMA_CPP_MODELS` to the folder `models` of its source, and run the ignored tests.

use std::fs;

use super::Tokenizer;
use crate::gguf::{Gguf, GgufError};

const SEPARATOR: &str = "\n__ggml_vocab_test__\n";

#[test]
#[ignore = "needs llama.cpp's source"]
fn every_tokenizer_is_refused_or_matches_llama_cpps_vectors() {
    let folder = std::env::var_os("LLAMA_CPP_MODELS").expect("LLAMA_CPP_MODELS is not set");
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let (mut matched, mut differing) = (0, Vec::new());
    for inputs in paths.filter(|path| path.extension().is_some_and(|end| end == "inp")) {
        let name = inputs.file_name().unwrap().display().to_string();
        let gguf = Gguf::open(&inputs.with_extension("")).unwrap();
        let mut tokenizer = match Tokenizer::from_gguf(&gguf, 0) {
            Err(refusal @ GgufError::Unsupported { .. }) => {
                println!("{name}: {refusal}");
                continue;
            }
            tokenizer => tokenizer.unwrap(),
        };
        tokenizer.start = None;
        let outputs = fs::read_to_string(inputs.with_extension("out")).unwrap();
        let texts = fs::read_to_string(&inputs).unwrap();
        let (texts, outputs) = (texts.split_terminator(SEPARATOR), outputs.lines());
        assert_eq!(texts.clone().count(), outputs.clone().count(), "{name}");
        for (text, line) in texts.zip(outputs) {
            let expected = line.split_whitespace().map(|token| token.parse::<u32>().unwrap());
            match expected.eq(tokenizer.encode(text).unwrap()) {
                true => matched += 1,
                false => differing.push(format!("{name}: {text:?}")),
            }
        }
    }
    println!("{matched} texts match");
    assert!(matched > 0 && differing.is_empty(), "these differ:\n{}", differing.join("\n"));
}
