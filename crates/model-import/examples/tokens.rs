//! Tokenizes a JSON list of texts, for `testing/bench/fidelity/tokens.py`: `tokens MODEL < texts`. It
//! writes each text's tokens, and the text that those decode to.

use std::io;

use tollgate_model_import::Catalog;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let name = std::env::args().nth(1).ok_or("give a model")?;
    let tokenizer = Catalog::from_env().tokenizer(&name.into()).map_err(|it| it.to_string())?;
    let mut results = Vec::new();
    for text in serde_json::from_reader::<_, Vec<String>>(io::stdin().lock())? {
        let tokens = tokenizer.encode(&text)?;
        let decoded = tokenizer.decode(&tokens)?;
        results.push((tokens, decoded));
    }
    Ok(serde_json::to_writer(io::stdout().lock(), &results)?)
}
