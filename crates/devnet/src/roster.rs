//! `cluster.json`: how people and scripts find the parts of a running local cluster.

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tollgate_durable::Readers;

/// All that `tollgate up` has started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Roster {
    /// The base URL for OpenAI clients.
    pub gateway: String,
    /// Spends the local user's credits.
    pub api_key: String,
    /// The model's name in requests.
    pub model: String,
    /// The explorer's URL.
    pub explorer: String,
    /// Every process but the explorer's.
    pub nodes: Vec<Node>,
}

/// One process of a local cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    /// Unique in the cluster, such as `judge-0`.
    pub name: String,
    /// What it does.
    pub role: Role,
    /// Its process, when it was last started.
    pub pid: u32,
    /// The command that starts it, from any directory.
    pub argv: Vec<String>,
    /// Its state and nothing else, so this can be emptied or swapped for an old copy.
    pub data: PathBuf,
    /// The URL under which it serves `/livez`, `/readyz` and `/metrics`.
    pub http: String,
}

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// One replica of the judge.
    Judge,
    /// Checks the judge, and keeps its history.
    Mirror,
    /// Sells right answers.
    Server,
    /// Sells wrong ones.
    Cheater,
    /// Checks answers and challenges the wrong ones.
    Watcher,
    /// Speaks the OpenAI API for users.
    Gateway,
    /// Serves web pages. It plays no part in the market, so a roster leaves it out of its nodes.
    Explorer,
}

impl Node {
    /// A node that has not been started, and whose `http` is not known.
    pub fn new(
        name: &str,
        role: Role,
        argv: impl IntoIterator<Item = impl Into<String>>,
        data: PathBuf,
    ) -> Self {
        let argv = argv.into_iter().map(Into::into).collect();
        Self { name: name.to_owned(), role, pid: 0, argv, data, http: String::new() }
    }

    /// The same as [`flag`](Self::flag), if there is a value.
    pub fn optional_flag(self, name: &str, value: Option<impl fmt::Display>) -> Self {
        value.into_iter().fold(self, |node, value| node.flag(name, value))
    }

    /// This node, with `--name value` added to its command.
    pub fn flag(mut self, name: &str, value: impl fmt::Display) -> Self {
        self.argv.extend([format!("--{name}"), value.to_string()]);
        self
    }

    /// Adds a flag that takes no value, if it `is_on`.
    pub fn switch(mut self, name: &str, is_on: bool) -> Self {
        self.argv.extend(is_on.then(|| format!("--{name}")));
        self
    }

    /// Gives another value to a flag that its command has.
    pub fn change_flag(&mut self, name: &str, value: impl fmt::Display) {
        let flag = format!("--{name}");
        let old = self.argv.iter_mut().skip_while(|word| **word != flag).nth(1);
        *old.expect("the command has this flag") = value.to_string();
    }
}

impl Role {
    /// The name of this role's node number `index`.
    pub fn name(self, index: usize) -> String {
        format!("{self}-{index}")
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Judge => "judge",
            Self::Mirror => "mirror",
            Self::Server => "server",
            Self::Cheater => "cheater",
            Self::Watcher => "watcher",
            Self::Gateway => "gateway",
            Self::Explorer => "explorer",
        })
    }
}

impl Roster {
    /// Reads the roster at `path`.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read(path).with_context(|| {
            format!("cannot read {}; start a cluster there with `tollgate up`", path.display())
        })?;
        serde_json::from_slice(&text).with_context(|| format!("{} is damaged", path.display()))
    }

    /// Writes it for its owner's eyes only, and all at once: scripts take its appearance to mean
    /// that the cluster is ready.
    pub fn write(&self, path: &Path) -> anyhow::Result<()> {
        tollgate_durable::replace(path, Readers::Owner, &serde_json::to_vec_pretty(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
