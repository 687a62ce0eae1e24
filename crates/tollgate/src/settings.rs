//! Where a role's settings come from: its flags, then the environment, then a TOML file.
//!
//! There is one list of settings, the flags, and one parser. `--cache-mib` of `server` is also
//! `$TOLLGATE_SERVER_CACHE_MIB`, and `cache-mib` in the file, which is turned into more flags.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use clap::builder::BoolishValueParser;
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Command};
use toml::Value;

/// The commands that run as services.
const ROLES: [&str; 7] = ["judge", "mirror", "server", "standby", "watcher", "gateway", "explorer"];
const CONFIG: &str = "config";

/// Gives every role `--config`, and each of its flags a variable.
pub fn extend(command: Command) -> Command {
    let config = Arg::new(CONFIG).long(CONFIG).value_name("FILE");
    let config = config.value_parser(clap::value_parser!(PathBuf)).help(
        "A TOML file with a key for any other flag. Flags and the environment take precedence",
    );
    ROLES.into_iter().fold(command, |command, role| {
        let with_variable = |arg: Arg| {
            let name = variable(role, arg.get_id().as_str());
            let is_switch = matches!(arg.get_action(), ArgAction::SetTrue);
            let arg = if is_switch { arg.value_parser(BoolishValueParser::new()) } else { arg };
            // A flag may have a variable for all commands. The role's own comes first.
            let is_shared_set = arg.get_env().and_then(std::env::var_os).is_some();
            if is_shared_set && std::env::var_os(&name).is_none() { arg } else { arg.env(name) }
        };
        command.mut_subcommand(role, |role| role.arg(config.clone()).mut_args(with_variable))
    })
}

fn variable(role: &str, setting: &str) -> String {
    format!("TOLLGATE_{role}_{setting}").to_uppercase()
}

/// Exits, with usage, if the flags are wrong.
pub fn parse(mut command: Command, argv: Vec<OsString>) -> ArgMatches {
    let matches = command.try_get_matches_from_mut(argv).unwrap_or_else(|error| {
        if !error.use_stderr() || !tollgate_service::logs_json() {
            error.exit();
        }
        tollgate_service::say_error(error.to_string().trim_start_matches("error: "));
        tollgate_service::flush_stderr();
        std::process::exit(error.exit_code())
    });
    let role = matches.subcommand_name().filter(|name| ROLES.contains(name));
    if let Some(role) = role.and_then(|name| command.find_subcommand(name)) {
        name_unknown_variables(role);
    }
    matches
}

/// They are no error, since Kubernetes sets some such for a service with a name like `tollgate-server`.
fn name_unknown_variables(role: &Command) {
    let name = role.get_name();
    let is_known =
        |set: &str| role.get_arguments().any(|arg| set == variable(name, arg.get_id().as_str()));
    for (set, _) in std::env::vars_os() {
        let set = set.to_string_lossy();
        if set.starts_with(&variable(name, "")) && !is_known(&set) {
            tollgate_service::say_warning(&format!(
                "{set} is not a setting, and is ignored; see `tollgate {name} --help`"
            ));
        }
    }
}

/// `argv`, and a flag for each setting in the role's file that nothing overrides.
pub fn complete(command: &Command, mut argv: Vec<OsString>) -> anyhow::Result<Vec<OsString>> {
    // What is missing may be in the file. Any other mistake is reported by the parse that follows.
    let given = command.clone().ignore_errors(true).try_get_matches_from(&argv).unwrap_or_default();
    if let Some((name, given)) = given.subcommand().filter(|(name, _)| ROLES.contains(name))
        && let Some(path) = given.get_one::<PathBuf>(CONFIG)
        && let Some(role) = command.find_subcommand(name)
    {
        let flags = read(path, role, given);
        argv.extend(flags.with_context(|| format!("cannot use {}", path.display()))?);
    }
    Ok(argv)
}

fn read(path: &Path, role: &Command, given: &ArgMatches) -> anyhow::Result<Vec<OsString>> {
    let mut flags = vec![];
    for (key, value) in tollgate_wire::read_text(path)?.parse::<toml::Table>()? {
        let arg = role.get_arguments().find(|arg| key != CONFIG && arg.get_long() == Some(&key));
        let arg = arg.with_context(|| {
            format!("`{key}` is not a setting; see `tollgate {} --help`", role.get_name())
        })?;
        if given.value_source(arg.get_id().as_str()) <= Some(ValueSource::DefaultValue) {
            spell(arg, &key, value, &mut flags)?;
        }
    }
    Ok(flags)
}

fn spell(arg: &Arg, key: &str, value: Value, flags: &mut Vec<OsString>) -> anyhow::Result<()> {
    match value {
        Value::Array(all) => return all.into_iter().try_for_each(|it| spell(arg, key, it, flags)),
        Value::Table(_) => bail!("`{key}` must not be a table"),
        Value::Boolean(on) if !arg.get_action().takes_values() => {
            flags.extend(on.then(|| format!("--{key}").into()));
        }
        Value::String(text) => flags.push(format!("--{key}={text}").into()),
        other => flags.push(format!("--{key}={other}").into()),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(role: &str, file: &Path, flags: &[&str]) -> anyhow::Result<ArgMatches> {
        let start = ["tollgate", role, "--config", file.to_str().unwrap()];
        let argv = start.iter().chain(flags).map(OsString::from).collect();
        let command = crate::Cli::<crate::Forwarded>::with_settings();
        let matches = command.clone().try_get_matches_from(complete(&command, argv)?)?;
        Ok(matches.subcommand().unwrap().1.clone())
    }

    fn example(role: &str) -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../deploy/{role}.toml"))
    }

    #[test]
    fn the_example_of_every_role_is_complete() {
        for role in ROLES {
            parse(role, &example(role), &[]).unwrap();
        }
    }

    #[test]
    fn a_flag_overrides_the_file_and_the_file_a_default() {
        let listen = |flags| {
            let matches = parse("server", &example("server"), flags).unwrap();
            matches.get_raw("listen").unwrap().next().unwrap().to_owned()
        };
        assert_eq!([listen(&[]), listen(&["--listen", "[::]:9"])], ["0.0.0.0:8420", "[::]:9"]);
    }

    #[test]
    fn the_example_of_a_server_asks_the_default_prices() {
        let matches = parse("server", &example("server"), &[]).unwrap();
        assert!(!matches.contains_id("prompt_price") && !matches.contains_id("output_price"));
    }

    #[test]
    fn a_file_is_checked_as_strictly_as_flags_are() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let base = std::fs::read_to_string(example("server")).unwrap();
        let with = |line: &str| {
            std::fs::write(&file, format!("{base}{line}")).unwrap();
            parse("server", file.path(), &[]).map_err(|error| format!("{error:#}"))
        };
        assert!(with("retire = true").unwrap().get_flag("retire"));
        assert!(!with("retire = false").unwrap().get_flag("retire"));
        for (line, complaint) in [
            ("thread = 2", "`thread` is not a setting"),
            ("threads = 0", "invalid value '0'"),
            ("threads = [1, 2]", "multiple times"),
            ("[threads]", "not be a table"),
            ("threads", "TOML"),
        ] {
            assert!(with(line).unwrap_err().contains(complaint), "{line}");
        }
        std::fs::write(&file, b"threads = 2\n# Caf\xe9").unwrap();
        let error = parse("server", file.path(), &[]).unwrap_err();
        assert!(format!("{error:#}").contains("line 2 is in another encoding"), "{error:#}");
    }
}
