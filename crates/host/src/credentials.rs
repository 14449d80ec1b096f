//! The API's tokens and TLS files, which a running host reads again when they change.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum_server::tls_rustls::RustlsConfig;
use futures::future::join_all;
use parking_lot::RwLock;
use subtle::ConstantTimeEq;
use tokio::signal::unix::Signal;

use crate::daemon::Daemon;
use crate::settings::Settings;

const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// The tokens that this host accepts. There is at least one.
pub struct AcceptedTokens(RwLock<Vec<String>>);

impl AcceptedTokens {
    pub fn new(tokens: Vec<String>) -> Arc<Self> {
        Arc::new(Self(RwLock::new(tokens)))
    }

    pub fn contains(&self, token: &str) -> bool {
        self.0.read().iter().any(|expected| token.as_bytes().ct_eq(expected.as_bytes()).into())
    }

    /// Returns the token that this host sends to other hosts.
    pub fn get_first(&self) -> String {
        self.0.read()[0].clone()
    }
}

#[derive(Clone)]
pub struct Credentials {
    pub tokens: Arc<AcceptedTokens>,
    pub tls_config: Option<RustlsConfig>,
    /// The files' contents from just before they were last loaded, so that a change during a load is seen later.
    file_contents: Vec<Option<Vec<u8>>>,
}

impl Credentials {
    pub async fn load(settings: &Settings) -> anyhow::Result<Self> {
        let file_contents = read_files(settings).await;
        let tokens = AcceptedTokens::new(settings.load_tokens().await?);
        Ok(Self { tokens, tls_config: load_tls_config(settings).await?, file_contents })
    }

    /// Reloads on `hangup`, and whenever a file differs from the one in use. Never returns.
    pub async fn reload_on_change(mut self, daemon: Arc<Daemon>, settings: Settings, mut hangup: Signal) {
        loop {
            let is_requested = tokio::time::timeout(POLL_INTERVAL, hangup.recv()).await.is_ok();
            if is_requested || read_files(&settings).await != self.file_contents {
                match self.reload(&daemon, &settings).await {
                    Ok(()) => tracing::info!("reloaded the API tokens and TLS files"),
                    Err(error) => {
                        tracing::error!(error = format!("{error:#}"), "keeping the previous API tokens and TLS files");
                    }
                }
            }
        }
    }

    /// Changes nothing unless every file is valid.
    async fn reload(&mut self, daemon: &Daemon, settings: &Settings) -> anyhow::Result<()> {
        let loaded = Self::load(settings).await?;
        daemon.peers.replace_credentials(&loaded.tokens.get_first())?;
        if let (Some(current), Some(loaded)) = (&self.tls_config, loaded.tls_config) {
            current.reload_from_config(loaded.get_inner());
        }
        self.tokens.0.write().clone_from(&loaded.tokens.0.read());
        self.file_contents = loaded.file_contents;
        Ok(())
    }
}

async fn read_files(settings: &Settings) -> Vec<Option<Vec<u8>>> {
    let paths = [&settings.token_file, &settings.tls_cert, &settings.tls_key, &settings.tls_ca].map(Clone::clone);
    join_all(paths.map(async |path: Option<PathBuf>| tokio::fs::read(path?).await.ok())).await
}

async fn load_tls_config(settings: &Settings) -> anyhow::Result<Option<RustlsConfig>> {
    let (Some(certificate), Some(key)) = (&settings.tls_cert, &settings.tls_key) else { return Ok(None) };
    let config = async { RustlsConfig::from_pem(read_pem(certificate).await?, read_pem(key).await?).await }.await;
    config
        .map(Some)
        .with_context(|| format!("cannot use --tls-cert {} with --tls-key {}", certificate.display(), key.display()))
}

async fn read_pem(path: &std::path::Path) -> std::io::Result<Vec<u8>> {
    Ok(wakedisk_api::trim_setting(&String::from_utf8_lossy(&tokio::fs::read(path).await?)).into())
}
