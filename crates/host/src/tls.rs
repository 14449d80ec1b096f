//! The API's TLS files, and the checks that another host would apply to them.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, anyhow, bail};
use axum::http::Uri;
use axum_server::tls_rustls::RustlsConfig;
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, RootCertStore};

use crate::served_certificate::fetch_certificate_chain;
use crate::settings::Settings;

/// The contents of `--tls-cert`, `--tls-key` and `--tls-ca` at one time. The error is why a file cannot be read.
#[derive(Clone, PartialEq, Eq)]
pub struct TlsFiles {
    certificate: Option<Result<String, String>>,
    key: Option<Result<String, String>>,
    authorities: Option<Result<String, String>>,
}

/// Why a client would refuse a certificate: its validity period, its issuer and its names.
pub type Problems = [Option<String>; 3];

/// Returns `None` without a `path`.
pub async fn read_text_file(path: &Option<PathBuf>) -> Option<Result<String, String>> {
    let text = tokio::fs::read_to_string(path.as_ref()?).await;
    Some(text.map(|text| text.trim_start_matches('\u{feff}').to_owned()).map_err(|error| error.to_string()))
}

fn parse_certificates(pem: &Result<String, String>) -> Vec<CertificateDer<'static>> {
    CertificateDer::pem_slice_iter(pem.as_deref().unwrap_or_default().trim().as_bytes()).flatten().collect()
}

/// Fails if a check has a problem in `new_problems` and none in `old_problems`.
pub fn refuse_new_problems(old_problems: Problems, new_problems: Problems) -> anyhow::Result<()> {
    match old_problems.into_iter().zip(new_problems).find_map(|(old, new)| new.filter(|_| old.is_none())) {
        Some(problem) => bail!("other hosts would refuse --tls-cert: {problem}"),
        None => Ok(()),
    }
}

impl TlsFiles {
    pub async fn read(settings: &Settings) -> Self {
        Self {
            certificate: read_text_file(&settings.api.tls_cert).await,
            key: read_text_file(&settings.api.tls_key).await,
            authorities: read_text_file(&settings.api.tls_ca).await,
        }
    }

    /// Returns `None` if the API is served without TLS.
    pub async fn create_config(&self, settings: &Settings) -> anyhow::Result<Option<RustlsConfig>> {
        let (Some(certificate_path), Some(key_path)) = (&settings.api.tls_cert, &settings.api.tls_key) else {
            return Ok(None);
        };
        let get_pem = |file: &Option<Result<String, String>>| {
            file.clone().unwrap_or(Ok(String::new())).map(|text| text.trim().into()).map_err(|cause| anyhow!(cause))
        };
        let config = async {
            let config = RustlsConfig::from_pem(get_pem(&self.certificate)?, get_pem(&self.key)?).await?;
            let mut config = Arc::unwrap_or_clone(config.get_inner());
            config.alpn_protocols = vec![b"http/1.1".to_vec()];
            anyhow::Ok(RustlsConfig::from_config(config.into()))
        };
        config.await.map(Some).with_context(|| {
            format!("cannot use --tls-cert {} with --tls-key {}", certificate_path.display(), key_path.display())
        })
    }

    /// Verifies the certificate as a host with the same `--tls-ca` that connects to `api_url` would. Blocks while it
    /// reads the system's authorities.
    pub fn find_problems(&self, api_url: &str) -> Problems {
        self.find_chain_problems(&self.certificate.as_ref().map(parse_certificates).unwrap_or_default(), api_url)
    }

    /// Returns whether the certificate chains to the authorities. Blocks.
    pub fn is_certificate_trusted(&self) -> bool {
        matches!(self.find_problems(""), [_, None, _])
    }

    /// Fails if these files fail a check that the certificate served at `previous_address` passes. `was_trusted` is
    /// whether that certificate is known to have chained to the predecessor's own `--tls-ca`. Blocks.
    pub fn check_replacement(
        &self,
        previous_address: SocketAddr,
        was_trusted: bool,
        api_url: &str,
    ) -> anyhow::Result<()> {
        let new_problems = self.find_problems(api_url);
        if new_problems == Problems::default() {
            return Ok(());
        }
        // A predecessor without TLS has no chain, and so passes every check.
        let chain = fetch_certificate_chain(previous_address).unwrap_or_default();
        let needs_own_authority = chain.is_empty() && matches!(new_problems, [None, Some(_), _]);
        let [period_problem, issuer_problem, name_problem] = self.find_chain_problems(&chain, api_url);
        // The predecessor may have refused this `--tls-ca`, and still use an earlier one.
        let issuer_problem = issuer_problem.filter(|_| !was_trusted || self.authorities.is_none());
        refuse_new_problems([period_problem, issuer_problem, name_problem], new_problems).map_err(|error| {
            let advice = "an upgrade that turns TLS on needs the authority of this host's --tls-cert in its --tls-ca";
            if needs_own_authority { error.context(advice) } else { error }
        })
    }

    fn find_chain_problems(&self, chain: &[CertificateDer], api_url: &str) -> Problems {
        let Some((leaf, intermediates)) = chain.split_first() else { return Problems::default() };
        let leaf = match ParsedCertificate::try_from(leaf) {
            Ok(leaf) => leaf,
            Err(error) => return std::array::from_fn(|_| Some(error.to_string())),
        };
        let mut roots = RootCertStore::empty();
        let load_system_authorities = || rustls_native_certs::load_native_certs().certs;
        roots.add_parsable_certificates(
            self.authorities.as_ref().map_or_else(load_system_authorities, parse_certificates),
        );
        let algorithms = rustls::crypto::aws_lc_rs::default_provider().signature_verification_algorithms.all;
        let verify_chain =
            |time| verify_server_cert_signed_by_trust_anchor(&leaf, &roots, intermediates, time, algorithms).err();
        let chain_error = verify_chain(UnixTime::now());
        let period_error = chain_error.clone().filter(|error| {
            use CertificateError::{Expired, ExpiredContext, NotValidYet, NotValidYetContext};
            matches!(
                error,
                rustls::Error::InvalidCertificate(
                    Expired | ExpiredContext { .. } | NotValidYet | NotValidYetContext { .. }
                )
            )
        });
        // A verification ends at its first error, so only one within the validity period checks the issuer.
        let issuer_error = match chain_error {
            Some(rustls::Error::InvalidCertificate(
                CertificateError::ExpiredContext { not_after: time, .. }
                | CertificateError::NotValidYetContext { not_before: time, .. },
            )) => verify_chain(time),
            error => error,
        };
        let uri = api_url.parse::<Uri>().ok();
        let name = uri.as_ref().and_then(|uri| ServerName::try_from(uri.host()?.trim_matches(['[', ']'])).ok());
        let name_error = name.and_then(|name| verify_server_name(&leaf, &name).err());
        [period_error, issuer_error, name_error].map(|error| error.map(|error| error.to_string()))
    }
}
