//! Snapshots, forks, transfers, GC and fsck, on an in-memory store and a paused clock.

mod collection;
mod commit_log;
mod compaction;
mod compatibility;
mod fixture;
mod forks;
mod fsck;
mod known_bugs;
mod prefetch;
mod snapshots;
mod transfers;
