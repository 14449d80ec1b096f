//! What a VMM has configured on its connection, in the form in which it passes to another process.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wakedisk_export::SharedFd;

/// A connection between two control messages, with no request in flight.
#[derive(Serialize, Deserialize)]
pub struct Session {
    pub(crate) socket: SharedFd,
    /// The socket on which the VMM receives notifications.
    pub(crate) backend_channel: Option<SharedFd>,
    pub(crate) device: DeviceConfig,
}

#[derive(Default, Serialize, Deserialize)]
pub struct DeviceConfig {
    pub features: u64,
    pub protocol_features: u64,
    pub regions: Vec<Region>,
    pub rings: BTreeMap<u32, RingConfig>,
    #[serde(default)]
    pub inflight: Option<InflightConfig>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct InflightConfig {
    pub file: SharedFd,
    pub queue_count: u16,
    pub queue_size: u16,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Region {
    pub guest_address: u64,
    pub size: u64,
    pub vmm_address: u64,
    pub file_offset: u64,
    pub file: SharedFd,
}

#[derive(Default, Clone, Serialize, Deserialize)]
pub struct RingConfig {
    pub size: u16,
    /// The VMM's addresses of the descriptor table, the available ring and the used ring.
    pub addresses: Option<[u64; 3]>,
    pub next_available_index: u16,
    pub kick: Option<SharedFd>,
    pub call: Option<SharedFd>,
    pub is_enabled: bool,
}

impl wakedisk_export::SessionState for Session {}
