//! Tests of the `wakedisk` binary, with the store and every host in a process of its own.
//!
//! They need the programs that `scripts/test.sh` installs. Tests in a module named `privileged` need root.

mod access_control;
mod aged_disks;
mod api_connections;
mod api_schema;
mod backup;
mod bad_input;
mod cache;
mod configuration;
mod control_plane;
mod credential_reload;
mod disk_commands;
mod export_durability;
mod fault_campaign;
mod files;
mod fixture;
mod guest_memory;
mod handover;
mod host_options;
mod http_api;
mod import_formats;
mod late_requests;
mod lifecycle;
mod local_cluster;
mod local_faults;
mod log_stores;
mod memory_cap;
mod missing_flushes;
mod operation;
mod other_users;
mod peer_binding;
mod promises;
mod read_memory;
mod recovery;
mod restart;
mod running_hosts;
mod signals;
mod sqlite;
mod store_faults;
mod store_transport;
mod suspension;
mod takeover_memory;
mod traces;
mod upgrade;
mod usage;
