//! The cached listing of the cluster's hosts.

use tokio::sync::Mutex;
use tokio::time::Instant;
use wakedisk_engine::HostInfo;

/// The latest listing of hosts, and when it was started.
#[derive(Default)]
pub struct HostDirectory(pub Mutex<Option<(Instant, Vec<HostInfo>)>>);
