//! Replaces the daemon's process while its guests stay connected. See `journal/handover.md`.
//!
//! Both processes run at once, each with a log of its own, and talk on the control socket in `--socket-dir`:
//!
//! | SuccessorProcess | Predecessor |
//! |---|---|
//! | `Replace` | Checkpoints every disk, stops writing to the cache, and sends `Resources` |
//! | Starts its engine, and sends `Ready` | Stops accepting API connections, and sends `AcceptConnections` |
//! | Answers probes, and holds other API requests | Finishes its API requests, and sends `Begin` |
//! | Serves each disk as it arrives | Pauses each guest, swaps its head to the successor's log, and sends `Disk` |
//! | Sends `AdoptionReport`, and runs API requests | Sends `Done`, waits for the report, retires its log and exits |
//!
//! If either process fails, the other keeps the disks that it has. It resumes the others from their write journals.

mod command;
mod container;
mod descriptor_limit;
mod failure_report;
mod leaked_descriptors;
mod messages;
mod orphan;
mod receiver;
mod sender;

pub use self::command::{UpgradeReport, request_upgrade};
pub use self::container::{leave_successor_group, supervise_successors};
pub use self::failure_report::write_failure_report;
pub use self::leaked_descriptors::close_leaked_descriptors;
pub use self::messages::{Resources, get_control_path};
pub use self::receiver::Predecessor;
pub use self::sender::{ControlSocket, SharedResources, SuccessorProcess};
