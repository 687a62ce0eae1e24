//! A user's text, through each kind of tokenizer and back.

#![no_main]

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../../../crates/model-import/tests/catalog/specimen.rs"]
mod specimen;

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use specimen::{Q8_0, Specimen, array, count, flag, text};
use tollgate_model_import::Tokenizer;

const PRE_TOKENIZERS: [&str; 6] =
    ["llama-bpe", "tekken", "smollm", "deepseek-coder", "qwen2", "command-r"];
/// The last of those join accents to their letters, which cannot be undone.
const COMPOSING: usize = 2;
const MERGES: [&str; 5] = ["h i", "Ġ hi", "Ġ Ġ", "1 2", "ĠĠ ĠĠ"];
const SEEDS: [&str; 2] = ["hi hi   It's 1234\r\n\n</s>", "e\u{301}É 中文\u{a0}😀\0\t'LL<s>"];

static TOKENIZERS: LazyLock<Vec<Tokenizer>> = LazyLock::new(|| {
    let pieces = Specimen::new(Q8_0).with("tokenizer.ggml.add_space_prefix", flag(false));
    let specimens = [pieces].into_iter().chain(PRE_TOKENIZERS.map(byte_pairs));
    specimens.map(|specimen| specimen.on_disk().tokenizer().unwrap()).collect()
});

fuzz_target!(init: tollgate_fuzz::sow("tokenizers", SEEDS), |bytes: &[u8]| {
    let text = String::from_utf8_lossy(bytes);
    // Control tokens decode to nothing, and SentencePiece's sign for a space to a space.
    let is_plain = !["<s>", "</s>", "▁"].iter().any(|it| text.contains(it));
    for (number, tokenizer) in TOKENIZERS.iter().enumerate() {
        let decoded = tokenizer.decode(&tokenizer.encode(&text).unwrap()).unwrap();
        if is_plain && (text.is_ascii() || number < TOKENIZERS.len() - COMPOSING) {
            assert_eq!(decoded, text);
        }
        _ = tokenizer.decode(&Vec::from_iter(bytes.iter().map(|&byte| u32::from(byte) + 8)));
    }
});

fn byte_pairs(pre_tokenizer: &str) -> Specimen {
    let mut spare = '\u{100}'..;
    let bytes = (0..=u8::MAX).map(|byte| match byte {
        b'!'..=b'~' | 0xa1..=0xac | 0xae.. => char::from(byte).to_string(),
        _ => spare.next().unwrap().to_string(),
    });
    let controls = ["<unk>", "<s>", "</s>"].map(String::from).into_iter();
    let tokens = controls.chain(MERGES.map(|merge| merge.replace(' ', ""))).chain(bytes);
    let kinds = [2, 3, 3].into_iter().chain([1; MERGES.len() + 256]);
    Specimen::new(Q8_0)
        .with("tokenizer.ggml.model", text("gpt2"))
        .with("tokenizer.ggml.pre", text(pre_tokenizer))
        .with("tokenizer.ggml.tokens", array(tokens.map(|token| text(&token))))
        .with("tokenizer.ggml.token_type", array(kinds.map(|kind| (5, count(kind).1))))
        .with("tokenizer.ggml.merges", array(MERGES.map(text)))
}
