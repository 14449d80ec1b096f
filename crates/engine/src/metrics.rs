//! The engine's counters, gauges and histograms.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MetricKind {
    Counter,
    Gauge,
}

/// One sample. Samples of the same name are adjacent, and names have no prefix or `_total` suffix.
#[derive(Debug, Clone, PartialEq)]
pub struct Metric {
    pub name: &'static str,
    pub help: &'static str,
    pub kind: MetricKind,
    pub labels: Vec<(&'static str, &'static str)>,
    pub value: f64,
}

impl Metric {
    pub fn from_count(name: &'static str, help: &'static str, value: u64) -> Self {
        Self { name, help, kind: MetricKind::Counter, labels: Vec::new(), value: value as f64 }
    }

    pub fn from_gauge(name: &'static str, help: &'static str, value: f64) -> Self {
        Self { name, help, kind: MetricKind::Gauge, labels: Vec::new(), value }
    }
}

/// The parts of the time for which a record waits for log servers, in seconds.
pub struct RecordDurations {
    /// From its arrival in the log until its batch is sent.
    pub queue: Histogram,
    /// From then until the host has read the answers of a quorum.
    pub quorum: Histogram,
}

impl Default for RecordDurations {
    fn default() -> Self {
        let [queue, quorum] = [(); 2].map(|()| Histogram::new(exponential_buckets(50e-6, 2.0, 16)));
        Self { queue, quorum }
    }
}

/// Defines each counter once, with its metric name and help text.
macro_rules! define_counters {
    ($($field:ident => $name:literal, $help:literal;)*) => {
        #[derive(Default)]
        pub(crate) struct Counters {
            $(pub $field: AtomicU64,)*
            pub record_durations: RecordDurations,
        }

        impl Counters {
            pub fn get_metrics(&self) -> Vec<Metric> {
                vec![$(Metric::from_count($name, $help, self.$field.load(Relaxed)),)*]
            }
        }
    };
}

define_counters! {
    record_count => "flush_records", "Flushes that published a generation";
    record_bytes => "flush_record_bytes", "Compressed bytes of those flushes, excluding copies";
    record_block_bytes => "flush_block_bytes", "Uncompressed bytes of the blocks in those flushes' records";
    dependent_record_count => "dependent_flush_records", "Records compressed against earlier records of their disk";
    empty_flush_count => "empty_flushes", "Flushes with nothing new to publish";
    commit_count => "commit_objects", "Commit objects sent";
    commit_record_count => "commit_object_records", "Records in commit objects, copies included";
    fallback_record_count => "log_store_fallback_records", "Records that missed their quorum of log stores, and went to the main bucket";
    spilled_record_count => "log_store_spilled_records", "Records that went to the main bucket because the log stores' budget was spent, or a large one found the link full";
    server_batch_count => "log_server_batches", "Batches sent to log servers, each counted once";
    server_space_bytes => "log_server_batch_space_bytes", "Space that those take on a log server at most, with padding and indexes";
    server_check_count => "log_server_checks", "Checks of ownership sent to log servers, each counted once";
    server_fallback_record_count => "log_server_fallback_records", "Records that went to the main bucket because fewer than two log servers answered in time";
    server_removed_member_count => "log_server_removed_members", "Lost log servers that were removed from a retired group, which saves its checkpoints";
    server_spilled_record_count => "log_server_spilled_records", "Large records that went to the main bucket because of their size, or because the link was full";
    sealed_log_count => "sealed_logs", "Times that another host sealed this host's log";
    recovery_count => "recoveries", "Logs that this host recovered";
    peer_share_count => "repacked_shares", "Shares of sealed logs that this host repacked for other hosts";
    reattachment_count => "reattachments", "Disks re-attached after a seal";
    checkpoint_count => "checkpoints", "Checkpoints published";
    interim_checkpoint_count => "interim_checkpoints", "Those checkpoints that saved the swap of their head";
    compressed_block_bytes => "memory_compressed_bytes", "Flushed blocks that were compressed in memory, by their uncompressed size";
    history_count => "history_pages", "Access histories stored";
    history_bytes => "history_page_bytes", "Uncompressed bytes of those histories";
    rewritten_chunk_count => "history_rewritten_chunks", "Chunks of access histories that were stored again, contiguously";
    cache_erased_bytes => "cache_erased_bytes", "Cached data of deleted packs that was erased";
    fenced_disk_count => "fenced_disks", "Awake disks lost to another host";
}
