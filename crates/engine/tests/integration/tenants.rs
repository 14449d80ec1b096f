//! Disks of tenants: their encryption, missing keys, and the commands of the key store.

mod archives;
mod binding;
mod commands;
mod encryption;
mod index;
mod late_writes;
mod missing_keys;
mod moves;
mod rollbacks;

use std::sync::Arc;

use wakedisk_block::BlockDevice;
use wakedisk_engine::{Creation, Disk, DiskSpecification, EngineConfig, EngineError, ForkSpecification, Labels};
use wakedisk_test_support::{LogServers, Zones};

use crate::fixture::{Cluster, DISK_SIZE, Host, Image, parse_name};

#[derive(Debug, Clone, Copy, PartialEq)]
enum LogKind {
    MainBucket,
    LogStores,
    LogServers,
}

impl LogKind {
    const ALL: [Self; 3] = [Self::MainBucket, Self::LogStores, Self::LogServers];

    fn create_cluster(self) -> Cluster {
        Cluster { log_servers: (self == Self::LogServers).then(|| LogServers::new(3)), ..create_cluster() }
    }

    async fn start_host(self, cluster: &Cluster) -> Host {
        let configure = |config: &mut EngineConfig| {
            config.gc.is_enabled = false;
            config.log_servers = cluster.log_servers.iter().flat_map(LogServers::list_urls).collect();
            config.log_stores = if self == Self::LogStores { Zones::list_addresses() } else { Vec::new() };
        };
        cluster.start_configured_host(configure).await
    }
}

fn create_cluster() -> Cluster {
    Cluster { master_keys: vec![1], ..Cluster::default() }
}

#[track_caller]
fn assert_key_unavailable<T>(result: Result<T, EngineError>, expected_text: &str) {
    let error = result.err();
    assert!(
        matches!(&error, Some(EngineError::KeyUnavailable(text)) if text.contains(expected_text)),
        "error={error:?}"
    );
}

#[track_caller]
fn assert_conflict<T>(result: Result<T, EngineError>, expected_text: &str) {
    let error = result.err();
    assert!(matches!(&error, Some(EngineError::Conflict(text)) if text.contains(expected_text)), "error={error:?}");
}

/// Writes `blocks` in a flush of their own.
async fn flush_blocks(image: &mut Image, disk: &Disk, blocks: impl IntoIterator<Item = u64>) {
    image.write_blocks(disk, blocks).await;
    disk.flush().await.unwrap();
}

impl Host {
    async fn create_tenant(&self, name: &str, is_shared: bool) {
        self.engine.tenants.create_tenant(&parse_name(name), is_shared, None).await.unwrap();
    }

    async fn create_tenant_disk(&self, name: &str, tenant: Option<&str>) -> Result<Creation, EngineError> {
        let specification =
            DiskSpecification { size: DISK_SIZE, labels: Labels::new(), tenant: tenant.map(parse_name) };
        self.engine.create_disk_with(&parse_name(name), specification).await
    }

    /// Creates the tenant `name`, and wakes a new disk with the same name.
    async fn wake_tenant_disk(&self, name: &str) -> Arc<Disk> {
        self.create_tenant(name, false).await;
        self.create_tenant_disk(name, Some(name)).await.unwrap();
        self.wake_disk(name).await
    }

    async fn fork_for_tenant(&self, name: &str, parent: &str, tenant: Option<&str>) -> Result<Creation, EngineError> {
        let specification = ForkSpecification::new(&parse_name(name), &parse_name(parent), None);
        self.engine.fork_disk(ForkSpecification { tenant: tenant.map(parse_name), ..specification }).await
    }
}
