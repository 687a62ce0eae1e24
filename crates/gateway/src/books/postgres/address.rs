//! The URL of a database, and the TLS that it asks for.

use std::fmt;
use std::net::IpAddr;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use percent_encoding::percent_decode_str;
use tokio::time::timeout;
use tokio_postgres::config::{Host, SslMode, TargetSessionAttrs};
use tokio_postgres::{Client, Config, NoTls};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::books::failure::TimedOut;
use crate::books::trust;

/// A link that has been silent for so long is probed, and one that leaves that or any data unanswered for so long is cut.
const LINK_TIMEOUT: Duration = Duration::from_secs(3);
/// How long each host has to let a client in.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a host is tried alone, before the next is tried as well.
const HEAD_START: Duration = Duration::from_secs(1);

/// Where a PostgreSQL database is, as `postgresql://USER:PASSWORD@HOST:PORT/NAME?OPTIONS`. It never shows the password.
#[derive(Clone)]
pub struct DatabaseUrl {
    config: Box<Config>,
    /// None for the system's authorities.
    authorities: Option<PathBuf>,
}

impl DatabaseUrl {
    /// Whether `text` is meant as one.
    pub fn is_one(text: &str) -> bool {
        text.starts_with("postgres://") || text.starts_with("postgresql://")
    }

    /// Connects to the first host that takes writes, and has the current runtime run the connection.
    pub(super) async fn connect(&self, application_name: &str) -> Result<Client> {
        let mut hosts = (0..self.config.get_hosts().len()).map(|place| {
            let connecting = self.connect_to(self.of_host(place, application_name));
            timeout(CONNECT_TIMEOUT, connecting).map(|it| it.unwrap_or(Err(TimedOut.into())))
        });
        let mut tries = FuturesUnordered::new();
        let mut errors = Vec::new();
        loop {
            tries.extend(hosts.next());
            match timeout(HEAD_START, tries.next()).await {
                Ok(Some(Ok(client))) => return Ok(client),
                Ok(Some(Err(error))) => errors.push(error),
                Ok(None) => break,
                Err(_) => {}
            }
        }
        // A server's own refusal says more than a standby or a silent host does.
        let is_refusal = |error: &anyhow::Error| super::state(error).is_some();
        Err(errors.into_iter().max_by_key(is_refusal).expect("the URL names a host"))
    }

    /// The settings for one host. The driver would give all of them one timeout, which the first can use up.
    fn of_host(&self, place: usize, application_name: &str) -> Config {
        let all = &self.config;
        let mut one = Config::new();
        match &all.get_hosts()[place] {
            Host::Tcp(name) => one.host(name),
            Host::Unix(folder) => one.host_path(folder),
        };
        all.get_hostaddrs().get(place).map(|&it| one.hostaddr(it));
        all.get_ports().get(place).or(all.get_ports().first()).map(|&it| one.port(it));
        all.get_user().map(|it| one.user(it));
        all.get_password().map(|it| one.password(it));
        all.get_dbname().map(|it| one.dbname(it));
        all.get_options().map(|it| one.options(it));
        all.get_keepalives_retries().map(|it| one.keepalives_retries(it));
        one.application_name(application_name)
            .ssl_mode(all.get_ssl_mode())
            .ssl_negotiation(all.get_ssl_negotiation())
            .channel_binding(all.get_channel_binding())
            .target_session_attrs(TargetSessionAttrs::ReadWrite)
            .connect_timeout(all.get_connect_timeout().copied().unwrap_or(LINK_TIMEOUT))
            .tcp_user_timeout(all.get_tcp_user_timeout().copied().unwrap_or(2 * LINK_TIMEOUT))
            .keepalives(all.get_keepalives())
            .keepalives_idle(LINK_TIMEOUT)
            .keepalives_interval(LINK_TIMEOUT / 3);
        one
    }

    async fn connect_to(&self, config: Config) -> Result<Client> {
        if config.get_ssl_mode() == SslMode::Disable {
            let (client, connection) = config.connect(NoTls).await?;
            tokio::spawn(connection);
            return Ok(client);
        }
        let tls = MakeRustlsConnect::new(trust::client(self.authorities.as_deref())?);
        let (client, connection) = config.connect(tls).await.context(
            "the connection needs TLS, with a certificate for the host's name from this system's authorities or \
             those in sslrootcert=FILE, unless the URL has sslmode=disable",
        )?;
        tokio::spawn(connection);
        Ok(client)
    }
}

/// TLS always checks the certificate and the host's name. It is used unless it is disabled, or by default on this host.
impl FromStr for DatabaseUrl {
    type Err = anyhow::Error;

    fn from_str(url: &str) -> Result<Self> {
        ensure!(Self::is_one(url), "it must be postgresql://USER@HOST/NAME");
        let (base, query) = url.split_once('?').unwrap_or((url, ""));
        let mut needs_tls = None;
        let mut authorities = None;
        let mut others = Vec::new();
        for option in query.split('&').filter(|it| !it.is_empty()) {
            match option.split_once('=').unwrap_or((option, "")) {
                ("sslmode", "disable") => needs_tls = Some(false),
                ("sslmode", "allow" | "prefer") => {}
                ("sslmode", "require" | "verify-ca" | "verify-full") => needs_tls = Some(true),
                ("sslmode", _) => bail!("its sslmode must be verify-full or disable"),
                ("sslrootcert", path) => {
                    needs_tls.get_or_insert(true);
                    let path = percent_decode_str(path).decode_utf8()?;
                    authorities = (path != "system").then(|| PathBuf::from(&*path));
                }
                _ => others.push(option),
            }
        }
        let mut config: Config = format!("{base}?{}", others.join("&")).parse()?;
        ensure!(
            !config.get_hosts().is_empty(),
            "it must name a host, or a socket's directory as ?host=DIR"
        );
        let is_here = |host: &Host| match host {
            Host::Tcp(name) => {
                name == "localhost" || name.parse::<IpAddr>().is_ok_and(|it| it.is_loopback())
            }
            Host::Unix(_) => true,
        };
        let is_here = config.get_hosts().iter().all(is_here)
            && config.get_hostaddrs().iter().all(IpAddr::is_loopback);
        config.ssl_mode(if needs_tls.unwrap_or(!is_here) {
            SslMode::Require
        } else {
            SslMode::Disable
        });
        if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
            config.password(password);
        }
        Ok(Self { config: config.into(), authorities })
    }
}

impl fmt::Display for DatabaseUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hosts = self.config.get_hosts().iter().map(|host| match host {
            Host::Tcp(name) => name.clone(),
            Host::Unix(folder) => folder.display().to_string(),
        });
        let name = self.config.get_dbname().or(self.config.get_user()).unwrap_or_default();
        write!(f, "the database {name} at {}", Vec::from_iter(hosts).join(", "))
    }
}

#[test]
fn another_host_is_reached_by_tls_unless_that_is_disabled_and_no_message_has_the_password() {
    for (rest, has_tls) in [
        ("db.example/books", true),
        ("db.example/books?sslmode=prefer", true),
        ("localhost,db.example/books", true),
        ("db.example/books?sslmode=disable", false),
        ("127.0.0.1:5433/books", false),
        ("localhost/books?sslrootcert=%2Fca.pem&connect_timeout=9", true),
    ] {
        let url: DatabaseUrl = format!("postgresql://ann:secret@{rest}").parse().unwrap();
        assert_eq!(url.config.get_ssl_mode() == SslMode::Require, has_tls, "{rest}");
        assert!(!url.to_string().contains("secret"));
    }
    for wrong in [
        "mysql://ann:secret@db/",
        "postgres://ann:secret@db/?sslmode=on",
        "postgres://ann:secret@db/?a=b",
    ] {
        assert!(!format!("{:#}", wrong.parse::<DatabaseUrl>().err().unwrap()).contains("secret"));
    }
}
