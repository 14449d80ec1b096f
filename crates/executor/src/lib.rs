//! The scheduler of guests' tasks, and the busy polling that it shares with log servers. See `journal/guest-executor.md`.

mod executor;
mod interruption;
mod polling;
mod spawner;

pub use executor::Executor;
pub use polling::{BusyPolling, disable_polling};
pub use spawner::{Spawner, spawn_task};
