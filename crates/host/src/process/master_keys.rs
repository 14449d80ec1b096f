//! Reloads the master keys of a running host.

use std::sync::Arc;
use std::time::Duration;

use tokio::signal::unix::Signal;
use wakedisk_engine::{KeyId, SecretKey};

use crate::daemon::Daemon;
use crate::settings::EncryptionSettings;

const POLL_INTERVAL: Duration = Duration::from_millis(1800);

fn list_ids(keys: &[Arc<SecretKey>]) -> Vec<KeyId> {
    keys.iter().map(|key| key.id()).collect()
}

/// Replaces the master keys whenever they differ from those in use, and the key store accepts them. Polls a file, and
/// runs a command only on `hangup`, or while the host has no master key. Never returns.
pub async fn reload_on_change(daemon: Arc<Daemon>, settings: EncryptionSettings, mut hangup: Signal) {
    loop {
        let is_requested = tokio::time::timeout(POLL_INTERVAL, hangup.recv()).await.is_ok();
        if !is_requested && !settings.has_master_key_file() && !daemon.engine.tenants.list_master_key_ids().is_empty() {
            continue;
        }
        let reload = async {
            let keys = settings.load_master_keys().await?;
            let ids = list_ids(&keys);
            if ids != daemon.engine.tenants.list_master_key_ids() {
                daemon.engine.tenants.replace_master_keys(keys).await?;
                tracing::info!(?ids, "reloaded the master keys");
            }
            anyhow::Ok(())
        };
        let error = reload.await.err().map(|error| format!("keeping the previous master keys: {error:#}"));
        let previous_error = std::mem::replace(&mut *daemon.master_key_error.lock(), error.clone());
        if let Some(error) = error.filter(|error| is_requested || Some(error) != previous_error.as_ref()) {
            tracing::error!("{error}");
        }
    }
}
