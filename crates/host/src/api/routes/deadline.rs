//! Ends each request when its caller gives up: at its deadline, at a timeout error or when the connection closes.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use wakedisk_api::{CLOCK_HEADER, DEADLINE_HEADER, ErrorKind, HostTime};
use wakedisk_engine::RequestScope;

use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};

pub async fn enforce_deadline(State(daemon): State<Arc<Daemon>>, request: Request, next: Next) -> HostResult<Response> {
    let mut deadlines = Vec::new();
    for value in request.headers().get_all(DEADLINE_HEADER) {
        // A proxy may join the lines of a repeated header.
        for text in String::from_utf8_lossy(value.as_bytes()).split(',') {
            deadlines.push(text.trim().parse::<HostTime>()?);
        }
    }
    let now = daemon.read_clock();
    let deadline = deadlines.iter().find(|deadline| deadline.clock_id == now.clock_id).map(|deadline| deadline.time);
    let (method, path, name) = (request.method(), request.uri().path(), &daemon.name);
    if deadline.is_none() && !deadlines.is_empty() && !method.is_safe() {
        let message = format!("{method} {path} reached host {name} with another process's deadline, and was not run");
        let error = HostError::new(ErrorKind::HostUnavailable, message);
        return Ok(([(CLOCK_HEADER, now.to_string())], error).into_response());
    }
    if deadline.is_some_and(|deadline| now.time >= deadline) {
        let message = format!("{method} {path} reached host {name} after its deadline, and was not run");
        return Err(HostError::new(ErrorKind::Timeout, message));
    }
    Ok(RequestScope::run_request(deadline, next.run(request)).await)
}
