//! The flags that set a server's tariff.

use tollgate_protocol::{Credits, Economics, Manifest, Tariff};
use tollgate_rules::default_tariff;

/// What a server asks.
#[derive(clap::Args)]
pub struct Prices {
    /// The price of a token of the prompt [default: twice the operator's price of replaying it]
    #[arg(long, value_name = "CREDITS")]
    prompt_price: Option<u64>,
    /// The price of a token of the output [default: likewise]
    #[arg(long, value_name = "CREDITS")]
    output_price: Option<u64>,
    /// Multiplies the defaults.
    #[arg(skip = 1u64)]
    pub markup: u64,
}

impl Prices {
    /// The tariff for the model of `manifest`, under the operator's `terms`.
    pub fn tariff(&self, terms: Economics, manifest: &Manifest) -> Tariff {
        let usual = default_tariff(terms, manifest);
        let price =
            |asked: Option<u64>, usual: Credits| asked.map_or(usual.times(self.markup), Credits);
        Tariff {
            prompt_token: price(self.prompt_price, usual.prompt_token),
            output_token: price(self.output_price, usual.output_token),
        }
    }
}
