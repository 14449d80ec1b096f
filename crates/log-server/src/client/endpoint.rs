//! The address of a server, and the handshake with it.

use std::io::{self, IoSlice, Read, Write};
use std::sync::Arc;

use rustls::CertificateError;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use wakedisk_log_protocol::frame::{Hello, PROTOCOL_VERSION, encode_frame};
use wakedisk_log_protocol::{LogServerError, LogServerResult, Response};

use super::ClientCredentials;
use crate::channel::{Channel, ignore_would_block};

const CLEARTEXT_ERROR: &str = "tcp:// would send the token without TLS to an address other than loopback; \
                               use tls://, or pass --allow-cleartext-tokens";
const AUTHORITIES_ERROR: &str = "tls:// needs --tls-ca, with the authority of the log server's certificate";

pub struct Endpoint {
    host: ServerName<'static>,
    port: u16,
    has_tls: bool,
    credentials: Arc<dyn ClientCredentials>,
}

impl Endpoint {
    /// The error does not quote `url`, which may contain a password.
    pub fn parse(url: &str, credentials: Arc<dyn ClientCredentials>) -> Result<Self, String> {
        let parse_parts = || {
            let url = url::Url::parse(url).ok()?;
            let is_plain = url.username().is_empty() && url.password().is_none() && matches!(url.path(), "" | "/");
            let is_valid = is_plain && url.query().is_none() && url.fragment().is_none();
            let host = ServerName::try_from(url.host_str()?.trim_matches(['[', ']'])).ok()?.to_owned();
            (is_valid && matches!(url.scheme(), "tcp" | "tls")).then_some((host, url.port()?, url.scheme() == "tls"))
        };
        let (host, port, has_tls) = parse_parts().ok_or("expected tls://HOST:PORT or tcp://HOST:PORT")?;
        let endpoint = Self { host, port, has_tls, credentials };
        match endpoint.host {
            _ if has_tls && endpoint.credentials.get_authorities().is_none() => Err(AUTHORITIES_ERROR.into()),
            ServerName::IpAddress(address) if !endpoint.is_allowed(address.into()) => Err(CLEARTEXT_ERROR.into()),
            _ => Ok(endpoint),
        }
    }

    fn is_allowed(&self, address: std::net::IpAddr) -> bool {
        self.has_tls || address.to_canonical().is_loopback() || self.credentials.allows_cleartext_tokens()
    }

    pub fn get_token(&self) -> String {
        self.credentials.get_token()
    }

    /// Returns once the server has accepted a `Hello` with `token`.
    pub async fn connect(&self, token: &str) -> LogServerResult<(TcpStream, Channel)> {
        let host = self.host.to_str();
        let addresses = tokio::net::lookup_host((&*host, self.port)).await.map_err(convert_error)?;
        let addresses = Vec::from_iter(addresses.filter(|address| self.is_allowed(address.ip())));
        if addresses.is_empty() {
            return Err(LogServerError::Unavailable(CLEARTEXT_ERROR.into()));
        }
        let socket = TcpStream::connect(&addresses[..]).await.map_err(convert_error)?;
        let tls = self.has_tls.then(|| self.start_tls()).transpose();
        let mut channel = Channel::new(tls.map_err(|error| LogServerError::Unavailable(error.to_string()))?);
        self.exchange_hello(&socket, &mut channel, token)
            .await
            .map_err(|error| self.describe_handshake_error(&error))??;
        Ok((socket, channel))
    }

    fn describe_handshake_error(&self, error: &io::Error) -> LogServerError {
        use CertificateError::{BadSignature, UnknownIssuer};
        let hint = match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(UnknownIssuer | BadSignature)) => {
                "no authority in --tls-ca has signed the server's --tls-cert"
            }
            Some(rustls::Error::InvalidCertificate(_)) => "the server's --tls-cert is not valid",
            _ if self.has_tls => "tls:// needs a server with --tls-cert",
            _ => "tcp:// needs a server without --tls-cert",
        };
        LogServerError::Unavailable(format!("the handshake failed ({hint}): {error}"))
    }

    fn start_tls(&self) -> anyhow::Result<rustls::Connection> {
        let authorities = self.credentials.get_authorities().ok_or(anyhow::anyhow!(AUTHORITIES_ERROR))?;
        let builder = rustls::ClientConfig::builder_with_provider(default_provider().into());
        let builder = builder.with_protocol_versions(&[&rustls::version::TLS13])?;
        let config = builder.with_root_certificates(authorities).with_no_client_auth();
        Ok(rustls::ClientConnection::new(config.into(), self.host.clone())?.into())
    }

    async fn exchange_hello(
        &self,
        socket: &TcpStream,
        channel: &mut Channel,
        token: &str,
    ) -> io::Result<LogServerResult<Response>> {
        socket.set_nodelay(true)?;
        let hello = Hello { protocol_version: PROTOCOL_VERSION, token: token.to_owned() };
        encode_frame(0, hello, &mut channel.output);
        loop {
            while ignore_would_block(channel.write_to(&mut NonBlocking(socket)))?.is_none() {
                socket.writable().await?;
            }
            socket.readable().await?;
            ignore_would_block(channel.read_from(&mut NonBlocking(socket)))?;
            if let Some((_, result)) = channel.take_frame()? {
                return Ok(result);
            }
        }
    }
}

pub fn convert_error(error: io::Error) -> LogServerError {
    LogServerError::Unavailable(error.to_string())
}

/// Fails with `WouldBlock` until the socket's `readable` or `writable` completes.
pub struct NonBlocking<'a>(pub &'a TcpStream);

impl Read for NonBlocking<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.try_read(buffer)
    }
}

impl Write for NonBlocking<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.0.try_write_vectored(slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
