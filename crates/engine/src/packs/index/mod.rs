//! The runs of a manifest: reading, merging and writing them.
//!
//! A manifest is a log-structured merge tree. A checkpoint appends its changes as a run, and `policy` decides when
//! merging the newest runs is worth its cost. [`Manifest`](super::manifest::Manifest) does the lookups.

mod changes;
mod extents;
mod policy;
mod run;
mod scan;
mod sharing;
mod update;
mod usage;
mod writer;

pub(crate) use changes::{BlockChange, find_changes};
pub(crate) use extents::resolve_in_page;
pub(crate) use policy::{MergePolicy, RunSize, SIZE_RATIO};
pub(crate) use run::{Run, find_page, iter_page_usage, iter_pages, load_run_usage, measure_run_pages};
pub(crate) use scan::RunScan;
pub(crate) use sharing::measure_sharing;
pub(crate) use update::{RunReplacement, append_run, find_oldest_reference, merge_runs, rewrite_run, update_manifest};
pub(crate) use usage::stream_usage_changes;
pub(crate) use writer::PackSink;
