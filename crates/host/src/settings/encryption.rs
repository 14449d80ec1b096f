//! The settings of encryption, and the loading of the master keys.

use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use clap::builder::BoolishValueParser;
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use wakedisk_api::trim_setting;
use wakedisk_engine::{KEY_SIZE, KeyBytes, KeyStoreAccess, SecretKey, StoreAddresses};
use wakedisk_store::{S3Backend, S3Options};
use zeroize::Zeroizing;

use super::parsers::parse_retention;

const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
/// While guests wait, the host starts after this long, and loads the master keys in the background.
const RESTART_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "Encryption")]
pub struct EncryptionSettings {
    // Off, because it needs a second bucket and a master key. Set it on every host. See journal/encryption.md.
    /// Unversioned bucket of the tenants' keys, other than that of --store
    #[arg(long, env = "WAKEDISK_KEY_STORE", value_name = "s3://BUCKET/PREFIX")]
    key_store: Option<String>,
    /// Endpoint of --key-store [default: that of --store]
    #[arg(long, env = "WAKEDISK_KEY_STORE_ENDPOINT", value_name = "URL")]
    key_store_endpoint: Option<String>,
    /// File with the master key, 32 bytes in hex. During a rewrap, the previous one follows on a second line
    #[arg(long, env = "WAKEDISK_MASTER_KEY_FILE", value_name = "FILE", hide_env_values = true)]
    master_key_file: Option<PathBuf>,
    /// Shell command that prints the same, such as a KMS decryption. It runs at start and on SIGHUP
    #[arg(long, env = "WAKEDISK_MASTER_KEY_COMMAND", value_name = "COMMAND", hide_env_values = true)]
    master_key_command: Option<String>,
    // Off, because plaintext disks need no key store. Turn it on once every client names a tenant.
    /// Refuse to create, import or fork a disk without a tenant
    #[arg(long, env = "WAKEDISK_REQUIRE_ENCRYPTION", value_parser = BoolishValueParser::new())]
    pub require_encryption: bool,
    /// Time for which a tenant must have been disabled before it can be destroyed
    #[arg(long, env = "WAKEDISK_TENANT_DESTROY_DELAY", value_name = "DURATION", value_parser = parse_retention)]
    #[arg(default_value = "7d")]
    pub tenant_destroy_delay: Duration,
}

fn get_bucket_name(url: &str) -> Option<&str> {
    trim_setting(url).split('/').nth(2)
}

fn parse_key(digits: &[u8]) -> Option<Arc<SecretKey>> {
    let mut key = KeyBytes::new([0; KEY_SIZE]);
    for (byte, pair) in key.iter_mut().zip(digits.chunks_exact(2)) {
        *byte = u8::try_from(char::from(pair[0]).to_digit(16)? << 4 | char::from(pair[1]).to_digit(16)?).ok()?;
    }
    (digits.len() == 2 * KEY_SIZE).then(|| SecretKey::new(&key))
}

/// Parses one key on each line that is not blank. No error quotes `text`.
pub fn parse_master_keys(text: &[u8]) -> anyhow::Result<Vec<Arc<SecretKey>>> {
    let lines =
        text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text).split(|byte| *byte == b'\n').map(<[u8]>::trim_ascii);
    let parse_line = |(line, number): (&[u8], usize)| {
        parse_key(line).with_context(|| {
            format!(
                "line {number} is not {} hexadecimal digits; `openssl rand -hex {KEY_SIZE}` prints a key",
                2 * KEY_SIZE
            )
        })
    };
    let keys =
        lines.zip(1..).filter(|(line, _)| !line.is_empty()).map(parse_line).collect::<anyhow::Result<Vec<_>>>()?;
    ensure!(!keys.is_empty(), "it has no key");
    Ok(keys)
}

/// The command's standard error goes to the host's. No error quotes `command`, which may contain a secret.
async fn run_command(command: &str) -> anyhow::Result<Vec<u8>> {
    let mut shell = tokio::process::Command::new("/bin/sh");
    shell.args(["-c", command]).stdin(Stdio::null()).stdout(Stdio::piped()).kill_on_drop(true);
    let output = tokio::time::timeout(COMMAND_TIMEOUT, shell.spawn()?.wait_with_output()).await;
    let output = output.map_err(|_| anyhow!("it has not finished within {COMMAND_TIMEOUT:?}"))??;
    ensure!(output.status.success(), "it has failed with {}", output.status);
    Ok(output.stdout)
}

impl EncryptionSettings {
    pub fn has_key_store(&self) -> bool {
        self.key_store.is_some()
    }

    pub fn has_master_key_file(&self) -> bool {
        self.master_key_file.is_some()
    }

    /// First makes this process write no core dump, and hides its memory from other unprivileged processes.
    pub async fn load_master_keys(&self) -> anyhow::Result<Vec<Arc<SecretKey>>> {
        set_dumpable_behavior(DumpableBehavior::NotDumpable).context("cannot disable core dumps")?;
        let (source, text) = match (&self.master_key_file, &self.master_key_command) {
            (Some(path), None) if parse_master_keys(path.as_os_str().as_encoded_bytes()).is_ok() => {
                bail!("--master-key-file takes the path of a file, not the key itself")
            }
            (Some(path), None) => {
                (format!("--master-key-file {}", path.display()), tokio::fs::read(path).await.map_err(Into::into))
            }
            (None, Some(command)) => ("--master-key-command".to_owned(), run_command(command).await),
            _ => bail!("--key-store needs either --master-key-file or --master-key-command"),
        };
        text.and_then(|text| parse_master_keys(&Zeroizing::new(text))).with_context(|| format!("cannot use {source}"))
    }

    /// Returns `None` for a host without a key store. `main_backend` is that of `store_url`, and supplies the credentials.
    /// Sends no request. With `has_waiting_guests`, a slow or failing source of the master keys yields none.
    pub async fn load_key_store(
        &self,
        main_backend: &S3Backend,
        store_url: &str,
        mut options: S3Options,
        has_waiting_guests: bool,
    ) -> anyhow::Result<Option<KeyStoreAccess>> {
        let Some(url) = &self.key_store else {
            ensure!(
                self.master_key_file.is_none()
                    && self.master_key_command.is_none()
                    && self.key_store_endpoint.is_none()
                    && !self.require_encryption,
                "a master key, --key-store-endpoint and --require-encryption need --key-store"
            );
            return Ok(None);
        };
        let normalize = |endpoint: &str| trim_setting(endpoint).trim_end_matches('/').to_owned();
        let endpoint = self.key_store_endpoint.as_deref().map(normalize);
        let store_endpoint = options.get_endpoint().map(normalize).unwrap_or_default();
        let addresses = StoreAddresses {
            store_url: normalize(store_url),
            key_store_url: normalize(url),
            key_store_endpoint: endpoint.clone().unwrap_or_else(|| store_endpoint.clone()),
            store_endpoint,
        };
        let is_same_endpoint = addresses.key_store_endpoint == addresses.store_endpoint;
        options.variables.extend(endpoint.map(|endpoint| ("AWS_ENDPOINT_URL_S3".to_owned(), endpoint)));
        let backend =
            Arc::new(main_backend.create_sibling(trim_setting(url), &options).context("cannot use --key-store")?);
        ensure!(
            !is_same_endpoint || get_bucket_name(url) != get_bucket_name(store_url),
            "--key-store needs a bucket of its own: a copy or an old version of that of --store would undo `tenant destroy`"
        );
        let master_keys = match has_waiting_guests {
            false => self.load_master_keys().await?,
            true => {
                let result = tokio::time::timeout(RESTART_TIMEOUT, self.load_master_keys()).await;
                result.map_err(Into::into).flatten().unwrap_or_else(|error: anyhow::Error| {
                    tracing::warn!("starting without the master keys, since guests wait: {error:#}");
                    Vec::new()
                })
            }
        };
        Ok(Some(KeyStoreAccess { backend, addresses, master_keys }))
    }
}

#[test]
fn parses_one_key_on_each_line_and_quotes_none() {
    let (first, second) = ("a1".repeat(KEY_SIZE), "B2".repeat(KEY_SIZE));
    let keys = parse_master_keys(format!("\u{feff}{first} \r\n\r\n{second}").as_bytes()).unwrap();
    assert_eq!(
        Vec::from_iter(keys.iter().map(|key| key.id())),
        [0xa1, 0xb2].map(|byte| SecretKey::new(&[byte; KEY_SIZE]).id())
    );
    for (text, expected) in [
        ("\n".to_owned(), "no key"),
        (first[1..].to_owned(), "line 1"),
        (format!("{first}a1"), "line 1"),
        (format!("+{}", &first[1..]), "line 1"),
        (format!("{first}\n{}g", &first[1..]), "line 2"),
    ] {
        let error = format!("{:#}", parse_master_keys(text.as_bytes()).unwrap_err());
        assert!(error.contains(expected) && !error.contains("a1a1"), "error={error}");
    }
}
