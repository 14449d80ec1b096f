//! Starts a handler only once its JSON body has arrived in time, and again if its disk moved, or its host was
//! upgraded, during forwarding.

use std::sync::Arc;
use std::time::Duration;

use axum::body::to_bytes;
use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use tokio::time::{Instant, sleep, timeout};
use wakedisk_api::{ErrorKind, IDLE_TIMEOUT};

use super::audit::AuditDetails;
use crate::daemon::Daemon;
use crate::error::{HolderChanged, HostError, HostResult};

const MAX_JSON_BODY_SIZE: usize = 64 << 10;
/// The routes whose handlers read a larger body themselves. None is forwarded.
const BINARY_ROUTES: [&str; 2] = ["/v1/imports/{id}/data", "/v1/host/repack"];
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub async fn run_attempts(
    State(daemon): State<Arc<Daemon>>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> HostResult<Response> {
    if BINARY_ROUTES.contains(&route.as_str()) {
        return Ok(next.run(request).await);
    }
    let (parts, body) = request.into_parts();
    let describe_timeout = |cause: &str| {
        HostError::new(ErrorKind::Timeout, format!("{} {} {cause}, and was not run", parts.method, parts.uri.path()))
    };
    let describe_body_error = |cause: String| {
        HostError::invalid_argument(format!("cannot read a body of at most {MAX_JSON_BODY_SIZE} bytes: {cause}"))
    };
    let body_timeout = daemon.engine.get_remaining_request_time().unwrap_or(Duration::MAX).min(IDLE_TIMEOUT);
    let body = timeout(body_timeout, to_bytes(body, MAX_JSON_BODY_SIZE)).await;
    if daemon.engine.check_request_scope().is_err() || body.is_err() && body_timeout < IDLE_TIMEOUT {
        return Err(describe_timeout("was incomplete at its deadline"));
    }
    let body = body.map_err(|_| describe_body_error(format!("it did not arrive within {IDLE_TIMEOUT:?}")))?;
    let body = body.map_err(|error| describe_body_error(error.to_string()))?;
    if let Some(details) = parts.extensions.get::<Arc<AuditDetails>>() {
        details.json_body.get_or_init(|| body.clone());
    }
    let start = Instant::now();
    loop {
        let response = next.clone().run(Request::from_parts(parts.clone(), body.clone().into())).await;
        if response.extensions().get::<HolderChanged>().is_none() {
            return Ok(response);
        }
        sleep(RETRY_DELAY).await;
        if daemon.engine.check_request_scope().is_err() || start.elapsed() >= daemon.config.api_timeout {
            return Err(describe_timeout("did not find the process that serves its disk or host in time"));
        }
    }
}
