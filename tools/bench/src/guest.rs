//! Clients whose requests are recorded, and the verification of everything that they wrote.

use std::hash::BuildHasher;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::join_all;
use futures::{StreamExt, stream};
use rustc_hash::FxBuildHasher;
use wakedisk_block::BlockDevice;
use wakedisk_workload::{CheckReport, Recorder, Session, check_history};

use crate::file_client::FileClient;
use crate::reconnect::{self, ReconnectingClient};
use crate::relay;
use crate::report::Report;
use crate::setup::{AwakeDisk, Setup, collect_concurrently};

/// The most disks that are read back at once.
const VERIFY_CONCURRENCY: usize = 100;
/// Added to a fork's epoch, so that in its history it follows the sessions of its parent.
const FORK_EPOCH_OFFSET: u64 = 1 << 32;

/// Returns the id of the disk named `name` in a history.
pub(crate) fn compute_disk_id(name: &str) -> u64 {
    FxBuildHasher.hash_one(name)
}

/// One connection to a disk.
#[derive(Clone)]
pub struct Guest {
    pub disk: AwakeDisk,
    pub session: Session,
    /// Bypasses the recorder. `None` for files, and for vhost-user-blk and reconnecting guests, which disconnect when
    /// the last clone of `session` is dropped.
    pub nbd_client: Option<wakedisk_nbd::Client>,
    file_client: Option<Arc<FileClient>>,
}

impl Guest {
    pub async fn connect(recorder: &Recorder, disk: &AwakeDisk) -> Result<Self> {
        Self::open_session(recorder, disk, compute_disk_id(&disk.name), disk.epoch).await
    }

    /// `recorder` is from [`Recorder::fork_disk`], and so knows the fork by the id of its parent.
    pub(crate) async fn connect_fork(recorder: &Recorder, fork: &AwakeDisk, parent_name: &str) -> Result<Self> {
        Self::open_session(recorder, fork, compute_disk_id(parent_name), fork.epoch + FORK_EPOCH_OFFSET).await
    }

    async fn open_session(recorder: &Recorder, disk: &AwakeDisk, disk_id: u64, epoch: u64) -> Result<Self> {
        let file_client = match disk.uri.starts_with('/') {
            true => Some(Arc::new(FileClient::open(disk.uri.as_ref()).await?)),
            false => None,
        };
        let (device, nbd_client): (Arc<dyn BlockDevice>, _) = if let Some(client) = &file_client {
            (client.clone(), None)
        } else if disk.uri.starts_with("vhost-user-blk") {
            (Arc::new(wakedisk_vhost::Client::connect(&disk.uri).await?), None)
        } else if let Some(uri) = disk.uri.strip_prefix(reconnect::URI_PREFIX) {
            (Arc::new(ReconnectingClient::connect(uri).await?), None)
        } else {
            let client = match disk.uri.strip_prefix(relay::URI_PREFIX) {
                Some(location) => relay::connect_client(location, &disk.name).await?,
                None => wakedisk_nbd::Client::connect(&disk.uri).await?,
            };
            (Arc::new(client.clone()), Some(client))
        };
        let session = recorder.open_session(disk_id, epoch, device);
        Ok(Self { disk: disk.clone(), session, nbd_client, file_client })
    }

    pub async fn connect_all(recorder: &Recorder, disks: &[AwakeDisk]) -> Result<Vec<Self>> {
        collect_concurrently(disks.iter().map(|disk| Self::connect(recorder, disk))).await
    }

    pub async fn disconnect_all(guests: &[Self]) {
        guests.iter().flat_map(|guest| &guest.file_client).for_each(|client| client.close());
        join_all(guests.iter().flat_map(|guest| &guest.nbd_client).map(|client| client.disconnect())).await;
    }
}

/// Reads every block that any session wrote to the disks of `guests`, and checks the history against the promises.
pub async fn verify_disks(recorder: &Recorder, guests: &[Guest]) -> Result<CheckReport> {
    let tasks = guests.iter().cloned().map(|Guest { disk, session, .. }| {
        tokio::spawn(async move {
            session.read_written_blocks().await.with_context(|| format!("cannot read back {}", disk.name))
        })
    });
    let mut results = stream::iter(tasks).buffer_unordered(VERIFY_CONCURRENCY);
    while let Some(result) = results.next().await {
        result??;
    }
    check_history(&recorder.get_history()).into_result()
}

fn list_disks(guests: &[Guest]) -> Vec<AwakeDisk> {
    guests.iter().map(|guest| guest.disk.clone()).collect()
}

/// Disconnects `guests`, moves their disks as [`Setup::move_disks`] does, and connects to them again.
pub async fn move_guests(setup: &Setup, recorder: &Recorder, guests: &[Guest]) -> Result<Vec<Guest>> {
    if setup.get_host_count() == 0 {
        return Ok(guests.to_vec());
    }
    Guest::disconnect_all(guests).await;
    Guest::connect_all(recorder, &setup.move_disks(&list_disks(guests)).await?).await
}

/// Disconnects `guests` and releases their disks.
pub async fn release_guests(setup: &Setup, guests: &[Guest]) -> Result<()> {
    Guest::disconnect_all(guests).await;
    setup.release_disks(&list_disks(guests)).await
}

/// Moves the disks of `guests`, verifies them and releases them. Adds `verified_block_count` to `report`.
pub async fn verify_after_move(
    setup: &Setup,
    recorder: &Recorder,
    guests: &[Guest],
    report: &mut Report,
) -> Result<()> {
    let guests = move_guests(setup, recorder, guests).await?;
    verify_and_release(setup, recorder, &guests, report).await
}

/// Like [`verify_after_move`], on the hosts that have the disks now.
pub async fn verify_and_release(
    setup: &Setup,
    recorder: &Recorder,
    guests: &[Guest],
    report: &mut Report,
) -> Result<()> {
    let check = verify_disks(recorder, guests).await?;
    report.add_value("verified_block_count", check.read_block_count as f64);
    release_guests(setup, guests).await
}
