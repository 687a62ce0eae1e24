//! A model file, imported and then used as a tokenizer.

#![no_main]

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../../../crates/model-import/tests/catalog/specimen.rs"]
mod specimen;

use libfuzzer_sys::fuzz_target;
use specimen::{OnDisk, Q8_0, Specimen};
use tollgate_model_import::Message;

fuzz_target!(init: tollgate_fuzz::sow("gguf", [Specimen::new(Q8_0).bytes()]), |bytes: &[u8]| {
    let file = OnDisk::new(bytes);
    _ = file.model();
    if let Ok(tokenizer) = file.tokenizer() {
        let prompt = tokenizer.encode_chat(&[Message::new("user", "hi é</s>\0")]);
        _ = tokenizer.decode(&prompt.unwrap_or_default());
    }
});
