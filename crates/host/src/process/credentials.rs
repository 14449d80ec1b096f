//! The API's tokens and TLS files. A start, an upgrade and a reload use the same loaders, whose result never depends on
//! the files that were in use before. See `journal/credential-files.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use axum_server::tls_rustls::RustlsConfig;
use parking_lot::Mutex;
use rustls::{RootCertStore, ServerConfig};
use tokio::signal::unix::Signal;
use wakedisk_api::{Certificate, TOKEN_VARIABLE, read_token_variable};
use wakedisk_log_server::ServiceCredentials;
use wakedisk_log_server::client::ClientCredentials;

use crate::auth::tls::{FileContent, Tls, TlsFiles};
use crate::auth::tokens::{AcceptedTokens, Principal, TokenTable};
use crate::daemon::Daemon;
use crate::settings::ApiSettings;

const POLL_INTERVAL: Duration = Duration::from_millis(1800);
/// A changed token file is read again after this delay.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Credentials {
    pub tokens: Arc<AcceptedTokens>,
    pub tls_config: Option<RustlsConfig>,
    /// The content of `--tls-ca` at start.
    pub authorities: Option<Vec<Certificate>>,
    /// The current content of `--tls-ca`.
    roots: Arc<Mutex<Option<Arc<RootCertStore>>>>,
    allows_cleartext_tokens: bool,
    is_reload_failing: Arc<AtomicBool>,
    /// The contents that are in use.
    token_file: Option<FileContent>,
    tls_files: TlsFiles,
}

impl Credentials {
    /// Loads the credentials of a host at `api_url`, or of a log server. Also returns [`Tls::validity_error`].
    ///
    /// With `has_waiting_guests`, an invalid file yields credentials that accept nobody, until a reload replaces them.
    pub async fn load(
        settings: &ApiSettings,
        api_url: Option<&str>,
        has_waiting_guests: bool,
    ) -> anyhow::Result<(Self, Option<anyhow::Error>)> {
        let (mut token_file, mut tls_files) = (read_token_file(settings).await, TlsFiles::read(settings).await);
        let table = match load_tokens(&token_file) {
            Err(error) if has_waiting_guests && token_file.take().is_some() => {
                tracing::error!("the API accepts no token yet: {error:#}");
                TokenTable::from_host_token(format!("{:032x}", rand::random::<u128>()))?
            }
            result => result?,
        };
        let Tls { server_config, authorities, roots, validity_error } = match tls_files.load(api_url) {
            Err(error) if has_waiting_guests => {
                tracing::error!("the API accepts no connection with TLS yet: {error:#}");
                std::mem::take(&mut tls_files).create_placeholder()?
            }
            result => result?,
        };
        let tokens = AcceptedTokens::new(table);
        let tls_config = server_config.map(RustlsConfig::from_config);
        let (roots, allows_cleartext_tokens) = (Arc::new(Mutex::new(roots)), settings.allow_cleartext_tokens);
        let is_reload_failing = Arc::default();
        let credentials = Self {
            tokens,
            tls_config,
            authorities,
            roots,
            allows_cleartext_tokens,
            is_reload_failing,
            token_file,
            tls_files,
        };
        Ok((credentials, validity_error))
    }

    /// Replaces the tokens and the TLS files, each on its own, whenever they differ from those in use and are valid.
    /// `hangup` starts a check at once. A log server has no `daemon`. Never returns.
    pub async fn reload_on_change(mut self, daemon: Option<Arc<Daemon>>, settings: ApiSettings, mut hangup: Signal) {
        let (daemon, mut previous_error) = (daemon.as_deref(), None);
        loop {
            let is_requested = tokio::time::timeout(POLL_INTERVAL, hangup.recv()).await.is_ok();
            let results = [
                self.reload_tokens(daemon, &settings).await.context("keeping the previous API tokens"),
                self.reload_tls_files(daemon, &settings).await.context("keeping the previous TLS files"),
            ];
            let errors: Vec<_> =
                results.into_iter().filter_map(|result| Some(format!("{:#}", result.err()?))).collect();
            let error = (!errors.is_empty()).then(|| errors.join("; "));
            match &error {
                Some(error) => report_error(error, previous_error.as_deref(), is_requested),
                None if is_requested => tracing::info!("reloaded the API tokens and TLS files"),
                None => {}
            }
            if let Some(daemon) = daemon {
                *daemon.credential_error.lock() = error.clone();
            }
            self.is_reload_failing.store(error.is_some(), Relaxed);
            previous_error = error;
        }
    }

    async fn reload_tokens(&mut self, daemon: Option<&Daemon>, settings: &ApiSettings) -> anyhow::Result<()> {
        let token_file = read_token_file(settings).await;
        if token_file == self.token_file {
            return Ok(());
        }
        confirm_token_file(settings, &token_file).await?;
        self.tokens.replace_table(load_tokens(&token_file)?);
        if let Some(daemon) = daemon {
            daemon.peers.replace_token(self.tokens.get_host_token());
            daemon.set_quotas(self.tokens.get_table().get_quotas());
        }
        self.token_file = token_file;
        tracing::info!("reloaded the API tokens");
        Ok(())
    }

    async fn reload_tls_files(&mut self, daemon: Option<&Daemon>, settings: &ApiSettings) -> anyhow::Result<()> {
        let files = TlsFiles::read(settings).await;
        if files == self.tls_files {
            return Ok(());
        }
        let Tls { server_config, authorities, roots, validity_error } =
            files.load(daemon.map(|daemon| &*daemon.api_url))?;
        validity_error.map_or(Ok(()), Err)?;
        if let Some(daemon) = daemon {
            daemon.peers.replace_authorities(authorities);
        }
        *self.roots.lock() = roots;
        if let Some((current, config)) = self.tls_config.as_ref().zip(server_config) {
            current.reload_from_config(config);
        }
        self.tls_files = files;
        tracing::info!("reloaded the TLS files");
        Ok(())
    }
}

impl ClientCredentials for Credentials {
    fn get_token(&self) -> String {
        self.tokens.get_host_token()
    }

    fn get_authorities(&self) -> Option<Arc<RootCertStore>> {
        self.roots.lock().clone()
    }

    fn allows_cleartext_tokens(&self) -> bool {
        self.allows_cleartext_tokens
    }
}

impl ServiceCredentials for Credentials {
    fn is_host_token(&self, token: &str) -> bool {
        self.tokens.find_principal(token).is_some_and(|(_, principal)| principal == Principal::Host)
    }

    fn get_tls_config(&self) -> Option<Arc<ServerConfig>> {
        self.tls_config.as_ref().map(RustlsConfig::get_inner)
    }

    fn is_reload_failing(&self) -> bool {
        self.is_reload_failing.load(Relaxed)
    }
}

async fn read_token_file(settings: &ApiSettings) -> Option<FileContent> {
    Some(FileContent::read(settings.token_file.as_ref()?).await)
}

/// Fails unless a later read also returns `token_file`. A read during a write in place can mix two valid versions.
async fn confirm_token_file(settings: &ApiSettings, token_file: &Option<FileContent>) -> anyhow::Result<()> {
    tokio::time::sleep(CONFIRMATION_DELAY).await;
    ensure!(read_token_file(settings).await == *token_file, "--token-file has changed between two reads");
    Ok(())
}

fn load_tokens(token_file: &Option<FileContent>) -> anyhow::Result<TokenTable> {
    if let Some(file) = token_file {
        return file.parse_with("--token-file", TokenTable::parse);
    }
    let token = read_token_variable()?.with_context(|| {
        format!("no API token: set {TOKEN_VARIABLE} or pass --token-file, with the same token on every host")
    })?;
    TokenTable::from_host_token(token).context(TOKEN_VARIABLE)
}

/// Logs `error` unless it repeats `previous`. The text for an expired certificate contains the current time.
fn report_error(error: &str, previous: Option<&str>, is_requested: bool) {
    let remove_time = |text: &str| text.split("verification time").next().map(str::to_owned);
    if is_requested || previous.and_then(remove_time) != remove_time(error) {
        tracing::error!("{error}");
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn read_that_differs_from_the_next_one_is_not_confirmed() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let settings = ApiSettings {
        token_file: Some(file.path().to_owned()),
        tls_cert: None,
        tls_key: None,
        tls_ca: None,
        allow_cleartext_tokens: false,
    };
    std::fs::write(&file, "mixed").unwrap();
    let first_read = read_token_file(&settings).await;
    confirm_token_file(&settings, &first_read).await.unwrap();
    std::fs::write(&file, "final").unwrap();
    confirm_token_file(&settings, &first_read).await.unwrap_err();
}

#[cfg(test)]
#[tokio::test]
async fn missing_files_yield_credentials_only_for_waiting_guests_and_keep_tls_on() {
    let path = Some(tempfile::tempdir().unwrap().path().join("missing"));
    let [token_file, tls_cert, tls_key, tls_ca] = [(); 4].map(|()| path.clone());
    let settings = ApiSettings { token_file, tls_cert, tls_key, tls_ca, allow_cleartext_tokens: false };
    assert!(Credentials::load(&settings, None, false).await.is_err());
    let mut credentials = Credentials::load(&settings, None, true).await.unwrap().0;
    assert!(credentials.tls_config.is_some() && credentials.get_authorities().is_some_and(|roots| roots.is_empty()));
    // The reloads report the files, which are not in use.
    credentials.reload_tokens(None, &settings).await.unwrap_err();
    credentials.reload_tls_files(None, &settings).await.unwrap_err();
}
