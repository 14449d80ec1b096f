//! Reads the certificate chain that a TLS server uses. A predecessor of any release reveals its own this way.

use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, ClientConnection, DigitallySignedStruct, Error, SignatureScheme};

const TIMEOUT: Duration = Duration::from_secs(5);

/// Blocks. The chain is not verified, and the handshake ends before any application data is sent.
pub fn fetch_certificate_chain(address: SocketAddr) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let recorder = Arc::new(ChainRecorder::default());
    let builder =
        ClientConfig::builder_with_provider(default_provider().into()).with_safe_default_protocol_versions()?;
    let config = builder.dangerous().with_custom_certificate_verifier(recorder.clone()).with_no_client_auth();
    // Linux connects an unspecified address to the loopback interface.
    let mut stream = TcpStream::connect_timeout(&address, TIMEOUT)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    let result = ClientConnection::new(config.into(), address.ip().into())?.complete_io(&mut stream);
    recorder.0.get().cloned().with_context(|| format!("{address} sent no certificate: {result:?}"))
}

/// Records the server's chain, and fails every verification.
#[derive(Debug, Default)]
struct ChainRecorder(OnceLock<Vec<CertificateDer<'static>>>);

impl ServerCertVerifier for ChainRecorder {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer,
        intermediates: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let chain = std::iter::once(leaf).chain(intermediates);
        _ = self.0.set(chain.map(|certificate| certificate.clone().into_owned()).collect());
        Err(Error::HandshakeNotComplete)
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(Error::HandshakeNotComplete)
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(Error::HandshakeNotComplete)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        default_provider().signature_verification_algorithms.supported_schemes()
    }
}
