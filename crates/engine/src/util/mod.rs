//! Building blocks that know nothing of the protocol.

pub mod batches;
pub mod bounded_map;
pub mod memory;
pub mod name_locks;
pub mod precondition;
pub mod race;
pub mod range_set;
pub mod rate_meter;
pub mod request_scope;
pub mod reread;
pub mod supervisor;
pub mod tenant_scope;
pub mod token_bucket;
mod version;
