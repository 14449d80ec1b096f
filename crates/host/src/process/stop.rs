//! The graceful stop of the process, and what a replaced one does for its successor before it exits.

use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use futures::FutureExt;

use super::handover::{leave_successor_group, supervise_successors};
use super::serve::StopCause;
use super::start::Process;
use crate::daemon::Daemon;
use crate::export::restart;
use crate::signals::{ABORT_MESSAGE, TerminationSignals, get_forwarded_signal};

const SHUTDOWN_REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// How long responses in flight may take once every disk is asleep.
const RESPONSE_GRACE: Duration = Duration::from_secs(1);

pub async fn stop_process(process: Process, cause: StopCause, signals: &mut TerminationSignals) -> anyhow::Result<()> {
    let Process { daemon, sockets, mut control, servers, transfer, has_predecessor, .. } = process;
    let (is_replaced, successor) = (matches!(cause, StopCause::Replaced), control.started_process.take());
    let successor_group = successor.as_ref().filter(|_| control.is_awaited_by_init).map(|process| process.spawned_pid);
    drop((control, servers));
    let mut is_successor_stopping = false;
    let wait_for_abort = async {
        if is_replaced {
            let signal = get_forwarded_signal(signals.receive().await);
            // The signal was meant for the service, which the started process now is.
            successor.iter().for_each(|process| process.send_signal(signal));
            is_successor_stopping = true;
        }
        signals.receive_abort(has_predecessor || is_replaced).await;
    };
    tracing::info!("shutting down: making every completed write durable");
    let result = tokio::select! {
        biased;
        () = wait_for_abort => bail!(ABORT_MESSAGE),
        result = transfer.then(|()| restart::shut_down(&daemon.exports)) => result,
        () = report_shutdown_progress(&daemon) => Ok(()),
        failure = daemon.engine.wait_for_failure() => Err(anyhow!("the engine stopped: {failure}")),
    };
    if let Some(process_group) = successor_group {
        let error = result.err().map(|error| format!("{error:#}"));
        tracing::info!(error, "waiting for the new process, since the container's init may exit with this one");
        return supervise_successors(process_group, signals).await;
    }
    // A supervisor may kill the remaining processes once this one has exited.
    if let Some(process) = successor.as_ref().filter(|_| is_successor_stopping) {
        process.wait_for_exit().await;
    }
    if successor.is_some() {
        leave_successor_group();
    }
    if !is_replaced {
        // A directory that remains is used by the next process.
        drop(sockets.run_job(|directory| directory.journals.close()).await);
    }
    result?;
    let server_result = match cause {
        StopCause::Signal(server) => {
            server.handle.stop_gracefully(RESPONSE_GRACE).await;
            server.task.await
        }
        StopCause::ServerEnded(result) => result,
        StopCause::Replaced => return Ok(()),
    };
    server_result?.context("the API server failed")
}

async fn report_shutdown_progress(daemon: &Daemon) {
    loop {
        tokio::time::sleep(SHUTDOWN_REPORT_INTERVAL).await;
        let host = daemon.get_host();
        tracing::warn!(
            awake_disk_count = host.awake_disk_count,
            store_error = host.error,
            "still shutting down; SIGINT or SIGQUIT stops at once and can lose writes that were not flushed"
        );
    }
}
