//! A host with the cluster's token on a copy of its bucket, or on a wrong one, that destroys what it finds there.
//!
//! Nothing that it does is recorded, so any effect on the cluster shows as a violation or an unexplained error.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use rand::random_range;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use wakedisk_api::{ApiError, Client, ErrorKind, GcRequest, WakeRequest};
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_dev_cluster::{Cluster, ClusterConfig, StoreAccess, StoreConfig};
use wakedisk_dev_store::{ControlClient, DEFAULT_BUCKET, Fault, FaultKind};

use super::guests::format_disk_name;
use super::record::RecordStream;
use super::workload::DISK_SIZE;

const OTHER_BUCKET: &str = "wakedisk-copy";
const LIFETIME: Duration = Duration::from_secs(15);
const WORKER_COUNT: usize = 8;
const STEP_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, Clone, Copy)]
enum Location {
    /// A copy with the original's URL and endpoint, so that its keys in the log stores are the original's.
    SameUrl,
    OtherBucket,
    EmptyPrefix,
}

const ROUND: [(Location, &str); 3] = [
    (Location::SameUrl, "host_on_copy_at_same_url"),
    (Location::OtherBucket, "host_on_copy"),
    (Location::EmptyPrefix, "host_on_wrong_prefix"),
];

fn count_refusal<T>(stream: &RecordStream, result: Result<T, ApiError>) {
    if result.is_err_and(|error| error.kind == ErrorKind::PeerRefused) {
        stream.add_count("stray_refused_request");
    }
}

/// First sends the requests that a host forwards to the holder. Then takes the disk, overwrites it and purges it.
async fn destroy_disk(client: &Client, stream: &RecordStream, name: &str) -> Result<()> {
    let _ = client.create_disk(name, DISK_SIZE).await;
    for snapshot in client.list_snapshots(name).await?.snapshots {
        count_refusal(stream, client.delete_snapshot(name, &snapshot.name).await);
    }
    count_refusal(stream, client.sleep_disk(name).await);
    let attachment = client.wake_disk(name, &WakeRequest { force: true, ..WakeRequest::default() }).await?;
    let guest = wakedisk_nbd::Client::connect(&attachment.uri).await?;
    guest.write(0, vec![1; 16 * BLOCK_SIZE].into()).await?;
    guest.flush().await?;
    guest.disconnect().await;
    client.sleep_disk(name).await?;
    client.purge_disk(name, None).await?;
    stream.add_count("stray_purged_disk");
    Ok(())
}

async fn run_host(config: ClusterConfig, stream: &RecordStream, disk_count: u32, fault_name: &str) -> Result<()> {
    let cluster = Cluster::start(config).await?;
    tracing::info!(name = fault_name, "fault");
    stream.add_count(format!("fault_{fault_name}"));
    let client = &cluster.get_host(0).client().clone();
    let destroy_disks = async |_| {
        loop {
            let result = destroy_disk(client, stream, &format_disk_name(random_range(0..disk_count))).await;
            tracing::debug!(?result, "the stray host's attempt ended");
            sleep(STEP_INTERVAL).await;
        }
    };
    let drain_peers_and_collect = async {
        let peers = client.list_hosts().await.unwrap_or_default();
        for peer in peers.iter().filter(|peer| peer.name != cluster.get_host(0).name()) {
            count_refusal(stream, client.drain_named_host(&peer.name).await);
        }
        loop {
            let _ = client.collect_garbage(GcRequest::default(), drop).await;
            sleep(STEP_INTERVAL).await;
        }
    };
    tokio::join!(join_all((0..WORKER_COUNT).map(destroy_disks)), drain_peers_and_collect).1
}

/// Runs one host at a time until `stop`. `config` and `store` are those of a host on the original bucket.
pub async fn run_stray_hosts(
    (config, store): (ClusterConfig, StoreAccess),
    stream: &RecordStream,
    machine_names: &[String],
    disk_count: u32,
    interval: Duration,
    stop: &CancellationToken,
) -> Result<()> {
    let control = ControlClient::new(&store.endpoint);
    for (index, (location, name)) in ROUND.into_iter().cycle().enumerate() {
        if stop.run_until_cancelled(sleep(interval)).await.is_none() {
            break;
        }
        // The access key id selects the copy at the same URL, so no other location may use it.
        let mut store = StoreAccess { access_key_id: name.to_owned(), ..store.clone() };
        let mut outage_ids = Vec::new();
        match location {
            Location::SameUrl => {
                control.copy_bucket_for_client(DEFAULT_BUCKET, name).await?;
                // The original needs its records only if the copy recovers a failed host first.
                for machine_name in machine_names.iter().filter(|_| config.log_store_count > 0) {
                    let outage = Fault::new(FaultKind::DropRequest).with_bucket(DEFAULT_BUCKET);
                    outage_ids.push(control.add_fault(&outage.with_client(machine_name)).await?);
                }
            }
            Location::OtherBucket => {
                control.copy_bucket(DEFAULT_BUCKET, OTHER_BUCKET).await?;
                store.url = store.url.replacen(DEFAULT_BUCKET, OTHER_BUCKET, 1);
            }
            Location::EmptyPrefix => store.url += &format!("-{index}"),
        }
        let host_name_prefix = format!("stray{index}");
        let config = ClusterConfig { store: StoreConfig::External(store), host_name_prefix, ..config.clone() };
        // A host that starts during a store fault may give up.
        let result = stop.run_until_cancelled(timeout(LIFETIME, run_host(config, stream, disk_count, name))).await;
        if let Some(Ok(Err(error))) = result {
            tracing::warn!(%error, "cannot start the stray host");
        }
        for id in outage_ids {
            control.remove_fault(id).await?;
        }
    }
    Ok(())
}
