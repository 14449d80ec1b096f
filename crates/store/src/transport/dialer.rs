//! Opens connections: directly or through a proxy, with or without TLS. Each error names the step that failed.

use http::header::{HOST, PROXY_AUTHORIZATION};
use http::uri::{Authority, Scheme};
use http::{Request, Uri};
use hyper::client::conn::http1;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use object_store::client::HttpRequestBody;
use object_store::{ClientConfigKey, ClientOptions};
use tokio::net::TcpStream;

use super::BoxError;
use super::connection::{Connection, Stream};
use super::resolver::Resolver;
use super::socket::{SharedSocketState, Socket};
use super::tcp::connect_to_any;
use super::tls::TlsClient;

pub(super) struct Dialer {
    allows_http: bool,
    proxies: Matcher,
    resolver: Resolver,
    tls: TlsClient,
}

impl Dialer {
    pub fn new(options: &ClientOptions) -> Result<Self, BoxError> {
        let get_option = |key| options.get_config_value(&key);
        let proxies = match get_option(ClientConfigKey::ProxyUrl) {
            Some(url) => Matcher::builder()
                .all(url)
                .no(get_option(ClientConfigKey::ProxyExcludes).unwrap_or_default())
                .build_strict()
                .map_err(|_| "AWS_PROXY_URL is not a proxy's URL")?,
            None => Matcher::from_env(),
        };
        Ok(Self {
            allows_http: get_option(ClientConfigKey::AllowHttp).is_some_and(|value| crate::s3_options::is_true(&value)),
            proxies,
            resolver: Resolver::default(),
            tls: TlsClient::default(),
        })
    }

    /// Returns the scheme and authority of `uri`, if requests to it are allowed.
    pub fn get_origin(&self, uri: &Uri) -> Result<Uri, BoxError> {
        match (uri.scheme(), uri.authority()) {
            (Some(scheme), Some(authority)) if is_encrypted(uri) || *scheme == Scheme::HTTP && self.allows_http => {
                Ok(Uri::builder().scheme(scheme.clone()).authority(authority.clone()).path_and_query("/").build()?)
            }
            _ => Err(format!("the URL of {} does not start with https://", uri.host().unwrap_or("a request")).into()),
        }
    }

    pub async fn connect(&self, origin: &Uri) -> Result<Connection, BoxError> {
        let socket = SharedSocketState::default();
        let Some(proxy) = self.proxies.intercept(origin) else {
            return Ok(Connection::start(self.open_stream(origin, &socket).await?, socket, None).await?);
        };
        let blame_proxy = |error| format!("proxy {}: {error}", get_address(proxy.uri()));
        let stream = self.open_stream(proxy.uri(), &socket).await.map_err(blame_proxy)?;
        if !is_encrypted(origin) {
            return Ok(Connection::start(stream, socket, Some(proxy)).await?);
        }
        let tunnel = open_tunnel(stream, &proxy, origin).await.map_err(blame_proxy)?;
        Ok(Connection::start(self.tls.connect(get_host(origin), tunnel).await?, socket, None).await?)
    }

    async fn open_stream(&self, server: &Uri, state: &SharedSocketState) -> Result<Box<dyn Stream>, BoxError> {
        if !matches!(server.scheme_str(), Some("http" | "https")) {
            return Err("its URL does not start with http:// or https://".into());
        }
        let mut addresses = self.resolver.resolve_host(get_host(server)).await?;
        addresses.iter_mut().for_each(|address| address.set_port(get_port(server)));
        let stream = connect_to_any(addresses, TcpStream::connect)
            .await
            .map_err(|error| format!("cannot connect to {}: {error}", get_address(server)))?;
        stream.set_nodelay(true)?;
        let socket = Box::new(Socket::new(stream, state.clone())?);
        if is_encrypted(server) { self.tls.connect(get_host(server), socket).await } else { Ok(socket) }
    }
}

fn is_encrypted(uri: &Uri) -> bool {
    uri.scheme() == Some(&Scheme::HTTPS)
}

/// Returns an IPv6 address without its brackets.
fn get_host(uri: &Uri) -> &str {
    uri.host().unwrap_or_default().trim_matches(['[', ']'])
}

fn get_port(uri: &Uri) -> u16 {
    uri.port_u16().unwrap_or(if is_encrypted(uri) { 443 } else { 80 })
}

/// Returns `HOST:PORT`.
fn get_address(uri: &Uri) -> String {
    format!("{}:{}", uri.host().unwrap_or_default(), get_port(uri))
}

async fn open_tunnel(stream: Box<dyn Stream>, proxy: &Intercept, origin: &Uri) -> Result<Box<dyn Stream>, BoxError> {
    let address: Authority = get_address(origin).parse()?;
    let mut request = Request::connect(address.clone()).header(HOST, address.as_str());
    if let Some(authorization) = proxy.basic_auth() {
        request = request.header(PROXY_AUTHORIZATION, authorization);
    }
    let (mut sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
    let upgrade = async {
        let response = sender.send_request(request.body(HttpRequestBody::empty())?).await?;
        if !response.status().is_success() {
            return Err(format!("it answers CONNECT {address} with HTTP {}", response.status()).into());
        }
        Ok::<_, BoxError>(hyper::upgrade::on(response).await?)
    };
    let (upgraded, ()) = futures::try_join!(upgrade, async { Ok(driver.with_upgrades().await?) })?;
    Ok(Box::new(TokioIo::new(upgraded)))
}
