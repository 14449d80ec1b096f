//! Ends each request when its caller gives up: at its deadline, at a timeout error or when the connection closes.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use wakedisk_api::{DEADLINE_HEADER, ErrorKind, HostTime};
use wakedisk_engine::RequestScope;

use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};

pub async fn enforce_deadline(State(daemon): State<Arc<Daemon>>, request: Request, next: Next) -> HostResult<Response> {
    let header = request.headers().get(DEADLINE_HEADER);
    let deadline = header.map(|value| String::from_utf8_lossy(value.as_bytes()).parse::<HostTime>()).transpose()?;
    let now = daemon.read_clock();
    // A connection does not outlive its process, so another clock means a load balancer or a restart, not a delay.
    let deadline = deadline.filter(|deadline| deadline.clock_id == now.clock_id).map(|deadline| deadline.time);
    if deadline.is_some_and(|deadline| now.time >= deadline) {
        let (method, path, name) = (request.method(), request.uri().path(), &daemon.name);
        let message = format!("{method} {path} reached host {name} after its deadline, and was not run");
        return Err(HostError::new(ErrorKind::Timeout, message));
    }
    Ok(RequestScope::run_request(deadline, next.run(request)).await)
}
