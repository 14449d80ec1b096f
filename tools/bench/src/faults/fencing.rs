//! A takeover that races the holder's lease.
//!
//! The lease lasts 0.5 s, and random guests rarely force a wake so soon after a partition begins. Here one machine does
//! both, and flushes as soon as the wake has returned.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};
use wakedisk_api::{Attachment, Client, HostState, WakeRequest};
use wakedisk_block::{BLOCK_SIZE, BlockDevice};

use super::host_faults::Links;
use super::link::LinkState;
use super::machine::SupervisedHost;
use super::record::RecordStream;

const DISK_SIZE: u64 = 1 << 20;
/// The longest wait for each step, any of which another fault can stall.
const STEP_TIMEOUT: Duration = Duration::from_secs(5);
const FLUSH_INTERVAL: Duration = Duration::from_millis(5);
/// The time for which the partition outlasts the wake.
const PARTITION_EXTENSION: Duration = Duration::from_millis(500);
/// Twice the commit lease. After a slower wake, a recoverer that ignores the lease would go unnoticed.
const FAST_WAKE_DURATION: Duration = Duration::from_secs(1);

/// Returns a guest of the new disk `name` on `host`, whose lease a commit has just renewed, and a client of a peer.
async fn prepare_race(host: &SupervisedHost, name: &str) -> Result<(wakedisk_nbd::Client, Client)> {
    let client = host.get_client();
    let hosts = client.list_hosts().await?.into_iter();
    let peers = hosts.filter(|peer| peer.state == HostState::Healthy && peer.name != host.name());
    let peer = client.with_api_url(&peers.choose(&mut rand::rng()).context("no healthy peer")?.api_url)?;
    client.create_disk(name, DISK_SIZE).await?;
    let guest = wakedisk_nbd::Client::connect(&client.wake_disk(name, &WakeRequest::default()).await?.uri).await?;
    guest.write(0, vec![1; BLOCK_SIZE].into()).await?;
    guest.flush().await?;
    Ok((guest, peer.with_timeout(STEP_TIMEOUT)))
}

/// Partitions `host` from its peers, and in half of the cases from the store, and takes one of its disks by force.
pub async fn race_takeover(host: &SupervisedHost, links: &Links, stream: &RecordStream) {
    let name = format!("fencing-{}", rand::random::<u32>());
    let Ok(Ok((guest, peer))) = timeout(STEP_TIMEOUT, prepare_race(host, &name)).await else { return };
    let store_state = if rand::random() { LinkState::Blocked } else { LinkState::Connected };
    links.set_states(LinkState::Refusing, store_state);
    tracing::info!(host = host.name(), name = "takeover_race", disk = name, ?store_state, "fault");
    stream.add_count("fault_takeover_race");

    // These flushes make the host renew its lease for as long as it can.
    let use_lease = async {
        while guest.flush().await.is_ok() {
            sleep(FLUSH_INTERVAL).await;
        }
        std::future::pending().await
    };
    let (start, request) = (Instant::now(), WakeRequest { force: true, ..WakeRequest::default() });
    let wake_result = tokio::select! {
        result = peer.wake_disk(&name, &request) => result,
        result = use_lease => result,
    };
    let wake_duration = start.elapsed();
    let end_partition = async {
        sleep(PARTITION_EXTENSION).await;
        links.set_states(LinkState::Connected, LinkState::Connected);
    };
    let (flush_result, ()) = tokio::join!(timeout(STEP_TIMEOUT, guest.flush()), end_partition);
    if let Ok(Attachment { host: new_holder, .. }) = wake_result {
        stream.add_count(if wake_duration < FAST_WAKE_DURATION { "fast_raced_wake" } else { "slow_raced_wake" });
        if matches!(flush_result, Ok(Ok(()))) {
            stream.report_problem(format!(
                "ZombieFlush: a flush of {name} succeeded on {} after its wake on {new_holder}, which took {wake_duration:?}",
                host.name()
            ));
        }
    }
    let delete_disk = async {
        guest.disconnect().await;
        host.get_client().sleep_disk(&name).await?;
        peer.sleep_disk(&name).await?;
        peer.purge_disk(&name, None).await
    };
    let _ = timeout(STEP_TIMEOUT, delete_disk).await;
}
