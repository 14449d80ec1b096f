//! The address of a server, and the handshake with it.

use std::io::{self, IoSlice, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustls::CertificateError;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio::sync::watch;
use wakedisk_log_protocol::frame::{Hello, PROTOCOL_VERSION, encode_frame};
use wakedisk_log_protocol::{LogServerError, LogServerResult, Response};
use wakedisk_store::{Resolver, connect_to_any};

use super::ClientCredentials;
use crate::channel::{Channel, ignore_would_block};

const CLEARTEXT_ERROR: &str = "tcp:// would send the token without TLS to an address other than loopback; \
                               use tls://, or pass --allow-cleartext-tokens";
const AUTHORITIES_ERROR: &str = "tls:// needs --tls-ca, with the authority of the log server's certificate";
const RESOLUTION_INTERVAL: Duration = Duration::from_secs(5);

pub struct Endpoint {
    host: ServerName<'static>,
    port: u16,
    has_tls: bool,
    credentials: Arc<dyn ClientCredentials>,
    resolver: Arc<Resolver>,
    /// That of the process which has accepted the newest connection.
    server_id: watch::Sender<u64>,
}

/// What a connection has reached.
pub struct Destination {
    address: SocketAddr,
    server_id: u64,
}

impl Endpoint {
    /// The error does not quote `url`, which may contain a password.
    pub fn parse(url: &str, credentials: Arc<dyn ClientCredentials>, resolver: Arc<Resolver>) -> Result<Self, String> {
        let parse_parts = || {
            let url = url::Url::parse(url).ok()?;
            let is_plain = url.username().is_empty() && url.password().is_none() && matches!(url.path(), "" | "/");
            let is_valid = is_plain && url.query().is_none() && url.fragment().is_none();
            let host = ServerName::try_from(url.host_str()?.trim_matches(['[', ']'])).ok()?.to_owned();
            (is_valid && matches!(url.scheme(), "tcp" | "tls")).then_some((host, url.port()?, url.scheme() == "tls"))
        };
        let (host, port, has_tls) = parse_parts().ok_or("expected tls://HOST:PORT or tcp://HOST:PORT")?;
        let endpoint = Self { host, port, has_tls, credentials, resolver, server_id: watch::Sender::default() };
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

    async fn resolve_addresses(&self) -> LogServerResult<Vec<SocketAddr>> {
        let result = self.resolver.resolve_host(&self.host.to_str()).await;
        let mut addresses = result.map_err(|error| LogServerError::Unavailable(error.to_string()))?;
        addresses.retain(|address| self.is_allowed(address.ip()));
        addresses.iter_mut().for_each(|address| address.set_port(self.port));
        if addresses.is_empty() { Err(LogServerError::Unavailable(CLEARTEXT_ERROR.into())) } else { Ok(addresses) }
    }

    /// Returns once the server has accepted a `Hello` with `token`.
    pub async fn connect(&self, token: &str) -> LogServerResult<(TcpStream, Channel, Destination)> {
        let connect = async |address| Ok((TcpStream::connect(address).await?, address));
        let (socket, address) =
            connect_to_any(self.resolve_addresses().await?, connect).await.map_err(convert_error)?;
        let tls = self.has_tls.then(|| self.start_tls()).transpose();
        let mut channel = Channel::new(tls.map_err(|error| LogServerError::Unavailable(error.to_string()))?);
        let response = self.exchange_hello(&socket, &mut channel, token).await;
        let Response::Status(status) = response.map_err(|error| self.describe_handshake_error(&error))?? else {
            return Err(LogServerError::Unavailable("its response does not match the handshake".into()));
        };
        self.server_id.send_replace(status.identity.server_id);
        Ok((socket, channel, Destination { address, server_id: status.identity.server_id }))
    }

    /// Returns once a new connection would not reach `destination`. A host publishes this endpoint's URL as that of the
    /// server which has its appends, and sends other requests for the same stream on other connections.
    pub async fn wait_for_address_change(&self, destination: Destination) -> LogServerError {
        let Destination { address, server_id } = destination;
        let wait_for_removal = async {
            loop {
                tokio::time::sleep(RESOLUTION_INTERVAL).await;
                if self.resolve_addresses().await.is_ok_and(|addresses| !addresses.contains(&address)) {
                    return;
                }
            }
        };
        let mut server_ids = self.server_id.subscribe();
        LogServerError::Unavailable(tokio::select! {
            biased;
            _ = server_ids.wait_for(|newest| *newest != server_id) => "its address reaches another server now".into(),
            () = wait_for_removal => format!("its name no longer has the address {}", address.ip()),
        })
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

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

    use super::*;

    struct Credentials;

    impl ClientCredentials for Credentials {
        fn get_token(&self) -> String {
            String::new()
        }

        fn get_authorities(&self) -> Option<Arc<rustls::RootCertStore>> {
            None
        }

        fn allows_cleartext_tokens(&self) -> bool {
            false
        }
    }

    #[tokio::test]
    async fn keeps_an_address_through_a_failure_of_the_resolver_but_not_through_a_change() {
        static LAST_OCTET: AtomicU8 = AtomicU8::new(1);
        let resolver = Resolver::new(|_| match LAST_OCTET.load(Relaxed) {
            0 => Err(io::Error::other("SERVFAIL")),
            octet => Ok(vec![(Ipv4Addr::new(127, 0, 0, octet), 0).into()]),
        });
        let endpoint = Endpoint::parse("tcp://log-a:7500", Arc::new(Credentials), resolver.into()).unwrap();
        let address = endpoint.resolve_addresses().await.unwrap()[0];
        LAST_OCTET.store(0, Relaxed);
        let mut change = std::pin::pin!(endpoint.wait_for_address_change(Destination { address, server_id: 0 }));
        assert!(tokio::time::timeout(RESOLUTION_INTERVAL + Duration::from_secs(1), &mut change).await.is_err());
        assert_eq!(endpoint.resolve_addresses().await, Ok(vec![address]));
        LAST_OCTET.store(2, Relaxed);
        let error = tokio::time::timeout(Duration::from_secs(60), change).await.unwrap();
        assert!(error.to_string().contains("no longer has the address 127.0.0.1"), "error={error}");
    }
}
