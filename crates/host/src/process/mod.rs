//! The daemon's process: its start, its signals and hand-overs, and its exit.

mod components;
pub mod config_check;
mod credentials;
pub mod handover;
mod listeners;
pub mod log_server;
mod master_keys;
mod serve;
mod start;
mod stop;

use self::handover::write_failure_report;
use crate::settings::config_file::HostArgs;
use crate::signals::TerminationSignals;

/// Runs the daemon until a termination signal or a hand-over. Once it is ready, it prints `listening on URL` on standard output.
pub async fn run(args: HostArgs) -> anyhow::Result<()> {
    let result = run_daemon(&args).await;
    if let Err(error) = &result
        && args.is_replacement()
        && let Some(socket_directory) = args.find_socket_directory()
    {
        write_failure_report(&socket_directory, error);
    }
    result
}

async fn run_daemon(args: &HostArgs) -> anyhow::Result<()> {
    let mut signals = TerminationSignals::register_for_daemon()?;
    let mut process = start::start_process(args, &mut signals).await?;
    let cause = serve::serve_until_stop(&mut process, &mut signals).await?;
    stop::stop_process(process, cause, &mut signals).await
}
