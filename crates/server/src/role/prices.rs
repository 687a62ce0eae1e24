//! The flags and the file that set a server's tariff.

use std::path::PathBuf;

use anyhow::Context;
use futures::future::OptionFuture;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::watch;
use tollgate_protocol::{Credits, Economics, Manifest, Tariff};
use tollgate_rules::default_tariff;

/// What a server asks.
#[derive(Clone, Copy, clap::Args, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Prices {
    /// The price of a token of the prompt [default: twice the operator's price of replaying it]
    #[arg(long, value_name = "CREDITS")]
    prompt_price: Option<u64>,
    /// The price of a token of the output [default: likewise]
    #[arg(long, value_name = "CREDITS")]
    output_price: Option<u64>,
    /// Multiplies the defaults.
    #[arg(skip = 1u64)]
    #[serde(skip)]
    pub markup: u64,
}

impl Prices {
    /// What the seller wants from now on. A bad `file` is reported by the sales, since it must not stop the defence.
    pub fn follow(
        self,
        file: Option<PriceFile>,
        terms: &watch::Receiver<Economics>,
        manifest: &Manifest,
    ) -> watch::Receiver<Asked> {
        let (ask, asked) =
            watch::channel(file.is_none().then(|| Ok(self.tariff(*terms.borrow(), manifest))));
        tokio::spawn(keep_asking(self, file, terms.clone(), manifest.clone(), ask));
        asked
    }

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

/// A file whose prices go before those of the flags.
pub struct PriceFile {
    path: PathBuf,
    flags: Prices,
    hangups: Signal,
}

impl PriceFile {
    /// From now on SIGHUP does not end the process.
    pub fn new(path: PathBuf, flags: Prices) -> std::io::Result<Self> {
        Ok(Self { path, flags, hangups: signal(SignalKind::hangup())? })
    }

    fn read(&self) -> anyhow::Result<Prices> {
        let read: Prices = toml::from_str(&std::fs::read_to_string(&self.path)?)?;
        // A file that is being rewritten is empty for a moment.
        let has_price = read.prompt_price.or(read.output_price).is_some();
        anyhow::ensure!(has_price, "it names neither prompt_price nor output_price");
        Ok(Prices {
            prompt_price: read.prompt_price.or(self.flags.prompt_price),
            output_price: read.output_price.or(self.flags.output_price),
            ..self.flags
        })
    }
}

/// Keeps `tariff` at what the `flags` ask under the `terms`, since a default follows the price of a replay. A `file` is
/// read now, and again at each SIGHUP. There is no tariff until it has once been read.
async fn keep_asking(
    flags: Prices,
    mut file: Option<PriceFile>,
    mut terms: watch::Receiver<Economics>,
    manifest: Manifest,
    tariff: watch::Sender<Asked>,
) {
    let (mut prices, mut must_read) = (file.is_none().then_some(flags), true);
    loop {
        if let Some(file) = file.as_ref().filter(|_| must_read) {
            match file
                .read()
                .with_context(|| format!("cannot read --price-file {}", file.path.display()))
            {
                Ok(read) => prices = Some(read),
                Err(error) if prices.is_some() => {
                    tracing::error!("the old prices stay: {error:#}");
                    must_read = false;
                }
                Err(error) => _ = tariff.send_replace(Some(Err(format!("{error:#}")))),
            }
        }
        if let Some(prices) = prices {
            let new = prices.tariff(*terms.borrow_and_update(), &manifest);
            let (prompt, output) = (new.prompt_token, new.output_token);
            if file.is_some() && must_read {
                tracing::info!(%prompt, %output, "read the prices");
                tariff.send_replace(Some(Ok(new)));
            } else if *tariff.borrow() != Some(Ok(new)) {
                tracing::info!(%prompt, %output, "the default prices follow the operator's new terms");
                tariff.send_replace(Some(Ok(new)));
            }
        }
        let hangup = OptionFuture::from(file.as_mut().map(|it| it.hangups.recv()));
        must_read = tokio::select! {
            Some(Some(())) = hangup => true,
            Ok(()) = terms.changed() => false,
            else => return,
        };
    }
}

/// The tariff that the seller wants, or why it is not known. None before the first reading.
pub type Asked = Option<Result<Tariff, String>>;

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_empty_file_is_an_error_and_not_the_default_prices() {
        let flags = Prices { prompt_price: None, output_price: None, markup: 1 };
        let read = PriceFile::new("/dev/null".into(), flags).unwrap().read();
        assert!(read.is_err_and(|error| error.to_string().contains("neither prompt_price")));
    }
}
