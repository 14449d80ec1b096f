//! The environment of the engine's tests and of the simulator, for use under `#[tokio::test(start_paused = true)]`.
//!
//! [`MemoryStore`] injects a fault into a chosen request, and [`Process`] pauses or crashes a host. This crate must not
//! depend on `wakedisk-host`, which every edit of the engine would then rebuild before the engine's tests.

mod log_server_connection;
mod log_servers;
mod memory_store;
mod network;
mod process;
mod random;
pub mod task_context;
mod zones;

pub use log_server_connection::{LogFault, LogServerConnection, LogServerConnections};
pub use log_servers::{LogServerOptions, LogServers, TestLogServer};
pub use memory_store::{Connection, Fault, FaultRates, MAX_DELAY_MILLISECONDS, MemoryStore, Request};
pub use network::{Network, NetworkProfile};
pub use process::{Process, ProcessOptions};
pub use random::Random;
pub use wakedisk_store::Method;
pub use zones::{ZoneConnections, Zones};
