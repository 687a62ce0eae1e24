//! What a local cluster consists of. It is kept in the cluster's directory, so that resuming needs
//! no flags.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tollgate_model_import::{Catalog, ModelName};
use tollgate_protocol::{GameParams, Lengths, Manifest, Side};

use crate::cheater::CheaterPlay;

/// What was asked for. Whatever is left out stays as it was, or is the default for a new cluster.
#[derive(Default, clap::Args)]
pub struct Wishes {
    /// tiny, micro, smollm2, gemma3, 7b-shape, hf:ORG/NAME, a folder of safetensors, or a GGUF file [default: tiny]
    #[arg(long)]
    pub model: Option<ModelName>,
    /// Honest servers [default: 1]
    #[arg(long, value_name = "N")]
    pub servers: Option<u8>,
    // Cheaters give the watchers lies to overturn; there is no gain to measure. They are off by
    // default, since they sell wrong answers. Add some to watch games. No journal entry covers this
    // flag; see docs/reference/protocol.md.
    /// Further servers, which lie in every answer [default: 0]
    #[arg(long, value_name = "N")]
    pub cheaters: Option<u8>,
    /// What is wrong with their answers. With input they answer another prompt, which shows. With weights, first, last
    /// or anywhere the words are often right. Also output and stop [default: input]
    #[arg(long, value_name = "LIE", value_parser = |name: &str| crate::cheater::lie(name).map(|_| name.to_owned()))]
    pub cheater_lie: Option<String>,
    /// How the cheaters defend their lies: prompt, last_moment, silent, garbage or scatter; or with an
    /// accomplice, as `tollgate cheater --help` lists [default: prompt]
    #[arg(long, value_name = "PLAY", value_parser = crate::cheater::play)]
    pub cheater_play: Option<CheaterPlay>,
    /// Watchers, each of which checks every answer and has a seat for audits [default: 1]
    #[arg(long, value_name = "N")]
    pub watchers: Option<u8>,
    /// How long an answer can be challenged [default: 60s]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub challenge_window: Option<Duration>,
    /// The least time given for a move [default: 10s]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub response_window: Option<Duration>,
    /// The longest cut-off that a party survives [default: 30s]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub allowance: Option<Duration>,
    /// The most that a server's pending answers may take to replay at its declared speed
    /// [default: twice the challenge window, or what four answers of the whole context need]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub horizon: Option<Duration>,
    // A flood cannot bury a lie that is drawn for an audit: at a share of 5%, all 28 drawn lies of
    // 600 fell in a flood of 32 times a watcher's pace. They are off here, unlike in
    // `operator init`, and no reason is recorded. Turn them on to try audits, or if the watchers
    // cannot check every answer. See journal/decisions/auditors.md.
    /// The share of answers that the judge draws for an audit, from 0 to 1 [default: 0]
    #[arg(long, value_name = "X", value_parser = crate::watcher::share)]
    pub audit_share: Option<f64>,
    // The explorer then shows every text, with no signing in. It is off by default, as in `operator init`.
    // Turn it on for a showcase. See journal/decisions/private-prompts.md.
    /// Let anyone read every prompt and answer. Only a market that has sold nothing can be made public
    #[arg(long)]
    pub public: bool,
}

/// How many chats with no length limit the slowest server can run at once.
const CHATS_AT_ONCE: u64 = 4;

#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    #[serde(default)]
    format: Format,
    pub model: ModelName,
    /// What that name meant when the cluster was founded. Releases that fetched no model from the hub
    /// wrote none, and those with no inputs of 8 bits left out its precision.
    #[serde(default)]
    founded_on: Option<ModelName>,
    pub servers: u8,
    pub cheaters: u8,
    /// Earlier releases wrote none, and their cheaters go on with the lies that they must defend.
    pub cheater_lie: Option<String>,
    pub cheater_play: Option<CheaterPlay>,
    pub watchers: u8,
}

/// The file's version. Releases before it had one wrote the first.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
enum Format {
    #[default]
    #[serde(rename = "tollgate plan 1")]
    First,
}

impl Wishes {
    /// The settings for a new cluster. The defaults are short enough to sit and watch.
    pub fn settings(&self, manifest: &Manifest) -> GameParams {
        let (challenge_window_ms, response_window_ms, allowance_ms) = (60_000, 10_000, 30_000);
        let settings = self.applied_to(GameParams {
            challenge_window_ms,
            response_window_ms,
            allowance_ms,
            ..GameParams::default()
        });
        // A chat with no length limit is ordered for the whole context, and its server must have room for that.
        let longest = manifest.worst_move(Side::Server, Lengths::plain(1, manifest.context - 1));
        let usual_ms = GameParams::usual_horizon_ms(settings.challenge_window_ms);
        let horizon_ms = usual_ms.max(CHATS_AT_ONCE * longest.ms());
        self.applied_to(GameParams { horizon_ms, ..settings })
    }

    fn applied_to(&self, old: GameParams) -> GameParams {
        let ms = |wish: Option<Duration>, old| {
            wish.map_or(old, |wish| wish.as_millis().try_into().unwrap_or(u64::MAX))
        };
        GameParams {
            challenge_window_ms: ms(self.challenge_window, old.challenge_window_ms),
            response_window_ms: ms(self.response_window, old.response_window_ms),
            allowance_ms: ms(self.allowance, old.allowance_ms),
            horizon_ms: ms(self.horizon, old.horizon_ms),
            ..old
        }
    }

    /// Fails if they differ from the `settings` that the cluster in `dir` has.
    pub fn check_settings(&self, dir: &Path, settings: GameParams) -> anyhow::Result<()> {
        ensure!(
            self.applied_to(settings) == settings,
            "the cluster in {} has other windows, and they never change; leave them out, or use a new --dir",
            dir.display()
        );
        Ok(())
    }

    /// The plan for the cluster in `dir`.
    pub fn plan(&self, dir: &Path) -> anyhow::Result<Plan> {
        // Nodes must start from any directory.
        let model = self.model.as_ref().map(ModelName::absolute).transpose()?;
        let new = Plan {
            format: Format::First,
            model: model.clone().unwrap_or(ModelName::Tiny),
            founded_on: model
                .as_ref()
                .map(|model| Catalog::from_env().resolve(model).with_its_precision()),
            servers: 1,
            cheaters: 0,
            cheater_lie: Some("input".to_owned()),
            cheater_play: None,
            watchers: 1,
        };
        let old = Plan::read(dir)?.unwrap_or(new);
        ensure!(
            model.is_none_or(|model| model == old.model),
            "the servers in {} have answers from {} to defend; leave --model out, or use a new --dir",
            dir.display(),
            old.model
        );
        Ok(Plan {
            format: Format::First,
            servers: self.servers.unwrap_or(old.servers),
            cheaters: self.cheaters.unwrap_or(old.cheaters),
            cheater_lie: self.cheater_lie.clone().or(old.cheater_lie),
            cheater_play: self.cheater_play.or(old.cheater_play),
            watchers: self.watchers.unwrap_or(old.watchers),
            model: old.model,
            founded_on: old.founded_on,
        })
    }
}

impl Plan {
    const FILE: &str = "plan.json";

    /// The plan of the local cluster in `dir`, if there is one.
    pub fn read(dir: &Path) -> anyhow::Result<Option<Self>> {
        let path = dir.join(Self::FILE);
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        path.exists()
            .then(read)
            .transpose()
            .with_context(|| format!("cannot read {}", path.display()))
    }

    /// The model that the cluster's judge has registered, or is about to.
    pub fn registered_model(&self) -> ModelName {
        let name = self.founded_on.clone().unwrap_or_else(|| self.model.before_the_hub());
        name.before_byte_inputs()
    }

    pub fn write(&self, dir: &Path) -> anyhow::Result<()> {
        write_whole(&dir.join(Self::FILE), self)
    }
}

/// Saves JSON that only its owner can read. A kill leaves the file whole, or as it was.
pub(super) fn write_whole(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let json = serde_json::to_vec_pretty(value)?;
    Ok(tollgate_durable::replace(path, tollgate_durable::Readers::Owner, &json)?)
}

#[cfg(test)]
mod tests {
    use tollgate_model::Shape;

    use super::*;

    #[test]
    fn the_slowest_server_has_room_for_a_chat_with_no_length_limit() {
        let manifest = tollgate_player::outline(&Shape::LLAMA_2_7B, "large").unwrap();
        let chat = manifest.worst_move(Side::Server, Lengths::plain(40, manifest.context - 40));
        assert!(chat.ms() <= Wishes::default().settings(&manifest).horizon_ms);
    }
}
