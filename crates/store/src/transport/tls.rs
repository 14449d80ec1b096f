//! TLS with the system's certificate authorities, or those of `SSL_CERT_FILE` and `SSL_CERT_DIR`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Mutex;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::rustls::{self, ClientConfig, RootCertStore};

use super::BoxError;
use super::connection::Stream;

/// A certificate that fails verification makes the client read its authorities again, at most this often.
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

struct LoadedConfig {
    config: Arc<ClientConfig>,
    loaded_at: Instant,
    has_rejected_certificate: bool,
}

#[derive(Default)]
pub(super) struct TlsClient {
    /// `None` until the first handshake, so that an unencrypted endpoint needs no authorities.
    loaded: Mutex<Option<LoadedConfig>>,
}

impl TlsClient {
    pub async fn connect(&self, host: &str, stream: Box<dyn Stream>) -> Result<Box<dyn Stream>, BoxError> {
        let connector = TlsConnector::from(self.get_config().await?);
        match connector.connect(ServerName::try_from(host.to_owned())?, stream).await {
            Ok(stream) => Ok(Box::new(stream)),
            Err(error) => {
                let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
                if let (Some(rustls::Error::InvalidCertificate(_)), Some(loaded)) =
                    (cause, &mut *self.loaded.lock().await)
                {
                    loaded.has_rejected_certificate = true;
                }
                Err(format!("TLS handshake with {host} failed: {error}").into())
            }
        }
    }

    async fn get_config(&self) -> Result<Arc<ClientConfig>, BoxError> {
        let mut loaded = self.loaded.lock().await;
        let is_stale =
            |loaded: &LoadedConfig| loaded.has_rejected_certificate && loaded.loaded_at.elapsed() >= RELOAD_INTERVAL;
        if let Some(loaded) = loaded.as_ref().filter(|loaded| !is_stale(loaded)) {
            return Ok(loaded.config.clone());
        }
        let config = match (tokio::task::spawn_blocking(load_config).await?, &*loaded) {
            (Err(error), Some(previous)) => {
                tracing::warn!(%error, "the previous certificate authorities stay in use");
                previous.config.clone()
            }
            (result, _) => result?,
        };
        *loaded =
            Some(LoadedConfig { config: config.clone(), loaded_at: Instant::now(), has_rejected_certificate: false });
        Ok(config)
    }
}

fn load_config() -> Result<Arc<ClientConfig>, BoxError> {
    let (system, mut authorities) = (rustls_native_certs::load_native_certs(), RootCertStore::empty());
    authorities.add_parsable_certificates(system.certs);
    if authorities.is_empty() {
        let cause = system.errors.first().map_or(String::new(), |error| format!(": {error}"));
        return Err(format!("found no certificate authority in SSL_CERT_FILE or the system's store{cause}").into());
    }
    let builder = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
    Ok(Arc::new(
        builder.with_safe_default_protocol_versions()?.with_root_certificates(authorities).with_no_client_auth(),
    ))
}
