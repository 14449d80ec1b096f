//! Tests of the `wakedisk` binary, with the store and every host in a process of its own.
//!
//! They need the programs that `scripts/test.sh` installs. Tests in a module named `privileged` need root.

mod bad_input;
mod cache;
mod fixture;
mod local_cluster;
mod promises;
mod sqlite;
mod store_faults;
