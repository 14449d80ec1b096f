//! This host's registration in the bucket.

mod descriptor;

use std::sync::Arc;

use wakedisk_format::{LogDescriptor, LogState};

use self::descriptor::DescriptorWrite;
pub(crate) use self::descriptor::StoredDescriptor;
use crate::Engine;
use crate::context::Context;

pub(crate) async fn register_host(context: &Context) -> StoredDescriptor {
    let descriptor = LogDescriptor {
        swap_count: 0,
        nonce: context.environment.generate_random(),
        state: LogState::Active,
        floors: Vec::new(),
        lease_milliseconds: 0,
        evicted_disk: None,
        host_name: context.config.host_name.clone(),
        api_url: context.config.api_url.clone(),
        awake_disk_count: 0,
        is_draining: false,
    };
    context.create_descriptor(descriptor).await
}

pub(crate) async fn run_heartbeats(engine: Arc<Engine>, mut stored: StoredDescriptor) {
    loop {
        tokio::time::sleep(engine.context.config.heartbeat_interval).await;
        let descriptor = LogDescriptor {
            awake_disk_count: engine.get_open_disks().len() as u64,
            is_draining: engine.is_draining(),
            ..stored.descriptor.clone()
        };
        match engine.context.swap_descriptor(&stored, descriptor).await {
            Ok(DescriptorWrite::Written(current) | DescriptorWrite::Conflict(current)) => stored = current,
            Err(error) => tracing::error!(%error, "heartbeat failed"),
        }
    }
}
