//! Directed tests of the rules in `docs/internals/model.md`. Each fails when its rule is removed from the engine.
//! `tools/model/tests/engine_tests.rs` maps every rule to its test.

mod abandonment;
mod degraded_log;
mod detection;
mod eviction;
mod flushes;
mod gc_queue;
mod handover;
mod head_index;
mod holder_batches;
mod holder_index;
mod interim;
mod joint_swaps;
mod label_index;
mod leases;
mod lost_forks;
mod lost_logs;
mod ownership;
mod packs;
mod pins;
mod quiescence;
mod quotas;
mod reattachment;
mod recovery;
mod resumption;
mod retired_groups;
pub mod script;
mod server_commits;
mod server_groups;
mod server_takeover;
mod stalls;
mod successors;
mod undeletes;
mod zonal;
mod zonal_membership;
