//! A seeded, deterministic simulator that runs the production engine on tokio's paused clock.
//!
//! [`MemoryStore`] and [`Process`] also serve engine tests, under `#[tokio::test(start_paused = true)]`.

mod memory_store;
mod process;
mod random;

pub use memory_store::{Connection, Fault, FaultRates, MemoryStore, Method, Request};
pub use process::{Process, ProcessOptions};
pub use random::Random;
