//! Runs another host's request only if it is for this process and comes from a host of the same store.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use quick_cache::sync::Cache;
use wakedisk_api::{ApiError, CHECKS_PEERS_HEADER, ErrorKind, FORWARDED_HEADER, UNVERIFIED_HEADER};
use wakedisk_engine::{BindingError, PeerBinding};

use crate::cluster::peers::{MAX_PEER_COUNT, PROBE_TIMEOUT};
use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};

pub struct BindingVerifier {
    daemon: Arc<Daemon>,
    /// Only the first request with each binding reads the store.
    verified: Cache<PeerBinding, ()>,
}

impl BindingVerifier {
    pub fn new(daemon: Arc<Daemon>) -> Arc<Self> {
        Arc::new(Self { daemon, verified: Cache::new(MAX_PEER_COUNT) })
    }

    async fn verify_header(&self, header: &str) -> HostResult<()> {
        let verify = async {
            let binding: PeerBinding = header.parse()?;
            self.verified.get_or_insert_async(&binding, self.daemon.engine.verify_binding(binding)).await
        };
        verify.await.map_err(|error| match error {
            // The sender reads the head, or lists the hosts, again.
            BindingError::WrongReceiver(id) if Some(id) == *self.daemon.exports.predecessor_log_id.lock() => {
                if !self.daemon.engine.has_live_predecessor() {
                    ApiError::from_upgraded_process(&self.daemon.name).into()
                } else {
                    ApiError::from_running_handover(&self.daemon.name).into()
                }
            }
            BindingError::WrongReceiver(_) => ApiError::from_replaced_process(&self.daemon.api_url).into(),
            BindingError::MissingLogIds | BindingError::UnknownSender(_) => {
                let message = format!("host {} refused another host's request: {error}", self.daemon.name);
                HostError::new(ErrorKind::PeerRefused, message)
            }
        })
    }

    /// The verification continues when the probe times out, and its result serves later requests.
    ///
    /// Only a probe that `allows_unverified` gets an answer however slow the store is.
    async fn verify_probe_header(self: &Arc<Self>, header: &str, allows_unverified: bool) -> HostResult<()> {
        let (verifier, header) = (self.clone(), header.to_owned());
        let verification = self
            .daemon
            .environment
            .run_detached(async move { verifier.daemon.run_with_timeout(verifier.verify_header(&header)).await });
        if allows_unverified {
            tokio::time::timeout(PROBE_TIMEOUT / 2, verification).await.unwrap_or(Ok(()))
        } else {
            verification.await
        }
    }
}

pub async fn check_binding(
    State(verifier): State<Arc<BindingVerifier>>,
    request: Request,
    next: Next,
) -> HostResult<Response> {
    // `/healthz` needs no token, so it must not cause a store request.
    if let Some(header) = request.headers().get(FORWARDED_HEADER).filter(|_| request.uri().path() != "/healthz") {
        let header = header.to_str().unwrap_or_default();
        if request.method().is_safe() && request.uri().path() == "/v1/host" {
            verifier.verify_probe_header(header, request.headers().contains_key(UNVERIFIED_HEADER)).await?;
        } else if request.method().is_safe() {
            verifier.daemon.run_query(verifier.verify_header(header)).await?;
        } else {
            verifier.daemon.run_with_timeout(verifier.verify_header(header)).await?;
            verifier.daemon.engine.check_request_scope()?;
        }
    }
    Ok(([(CHECKS_PEERS_HEADER, "1")], next.run(request).await).into_response())
}
