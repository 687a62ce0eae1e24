//! Parties that join a running market by hand, as the guides have them do, and leave it again.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use rustix::process::Signal;
use serde_json::Value;
use tollgate_devnet::Ports;

use crate::local::{Local, eventually, get, signal};
use crate::obligations::{buy, seller};

fn tollgate(dir: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollgate"));
    command.args(arguments.split_whitespace()).current_dir(dir).env("TOLLGATE_DIR", ".");
    command
}

pub fn run(dir: &Path, arguments: &str) -> Result<Value, String> {
    let output = tollgate(dir, arguments).arg("--json").output().unwrap();
    serde_json::from_slice(&output.stdout).map_err(|_| String::from_utf8(output.stderr).unwrap())
}

/// A role that is set up as a service is: by a file, and by the environment.
pub struct Service {
    pub process: Child,
    pub http: String,
    log: PathBuf,
}

impl Service {
    pub fn start(dir: &Path, ports: &mut Ports, role: &str, settings: &str) -> Self {
        Self::start_with(dir, ports, role, settings, &[])
    }

    pub fn start_with(
        dir: &Path,
        ports: &mut Ports,
        role: &str,
        settings: &str,
        environment: &[(&str, &Path)],
    ) -> Self {
        let (http, log) = (ports.take().unwrap().to_string(), dir.join(format!("{role}.log")));
        let cluster = if role == "explorer" { "" } else { "cluster = 'cluster.toml'" };
        let shared = format!("{cluster}\nmodel = 'tiny'\nhttp = 'overridden'");
        fs::write(dir.join(format!("{role}.toml")), format!("{shared}\n{settings}")).unwrap();
        let mut command = tollgate(dir, &format!("{role} --config {role}.toml"));
        command.env(format!("TOLLGATE_{}_HTTP", role.to_uppercase()), &http);
        command.env("TOLLGATE_LOG_FORMAT", "json").stderr(File::create(&log).unwrap());
        command.envs(environment.iter().copied());
        Self { process: command.spawn().unwrap(), http, log }
    }

    pub fn wait_until(&mut self, readiness: &str) {
        assert!(
            Ports::is_claimed(self.http.parse().unwrap()),
            "another test may be given its port"
        );
        eventually(readiness, || {
            let ended = self.process.try_wait().unwrap();
            assert_eq!(ended, None, "{}", fs::read_to_string(&self.log).unwrap());
            get(&format!("http://{}/readyz", self.http)).filter(|it| it.1.starts_with(readiness))
        });
    }

    /// It must end well, having logged nothing but JSON. Gives the log.
    pub fn stop(mut self) -> String {
        signal(self.process.id(), Signal::TERM);
        assert!(self.process.wait().unwrap().success());
        let log = fs::read_to_string(&self.log).unwrap();
        for line in log.lines() {
            assert!(serde_json::from_str::<Value>(line).unwrap()["message"].is_string(), "{line}");
        }
        log
    }

    /// It must end badly by itself. Gives its last words.
    pub fn refusal(mut self) -> String {
        let status = eventually("it has ended", || {
            let readiness = get(&format!("http://{}/readyz", self.http));
            assert!(readiness.is_none_or(|(status, _)| status != 200), "it has started");
            self.process.try_wait().unwrap()
        });
        assert_eq!(status.code(), Some(1));
        fs::read_to_string(&self.log).unwrap().lines().last().unwrap().to_owned()
    }

    /// It must fail, though it may have been ready. Gives its last line.
    pub fn failure(mut self) -> String {
        let status = eventually("it has ended", || self.process.try_wait().unwrap());
        assert_eq!(status.code(), Some(1));
        fs::read_to_string(&self.log).unwrap().lines().last().unwrap().to_owned()
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

pub fn join(dir: &Path, file: &str) {
    let key = run(dir, &format!("key new {file}")).unwrap()["key"].as_str().unwrap().to_owned();
    assert!(run(dir, &format!("key new {file}")).unwrap_err().contains("never replaced"));
    assert!(run(dir, &format!("stake 1 --key {file}")).unwrap_err().contains("no account"));
    run(dir, &format!("operator issue {key} --total 9000000")).unwrap();
    run(dir, &format!("operator admit {key}")).unwrap();
}

#[test]
fn a_seller_takes_out_only_what_is_not_at_risk_and_retires() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (local, dir) = (Local::up(dir.path(), "--watchers 0 --challenge-window 1h"), dir.path());
    join(dir, "me.key");
    let listen = ports.take().unwrap();
    let settings =
        format!("key = 'me.key'\ndata = 'me'\nname = 'me'\nlisten = '{listen}'\nstake = 5_000_000");
    let mut server = Service::start(dir, &mut ports, "server", &settings);
    server.wait_until("ready");
    let id = eventually("the gateway has heard of it", || {
        Some(run(dir, "ask Hello --server me --max-tokens 4").ok()?["id"].as_str()?.to_owned())
    });

    assert_eq!(run(dir, "stake 1000 --key me.key").unwrap()["balance"], 3_999_000);
    assert!(run(dir, "unstake 5001000 --key me.key").unwrap_err().contains("at risk"));
    let funds = run(dir, "unstake --all --key me.key").unwrap();
    let [balance, stake, locked] =
        ["balance", "stake", "locked"].map(|it| funds[it].as_u64().unwrap());
    assert!(locked > 0);
    assert_eq!((stake + locked, balance + stake + locked), (locked.max(100_000), 9_000_000));

    server.stop();
    let mut server =
        Service::start(dir, &mut ports, "server", &format!("{settings}\nretire = true"));
    server.wait_until("ready");
    assert_eq!(run(dir, "balance --key me.key").unwrap(), funds);
    assert!(run(dir, "ask Hello --server me --max-tokens 4").is_err());
    crate::by_hand::Hand::join(&local).challenge(&id).play_out();
    assert!(run(dir, "balance --key me.key").unwrap()["balance"].as_u64() > Some(balance));
    server.stop();
}

#[test]
fn a_restarted_watcher_does_not_stake_again_what_was_taken_out_with_or_without_a_limit() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (_local, dir) = (Local::up(dir.path(), "--watchers 0"), dir.path());
    join(dir, "me.key");
    let mut stake_after_start = |limit: &str| {
        let settings = format!("key = 'me.key'\n{limit}");
        let mut watcher = Service::start(dir, &mut ports, "watcher", &settings);
        watcher.wait_until("ready");
        watcher.stop();
        run(dir, "balance --key me.key").unwrap()["stake"].clone()
    };
    assert_eq!(stake_after_start("stake = 5_000_000"), 5_000_000);
    run(dir, "unstake 2000000 --key me.key").unwrap();
    assert_eq!(stake_after_start("stake = 5_000_000"), 3_000_000);
    assert_eq!(stake_after_start("stake = 6_000_000"), 4_000_000);
    assert_eq!(stake_after_start(""), 6_100_000, "a tenth is kept for refunds as well");
}

#[test]
fn a_restarted_watcher_leaves_out_what_was_taken_out_though_its_limit_is_not_reached() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (_local, dir) = (Local::up(dir.path(), "--watchers 0"), dir.path());
    join(dir, "me.key");
    let mut stake_after_start = || {
        let settings = "key = 'me.key'\nstake = 100_000_000";
        let mut watcher = Service::start(dir, &mut ports, "watcher", settings);
        watcher.wait_until("ready");
        watcher.stop();
        run(dir, "balance --key me.key").unwrap()["stake"].clone()
    };
    assert_eq!(stake_after_start(), 9_000_000);
    run(dir, "unstake 2000000 --key me.key").unwrap();
    assert_eq!(stake_after_start(), 7_000_000);
    let key = tollgate_wire::read_key(&dir.join("me.key")).unwrap().key();
    run(dir, &format!("operator issue {key} --add 500000")).unwrap();
    assert_eq!(stake_after_start(), 7_500_000, "new credits are still staked");
}

#[test]
fn a_mistyped_key_is_granted_nothing_and_a_report_names_the_whole_key() {
    let dir = tempfile::tempdir().unwrap();
    let (_local, dir) = (Local::up(dir.path(), "--watchers 0"), dir.path());
    let key = tollgate_protocol::Identity::from_secret([1; 32]).key().to_string();
    let typo = |at: usize| format!("{}0{}", &key[..at], &key[at + 1..]);
    let typos = (0..64).map(typo).filter(|it| *it != key);
    let (passed, caught): (Vec<_>, Vec<_>) =
        typos.partition(|it| it.parse::<tollgate_protocol::PartyKey>().unwrap().has_a_secret());
    assert!(passed.len() <= 8, "about one typing error in 16 is a key too: {passed:?}");
    for wrong in [&caught[0], &"0".repeat(64)] {
        for command in ["issue --total 5", "admit", "admit --remove", "permit", "permit --deny"] {
            let refusal = run(dir, &format!("operator {command} {wrong}")).unwrap_err();
            assert!(refusal.contains("nobody's public key"), "{refusal}");
        }
    }
    let said = tollgate(dir, &format!("operator issue {key} --total 5")).output().unwrap().stdout;
    assert!(String::from_utf8(said).unwrap().contains(&key));
}

#[test]
fn a_value_of_the_wrong_type_in_the_cluster_file_is_named_by_its_line() {
    let dir = tempfile::tempdir().unwrap();
    drop(Local::up(dir.path(), "--watchers 0"));
    let file = tollgate_wire::Founding::cluster_path(dir.path());
    let text = std::fs::read_to_string(&file).unwrap();
    let (number, line) = (1..).zip(text.lines()).find(|it| it.1.starts_with("arity =")).unwrap();
    std::fs::write(&file, text.replace(line, "arity = '16'")).unwrap();
    let refusal = run(dir.path(), "balance").unwrap_err();
    assert!(refusal.contains(&format!("line {number}: invalid type")), "{refusal}");
    assert!(!refusal.contains("no cluster here"), "{refusal}");
}

#[cfg(target_os = "linux")]
#[test]
fn an_issue_whose_report_cannot_be_written_says_that_it_has_issued() {
    let dir = tempfile::tempdir().unwrap();
    let (_local, dir) = (Local::up(dir.path(), "--watchers 0"), dir.path());
    let key = tollgate_wire::new_identity().key();
    let full = File::options().write(true).open("/dev/full").unwrap();
    let output = tollgate(dir, &format!("operator issue {key} --add 1000")).stdout(full).output();
    let said = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(said.contains("the credits have been issued"), "{said}");
}

#[test]
fn a_role_is_ready_only_while_it_can_work_and_stops_cleanly_at_any_point() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (local, dir) = (Local::up(dir.path(), "--watchers 0"), dir.path());
    join(dir, "me.key");
    let api = format!("listen = '{}'\napi-keys = 'api-keys.json'", ports.take().unwrap());
    let roles = [("watcher", "key = 'me.key'\nno-seat = true"), ("gateway", &api)];
    let mut services = roles.map(|(role, more)| Service::start(dir, &mut ports, role, more));
    services.iter_mut().for_each(|service| service.wait_until("ready"));
    assert_eq!(run(dir, "unstake --all --key me.key").unwrap()["balance"], 9_000_000);
    services[0].wait_until("too little stake");

    // One with a seat tries to leave it when it stops, and cannot without a judge.
    let home = &dir.join("seated");
    fs::create_dir(home).unwrap();
    fs::copy(dir.join("cluster.toml"), home.join("cluster.toml")).unwrap();
    join(dir, "seated/me.key");
    run(dir, "operator audits --ration 1").unwrap();
    let mut seated = Service::start(home, &mut ports, "watcher", "key = 'me.key'");
    let seats = || run(dir, "operator audits").unwrap()["models"][0]["seats"].clone();
    eventually("it has a seat", || (seats() == 1).then_some(()));
    seated.wait_until("ready");

    drop(local);
    seated.wait_until("no judge");
    assert!(seated.stop().contains("could not leave its seat"));
    for mut service in services {
        service.wait_until("no judge");
        service.stop();
    }
    let mut gateway = Service::start(dir, &mut ports, "gateway", &api);
    gateway.wait_until("starting");
    gateway.stop();

    fs::set_permissions(dir.join("api-keys.json"), fs::Permissions::from_mode(0o644)).unwrap();
    let refusal = run(dir, "gateway --config gateway.toml --http 127.0.0.1:0").unwrap_err();
    assert!(refusal.contains("chmod 600"), "{refusal}");
}

#[test]
fn a_server_that_no_gateway_could_reach_is_refused_by_name_and_lists_no_offer() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (local, dir) = (Local::up(dir.path(), "--watchers 0"), dir.path());
    join(dir, "me.key");
    let [listen, nobody] = [(); 2].map(|()| ports.take().unwrap());
    let argv = &local.node("server-0").argv;
    let rival = argv.iter().skip_while(|it| *it != "--listen").nth(1).unwrap();
    let settings = |endpoint: &str| format!("{}\nendpoint = '{endpoint}'", seller(listen));

    let flags = format!(
        "--cluster cluster.toml --key me.key --data me --model tiny --name me --stake 1 \
        --listen {listen} --http 127.0.0.1:0 --endpoint grpc://{listen}"
    );
    let refusal = run(dir, &format!("server {flags}")).unwrap_err();
    assert!(refusal.contains("--endpoint") && refusal.contains("http://HOST:PORT"), "{refusal}");
    for (address, cause) in [(&nobody.to_string(), "nothing answers"), (rival, "another server")] {
        let settings = settings(&format!("http://{address}"));
        let refusal = Service::start(dir, &mut ports, "server", &settings).refusal();
        assert!(refusal.contains("--endpoint") && refusal.contains(cause), "{refusal}");
    }
    assert_eq!(run(dir, "balance --key me.key").unwrap()["stake"], 0);

    let unchecked = settings(&format!("http://{nobody}")) + "\nskip-endpoint-check = true";
    Service::start(dir, &mut ports, "server", &unchecked).wait_until("ready");
    let mut server =
        Service::start(dir, &mut ports, "server", &settings(&format!("https://{listen}")));
    server.wait_until("ready");
    buy(dir);
}

/// A restore leaves a server that joined after the backup in this position.
#[test]
fn a_server_with_a_standby_waits_for_its_account_and_its_credits() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (_local, dir) = (Local::up(dir.path(), "--watchers 0"), dir.path());
    let new =
        |file| run(dir, &format!("key new {file}")).unwrap()["key"].as_str().map(String::from);
    let [key, standby] = ["me.key", "standby.key"].map(|file| new(file).unwrap());
    let settings = format!("{}\nstandby = '{standby}'", seller(ports.take().unwrap()));
    let mut server = Service::start(dir, &mut ports, "server", &settings);
    server.wait_until(&format!("{key} has no account"));
    run(dir, &format!("operator issue {key} --total 1")).unwrap();
    server.wait_until(&format!("defending, but not selling: {key} cannot stake"));
    run(dir, &format!("operator issue {key} --total 9000000")).unwrap();
    server.wait_until("ready");
    buy(dir);
    let cluster =
        tollgate_wire::Cluster::read(&tollgate_wire::Founding::cluster_path(dir)).unwrap();
    let account = tokio::runtime::Runtime::new().unwrap().block_on(async {
        tollgate_client::Client::connect(&cluster).account(key.parse().unwrap()).await.unwrap()
    });
    assert_eq!(account.standby, standby.parse().ok());
}

#[test]
fn a_server_that_may_not_stake_enough_does_not_wait_for_credits() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (_local, dir) = (Local::up(dir.path(), "--watchers 0"), dir.path());
    join(dir, "me.key");
    let settings = seller(ports.take().unwrap()).replace("5_000_000", "1000");
    let refusal = Service::start(dir, &mut ports, "server", &settings).refusal();
    assert!(refusal.contains("stake at least"), "{refusal}");
}
