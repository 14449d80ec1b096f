//! Merges the TOML configuration file into the command line.
//!
//! Every value becomes a flag and passes through that flag's parser, so [`Settings`] is the only definition.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail};
use clap::builder::Resettable;
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Args, Command, FromArgMatches};

use crate::settings::{Settings, TUNING_HEADING};

pub const REPLACE_FLAG: &str = "replace";
const HELP_TUNING_FLAG: &str = "help-tuning";

/// The arguments of `wakedisk host`, before the configuration file is read.
#[derive(Debug, Clone)]
pub struct HostArgs(ArgMatches);

impl Args for HostArgs {
    fn augment_args(command: Command) -> Command {
        let config = Arg::new("config")
            .long("config")
            .env("WAKEDISK_CONFIG")
            .value_name("FILE")
            .value_parser(clap::value_parser!(PathBuf))
            .help(
                "TOML file with these flags' names as keys. Flags override the environment, which overrides the file",
            );
        let help_tuning = Arg::new(HELP_TUNING_FLAG)
            .long(HELP_TUNING_FLAG)
            .action(ArgAction::SetTrue)
            .help("Print the engine's tuning options, which a host does not normally need");
        let replace = Arg::new(REPLACE_FLAG)
            .long(REPLACE_FLAG)
            .action(ArgAction::SetTrue)
            .help("If a host is running with this --socket-dir, take its guests over without disconnecting them");
        let command = command.arg(config).arg(replace).arg(help_tuning.display_order(usize::MAX));
        // The file can supply a required setting, so `load_settings` checks those.
        Settings::augment_args(command).mut_args(|arg| {
            let is_hidden = arg.is_hide_set() || is_tuning_option(&arg);
            arg.required(false).requires(Resettable::Reset).hide(is_hidden)
        })
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl FromArgMatches for HostArgs {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        Ok(Self(matches.clone()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        self.0 = matches.clone();
        Ok(())
    }
}

impl HostArgs {
    /// Returns the text to print instead of running, if `--help-tuning` was given.
    pub fn get_tuning_help(&self) -> Option<String> {
        self.0.get_flag(HELP_TUNING_FLAG).then(|| {
            let settings = Settings::augment_args(Command::new("host"));
            let options = settings.get_arguments().filter(|arg| is_tuning_option(arg));
            Command::new("host")
                .disable_help_flag(true)
                .help_template("{all-args}")
                .args(options)
                .render_help()
                .to_string()
        })
    }

    pub(crate) fn is_replacement(&self) -> bool {
        self.0.get_flag(REPLACE_FLAG)
    }

    /// Also works if another setting is invalid.
    pub(crate) fn find_socket_directory(&self) -> Option<PathBuf> {
        let read_file_value = || read_values(self.0.get_one::<PathBuf>("config")?).ok()?.remove("socket-dir");
        self.0.get_one("socket_dir").cloned().or_else(|| read_file_value().map(PathBuf::from))
    }

    /// Returns `None` if the settings are invalid, which [`crate::run`] reports.
    pub fn find_memory_limit(&self) -> Option<u64> {
        self.load_settings().ok().map(|settings| settings.engine.memory_limit)
    }

    pub(crate) fn load_settings(&self) -> anyhow::Result<Settings> {
        let Some(path) = self.0.get_one::<PathBuf>("config") else { return self.merge_values(BTreeMap::new()) };
        let settings = read_values(path).and_then(|values| self.merge_values(values));
        settings.with_context(|| format!("configuration file {}", path.display()))
    }

    /// Parses the explicit flags and variables again, with `file_values` for the other settings.
    fn merge_values(&self, mut file_values: BTreeMap<String, String>) -> anyhow::Result<Settings> {
        let command = Settings::augment_args(Command::new("host").no_binary_name(true));
        let mut flags: Vec<OsString> = Vec::new();
        for arg in command.get_arguments() {
            let (id, name) = (arg.get_id().as_str(), arg.get_long().expect("every setting is a long flag"));
            let file_value = file_values.remove(name).map(OsString::from);
            let value = match self.0.value_source(id) {
                Some(ValueSource::CommandLine) => {
                    self.0.get_raw(id).map(|values| Vec::from_iter(values).join(",".as_ref()))
                }
                Some(ValueSource::EnvVariable) => None,
                _ => file_value,
            };
            match value {
                Some(value) if arg.get_action().takes_values() => {
                    flags.push([format!("--{name}=").into(), value].into_iter().collect());
                }
                Some(value) if value == "true" => flags.push(format!("--{name}").into()),
                Some(value) if value != "false" => bail!("invalid value {value:?} for {name}: expected true or false"),
                _ => {}
            }
        }
        match file_values.keys().next().map(String::as_str) {
            Some("token") => bail!("the token is not a setting: use token-file, or set WAKEDISK_TOKEN"),
            Some(key) => bail!("unknown setting {key:?}; `wakedisk host --help` and `--help-tuning` list the settings"),
            None => {}
        }
        let matches = command.try_get_matches_from(flags).map_err(|error| {
            let text = error.to_string();
            anyhow!("{}", text.split("\n\n").next().unwrap_or_default().trim_start_matches("error: "))
        })?;
        Ok(Settings::from_arg_matches(&matches)?)
    }
}

fn is_tuning_option(arg: &Arg) -> bool {
    arg.get_help_heading() == Some(TUNING_HEADING)
}

/// Also accepts an unknown `key`, which [`HostArgs::merge_values`] reports.
fn accepts_list(key: &str) -> bool {
    let (settings, name) = (Settings::augment_args(Command::new("host")), key.replace('_', "-"));
    settings.get_arguments().all(|arg| arg.get_long() != Some(&name) || arg.get_value_delimiter().is_some())
}

/// Returns the file's values as text, by flag name.
fn read_values(path: &Path) -> anyhow::Result<BTreeMap<String, String>> {
    let file_text = std::fs::read_to_string(path)?;
    // The error's own text quotes the line, which may have a misplaced secret.
    let table: toml::Table = file_text.parse().map_err(|error: toml::de::Error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + file_text.bytes().take(offset).filter(|byte| *byte == b'\n').count();
        anyhow::anyhow!("TOML parse error at line {line_number}: {}", error.message())
    })?;
    let mut values = BTreeMap::new();
    for (key, value) in table {
        let text = match value {
            toml::Value::String(text) => text,
            toml::Value::Integer(_) | toml::Value::Float(_) | toml::Value::Boolean(_) => value.to_string(),
            toml::Value::Array(items) if accepts_list(&key) && items.iter().all(toml::Value::is_str) => {
                Vec::from_iter(items.iter().filter_map(toml::Value::as_str)).join(",")
            }
            _ => bail!("{key:?} is a TOML {}: expected a string, number or boolean at the top level", value.type_str()),
        };
        if values.insert(key.replace('_', "-"), text).is_some() {
            bail!("setting {key:?} is given twice");
        }
    }
    Ok(values)
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUIRED: &str = "store = 's3://bucket'\nlisten = '127.0.0.1:0'\ncache-dir = 'cache'\nsocket_dir = 'run'\n";

    struct Cleartext;

    impl wakedisk_log_server::client::ClientCredentials for Cleartext {
        fn get_token(&self) -> String {
            String::new()
        }

        fn get_authorities(&self) -> Option<std::sync::Arc<rustls::RootCertStore>> {
            None
        }

        fn allows_cleartext_tokens(&self) -> bool {
            true
        }
    }

    fn load_settings(file_text: &str, flags: &[&str]) -> anyhow::Result<Settings> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), file_text).unwrap();
        let arguments = [&["host", "--config", file.path().to_str().unwrap()], flags].concat();
        HostArgs(HostArgs::augment_args(Command::new("host")).try_get_matches_from(arguments)?).load_settings()
    }

    #[test]
    fn flags_override_the_file_and_the_file_overrides_defaults() {
        let text = format!("{REQUIRED}cache-size = '2G'\ndisk-iops = 5_000\nname = 'file'\ntls-key = 'key.pem'");
        let settings = load_settings(&text, &["--name", "flag", "--tls-cert", "cert.pem"]).unwrap();
        assert_eq!((settings.cache_size, settings.limits.disk_iops.unwrap().get()), (2 << 30, 5000));
        assert_eq!((settings.name.unwrap().as_str(), settings.socket_dir.to_str().unwrap()), ("flag", "run"));
        assert_eq!(settings.limits.max_awake_disks, 4096);
    }

    #[test]
    fn syntax_error_names_its_line_without_quoting_it() {
        for line in ["WAKEDISK_TOKEN=s3cret", "token = s3cret", "s3cret host", r#"[{"token": "s3cret"}]"#] {
            let message = format!("{:#}", load_settings(&format!("{REQUIRED}{line}\n"), &[]).err().unwrap());
            assert!(message.contains("line 5") && !message.contains("s3cret"), "{message}");
        }
    }

    #[test]
    fn reads_a_file_with_a_byte_order_mark_and_crlf() {
        let text = format!("\u{feff}{REQUIRED}").replace('\n', "\r\n");
        assert_eq!(load_settings(&text, &[]).unwrap().store, "s3://bucket");
    }

    #[test]
    fn accepts_only_three_or_more_log_servers_without_log_stores() {
        let connector = crate::settings::log_servers::create_server_connector(Cleartext);
        let servers = "log-server = ['tcp://a:1', ' tcp://b:1/', 'tcp://c:1']";
        for (text, flags, expected) in [
            (servers, &[][..], r#"["tcp://a:1", "tcp://b:1", "tcp://c:1"]"#),
            (servers, &["--log-server=tcp://a:1", "--log-server=tcp://b:1"], "has 2 values"),
            ("", &["--log-server=tcp://a:1,tcp://b:1,tcp://a:1/"], "names tcp://a:1 twice"),
            ("", &["--log-server=tcp://a:1,b:1"], "value 2 of --log-server is invalid: expected tls://HOST:PORT"),
            (servers, &["--log-store=s3://aaa,s3://bbb,s3://ccc"], "exclude each other"),
            (servers, &["--no-lease"], "--no-lease makes"),
        ] {
            let settings = load_settings(&format!("{REQUIRED}{text}"), flags).unwrap();
            let config = settings.to_engine_config(String::new(), String::new(), &connector);
            let actual = config.map_or_else(|error| error.to_string(), |config| format!("{:?}", config.log_servers));
            assert!(actual.contains(expected), "flags={flags:?} actual={actual}");
        }
    }

    #[test]
    fn default_flags_give_the_default_engine_config() {
        let config = load_settings(REQUIRED, &[]).unwrap().engine.to_config(String::new(), String::new());
        assert_eq!(format!("{config:?}"), format!("{:?}", wakedisk_engine::EngineConfig::default()));
    }

    #[test]
    fn reads_switches() {
        let is_enabled = |line, flags| load_settings(&format!("{REQUIRED}{line}"), flags).unwrap().instance_credentials;
        assert!(!is_enabled("", &[]));
        assert!(!is_enabled("instance-credentials = false", &[]));
        assert!(is_enabled("instance-credentials = true", &[]));
        assert!(is_enabled("instance-credentials = false", &["--instance-credentials"]));
    }

    #[test]
    fn errors_name_the_setting() {
        for (line, expected) in [
            ("log-servers = ['tcp://a:1']", "unknown setting \"log-servers\""),
            ("cache-sise = '1G'", "unknown setting \"cache-sise\""),
            ("cache-size = 'large'", "--cache-size"),
            ("cache-size = 10G", "line 5"),
            ("cache_dir = 'other'", "given twice"),
            ("[host]\nname = 'a'", "top level"),
            ("instance-credentials = 'maybe'", "true or false"),
            ("tls-cert = 'cert.pem'", "--tls-key"),
            ("token = 'secret'", "token-file"),
        ] {
            let message = format!("{:#}", load_settings(&format!("{REQUIRED}{line}"), &[]).unwrap_err());
            assert!(message.contains(expected) && !message.contains("secret"), "{line}: {message}");
        }
        assert!(format!("{:#}", load_settings("", &[]).unwrap_err()).contains("--store"));
    }
}
