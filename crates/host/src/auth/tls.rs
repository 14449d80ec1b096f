//! Loads the API's TLS files, and verifies them as another host with the same files would.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use axum::http::Uri;
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, ResolvesServerCertUsingSni};
use rustls::{CertificateError, RootCertStore, ServerConfig};
use wakedisk_api::{Certificate, trim_setting};

use crate::settings::ApiSettings;

/// The content of a file at one time.
#[derive(Clone, PartialEq, Eq)]
pub struct FileContent {
    path: PathBuf,
    /// The error is why the file cannot be read.
    text: Result<String, String>,
}

impl FileContent {
    pub async fn read(path: &Path) -> Self {
        Self { path: path.to_owned(), text: tokio::fs::read_to_string(path).await.map_err(|error| error.to_string()) }
    }

    /// Errors name the file and the `flag` that configures it.
    pub fn parse_with<T>(&self, flag: &str, parse: impl FnOnce(&str) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let result = self.text.as_deref().map_err(|cause| anyhow!("{cause}")).and_then(parse);
        result.with_context(|| format!("cannot use {flag} {}", self.path.display()))
    }
}

/// The contents of `--tls-cert`, `--tls-key` and `--tls-ca` at one time.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct TlsFiles {
    identity: Option<(FileContent, FileContent)>,
    authorities: Option<FileContent>,
}

pub struct Tls {
    /// `None` if the API is served without TLS.
    pub server_config: Option<Arc<ServerConfig>>,
    /// All that this host trusts in other hosts.
    pub authorities: Option<Vec<Certificate>>,
    /// The same authorities, for connections to log servers.
    pub roots: Option<Arc<RootCertStore>>,
    /// Why the chain is not valid now. This is the only defect that can arise without a change of the files.
    pub validity_error: Option<anyhow::Error>,
}

impl TlsFiles {
    pub async fn read(settings: &ApiSettings) -> Self {
        let read_file = async |path: &Option<PathBuf>| Some(FileContent::read(path.as_ref()?).await);
        Self {
            identity: read_file(&settings.tls_cert).await.zip(read_file(&settings.tls_key).await),
            authorities: read_file(&settings.tls_ca).await,
        }
    }

    /// Returns what stands for files that cannot be loaded: every handshake fails, and nothing is served without TLS instead.
    pub fn create_placeholder(&self) -> anyhow::Result<Tls> {
        let builder =
            ServerConfig::builder_with_provider(default_provider().into()).with_safe_default_protocol_versions()?;
        let config = builder.with_no_client_auth().with_cert_resolver(Arc::new(ResolvesServerCertUsingSni::new()));
        let server_config = self.identity.is_some().then(|| config.into());
        let roots = self.authorities.as_ref().map(|_| Arc::new(RootCertStore::empty()));
        Ok(Tls { server_config, authorities: None, roots, validity_error: None })
    }

    /// Fails unless a host with the same `--tls-ca` would accept the certificate at `api_url`, at some time. A log
    /// server does not know its URL, so without one the certificate's names are not verified.
    pub fn load(&self, api_url: Option<&str>) -> anyhow::Result<Tls> {
        let authorities = self.authorities.as_ref().map(|file| file.parse_with("--tls-ca", parse_authorities));
        let (roots, authorities) = authorities.transpose()?.unzip();
        let roots = roots.map(Arc::new);
        ensure!(
            roots.is_some() || self.identity.is_none() && !api_url.is_some_and(|url| url.starts_with("https:")),
            "--tls-cert and an https --advertise-url need --tls-ca, with the authorities of all hosts' certificates; \
             for a public authority, pass the system's bundle, such as /etc/ssl/certs/ca-certificates.crt"
        );
        let Some(((certificate_file, key_file), trusted)) = self.identity.as_ref().zip(roots.clone()) else {
            return Ok(Tls { server_config: None, authorities, roots, validity_error: None });
        };
        let chain = certificate_file.parse_with("--tls-cert", parse_certificates)?;
        let server_config = key_file.parse_with("--tls-key", |text| create_server_config(chain.clone(), text))?;
        let location = api_url.map(|url| format!(" at {url}")).unwrap_or_default();
        let context = || format!("other hosts would refuse --tls-cert {}{location}", certificate_file.path.display());
        let validity_error = verify_chain(&chain, &trusted, api_url).with_context(context)?;
        let validity_error = validity_error.map(|error| anyhow!(error).context(context()));
        Ok(Tls { server_config: Some(server_config.into()), authorities, roots, validity_error })
    }
}

fn parse_certificates(text: &str) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let certificates = CertificateDer::pem_slice_iter(trim_setting(text).as_bytes()).collect::<Result<Vec<_>, _>>()?;
    ensure!(!certificates.is_empty(), "it has no PEM certificate");
    Ok(certificates)
}

fn parse_authorities(text: &str) -> anyhow::Result<(RootCertStore, Vec<Certificate>)> {
    let (mut roots, mut certificates) = (RootCertStore::empty(), Vec::new());
    for (number, certificate) in (1..).zip(parse_certificates(text)?) {
        certificates.push(Certificate::from_der(&certificate)?);
        roots.add(certificate).with_context(|| format!("certificate {number}"))?;
    }
    Ok((roots, certificates))
}

fn create_server_config(chain: Vec<CertificateDer<'static>>, key_text: &str) -> anyhow::Result<ServerConfig> {
    // The parser's errors can quote a line of the key.
    let key = PrivateKeyDer::from_pem_slice(trim_setting(key_text).as_bytes()).ok();
    let key = key.context("it has no complete and unencrypted PEM private key")?;
    let builder =
        ServerConfig::builder_with_provider(default_provider().into()).with_safe_default_protocol_versions()?;
    let mut config =
        builder.with_no_client_auth().with_single_cert(chain, key).context("it is no usable key of --tls-cert")?;
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(config)
}

/// Returns a time within the validity period of the certificate, if `error` is that the time was outside it.
fn find_valid_time(error: &rustls::Error) -> Option<UnixTime> {
    match error {
        rustls::Error::InvalidCertificate(
            CertificateError::ExpiredContext { not_after: time, .. }
            | CertificateError::NotValidYetContext { not_before: time, .. },
        ) => Some(*time),
        _ => None,
    }
}

/// Verifies the names and the issuers of `chain`. Returns the error of its validity period at the current time.
fn verify_chain(
    chain: &[CertificateDer],
    roots: &RootCertStore,
    api_url: Option<&str>,
) -> anyhow::Result<Option<rustls::Error>> {
    let leaf = ParsedCertificate::try_from(&chain[0])?;
    if let Some(uri) = api_url.map(str::parse::<Uri>).transpose()? {
        verify_server_name(&leaf, &ServerName::try_from(uri.host().unwrap_or_default().trim_matches(['[', ']']))?)?;
    }
    let algorithms = default_provider().signature_verification_algorithms.all;
    let verify_at = |time| verify_server_cert_signed_by_trust_anchor(&leaf, roots, &chain[1..], time, algorithms).err();
    let current_error = verify_at(UnixTime::now());
    // A verification ends at its first error, so only one within the period of every certificate reaches the root.
    let mut error = current_error.clone();
    for _ in chain {
        if let Some(time) = error.as_ref().and_then(find_valid_time) {
            error = verify_at(time);
        }
    }
    error.map_or(Ok(current_error), |error| Err(anyhow!(error).context("it does not chain to --tls-ca")))
}
