//! The API's tokens and TLS files, which a running host reads again when they change.

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use axum_server::tls_rustls::RustlsConfig;
use parking_lot::Mutex;
use tokio::signal::unix::Signal;
use wakedisk_api::{TOKEN_VARIABLE, read_token_variable, validate_token};

use crate::daemon::Daemon;
use crate::handover::Resources;
use crate::settings::Settings;
use crate::tls::{Problems, TlsFiles, read_text_file, refuse_new_problems};
use crate::tokens::{AcceptedTokens, Principal, TokenTable, check_reload, parse_initial_token_file};

const POLL_INTERVAL: Duration = Duration::from_millis(1800);
/// A changed token file is read again after this delay.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Credentials {
    pub tokens: Arc<AcceptedTokens>,
    pub tls_config: Option<RustlsConfig>,
    /// The contents that are in use.
    token_file: Option<Result<String, String>>,
    pub tls_files: Arc<Mutex<TlsFiles>>,
}

impl Credentials {
    pub async fn load(settings: &Settings) -> anyhow::Result<Self> {
        let (token_file, tls_files) = (read_text_file(&settings.api.token_file).await, TlsFiles::read(settings).await);
        let tokens = AcceptedTokens::from_table(load_tokens(settings, &token_file)?);
        let tls_config = tls_files.create_config(settings).await?;
        Ok(Self { tokens, tls_config, token_file, tls_files: Arc::new(tls_files.into()) })
    }

    /// Fails for files that a reload would refuse. Unlike a start, a replacement can fail without delaying a guest.
    /// This process advertises `api_url`.
    pub async fn check_replacement(&self, predecessor: &Resources, api_url: String) -> anyhow::Result<()> {
        self.tokens.check_completeness().context("cannot use --token-file")?;
        if let (Some(host_tokens), Some(Ok(text))) = (&predecessor.host_tokens, &self.token_file) {
            check_reload(host_tokens, &predecessor.other_tokens, predecessor.incomplete_host_token.as_deref(), text)
                .context("cannot use --token-file")?;
        }
        let previous_address = predecessor.api_listener.duplicate::<TcpListener>()?.local_addr()?;
        let (files, was_trusted) = (self.get_tls_files(), predecessor.is_certificate_trusted);
        tokio::task::spawn_blocking(move || files.check_replacement(previous_address, was_trusted, &api_url)).await?
    }

    /// Replaces the tokens and the TLS files, each on its own, whenever they differ from those in use and are valid.
    /// `hangup` starts a check at once. Never returns.
    pub async fn reload_on_change(mut self, daemon: Arc<Daemon>, settings: Settings, mut hangup: Signal) {
        let problems = find_problems(&self.get_tls_files(), &daemon).await;
        // A host that refused to start would leave its suspended guests waiting.
        if let Some(problem) = problems.into_iter().flatten().next() {
            tracing::warn!(problem, daemon.api_url, "a host with the same --tls-ca would refuse --tls-cert");
        }
        loop {
            let is_requested = tokio::time::timeout(POLL_INTERVAL, hangup.recv()).await.is_ok();
            let results = [
                self.reload_tokens(&daemon, &settings).await.context("keeping the previous API tokens"),
                self.tokens.check_completeness().context("refusing the last token of --token-file"),
                self.reload_tls_files(&daemon, &settings).await.context("keeping the previous TLS files"),
            ];
            let errors: Vec<_> =
                results.into_iter().filter_map(|result| Some(format!("{:#}", result.err()?))).collect();
            let error = (!errors.is_empty()).then(|| errors.join("; "));
            match &error {
                Some(error) => report_error(error, daemon.credential_error.lock().as_deref(), is_requested),
                None if is_requested => tracing::info!("reloaded the API tokens and TLS files"),
                None => {}
            }
            *daemon.credential_error.lock() = error;
        }
    }

    fn get_tls_files(&self) -> TlsFiles {
        self.tls_files.lock().clone()
    }

    async fn reload_tokens(&mut self, daemon: &Daemon, settings: &Settings) -> anyhow::Result<()> {
        let token_file = read_text_file(&settings.api.token_file).await;
        if let Some((path, text)) = settings.api.token_file.as_ref().zip(token_file.clone())
            && token_file != self.token_file
        {
            reload_token_file(&self.tokens, path, text).await.with_context(|| describe_token_file_error(path))?;
            daemon.peers.replace_token(self.tokens.get_host_token());
            self.token_file = token_file;
            tracing::info!("reloaded the API tokens");
        }
        Ok(())
    }

    /// Refuses files that fail a check which those in use pass. Where both fail it, the check does not apply to this
    /// cluster, or the new files are no worse.
    async fn reload_tls_files(&mut self, daemon: &Daemon, settings: &Settings) -> anyhow::Result<()> {
        let (old_files, files) = (self.get_tls_files(), TlsFiles::read(settings).await);
        if files == old_files {
            return Ok(());
        }
        let config = files.create_config(settings).await?;
        let (old_problems, new_problems) =
            (find_problems(&old_files, daemon).await, find_problems(&files, daemon).await);
        refuse_new_problems(old_problems, new_problems)?;
        daemon.peers.reload_tls_ca()?;
        if let Some((current, config)) = self.tls_config.as_ref().zip(config) {
            current.reload_from_config(config.get_inner());
        }
        *self.tls_files.lock() = files;
        tracing::info!("reloaded the TLS files");
        Ok(())
    }
}

/// `text` is the result of a read of `path`. A read during a write in place can mix the old and the new content.
async fn reload_token_file(tokens: &AcceptedTokens, path: &Path, text: Result<String, String>) -> anyhow::Result<()> {
    let text = text.map_err(|cause| anyhow!(cause))?;
    tokio::time::sleep(CONFIRMATION_DELAY).await;
    let is_unchanged =
        read_text_file(&Some(PathBuf::from(path))).await.is_some_and(|result| result == Ok(text.clone()));
    ensure!(is_unchanged, "the file has changed between two reads");
    tokens.reload_table(&text)
}

fn describe_token_file_error(path: &Path) -> String {
    format!("cannot use --token-file {}", path.display())
}

/// Logs `error` unless it repeats `previous`. The text for an expired certificate contains the current time.
fn report_error(error: &str, previous: Option<&str>, is_requested: bool) {
    let remove_time = |text: &str| text.split("verification time").next().map(str::to_owned);
    if is_requested || previous.and_then(remove_time) != remove_time(error) {
        tracing::error!("{error}");
    }
}

async fn find_problems(files: &TlsFiles, daemon: &Daemon) -> Problems {
    let (files, api_url) = (files.clone(), daemon.api_url.clone());
    daemon.environment.run_blocking(move || files.find_problems(&api_url)).await
}

/// `token_file` is the content of `settings.api.token_file`.
fn load_tokens(settings: &Settings, token_file: &Option<Result<String, String>>) -> anyhow::Result<TokenTable> {
    let Some((path, text)) = settings.api.token_file.as_ref().zip(token_file.clone()) else {
        let token = read_token_variable()?.with_context(|| {
            format!("no API token: set {TOKEN_VARIABLE} or pass --token-file, with the same token on every host")
        })?;
        validate_token(&token).context(TOKEN_VARIABLE)?;
        return Ok(vec![(token, Principal::Host)]);
    };
    let table = text.map_err(|cause| anyhow!(cause)).and_then(|text| parse_initial_token_file(&text));
    table.with_context(|| describe_token_file_error(path))
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn read_that_mixes_two_versions_of_the_token_file_is_not_loaded() {
    let (file, text) = (tempfile::NamedTempFile::new().unwrap(), "second # new\n");
    std::fs::write(&file, text).unwrap();
    let tokens = AcceptedTokens::new(vec!["first".to_owned()]);
    let mixed_text = format!("first\n{}", &text["second #".len()..]);
    reload_token_file(&tokens, file.path(), Ok(mixed_text)).await.unwrap_err();
    assert_eq!(tokens.find_principal("new"), None);
    reload_token_file(&tokens, file.path(), Ok(text.to_owned())).await.unwrap();
    assert_eq!(tokens.get_host_token(), "second");
}
