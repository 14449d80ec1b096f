//! Signs the requests to one bucket, with the host's credentials or with a session of S3 Express One Zone.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use http::{HeaderValue, Method, StatusCode};
use object_store::aws::{AwsAuthorizer, AwsCredential, AwsCredentialProvider};
use object_store::client::{HttpClient, HttpRequest, HttpRequestBody};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::http_client::{MAX_DOCUMENT_SIZE, describe_error, fetch_response};
use super::refresher::{RETRY_INTERVAL, Refresher};
use super::responses::{Response, classify_failure, find_denied_deletion, parse_document};
use crate::StoreError;

/// What AWS grants.
const MAX_SESSION_DURATION: Duration = Duration::from_secs(300);
const MAX_ACCEPTED_CREDENTIAL_COUNT: usize = 3;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct SessionDocument {
    credentials: SessionCredentials,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct SessionCredentials {
    access_key_id: String,
    secret_access_key: String,
    session_token: String,
    expiration: String,
}

pub(super) struct Session {
    credential: AwsCredential,
    token: HeaderValue,
}

/// Credentials that a process passes to its successor. Has no `Debug` implementation, because it holds a secret.
#[derive(Clone, Serialize, Deserialize)]
pub struct AccessKey {
    key_id: String,
    secret_key: String,
    token: Option<String>,
}

/// The host's own credentials, which the clients of all its buckets share.
pub(super) struct Credentials {
    pub provider: AwsCredentialProvider,
    newest: Refresher<Arc<AwsCredential>>,
    /// Those that a store has accepted, most recently used first. Each may be allowed only some requests.
    accepted: Mutex<Vec<Arc<AwsCredential>>>,
    /// The last one whose rejection was logged.
    reported: Mutex<Option<Arc<AwsCredential>>>,
}

impl Credentials {
    pub fn new(provider: AwsCredentialProvider) -> Arc<Self> {
        let task_provider = provider.clone();
        // A provider answers from its own cache until five minutes before the expiration.
        let newest = Refresher::new("the credential service", move || {
            let provider = task_provider.clone();
            async move {
                let credential = provider
                    .get_credential()
                    .await
                    .map_err(|error| StoreError::NoCredentials(describe_error(&error)))?;
                let fields = [&credential.key_id, &credential.secret_key];
                let is_valid = fields.iter().all(|field| !field.is_empty())
                    && credential.token.iter().chain(fields).all(|field| HeaderValue::from_str(field).is_ok());
                is_valid
                    .then_some((credential, RETRY_INTERVAL))
                    .ok_or_else(|| StoreError::NoCredentials("its keys are malformed".to_owned()))
            }
        });
        Arc::new(Self { provider, newest, accepted: Mutex::default(), reported: Mutex::default() })
    }

    pub fn get_accepted_keys(&self) -> Vec<AccessKey> {
        let convert_credential = |credential: &Arc<AwsCredential>| {
            let AwsCredential { key_id, secret_key, token } = &**credential;
            AccessKey { key_id: key_id.clone(), secret_key: secret_key.clone(), token: token.clone() }
        };
        self.accepted.lock().iter().map(convert_credential).collect()
    }

    pub fn add_accepted_keys(&self, keys: &[AccessKey]) {
        for AccessKey { key_id, secret_key, token } in keys.iter().rev().cloned() {
            self.record_acceptance(Arc::new(AwsCredential { key_id, secret_key, token }));
        }
    }

    fn record_acceptance(&self, credential: Arc<AwsCredential>) {
        let mut accepted = self.accepted.lock();
        accepted.retain(|other| *other != credential);
        accepted.insert(0, credential);
        accepted.truncate(MAX_ACCEPTED_CREDENTIAL_COUNT);
    }
}

/// Sends requests with the host's own credentials.
pub(super) struct Signer {
    client: HttpClient,
    region: String,
    is_requester_paying: bool,
    credentials: Arc<Credentials>,
}

impl Signer {
    pub fn new(client: HttpClient, region: String, is_requester_paying: bool, credentials: Arc<Credentials>) -> Self {
        Self { client, region, is_requester_paying, credentials }
    }

    /// Repeats a rejected request with earlier keys: the newest may be mistyped, not yet active or read-only.
    async fn send_request(&self, request: HttpRequest, max_size: usize) -> Result<Response, StoreError> {
        let Credentials { newest, accepted, reported, .. } = &*self.credentials;
        let mut credential = newest.get_value().await?;
        let previous_credentials =
            Vec::from_iter(accepted.lock().iter().filter(|other| **other != credential).cloned());
        let request_copy = (!previous_credentials.is_empty()).then(|| request.clone());
        // The only POST is the bulk delete. The body of another successful response can be an object's content.
        let is_deletion = request.method() == Method::POST;
        let find_rejection = |response: &Response| match is_rejected(response) {
            true => Some(classify_failure(response)),
            false => is_deletion.then(|| find_denied_deletion(response)).flatten(),
        };
        let mut response = self.send_signed_request(request, &credential, max_size).await?;
        let mut rejection = find_rejection(&response);
        if let Some((request, error)) = request_copy.zip(rejection.clone()) {
            for previous_credential in previous_credentials {
                let next_response = self.send_signed_request(request.clone(), &previous_credential, max_size).await?;
                if find_rejection(&next_response).is_some() {
                    continue;
                }
                if reported.lock().replace(credential.clone()).is_none_or(|reported| reported != credential) {
                    let key_id = &credential.key_id;
                    tracing::warn!(key_id, %error, "the new credentials fail; the previous ones stay in use");
                }
                (response, credential, rejection) = (next_response, previous_credential, None);
                break;
            }
        }
        if response.status().is_success() && rejection.is_none() {
            self.credentials.record_acceptance(credential);
        }
        blame_failed_renewal(response, newest)
    }

    async fn send_signed_request(
        &self,
        mut request: HttpRequest,
        credential: &AwsCredential,
        max_size: usize,
    ) -> Result<Response, StoreError> {
        // The store verifies each upload by its CRC, which is 30 times as fast as the SHA-256 of a signed payload.
        // `object_store` signs for S3 Express as "s3" too: with "s3express" it would encode the path twice.
        AwsAuthorizer::new(credential, "s3", &self.region)
            .with_sign_payload(false)
            .with_request_payer(self.is_requester_paying)
            .try_authorize(&mut request, None)
            .map_err(|error| StoreError::Rejected(describe_error(&error)))?;
        fetch_response(&self.client, request, max_size).await
    }

    /// Returns a session, and when to renew it. With `is_optional`, a server that has no sessions gives `None`.
    /// `has_granted` records whether it has ever granted one, after which only its own word shows that it has none.
    async fn create_session(
        &self,
        url: &str,
        is_optional: bool,
        has_granted: &AtomicBool,
    ) -> Result<(Option<Arc<Session>>, Duration), StoreError> {
        // Without the mode, AWS grants read-only keys a read-only session, and the previous keys are not tried.
        let request = http::Request::get(format!("{url}?session"))
            .header("x-amz-create-session-mode", "ReadWrite")
            .body(HttpRequestBody::empty());
        let request = request.map_err(|error| StoreError::Rejected(error.to_string()))?;
        let response = self.send_request(request, MAX_DOCUMENT_SIZE).await?;
        if let Some((session, duration)) = parse_session(&response, SystemTime::now()) {
            has_granted.store(true, Relaxed);
            return Ok((Some(Arc::new(session)), duration / 2));
        }
        let error = classify_failure(&response);
        let has_no_sessions = match error {
            _ if has_granted.load(Relaxed) => response.status() == StatusCode::NOT_IMPLEMENTED,
            StoreError::Rejected(_) => true,
            StoreError::Throttled => false,
            _ => !response.status().is_server_error(),
        };
        if is_optional && has_no_sessions { Ok((None, MAX_SESSION_DURATION)) } else { Err(error) }
    }
}

/// Returns the session in the response to CreateSession, and its remaining duration.
pub(super) fn parse_session(response: &Response, now: SystemTime) -> Option<(Session, Duration)> {
    let fields = parse_document::<SessionDocument>(response, "CreateSessionResult")?.credentials;
    let mut token = HeaderValue::from_str(&fields.session_token).ok()?;
    token.set_sensitive(true);
    HeaderValue::from_str(&fields.access_key_id).ok().filter(|_| response.status() == StatusCode::OK)?;
    let credential = AwsCredential { key_id: fields.access_key_id, secret_key: fields.secret_access_key, token: None };
    // If the clocks disagree, the store's rejection of an expired session requests the next one.
    let duration = humantime::parse_rfc3339(&fields.expiration).ok().and_then(|end| end.duration_since(now).ok());
    Some((Session { credential, token }, duration.unwrap_or(MAX_SESSION_DURATION).min(MAX_SESSION_DURATION)))
}

/// Whether the store may have refused the request's credentials. An expired token gets 400.
fn is_rejected(response: &Response) -> bool {
    matches!(response.status(), StatusCode::BAD_REQUEST | StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN)
}

/// If the store rejects credentials that could not be renewed, the service that renews them is at fault.
fn blame_failed_renewal<T: Clone + Send + Sync + 'static>(
    response: Response,
    refresher: &Refresher<T>,
) -> Result<Response, StoreError> {
    match is_rejected(&response).then(|| refresher.request_refresh()).flatten() {
        Some(StoreError::NoCredentials(cause) | StoreError::Rejected(cause)) => {
            Err(StoreError::NoCredentials(format!("{cause}; {}", classify_failure(&response))))
        }
        _ => Ok(response),
    }
}

/// Sends signed requests to one bucket.
pub(super) struct BucketClient {
    signer: Arc<Signer>,
    /// Set for a zonal bucket. Yields `None` if its server has no sessions.
    sessions: Option<Refresher<Option<Arc<Session>>>>,
}

impl BucketClient {
    pub fn new(signer: Signer) -> Self {
        Self { signer: Arc::new(signer), sessions: None }
    }

    /// `is_optional` allows for servers other than AWS, which accept the host's own credentials.
    pub fn with_sessions(self, bucket_url: String, is_optional: bool) -> Self {
        let (signer, has_granted) = (self.signer.clone(), Arc::new(AtomicBool::new(false)));
        let sessions = Refresher::new("CreateSession", move || {
            let (signer, bucket_url, has_granted) = (signer.clone(), bucket_url.clone(), has_granted.clone());
            async move { signer.create_session(&bucket_url, is_optional, &has_granted).await }
        });
        Self { sessions: Some(sessions), ..self }
    }

    pub fn get_credentials(&self) -> Arc<Credentials> {
        self.signer.credentials.clone()
    }

    /// Fails if the response's body exceeds `max_size`.
    pub async fn send_request(&self, mut request: HttpRequest, max_size: usize) -> Result<Response, StoreError> {
        if let Some(sessions) = &self.sessions
            && let Some(session) = sessions.get_value().await?
        {
            request.headers_mut().insert("x-amz-s3session-token", session.token.clone());
            let response = self.signer.send_signed_request(request, &session.credential, max_size).await?;
            return blame_failed_renewal(response, sessions);
        }
        let result = self.signer.send_request(request, max_size).await;
        // The server may require sessions, and have refused one for a cause that has passed.
        if let Some(sessions) = self.sessions.as_ref().filter(|_| result.as_ref().is_ok_and(is_rejected)) {
            sessions.request_refresh();
        }
        result
    }
}
