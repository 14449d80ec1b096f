//! The takeover of a log whose records are on log servers.

mod clean_up;
mod proofs;
mod reads;
mod salvage;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use wakedisk_engine::{Disk, EngineConfig, EngineError};
use wakedisk_test_support::{LogFault, LogServers};

use super::script::*;
use crate::fixture::{Cluster, Host};

/// The holder's servers confirm it for a minute without a heartbeat. The peer has no `log_servers`.
async fn start_scenario() -> Scenario {
    start_configured_scenario(|_| {}).await
}

async fn start_configured_scenario(configure_holder: impl FnOnce(&mut EngineConfig)) -> Scenario {
    let log_servers = LogServers::new(3);
    let urls = log_servers.list_urls();
    let configure = |config: &mut EngineConfig| {
        config.log_servers = urls;
        configure_holder(config);
    };
    Scenario::start_in_cluster(Cluster { log_servers: Some(log_servers), ..Cluster::default() }, configure).await
}

/// Applies `fault` to the requests of `kind` that `host` sends to the servers `indices`.
fn set_fault(host: &Host, indices: &[usize], kind: &'static str, fault: LogFault) {
    for index in indices {
        let fault = fault.clone();
        host.server_connections.0[*index]
            .set_interceptor(move |request| (request.get_kind() == kind).then(|| fault.clone()));
    }
}

/// Flushes `blocks` to the servers 0 and 1. Neither server 2 nor the main bucket learns of it, or of any later change.
async fn flush_to_two_servers(scenario: &mut Scenario, blocks: impl IntoIterator<Item = u64>) {
    scenario.holder.cut_off_store();
    set_fault(&scenario.holder, &[2], "append", LogFault::LoseRequest);
    scenario.write_and_flush(blocks).await;
}

/// Starts a forced wake of `disk` on the peer, and asserts that it waits for a cause that contains `expected_cause`.
async fn start_stalled_wake(scenario: &Scenario, expected_cause: &str) -> impl Future<Output = Arc<Disk>> + use<> {
    let mut wake = Box::pin(start_forced_wake(&scenario.peer, "disk"));
    assert!(timeout(Duration::from_secs(30), &mut wake).await.is_err(), "the wake has returned");
    let cause = scenario.peer.engine.get_takeover_stall().expect("no stall is reported");
    assert!(cause.contains(expected_cause), "cause={cause}");
    let claim = scenario.get_descriptor().claim.unwrap();
    assert!(claim.is_stalled && claim.status.contains(expected_cause), "claim={claim:?}");
    wake
}

fn assert_damaged<T>(result: Result<T, EngineError>) {
    let error = result.err();
    assert!(matches!(error, Some(EngineError::Damaged(_))), "error={error:?}");
}
