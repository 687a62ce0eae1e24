//! The flags that become an order's steering.

use serde_json::Value;
use tollgate_constraints::{Constraint, Preferences};
use tollgate_vm::Token;

// All steering is off by default, so that a plain order does not pay for it. It changes what is
// drawn, and its gain in quality was not measured. A steered draw with top-p took 430 to 614 us on
// smollm2, against 294 us plain. Turn on what the answer needs, such as a schema for JSON. See
// journal/decisions/steering.md.
#[derive(clap::Args)]
#[command(next_help_heading = "Steering")]
pub struct SteeringArgs {
    /// Draw only from so many of the likeliest tokens; 0 is all
    #[arg(long, value_name = "K", default_value_t = 0)]
    top_k: u32,

    /// Draw only from tokens that have this share of the likeliest one's probability
    #[arg(long, value_name = "P", default_value_t = 0.0)]
    min_p: f64,

    /// Take this from the logit of each token that the answer has, from -2 to 2
    #[arg(long, value_name = "X", default_value_t = 0.0, allow_negative_numbers = true)]
    presence_penalty: f64,

    /// The same, for each time that it is there
    #[arg(long, value_name = "X", default_value_t = 0.0, allow_negative_numbers = true)]
    frequency_penalty: f64,

    /// Above 1, tokens of the prompt and the answer become less likely
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    repetition_penalty: f64,

    /// Add from -100 to 100 to a token's logit; may be repeated
    #[arg(long, value_name = "TOKEN=X", value_parser = bias)]
    logit_bias: Vec<(Token, f64)>,

    /// Answer with JSON that is valid under this schema
    #[arg(long, value_name = "JSON", value_parser = json, conflicts_with_all = ["regex", "ignore_eos"])]
    schema: Option<Value>,

    /// Answer with a text that this regular expression matches
    #[arg(long, allow_hyphen_values = true, conflicts_with = "ignore_eos")]
    regex: Option<String>,
}

impl From<SteeringArgs> for Preferences {
    fn from(args: SteeringArgs) -> Self {
        Self {
            grammar: tollgate_constraints::Grammar::Current,
            top_k: args.top_k.into(),
            min_p: args.min_p,
            presence_penalty: args.presence_penalty,
            frequency_penalty: args.frequency_penalty,
            repetition_penalty: args.repetition_penalty,
            logit_bias: args.logit_bias.into_iter().collect(),
            constraint: args.schema.map(Constraint::Schema).or(args.regex.map(Constraint::Regex)),
        }
    }
}

fn bias(text: &str) -> Result<(Token, f64), &'static str> {
    let parse = |(token, bias): (&str, &str)| Some((token.parse().ok()?, bias.parse().ok()?));
    text.split_once('=').and_then(parse).ok_or("give a token's id and a number, as in 42=-100")
}

fn json(text: &str) -> Result<Value, String> {
    tollgate_gateway::openai::read_schema(text).map_err(|why| why.replacen("the body", "it", 1))
}

#[test]
fn a_bound_with_more_digits_than_a_float_is_rounded_inwards() {
    const MOST: i128 = 89_885_032_120_040_046_591;
    let schema = json(&format!(r#"{{"maximum": {MOST}}}"#)).unwrap();
    assert_eq!(schema["maximum"].as_f64().unwrap() as i128, MOST + 1 - 16_384);
}
