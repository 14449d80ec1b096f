//! Decides whether this host may join the bucket's other hosts.

use std::time::Duration;

use futures::future::join_all;
use wakedisk_format::{ClusterId, Features, LogDescriptor, LogState};
use wakedisk_store::{Capabilities, Class, probe_store, probe_store_for_guests};

use super::{Dependencies, Engine};
use crate::bucket::{DescriptorStore, FormatGate, FormatStage, StoredDescriptor, read_or_create_cluster_id};
use crate::config::{EngineConfig, StartKind};
use crate::error::{EngineError, Result};
use crate::pacing::hedging::MAX_METADATA_COPY_COUNT;

/// A running host changes its descriptor within this time.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(3);

impl Engine {
    /// Returns the id in the bucket, which the first call creates.
    pub async fn get_cluster_id(&self) -> Result<ClusterId> {
        read_or_create_cluster_id(&self.store).await
    }
}

/// Every start checks the store, which also configures its client. A host with guests waits for the end of an outage.
pub(super) async fn check_store(start_kind: StartKind, dependencies: &Dependencies) -> Result<Capabilities> {
    let (backend, environment) = (&*dependencies.backend, &*dependencies.environment);
    loop {
        let result = match start_kind {
            StartKind::Restart => probe_store_for_guests(backend, environment).await,
            _ => probe_store(backend, environment).await,
        };
        match result {
            Err(error) if error.is_outage() && start_kind != StartKind::WithoutGuests => {
                tracing::warn!(%error, "the start waits for the store");
            }
            result => return result.map_err(|error| EngineError::Store(error.to_string())),
        }
    }
}

/// Loads the bucket's stage into `gate`, and finalizes a new bucket. Fails if the bucket has a later format, or a
/// running host of an unsupported release.
pub(super) async fn check_bucket(
    config: &EngineConfig,
    gate: &FormatGate,
    descriptors: &DescriptorStore,
) -> Result<()> {
    if gate.read_hedged_stage(config.read_hedge_count.min(MAX_METADATA_COPY_COUNT)).await? > FormatStage::Compatible {
        return Ok(());
    }
    if config.is_new_bucket_finalized && gate.is_bucket_new().await {
        return gate.advance_stage(FormatStage::Format6).await;
    }
    let check_log = async |log_id| match descriptors.read_descriptor(Class::Control, log_id).await {
        Ok(stored) if is_unsupported(&stored.descriptor) => refuse_running_host(descriptors, stored).await,
        _ => Ok(()),
    };
    join_all(descriptors.list_logs(Class::Control).await.into_iter().map(check_log)).await.into_iter().collect()
}

fn is_unsupported(descriptor: &LogDescriptor) -> bool {
    descriptor.state == LogState::Active && !descriptor.features.contains(Features::READS_FORMAT_5)
}

/// The log of a host that has crashed is no obstacle: this release recovers it.
async fn refuse_running_host(descriptors: &DescriptorStore, stored: StoredDescriptor) -> Result<()> {
    tokio::time::sleep(HEARTBEAT_TIMEOUT).await;
    let current = descriptors.read_descriptor(Class::Control, stored.log_id).await?;
    if current.etag == stored.etag || !is_unsupported(&current.descriptor) {
        return Ok(());
    }
    let LogDescriptor { host_name, api_url, .. } = current.descriptor;
    Err(EngineError::Conflict(format!(
        "host {host_name} ({api_url}) runs a release before 0.5.0, which cannot run beside this one: upgrade every host \
         to 0.5.0 first, or stop them all"
    )))
}
