//! A seeded, deterministic simulator that runs the production daemon and engine on tokio's paused clock.
//!
//! A seed selects a scenario: hosts, disks, engine thresholds, workloads and faults. Guests and operators run against
//! it while an oracle checks every result. Then the faults stop, and everything has to finish.

mod api_observer;
mod audit;
mod background_collection;
mod faults;
mod final_check;
mod fixed_point;
mod fork_chain;
mod guest;
mod host;
mod index_observer;
mod journals;
mod layout;
mod lifecycle;
mod object_faults;
mod operations;
mod oracle;
mod quota;
mod recorder;
mod request_trace;
mod restore;
mod runner;
mod scenario;
mod simulation;
mod sockets;
mod store_observer;
mod tenants;
mod transport;
mod upgrade;
mod world;

pub use recorder::Outcome;
pub use runner::{Summary, run_seed, run_seeds};
pub use scenario::{FIRST_LOG_SERVER_SEED, FIRST_TENANT_SEED, FIRST_UPGRADE_SEED};
use wakedisk_test_support::{
    Connection, Fault, FaultRates, MAX_DELAY_MILLISECONDS, MemoryStore, Method, Process, ProcessOptions, Random,
    Request, ZoneConnections, Zones,
};
