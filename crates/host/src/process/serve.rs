//! The running process, until a signal, a failure or a hand-over.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use anyhow::bail;
use futures::FutureExt;
use tokio::task::JoinError;

use super::handover::SuccessorProcess;
use super::listeners::{HANDOVER_RESPONSE_GRACE, Server};
use super::start::Process;
use crate::api::routes::RequestGate;
use crate::daemon::Daemon;
use crate::export::journal_restoration::restore_deleted_journals;
use crate::export::resumption::resume_exports;
use crate::signals::TerminationSignals;

const SOCKET_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub enum StopCause {
    /// The server still runs.
    Signal(Server),
    ServerEnded(Result<io::Result<()>, JoinError>),
    /// A successor has the disks.
    Replaced,
}

/// Fails if the engine has stopped, which leaves nothing that a graceful stop could do.
pub async fn serve_until_stop(process: &mut Process, signals: &mut TerminationSignals) -> anyhow::Result<StopCause> {
    let daemon = process.daemon.clone();
    loop {
        let mut server = process.early_server.take().unwrap_or_else(|| process.servers.start_server());
        let wait_for_successor = async {
            process.transfer.clone().await;
            tokio::select! {
                successor = process.control.wait_for_successor() => successor,
                never = monitor_socket_directory(&daemon) => match never {},
            }
        };
        let successor = tokio::select! {
            _ = signals.receive() => return Ok(StopCause::Signal(server)),
            result = &mut server.task => return Ok(StopCause::ServerEnded(result)),
            failure = daemon.engine.wait_for_failure() => bail!("the engine stopped: {failure}"),
            successor = wait_for_successor => successor,
        };
        let is_complete = tokio::select! {
            is_complete = hand_over(process, server, successor) => is_complete,
            failure = daemon.engine.wait_for_failure() => bail!("the engine stopped: {failure}"),
        };
        if is_complete {
            return Ok(StopCause::Replaced);
        }
        // The successor may have died with some of the disks.
        tokio::spawn(resume_exports(daemon.exports.clone()).map(drop));
    }
}

/// Returns false if `successor` has died.
async fn hand_over(process: &mut Process, server: Server, mut successor: SuccessorProcess) -> bool {
    let Process { control, servers, early_server, .. } = process;
    // The successor shares the listener. Until it accepts connections, they wait in the backlog.
    tokio::join!(biased; server.handle.stop_gracefully(HANDOVER_RESPONSE_GRACE), control.pass_api_listener(&mut successor));
    drop(server.task.await);
    let gate = RequestGate { is_ready: servers.gate.is_ready.clone(), ..RequestGate::default() };
    let _guard = gate.has_transfer_ended.clone().drop_guard();
    control.hand_over(successor, &mut || *early_server = Some(servers.start_server_with_gate(gate.clone()))).await
}

/// Keeps the host's state current while no wake arrives, and restores deleted journals.
async fn monitor_socket_directory(daemon: &Daemon) -> Infallible {
    let mut restoration = tokio::spawn(async {});
    loop {
        let _ = daemon.exports.check_sockets().await;
        // It can wait for a disk's lock.
        if restoration.is_finished() {
            let exports = daemon.exports.clone();
            restoration = tokio::spawn(async move { restore_deleted_journals(&exports).await });
        }
        tokio::time::sleep(SOCKET_CHECK_INTERVAL).await;
    }
}
