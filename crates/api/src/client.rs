//! The HTTP client. A new call is one method built on `build_request` and `send_request`.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::header::{AUTHORIZATION, HeaderValue};
use reqwest::{Certificate, Method, Request, RequestBuilder, Response, StatusCode, Url};
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::deadline::can_affect_later_requests;
use crate::probe::{ProbeResult, SharedProbe};
use crate::transport::{Transport, TransportError, get_root_cause};
use crate::{
    ApiError, Attachment, CAPPED_LIMITS_HEADER, CLOCK_HEADER, CreateRequest, Creation, DEADLINE_HEADER, Disk, DiskPage,
    DiskStatus, ErrorKind, Host, HostList, HostTime, Labels, Limits, ListQuery, SleepQuery, VERSION_HEADER,
    WakeRequest,
};

/// Marks a request that one host sends to another, which must not forward it again. It has the log ids of both.
pub const FORWARDED_HEADER: &str = "wakedisk-forwarded";
/// Marks a request of [`Client::get_host_unverified`].
pub const UNVERIFIED_HEADER: &str = "wakedisk-allow-unverified";
/// Marks a response of a host that verifies [`FORWARDED_HEADER`].
pub const CHECKS_PEERS_HEADER: &str = "wakedisk-checks-peers";

/// A host closes a connection that is idle for this long. It exceeds the 60 s of common load balancers.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// The most processes behind one URL that a request is offered to. A host accepts 100 header lines.
const MAX_DEADLINE_COUNT: usize = 64;
const MAX_GET_ATTEMPT_COUNT: usize = 3;

#[derive(Debug, Clone)]
pub struct ClientOptions {
    /// A PEM file of certificates to trust instead of the system's.
    pub tls_ca: Option<PathBuf>,
    /// Replaces `tls_ca`, which each new client reads.
    pub loaded_tls_ca: Option<Vec<Certificate>>,
    /// The time limit of one call. The default exceeds a host's own limit, whose error names the cause.
    pub timeout: Duration,
    /// Replaces HTTP.
    pub transport: Option<Arc<dyn Transport>>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self { tls_ca: None, loaded_tls_ca: None, timeout: Duration::from_secs(90), transport: None }
    }
}

/// A client of one host. Clones share their connections and their probes of the host's clock.
#[derive(Debug, Clone)]
pub struct Client {
    /// Builds the requests that `transport` sends.
    http: reqwest::Client,
    transport: Arc<dyn Transport>,
    authorization: HeaderValue,
    api_url: String,
    timeout: Duration,
    probe_timeout: Option<Duration>,
    silence_timeout: Duration,
    probe: Arc<SharedProbe>,
    peer_binding: Option<String>,
    /// Sent with every request but a GET.
    restrictions: Vec<(&'static str, String)>,
}

/// Normalizes an API URL to have a scheme and no trailing slash. `HOST:PORT` means `http://HOST:PORT`.
pub fn parse_api_url(text: &str) -> Result<String, ApiError> {
    let text = text.trim();
    let describe_error = |cause: &str| {
        ApiError::invalid_argument(format!("invalid API URL {text:?}: {cause}; expected http[s]://HOST:PORT"))
    };
    if text.contains('@') {
        return Err(ApiError::invalid_argument("the API URL must not contain credentials: set WAKEDISK_TOKEN"));
    }
    let url = if text.contains("://") { Url::parse(text) } else { Url::parse(&format!("http://{text}")) };
    let url = url.map_err(|error| describe_error(&error.to_string()))?;
    if !matches!(url.scheme(), "http" | "https") {
        return Err(describe_error("unsupported scheme"));
    }
    if url.query().is_some() || url.fragment().is_some() {
        return Err(describe_error("it has a query or fragment"));
    }
    Ok(url.as_str().trim_end_matches('/').to_owned())
}

/// Returns whether a request to `api_url`, a result of [`parse_api_url`], leaves the machine without TLS.
pub fn is_cleartext_network_url(api_url: &str) -> bool {
    let is_loopback = |host: &str| {
        let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
        host == "localhost" || address.is_ok_and(|address| address.to_canonical().is_loopback())
    };
    !Url::parse(api_url).is_ok_and(|url| url.scheme() == "https" || url.host_str().is_some_and(is_loopback))
}

/// Checks that `token` can be sent in an `Authorization` header. The error does not contain the token.
pub fn validate_token(token: &str) -> Result<(), ApiError> {
    if (1..=1024).contains(&token.len()) && token.bytes().all(|byte| byte.is_ascii_graphic()) {
        return Ok(());
    }
    Err(ApiError::invalid_argument("the API token must be 1 to 1024 printable ASCII characters without spaces"))
}

impl Client {
    pub fn new(api_url: &str, token: &str) -> Result<Self, ApiError> {
        Self::with_options(api_url, token, &ClientOptions::default())
    }

    pub fn with_options(api_url: &str, token: &str, options: &ClientOptions) -> Result<Self, ApiError> {
        let api_url = parse_api_url(api_url)?;
        validate_token(token)?;
        let mut authorization = HeaderValue::try_from(format!("Bearer {token}")).expect("the token is printable ASCII");
        authorization.set_sensitive(true);

        let mut builder = reqwest::Client::builder()
            .no_proxy()
            // On one HTTP/2 connection, requests that wait would block probes and the bodies of other requests.
            .http1_only()
            // The default of 30 s would end a request whose body waits for a permit on the host.
            .tcp_user_timeout(None)
            .pool_idle_timeout(IDLE_TIMEOUT / 2)
            .redirect(reqwest::redirect::Policy::none())
            .connect_timeout(CONNECT_TIMEOUT);
        if let Some(certificates) = &options.loaded_tls_ca {
            builder = builder.tls_certs_only(certificates.clone());
        } else if let Some(path) = &options.tls_ca {
            builder = builder.tls_certs_only(load_certificates(path)?);
        } else if api_url.starts_with("http:") {
            // Loading the system's certificates is slow, and fails where there are none.
            builder = builder.tls_certs_only([]);
        }
        let http = builder.build().map_err(|error| {
            ApiError::invalid_argument(format!("cannot create a client for {api_url}: {}", get_root_cause(&error)))
        })?;
        Ok(Self {
            transport: options.transport.clone().unwrap_or_else(|| Arc::new(http.clone())),
            http,
            authorization,
            api_url,
            timeout: options.timeout,
            probe_timeout: None,
            silence_timeout: Duration::ZERO,
            peer_binding: None,
            restrictions: Vec::new(),
            probe: Arc::default(),
        })
    }

    /// Returns a client with the same connections whose calls fail after `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Returns a client whose calls fail unless the host first answers a probe within `probe_timeout`. A paused host
    /// accepts connections, and would otherwise use up the whole timeout.
    pub fn with_probe_timeout(&self, probe_timeout: Duration) -> Self {
        Self { probe_timeout: Some(probe_timeout), ..self.clone() }
    }

    /// Returns a client that extends its probe timeout until the host has answered none of the clones with a
    /// `silence_timeout` for that long. Their own requests may be what delays the host.
    pub fn with_silence_timeout(&self, silence_timeout: Duration) -> Self {
        Self { silence_timeout, ..self.clone() }
    }

    /// Returns a client for one host's calls to another. It sends `binding` as [`FORWARDED_HEADER`], and refuses a
    /// receiver that would ignore it.
    pub fn with_peer_binding(&self, binding: String) -> Self {
        Self { peer_binding: Some(binding), ..self.clone() }
    }

    /// Returns a client whose changes fail with `precondition_failed` unless their disk or snapshot has `version`.
    pub fn with_version(mut self, version: &str) -> Self {
        self.restrictions.push((VERSION_HEADER, version.to_owned()));
        self
    }

    /// Returns a client that sends [`CAPPED_LIMITS_HEADER`].
    pub fn with_capped_limits(mut self) -> Self {
        self.restrictions.push((CAPPED_LIMITS_HEADER, "1".to_owned()));
        self
    }

    /// Returns a client that sends [`crate::TENANT_SCOPE_HEADER`].
    pub fn with_tenant_scope(mut self, tenant: &str, name_prefix: &str) -> Self {
        self.restrictions.push((crate::TENANT_SCOPE_HEADER, format!("{tenant} {name_prefix}")));
        self
    }

    /// Returns a client with the same token and options for another host.
    pub fn with_api_url(&self, api_url: &str) -> Result<Self, ApiError> {
        Ok(Self { api_url: parse_api_url(api_url)?, probe: Arc::default(), ..self.clone() })
    }

    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    pub fn api_url(&self) -> &str {
        &self.api_url
    }

    pub async fn check_health(&self) -> Result<(), ApiError> {
        self.get_response(self.build_request(Method::GET, "/healthz")).await.map(drop)
    }

    /// Succeeds too if the disk exists with the same size.
    pub async fn create_disk(&self, name: &str, size: u64) -> Result<Creation, ApiError> {
        self.create_disk_with(name, &CreateRequest { size, labels: Labels::new(), tenant: None }).await
    }

    pub async fn create_disk_with(&self, name: &str, request: &CreateRequest) -> Result<Creation, ApiError> {
        self.send_request(self.build_disk_request(Method::PUT, name, "")?.json(request)).await
    }

    /// Returns the existing attachment if the disk is already awake on the selected host.
    pub async fn wake_disk(&self, name: &str, request: &WakeRequest) -> Result<Attachment, ApiError> {
        self.send_request(self.build_disk_request(Method::POST, name, "/wake")?.json(request)).await
    }

    /// Works on any host, and succeeds too if the disk is asleep.
    pub async fn sleep_disk(&self, name: &str) -> Result<Disk, ApiError> {
        self.sleep_attachment(name, &SleepQuery::default()).await
    }

    /// Like [`Self::sleep_disk`], but leaves the disk awake if its attachment is not the one in `query`.
    pub async fn sleep_attachment(&self, name: &str, query: &SleepQuery) -> Result<Disk, ApiError> {
        self.send_request(self.build_disk_request(Method::POST, name, "/sleep")?.query(query)).await
    }

    pub async fn get_disk_status(&self, name: &str) -> Result<DiskStatus, ApiError> {
        self.send_request(self.build_disk_request(Method::GET, name, "")?).await
    }

    /// Replaces the limits of an awake disk until it sleeps.
    pub async fn set_limits(&self, name: &str, limits: Limits) -> Result<Limits, ApiError> {
        self.send_request(self.build_disk_request(Method::PUT, name, "/limits")?.json(&limits)).await
    }

    pub async fn list_disks(&self, query: &ListQuery) -> Result<DiskPage, ApiError> {
        let labels: Vec<_> = query.labels.iter().map(|(key, value)| ("label", format!("{key}={value}"))).collect();
        self.send_request(self.build_request(Method::GET, "/v1/disks").query(query).query(&labels)).await
    }

    pub async fn list_all_disks(&self) -> Result<Vec<Disk>, ApiError> {
        self.find_all_disks(ListQuery::default()).await
    }

    pub async fn find_all_disks(&self, query: ListQuery) -> Result<Vec<Disk>, ApiError> {
        Ok(self.merge_disk_pages(query).await?.disks)
    }

    /// Reads every page of [`Self::list_disks`].
    pub async fn merge_disk_pages(&self, mut query: ListQuery) -> Result<DiskPage, ApiError> {
        let mut merged = DiskPage { disks: Vec::new(), damaged_names: Default::default(), next_after: None };
        loop {
            let page = self.list_disks(&query).await?;
            merged.disks.extend(page.disks);
            merged.damaged_names.extend(page.damaged_names);
            if page.next_after.is_none() {
                return Ok(merged);
            }
            query.after = page.next_after;
        }
    }

    pub async fn list_hosts(&self) -> Result<Vec<Host>, ApiError> {
        Ok(self.send_request::<HostList>(self.build_request(Method::GET, "/v1/hosts")).await?.hosts)
    }

    /// Describes the host that this client addresses, without a request to the object store.
    pub async fn get_host(&self) -> Result<Host, ApiError> {
        self.send_request(self.build_request(Method::GET, "/v1/host")).await
    }

    /// Like [`Self::get_host`], but a host whose store is slow answers before it has verified the peer binding. Success
    /// therefore does not show that both hosts serve the same store.
    pub async fn get_host_unverified(&self) -> Result<Host, ApiError> {
        self.send_request(self.build_request(Method::GET, "/v1/host").header(UNVERIFIED_HEADER, "1")).await
    }

    /// Makes the host do a share of another host's takeover. The engine encodes `request` and the result.
    pub async fn repack_share(&self, request: Bytes) -> Result<Bytes, ApiError> {
        self.post_bytes("/v1/host/repack", request).await
    }

    /// Waits for the host's takeover to advance some disks. The engine encodes `request` and the result.
    pub async fn get_disk_updates(&self, request: Bytes) -> Result<Bytes, ApiError> {
        self.post_bytes("/v1/host/disk-updates", request).await
    }

    async fn post_bytes(&self, path: &str, body: Bytes) -> Result<Bytes, ApiError> {
        let response = self.get_response(self.build_request(Method::POST, path).body(body)).await?;
        response.bytes().await.map_err(|error| self.convert_transport_error(&error))
    }

    /// Returns the host's metrics in the OpenMetrics text format.
    pub async fn get_metrics(&self) -> Result<String, ApiError> {
        let response = self.get_response(self.build_request(Method::GET, "/metrics")).await?;
        response.text().await.map_err(|error| self.convert_transport_error(&error))
    }

    pub async fn get_openapi_document(&self) -> Result<serde_json::Value, ApiError> {
        self.send_request(self.build_request(Method::GET, "/v1/openapi.json")).await
    }

    pub(crate) fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        let restrictions = if method.is_safe() { &[][..] } else { &self.restrictions };
        let request = self.http.request(method, format!("{}{path}", self.api_url)).timeout(self.timeout);
        let request = restrictions.iter().fold(request, |request, (name, value)| request.header(*name, value));
        match &self.peer_binding {
            Some(binding) => request.header(FORWARDED_HEADER, binding),
            None => request,
        }
    }

    /// Builds a request for `/v1/disks/{name}{suffix}`.
    pub(crate) fn build_disk_request(
        &self,
        method: Method,
        name: &str,
        suffix: &str,
    ) -> Result<RequestBuilder, ApiError> {
        Ok(self.build_request(method, &format!("/v1/disks/{}{suffix}", encode_name(name)?)))
    }

    pub(crate) async fn send_request<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T, ApiError> {
        let body = self.get_response(request).await?.bytes().await;
        serde_json::from_slice(&body.map_err(|error| self.convert_transport_error(&error))?).map_err(|error| {
            ApiError::new(ErrorKind::Internal, format!("the response of {} is not valid: {error}", self.api_url))
        })
    }

    /// Returns the response if its status is a success, and otherwise the error in its body.
    pub(crate) async fn get_response(&self, request: RequestBuilder) -> Result<Response, ApiError> {
        let request = request.build().map_err(|error| self.convert_transport_error(&error))?;
        if request.method() != Method::GET || self.probe_timeout.is_some() {
            return self.execute_with_deadline(request).await;
        }
        self.execute_request(request).await
    }

    /// Reads the host's clock, and makes `request` expire there before this call returns without the host's answer.
    async fn execute_with_deadline(&self, mut request: Request) -> Result<Response, ApiError> {
        let (start, timeout) = (Instant::now(), request.timeout().copied().unwrap_or(self.timeout));
        let probe_timeout = self.probe_timeout.unwrap_or(Duration::MAX).min(self.timeout);
        let probe = self.probe.join_or_send(self.read_clock());
        let probe = self.probe.wait_for_answer(probe, start + probe_timeout, self.silence_timeout);
        let result = tokio::time::timeout(self.timeout, probe).await.ok().flatten();
        let mut host_time = result.ok_or_else(|| self.describe_timeout(probe_timeout))??;
        self.record_answer();
        let mut deadline_count = 0;
        let result = loop {
            let remaining = timeout.saturating_sub(start.elapsed());
            *request.timeout_mut() = Some(remaining);
            if let Some(now) = host_time {
                let deadline = HeaderValue::try_from(now.compute_deadline(remaining).to_string());
                request.headers_mut().append(DEADLINE_HEADER, deadline.expect("a HostTime is ASCII"));
                deadline_count += 1;
            }
            let result = self.transmit_request(request.try_clone().expect("no request body is a stream")).await;
            // A process for which the request has no deadline refuses it, and returns its own clock.
            let refusal = result.as_ref().ok().filter(|response| response.status() == StatusCode::SERVICE_UNAVAILABLE);
            host_time = refusal.and_then(parse_clock);
            if host_time.is_none() || deadline_count == MAX_DEADLINE_COUNT {
                break result;
            }
        };
        result.iter().for_each(|_| self.record_answer());
        let Failure { error, may_still_arrive } = match self.check_response(result).await {
            Ok(response) => return Ok(response),
            Err(failure) => failure,
        };
        let path = request.url().as_str().strip_prefix(&self.api_url).unwrap_or_default();
        if may_still_arrive && request.method() != Method::GET && can_affect_later_requests(path) {
            tokio::time::sleep(timeout.saturating_sub(start.elapsed())).await;
        }
        Err(error)
    }

    fn record_answer(&self) {
        if !self.silence_timeout.is_zero() {
            self.probe.record_answer();
        }
    }

    async fn read_clock(&self) -> ProbeResult {
        // Every call that waits for this request applies its own timeout.
        let request = self.http.get(format!("{}/v1/host", self.api_url)).build();
        let response = self.execute_request(request.map_err(|error| self.convert_transport_error(&error))?).await?;
        let now = parse_clock(&response);
        // The connection is reused only once the body has been read.
        response.bytes().await.map_err(|error| self.convert_transport_error(&error))?;
        Ok(now)
    }

    /// Sends a GET, again if its connection is lost: a host closes its connections in an upgrade.
    async fn execute_request(&self, mut request: Request) -> Result<Response, ApiError> {
        let (start, timeout, mut attempt_count) = (Instant::now(), request.timeout().copied(), 1);
        loop {
            let result = self.transmit_request(request.try_clone().expect("a GET has no body")).await;
            if !matches!(result, Err(TransportError::Connection(_))) || attempt_count == MAX_GET_ATTEMPT_COUNT {
                return self.check_response(result).await.map_err(|failure| failure.error);
            }
            *request.timeout_mut() = timeout.map(|timeout| timeout.saturating_sub(start.elapsed()));
            attempt_count += 1;
        }
    }

    async fn transmit_request(&self, mut request: Request) -> Result<Response, TransportError> {
        request.headers_mut().insert(AUTHORIZATION, self.authorization.clone());
        self.transport.send_request(request).await
    }

    async fn check_response(&self, result: Result<Response, TransportError>) -> Result<Response, Failure> {
        let convert_error = |error: TransportError| Failure {
            may_still_arrive: !matches!(error, TransportError::NotSent(_) | TransportError::Handshake(_)),
            error: self.convert_transport_error(error),
        };
        let response = result.map_err(convert_error)?;
        let status = response.status();
        if self.peer_binding.is_some() {
            self.check_peer_response(&response).map_err(|error| Failure { error, may_still_arrive: false })?;
        }
        if status.is_success() {
            return Ok(response);
        }
        let body = response.bytes().await.map_err(|error| convert_error((&error).into()))?;
        let Ok(error) = serde_json::from_slice(&body) else {
            let message =
                format!("{} answered {status} without a wakedisk error; is it a wakedisk host?", self.api_url);
            // A proxy that has given up on the host answers like this.
            let may_still_arrive = status.is_server_error();
            return Err(Failure { error: ApiError::new(ErrorKind::Internal, message), may_still_arrive });
        };
        Err(Failure { error: self.normalize_error(status, error), may_still_arrive: false })
    }

    fn normalize_error(&self, status: StatusCode, error: ApiError) -> ApiError {
        let api_url = &self.api_url;
        if status == StatusCode::METHOD_NOT_ALLOWED || error.kind == ErrorKind::UnknownRoute {
            let message = format!(
                "the host at {api_url} does not know this request, and did nothing: upgrade it, or use another ({error})"
            );
            return ApiError::new(ErrorKind::UnknownRoute, message);
        }
        error
    }

    /// A probe precedes every request that has effects, so a host that would ignore the binding never receives one.
    fn check_peer_response(&self, response: &Response) -> Result<(), ApiError> {
        let cause = match response.status() {
            StatusCode::UNAUTHORIZED => "is running, but refuses this host's API token: give all hosts the same token",
            // The host has accepted the token, so any refusal concerns the forwarded request.
            _ if response.headers().contains_key(CHECKS_PEERS_HEADER) => return Ok(()),
            StatusCode::FORBIDDEN => "is running, but does not give this host's API token the scope `host`",
            status if status.is_success() => {
                "runs an older release, which cannot verify another host's store: upgrade it, or address it with --api"
            }
            _ => return Ok(()),
        };
        Err(ApiError::new(ErrorKind::PeerRefused, format!("the host at {} {cause}", self.api_url)))
    }

    pub(crate) fn convert_transport_error(&self, error: impl Into<TransportError>) -> ApiError {
        match error.into() {
            TransportError::Timeout => self.describe_timeout(self.timeout),
            // A host that is unreachable may be taken for dead.
            TransportError::Handshake(cause) if self.peer_binding.is_some() => {
                let (api_url, hint) = (&self.api_url, get_tls_hint(&cause));
                ApiError::new(ErrorKind::PeerRefused, format!("TLS with the host at {api_url} fails: {cause}{hint}"))
            }
            TransportError::NotSent(cause) | TransportError::Handshake(cause) | TransportError::Connection(cause) => {
                let (api_url, hint) = (&self.api_url, get_tls_hint(&cause));
                ApiError::new(ErrorKind::HostUnreachable, format!("cannot reach the host at {api_url}: {cause}{hint}"))
            }
        }
    }

    fn describe_timeout(&self, timeout: Duration) -> ApiError {
        let (api_url, timeout) = (&self.api_url, humantime::format_duration(timeout));
        ApiError::new(ErrorKind::HostUnreachable, format!("the host at {api_url} did not answer within {timeout}"))
    }
}

/// `cause` is the text of hyper or rustls.
fn get_tls_hint(cause: &str) -> &'static str {
    match cause {
        "invalid HTTP version parsed" => "; if the host has TLS, its URL must start with https://",
        _ if cause.starts_with("invalid peer certificate") => {
            "; tls-ca, or backup-tls-ca on a backup target, names the trusted authorities"
        }
        _ => "",
    }
}

struct Failure {
    error: ApiError,
    /// The request may have been sent, and the host has not answered it.
    may_still_arrive: bool,
}

fn parse_clock(response: &Response) -> Option<HostTime> {
    response.headers().get(CLOCK_HEADER)?.to_str().ok()?.parse().ok()
}

/// Encodes `name` as one path segment. The host validates it.
pub(crate) fn encode_name(name: &str) -> Result<String, ApiError> {
    // URL normalization removes these segments, even when they are percent-encoded.
    if matches!(name, "" | "." | "..") {
        return Err(ApiError::invalid_argument(format!("invalid name {name:?}: it must start with a letter or digit")));
    }
    Ok(utf8_percent_encode(name, NON_ALPHANUMERIC).to_string())
}

fn load_certificates(path: &Path) -> Result<Vec<Certificate>, ApiError> {
    let describe_error = |cause: String| {
        ApiError::invalid_argument(format!("cannot load certificates from {}: {cause}", path.display()))
    };
    let pem = std::fs::read(path).map_err(|error| describe_error(error.to_string()))?;
    let certificates = Certificate::from_pem_bundle(crate::trim_setting(&String::from_utf8_lossy(&pem)).as_bytes())
        .map_err(|error| describe_error(get_root_cause(&error)))?;
    if certificates.is_empty() { Err(describe_error("it has no PEM certificate".into())) } else { Ok(certificates) }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

    use super::*;

    #[tokio::test]
    async fn distinguishes_a_truncated_error_body_from_a_foreign_one() {
        for (content_length, expected_kind) in [(100, ErrorKind::HostUnreachable), (1, ErrorKind::Internal)] {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let client = Client::new(&listener.local_addr().unwrap().to_string(), "token").unwrap();
            let serve = async {
                let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
                while !lines.next_line().await.unwrap().unwrap().is_empty() {}
                let response = format!("HTTP/1.1 504 Gateway Timeout\r\ncontent-length: {content_length}\r\n\r\n{{");
                lines.get_mut().write_all(response.as_bytes()).await.unwrap();
            };
            assert_eq!(tokio::join!(client.get_host(), serve).0.unwrap_err().kind, expected_kind);
        }
    }

    #[test]
    fn normalizes_api_urls() {
        for text in ["http://host.invalid:7070", "host.invalid:7070", " HTTP://Host.invalid:7070/\n"] {
            assert_eq!(parse_api_url(text).as_deref(), Ok("http://host.invalid:7070"), "{text:?}");
        }
    }

    #[test]
    fn rejects_invalid_api_urls_without_showing_credentials() {
        for text in ["", "ftp://host.invalid", "host.invalid:99999", "host.invalid?a", "http://a:secret@host.invalid"] {
            let error = parse_api_url(text).unwrap_err();
            assert_eq!(error.kind, ErrorKind::InvalidArgument, "{text:?}");
            assert!(!error.message.contains("secret"), "{error}");
        }
    }

    #[test]
    fn only_https_and_loopback_urls_protect_the_token() {
        for url in ["https://host.invalid", "http://localhost:1", "http://127.0.0.2:1", "http://[::1]:1"] {
            assert!(!is_cleartext_network_url(url), "{url}");
        }
        for url in ["http://host.invalid", "http://192.0.2.1:1", "http://localhost.invalid", "http://[2001:db8::1]"] {
            assert!(is_cleartext_network_url(url), "{url}");
        }
    }

    #[test]
    fn name_remains_one_path_segment() {
        assert_eq!(encode_name("a/../b?c#\n").as_deref(), Ok("a%2F%2E%2E%2Fb%3Fc%23%0A"));
        assert!(encode_name("..").is_err());
    }
}
