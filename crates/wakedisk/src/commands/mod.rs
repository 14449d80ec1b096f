//! Commands that call the HTTP API. A new one implements [`Action`] and is registered in `main.rs`.

pub mod backup;
pub mod config;
pub mod deletion;
pub mod disks;
pub mod finalize;
pub mod hosts;
pub mod lifecycle;
pub mod lost_log;
pub mod maintenance;
pub mod names;
pub mod status;
pub mod tenants;
pub mod trace;
pub mod transfers;
pub mod upgrade;
pub mod usage;

use std::time::Duration;

use serde::Serialize;
use wakedisk_api::{ApiError, Client, ClientArgs, ClientOptions, ErrorKind};

use crate::output::print_text;

/// The arguments of one client command, the calls that it makes, and its output for people.
pub trait Action: clap::Args {
    /// What `--json` prints.
    type Output: Serialize;

    /// How much longer than its `--api-timeout` a host may take. It extends the default of `--timeout`.
    const EXTRA_TIMEOUT: Duration = Duration::ZERO;

    async fn execute(&self, client: &Client) -> anyhow::Result<Self::Output>;

    fn format_output(&self, output: &Self::Output) -> String;

    /// Decides the exit status, after `output` has been printed.
    fn check_output(&self, _output: &Self::Output) -> anyhow::Result<()> {
        Ok(())
    }
}

/// Adds the flags that all client commands share to the arguments `A`.
#[derive(clap::Args)]
pub struct ClientCommand<A: Action> {
    #[command(flatten)]
    action: A,
    /// Print the result, or the error, as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    client: ClientArgs,
}

impl<A: Action> ClientCommand<A> {
    pub fn get_timeout(&self) -> Duration {
        self.client.timeout.unwrap_or(ClientOptions::default().timeout + A::EXTRA_TIMEOUT)
    }

    fn create_client(&self) -> Result<Client, ApiError> {
        Ok(self.client.create_client()?.with_timeout(self.get_timeout()))
    }

    pub async fn run(self) -> anyhow::Result<()> {
        match async { self.action.execute(&self.create_client()?).await }.await {
            Ok(output) => {
                let text =
                    if self.json { serde_json::to_string_pretty(&output)? } else { self.action.format_output(&output) };
                print_text(&text)?;
                self.action.check_output(&output)
            }
            Err(error) if self.json => {
                let kind = error.downcast_ref::<ApiError>().map_or(ErrorKind::Internal, |error| error.kind);
                let body = serde_json::json!({ "error": ApiError::new(kind, format!("{error:#}")) });
                print_text(&serde_json::to_string_pretty(&body)?)?;
                Err(error)
            }
            Err(error) => Err(error),
        }
    }
}
