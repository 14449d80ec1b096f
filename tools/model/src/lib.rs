//! Exhaustive stateright models of the wakedisk protocol. See `docs/internals/model.md`.
//!
//! Each model has a `Rule` enum and a `removed_rule` field. The tests check that the properties hold with all rules,
//! and that removing any one rule produces a counterexample.

pub mod abandonment;
pub mod archive;
pub mod backup;
pub mod check;
pub mod degraded_log;
pub mod forks;
pub mod gc_queue;
pub mod head_index;
pub mod holder_index;
pub mod inheritance;
pub mod inherited_snapshots;
pub mod interim;
pub mod key_store;
pub mod label_index;
pub mod log_servers;
pub mod lost_objects;
pub mod mirror;
pub mod missing_key;
pub mod packs;
pub mod quiescence;
pub mod quorum;
pub mod quota;
pub mod restore;
pub mod resumption;
pub mod takeover;
pub mod undelete;
